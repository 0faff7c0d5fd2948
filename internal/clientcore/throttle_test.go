package clientcore

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// serviceTime gives the owner of an overloadHarness a capacity of 1,000 requests a second.
	serviceTime    = time.Millisecond
	testRetryAfter = 100 * time.Millisecond
	overloadTTL    = api.DefaultTTL
)

// overloadHarness has an owner that answers in the order of arrival, as a node does that lacks CPU time.
type overloadHarness struct {
	*harness
	busyUntil       time.Duration
	reads, renewals *outcomes
	renewalCount    int
	keyCount        int
	// renewedAt holds the start of the last successful renewal of each lease.
	renewedAt map[string]time.Duration
}

type outcomes struct {
	successCount, shedCount int
	longestWait             time.Duration
}

func newRetryAfter() *api.Response {
	return &api.Response{Status: api.Status_STATUS_OVERLOADED, RetryAfterMs: uint32(testRetryAfter.Milliseconds())}
}

func newRenewal(key string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(key), Token: 1}
}

// runWithBothOwners runs test with an owner that asks for pauses, and with one of version 0.1.0.
func runWithBothOwners(t *testing.T, test func(*testing.T, *overloadHarness)) {
	runWithOwner(t, "retry_after_ms", true, noDeadline, test)
	runWithOwner(t, "only slow", false, noDeadline, test)
}

func runWithOwner(t *testing.T, name string, sendsRetryAfter bool, rejectionDelay time.Duration, test func(*testing.T, *overloadHarness)) {
	t.Run(name, func(t *testing.T) {
		h := &overloadHarness{harness: newHarness(t, 1, Config{}), renewedAt: map[string]time.Duration{}}
		h.warmUp()
		h.resetOutcomes()
		h.ServesProbes = true
		rejectedAt := -time.Hour
		h.Serve = func(sent attempt) *api.Response {
			if sent.Operation == api.Operation_OPERATION_GET && h.busyUntil-h.Time > rejectionDelay {
				rejectedAt = h.Time
				return newRetryAfter()
			}
			h.busyUntil = max(h.busyUntil, h.Time) + serviceTime
			response := &api.Response{TtlMs: uint32(overloadTTL.Milliseconds())}
			if sendsRetryAfter && !sent.IsRenewal() && (h.busyUntil > h.Time+overloadLatency || h.Time < rejectedAt+time.Second) {
				response.RetryAfterMs, response.BatchLimit = 20, 300
			}
			h.Schedule(h.busyUntil-h.Time, func() { h.Reply(sent, response) })
			return nil
		}
		test(t, h)
		h.expectIdle()
		expectEqual(t, "redial count", len(h.Disconnected), 0)
		for _, sent := range h.Sent {
			expectEqual(t, "allow_forwarding", sent.AllowForwarding, false)
		}
	})
}

func (h *overloadHarness) resetOutcomes() { h.reads, h.renewals = &outcomes{}, &outcomes{} }

func (h *overloadHarness) startSheddable(request *api.Request, counts *outcomes, onSuccess func()) {
	startedAt := h.Time
	h.core.Start(&Call{Request: request, Timeout: 15 * time.Second, IsSheddable: true, Handler: HandlerFunc(func(result Result) {
		counts.longestWait = max(counts.longestWait, h.Time-startedAt)
		if result.Err == nil {
			counts.successCount++
			onSuccess()
			return
		}
		expectError(h.t, result.Err, ErrTooManyRequests)
		counts.shedCount++
	})})
}

// newKey returns an unused key, so that reads share no request.
func (h *overloadHarness) newKey() string {
	h.keyCount++
	return fmt.Sprint("k", h.keyCount)
}

func (h *overloadHarness) startRead() { h.startSheddable(newGet(h.newKey()), h.reads, func() {}) }

// offer starts rate calls a second for duration. A quarter of them renew leases four times in each TTL, and none may expire.
func (h *overloadHarness) offer(rate int, duration time.Duration) {
	leaseCount := rate / 4 * int(overloadTTL/time.Second) / renewalsPerTTL
	for index := range int(duration) * rate / int(time.Second) {
		if index%4 == 0 {
			h.renewalCount++
			key, startedAt := fmt.Sprint(h.renewalCount%leaseCount), h.Time
			h.renewedAt[key] = cmp.Or(h.renewedAt[key], h.Time-overloadTTL/renewalsPerTTL)
			if age := h.Time - h.renewedAt[key]; age >= overloadTTL {
				h.t.Fatalf("lease %s has not been renewed for %v", key, age)
			}
			h.startSheddable(newRenewal(key), h.renewals, func() { h.renewedAt[key] = startedAt })
		} else {
			h.startRead()
		}
		h.Advance(time.Second / time.Duration(rate))
	}
}

