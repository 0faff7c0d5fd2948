package eventloop

import (
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/transport/frame"
)

// heldBatch is a batch that the test has yet to release, with the number of its frames.
type heldBatch struct {
	batch      *Batch[chan []byte]
	frameCount int
}

// startHoldingPoller connects senders to a Poller that leaves the release of its batches to the test.
func startHoldingPoller(t *testing.T, senderCount int) (*Poller[chan []byte], []net.Conn, chan heldBatch) {
	t.Helper()
	batches := make(chan heldBatch, 4*senderCount)
	poller, err := NewPoller(PollerConfig{LoopCount: 1}, func(batch *Batch[chan []byte]) {
		held := heldBatch{batch: batch}
		for _, stream := range batch.Streams {
			for _, isComplete, _ := stream.Reader.Next(); isComplete; _, isComplete, _ = stream.Reader.Next() {
				held.frameCount++
			}
		}
		batches <- held
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		go func() {
			poller.Close()
			close(batches)
		}()
		for held := range batches {
			held.batch.Release()
		}
	})
	var senders []net.Conn
	for range senderCount {
		sender, _ := connectCollector(t, poller, nil, rand.New(rand.NewPCG(1, 1)))
		senders = append(senders, sender.(fragmentingConn).Conn)
		(<-batches).batch.Release() // A new stream is read at once.
	}
	return poller, senders, batches
}

// runWhileLoopIsBlocked makes all that function sends available in one poll.
func runWhileLoopIsBlocked(poller *Poller[chan []byte], function func()) {
	poller.Run(func() (time.Duration, bool) {
		function()
		return 0, true
	})
}

func sendFrames(t *testing.T, senders []net.Conn, payloadBytes int) {
	for _, sender := range senders {
		if _, err := sender.Write(frame.AppendPayload(nil, make([]byte, payloadBytes))); err != nil {
			t.Error(err)
		}
	}
}

func TestAvailableFrameNeedsOneBatch(t *testing.T) {
	poller, senders, batches := startHoldingPoller(t, 1)
	encoded := frame.AppendPayload(nil, make([]byte, 32<<10))
	// The first part leaves the reader with a small buffer of its own.
	for index, part := range [][]byte{encoded[:frame.HeaderBytes], encoded[frame.HeaderBytes:]} {
		runWhileLoopIsBlocked(poller, func() {
			if _, err := senders[0].Write(part); err != nil {
				t.Error(err)
			}
		})
		held := <-batches
		if held.batch.Release(); held.frameCount != index {
			t.Errorf("batch %d has %d frames, expected %d", index, held.frameCount, index)
		}
	}
}

func TestSuspendedStreamIsNotReadUntilItResumes(t *testing.T) {
	poller, senders, batches := startHoldingPoller(t, 2)
	sendFrames(t, senders[:1], 1)
	first := <-batches
	suspended := first.batch.Streams[0]
	runWhileLoopIsBlocked(poller, func() {
		suspended.Suspend()
		first.batch.Release()
		sendFrames(t, senders, 1)
	})
	second := <-batches
	if second.frameCount != 1 || second.batch.Streams[0] == suspended {
		t.Errorf("a batch has %d frames, expected only that of the other stream", second.frameCount)
	}
	second.batch.Release()
	runWhileLoopIsBlocked(poller, suspended.Resume)
	third := <-batches
	defer third.batch.Release()
	if third.frameCount != 1 || third.batch.Streams[0] != suspended {
		t.Errorf("a batch has %d frames, expected that of the resumed stream", third.frameCount)
	}
}
