package health

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// ListMismatchedMembers returns the members whose state differs from the owner's. The record stands in for a member
// that has reported no comparison, as after a restart of it or a change of the leader.
func (h *View) ListMismatchedMembers(p *state.Partition) (mismatched []uint32) {
	active := p.Info.Active
	for _, id := range active.GetMembers() {
		// If a recorded member has become the owner, the unrecorded ones differ from it.
		isRecorded := slices.Contains(p.MismatchedMembers, id) != slices.Contains(p.MismatchedMembers, active.Owner)
		member := h.GetNode(id)
		if !isRecorded && !h.GetHealth(member).HasHashMismatch || id == active.Owner || member.Info.IsRemoved {
			continue
		}
		report := h.FindCopy(member, p)
		hasMatched := report.GetHashMatchedIndex() > 0 && report.PromisedEpoch == active.Number
		// A mismatch of an earlier epoch concerns another owner.
		hasMismatch := report.GetHasHashMismatch() && report.PromisedEpoch >= active.Number || report.GetHashMismatchEpoch() == active.Number
		if hasMismatch && h.HasRecentReport(member) || isRecorded && (!hasMatched || hasMismatch) {
			mismatched = append(mismatched, id)
		}
	}
	return mismatched
}

// ListOutliers returns the members whose state was outvoted, and those that match them. The owner is outvoted if both replicas
// differ from it. The record keeps that result, because the loss of a replica or a copy of the owner changes the count.
func (h *View) ListOutliers(p *state.Partition) []uint32 {
	mismatched, active := h.ListMismatchedMembers(p), p.Info.Active
	isRecorded := func(id uint32) bool { return slices.Contains(p.MismatchedMembers, id) }
	// An outlier of an earlier epoch has no vote against this owner, so a further mismatch decides nothing.
	if !isRecorded(active.GetOwner()) && slices.ContainsFunc(mismatched, func(id uint32) bool {
		return isRecorded(id) && h.FindCopy(h.GetNode(id), p).GetPromisedEpoch() < active.Number
	}) {
		return slices.DeleteFunc(mismatched, func(id uint32) bool { return !isRecorded(id) })
	}
	isOwnerOutvoted := isRecorded(active.GetOwner()) || len(mismatched) == QuorumSize && len(p.MismatchedMembers) < QuorumSize
	if len(mismatched) == 0 || !isOwnerOutvoted {
		return mismatched
	}
	return slices.DeleteFunc(slices.Clone(active.Members), func(id uint32) bool {
		return id != active.Owner && (h.IsRemoved(id) || slices.Contains(mismatched, id))
	})
}

// ListSuspects returns the members whose copies must not serve: the outliers, and those that differ from an owner
// which is not one.
func (h *View) ListSuspects(p *state.Partition) []uint32 {
	if outliers := h.ListOutliers(p); len(outliers) == 0 || slices.Contains(outliers, p.Info.Active.Owner) {
		return outliers
	}
	return h.ListMismatchedMembers(p)
}
