package reactor

import (
	"bytes"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// expectEchoes pipelines requests whose frames are smaller and larger than a borrowed buffer, and checks each reply once.
func (c testClient) expectEchoes(t *testing.T, clientIndex int) {
	const requestCount = 2 * maxIterationRequestCount
	values := map[uint64][]byte{}
	var frames []byte
	for callID := uint64(1); callID <= requestCount; callID++ {
		size := int(callID % 100)
		if callID%300 == 0 {
			size = 100 << 10
		}
		values[callID] = bytes.Repeat([]byte{byte(clientIndex), byte(callID)}, size)
		frames = frame.AppendMessage(frames, &api.Request{CallId: callID, Value: values[callID]})
	}
	if _, err := c.Write(frames); err != nil {
		t.Error(err)
	}
	for len(values) > 0 {
		response, err := c.receive()
		expected, isPending := values[response.GetCallId()]
		if err != nil || !isPending || !bytes.Equal(response.Value, expected) {
			t.Errorf("client %d, call %d: error %v and %d bytes, expected one reply with the request's %d bytes",
				clientIndex, response.GetCallId(), err, len(response.GetValue()), len(expected))
			return
		}
		delete(values, response.CallId)
	}
}

func TestConcurrentCallersArePacedAndASequentialOneIsNot(t *testing.T) {
	if eventLoopCount == 0 {
		t.Skip("only event loops have a pace")
	}
	server := startServer(t, anyPort, Config{})
	sequential := dialClient(t, transport.Dialer{}, server.address)
	exchangeRequest := func() {
		sequential.send(t, &api.Request{CallId: 1})
		if _, err := sequential.receive(); err != nil {
			t.Fatal(err)
		}
	}
	expectUnpacedRequests := func() {
		for index := range 1000 {
			exchangeRequest()
			if server.isPaced() {
				t.Fatalf("the server is paced after %d sequential requests", index+1)
			}
		}
	}
	expectUnpacedRequests()
	for range 3 {
		var clients sync.WaitGroup
		var wasPaced atomic.Bool
		for index := range 12 {
			client := dialClient(t, transport.Dialer{}, server.address)
			clients.Go(func() {
				// The connection's deadline fails the test if the server is never paced.
				for !wasPaced.Load() && !t.Failed() {
					client.expectEchoes(t, index)
					wasPaced.CompareAndSwap(false, server.isPaced())
				}
			})
		}
		clients.Wait()
		time.Sleep(20 * time.Millisecond) // A caller counts in its period of 10 ms, and a pace lasts through the next one.
		expectUnpacedRequests()
	}
}
