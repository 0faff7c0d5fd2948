package clientcore

import (
	"context"
	"testing"

	"github.com/epochkv/epochkv/api"
)

// expectReadWaitsFor requires that a new GET ends only after the last attempt of operation, which is unanswered.
func (h *harness) expectReadWaitsFor(operation api.Operation) {
	h.t.Helper()
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == operation {
			return nil
		}
		return &api.Response{}
	}
	read := h.start(newGet("k"), 0)
	h.Advance(10 * roundTrip)
	expectEqual(h.t, "end of the read before that of the write", read.isDone, false)
	attempts := h.GetSent(operation)
	h.Reply(attempts[len(attempts)-1], &api.Response{})
	expectError(h.t, h.wait(read).Err, nil)
}

func TestReadWaitsForAbandonedRelease(t *testing.T) {
	for _, hasUnknownRenewal := range []bool{false, true} {
		h, holder := newHolder(t)
		if hasUnknownRenewal {
			holder.lease.HandleTimer() // The release then waits for its resolution.
		}
		h.core.Abandon(holder.lease.Release(0, func(Result) {}))
		h.expectReadWaitsFor(api.Operation_OPERATION_LEASE_RELEASE)
		h.expectIdle()
	}
}

func TestReadWaitsForUnconfirmedWithdrawal(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.serveScript(exchange{api.Operation_OPERATION_LOCK_ENQUEUE, &api.Response{Ticket: 1}})
	waiter := h.startAcquisition(true)
	h.Advance(50 * roundTrip)
	waiter.Cancel(context.Canceled)
	expectError(t, h.waitForAcquisition(waiter).err, ErrUnknown)
	h.expectReadWaitsFor(api.Operation_OPERATION_LOCK_CANCEL)
}
