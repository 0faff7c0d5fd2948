package sim

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

// callTracker holds a client's unfinished calls, including those that its session has started for itself.
type callTracker struct {
	startedCount int
	starts       map[*api.Request]callStart
}

type callStart struct {
	// index is the value of startedCount at the start.
	index int
	at    time.Duration
}

func (t *callTracker) recordStart(request *api.Request, now time.Duration) {
	t.starts[request] = callStart{t.startedCount, now}
	t.startedCount++
}

func (t *callTracker) recordEnd(request *api.Request) { delete(t.starts, request) }

// findUnfinished returns the request of the oldest unfinished call among the first callCount, or nil.
func (t *callTracker) findUnfinished(callCount int) *api.Request {
	requests := slices.SortedFunc(maps.Keys(t.starts), func(a, b *api.Request) int {
		return cmp.Compare(t.starts[a].index, t.starts[b].index)
	})
	if len(requests) == 0 || t.starts[requests[0]].index >= callCount {
		return nil
	}
	return requests[0]
}

// requireCallProgress fails unless every unfinished call ends within maxOutage.
// That covers the calls without a timeout: the polls of watches and waiters, lists, and resolutions of unknown writes.
func (s *simulation) requireCallProgress() {
	var callCounts []int
	for _, c := range s.clients {
		callCounts = append(callCounts, c.calls.startedCount)
	}
	deadline := s.now + maxOutage
	for index, callCount := range callCounts {
		c := s.clients[index]
		for request := c.calls.findUnfinished(callCount); request != nil && !c.isDead; request = c.calls.findUnfinished(callCount) {
			s.require(s.now < deadline, "no progress: %s's call of %v has not ended", c.name, request)
			s.runFor(maxOutage / 100)
		}
	}
}
