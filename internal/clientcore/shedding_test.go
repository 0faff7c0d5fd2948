package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// newPausingHarness has an owner that allows three calls after each pause of 2 s.
func newPausingHarness(t *testing.T) *overloadHarness {
	h := &overloadHarness{harness: newRejectingHarness(t)}
	h.resetOutcomes()
	h.Serve = func(sent attempt) *api.Response {
		h.busyUntil = max(h.busyUntil, h.Time) + 5*serviceTime
		h.Schedule(h.busyUntil-h.Time, func() { h.Reply(sent, &api.Response{RetryAfterMs: 2000, BatchLimit: 3}) })
		return nil
	}
	return h
}

func TestOpenLoopBelowAnEarlierPeakIsShed(t *testing.T) {
	h := newPausingHarness(t)
	for range 250 {
		h.startRead()
	}
	for range 300 {
		h.startRead()
		h.Advance(100 * time.Millisecond)
	}
	h.Advance(2500 * time.Millisecond)
	expectEqual(t, "backlog one pause after the last call", h.core.budget.CallCount, 0)
}

func TestRepeatedBatchesWaitAndSucceedUnderLongPauses(t *testing.T) {
	h := newPausingHarness(t)
	for range 10 {
		for range 12 {
			h.startRead()
		}
		for h.core.budget.CallCount > 0 {
			h.Advance(10 * time.Millisecond)
		}
	}
	expectEqual(t, "successful reads", h.reads.successCount, 120)
}