func TestRejectionsOfReadsCauseFewFurtherRequests(t *testing.T) {
	runWithOwner(t, "rejects", true, 50*time.Millisecond, func(t *testing.T, h *overloadHarness) {
		h.offer(2000, 5*time.Second)
		h.resetOutcomes()
		earlierCount := len(h.Sent)
		h.offer(2000, 20*time.Second)
		expectAtMost(t, "request count for a capacity of 20,000", len(h.Sent)-earlierCount, 22_000)
		expectEqual(t, "shed renewals", h.renewals.shedCount, 0)
		expectAtMost(t, "longest renewal", h.renewals.longestWait, time.Second)
	})
}

func TestOverloadShedsReadsQuicklyAndKeepsRenewals(t *testing.T) {
	runWithBothOwners(t, func(t *testing.T, h *overloadHarness) {
		h.offer(2000, 5*time.Second)
		h.resetOutcomes()
		reads, renewals, sentCount := h.reads, h.renewals, len(h.Sent)
		h.offer(2000, 20*time.Second)
		expectAtMost(t, "request count for a capacity of 20,000", len(h.Sent)-sentCount, 22_000)
		h.resetOutcomes()
		h.offer(500, 2*time.Second)
		expectEqual(t, "shed renewals", renewals.shedCount, 0)
		expectAtMost(t, "longest renewal", renewals.longestWait, time.Second)
		expectAtMost(t, "longest read", reads.longestWait, time.Second)
		expectAtMost(t, "capacity left unused", 20_000-reads.successCount-renewals.successCount, 0)

		h.resetOutcomes()
		h.offer(500, 2*time.Second)
		expectAtMost(t, "longest read after the overload", h.reads.longestWait, 2*(roundTrip+serviceTime))
	})
}

func TestOverloadByRenewalsLosesNoLease(t *testing.T) {
	runWithBothOwners(t, func(t *testing.T, h *overloadHarness) {
		h.offer(6000, 10*time.Second)
		earlier, earlierCount := h.renewals, h.renewals.successCount
		h.resetOutcomes()
		h.offer(6000, 20*time.Second)
		renewalCount := h.renewals.successCount + earlier.successCount - earlierCount // All that have succeeded in those 20 s.
		h.expectIdle()
		expectAtMost(t, "capacity not used by renewals", 20_000-renewalCount, 0)
		expectEqual(t, "any retry", slices.ContainsFunc(h.Sent, func(sent attempt) bool { return sent.IsRetry }), false)
		expectAtMost(t, "longest renewal", h.renewals.longestWait, 2*time.Second)
	})
}

func TestBatchesWaitAndSucceed(t *testing.T) {
	runWithBothOwners(t, func(t *testing.T, h *overloadHarness) {
		for range 2 {
			for range 3000 {
				h.startRead()
			}
			h.offer(700, time.Second)
		}
		h.offer(700, 25*time.Second)
		expectEqual(t, "shed calls", h.reads.shedCount+h.renewals.shedCount, 0)
	})
}

func TestClosedLoopWaitsAndSucceeds(t *testing.T) {
	runWithBothOwners(t, func(t *testing.T, h *overloadHarness) {
		endAt := h.Time + 20*time.Second
		var repeatRead func()
		repeatRead = func() {
			if h.Time < endAt {
				h.startSheddable(newGet(h.newKey()), h.reads, repeatRead)
			}
		}
		for range 2000 {
			repeatRead()
		}
		h.expectIdle()
		expectEqual(t, "shed reads", h.reads.shedCount, 0)
		expectAtMost(t, "capacity left unused", 20_000-h.reads.successCount, 0)
	})
}

func TestHeldCallsFollowANewRoute(t *testing.T) {
	runWithBothOwners(t, func(t *testing.T, h *overloadHarness) {
		h.offer(2000, 3*time.Second)
		h.ServeStatuses()
		h.Split(1)
		h.expectIdle()
		expectEqual(t, "ended reads", h.reads.successCount+h.reads.shedCount, 4500)
	})
}

