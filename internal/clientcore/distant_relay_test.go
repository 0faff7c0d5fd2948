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
	for _, partition := range h.Layout.Roots()[8:] {
		h.SetRoute(partition, 1, "b", "c", "a")
	}
	h.GetLatency = func() time.Duration { return pathLatency }
	h.Serve = func(sent attempt) *api.Response {
		if !sent.IsWrite() {
			return &api.Response{}
		}
		h.Schedule(commitLatency, func() {
			response := h.commitWrite(sent)
			response.RetryAfterMs = retryAfterMs
			h.Reply(sent, response)
		})
		return nil
	}
	var longestWait time.Duration
	for index := range 2000 {
		h.Silent["a"] = index >= 500
		startedAt := h.Time
		h.core.Do(newPut(fmt.Sprint(index)), 0, func(result Result) {
			expectError(t, result.Err, nil)
			longestWait = max(longestWait, h.Time-startedAt)
		})
		h.Advance(20 * time.Millisecond)
	}
	h.RunUntil("the end of all calls", func() bool { return h.core.budget.CallCount == 0 })
	return longestWait
}

func TestShortCallsToDifferentPartitionsFindARelay(t *testing.T) {
	h := newHarness(t, 64, Config{})
	probePartition := func(partition routing.Partition) error {
		request := &api.Request{Operation: api.Operation_OPERATION_PROBE, Partition: uint64(partition)}
		return h.wait(h.start(request, 200*time.Millisecond)).Err
	}
	for _, partition := range h.Layout.Roots() {
		expectError(t, probePartition(partition), nil)
	}
	h.Silent["a"] = true
	cutAt := h.Time
	for _, partition := range h.Layout.Roots() {
		if probePartition(partition) == nil {
			break
		}
		h.Advance(800 * time.Millisecond)
	}
	expectAtMost(t, "time to the first success", h.Time-cutAt, 5*time.Second)
}
