package fsm

import "slices"

// A node divides the records of one split partition at a time, and cannot serve the children before that.
// A split or a handover therefore waits while the partition still serves, and not in that node's queue.

// hasUndividedRecords reports whether n must divide the records of an ancestor before it can serve p.
func (h *healthTracker) hasUndividedRecords(p *partition, n *node) bool {
	report := h.findCopy(n, p)
	return report != nil && (report.IsSplitting || report.Partition != p.Info.Partition)
}

// isSplitBegun reports whether the activation of a split of p is to be expected within ChangeTimeout.
func (h *healthTracker) isSplitBegun(p *partition) bool {
	if target := p.Info.Target; target != nil {
		return target.IsSplit && h.clock.Now()-p.epochProgress.changedAt < h.policy.ChangeTimeout
	}
	return p.isProposed && p.Plan.GetIsSplit()
}

// hasUnfinishedSplit reports whether n works, and has records to divide or is about to.
func (h *healthTracker) hasUnfinishedSplit(n *node) bool {
	return h.canLead(n) && slices.ContainsFunc(n.partitions, func(p *partition) bool {
		return h.isSplitBegun(p) || h.hasUndividedRecords(p, n) && h.canAcknowledge(h.getNode(p.getServingEpoch().Owner), n)
	})
}

// mustAwaitSplit reports whether the plan of p would make p wait for a node's division of records. owner is the planned owner.
func (r *reconciler) mustAwaitSplit(p *partition, owner *node) bool {
	if !p.Plan.IsSplit {
		return owner.Info.Node != p.Info.Active.Owner && r.health.hasUndividedRecords(p, owner)
	}
	return slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool { return r.health.hasUnfinishedSplit(r.getNode(id)) })
}
