package node

import (
	"maps"
	"slices"

	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// partitionMap is the part of the controller's partition map that the node knows.
type partitionMap struct {
	// Table is nil until the node knows the cluster's layout.
	*routing.Table[*wire.PartitionInfo]
	// provisionalEpochs holds the targets in Table whose owners are known to serve provisionally.
	provisionalEpochs map[routing.Partition]uint64
	// lostSplits holds the revision of each record that is newer than those of its children. The controller has then
	// lost the split, which may have reached no member. A fork cannot be undone, so the node reports it.
	lostSplits map[routing.Partition]uint64
}

func newPartitionMap(layout routing.Layout) partitionMap {
	return partitionMap{
		Table:             routing.NewTable[*wire.PartitionInfo](layout),
		provisionalEpochs: map[routing.Partition]uint64{}, lostSplits: map[routing.Partition]uint64{},
	}
}

// trackLostSplits updates lostSplits for a received info. isForked is set if the node has forked that partition.
func (m *partitionMap) trackLostSplits(info *wire.PartitionInfo, isForked bool) {
	id := routing.Partition(info.Partition)
	maps.DeleteFunc(m.lostSplits, func(parent routing.Partition, revision uint64) bool {
		return parent.Covers(id) && revision < info.Revision
	})
	isLater := func(child *wire.PartitionInfo) bool { return child.Revision > info.Revision }
	if (isForked || m.IsSplit(id)) && !slices.ContainsFunc(m.AppendDescendants(nil, id), isLater) {
		m.lostSplits[id] = max(m.lostSplits[id], info.Revision)
	}
}

func (m *partitionMap) listLostSplits() (partitions []uint64) {
	for _, id := range slices.Sorted(maps.Keys(m.lostSplits)) {
		partitions = append(partitions, uint64(id))
	}
	return partitions
}

// markProvisional records that the owner of epoch serves partition id provisionally.
func (m *partitionMap) markProvisional(id routing.Partition, epoch uint64) {
	m.provisionalEpochs[id] = epoch
}

// getRoutedEpoch returns the epoch to which clients are sent: the target if its owner serves provisionally, and
// otherwise the active one, or nil.
func (m *partitionMap) getRoutedEpoch(info *wire.PartitionInfo) *wire.EpochInfo {
	if m.isTargetServing(info) {
		return info.Target
	}
	return info.GetActive()
}

func (m *partitionMap) isTargetServing(info *wire.PartitionInfo) bool {
	return info.GetTarget() != nil && m.provisionalEpochs[routing.Partition(info.Partition)] == info.Target.Number
}

// dropEndedProvisionalEpochs forgets those that the controller has activated or superseded.
func (m *partitionMap) dropEndedProvisionalEpochs() {
	maps.DeleteFunc(m.provisionalEpochs, func(id routing.Partition, _ uint64) bool {
		info, _ := m.Get(id)
		return !m.isTargetServing(info)
	})
}
