//go:build !race

package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// runWithTwoSeeds runs a scenario that reports the symptom of a known issue to its test, and then ends with the usual checks.
func runWithTwoSeeds(t *testing.T, run func(*simulation)) {
	t.Parallel()
	runSeeds(t, Scenario{run: run}, cmp.Or(*seedCount, 2))
}

// countUnanswered starts all requests at once, and returns the number that have had no answer after maxOutage.
func (c *client) countUnanswered(requests ...*api.Request) int {
	var calls []*pendingCall
	for _, request := range requests {
		calls = append(calls, c.startCall(request, maxOutage))
	}
	c.simulation.runFor(maxOutage + time.Second)
	return len(filter(calls, func(call *pendingCall) bool { return call.Response == nil }))
}

// isTargetServed reports whether the target partition takes a new client's write within maxOutage.
func (s *simulation) isTargetServed() bool {
	return s.addClient().countUnanswered(s.newPutRequest(probeKey)) == 0
}
