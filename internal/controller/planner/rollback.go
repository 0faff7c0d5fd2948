package planner

import (
	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// reconcileRollback proposes what the evidence against the record of p calls for. It returns true if p must take no other step.
func (r *reconciler) reconcileRollback(p *state.Partition) bool {
	switch {
	case p.IsRolledBack && r.canRecoverSplit(p):
		r.logger.Warn("recovering a lost split from the members' copies", "partition", p.Info.Partition)
		r.proposer.ProposeChange(p, &wire.PartitionChange{RecoversSplit: true})
	case p.IsRolledBack:
	case r.health.IsFrozen(p) && r.ClusterVersion < ids.ClusterVersion3:
		// The record cannot hold the flag yet. It takes no step, so its revision stays, and with it the evidence.
	case r.health.IsFrozen(p):
		r.proposer.ProposeChange(p, &wire.PartitionChange{IsRolledBack: true})
	case r.health.IsUnverified(p):
		r.reconcileUnverified(p)
	case r.health.GetEvidence(p).OutdatedRevision == p.Info.Revision && r.mustForgetOwners(p):
		r.proposer.ProposeChange(p, &wire.PartitionChange{MayLackEpoch: true})
	case r.health.GetEvidence(p).OutdatedRevision == p.Info.Revision && p.Info.Exclusion != nil && p.Info.Target == nil &&
		(r.ClusterVersion < ids.ClusterVersion3 || !r.health.MayLackEpoch(p)):
		// The exclusion may have ended, so no seal may rely on it.
		r.proposer.ProposeChange(p, &wire.PartitionChange{EndsExclusion: true})
	default:
		return false
	}
	return true
}

// mustForgetOwners reports whether the record of p, which has lost commands, can still let one reply complete a seal.
func (r *reconciler) mustForgetOwners(p *state.Partition) bool {
	return r.ClusterVersion >= ids.ClusterVersion3 && r.health.MayLackEpoch(p) && p.Info.Active.OwnerIncarnation != 0
}

// canRecoverSplit reports whether the record of p lacks one split, and no change of members. Its children then lack only
// epochs among the same members, which the next seal supersedes. The members must have restarted: a node that knows a lost record
// would ignore the new one, whose revision can be lower.
func (r *reconciler) canRecoverSplit(p *state.Partition) bool {
	active, target := p.Info.Active, p.Info.Target
	if r.health.GetEvidence(p).HasLostMove || active == nil || target != nil && !target.IsSplit || p.Plan.GetLearner() != 0 {
		return false
	}
	for _, child := range p.GetID().Children() {
		// Every member must have entries of the same lost epoch. One that a move has replaced has none of the later epochs.
		lastEpoch := r.health.GetHealth(r.GetNode(active.Owner)).Copies[child].GetLast().GetEpoch()
		for _, id := range active.Members {
			member := r.GetNode(id)
			report := r.health.GetHealth(member).Copies[child]
			if !r.health.HasRecentReport(member) || !health.HasWholeCopy(report) || report.InfoRevision != 0 ||
				report.GetLast().GetEpoch() != lastEpoch || lastEpoch <= active.Number || lastEpoch < target.GetNumber() {
				return false
			}
		}
	}
	return r.health.HasEveryReport()
}
