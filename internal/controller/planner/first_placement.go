package planner

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// NeedsBootstrap reports whether the first placement waits for a bootstrap. Below cluster version 5 no election proves
// that the controller has never placed partitions, so each leader needs one in its own term.
func (b *Proposer) NeedsBootstrap() bool {
	return b.Partitions.Len() == 0 && !b.Identity.IsRecovered() &&
		(b.AwaitsBootstrap || b.ClusterVersion < ids.ClusterVersion5 && !b.hasBootstrapInTerm)
}

// PermitPlacement executes a bootstrap. It returns false until the first placement needs no further one.
func (b *Proposer) PermitPlacement() bool {
	if b.hasBootstrapInTerm = true; !b.NeedsBootstrap() {
		return true
	}
	b.GetCommand().PermitsPlacement = true
	return false
}

// AwaitsVersionForPlacement reports whether the first placement waits for cluster version 5. A placement below that has no ID,
// so the nodes of a lost one would delete their copies. Only a node of release 0.4.0 shows that the upgrade is unfinished.
func (c *planning) AwaitsVersionForPlacement() bool {
	return c.ClusterVersion < ids.ClusterVersion5 && c.Partitions.Len() == 0 && c.CountMissingNodes() == 0 &&
		!slices.ContainsFunc(c.Nodes, func(n *state.Node) bool {
			return c.health.GetReport(n).GetMaxClusterVersion() == uint32(ids.ClusterVersion4)
		})
}

// placeFirstTime proposes the first epoch of every root partition, in one command, once enough nodes have registered.
// It waits for a proposed version change, whose doubt would void that command.
func (r *balancer) placeFirstTime() {
	if r.Identity.IsRecovered() || r.proposer.NeedsBootstrap() || r.Partitions.Len() > 0 || r.isPlacementProposed ||
		r.proposer.IsVersionProposed || r.CountMissingNodes() > 0 || !r.areNodesEmpty() || r.AwaitsVersionForPlacement() {
		return
	}
	r.isPlacementProposed = true
	nodes := r.describeNodes(func(n *state.Node) bool { return !n.Info.IsRemoved && !n.IsDraining })
	command := r.proposer.GetCommand()
	for _, placed := range placement.PlaceInitial(nodes, r.Layout.Roots()) {
		members := []uint32{uint32(placed.Members[0]), uint32(placed.Members[1]), uint32(placed.Members[2])}
		epoch := state.NewEpoch(r.GetNode(members[0]), members)
		epoch.Number = 1
		command.PartitionChanges = append(command.PartitionChanges,
			&wire.PartitionChange{Partition: uint64(placed.ID), Begin: epoch, Reason: "first placement"})
	}
	r.logger.Info("placing partitions", "partitions", r.Identity.RootCount, "nodes", len(nodes))
}

// areNodesEmpty reports whether the reports show a new cluster, and not one whose controller has lost the whole map.
func (r *balancer) areNodesEmpty() bool {
	return !r.proposer.hasSeenLostActivation && slices.ContainsFunc(r.Nodes, r.health.HasRecentReport) &&
		!slices.ContainsFunc(r.Nodes, r.health.IsAwaited)
}
