package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestRenewalThrottleEndsWithoutAResponse(t *testing.T) {
	const ttl = 10 * time.Minute
	h := newHarness(t, 1, Config{})
	h.Serve = func(attempt) *api.Response {
		return &api.Response{TtlMs: uint32(ttl.Milliseconds()), RetryAfterMs: 100, BatchLimit: 1}
	}
	for range 2 {
		expectError(t, h.do(newRenewal("k")).Err, nil)
	}
	h.ServeStatuses()
	h.Advance(5 * time.Second)
	expectError(t, h.wait(h.start(newRenewal("k"), 10*roundTrip)).Err, nil)
}

func TestSeenVersionOfARenewalUnderOverloadOutlastsItsTimeout(t *testing.T) {
	h := newRejectingHarness(t)
	h.start(newGet("k"), 0)
	h.Advance(api.OutcomeRetention - 2*time.Second)
	expectEqual(t, "recent overload", h.core.flow.IsOverloadRecent(h.Time), true)
	expectError(t, h.wait(h.start(newRenewal("k"), 15*time.Second)).Err, nil)
	expectEqual(t, "PROBE count", len(h.GetSent(api.Operation_OPERATION_PROBE)), 1)
}

// If each wait for a lost batch's response outlasted the cut, the next batch would meet the next cut.
func TestThrottleOpensWhenItsSilentOwnerResponds(t *testing.T) {
	for cutDuration := 300 * time.Millisecond; cutDuration < 3*time.Second; cutDuration += 100 * time.Millisecond {
		h := newHarness(t, 1, Config{})
		h.Serve = func(attempt) *api.Response { return &api.Response{RetryAfterMs: 20} }
		h.warmUp()
		h.Silent = map[string]bool{"a": true, "b": true, "c": true}
		h.start(newGet("lost"), 0)
		h.Advance(cutDuration)
		read := h.start(newGet("k"), 0)
		clear(h.Silent)
		h.core.pool.Ping(h.core.pool.GetPeer("a"))
		expectAtMost(t, "wait after the owner's response", h.measureWait(read), 50*time.Millisecond)
	}
}