// newRejectingHarness has an owner that answers everything but renewals with retry_after_ms.
func newRejectingHarness(t *testing.T) *harness {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		if sent.IsRenewal() {
			return &api.Response{}
		}
		return newRetryAfter()
	}
	return h
}

func TestLightClientSendsOneRequestForEachRetryAfter(t *testing.T) {
	h := &overloadHarness{harness: newRejectingHarness(t), renewedAt: map[string]time.Duration{}}
	h.resetOutcomes()
	h.offer(80, 10*time.Second)
	expectAtMost(t, "GET count", len(h.GetSent(api.Operation_OPERATION_GET)), int(10*time.Second/testRetryAfter))
	expectEqual(t, "ROUTES count", len(h.GetSent(api.Operation_OPERATION_ROUTES)), 0)
	expectAtMost(t, "backlog", h.core.budget.CallCount, 30)
	expectEqual(t, "longest renewal", h.renewals.longestWait, roundTrip)
}

func TestCloseEndsAHeldWriteAsNotApplied(t *testing.T) {
	h := newRejectingHarness(t)
	put := h.start(newPut("k"), 0)
	h.Advance(testRetryAfter / 2)
	h.core.Close()
	expectError(t, put.Err, ErrClosed)
	h.expectIdle()
}

func TestCallThatReturnsOverloadDelaysNoOther(t *testing.T) {
	h := newRejectingHarness(t)
	var result Result
	h.core.Start(&Call{Request: newPut("k"), ReturnsOverload: true, Handler: HandlerFunc(func(end Result) { result = end })})
	h.Advance(roundTrip)
	expectError(t, result.Err, ErrTooManyRequests)
	expectEqual(t, "retry_after_ms", result.Response.RetryAfterMs, newRetryAfter().RetryAfterMs)
	h.start(newGet("k"), 0)
	expectEqual(t, "request count", len(h.Sent), 2)
}

func TestEachAttemptHasTheRemainingTimeout(t *testing.T) {
	h := newRejectingHarness(t)
	h.wait(h.start(newGet("k"), 150*time.Millisecond))
	expectEqual(t, "timeout_ms", [2]uint32{h.Sent[0].TimeoutMs, h.Sent[1].TimeoutMs}, [2]uint32{150, 49})
}

func TestRejectedWriteTakesTheNewestSeenVersion(t *testing.T) {
	h := newRejectingHarness(t)
	h.start(newPut("k"), 0)
	h.CommitVersion = 99
	h.Advance(maxSeenVersionAge + time.Second)
	puts := h.GetSent(api.Operation_OPERATION_PUT)
	expectEqual(t, "seen_version", puts[len(puts)-1].SeenVersion, 99)
}

func TestSlowDiskThrottlesNoWrite(t *testing.T) {
	const writeCount = 1000
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(2*overloadLatency, func() { h.Reply(sent, h.commitWrite(sent)) })
		return nil
	}
	for range writeCount {
		h.Advance(10 * time.Millisecond)
		h.start(newPut("k"), 0)
	}
	expectEqual(t, "PUT count", len(h.GetSent(api.Operation_OPERATION_PUT)), writeCount)
}

func TestRenewalNeedsNoProbeUnderOverload(t *testing.T) {
	h := newRejectingHarness(t)
	h.start(newGet("k"), 0)
	h.Advance(2 * maxSeenVersionAge)
	expectError(t, h.do(newRenewal("k")).Err, nil)
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 0)
}

func TestRenewalUnderOverloadProbesForASeenVersionPastTheRetention(t *testing.T) {
	h := newRejectingHarness(t)
	h.start(newGet("k"), 0)
	h.Advance(api.OutcomeRetention + 5*time.Second)
	expectEqual(t, "recent overload", h.core.flow.IsOverloadRecent(h.Time), true)
	expectError(t, h.do(newRenewal("k")).Err, nil)
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 1)
}

