package fsm

import (
	"cmp"
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

// After a majority of the controller has lost data, former members can report before any node that shows a lost change.
// So a record from before that loss takes no step until the reports verify it. An empty change then raises its revision.

// SetUnverifiedRevision tells the machine that committed commands after revision may have been lost.
func (m *Machine) SetUnverifiedRevision(revision uint64) { m.unverifiedRevision = revision }

func (c *core) isUnverified(p *partition) bool {
	return p.Info.Revision <= c.unverifiedRevision && !p.isFrozen()
}

// reconcileUnverified proposes the verification of p if the reports allow it.
func (r *reconciler) reconcileUnverified(p *partition) {
	hasAllEvidence := r.health.hasEveryReport() && r.health.findUnregisteredParticipant(p) == nil && r.revision >= r.health.reportedRevision
	if hasAllEvidence && r.health.isTargetUnsealed(p) {
		r.proposer.proposeChange(p, newActivation(p.Info.Target))
		return
	}
	if r.health.isUnsealed(p) || hasAllEvidence && !r.health.hasPartlyKnownEpoch(p) {
		// The end of an exclusion can be among the lost commands.
		mayLackEpoch := r.health.mayLackEpoch(p)
		r.proposer.proposeChange(p, &wire.PartitionChange{MayLackEpoch: mayLackEpoch, EndsExclusion: p.Info.Exclusion != nil && !mayLackEpoch})
		return
	}
	// Only a participant's report marks p as dirty.
	r.queue.hasReached(p, r.clock.Now()+r.policy.SilenceTimeout)
}

// skipLostRevisions proposes an empty command while a node knows a higher revision, since it would ignore each record up to that one.
func (l *leader) skipLostRevisions() {
	if l.unverifiedRevision != 0 && l.revision < l.health.reportedRevision {
		l.proposer.getCommand()
	}
}

// hasAwaitedReports reports whether each node that runs and reaches the controller has had the time to report.
func (h *healthTracker) hasAwaitedReports() bool {
	return h.clock.Now()-h.listeningSince >= h.policy.SilenceTimeout
}

// hasEveryReport reports whether every registered node has reported, and the others have had the time to.
func (h *healthTracker) hasEveryReport() bool {
	return h.hasAwaitedReports() && h.findUnreportedNode() == nil
}

// isUnsealed reports whether every member of the active epoch has its copy and no later promise. No later epoch then exists.
func (h *healthTracker) isUnsealed(p *partition) bool {
	return p.Info.Target == nil && !slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool {
		report := h.findCopy(h.getNode(id), p)
		return !hasWholeCopy(report) || report.PromisedEpoch > p.Info.Active.Number
	})
}

// isTargetUnsealed reports whether the target of p is prepared or serves, every member of it has its copy, and no participant has
// a later promise. Only its activation can then be missing.
func (h *healthTracker) isTargetUnsealed(p *partition) bool {
	target := p.Info.Target
	phase := h.findOwnerReport(p, target).GetOwnerPhase()
	return (phase == wire.OwnerPhase_OWNER_PHASE_PREPARED || phase == wire.OwnerPhase_OWNER_PHASE_SERVING) &&
		!slices.ContainsFunc(replication.ListParticipants(p.Info), func(id uint32) bool {
			report := h.findCopy(h.getNode(id), p)
			return report.GetPromisedEpoch() > target.Number || slices.Contains(target.Members, id) && !hasWholeCopy(report)
		})
}

// findUnreportedNode returns a node that is not removed and has sent this leader no report, or nil.
func (h *healthTracker) findUnreportedNode() *node {
	for _, n := range h.nodes {
		if !n.Info.IsRemoved && n.report == nil && !n.hasLostRegistration {
			return n
		}
	}
	return nil
}

// findUnregisteredParticipant returns a participant of p whose reports the leader discards for a lost registration, or nil.
func (h *healthTracker) findUnregisteredParticipant(p *partition) *node {
	for _, id := range replication.ListParticipants(p.Info) {
		if n := h.getNode(id); !n.Info.IsRemoved && n.report == nil && n.hasLostRegistration {
			return n
		}
	}
	return nil
}

// hasPartlyKnownEpoch reports whether a member has entries of an epoch that the record of p lacks, and another member's
// copy has none. That epoch can have other members, which the registry lacks too. A target with other members counts
// likewise if it can have been activated, and so does a lost epoch beside a learner, which can have lost its copy since.
// Below cluster version 3, which lacks forgetOwners, so does any later epoch.
func (h *healthTracker) hasPartlyKnownEpoch(p *partition) bool {
	if h.mayLackEpoch(p) && (h.clusterVersion < ids.ClusterVersion3 || h.mayLackMoveActivation(p)) {
		return true
	}
	if len(p.Info.Learners) > 0 && slices.ContainsFunc(replication.ListParticipants(p.Info), func(id uint32) bool {
		return h.findCopy(h.getNode(id), p).GetLast().GetEpoch() > p.getLatestEpoch().Number
	}) {
		return true
	}
	var lastEpochs []uint64
	for _, id := range p.getLatestEpoch().Members {
		if report := h.findCopy(h.getNode(id), p); hasWholeCopy(report) && !h.isRemoved(id) {
			lastEpochs = append(lastEpochs, max(report.GetLast().GetEpoch(), p.getLatestEpoch().Number))
		}
	}
	return len(slices.Compact(lastEpochs)) > 1
}

// mayLackMoveActivation reports whether the target of p has a new member, and one of its members has entries of it.
func (h *healthTracker) mayLackMoveActivation(p *partition) bool {
	target := p.Info.Target
	return slices.ContainsFunc(target.GetMembers(), func(id uint32) bool { return !slices.Contains(p.Info.Active.Members, id) }) &&
		slices.ContainsFunc(target.Members, func(id uint32) bool { return h.findCopy(h.getNode(id), p).GetLast().GetEpoch() >= target.Number })
}

// describeVerificationRemedy tells how to end the wait of the unverified partition p.
func (s *statusReporter) describeVerificationRemedy(p *partition) string {
	if n := cmp.Or(s.health.findUnreportedNode(), s.health.findUnregisteredParticipant(p)); n != nil {
		return s.describeRemedy(n)
	}
	if s.health.hasPartlyKnownEpoch(p) {
		remedy := "its copies show an epoch that the controller has lost: take a backup if it still serves; otherwise stop every node that " +
			"`epochkv node list` omits, and run `epochkv partition accept-loss ID`"
		if s.clusterVersion < ids.ClusterVersion3 {
			remedy += ", but finish the upgrade first: cluster version 3 can recover from a lost handover"
		}
		return remedy
	}
	return "wait a moment"
}
