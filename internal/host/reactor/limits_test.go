package reactor

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

const backlogValueBytes = 1 << 20

// createBacklog requests 24 MiB of responses on the server's first connection, reads none, and waits until that is noticed.
// The count is fixed, so that twice those bytes stay below the limit at which the connection is closed.
func createBacklog(t *testing.T, server testServer, client testClient) *connection {
	t.Helper()
	const requestCount = 24
	var requests []byte // They share one write, so that the backlog rejects none of them.
	for range requestCount {
		requests = frame.AppendMessage(requests, &api.Request{CallId: 1, Limit: backlogValueBytes})
	}
	if _, err := client.Write(requests); err != nil {
		t.Fatal(err)
	}
	waitForCondition(t, "all requests are handled", func() (isHandled bool) {
		server.Call(func() { isHandled = server.totalRequestCount == requestCount && server.requestCount == 0 })
		return isHandled
	})
	server.replyTasks.Wait()
	server.mutex.RLock()
	accepted := server.connections[1]
	server.mutex.RUnlock()
	waitForCondition(t, "the connection is backlogged", accepted.isBacklogged.Load)
	return accepted
}

func waitForCondition(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout of %v while waiting until %s", testTimeout, description)
		}
	}
}

func TestUnreadResponsesRejectRequestsUntilTheyAreRead(t *testing.T) {
	server := startServer(t, anyPort, Config{MaxUnsentBytes: 64 << 20})
	slow := dialClient(t, transport.Dialer{}, server.address)
	accepted := createBacklog(t, server, slow)
	other := dialClient(t, transport.Dialer{}, server.address)
	other.send(t, &api.Request{})
	if response, err := other.receive(); err != nil || response.Status != api.Status_STATUS_OK {
		t.Fatalf("other connection: response %v, error %v, expected STATUS_OK", response, err)
	}
	// A read before the server has answered call 2 could end the backlog first. The outbox counts whole frames.
	slow.send(t, &api.Request{CallId: 2})
	largeFrameBytes := frame.HeaderBytes + (&api.Response{CallId: 1, Value: make([]byte, backlogValueBytes)}).SizeVT()
	waitForCondition(t, "call 2 is answered", func() bool { return accepted.output.GetUnsentBytes()%largeFrameBytes != 0 })
	for index, expected := range []api.Status{api.Status_STATUS_OVERLOADED, api.Status_STATUS_OK} {
		for callID := uint64(2 + index); ; {
			slow.send(t, &api.Request{CallId: 3})
			response, err := slow.receive()
			if err != nil {
				t.Fatalf("waiting for %v: %v", expected, err)
			}
			if response.CallId == callID && response.Status == expected {
				break
			}
		}
	}
}

func TestManyConnectionsShareTheLimitOnUnreadResponses(t *testing.T) {
	const connectionCount, responseBytes = 8, 16 << 20
	server := startServer(t, anyPort, Config{MaxUnsentBytes: 2 * responseBytes})
	for range connectionCount {
		dialClient(t, transport.Dialer{}, server.address).send(t, &api.Request{Limit: responseBytes})
	}
	// The timeout is below the one after which a stalled write fails by itself.
	for deadline := time.Now().Add(8 * time.Second); ; time.Sleep(time.Millisecond) {
		server.mutex.RLock()
		acceptedCount, openCount := int(server.lastConnection), len(server.connections)
		server.mutex.RUnlock()
		if acceptedCount == connectionCount && openCount <= connectionCount/2 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d connections are open, expected at most half", openCount, acceptedCount)
		}
	}
}
