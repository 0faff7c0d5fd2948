package clientcore

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const testTTL = 20 * time.Second

// contender is an Acquisition and its result.
type contender struct {
	*Acquisition
	lease   *Lease
	err     error
	isDone  bool
	endedAt time.Duration
}

func (h *harness) startAcquisition(waits bool) *contender {
	c := &contender{}
	options := LeaseOptions{Key: []byte("k"), Holder: []byte("h"), TTL: testTTL, Waits: waits}
	c.Acquisition = h.core.Acquire(options, func(lease *Lease, result Result) {
		c.lease, c.err, c.isDone = lease, result.Err, true
		if lease != nil {
			lease.OnEnd = func(error) { c.endedAt = h.Time }
		}
	})
	return c
}

func (h *harness) waitForAcquisition(c *contender) *contender {
	h.t.Helper()
	h.RunUntil("the end of the acquisition", func() bool { return c.isDone })
	return c
}

func serveToken(attempt) *api.Response { return &api.Response{Token: 7} }

func newHolder(t *testing.T) (*harness, *contender) {
	h := newHarness(t, 1, Config{})
	h.Serve = serveToken
	holder := h.waitForAcquisition(h.startAcquisition(false))
	expectError(t, holder.err, nil)
	return h, holder
}

// exchange is an expected request and its response.
type exchange struct {
	operation api.Operation
	response  *api.Response
}

// serveScript answers the expected requests in order, and nothing after them. The test fails if any is missing.
func (h *harness) serveScript(script ...exchange) {
	h.t.Cleanup(func() { expectEqual(h.t, "count of missing requests", len(script), 0) })
	h.Serve = func(sent attempt) *api.Response {
		if len(script) == 0 {
			return nil
		}
		next := script[0]
		script = script[1:]
		expectEqual(h.t, fmt.Sprintf("operation with %d left", len(script)), sent.Operation, next.operation)
		if sent.WaitMs > 0 && next.response != nil {
			h.Schedule(time.Duration(sent.WaitMs)*time.Millisecond, func() { h.Reply(sent, next.response) })
			return nil
		}
		return next.response
	}
}

func TestLeaseRenewsEveryQuarterOfItsTTL(t *testing.T) {
	h, holder := newHolder(t)
	h.Advance(100 * time.Second)
	expectError(t, holder.lease.Err(), nil)
	renewals := h.GetSent(api.Operation_OPERATION_LEASE_RENEW)
	if len(renewals) < 20 || len(renewals) > 25 {
		t.Fatalf("%d renewals in 100s, expected 20 to 25", len(renewals))
	}
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 1)
}

func TestEndedLeaseHasNoFutureDeadline(t *testing.T) {
	h, holder := newHolder(t)
	h.Serve = func(attempt) *api.Response { return &api.Response{Status: api.Status_STATUS_LEASE_LOST} }
	h.Advance(testTTL / 2)
	expectError(t, holder.lease.Err(), ErrLeaseLost)
	expectEqual(t, "deadline", holder.lease.Deadline(), holder.endedAt)
}

func TestLeaseDeadlineCountsFromFirstAttempt(t *testing.T) {
	h, holder := newHolder(t)
	h.Serve = serveNothing
	h.Advance(10 * time.Second)
	h.Serve = func(sent attempt) *api.Response {
		if sent.IsRenewal() {
			h.Serve = serveNothing
		}
		return &api.Response{}
	}
	h.Advance(time.Minute)
	expectEqual(t, "end of the lease", holder.endedAt, h.GetSent(api.Operation_OPERATION_LEASE_RENEW)[0].SentAt+GetLeaseValidity(testTTL))
	expectError(t, holder.lease.Err(), ErrLeaseUnconfirmed)
}

func TestPausedHolderIsInvalidWithoutTimerAndDespiteLateSuccess(t *testing.T) {
	for _, asksFirst := range []bool{true, false} {
		h, holder := newHolder(t)
		h.Serve = serveNothing
		h.RunUntil("a renewal", func() bool { return len(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)) > 0 })
		h.Time = holder.lease.Deadline()
		if asksFirst {
			expectError(t, holder.lease.Err(), ErrLeaseUnconfirmed)
		}
		h.Reply(h.GetSent(api.Operation_OPERATION_LEASE_RENEW)[0], &api.Response{})
		expectError(t, holder.lease.Err(), ErrLeaseUnconfirmed)
	}
}

func TestLeaseEndsWithItsCause(t *testing.T) {
	for expected, cause := range map[error]func(*harness){
		ErrLeaseLost:    func(h *harness) { h.ServeStatuses(api.Status_STATUS_LEASE_LOST) },
		ErrWrongCluster: func(h *harness) { h.RestoreCluster() },
		ErrClosed:       func(h *harness) { h.core.Close() },
	} {
		h, holder := newHolder(t)
		cause(h)
		h.Advance(6 * time.Second)
		expectError(t, holder.lease.Err(), expected)
		h.expectIdle()
	}
}

