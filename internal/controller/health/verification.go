package health

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

// HasAwaitedReports reports whether each node that runs and reaches the controller has had the time to report.
func (h *View) HasAwaitedReports() bool {
	return h.clock.Now()-h.ListeningSince >= h.policy.SilenceTimeout
}

// HasEveryReport reports whether every registered node has reported, and the others have had the time to.
func (h *View) HasEveryReport() bool {
	return h.HasAwaitedReports() && h.FindUnreportedNode() == nil
}

// IsUnsealed reports whether every member of the active epoch has its copy and no later promise. No later epoch then exists.
func (h *View) IsUnsealed(p *state.Partition) bool {
	return p.Info.Target == nil && !slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool {
		report := h.FindCopy(h.GetNode(id), p)
		return !HasWholeCopy(report) || report.PromisedEpoch > p.Info.Active.Number
	})
}

// IsTargetUnsealed reports whether the target of p is prepared or serves, every member of it has its copy, and no participant has
// a later promise. Only its activation can then be missing.
func (h *View) IsTargetUnsealed(p *state.Partition) bool {
	target := p.Info.Target
	phase := h.FindOwnerReport(p, target).GetOwnerPhase()
	return (phase == wire.OwnerPhase_OWNER_PHASE_PREPARED || phase == wire.OwnerPhase_OWNER_PHASE_SERVING) &&
		!slices.ContainsFunc(replication.ListParticipants(p.Info), func(id uint32) bool {
			report := h.FindCopy(h.GetNode(id), p)
			return report.GetPromisedEpoch() > target.Number || slices.Contains(target.Members, id) && !HasWholeCopy(report)
		})
}

// FindUnreportedNode returns a node that is not removed and has sent this leader no report, or nil.
func (h *View) FindUnreportedNode() *state.Node {
	for _, n := range h.Nodes {
		if !n.Info.IsRemoved && h.GetReport(n) == nil && !h.GetHealth(n).HasLostRegistration {
			return n
		}
	}
	return nil
}

// FindUnregisteredParticipant returns a participant of p whose reports the leader discards for a lost registration, or nil.
func (h *View) FindUnregisteredParticipant(p *state.Partition) *state.Node {
	for _, id := range replication.ListParticipants(p.Info) {
		if n := h.GetNode(id); !n.Info.IsRemoved && h.GetReport(n) == nil && h.GetHealth(n).HasLostRegistration {
			return n
		}
	}
	return nil
}

// HasPartlyKnownEpoch reports whether a member has entries of an epoch that the record of p lacks, and another member's
// copy has none. That epoch can have other members, which the registry lacks too. A target with other members counts
// likewise if it can have been activated, and so does a lost epoch beside a learner, which can have lost its copy since.
// Below cluster version 3, which lacks forgetOwners, so does any later epoch.
func (h *View) HasPartlyKnownEpoch(p *state.Partition) bool {
	if h.MayLackEpoch(p) && (h.ClusterVersion < ids.ClusterVersion3 || h.mayLackMoveActivation(p)) {
		return true
	}
	if len(p.Info.Learners) > 0 && slices.ContainsFunc(replication.ListParticipants(p.Info), func(id uint32) bool {
		return h.FindCopy(h.GetNode(id), p).GetLast().GetEpoch() > p.GetLatestEpoch().Number
	}) {
		return true
	}
	var lastEpochs []uint64
	for _, id := range p.GetLatestEpoch().Members {
		if report := h.FindCopy(h.GetNode(id), p); HasWholeCopy(report) && !h.IsRemoved(id) {
			lastEpochs = append(lastEpochs, max(report.GetLast().GetEpoch(), p.GetLatestEpoch().Number))
		}
	}
	return len(slices.Compact(lastEpochs)) > 1
}

// mayLackMoveActivation reports whether the target of p has a new member, and one of its members has entries of it.
func (h *View) mayLackMoveActivation(p *state.Partition) bool {
	target := p.Info.Target
	return slices.ContainsFunc(target.GetMembers(), func(id uint32) bool { return !slices.Contains(p.Info.Active.Members, id) }) &&
		slices.ContainsFunc(target.Members, func(id uint32) bool { return h.FindCopy(h.GetNode(id), p).GetLast().GetEpoch() >= target.Number })
}

// IsUnverified reports whether the record of p precedes a loss of commands.
func (h *View) IsUnverified(p *state.Partition) bool {
	return p.Info.Revision <= h.UnverifiedRevision && !h.IsFrozen(p)
}
