package client_test

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestLockCancelReturnsTheTicketOnlyOfAWaiter(t *testing.T) {
	t.Parallel()
	store := epochkvtest.Start(t).Client
	send := func(request *api.Request) *api.Response {
		request.Key = []byte("lock")
		return expectSuccess(store.Do(t.Context(), request))(t)
	}
	enqueue := func() uint64 {
		return send(&api.Request{Operation: api.Operation_OPERATION_LOCK_ENQUEUE, Holder: []byte("h"), TtlMs: 3_600_000}).Ticket
	}
	holder, waiter := enqueue(), enqueue()
	expectEqual(t, "ticket of the removed waiter", send(&api.Request{Operation: api.Operation_OPERATION_LOCK_CANCEL, Ticket: waiter}).Ticket, waiter)
	expectEqual(t, "ticket of the released grant", send(&api.Request{Operation: api.Operation_OPERATION_LOCK_CANCEL, Ticket: holder}).Ticket, 0)
}
