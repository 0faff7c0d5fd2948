package planner

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// An exclusion lets a partition fail over with one current copy while a replica is absent. The controller requests it,
// records the owner's confirmation, and ends it when the replica returns. See journal/absent-member.md.

// reconcileExclusion proposes the next of those steps for p, and returns false if there is none.
// report is that of the serving owner, or nil.
func (r *reconciler) reconcileExclusion(p *state.Partition, report *wire.CopyReport) bool {
	switch exclusion := p.Info.Exclusion; {
	case exclusion == nil && report != nil && r.isExclusionDue(p):
		r.GetProgress(p).memberReturn.Stop()
		r.proposer.ProposeChange(p, &wire.PartitionChange{Exclusion: &wire.Exclusion{Member: r.GetProgress(p).MissingMember}})
	case exclusion == nil:
		return false
	case r.hasReturned(p, report, r.GetNode(exclusion.Member)), r.hasLostRevision(p):
		r.proposer.ProposeChange(p, &wire.PartitionChange{EndsExclusion: true})
	case !exclusion.IsConfirmed && report.GetConfirmsExclusion() && report.InfoRevision == p.Info.Revision:
		confirmed := &wire.Exclusion{Member: exclusion.Member, IsConfirmed: true}
		r.proposer.ProposeChange(p, &wire.PartitionChange{Exclusion: confirmed})
	default:
		return false
	}
	return true
}

// hasLostRevision reports whether a member knows a later record of p than the map has, which can have ended its exclusion.
func (r *reconciler) hasLostRevision(p *state.Partition) bool {
	return slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool {
		return r.health.FindCopy(r.GetNode(id), p).GetInfoRevision() > p.Info.Revision
	})
}

func (r *reconciler) isExclusionDue(p *state.Partition) bool {
	// A member that is only stuck can report that it is current, which would end each exclusion.
	missing := r.FindNode(r.GetProgress(p).MissingMember)
	return missing != nil && (!r.health.IsStuck(p, missing) || !r.health.CanAcknowledge(r.GetNode(p.Info.Active.Owner), missing)) &&
		r.queue.hasElapsed(p, r.GetProgress(p).missingAt, r.policy.SettleDelay)
}

// hasReturned reports whether a report that is newer than the exclusion shows that member works with the owner of p.
// The absence of a complaint is no evidence: a dead owner sends none, and a new process takes its peers to be reachable.
func (r *reconciler) hasReturned(p *state.Partition, report *wire.CopyReport, member *state.Node) bool {
	isLinked := r.IsOwnerRegistered(p.Info.Active) && r.health.CanAcknowledge(r.GetNode(p.Info.Active.Owner), member)
	if isLinked && report.GetInfoRevision() >= p.Info.Revision && r.health.IsInSync(p, report, member) {
		return true
	}
	// The owner may be cut off from the controller. The member's own report counts once it has had time to miss the owner.
	memberReport := r.health.FindCopy(member, p)
	if !isLinked || !r.health.HasRecentReport(member) || !memberReport.GetIsCurrent() ||
		memberReport.InfoRevision < p.Info.Revision {
		r.GetProgress(p).memberReturn.Stop()
		return false
	}
	return r.health.GetHealth(member).HeardAt-r.GetProgress(p).memberReturn.Start(r.clock.Now()) >= r.policy.SilenceTimeout/2
}
