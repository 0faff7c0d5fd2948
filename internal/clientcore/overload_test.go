package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// serviceTime gives the owner of an overloadHarness a capacity of 1,000 requests a second.
	serviceTime    = time.Millisecond
	testWindow     = 16
	testRetryAfter = 100 * time.Millisecond
	overloadTTL    = api.DefaultTTL
)

// overloadHarness has an owner that lacks CPU time. Like a node, it serves the classes in order, and sends a window
// while a class queues.
type overloadHarness struct {
	*harness
	queues          [api.RequestClassCount][]attempt
	isBusy          bool
	limitedUntil    [api.RequestClassCount]time.Duration
	reads, renewals *outcomes
	renewalCount    int
	keyCount        int
	maxQueueDelay   time.Duration
	// renewedAt holds the start of the last successful renewal of each lease.
	renewedAt map[string]time.Duration
}

type outcomes struct {
	successCount, failureCount int
	longestWait                time.Duration
}

func newRetryAfter() *api.Response {
	return &api.Response{Status: api.Status_STATUS_OVERLOADED, RetryAfterMs: uint32(testRetryAfter.Milliseconds()), Window: testWindow}
}

func newRenewal(key string) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte(key), Token: 1}
}

func newOverloadHarness(t *testing.T) *overloadHarness {
	h := &overloadHarness{harness: newHarness(t, 1, Config{}), renewedAt: map[string]time.Duration{}}
	h.warmUp()
	h.resetOutcomes()
	h.ListWindows = h.listWindows
	h.ServesProbes, h.Serve = true, func(sent attempt) *api.Response {
		h.queues[sent.GetClass()] = append(h.queues[sent.GetClass()], sent)
		if !h.isBusy {
			h.serveNext()
		}
		return nil
	}
	return h
}

func (h *overloadHarness) listWindows() []uint32 {
	windows := make([]uint32, len(h.queues))
	for class, queue := range h.queues {
		if h.Time < h.limitedUntil[class] || len(queue) > testWindow {
			windows[class] = testWindow
		}
	}
	return windows
}

func (h *overloadHarness) serveNext() {
	class := slices.IndexFunc(h.queues[:], func(queue []attempt) bool { return len(queue) > 0 })
	if h.isBusy = class >= 0; !h.isBusy {
		return
	}
	sent, response := h.queues[class][0], &api.Response{TtlMs: uint32(overloadTTL.Milliseconds())}
	if h.queues[class] = h.queues[class][1:]; len(h.queues[class]) >= testWindow/2 {
		h.limitedUntil[class] = h.Time + 100*time.Millisecond
	}
	response.Window = h.listWindows()[class]
	h.Schedule(serviceTime, func() {
		h.Reply(sent, response)
		h.serveNext()
	})
}

func (h *overloadHarness) resetOutcomes() { h.reads, h.renewals = &outcomes{}, &outcomes{} }

func (h *overloadHarness) startCounted(request *api.Request, counts *outcomes, onSuccess func()) {
	startedAt := h.Time
	h.core.Start(&Call{Request: request, Timeout: 15 * time.Second, MaxQueueDelay: h.maxQueueDelay, Handler: HandlerFunc(func(result Result) {
		counts.longestWait = max(counts.longestWait, h.Time-startedAt)
		if result.Err != nil {
			counts.failureCount++
			return
		}
		counts.successCount++
		onSuccess()
	})})
}

// newKey returns an unused key, so that reads share no request.
func (h *overloadHarness) newKey() string {
	h.keyCount++
	return fmt.Sprint("k", h.keyCount)
}

func (h *overloadHarness) startRead() { h.startCounted(newGet(h.newKey()), h.reads, func() {}) }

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
			h.startCounted(newRenewal(key), h.renewals, func() { h.renewedAt[key] = startedAt })
		} else {
			h.startRead()
		}
		h.Advance(time.Second / time.Duration(rate))
	}
}

func TestOverloadKeepsRenewalsPromptAndEndsWithItsCause(t *testing.T) {
	h := newOverloadHarness(t)
	h.offer(2000, 20*time.Second)
	h.resetOutcomes()
	reads, renewals, sentCount := h.reads, h.renewals, len(h.Sent)
	h.offer(2000, 20*time.Second)
	expectAtMost(t, "request count for a capacity of 20,000", len(h.Sent)-sentCount, 20_500)
	h.resetOutcomes()
	h.offer(500, 2*time.Second)
	expectEqual(t, "failed renewals", renewals.failureCount, 0)
	expectAtMost(t, "longest renewal", renewals.longestWait, 20*time.Millisecond)
	expectAtMost(t, "capacity left unused", 20_000-reads.successCount-renewals.successCount, 0)

	h.resetOutcomes()
	h.offer(500, 2*time.Second)
	expectAtMost(t, "longest read after the overload", h.reads.longestWait, 2*(roundTrip+serviceTime))
	h.expectIdle()
	expectEqual(t, "redial count", len(h.Disconnected), 0)
}

