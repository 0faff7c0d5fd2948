package clientcore

import (
	"errors"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestAnswerFromBeforeTheLeaseLeavesItsHandle(t *testing.T) {
	h, holder := newHolder(t)
	for _, response := range []*api.Response{
		{Status: api.Status_STATUS_NOT_FOUND, CommitVersion: 6},
		{Version: 5, Token: 3},
		{Version: 9, Token: 7, TtlMs: 1000},
	} {
		h.core.leases.ObserveResponse(&Call{Request: newGet("k")}, response)
		expectError(t, holder.lease.Err(), nil)
	}
	deletion := &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: []byte("k")}
	h.core.leases.ObserveResponse(&Call{Request: deletion}, &api.Response{Status: api.Status_STATUS_NOT_FOUND, CommitVersion: 9})
	expectError(t, holder.lease.Err(), nil)
}

func TestReplayedRenewalOfAnEndedLeaseEndsItsHandle(t *testing.T) {
	h, holder := newHolder(t)
	h.serveScript(exchange{api.Operation_OPERATION_LEASE_RENEW, &api.Response{Version: 8, Token: 7}})
	h.Advance(testTTL / 2)
	expectError(t, holder.lease.Err(), ErrLeaseLost)
	expectEqual(t, "count of indexed keys", h.core.leases.CountKeys(), 0)
}

func TestReplayedAcquisitionOfAnEndedLeaseStartsAgain(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.serveScript(
		exchange{api.Operation_OPERATION_LEASE_ACQUIRE, &api.Response{Version: 7, Token: 7}},
		exchange{api.Operation_OPERATION_LEASE_ACQUIRE, &api.Response{Status: api.Status_STATUS_LEASE_HELD}})
	err := h.waitForAcquisition(h.startAcquisition(false)).err
	expectError(t, err, ErrUnknown)
	expectEqual(t, "match of ErrLeaseHeld", errors.Is(err, ErrLeaseHeld), true)
}
