package fsm

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// partitionHealth is what the reports show of a partition.
type partitionHealth struct {
	*partition
	// report is that of the serving owner, or nil.
	report *wire.CopyReport
	// currentCount counts the copies that count toward quorums, and upToDateCount those of them that are in sync.
	currentCount, upToDateCount int
	// isServing is set if the owner serves and has a current replica. An owner that only the controller cannot reach is
	// taken to serve.
	isServing bool
}

func (h *partitionHealth) isDegraded() bool {
	return h.isServing && h.upToDateCount < placement.CopyCount
}

func (h *healthTracker) assessHealth(p *partition) partitionHealth {
	health, active := partitionHealth{partition: p, report: h.findServingReport(p)}, p.Info.Active
	if active == nil {
		return health
	}
	health.currentCount = countFunc(active.Members, func(id uint32) bool { return h.isCurrent(p, health.report, h.getNode(id)) })
	health.upToDateCount = countFunc(active.Members, func(id uint32) bool {
		return h.isUpToDate(p, health.report, h.getNode(id))
	})
	isUnheardOwner := h.isSilent(h.getNode(active.Owner)) && p.Info.Target == nil && (p.hasServed || p.Info.IsComplete)
	health.isServing = !p.isFrozen() && !h.isUnverified(p) && h.isOwnerRegistered(active) &&
		(isUnheardOwner || health.report != nil) && health.currentCount >= quorumSize
	return health
}

// findCopy returns what n last reported about p or, if it has not learned of a split, about an ancestor.
func (h *healthTracker) findCopy(n *node, p *partition) *wire.CopyReport {
	for id := p.getID(); id >= routing.Partition(h.layout); id = id.Parent() {
		if copyReport := n.copies[id]; copyReport != nil {
			return copyReport
		}
	}
	return nil
}

// findOwnerReport returns the last report of the owner of epoch about its role in that epoch, or nil.
func (h *healthTracker) findOwnerReport(p *partition, epoch *wire.EpochInfo) *wire.CopyReport {
	if epoch == nil || !h.isOwnerRegistered(epoch) {
		return nil
	}
	if report := h.getNode(epoch.Owner).copies[p.getID()]; report.GetOwnerEpoch() == epoch.Number {
		return report
	}
	return nil
}

// findServingReport returns the report of the active epoch's owner if it is heard and serves, and otherwise nil.
func (h *healthTracker) findServingReport(p *partition) *wire.CopyReport {
	report := h.findOwnerReport(p, p.Info.Active)
	if report.GetOwnerPhase() != wire.OwnerPhase_OWNER_PHASE_SERVING || h.isSilent(h.getNode(p.Info.Active.Owner)) {
		return nil
	}
	return report
}

func (h *healthTracker) getHighestPromise(p *partition) uint64 {
	highest := uint64(0)
	for _, id := range p.getLatestEpoch().Members {
		highest = max(highest, h.findCopy(h.getNode(id), p).GetPromisedEpoch())
	}
	return highest
}

// isInSync reports whether n is the serving owner that sent report, or is in sync with it.
func (h *healthTracker) isInSync(p *partition, report *wire.CopyReport, n *node) bool {
	owner := h.getNode(p.Info.Active.Owner)
	return n == owner || slices.Contains(report.InSyncFollowers, n.Info.Node) && h.canAcknowledge(owner, n) && !h.isAwaited(n)
}

// isCurrent reports whether member holds a current copy of p that counts toward the owner's quorum.
// report is that of the serving owner, or nil.
func (h *healthTracker) isCurrent(p *partition, report *wire.CopyReport, member *node) bool {
	if p.Info.Active == nil {
		return false
	}
	owner := h.getNode(p.Info.Active.Owner)
	if !h.canAcknowledge(owner, member) {
		return false
	}
	if report != nil && h.isInSync(p, report, member) {
		return true
	}
	if h.isSilent(member) {
		return member == owner && !h.isCutFromAll(owner, p.Info.Active.Members)
	}
	return h.findCopy(member, p).GetIsCurrent()
}

// isUpToDate reports whether p could do without another copy on account of that on member. A current copy can be
// any distance behind, and the report of either side can be the older one, so both must agree.
func (h *healthTracker) isUpToDate(p *partition, report *wire.CopyReport, member *node) bool {
	return h.isCurrent(p, report, member) && p.Info.Exclusion.GetMember() != member.Info.Node &&
		(report == nil || h.isInSync(p, report, member)) && (h.isSilent(member) || h.findCopy(member, p).GetIsCurrent())
}

// isSettling reports whether p has just changed, or reports about it are still to come.
func (h *healthTracker) isSettling(p *partition) bool {
	return p.attemptCount < maxImmediateAttempts && h.clock.Now()-p.epochProgress.changedAt < h.policy.ChangeTimeout ||
		slices.ContainsFunc(p.getLatestEpoch().Members, func(id uint32) bool { return h.isAwaited(h.getNode(id)) })
}

// listAbsentMembers returns the members of p that do not work, and are not declared lost.
func (h *healthTracker) listAbsentMembers(p *partition) []*node {
	var absent []*node
	for _, id := range p.getServingEpoch().Members {
		if member := h.getNode(id); !member.Info.IsRemoved && !h.canLead(member) {
			absent = append(absent, member)
		}
	}
	return absent
}

// hasWholeCopy reports whether report, which can be nil, shows a copy that is not known to lack acknowledged entries.
func hasWholeCopy(report *wire.CopyReport) bool { return report.GetHasCopy() && !report.IsPartial }

// hasLostCopy reports whether member was removed, or has reported that it has no whole copy of p.
func (h *healthTracker) hasLostCopy(p *partition, member *node) bool {
	return member.Info.IsRemoved || member.report != nil && !hasWholeCopy(h.findCopy(member, p))
}

// hasLostWrites reports whether fewer than two members of p have a copy, and its owner's process is gone.
func (h *healthTracker) hasLostWrites(p *partition) bool {
	return !h.isOwnerRegistered(p.Info.Active) && countFunc(p.Info.Active.Members, func(id uint32) bool {
		member := h.getNode(id)
		return !member.Info.IsRemoved && hasWholeCopy(h.findCopy(member, p))
	}) < quorumSize
}
