package clientcore

import (
	"context"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestWithdrawalResolvesInTheScopeOfItsEnqueue(t *testing.T) {
	const scope = 5
	h := newHarness(t, 1, Config{})
	h.Serve = serveNothing
	options := LeaseOptions{Key: []byte("k"), Holder: []byte("h"), TTL: testTTL, Waits: true, Scope: scope}
	acquisition := h.core.Acquire(options, func(*Lease, Result) {})
	h.Advance(50 * roundTrip)
	h.Serve = func(sent attempt) *api.Response {
		if sent.Operation == api.Operation_OPERATION_RESOLVE && sent.Scope != scope {
			return &api.Response{Status: api.Status_STATUS_NEVER_APPLIED}
		}
		return &api.Response{Ticket: 7, Token: 7}
	}
	acquisition.Cancel(context.Canceled)
	h.expectIdle()
	expectEqual(t, "LOCK_CANCEL count", len(h.GetSent(api.Operation_OPERATION_LOCK_CANCEL)), 1)
}

func TestFailedAcquisitionIsUnknownIfItMayHaveBeenGranted(t *testing.T) {
	const enqueue, wait, cancel = api.Operation_OPERATION_LOCK_ENQUEUE, api.Operation_OPERATION_LOCK_WAIT, api.Operation_OPERATION_LOCK_CANCEL
	newLost := func() *api.Response { return &api.Response{Status: api.Status_STATUS_LEASE_LOST} }
	for name, script := range map[string][]exchange{
		"released grant": {{enqueue, &api.Response{Ticket: 1}}, {wait, nil}, {cancel, &api.Response{Version: 5}}},
		"ended ticket":   {{enqueue, &api.Response{Ticket: 1}}, {wait, nil}, {cancel, newLost()}},
		"denied cancel":  {{enqueue, &api.Response{Ticket: 1}}, {wait, nil}, {cancel, &api.Response{Status: api.Status_STATUS_PERMISSION_DENIED}}},
		"earlier grant": {
			{enqueue, &api.Response{Version: 1, Token: 1}}, {enqueue, &api.Response{Ticket: 2}}, {wait, nil}, {cancel, &api.Response{Ticket: 2}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Config{})
			h.serveScript(script...)
			waiter := h.startAcquisition(true)
			h.Advance(50 * roundTrip)
			waiter.Cancel(context.Canceled)
			expectError(t, h.waitForAcquisition(waiter).err, ErrUnknown)
		})
	}
}

// A restore's raise of the versions expires the outcome of an attempt that a crash has left in doubt.
func TestAcquisitionStartsAgainAfterItsOutcomeHasExpired(t *testing.T) {
	for status, expected := range map[api.Status]error{api.Status_STATUS_OK: nil, api.Status_STATUS_LEASE_HELD: ErrUnknown} {
		const acquire = api.Operation_OPERATION_LEASE_ACQUIRE
		h := newHarness(t, 1, Config{})
		h.serveScript(
			exchange{acquire, &api.Response{Status: api.Status_STATUS_IN_DOUBT}},
			exchange{acquire, &api.Response{Status: api.Status_STATUS_OUTCOME_EXPIRED}},
			exchange{api.Operation_OPERATION_RESOLVE, &api.Response{Status: api.Status_STATUS_OUTCOME_EXPIRED}},
			exchange{acquire, &api.Response{Status: status, Token: 7}})
		expectError(t, h.waitForAcquisition(h.startAcquisition(false)).err, expected)
	}
}

func TestNextAcquisitionWaitsForTheWithdrawalOfAnUnknownOne(t *testing.T) {
	const acquire, resolve, release = api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_RESOLVE, api.Operation_OPERATION_LEASE_RELEASE
	h := newHarness(t, 1, Config{})
	h.Serve = serveNothing
	first := h.startAcquisition(false)
	h.Advance(50 * roundTrip)
	first.Cancel(context.Canceled)
	expectError(t, h.waitForAcquisition(first).err, ErrUnknown)

	next, isHeld := h.startAcquisition(false), true
	h.Serve = func(sent attempt) *api.Response {
		if isHeld = isHeld && sent.Operation != release; isHeld && sent.Operation == acquire {
			return &api.Response{Status: api.Status_STATUS_LEASE_HELD}
		}
		return &api.Response{Token: 7}
	}
	for _, sent := range h.GetSent(resolve) {
		h.Reply(sent, &api.Response{Token: 7})
	}
	expectError(t, h.waitForAcquisition(next).err, nil)
}

// A program may exit once its Close has returned.
func TestWithdrawalDelaysTheCloseThroughAFailoverButNotAnOutage(t *testing.T) {
	for _, hasFailover := range []bool{true, false} {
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
		h.Silent["a"], h.Silent["b"], h.Silent["c"] = true, !hasFailover, !hasFailover
		if hasFailover {
			h.Schedule(time.Second, func() { h.SetRoute(1, 2, "b", "c", "a") })
		}
		cancelledAt := h.Time
		waiter.Cancel(context.Canceled)
		h.waitForAcquisition(waiter)
		h.RunUntil("the end of the delay", func() bool { return !h.core.IsWithdrawing() })
		expectEqual(t, "the waiter is withdrawn", isWithdrawn, hasFailover)
		expectAtMost(t, "delay", h.Time-cancelledAt, 6*time.Second)
	}
}
