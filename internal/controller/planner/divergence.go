package planner

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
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
	// outvotedOwner is the owner that two independent copies have outvoted since all three last agreed, or 0.
	outvotedOwner uint32
}

// recordMismatches proposes the present outliers of p, and returns false if its record has them.
func (r *reconciler) recordMismatches(p *state.Partition) bool {
	outliers := r.health.ListOutliers(p)
	if len(outliers) == 0 {
		r.GetProgress(p).outvotedOwner = 0
	}
	if slices.Equal(outliers, p.MismatchedMembers) {
		return false
	}
	r.proposer.ProposeChange(p, &wire.PartitionChange{SetsMismatchedMembers: true, MismatchedMembers: outliers})
	return true
}

// FindDependentVoter returns a member whose copy may stem from another since all three last agreed, and which is not
// the only one of outliers. It returns nil if the vote that has selected outliers is independent.
func (c *planning) FindDependentVoter(p *state.Partition, outliers []uint32) *state.Node {
	// The successor of an outvoted owner may have fetched entries, but only after the vote.
	if slices.Equal(outliers, []uint32{c.GetProgress(p).outvotedOwner}) {
		return nil
	}
	owner, verifiedIndex := p.Info.Active.Owner, c.GetProgress(p).VerifiedIndex
	// Entries from the owner cannot explain a vote against it. But two replicas can share a fault of its disk that its state lacks.
	mayStemFromOwner := slices.Equal(outliers, []uint32{owner})
	for _, id := range p.Info.Active.Members {
		member := c.GetNode(id)
		switch report := c.health.FindCopy(member, p); {
		case slices.Equal(outliers, []uint32{id}) || report.GetCopiedIndex() <= verifiedIndex:
		case mayStemFromOwner && report.CopySource == owner && report.EarlierCopiedIndex <= verifiedIndex:
			mayStemFromOwner = false
		default:
			return member
		}
	}
	return nil
}

// isProvenOutlier reports whether two current and independent copies of p have outvoted the member id.
func (c *planning) isProvenOutlier(p *state.Partition, id uint32) bool {
	return slices.Equal(p.MismatchedMembers, []uint32{id}) && c.AssessHealth(p).CurrentCount == placement.CopyCount &&
		c.FindDependentVoter(p, p.MismatchedMembers) == nil
}

// noteOutvotedOwner reports whether the owner of p is the first proven outlier among its owners.
// A second one shows that all three copies differ, and each further owner would be outvoted too.
func (r *reconciler) noteOutvotedOwner(p *state.Partition) bool {
	owner, progress := p.Info.Active.Owner, r.GetProgress(p)
	if !r.isProvenOutlier(p, owner) {
		return false
	}
	progress.outvotedOwner = cmp.Or(progress.outvotedOwner, owner)
	return progress.outvotedOwner == owner
}

// mayServeDivergedCopy reports whether n is a suspect, or would fetch the snapshot of one as the new owner of p.
func (c *planning) mayServeDivergedCopy(p *state.Partition, n *state.Node) bool {
	own, isInSync := c.health.FindCopy(n, p), slices.Contains(c.health.FindServingReport(p).GetInSyncFollowers(), n.Info.Node)
	return slices.ContainsFunc(c.health.ListSuspects(p), func(id uint32) bool {
		suspect := c.health.FindCopy(c.GetNode(id), p)
		return id == n.Info.Node ||
			!isInSync && suspect.GetHasCopy() && (!own.GetHasCopy() || own.Last.GetIndex() < suspect.LogBaseIndex)
	})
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
// An operator may still choose an owner that is no proven outlier, and the copy of a lost member is still rebuilt.
func (c *planning) findHashPlanFault(p *state.Partition) string {
	plan := p.Plan
	if c.isProvenOutlier(p, plan.Owner) {
		return "the copy on " + c.GetNode(plan.Owner).Info.Name + " differs from both others: see `epochkv status`"
	}
	if !c.IsDiverged(p) || plan.Learner == 0 && plan.IsRequested || plan.Learner != 0 && c.IsRemoved(plan.Replaced) {
		return ""
	}
	return "the copies differ: see `epochkv status`"
}
