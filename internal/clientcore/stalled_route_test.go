package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

func (h *harness) findPartition(key string) routing.Partition {
	partition, _, _ := h.Routes.Find(routing.HashKey([]byte(key)))
	return partition
}

// The owner holds the requests for its partitions without a quorum, as a node does, and answers those for one other.
func TestPartitionsWithoutAQuorumDelayNoCallToAnotherOfTheirOwner(t *testing.T) {
	t.Run("redirected", func(t *testing.T) { testPartitionsWithoutAQuorum(t, 4*time.Second, 0) })
	t.Run("unanswered", func(t *testing.T) { testPartitionsWithoutAQuorum(t, 0, 0) })
	// A node with a window holds no such request.
	t.Run("overloaded", func(t *testing.T) { testPartitionsWithoutAQuorum(t, roundTrip, 4) })
}

// testPartitionsWithoutAQuorum sends no redirect if redirectDelay is 0.
func testPartitionsWithoutAQuorum(t *testing.T, redirectDelay time.Duration, window uint32) {
	h := newHarness(t, 16, Config{})
	h.Serve = func(attempt) *api.Response { return &api.Response{Window: 4} } // An overload that has ended since.
	h.warmUp()
	if window != 0 {
		h.ListWindows = func() []uint32 { return []uint32{0, window, window} }
	}
	healthy, hasQuorum := h.findPartition("k"), false
	h.ServesProbes, h.Serve = true, func(sent attempt) *api.Response {
		if !hasQuorum && routing.Partition(sent.Partition) != healthy {
			if redirectDelay != 0 {
				h.Schedule(redirectDelay, func() { h.Reply(sent, &api.Response{Status: api.Status_STATUS_REDIRECT}) })
			}
			return nil
		}
		return &api.Response{Window: window}
	}
	var longestWait time.Duration
	var last *future
	for index := range 20_000 {
		if key := fmt.Sprint(index); h.findPartition(key) != healthy {
			last = h.start(newGet(key), 15*time.Second)
		}
		if startedAt := h.Time; index%50 == 0 {
			h.core.Do(newPut("k"), 15*time.Second, func(Result) { longestWait = max(longestWait, h.Time-startedAt) })
		}
		h.Advance(2 * time.Millisecond)
	}
	expectAtMost(t, "longest wait for the healthy partition", longestWait, 3*time.Second)
	hasQuorum = true
	expectAtMost(t, "wait after the quorum's return", h.measureWait(last), 5*time.Second)
	h.expectIdle()
}
