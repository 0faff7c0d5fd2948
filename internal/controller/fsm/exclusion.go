package fsm

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// An exclusion lets a partition fail over with one current copy while a replica is absent. The controller requests it,
// records the owner's confirmation, and ends it when the replica returns. See journal/absent-member.md.

// reconcileExclusion proposes the next of those steps for p, and returns false if there is none.
// report is that of the serving owner, or nil.
func (r *reconciler) reconcileExclusion(p *partition, report *wire.CopyReport) bool {
	switch exclusion := p.Info.Exclusion; {
	case exclusion == nil && report != nil && r.isExclusionDue(p):
		p.memberReturn.stop()
		r.proposer.proposeChange(p, &wire.PartitionChange{Exclusion: &wire.Exclusion{Member: p.missingMember}})
	case exclusion == nil:
		return false
	case r.hasReturned(p, report, r.getNode(exclusion.Member)):
		r.proposer.proposeChange(p, &wire.PartitionChange{EndsExclusion: true})
	case !exclusion.IsConfirmed && report.GetConfirmsExclusion() && report.InfoRevision == p.Info.Revision:
		confirmed := &wire.Exclusion{Member: exclusion.Member, IsConfirmed: true}
		r.proposer.proposeChange(p, &wire.PartitionChange{Exclusion: confirmed})
	default:
		return false
	}
	return true
}

func (r *reconciler) isExclusionDue(p *partition) bool {
	// A node of cluster version 1 would count the excluded member while it serves provisionally.
	return p.missingMember != 0 && r.clusterVersion >= ids.ClusterVersion2 &&
		r.queue.hasElapsed(p, p.missingAt, r.policy.SettleDelay)
}

// hasReturned reports whether a report that is newer than the exclusion shows that member works with the owner of p.
// The absence of a complaint is no evidence: a dead owner sends none, and a new process takes its peers to be reachable.
func (r *reconciler) hasReturned(p *partition, report *wire.CopyReport, member *node) bool {
	isLinked := r.isOwnerRegistered(p.Info.Active) && r.health.canAcknowledge(r.getNode(p.Info.Active.Owner), member)
	if isLinked && report.GetInfoRevision() >= p.Info.Revision && r.health.isInSync(p, report, member) {
		return true
	}
	// The owner may be cut off from the controller. The member's own report counts once it has had time to miss the owner.
	memberReport := r.health.findCopy(member, p)
	if !isLinked || !r.health.isHeard(member) || !memberReport.GetIsCurrent() || memberReport.InfoRevision < p.Info.Revision {
		p.memberReturn.stop()
		return false
	}
	return member.heardAt-p.memberReturn.start(r.clock.Now()) >= r.policy.SilenceTimeout/2
}
