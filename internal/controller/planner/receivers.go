package planner

import (
	"time"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
)

// A copy leaves its zone or rack if no node there is eligible. So a node is ineligible only for a fault of its own,
// and a drain waits for one that is likely to return. See journal/placement-invariants.md.

// maxTransferFailures is the number of failed transfers in a row after which a node is avoided.
const maxTransferFailures = 3

// receiverHistory is what the planner remembers of a node as the receiver of copies.
type receiverHistory struct {
	// transferFailureCount counts the transfers that have failed because of the node since its last complete one.
	transferFailureCount int
	// avoidedUntil ends the time in which the node is the last candidate for a copy.
	avoidedUntil time.Duration
	// balancingResumesAt ends the time after any abandoned transfer in which balancing gives the node nothing.
	balancingResumesAt time.Duration
	// fault is the latest episode in which the node could take no copy, and cut that in which it had a cut link.
	fault, cut episode
}

// episode is a series of rounds with an obstacle, in which no gap exceeds RepairDelay.
type episode struct{ startedAt, observedAt time.Duration }

func (r *round) observeObstacle(e *episode) {
	if e.observedAt == 0 || r.now-e.observedAt > max(r.policy.RepairDelay, 2*r.policy.BalanceDelay) {
		e.startedAt = r.now
	}
	e.observedAt = r.now
}

// observeReceivers updates the episodes of all nodes.
func (r *round) observeReceivers() {
	for _, n := range r.Nodes {
		if !r.canReceiveRepair(n) {
			r.observeObstacle(&r.GetPlanning(n).fault)
		}
		for _, id := range r.health.ListCutPeers(n) {
			r.observeObstacle(&r.GetPlanning(n).cut)
			r.observeObstacle(&r.GetPlanning(r.GetNode(uint32(id))).cut)
		}
	}
}

// GetDrainWaitTimeout returns the time for which a drain waits for a node. It includes a second attempt across a cut link.
func (c *planning) GetDrainWaitTimeout() time.Duration {
	return c.policy.RepairDelay + c.health.GetCutRetention()
}

// isExpected reports whether the present round has found a new obstacle to a transfer to n.
func (c *planning) isExpected(n *state.Node) bool {
	now, obstacle := c.clock.Now(), c.GetPlanning(n).fault
	if c.canReceiveRepair(n) {
		obstacle = c.GetPlanning(n).cut
	}
	return !n.Info.IsRemoved && !n.IsDraining && obstacle.observedAt != 0 && now-obstacle.observedAt < c.policy.BalanceDelay &&
		now-obstacle.startedAt < c.GetDrainWaitTimeout()
}

// noteTransferFailures records count failures of n, and avoids it for twice as long after each further one.
func (c *planning) noteTransferFailures(n *state.Node, count int) {
	history := &c.GetPlanning(n).receiverHistory
	if c.isAvoided(n) {
		return
	}
	history.transferFailureCount = max(history.transferFailureCount+1, count)
	if excessCount := history.transferFailureCount - maxTransferFailures; excessCount >= 0 {
		history.avoidedUntil = c.clock.Now() + 2*c.policy.BalanceDelay<<min(excessCount, health.MaxFlapCount)
	}
}

// HasFailingTransfers reports whether the latest transfers to n have failed because of n.
func (c *planning) HasFailingTransfers(n *state.Node) bool {
	return c.GetPlanning(n).transferFailureCount >= maxTransferFailures
}

func (c *planning) isAvoided(n *state.Node) bool {
	return c.clock.Now() < c.GetPlanning(n).avoidedUntil
}

// CanReceive reports whether n may be given a copy.
func (c *planning) CanReceive(n *state.Node) bool { return !n.IsDraining && c.canReceiveRepair(n) }

// canReceiveRepair reports whether n may be given a copy that no other node can take.
func (c *planning) canReceiveRepair(n *state.Node) bool {
	return !c.isAvoided(n) && c.health.CanHoldCopy(n)
}

// getFallbackRank returns placement.Node.FallbackRank. A third copy matters more than a drain, which resumes once
// another node can take the copy.
func (c *planning) getFallbackRank(n *state.Node) int {
	switch {
	case !n.IsDraining && !c.isAvoided(n) || !c.health.CanHoldCopy(n):
		return 0
	case c.isAvoided(n):
		return 2
	default:
		return 1
	}
}
