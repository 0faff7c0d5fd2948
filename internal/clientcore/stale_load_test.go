package clientcore

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// reportPause makes each node answer a ping as after a pause of 8 s. Prompt reads then follow for ten minutes.
func (h *harness) reportPause(addresses ...string) {
	for _, address := range addresses {
		h.answerPing(address, &api.Response{RequestDelayMs: 8000, Windows: []uint32{4, 4, 4}})
	}
	for range 120 {
		h.Advance(5 * time.Second)
		h.warmUp()
	}
}

func TestPastPauseDoesNotDelayTheDetectionOfAFailover(t *testing.T) {
	measureFailover := func(paused ...string) time.Duration {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		h.reportPause(paused...)
		h.Silent["a"] = true
		h.SetRoute(1, 2, "b", "c", "a")
		return h.measureWait(h.start(newGet("k"), 0))
	}
	if wait, usualWait := measureFailover("a"), measureFailover(); wait > usualWait+time.Second {
		t.Errorf("a read waits %v for a failover ten minutes after a pause, expected about %v", wait, usualWait)
	}
}

func TestPastPauseDoesNotKeepAnEndpointThatReachesNoOwner(t *testing.T) {
	measureCut := func(isPaused bool) time.Duration {
		h := newSingleConnectionHost(t, "a", "b", "c")
		endpoint := h.getFirstEndpoint()
		if isPaused {
			h.reportPause(endpoint)
		}
		h.redirectAt(endpoint)
		return h.measureWait(h.start(newGet("k"), 0))
	}
	expectAtMost(t, "wait without a pause", measureCut(false), 10*time.Second)
	if wait := measureCut(true); wait > 10*time.Second {
		t.Errorf("a read waits %v ten minutes after a pause, expected at most 10s", wait)
	}
}

func TestLateAnswerToAPingDoesNotDelayTheDetectionOfAFailover(t *testing.T) {
	measureFailover := func(pause time.Duration) time.Duration {
		h := newHarness(t, 1, Config{})
		h.warmUp()
		resumesAt := h.Time + pause
		h.GetLatency = func() time.Duration { return max(resumesAt-h.Time, 0) + roundTrip }
		h.measureWait(h.start(newGet("k"), 0))
		h.Advance(10 * time.Minute)
		h.Silent["a"] = true
		h.SetRoute(1, 2, "b", "c", "a")
		return h.measureWait(h.start(newGet("k"), 0))
	}
	if wait, usualWait := measureFailover(3*time.Second), measureFailover(0); wait > 2*usualWait {
		t.Errorf("a read waits %v for a failover ten minutes after a pause, expected about %v", wait, usualWait)
	}
}
