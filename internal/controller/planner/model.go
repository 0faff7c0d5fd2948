package planner

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
)

// ModelBuilder describes the cluster to the placement package.
type ModelBuilder struct {
	*planning

	// model is built on demand, and lasts until the end of a Flush.
	model *placement.Cluster
}

// GetModel returns a model for choosing members outside a round.
func (b *ModelBuilder) GetModel() *placement.Cluster {
	if b.model == nil {
		b.model = b.buildModel(b.Partitions.List(), b.CanReceive, isNeverMovable, 1)
	}
	return b.model
}

// buildModel describes the cluster as it will be once every plan and target is fulfilled.
// A node receives copies until it uses quotaShare of a quota.
func (b *ModelBuilder) buildModel(
	partitions []*state.Partition, isEligible func(*state.Node) bool, isMovable func(*state.Partition) bool, quotaShare float64,
) *placement.Cluster {
	descriptions, proposedSizes := make([]placement.Partition, len(partitions)), map[uint32]placement.Size{}
	for index, p := range partitions {
		epoch := p.GetLatestEpoch()
		if p.Plan != nil && p.Info.Target == nil {
			epoch = b.GetPlannedEpoch(p)
		}
		descriptions[index] = placement.Partition{
			ID: p.GetID(), Members: ToPlacementMembers(epoch.Owner, epoch.Members), Load: b.GetProgress(p).recentLoad,
			Size: b.health.GetCopySize(p), IsMovable: isMovable(p),
			IsPinned: max(p.MovePinnedUntil, b.GetProgress(p).loadPinnedUntil) > b.clock.Now() || b.GetProgress(p).hasReplicaReads,
		}
		if progress := b.GetProgress(p); progress.IsProposed {
			proposedSizes[progress.proposedLearner] = proposedSizes[progress.proposedLearner].Add(descriptions[index].Size)
		}
	}
	nodes := b.describeNodes(isEligible)
	for index, n := range b.Nodes {
		nodes[index].FreeSpace = b.health.GetFreeSpace(n, quotaShare).Subtract(proposedSizes[n.Info.Node])
	}
	return placement.NewCluster(nodes, descriptions)
}

func isNeverMovable(*state.Partition) bool { return false }

// findReplacement returns the node that replaces gone among members, or 0. A draining node is the last candidate.
func (b *ModelBuilder) findReplacement(members []uint32, gone uint32) ids.Node {
	return b.GetModel().FindReplacement(ToPlacementMembers(members[0], members), ids.Node(gone))
}

// ToPlacementMembers returns members, rotated so that owner is the first.
func ToPlacementMembers(owner uint32, members []uint32) (result [placement.CopyCount]ids.Node) {
	first := slices.Index(members, owner)
	for index := range result {
		result[index] = ids.Node(members[(first+index)%len(members)])
	}
	return result
}

func (c *planning) describeNodes(isEligible func(*state.Node) bool) []placement.Node {
	nodes := make([]placement.Node, len(c.Nodes))
	for index, n := range c.Nodes {
		nodes[index] = placement.Node{
			ID: ids.Node(n.Info.Node), Zone: n.Info.Zone, Rack: n.Rack, Machine: n.Machine,
			IsEligible: isEligible(n), FallbackRank: c.getFallbackRank(n), IsExpected: c.isExpected(n), OwnerLimit: c.getOwnerLimit(n),
			ReplicaLoad: c.GetPlanning(n).replicaLoad, IsBusy: c.GetPlanning(n).isBusy, CutPeers: c.health.ListCutPeers(n),
		}
	}
	return nodes
}
