package client

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

func TestCloseWaitsForTheWithdrawalOfACancelledLock(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var isWithdrawn atomic.Bool
	store := startEchoNode(t, Config{}, func(socket net.Conn, request *api.Request) bool {
		switch request.Operation {
		case api.Operation_OPERATION_LOCK_WAIT:
			cancel()
		case api.Operation_OPERATION_LOCK_CANCEL:
			time.Sleep(2 * clientcore.DefaultWithdrawalTimeout)
			isWithdrawn.Store(true)
		}
		_, err := socket.Write(frame.AppendMessage(nil, &api.Response{CallId: request.CallId, Epoch: 1, Ticket: 7}))
		return err == nil
	})
	if _, err := store.Lock(ctx, "k", LeaseOptions{}); !errors.Is(err, context.Canceled) {
		t.Fatalf("Lock: error %v, expected context.Canceled", err)
	}
	if store.Close(); !isWithdrawn.Load() {
		t.Error("Close has returned while the waiter is queued, expected the withdrawal first")
	}
}
