package fsm

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/ids"
)

// modelBuilder describes the cluster to the placement package.
type modelBuilder struct {
	*core
	health *healthTracker

	// model is built on demand, and lasts until the end of a Flush.
	model *placement.Cluster
}

// getModel returns a model for choosing members outside a round.
func (b *modelBuilder) getModel() *placement.Cluster {
	if b.model == nil {
		b.model = b.buildModel(b.partitions.List(), b.health.canReceive, func(*partition) bool { return false })
	}
	return b.model
}

// buildModel describes the cluster as it will be once every plan and target is fulfilled.
func (b *modelBuilder) buildModel(partitions []*partition, isEligible func(*node) bool, isMovable func(*partition) bool) *placement.Cluster {
	descriptions := make([]placement.Partition, len(partitions))
	for index, p := range partitions {
		epoch := p.getLatestEpoch()
		if p.Plan != nil && p.Info.Target == nil {
			epoch = b.getPlannedEpoch(p)
		}
		descriptions[index] = placement.Partition{
			ID: p.getID(), Members: toPlacementMembers(epoch.Owner, epoch.Members), Load: p.recentLoad,
			IsMovable: isMovable(p), IsPinned: p.pinnedUntil > b.clock.Now() || p.hasReplicaReads,
		}
	}
	return placement.NewCluster(b.health.describeNodes(isEligible), descriptions)
}

func (h *healthTracker) describeNodes(isEligible func(*node) bool) []placement.Node {
	nodes := make([]placement.Node, len(h.nodes))
	for index, n := range h.nodes {
		nodes[index] = placement.Node{
			ID: ids.Node(n.Info.Node), Rack: n.Rack, Machine: n.Machine, IsEligible: isEligible(n), OwnerLimit: h.getOwnerLimit(n),
			ReplicaLoad: n.replicaLoad, IsBusy: n.isBusy, CutPeers: h.listCutPeers(n),
		}
	}
	return nodes
}

// findReplacement returns the node that replaces gone among members, or 0. A draining node is the last candidate.
func (b *modelBuilder) findReplacement(members []uint32, gone uint32) ids.Node {
	placed := toPlacementMembers(members[0], members)
	replacement := b.getModel().FindReplacement(placed, ids.Node(gone))
	if replacement != 0 || !slices.ContainsFunc(b.nodes, func(n *node) bool { return n.IsDraining && b.health.canReceiveRepair(n) }) {
		return replacement
	}
	model := b.buildModel(b.partitions.List(), b.health.canReceiveRepair, func(*partition) bool { return false })
	return model.FindReplacement(placed, ids.Node(gone))
}

// toPlacementMembers returns members, rotated so that owner is the first.
func toPlacementMembers(owner uint32, members []uint32) (result [placement.CopyCount]ids.Node) {
	first := slices.Index(members, owner)
	for index := range result {
		result[index] = ids.Node(members[(first+index)%len(members)])
	}
	return result
}