// The oldest held calls leave first, so after a long outage each of them times out before its response arrives.
func TestLateResponsesEndAThrottle(t *testing.T) {
	for name, last := range map[string]struct {
		latency  time.Duration
		response *api.Response
	}{
		"pause":  {roundTrip, &api.Response{RetryAfterMs: 20, BatchLimit: 3}},
		"window": {overloadLatency + 50*time.Millisecond, &api.Response{}},
	} {
		t.Run(name, func(t *testing.T) {
			const timeout, interval = 2 * time.Second, 500 * time.Microsecond
			h := &overloadHarness{harness: newHarness(t, 1, Config{})}
			h.warmUp()
			serveAfter := func(latency time.Duration, response *api.Response) {
				h.Serve = func(sent attempt) *api.Response {
					if response != nil {
						h.Schedule(latency, func() { h.Reply(sent, response.CloneVT()) })
					}
					return nil
				}
			}
			offerReads := func(duration time.Duration) {
				for range duration / interval {
					h.start(newGet(h.newKey()), timeout)
					h.Advance(interval)
				}
			}
			serveAfter(last.latency, last.response)
			expectError(t, h.do(newGet("k")).Err, nil)
			serveAfter(0, nil)
			offerReads(2 * timeout)
			serveAfter(50*time.Millisecond, &api.Response{})
			offerReads(2 * timeout)
			read := h.start(newGet("k"), timeout)
			offerReads(100 * time.Millisecond)
			expectEqual(t, "the read has ended", read.isDone, true)
			expectError(t, read.Err, nil)
		})
	}
}

func TestLongerPathShedsNoCall(t *testing.T) {
	h := &overloadHarness{harness: newHarness(t, 1, Config{}), renewedAt: map[string]time.Duration{}}
	h.warmUp()
	h.resetOutcomes()
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(400*time.Millisecond, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	h.offer(100, 10*time.Second)
	expectEqual(t, "shed calls", h.reads.shedCount+h.renewals.shedCount, 0)
}

// A closed loop that moves from one client to the next looks to each like a backlog that grows, up to its bound.
func TestClosedLoopThatRampsUpWaitsAndSucceeds(t *testing.T) {
	for name, test := range map[string]struct {
		newRequest   func(key string) *api.Request
		stepInterval time.Duration
	}{"writes": {newPut, backlogInterval}, "reads": {newGet, 2 * backlogInterval}} {
		t.Run(name, func(t *testing.T) {
			const stepCount, stepSize = 8, 256
			h, counts := &overloadHarness{harness: newRejectingHarness(t)}, &outcomes{}
			for range stepCount {
				for range stepSize {
					h.startSheddable(test.newRequest(h.newKey()), counts, func() {})
				}
				h.Advance(test.stepInterval)
			}
			h.ServeStatuses()
			h.expectIdle()
			expectEqual(t, "success count", counts.successCount, stepCount*stepSize)
		})
	}
}

func TestNoLeaseHasTwoRenewalsInARowShed(t *testing.T) {
	h := &overloadHarness{harness: newRejectingHarness(t)}
	h.resetOutcomes()
	h.Serve = func(attempt) *api.Response {
		return &api.Response{TtlMs: uint32(overloadTTL.Milliseconds()), RetryAfterMs: 2000, BatchLimit: 1}
	}
	for index := range 3000 {
		if index%500 == 200 {
			h.startSheddable(newRenewal("k"), h.renewals, func() {})
		}
		h.startRead()
		h.Advance(10 * time.Millisecond)
	}
	h.ServeStatuses()
	h.expectIdle()
	expectEqual(t, "shed and successful renewals", [2]int{h.renewals.shedCount, h.renewals.successCount}, [2]int{3, 3})
}

func TestPauseOnSuccessFormsBatchesAndShedsTheirExcess(t *testing.T) {
	for _, batchLimit := range []uint32{0, 5} {
		h := &overloadHarness{harness: newRejectingHarness(t)}
		h.resetOutcomes()
		h.Serve = func(attempt) *api.Response { return &api.Response{RetryAfterMs: 1000, BatchLimit: batchLimit} }
		for range 600 {
			h.startRead()
			h.Advance(50 * time.Millisecond)
		}
		sendTimes := map[time.Duration]bool{}
		for _, sent := range h.Sent {
			sendTimes[sent.SentAt] = true
		}
		h.expectIdle()
		expectEqual(t, "batch count in 30 s", len(sendTimes), 30)
		expectAtMost(t, "longest read", h.reads.longestWait, 2*time.Second)
		expectEqual(t, "shed reads, in hundreds", h.reads.shedCount/100, map[uint32]int{0: 0, 5: 4}[batchLimit])
	}
}