func TestMaxQueueDelayFailsReadsQuicklyAndKeepsRenewals(t *testing.T) {
	h := newOverloadHarness(t)
	h.maxQueueDelay = 200 * time.Millisecond
	h.offer(2000, 20*time.Second)
	h.expectIdle()
	expectEqual(t, "failed renewals", h.renewals.failureCount, 0)
	expectAtMost(t, "longest read", h.reads.longestWait, 400*time.Millisecond)
	expectAtMost(t, "capacity left unused", 20_000-h.reads.successCount-h.renewals.successCount, 0)
}

func TestMaxQueueDelayEndsARejectedWriteAsNotApplied(t *testing.T) {
	h := newHarness(t, 1, Config{})
	h.warmUp()
	h.Serve = func(attempt) *api.Response { return &api.Response{Status: api.Status_STATUS_OVERLOADED} }
	var result Result
	handler := HandlerFunc(func(end Result) { result = end })
	h.core.Start(&Call{Request: newPut("k"), MaxQueueDelay: 100 * time.Millisecond, Handler: handler})
	h.Advance(300 * time.Millisecond)
	expectError(t, result.Err, ErrTooManyRequests)
}

// Renewals are due at 1.5 times the capacity for three TTLs. In the order of their starts they would soon all be late.
func TestOverloadByRenewalsLosesNoLease(t *testing.T) {
	h := newOverloadHarness(t)
	h.offer(6000, 3*overloadTTL)
	// A third of them can end only when the next one replaces them.
	expectAtMost(t, "longest renewal in the overload", h.renewals.longestWait, overloadTTL/renewalsPerTTL+100*time.Millisecond)
	h.expectIdle()
	expectAtMost(t, "capacity not used by renewals", 60_000-h.renewals.successCount, 0)
	expectEqual(t, "any retry", slices.ContainsFunc(h.Sent, func(sent attempt) bool { return sent.IsRetry }), false)
	expectAtMost(t, "longest renewal", h.renewals.longestWait, overloadTTL/2)
}

func TestHeldRenewalsLeaveByTheirDeadlines(t *testing.T) {
	h := newOverloadHarness(t)
	for range 4 * testWindow {
		h.start(newRenewal(h.newKey()), 10*time.Second)
	}
	h.Advance(10 * serviceTime)
	sentCount := len(h.Sent)
	h.start(newRenewal("late"), 10*time.Second)
	h.wait(h.start(newRenewal("urgent"), time.Second))
	expectEqual(t, "next key", string(h.Sent[sentCount].Key), "urgent")
}

func TestHeldRenewalWithAValueIsNotReplacedByOneWithout(t *testing.T) {
	h := newOverloadHarness(t)
	for _, count := range []int{4 * testWindow, 2000} { // The owner grants its window in between.
		for range count {
			h.start(newRenewal(h.newKey()), 10*time.Second)
		}
		h.Advance(10 * serviceTime)
	}
	withValue := newRenewal("lease")
	withValue.Value, withValue.HasValue = []byte("value"), true
	h.startCounted(withValue, h.renewals, func() {})
	h.Advance(time.Second)
	h.startCounted(newRenewal("lease"), h.renewals, func() {})
	h.Advance(5 * time.Second)
	expectEqual(t, "successful renewals of the lease", h.renewals.successCount, 2)
}

func TestHeldWritesKeepTheirOrder(t *testing.T) {
	h := newOverloadHarness(t)
	var expected, actual []string
	for range 5 {
		for range 2000 {
			expected = append(expected, h.newKey())
			h.startCounted(newPut(expected[len(expected)-1]), h.reads, func() {})
		}
		h.Advance(100 * time.Millisecond)
	}
	h.expectIdle()
	for _, sent := range h.GetSent(api.Operation_OPERATION_PUT) {
		actual = append(actual, string(sent.Key))
	}
	expectEqual(t, "each write was sent once and in order", slices.Equal(actual, expected), true)
	expectEqual(t, "failed writes", h.reads.failureCount, 0)
}

// Without this, each write would leave just before its deadline, and end as unknown.
func TestWritesThatWouldBeLateAreNotSent(t *testing.T) {
	h := newOverloadHarness(t)
	successCount, unknownCount := 0, 0
	for range 20_000 {
		h.core.Do(newPut(h.newKey()), time.Second, func(result Result) {
			if result.Err == nil {
				successCount++
			} else if errors.Is(result.Err, ErrUnknown) {
				unknownCount++
			}
		})
		h.Advance(serviceTime / 2)
	}
	expectAtMost(t, "capacity left unused", 10_000-successCount, 10)
	expectEqual(t, "unknown writes", unknownCount, 0)
}

