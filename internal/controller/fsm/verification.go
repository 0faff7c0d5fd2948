package fsm

import (
	"slices"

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
	// A node that the registry lacks has reported within SilenceTimeout, if it runs and reaches the controller.
	if r.health.isUnsealed(p) ||
		r.queue.hasElapsed(p, 0, r.policy.SilenceTimeout) && r.health.findUnreportedNode() == nil && !r.health.hasPartlyKnownEpoch(p) {
		// The end of an exclusion can be among the lost commands.
		r.proposer.proposeChange(p, &wire.PartitionChange{EndsExclusion: p.Info.Exclusion != nil && p.Info.Target == nil})
		return
	}
	// Only a participant's report marks p as dirty.
	r.queue.hasReached(p, r.clock.Now()+r.policy.SilenceTimeout)
}

// isUnsealed reports whether every member of the active epoch has its copy and no later promise. No later epoch then exists.
func (h *healthTracker) isUnsealed(p *partition) bool {
	return p.Info.Target == nil && !slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool {
		report := h.findCopy(h.getNode(id), p)
		return !hasWholeCopy(report) || report.PromisedEpoch > p.Info.Active.Number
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

// hasPartlyKnownEpoch reports whether a member has entries of an epoch that the record of p lacks, and another member's
// copy has none. That epoch can have other members, which the registry lacks too.
func (h *healthTracker) hasPartlyKnownEpoch(p *partition) bool {
	var lastEpochs []uint64
	for _, id := range p.getLatestEpoch().Members {
		if report := h.findCopy(h.getNode(id), p); hasWholeCopy(report) && !h.isRemoved(id) {
			lastEpochs = append(lastEpochs, max(report.GetLast().GetEpoch(), p.getLatestEpoch().Number))
		}
	}
	return len(slices.Compact(lastEpochs)) > 1
}

// describeVerificationRemedy tells how to end the wait of the unverified partition p.
func (s *statusReporter) describeVerificationRemedy(p *partition) string {
	if n := s.health.findUnreportedNode(); n != nil {
		return s.describeRemedy(n)
	}
	if s.health.hasPartlyKnownEpoch(p) {
		return "its copies are from different epochs: take a backup if it still serves; otherwise stop every node that " +
			"`epochkv node list` omits, and run `epochkv partition accept-loss ID`"
	}
	return "wait a moment"
}
