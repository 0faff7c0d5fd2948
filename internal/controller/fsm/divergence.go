package fsm

import (
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// Two copies that agree outvote the third only if neither can have been copied from the other after a fault.

// mismatchMemory spans the time until the next comparison after a restart or a failover has cleared a replica's mismatch.
const mismatchMemory = 15 * time.Second

// hashComparisons is what the leader has observed of the comparisons of a partition's state hashes.
type hashComparisons struct {
	// verifiedIndex is the highest index at which all three copies are known to have been equal.
	verifiedIndex uint64
	// mismatchUntil is the time until which a reported mismatch counts.
	mismatchUntil time.Duration
	// lastOutliers holds the last result of listOutliers that named any, less the members that have matched since. Below cluster
	// version 3 nothing else outlasts a member's restart. A node before 0.3.0 reports no match, so it must block no failover, repair or drain.
	lastOutliers []uint32
}

// listMismatchedMembers returns the members whose state differs from the owner's. The record stands in for a member
// that has reported no comparison, as after a restart of it or a change of the leader.
func (h *healthTracker) listMismatchedMembers(p *partition) (mismatched []uint32) {
	active := p.Info.Active
	for _, id := range active.GetMembers() {
		// If a recorded member has become the owner, the unrecorded ones differ from it.
		isRecorded := slices.Contains(p.MismatchedMembers, id) != slices.Contains(p.MismatchedMembers, active.Owner)
		member := h.getNode(id)
		if !isRecorded && !member.hasHashMismatch || id == active.Owner || member.Info.IsRemoved {
			continue
		}
		report := h.findCopy(member, p)
		hasMatched := report.GetHashMatchedIndex() > 0 && report.PromisedEpoch == active.Number
		// A mismatch of an earlier epoch concerns another owner, so it counts only while the cluster version permits no record.
		hasMismatch := report.GetHasHashMismatch() && (report.PromisedEpoch >= active.Number || h.clusterVersion < ids.ClusterVersion3)
		if hasMismatch && h.isHeard(member) || isRecorded && (!hasMatched || hasMismatch) {
			mismatched = append(mismatched, id)
		}
	}
	return mismatched
}

// listOutliers returns the members whose state was outvoted, and those that match them. The owner is outvoted if both replicas
// differ from it. The record keeps that result, because the loss of a replica or a copy of the owner changes the count.
func (h *healthTracker) listOutliers(p *partition) []uint32 {
	mismatched, active := h.listMismatchedMembers(p), p.Info.Active
	isOwnerOutvoted := slices.Contains(p.MismatchedMembers, active.GetOwner()) ||
		len(mismatched) == quorumSize && len(p.MismatchedMembers) < quorumSize
	if len(mismatched) == 0 || !isOwnerOutvoted {
		return mismatched
	}
	return slices.DeleteFunc(slices.Clone(active.Members), func(id uint32) bool {
		return id != active.Owner && (h.isRemoved(id) || slices.Contains(mismatched, id))
	})
}

// recordMismatches proposes the present outliers of p, and returns false if its record has them.
func (r *reconciler) recordMismatches(p *partition) bool {
	outliers := r.health.listOutliers(p)
	if r.clusterVersion < ids.ClusterVersion3 || slices.Equal(outliers, p.MismatchedMembers) {
		return false
	}
	r.proposer.proposeChange(p, &wire.PartitionChange{SetsMismatchedMembers: true, MismatchedMembers: outliers})
	return true
}

// observeHashComparisons updates the hashComparisons of p, which has no target.
func (h *healthTracker) observeHashComparisons(p *partition) {
	active, matchedIndex, hasMismatch := p.Info.Active, uint64(math.MaxUint64), false
	for _, id := range active.Members {
		member := h.getNode(id)
		switch report := h.findCopy(member, p); {
		case id == active.Owner:
		case report.GetPromisedEpoch() != active.Number:
			matchedIndex = 0
		default:
			matchedIndex, hasMismatch = min(matchedIndex, report.HashMatchedIndex), hasMismatch || report.HasHashMismatch
			if report.HasHashMismatch && h.isHeard(member) {
				p.mismatchUntil = h.clock.Now() + mismatchMemory
			}
		}
	}
	p.verifiedIndex = max(p.verifiedIndex, matchedIndex)
	p.lastOutliers = slices.DeleteFunc(p.lastOutliers, func(id uint32) bool {
		report := h.findCopy(h.getNode(id), p) // If it has a mismatch, its match preceded that.
		return matchedIndex > 0 && !hasMismatch || !slices.Contains(active.Members, id) ||
			report.GetHashMatchedIndex() > 0 && !report.HasHashMismatch
	})
	if outliers := h.listOutliers(p); len(outliers) > 0 && h.clusterVersion < ids.ClusterVersion3 {
		p.lastOutliers = outliers
	}
}

// isDiverged reports whether the copies of p differ. Each may then be the only correct one, or decide which one is.
func (c *core) isDiverged(p *partition) bool {
	return len(p.MismatchedMembers) > 0 || c.clock.Now() < p.mismatchUntil
}

// hasRemovedMember reports whether a member of the active epoch of p was declared lost.
func (s *state) hasRemovedMember(p *partition) bool {
	return slices.ContainsFunc(p.Info.Active.Members, s.isRemoved)
}

// findHashPlanFault returns the reason for which the plan of p must not go on while its copies differ, or "".
// An operator may still choose the owner, and the copy of a lost member is still rebuilt.
func (c *core) findHashPlanFault(p *partition) string {
	plan := p.Plan
	if !c.isDiverged(p) || plan.Learner == 0 && plan.IsRequested || plan.Learner != 0 && c.isRemoved(plan.Replaced) {
		return ""
	}
	return "the copies differ: see `epochkv status`"
}

// describeMismatchRemedy tells how to find and rebuild the copy of p that is wrong.
func (s *statusReporter) describeMismatchRemedy(p *partition) string {
	if s.health.assessHealth(p).currentCount < placement.CopyCount {
		return "get three current copies first, by starting the absent member: only its copy can identify the one that differs"
	}
	outliers := s.health.listOutliers(p)
	outlier := s.getNode(outliers[0]).Info.Name
	for _, id := range p.Info.Active.Members {
		if member := s.getNode(id); (member.Info.Name != outlier || len(outliers) > 1) &&
			s.health.findCopy(member, p).GetCopiedIndex() > p.verifiedIndex {
			return "the copy on " + member.Info.Name + " was copied from another since all three last agreed, so no majority shows which is wrong: " +
				"take a backup with each member as the owner, and compare the data; move the partition to a correct member, " +
				"and only then empty the wrong nodes one at a time, waiting for three current copies after each"
		}
	}
	return "if this lasts 15 s, stop " + outlier + ", set its data directory aside for a bug report, and start it with an empty one"
}
