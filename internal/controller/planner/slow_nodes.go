package planner

import (
	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
)

// getOwnerLimit returns the number of partitions up to which balancing may give n ownership, or 0 for any number.
// An overloaded node gets no more. After a probation the limit is 1, and doubles with each BalanceDelay,
// because a node can be slow only under load.
func (c *planning) getOwnerLimit(n *state.Node) int {
	if c.health.GetReport(n).GetResponsiveness().GetIsOverloaded() {
		return max(c.GetPlanning(n).OwnerCount, 1)
	}
	stepCount := (c.clock.Now() - c.health.GetHealth(n).ClearedAt) / c.policy.BalanceDelay
	if c.health.GetHealth(n).ClearedAt == 0 || stepCount > health.MaxRampStepCount {
		return 0
	}
	return 1 << stepCount
}
