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
	h.serve = func(sent attempt) *api.Response {
		h.busyUntil = max(h.busyUntil, h.now) + 5*serviceTime
		h.schedule(h.busyUntil-h.now, func() { h.reply(sent, &api.Response{RetryAfterMs: 2000, BatchLimit: 3}) })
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
		h.advance(100 * time.Millisecond)
	}
	h.advance(2500 * time.Millisecond)
	expectEqual(t, "backlog one pause after the last call", h.session.callCount, 0)
}

func TestRepeatedBatchesWaitAndSucceedUnderLongPauses(t *testing.T) {
	h := newPausingHarness(t)
	for range 10 {
		for range 12 {
			h.startRead()
		}
		for h.session.callCount > 0 {
			h.advance(10 * time.Millisecond)
		}
	}
	expectEqual(t, "successful reads", h.reads.successCount, 120)
}
