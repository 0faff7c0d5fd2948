package planner

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// mustAwaitSplit reports whether the plan of p would make p wait for a node's division of records. owner is the planned owner.
func (r *reconciler) mustAwaitSplit(p *state.Partition, owner *state.Node) bool {
	if !p.Plan.IsSplit {
		return owner.Info.Node != p.Info.Active.Owner && r.health.HasUndividedRecords(p, owner)
	}
	return slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool { return r.hasUnfinishedSplit(r.GetNode(id)) })
}

// isSplitBegun reports whether the activation of a split of p is to be expected within ChangeTimeout.
func (c *planning) isSplitBegun(p *state.Partition) bool {
	if target := p.Info.Target; target != nil {
		return target.IsSplit && c.clock.Now()-c.GetProgress(p).epochProgress.changedAt < c.policy.ChangeTimeout
	}
	return c.GetProgress(p).IsProposed && p.Plan.GetIsSplit()
}

// hasUnfinishedSplit reports whether n works, and has records to divide or is about to.
func (c *planning) hasUnfinishedSplit(n *state.Node) bool {
	return c.health.CanLead(n) && slices.ContainsFunc(n.Partitions, func(p *state.Partition) bool {
		return c.isSplitBegun(p) || c.health.HasUndividedRecords(p, n) &&
			c.health.CanAcknowledge(c.GetNode(p.GetServingEpoch().Owner), n)
	})
}
