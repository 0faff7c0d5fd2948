package eventloop

import (
	"runtime"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestQueueDelayIncludesTheWaitInTheSocket(t *testing.T) {
	const waitDuration = 100 * time.Millisecond
	_, senders, batches := startHoldingPoller(t, 1)
	sendFrames(t, senders, 1)
	first := <-batches
	sendFrames(t, senders, 100) // The socket is not read until first is released.
	time.Sleep(5 * waitDuration)
	first.batch.Release()
	second := <-batches
	defer second.batch.Release()
	if delay := second.batch.Streams[0].ArrivedAt.GetAge(); delay < waitDuration {
		t.Errorf("the queue delay is %v, expected at least %v", delay, waitDuration)
	}
}

func TestQueueDelayExcludesIdleTime(t *testing.T) {
	const idleDuration = 500 * time.Millisecond
	_, senders, batches := startHoldingPoller(t, 1)
	time.Sleep(idleDuration)
	sentAt := time.Now()
	sendFrames(t, senders, 1)
	held := <-batches
	defer held.batch.Release()
	if delay := held.batch.Streams[0].ArrivedAt.GetAge(); delay > time.Since(sentAt)+idleDuration/2 {
		t.Errorf("the queue delay is %v for input that was sent %v ago", delay, time.Since(sentAt))
	}
}

func TestQueueDelayExcludesTheTimeBeforeThePoller(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // A stream is then mostly added before the loop's first round.
	for range 20 {
		_, accepted := openSocketPair(t)
		receiver := transport.NewServerConn(accepted, nil)
		createdAt, arrivals := GetCurrentArrivalTime(), make(chan ArrivalTime, 4)
		poller, err := NewPoller(PollerConfig{LoopCount: 1}, func(batch *Batch[chan []byte]) {
			arrivals <- batch.Streams[0].ArrivedAt
			batch.Release()
		})
		if err != nil {
			t.Fatal(err)
		}
		if err := poller.Add(receiver, frame.NewReader(receiver, 1), &transport.Outbox{}, nil); err != nil {
			t.Fatal(err)
		}
		arrivedAt := <-arrivals
		poller.Close()
		if arrivedAt < createdAt {
			t.Fatalf("the queue delay is %v, expected at most the poller's age %v", arrivedAt.GetAge(), createdAt.GetAge())
		}
	}
}
