package eventloop

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const deliveryTimeout = 20 * time.Second

// collectPayloads sends a copy of each payload to its stream's channel.
func collectPayloads(batch *Batch[chan []byte]) {
	for _, stream := range batch.Streams {
		for payload, isComplete, _ := stream.Reader.Next(); isComplete; payload, isComplete, _ = stream.Reader.Next() {
			stream.Value <- bytes.Clone(payload)
		}
	}
	batch.Release()
}

func startCollector(t *testing.T, config PollerConfig) *Poller[chan []byte] {
	t.Helper()
	poller, err := NewPoller(config, collectPayloads)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(poller.Close)
	return poller
}

// fragmentingConn splits each write at random, as a network may.
type fragmentingConn struct {
	net.Conn
	random *rand.Rand
}

func (c fragmentingConn) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count, err := c.Conn.Write(rest[:1+c.random.IntN(len(rest))])
		if rest = rest[count:]; err != nil {
			return len(data) - len(rest), err
		}
	}
	return len(data), nil
}

func openSocketPair(t *testing.T) (dialed, accepted net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { dialed.Close() })
	accepted, err = listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	return dialed, accepted
}

func connectCollector(t *testing.T, poller *Poller[chan []byte], config *tls.Config, random *rand.Rand) (net.Conn, chan []byte) {
	t.Helper()
	dialed, accepted := openSocketPair(t)
	sender, receiver, payloads := net.Conn(fragmentingConn{dialed, random}), transport.NewServerConn(accepted, config), make(chan []byte, 16)
	if config != nil {
		secured, handshakeErr := tls.Client(sender, &tls.Config{InsecureSkipVerify: true}), make(chan error)
		go func() { handshakeErr <- secured.Handshake() }()
		if serverErr, clientErr := receiver.GetTLS().Handshake(), <-handshakeErr; serverErr != nil || clientErr != nil {
			t.Fatalf("handshake: server %v, client %v", serverErr, clientErr)
		}
		sender = secured
	}
	if err := poller.Add(receiver, frame.NewReader(receiver, 1<<20), &transport.Outbox{}, payloads); err != nil {
		t.Fatal(err)
	}
	return sender, payloads
}

// Each round waits for its frames, so a frame that stays in a buffer until later input fails the test.
func sendRounds(sender net.Conn, payloads chan []byte, random *rand.Rand) error {
	for round := range 150 {
		var expected [][]byte
		for range 1 + random.IntN(4) {
			payload := bytes.Repeat([]byte{byte(random.Uint32())}, random.IntN(2<<random.IntN(2+round/9)))
			if _, err := sender.Write(frame.AppendPayload(nil, payload)); err != nil {
				return err
			}
			expected = append(expected, payload)
		}
		for _, payload := range expected {
			select {
			case actual := <-payloads:
				if !bytes.Equal(actual, payload) {
					return fmt.Errorf("round %d: payload of %d bytes differs from the %d sent", round, len(actual), len(payload))
				}
			case <-time.After(deliveryTimeout):
				return fmt.Errorf("round %d: payload of %d bytes was not delivered", round, len(payload))
			}
		}
	}
	return nil
}

func TestPollerDeliversFragmentedFrames(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	poller := startCollector(t, PollerConfig{LoopCount: 1})
	var group sync.WaitGroup
	for index := range uint64(16) {
		random := rand.New(rand.NewPCG(index, 0))
		config := []*tls.Config{nil, {Certificates: certificateSource.TLS.Certificates}}[index%2]
		sender, payloads := connectCollector(t, poller, config, random)
		group.Go(func() {
			if err := sendRounds(sender, payloads, random); err != nil {
				t.Errorf("connection %d: %v", index, err)
			}
		})
	}
	group.Wait()
}

func TestRunCallsItsStepWithoutInput(t *testing.T) {
	poller := startCollector(t, PollerConfig{LoopCount: 1})
	for range 2 {
		stepCount, start := 0, time.Now()
		poller.Run(func() (time.Duration, bool) {
			stepCount++
			return time.Duration(stepCount%2) * time.Millisecond, stepCount == 10
		})
		// Five steps ask for a delay of 1 ms. The wake-up that installs the step can end the first one early.
		if elapsed := time.Since(start); stepCount != 10 || elapsed < 4*time.Millisecond {
			t.Errorf("Run returned after %d steps and %v, expected 10 steps and at least 4ms", stepCount, elapsed)
		}
	}
}

func TestLoopsDeliverFramesWhileTheirPaceChanges(t *testing.T) {
	const loopCount = 3
	pace := &Pace{MaxInterval: minCallerCount * intervalPerCaller}
	poller := startCollector(t, PollerConfig{LoopCount: loopCount, Pace: pace, Cores: &CoreTable{}})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() {
		for ; ctx.Err() == nil; time.Sleep(3 * countingPeriod) {
			pace.addCallers(getPeriod(readClock()), minCallerCount)
		}
	}()
	var group sync.WaitGroup
	for index := range uint64(loopCount) {
		random := rand.New(rand.NewPCG(index, 0))
		sender, payloads := connectCollector(t, poller, nil, random)
		group.Go(func() {
			for range 3 {
				if err := sendRounds(sender, payloads, random); err != nil {
					t.Errorf("connection %d: %v", index, err)
					return
				}
			}
		})
	}
	group.Wait()
}
