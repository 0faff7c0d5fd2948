package client

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// startRejectingNode returns a client of a node that answers each request on a key with status.
func startRejectingNode(t *testing.T, status api.Status) *Client {
	return startEchoNode(t, Config{}, func(socket net.Conn, request *api.Request) bool {
		_, err := socket.Write(frame.AppendMessage(nil, &api.Response{CallId: request.CallId, Epoch: 1, Status: status}))
		return err == nil
	})
}

func TestUnsentResolveIsUnknown(t *testing.T) {
	store, write := startEchoNode(t, Config{}, nil), WriteID{Key: "k", ClusterID: 1, ClientID: 2, Sequence: 3, SeenVersion: 4}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := store.Resolve(ctx, write)
	if unknown, isUnknown := errors.AsType[*UnknownError](err); !isUnknown || unknown.Write != write || !errors.Is(err, context.Canceled) {
		t.Errorf("error %v, expected an UnknownError for %v with context.Canceled", err, write)
	}
}

func TestWriteWithIdempotencyKeyFailsOnlyByItsOutcome(t *testing.T) {
	closed := startEchoNode(t, Config{}, nil)
	closed.Close()
	for cause, test := range map[error]struct {
		store     *Client
		isUnknown bool
	}{
		ErrClosed:           {closed, true},
		ErrPermissionDenied: {startRejectingNode(t, api.Status_STATUS_PERMISSION_DENIED), true},
		ErrConditionFailed:  {startRejectingNode(t, api.Status_STATUS_CONDITION_FAILED), false},
		ErrInvalid:          {startRejectingNode(t, api.Status_STATUS_INVALID), false},
	} {
		_, putErr := test.store.Put(t.Context(), "k", nil, WithIdempotencyKey("once"))
		_, commitErr := test.store.Commit(t.Context(), NewTransaction().Put("k", nil), WithIdempotencyKey("once"))
		for _, err := range []error{putErr, commitErr} {
			if !errors.Is(err, cause) || errors.Is(err, ErrUnknown) != test.isUnknown {
				t.Errorf("error %v, expected %v with ErrUnknown %t", err, cause, test.isUnknown)
			}
		}
		if _, err := test.store.Put(t.Context(), "k", nil); errors.Is(err, ErrUnknown) {
			t.Errorf("without an idempotency key: error %v, expected only %v", err, cause)
		}
	}
}
