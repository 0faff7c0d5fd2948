package clientcore

import (
	"context"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestWithdrawalResolvesInTheScopeOfItsEnqueue(t *testing.T) {
	const scope = 5
	h := newHarness(t, 1, Config{})
	h.serve = serveNothing
	options := LeaseOptions{Key: []byte("k"), Holder: []byte("h"), TTL: testTTL, Waits: true, Scope: scope}
	acquisition := h.session.Acquire(options, func(*Lease, Result) {})
	h.advance(50 * roundTrip)
	h.serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_RESOLVE && sent.Scope != scope {
			return &api.Response{Status: api.Status_STATUS_NEVER_APPLIED}
		}
		return &api.Response{Ticket: 7, Token: 7}
	}
	acquisition.Cancel(context.Canceled)
	h.expectIdle()
	expectEqual(t, "LOCK_CANCEL count", len(h.getSent(api.Operation_OPERATION_LOCK_CANCEL)), 1)
}
