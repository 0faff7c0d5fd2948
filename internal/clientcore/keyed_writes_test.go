package clientcore

import (
	"context"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// loseWrite cancels request while its attempt is unanswered, and forgets the requests.
func (h *harness) loseWrite(request *api.Request) {
	h.warmUp()
	h.Serve = serveNothing
	write := h.start(request, 0)
	h.Advance(2 * roundTrip)
	h.core.Cancel(write.call, context.Canceled)
	expectError(h.t, write.Err, ErrUnknown)
	h.ServeStatuses()
	h.Sent = nil
}

func TestNextWriteWaitsForTheResolutionOfAKeyedWrite(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.loseWrite(&api.Request{
		Operation: api.Operation_OPERATION_TRANSACTION, IdempotencyKey: []byte("once"),
		Transaction: &api.Transaction{Operations: []*api.TransactionOperation{
			{Operation: api.Operation_OPERATION_PUT, Key: []byte("{t}a")},
			{Operation: api.Operation_OPERATION_PUT, Key: []byte("{t}b")},
		}},
	})
	h.Serve = serveNothing
	next := h.start(newPut("{t}a"), 0)
	h.Advance(100 * time.Millisecond)
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), 0)
	resolution := h.GetSent(api.Operation_OPERATION_RESOLVE)[0]
	expectEqual(t, "idempotency key", string(resolution.IdempotencyKey), "once")
	expectEqual(t, "seen version", resolution.SeenVersion, h.CommitVersion)

	h.ServeStatuses()
	h.Reply(resolution, &api.Response{Status: api.Status_STATUS_NEVER_APPLIED})
	expectError(t, h.wait(next).Err, nil)
	h.expectIdle()
}

func TestRepetitionSettlesAKeyedWriteWithoutAResolution(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.loseWrite(newKeyedPut(0))
	renewal := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte("k"), Token: 1}
	for _, request := range []*api.Request{newGet("k"), renewal, newPut("other"), newKeyedPut(0), newPut("k")} {
		expectError(t, h.do(request).Err, nil)
	}
	expectEqual(t, "RESOLVE count", len(h.GetSent(api.Operation_OPERATION_RESOLVE)), 0)
	h.expectIdle()
}

func TestKeyedWriteIsResolvedAfterTheTimeForRepetitions(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.loseWrite(newKeyedPut(0))
	h.Advance(api.IdempotencyRetention)
	h.expectIdle()
	expectEqual(t, "RESOLVE count", len(h.GetSent(api.Operation_OPERATION_RESOLVE)), 1)
}

func TestCloseEndsAWriteThatWaitsForAKeyedWrite(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.loseWrite(newKeyedPut(0))
	h.Serve = serveNothing
	next := h.start(newPut("k"), 0)
	h.core.Close()
	expectError(t, next.Err, ErrClosed)
	h.expectIdle()
}
