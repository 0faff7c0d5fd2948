package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func writeResponse(socket net.Conn, request *api.Request, response *api.Response) (isWritten bool) {
	response.CallId, response.Epoch = request.CallId, 1
	_, err := socket.Write(frame.AppendMessage(nil, response))
	return err == nil
}

func TestRequestTimeoutLimitsAWholeList(t *testing.T) {
	t.Parallel()
	const requestTimeout = 500 * time.Millisecond
	endsAt := time.Now().Add(20 * requestTimeout)
	store := startEchoNode(t, Config{RequestTimeout: requestTimeout}, func(socket net.Conn, request *api.Request) bool {
		record := &api.Record{Key: fmt.Appendf(nil, "k%020d", request.CallId)}
		return writeResponse(socket, request, &api.Response{Records: []*api.Record{record}, HasMore: time.Now().Before(endsAt)})
	})
	if _, err := store.List(context.Background(), "k", ListOptions{}); !errors.Is(err, ErrUnavailable) {
		t.Errorf("error %v, expected %v", err, ErrUnavailable)
	}
}

func TestObserveWaitsWhileTheClientHasTooManyRequests(t *testing.T) {
	t.Parallel()
	watches := make(chan struct{}, 100)
	store := startEchoNode(t, Config{MaxPendingRequests: 1}, func(socket net.Conn, request *api.Request) bool {
		if request.Operation == api.Operation_OPERATION_STREAM {
			return writeResponse(socket, request, &api.Response{Status: api.Status_STATUS_INVALID}) // The watch then polls.
		}
		if request.Operation == api.Operation_OPERATION_WATCH {
			return writeResponse(socket, request, newSlowPollResponse())
		}
		if request.Operation == api.Operation_OPERATION_PROBE {
			watches <- struct{}{}
		}
		return true
	})
	store.pendingCount = 1
	go func() {
		for range 2 {
			select {
			case <-watches:
			case <-t.Context().Done():
			}
		}
		store.lock()
		defer store.unlock()
		store.pendingCount--
	}()
	for _, err := range store.NewElection("k").Observe(t.Context()) {
		if err != nil {
			t.Errorf("error %v, expected the leader", err)
		}
		break
	}
}

// newSlowPollResponse keeps a watch from polling without a pause.
func newSlowPollResponse() *api.Response {
	return &api.Response{Status: api.Status_STATUS_OVERLOADED, RetryAfterMs: 1000}
}
