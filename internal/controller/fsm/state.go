package fsm

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// state is the replicated state and the indexes derived from it.
type state struct {
	layout   routing.Layout
	revision uint64
	// clusterVersion is also the format version of commands and snapshots.
	clusterVersion ids.ClusterVersion
	// restore is nil unless the cluster was bootstrapped to await one. restoreAppliedAt is on this member's clock.
	restore          *wire.RestoreState
	restoreAppliedAt time.Duration
	// nodes[i] is node i+1.
	nodes          []*node
	nodesByName    map[string]*node
	nodesByAddress map[string]*node
	removedCount   int
	partitions     *routing.Table[*partition]
	// changes lists every node and partition at its revision, in rising order, among entries that are out of date.
	changes []change
}

// change has either a node or a partition.
type change struct {
	revision  uint64
	node      *node
	partition *partition
}

type node struct {
	*wire.NodeRecord
	// partitions holds those of which the node is a member, target member or learner, by ID.
	partitions []*partition
	nodeHealth
}

type partition struct {
	*wire.PartitionRecord
	// isRetired is set once the partition's children have replaced it.
	isRetired bool
	// pinnedUntil is the end of the time, on this member's clock, for which balancing leaves the partition alone.
	pinnedUntil time.Duration
	partitionProgress
}

func newState(layout routing.Layout, version ids.ClusterVersion) state {
	return state{
		clusterVersion: max(version, ids.ClusterVersion1),
		layout:         layout, partitions: routing.NewTable[*partition](layout),
		nodesByName: map[string]*node{}, nodesByAddress: map[string]*node{},
	}
}

// getNode returns the registered node id.
func (s *state) getNode(id uint32) *node { return s.nodes[id-1] }

func (s *state) isRemoved(id uint32) bool { return s.getNode(id).Info.IsRemoved }

// findNode returns nil unless id is registered.
func (s *state) findNode(id uint32) *node {
	if id == 0 || int(id) > len(s.nodes) {
		return nil
	}
	return s.getNode(id)
}

// countStayingNodes counts the nodes, other than excluded, that are neither removed nor draining.
func (s *state) countStayingNodes(excluded *node) int {
	return countFunc(s.nodes, func(n *node) bool { return n != excluded && !n.Info.IsRemoved && !n.IsDraining })
}

func countFunc[T any](values []T, isCounted func(T) bool) int {
	count := 0
	for _, value := range values {
		if isCounted(value) {
			count++
		}
	}
	return count
}

func (p *partition) getID() routing.Partition { return routing.Partition(p.Info.Partition) }

// getLatestEpoch returns the latest begun epoch.
func (p *partition) getLatestEpoch() *wire.EpochInfo { return cmp.Or(p.Info.Target, p.Info.Active) }

// getServingEpoch returns the active epoch or, before the first activation, the target.
func (p *partition) getServingEpoch() *wire.EpochInfo { return cmp.Or(p.Info.Active, p.Info.Target) }

func (s *state) addNode(record *wire.NodeRecord) *node {
	n := &node{NodeRecord: record}
	s.nodes = append(s.nodes, n)
	s.nodesByName[record.Info.Name] = n
	return n
}

func (s *state) addPartition(record *wire.PartitionRecord) *partition {
	p := &partition{PartitionRecord: record}
	s.partitions.Set(p.getID(), p)
	return p
}

// setIndexed adds p to the partitions of each of its participants, or removes it from them.
func (s *state) setIndexed(p *partition, isIndexed bool) {
	for _, id := range replication.ListParticipants(p.Info) {
		n := s.getNode(id)
		index, exists := slices.BinarySearchFunc(n.partitions, p.getID(), func(other *partition, id routing.Partition) int {
			return cmp.Compare(other.getID(), id)
		})
		if isIndexed && !exists {
			n.partitions = slices.Insert(n.partitions, index, p)
		} else if !isIndexed && exists {
			n.partitions = slices.Delete(n.partitions, index, index+1)
		}
	}
}

// logChange records that a node or a partition changed at the current revision.
func (s *state) logChange(entry change) {
	if len(s.changes) > 2*(len(s.nodes)+s.partitions.Len()) {
		s.changes = slices.DeleteFunc(s.changes, change.isOutdated)
	}
	entry.revision = s.revision
	s.changes = append(s.changes, entry)
}

func (c change) isOutdated() bool {
	if c.node != nil {
		return c.node.Info.Revision != c.revision
	}
	return c.partition.isRetired || c.partition.Info.Revision != c.revision
}

// listChangesAfter returns the entries of changes above revision.
func (s *state) listChangesAfter(revision uint64) []change {
	index, _ := slices.BinarySearchFunc(s.changes, revision+1, func(c change, revision uint64) int {
		return cmp.Compare(c.revision, revision)
	})
	return s.changes[index:]
}

// MarshalSnapshot encodes the replicated state. It is equal on all members at equal indexes.
func (m *Machine) MarshalSnapshot() []byte {
	snapshot := &wire.ControlSnapshot{FormatVersion: uint32(m.clusterVersion), Restore: m.restore}
	for _, n := range m.nodes {
		snapshot.Nodes = append(snapshot.Nodes, n.NodeRecord)
	}
	for _, p := range m.partitions.List() {
		snapshot.Partitions = append(snapshot.Partitions, p.PartitionRecord)
	}
	return encode(snapshot)
}

// RestoreSnapshot replaces the replicated state by that at the Raft index, and makes the machine a follower.
func (m *Machine) RestoreSnapshot(index uint64, data []byte) error {
	snapshot := &wire.ControlSnapshot{}
	if err := snapshot.UnmarshalVT(data); err != nil {
		return fmt.Errorf("decoding the snapshot at index %d: %w", index, err)
	}
	if err := checkFormatVersion("snapshot", index, snapshot.FormatVersion); err != nil {
		return err
	}
	m.SetGroup(false, m.messenger.leaderAddress, m.messenger.controllerAddresses)
	m.state = newState(m.layout, ids.ClusterVersion(snapshot.FormatVersion))
	m.revision = index
	m.restore, m.restoreAppliedAt = snapshot.Restore, m.clock.Now()
	for _, record := range snapshot.Nodes {
		n := m.addNode(record)
		if other := m.nodesByAddress[n.Info.Address]; other == nil || other.Info.Incarnation <= n.Info.Incarnation {
			m.nodesByAddress[n.Info.Address] = n
		}
		if n.Info.IsRemoved {
			m.removedCount++
		}
		m.changes = append(m.changes, change{revision: n.Info.Revision, node: n})
	}
	for _, record := range snapshot.Partitions {
		p := m.addPartition(record)
		m.setIndexed(p, true)
		m.changes = append(m.changes, change{revision: p.Info.Revision, partition: p})
	}
	slices.SortStableFunc(m.changes, func(a, b change) int { return cmp.Compare(a.revision, b.revision) })
	return nil
}

// countOwner moves p to the ownerCount of owner, or out of every count if owner is 0.
func (s *state) countOwner(p *partition, owner uint32) {
	if p.countedOwner != nil {
		p.countedOwner.ownerCount--
	}
	if p.countedOwner = s.findNode(owner); p.countedOwner != nil {
		p.countedOwner.ownerCount++
	}
}
