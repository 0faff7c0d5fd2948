package fsm

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// If a majority of the controller's members lose their disks, the map can lack committed changes. An epoch from that map
// could seal former members, and serve beside the real owner. So a partition stops changing once a report is ahead of it.
//
// A leader that is deposed, or has yet to apply a commit, sees such reports too. Its proposals then fail their precondition.

// rollbackEvidence is what the reports have shown to be missing from a partition's record.
type rollbackEvidence struct {
	// lostChangeRevision is the last revision of the record that lacked a split or a change of members, which
	// the node at the address lostChangeWitness reported at lostChangeAt.
	lostChangeRevision uint64
	lostChangeWitness  string
	lostChangeAt       time.Duration
	// hasLostMove is set once such a node was no participant.
	hasLostMove bool
	// outdatedRevision is the last revision of the record that lacked any change.
	outdatedRevision uint64
}

// isFrozen reports whether the record of p is known to lack a split or a change of members.
func (p *partition) isFrozen() bool { return p.IsRolledBack || p.lostChangeRevision == p.Info.Revision }

// detectRollback compares report with the map. The registry need not have its node or its incarnation.
func (l *leader) detectRollback(address string, report *wire.Report) {
	if n := l.findNode(report.Node); n == nil {
		l.health.unregisteredAt[strings.Clone(address)] = l.clock.Now()
	} else if report.Incarnation > n.Info.Incarnation {
		n.hasLostRegistration, n.discardedReportAt = true, l.clock.Now()
	}
	l.health.reportedRevision = max(l.health.reportedRevision, report.KnownRevision, report.Incarnation)
	for _, copyReport := range report.Copies {
		l.health.reportedRevision = max(l.health.reportedRevision, copyReport.InfoRevision)
		id, p, exists := l.partitions.FindCovering(routing.Partition(copyReport.Partition))
		if !exists {
			continue
		}
		hasLaterEpoch := copyReport.GetLast().GetEpoch() > p.getLatestEpoch().Number
		isOutsider := func() bool { return !slices.Contains(replication.ListParticipants(p.Info), report.Node) }
		switch {
		case uint64(id) != copyReport.Partition, hasLaterEpoch && isOutsider():
			p.lostChangeRevision, p.lostChangeWitness, p.lostChangeAt = p.Info.Revision, address, l.clock.Now()
			p.hasLostMove = p.hasLostMove || isOutsider()
		case hasLaterEpoch || copyReport.InfoRevision > p.Info.Revision:
			p.outdatedRevision = p.Info.Revision
		default:
			continue
		}
		l.queue.markDirty(p)
	}
}

func (h *healthTracker) forgetSilentUnregisteredNodes() {
	maps.DeleteFunc(h.unregisteredAt, func(_ string, reportedAt time.Duration) bool {
		return h.clock.Now()-max(reportedAt, h.listeningSince) > h.policy.SilenceTimeout
	})
}

// reconcileRollback proposes what the evidence against the record of p calls for. It returns true if p must take no other step.
func (r *reconciler) reconcileRollback(p *partition) bool {
	switch {
	case p.IsRolledBack && r.canRecoverSplit(p):
		r.logger.Warn("recovering a lost split from the members' copies", "partition", p.Info.Partition)
		r.proposer.proposeChange(p, &wire.PartitionChange{RecoversSplit: true})
	case p.IsRolledBack:
	case p.isFrozen() && r.clusterVersion < ids.ClusterVersion3:
		// The record cannot hold the flag yet. It takes no step, so its revision stays, and with it the evidence.
	case p.isFrozen():
		r.proposer.proposeChange(p, &wire.PartitionChange{IsRolledBack: true})
	case r.isUnverified(p):
		r.reconcileUnverified(p)
	case p.outdatedRevision == p.Info.Revision && r.mustForgetOwners(p):
		r.proposer.proposeChange(p, &wire.PartitionChange{MayLackEpoch: true})
	case p.outdatedRevision == p.Info.Revision && p.Info.Exclusion != nil && p.Info.Target == nil &&
		(r.clusterVersion < ids.ClusterVersion3 || !r.health.mayLackEpoch(p)):
		// The exclusion may have ended, so no seal may rely on it.
		r.proposer.proposeChange(p, &wire.PartitionChange{EndsExclusion: true})
	default:
		return false
	}
	return true
}

// mayLackEpoch reports whether, if the controller has lost commands, an epoch after the active one of p can have served.
func (h *healthTracker) mayLackEpoch(p *partition) bool {
	return p.Info.Active != nil && (p.Info.Target != nil || h.getHighestPromise(p) > p.Info.Active.Number)
}

// mustForgetOwners reports whether the record of p, which has lost commands, can still let one reply complete a seal.
func (r *reconciler) mustForgetOwners(p *partition) bool {
	return r.clusterVersion >= ids.ClusterVersion3 && r.health.mayLackEpoch(p) && p.Info.Active.OwnerIncarnation != 0
}

// forgetOwners leaves only the seals that intersect the quorums of every epoch among the members of p. The active epoch's owner
// and the exclusion say nothing about a later epoch. The exclusion stays, because a seal can already have relied on it.
func (p *partition) forgetOwners() {
	p.Info.Active.OwnerIncarnation = 0
	if p.Info.Target != nil {
		p.Info.Target.OwnerIncarnation = 0
	}
	if p.Info.Exclusion != nil {
		p.Info.Exclusion = &wire.Exclusion{Member: p.Info.Exclusion.Member}
	}
}

// canRecoverSplit reports whether the record of p lacks one split, and no change of members. Its children then lack only
// epochs among the same members, which the next seal supersedes. The members must have restarted: a node that knows a lost record
// would ignore the new one, whose revision can be lower.
func (r *reconciler) canRecoverSplit(p *partition) bool {
	active, target := p.Info.Active, p.Info.Target
	if p.hasLostMove || active == nil || target != nil && !target.IsSplit || p.Plan.GetLearner() != 0 {
		return false
	}
	for _, child := range p.getID().Children() {
		// Every member must have entries of the same lost epoch. One that a move has replaced has none of the later epochs.
		lastEpoch := r.getNode(active.Owner).copies[child].GetLast().GetEpoch()
		for _, id := range active.Members {
			member := r.getNode(id)
			report := member.copies[child]
			if !r.health.isHeard(member) || !hasWholeCopy(report) || report.InfoRevision != 0 ||
				report.GetLast().GetEpoch() != lastEpoch || lastEpoch <= active.Number || lastEpoch < target.GetNumber() {
				return false
			}
		}
	}
	return r.health.hasEveryReport()
}

// checkRollbackAcceptable returns nil unless a running node can still serve a later epoch of p than the map has.
func (a *adminHandler) checkRollbackAcceptable(p *partition) error {
	switch now := a.clock.Now(); {
	case a.isUnverified(p) && (a.health.findUnreportedNode() != nil || !a.health.hasPartlyKnownEpoch(p)):
		return fmt.Errorf("partition %d waits for the nodes' reports: %s", p.Info.Partition, a.status.describeVerificationRemedy(p))
	case !p.isFrozen() && !a.isUnverified(p):
		return nil
	case p.lostChangeAt > 0 && now-p.lostChangeAt <= a.policy.SilenceTimeout:
		return fmt.Errorf("the node at %s has a later copy of partition %d than the controller knows: "+
			"follow the remedy in `epochkv status` first", p.lostChangeWitness, p.Info.Partition)
	case now-a.health.listeningSince <= a.policy.SilenceTimeout:
		return errNotYet
	default:
		return nil
	}
}
