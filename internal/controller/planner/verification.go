package planner

import (
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// reconcileUnverified proposes the verification of p if the reports allow it.
func (r *reconciler) reconcileUnverified(p *state.Partition) {
	hasAllEvidence := r.health.HasEveryReport() && r.health.FindUnregisteredParticipant(p) == nil &&
		r.Revision >= r.health.ReportedRevision
	if hasAllEvidence && r.health.IsTargetUnsealed(p) {
		r.proposer.ProposeChange(p, newActivation(p.Info.Target))
		return
	}
	if r.health.IsUnsealed(p) || hasAllEvidence && !r.health.HasPartlyKnownEpoch(p) {
		// The end of an exclusion can be among the lost commands.
		mayLackEpoch := r.health.MayLackEpoch(p)
		r.proposer.ProposeChange(p, &wire.PartitionChange{MayLackEpoch: mayLackEpoch, EndsExclusion: p.Info.Exclusion != nil && !mayLackEpoch})
		return
	}
	// Only a participant's report marks p as dirty.
	r.queue.hasReached(p, r.clock.Now()+r.policy.SilenceTimeout)
}

// skipLostRevisions proposes an empty command while a node knows a higher revision, since it would ignore each record up to that one.
func (l *Planner) skipLostRevisions() {
	if l.UnverifiedRevision != 0 && l.Revision < l.health.ReportedRevision {
		l.Proposer.GetCommand()
	}
}
