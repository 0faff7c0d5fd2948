package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

func TestBusyClientWithSlowAnswersFindsARelay(t *testing.T) {
	for name, test := range map[string]struct{ pathLatency, commitLatency time.Duration }{
		"distant":      {260 * time.Millisecond, 0},
		"very distant": {600 * time.Millisecond, 0},
		"slow commits": {roundTrip, 400 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			expectAtMost(t, "longest wait", measureWaitDuringCut(t, test.pathLatency, test.commitLatency, 0), 10*time.Second)
		})
	}
}

func TestClientThatIsAskedForPausesFindsARelay(t *testing.T) {
	for _, retryAfterMs := range []uint32{20, 200, 1000} {
		expectAtMost(t, fmt.Sprint("longest wait with retryAfterMs ", retryAfterMs), measureWaitDuringCut(t, roundTrip, 0, retryAfterMs), 10*time.Second)
	}
}

// measureWaitDuringCut returns the longest wait of a busy client that is cut from one of two owners for 30 s.
// The response to each write asks for a pause of retryAfterMs.
func measureWaitDuringCut(t *testing.T, pathLatency, commitLatency time.Duration, retryAfterMs uint32) time.Duration {
	h := newHarness(t, 16, Config{})
	for _, partition := range h.layout.Roots()[8:] {
		h.setRoute(partition, 1, "b", "c", "a")
	}
	h.getLatency = func() time.Duration { return pathLatency }
	h.serve = func(sent attempt) *api.Response {
		if !sent.IsWrite() {
			return &api.Response{}
		}
		h.schedule(commitLatency, func() {
			response := h.commitWrite(sent)
			response.RetryAfterMs = retryAfterMs
			h.reply(sent, response)
		})
		return nil
	}
	var longestWait time.Duration
	for index := range 2000 {
		h.silent["a"] = index >= 500
		startedAt := h.now
		h.session.Do(newPut(fmt.Sprint(index)), 0, func(result Result) {
			expectError(t, result.Err, nil)
			longestWait = max(longestWait, h.now-startedAt)
		})
		h.advance(20 * time.Millisecond)
	}
	h.runUntil("the end of all calls", func() bool { return h.session.callCount == 0 })
	return longestWait
}

func TestShortCallsToDifferentPartitionsFindARelay(t *testing.T) {
	h := newHarness(t, 64, Config{})
	probePartition := func(partition routing.Partition) error {
		request := &api.Request{Operation: api.Operation_OPERATION_PROBE, Partition: uint64(partition)}
		return h.wait(h.start(request, 200*time.Millisecond)).Err
	}
	for _, partition := range h.layout.Roots() {
		expectError(t, probePartition(partition), nil)
	}
	h.silent["a"] = true
	cutAt := h.now
	for _, partition := range h.layout.Roots() {
		if probePartition(partition) == nil {
			break
		}
		h.advance(800 * time.Millisecond)
	}
	expectAtMost(t, "time to the first success", h.now-cutAt, 5*time.Second)
}