func TestLeaseIsInvalidBeforeItsReleaseIsSent(t *testing.T) {
	h, holder := newHolder(t)
	releaseCount := -1
	holder.lease.OnEnd = func(error) { releaseCount = len(h.GetSent(api.Operation_OPERATION_LEASE_RELEASE)) }
	holder.lease.Release(0, func(Result) {})
	expectEqual(t, "releases sent before OnEnd", releaseCount, 0)
	expectError(t, holder.lease.Err(), ErrLeaseReleased)
	h.expectIdle()
}

func TestSlowAcquisitionIsRenewedBeforeUse(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.Serve = serveNothing
	holder := h.startAcquisition(false)
	h.Advance(testTTL)
	h.Serve = serveToken
	expectError(t, h.waitForAcquisition(holder).lease.Err(), nil)
}

func TestWaiterHoldsOnlyAfterItsFirstRenewal(t *testing.T) {
	const enqueue, wait = api.Operation_OPERATION_LOCK_ENQUEUE, api.Operation_OPERATION_LOCK_WAIT
	const refresh, renew = api.Operation_OPERATION_LOCK_REFRESH, api.Operation_OPERATION_LEASE_RENEW
	newLost := func() *api.Response { return &api.Response{Status: api.Status_STATUS_LEASE_LOST} }
	h := newHarness(t, 1, Config{})
	h.serveScript(
		exchange{enqueue, &api.Response{Ticket: 1}},
		exchange{wait, &api.Response{}}, exchange{wait, &api.Response{}}, exchange{wait, &api.Response{}},
		exchange{refresh, &api.Response{}},
		exchange{wait, newLost()}, // The ticket has expired.
		exchange{enqueue, &api.Response{Ticket: 2}},
		exchange{wait, &api.Response{Token: 8}},
		exchange{renew, newLost()}, // The grant has expired.
		exchange{enqueue, &api.Response{Ticket: 3}},
		exchange{wait, &api.Response{Token: 9}},
		exchange{renew, &api.Response{}},
	)
	expectEqual(t, "token", h.waitForAcquisition(h.startAcquisition(true)).lease.Token(), 9)
}

func TestCancelledAcquisitionGivesBackWhatItGot(t *testing.T) {
	const resolve, cancel = api.Operation_OPERATION_RESOLVE, api.Operation_OPERATION_LOCK_CANCEL
	const enqueue = api.Operation_OPERATION_LOCK_ENQUEUE
	for name, test := range map[string]struct {
		script   []exchange
		expected error
	}{
		"queued": {[]exchange{
			{enqueue, &api.Response{Ticket: 1}}, {api.Operation_OPERATION_LOCK_WAIT, nil}, {cancel, &api.Response{Ticket: 1}},
		}, context.Canceled},
		"acquired without a reply": {[]exchange{
			{enqueue, nil}, {resolve, &api.Response{Ticket: 7, Token: 7}}, {resolve, &api.Response{Ticket: 7, Token: 7}},
			{cancel, &api.Response{}},
		}, ErrUnknown},
		"outage": {[]exchange{{enqueue, nil}}, ErrUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Config{})
			h.serveScript(test.script...)
			waiter := h.startAcquisition(true)
			h.Advance(50 * time.Millisecond)
			cancelledAt := h.Time
			waiter.Cancel(context.Canceled)
			expectError(t, h.waitForAcquisition(waiter).err, test.expected)
			expectAtMost(t, "wait after Cancel", h.Time-cancelledAt, withdrawalTimeout)
		})
	}
}

func TestLockFailsIfEveryWriteTakesOverHalfOfItsTTL(t *testing.T) {
	for _, isRenewable := range []bool{true, false} {
		h := newHarness(t, 1, Config{})
		h.Serve = func(sent attempt) *api.Response {
			response := &api.Response{Token: 7}
			if sent.IsRenewal() && !isRenewable {
				response = &api.Response{Status: api.Status_STATUS_LEASE_LOST}
			}
			h.Schedule(150*time.Millisecond, func() { h.Reply(sent, response) })
			return nil
		}
		var failure error
		options := LeaseOptions{Key: []byte("k"), TTL: 200 * time.Millisecond, Waits: true}
		h.core.Acquire(options, func(_ *Lease, result Result) { failure = result.Err })
		h.Advance(10 * time.Second)
		expectError(t, failure, nil)
		h.Advance(30 * time.Second)
		expectError(t, failure, ErrUnknown)
		expectEqual(t, "the error names the TTL", strings.Contains(failure.Error(), "TTL of 200ms is too short"), true)
		expectEqual(t, "the grant is released", len(h.GetSent(api.Operation_OPERATION_LEASE_RELEASE)) > 0, true)
	}
}
