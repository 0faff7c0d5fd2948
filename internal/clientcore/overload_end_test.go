package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestRenewalThrottleEndsWithoutAResponse(t *testing.T) {
	const ttl = 10 * time.Minute
	h := newHarness(t, 1, Config{})
	h.serve = func(attempt) *api.Response {
		return &api.Response{TtlMs: uint32(ttl.Milliseconds()), RetryAfterMs: 100, BatchLimit: 1}
	}
	for range 2 {
		expectError(t, h.do(newRenewal("k")).Err, nil)
	}
	h.serveStatuses()
	h.advance(5 * time.Second)
	expectError(t, h.wait(h.start(newRenewal("k"), 10*roundTrip)).Err, nil)
}

func TestSeenVersionOfARenewalUnderOverloadOutlastsItsTimeout(t *testing.T) {
	h := newRejectingHarness(t)
	h.start(newGet("k"), 0)
	h.advance(api.OutcomeRetention - 2*time.Second)
	expectEqual(t, "recent overload", h.session.overload.isRecent(h.now), true)
	expectError(t, h.wait(h.start(newRenewal("k"), 15*time.Second)).Err, nil)
	expectEqual(t, "PROBE count", len(h.getSent(api.Operation_OPERATION_PROBE)), 1)
}
