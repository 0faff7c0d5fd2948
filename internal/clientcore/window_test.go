package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// newDelayingHarness has an owner with unlimited capacity, whose answers take latency from now on.
func newDelayingHarness(t *testing.T, latency time.Duration) *overloadHarness {
	h := &overloadHarness{harness: newHarness(t, 1, Config{}), renewedAt: map[string]time.Duration{}}
	h.warmUp()
	h.resetOutcomes()
	h.ServesProbes = true
	h.Serve = func(sent attempt) *api.Response {
		h.Schedule(latency, func() { h.Reply(sent, &api.Response{}) })
		return nil
	}
	return h
}

func TestDelayThatTheClientDoesNotCauseShedsNoCall(t *testing.T) {
	for _, latency := range []time.Duration{
		350 * time.Millisecond, 450 * time.Millisecond, 600 * time.Millisecond, 1200 * time.Millisecond, 2 * time.Second,
	} {
		for _, rate := range []int{200, 1000} {
			t.Run(fmt.Sprint(latency, " at ", rate), func(t *testing.T) {
				h := newDelayingHarness(t, latency)
				h.offer(rate, 30*time.Second)
				expectEqual(t, "shed calls", h.reads.shedCount+h.renewals.shedCount, 0)
			})
		}
	}
}

func TestStallBeforeAnOverloadDoesNotCountAsDistance(t *testing.T) {
	runWithOwner(t, "only slow", false, noDeadline, func(t *testing.T, h *overloadHarness) {
		h.busyUntil = h.Time + time.Second
		h.offer(2000, 10*time.Second)
		h.resetOutcomes()
		h.offer(2000, 10*time.Second)
		expectAtMost(t, "longest renewal", h.renewals.longestWait, time.Second)
	})
}

func TestBacklogOfAnOutageLeavesGradually(t *testing.T) {
	const latency, backlogCount = 50 * time.Millisecond, 2000
	h := newDelayingHarness(t, latency)
	h.Silent = map[string]bool{"a": true, "b": true, "c": true}
	h.startRead()
	h.Advance(time.Second)
	for range backlogCount {
		h.startRead()
	}
	h.Advance(2 * time.Second)
	clear(h.Silent)
	for h.reads.successCount == 0 {
		h.Advance(latency / 2)
	}
	expectAtMost(t, "GET count after one round trip", len(h.GetSent(api.Operation_OPERATION_GET)), 4*minWindow)
	h.Advance(10 * latency)
	expectAtMost(t, "unanswered reads after ten more", backlogCount-h.reads.successCount, 0)
}

func TestRenewalThatHasWaitedForItsOwnerNeedsNoProbe(t *testing.T) {
	h := newDelayingHarness(t, roundTrip)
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
