package planner

import (
	"fmt"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// handOverFromSlow begins an epoch at a fast replica, and returns true, if the owner is slow.
// A partition stays where an operator has moved it since the detection.
func (r *reconciler) handOverFromSlow(p *state.Partition) bool {
	active := p.Info.Active
	owner := r.GetNode(active.Owner)
	if !r.health.GetHealth(owner).IsSlow ||
		p.MovePinnedUntil-r.policy.PinDuration >= r.health.GetHealth(owner).DetectedAt || !r.queue.hasReached(p, r.postponedUntil) {
		return false
	}
	learner := r.FindNode(p.Plan.GetLearner())
	// Such an owner was the last resort. The expiry of a retained cut must not interrupt its transfer.
	wasSlowAtActivation := r.GetProgress(p).epochProgress.changedAt > r.health.GetHealth(owner).DetectedAt
	// The owner's own delay can make it report every follower as out of sync, so the copies' positions decide.
	successor := r.successors.chooseOwner(p, state.NewEpoch(owner, active.Members), owner, func(n *state.Node) bool {
		if n != owner && learner != nil && r.isRepair(p) && r.health.IsCut(n, learner) && !r.health.IsCut(owner, learner) &&
			(wasSlowAtActivation || !r.health.HasOtherCandidate(p, n)) {
			return false // handOverToReachLearner would reverse the handover.
		}
		return n == owner || !r.health.GetHealth(n).IsSlow && r.health.DescribeIneligibility(n) == "" &&
			r.health.CanAcknowledge(owner, n) && r.health.FindCopy(n, p).GetIsCurrent() && !r.health.HasUndividedRecords(p, n)
	})
	if successor == nil || successor == owner {
		return false
	}
	r.proposer.ProposeBegin(p, &wire.PartitionChange{
		Begin: state.NewEpoch(successor, active.Members), Reason: fmt.Sprintf("handover: %s is slow", owner.Info.Name),
	})
	return true
}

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
