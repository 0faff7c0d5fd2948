package reactor

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
)

// createBacklog requests 24 MiB of responses on the server's first connection, reads none, and waits until that is noticed.
// The count is fixed, so that twice those bytes stay below the limit at which the connection is closed.
func createBacklog(t *testing.T, server testServer, client testClient) {
	t.Helper()
	for range 96 {
		client.send(t, &api.Request{CallId: 1, Limit: 256 << 10})
	}
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		server.mutex.Lock()
		isBacklogged := server.connections[1] != nil && server.connections[1].isBacklogged.Load()
		server.mutex.Unlock()
		if isBacklogged {
			return
		}
	}
	t.Fatalf("the connection is not backlogged after %v", testTimeout)
}

func TestUnreadResponsesRejectRequestsUntilTheyAreRead(t *testing.T) {
	server := startServer(t, anyPort, Config{MaxUnsentBytes: 64 << 20})
	slow := dialClient(t, transport.Dialer{}, server.address)
	createBacklog(t, server, slow)
	other := dialClient(t, transport.Dialer{}, server.address)
	other.send(t, &api.Request{})
	if response, err := other.receive(); err != nil || response.Status != api.Status_STATUS_OK {
		t.Fatalf("other connection: response %v, error %v, expected STATUS_OK", response, err)
	}
	for index, expected := range []api.Status{api.Status_STATUS_OVERLOADED, api.Status_STATUS_OK} {
		for callID := uint64(2 + index); ; {
			request := &api.Request{CallId: callID}
			if expected == api.Status_STATUS_OVERLOADED {
				request.Limit = 512 << 10 // Each accepted request adds more to the backlog than the next read takes.
			}
			slow.send(t, request)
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
