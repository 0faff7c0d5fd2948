package planner

import (
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// Two copies that agree outvote the third only if neither can have been copied from the other after a fault.

// MismatchMemory spans the time until the next comparison after a restart or a failover has cleared a replica's mismatch.
const MismatchMemory = 15 * time.Second

// hashComparisons is what the leader has observed of the comparisons of a partition's state hashes.
type hashComparisons struct {
	// VerifiedIndex is the highest index at which all three copies are known to have been equal.
	VerifiedIndex uint64
	// mismatchUntil is the time until which a reported mismatch counts.
	mismatchUntil time.Duration
}

// recordMismatches proposes the present outliers of p, and returns false if its record has them.
func (r *reconciler) recordMismatches(p *state.Partition) bool {
	outliers := r.health.ListOutliers(p)
	if slices.Equal(outliers, p.MismatchedMembers) {
		return false
	}
	r.proposer.ProposeChange(p, &wire.PartitionChange{SetsMismatchedMembers: true, MismatchedMembers: outliers})
	return true
}

// observeHashComparisons updates the hashComparisons of p, which has no target.
func (c *planning) observeHashComparisons(p *state.Partition) {
	active, matchedIndex := p.Info.Active, uint64(math.MaxUint64)
	for _, id := range active.Members {
		member := c.GetNode(id)
		switch report := c.health.FindCopy(member, p); {
		case id == active.Owner:
		case report.GetPromisedEpoch() != active.Number:
			matchedIndex = 0
		default:
			matchedIndex = min(matchedIndex, report.HashMatchedIndex)
			if report.HasHashMismatch && c.health.HasRecentReport(member) {
				c.GetProgress(p).mismatchUntil = c.clock.Now() + MismatchMemory
			}
		}
	}
	c.GetProgress(p).VerifiedIndex = max(c.GetProgress(p).VerifiedIndex, matchedIndex)
}

// IsDiverged reports whether the copies of p differ. Each may then be the only correct one, or decide which one is.
func (c *planning) IsDiverged(p *state.Partition) bool {
	return len(p.MismatchedMembers) > 0 || c.clock.Now() < c.GetProgress(p).mismatchUntil
}

// findHashPlanFault returns the reason for which the plan of p must not go on while its copies differ, or "".
// An operator may still choose the owner, and the copy of a lost member is still rebuilt.
func (c *planning) findHashPlanFault(p *state.Partition) string {
	plan := p.Plan
	if !c.IsDiverged(p) || plan.Learner == 0 && plan.IsRequested || plan.Learner != 0 && c.IsRemoved(plan.Replaced) {
		return ""
	}
	return "the copies differ: see `epochkv status`"
}