func TestBatchesWaitAndSucceed(t *testing.T) {
	h := newOverloadHarness(t)
	for range 2 {
		for range 3000 {
			h.startRead()
		}
		h.offer(700, time.Second)
	}
	h.offer(700, 25*time.Second)
	expectEqual(t, "failed calls", h.reads.failureCount+h.renewals.failureCount, 0)
}

func TestClosedLoopWaitsAndSucceeds(t *testing.T) {
	h := newOverloadHarness(t)
	endAt := h.Time + 20*time.Second
	var repeatRead func()
	repeatRead = func() {
		if h.Time < endAt {
			h.startCounted(newGet(h.newKey()), h.reads, repeatRead)
		}
	}
	for range 2000 {
		repeatRead()
	}
	h.expectIdle()
	expectEqual(t, "failed reads", h.reads.failureCount, 0)
	expectAtMost(t, "capacity left unused", 20_000-h.reads.successCount, 0)
}

func TestHeldCallsFollowANewRoute(t *testing.T) {
	h := newOverloadHarness(t)
	h.offer(2000, 3*time.Second)
	h.ServeStatuses()
	h.Split(1)
	h.expectIdle()
	expectEqual(t, "successful reads", h.reads.successCount, 4500)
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
		h.Schedule(600*time.Millisecond, func() { h.Reply(sent, h.commitWrite(sent)) })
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
	expectError(t, h.wait(h.startAutomaticRenewal(10*time.Second)).Err, nil)
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 0)
}

func TestRenewalUnderOverloadProbesForASeenVersionPastTheRetention(t *testing.T) {
	h := newRejectingHarness(t)
	h.start(newGet("k"), 0)
	h.Advance(api.OutcomeRetention + 5*time.Second)
	expectError(t, h.wait(h.startAutomaticRenewal(10*time.Second)).Err, nil)
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 1)
}

func TestSeenVersionOfARenewalUnderOverloadOutlastsItsTimeout(t *testing.T) {
	h := newRejectingHarness(t)
	h.start(newGet("k"), 0)
	h.Advance(api.OutcomeRetention - 2*time.Second)
	expectError(t, h.wait(h.startAutomaticRenewal(15*time.Second)).Err, nil)
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 1)
}

// serveAfter makes the owner, with unlimited capacity, answer after latency.
func (h *overloadHarness) serveAfter(latency time.Duration, response *api.Response) {
	h.Serve = func(sent attempt) *api.Response {
		if response != nil {
			h.Schedule(latency, func() { h.Reply(sent, response.CloneVT()) })
		}
		return nil
	}
}

// The oldest held calls leave first, so after a long outage each of them could time out before its response arrives.
func TestWindowEndsAfterAnOutage(t *testing.T) {
	const timeout, interval = 2 * time.Second, 500 * time.Microsecond
	h := newOverloadHarness(t)
	offerReads := func(duration time.Duration) {
		for range duration / interval {
			h.start(newGet(h.newKey()), timeout)
			h.Advance(interval)
		}
	}
	h.serveAfter(roundTrip, &api.Response{Window: 3})
	expectError(t, h.do(newGet("k")).Err, nil)
	h.serveAfter(0, nil)
	offerReads(2 * timeout)
	h.serveAfter(50*time.Millisecond, &api.Response{})
	offerReads(2 * timeout)
	read := h.start(newGet("k"), timeout)
	offerReads(100 * time.Millisecond)
	expectEqual(t, "the read has ended", read.isDone, true)
	expectError(t, read.Err, nil)
}

func TestDelayThatTheClientDoesNotCauseHoldsNoCall(t *testing.T) {
	for _, latency := range []time.Duration{350 * time.Millisecond, 600 * time.Millisecond, 2 * time.Second} {
		h := newOverloadHarness(t)
		h.serveAfter(latency, &api.Response{})
		h.offer(1000, 10*time.Second)
		h.expectIdle()
		expectEqual(t, "failed calls", h.reads.failureCount+h.renewals.failureCount, 0)
		expectAtMost(t, "longest read", h.reads.longestWait, latency+roundTrip)
	}
}

func TestRenewalThatHasWaitedForItsOwnerNeedsNoProbe(t *testing.T) {
	h := newOverloadHarness(t)
	h.Silent = map[string]bool{"a": true, "b": true, "c": true}
	h.start(newGet("k"), time.Second)
	h.Advance(2 * time.Second)
	renewal := h.start(newRenewal("k"), 15*time.Second)
	h.Advance(maxSeenVersionAge)
	h.Sent = nil
	clear(h.Silent)
	expectError(t, h.wait(renewal).Err, nil)
	for _, probe := range h.GetSent(api.Operation_OPERATION_PROBE) {
		expectEqual(t, "timeout_ms, which a probe for a seen version has", probe.TimeoutMs, 0)
	}
}
