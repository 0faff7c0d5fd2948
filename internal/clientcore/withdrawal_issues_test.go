package clientcore

import (
	"context"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// A program may exit once its Lock has returned.
func TestCancelledLockReturnsAfterItsWithdrawalInAFailover(t *testing.T) {
	issue := xfail.Mark(t)
	h := newHarness(t, 1, Config{})
	isWithdrawn := false
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_LOCK_WAIT {
			return nil
		}
		isWithdrawn = isWithdrawn || sent.Operation == api.Operation_OPERATION_LOCK_CANCEL
		return &api.Response{Ticket: 1}
	}
	waiter := h.startAcquisition(true)
	h.Advance(50 * roundTrip)
	h.Silent["a"] = true
	h.Schedule(time.Second, func() { h.SetRoute(1, 2, "b", "c", "a") })
	waiter.Cancel(context.Canceled)
	if h.waitForAcquisition(waiter); !isWithdrawn {
		issue.Errorf("Lock has returned %q while its waiter is queued, expected the withdrawal first", waiter.err)
	}
	h.RunUntil("the withdrawal", func() bool { return isWithdrawn })
}
