// Package state is the controller's replicated state: the node registry, the partition map, the cluster version and
// the restore. Only Apply and RestoreSnapshot change it. It knows nothing of reports or leadership.
package state

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// State is the replicated state and the indexes derived from it.
type State struct {
	clock    Clock
	Identity Identity
	policy   *policy.Policy
	logger   *slog.Logger
	observer Observer

	ApplyCounters ApplyCounters
	RecentChanges []recentChange

	Layout routing.Layout
	// Revision is the applied Raft index plus RevisionOffset, which only rises.
	Revision, RevisionOffset uint64
	// HistoryDigest is as in wire.ControlSnapshot.
	HistoryDigest uint64
	// Doubt and AwaitsBootstrap are as in wire.ControlSnapshot.
	Doubt           uint64
	AwaitsBootstrap bool
	// Placement is that of every epoch in the map.
	Placement uint64
	// ClusterVersion is also the format version of commands and snapshots.
	ClusterVersion ids.ClusterVersion
	// Restore is nil unless the cluster was bootstrapped to await one. RestoreAppliedAt is on this member's clock.
	Restore          *wire.RestoreState
	RestoreAppliedAt time.Duration
	// Nodes is in the order of registration.
	Nodes          []*Node
	NodesByName    map[string]*Node
	NodesByAddress map[string]*Node
	nodesByID      map[uint32]*Node
	RemovedCount   int
	// RemovedDigest is as in wire.Report.
	RemovedDigest uint64
	// placeholders holds the nodes of which only the ID is known.
	placeholders []*Node
	Partitions   *routing.Table[*Partition]
	// Changes lists every node and partition at its revision, in rising order, among entries that are out of date.
	Changes []Change
	// addedPartitionCount includes the retired partitions.
	addedPartitionCount int
}

// ApplyCounters counts the changes that this process has applied.
type ApplyCounters struct {
	Registrations, Activations, Splits, Adoptions uint64
}

// New returns the state of a cluster without nodes.
func New(clock Clock, identity Identity, policy *policy.Policy, logger *slog.Logger) *State {
	s := &State{clock: clock, Identity: identity, policy: policy, logger: logger, observer: nopObserver{}}
	s.reset(identity.InitialVersion)
	if identity.AwaitsRestore {
		s.Restore = &wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_AWAITED}
	}
	return s
}

func (s *State) reset(version ids.ClusterVersion) {
	s.Layout, s.ClusterVersion = routing.Layout(s.Identity.RootCount), max(version, ids.ClusterVersion1)
	s.Nodes, s.Changes, s.RemovedCount, s.addedPartitionCount = nil, nil, 0, 0
	s.NodesByName, s.NodesByAddress = map[string]*Node{}, map[string]*Node{}
	s.nodesByID, s.placeholders, s.RemovedDigest = map[uint32]*Node{}, nil, 0
	s.Partitions = routing.NewTable[*Partition](s.Layout)
}

// Change has either a node or a partition.
type Change struct {
	revision  uint64
	Node      *Node
	Partition *Partition
}

// Node is an entry of the registry.
type Node struct {
	*wire.NodeRecord
	// Partitions holds those of which the node is a member, target member or learner, by ID.
	Partitions []*Partition
	// index locates its entry in a NodeTable.
	index int
}

// Partition is an entry of the map.
type Partition struct {
	*wire.PartitionRecord
	// IsRetired is set once the partition's children have replaced it.
	IsRetired bool
	// MovePinnedUntil is the end of the time, on this member's clock, for which it stays where an operator has moved it.
	MovePinnedUntil time.Duration
	// EpochChangedAt is the time, on that clock, at which the last epoch began or was activated.
	EpochChangedAt time.Duration
	// index locates its entry in a PartitionTable.
	index int
}

// GetNode returns the registered node id.
func (s *State) GetNode(id uint32) *Node { return s.nodesByID[id] }

// IsRemoved reports whether the node id was removed or declared lost.
func (s *State) IsRemoved(id uint32) bool { return s.GetNode(id).Info.IsRemoved }

// FindNode returns nil unless id is registered.
func (s *State) FindNode(id uint32) *Node { return s.nodesByID[id] }

// GetIndex returns the applied Raft index.
func (s *State) GetIndex() uint64 { return s.ToIndex(s.Revision) }

// ToIndex returns a lower bound of the Raft index at which the state had revision.
func (s *State) ToIndex(revision uint64) uint64 { return revision - min(revision, s.RevisionOffset) }

// CountStayingNodes counts the nodes, other than excluded, that are neither removed nor draining.
func (s *State) CountStayingNodes(excluded *Node) int {
	return CountFunc(s.Nodes, func(n *Node) bool { return n != excluded && !n.Info.IsRemoved && !n.IsDraining })
}

// CountFunc returns the number of values that isCounted accepts.
func CountFunc[T any](values []T, isCounted func(T) bool) int {
	count := 0
	for _, value := range values {
		if isCounted(value) {
			count++
		}
	}
	return count
}

// GetID returns the ID of p.
func (p *Partition) GetID() routing.Partition { return routing.Partition(p.Info.Partition) }

// GetLatestEpoch returns the latest begun epoch.
func (p *Partition) GetLatestEpoch() *wire.EpochInfo { return cmp.Or(p.Info.Target, p.Info.Active) }

// GetServingEpoch returns the active epoch or, before the first activation, the target.
func (p *Partition) GetServingEpoch() *wire.EpochInfo { return cmp.Or(p.Info.Active, p.Info.Target) }

func (s *State) addNode(record *wire.NodeRecord) *Node {
	n := &Node{NodeRecord: record, index: len(s.Nodes)}
	s.Nodes = append(s.Nodes, n)
	s.NodesByName[record.Info.Name], s.nodesByID[record.Info.Node] = n, n
	if n.IsPlaceholder() {
		s.placeholders = append(s.placeholders, n)
	}
	return n
}

func (s *State) addPartition(record *wire.PartitionRecord) *Partition {
	p := &Partition{PartitionRecord: record, index: s.addedPartitionCount}
	s.addedPartitionCount++
	s.Partitions.Set(p.GetID(), p)
	return p
}

// setIndexed adds p to the partitions of each of its participants, or removes it from them.
func (s *State) setIndexed(p *Partition, isIndexed bool) {
	for _, id := range replication.ListParticipants(p.Info) {
		n := s.GetNode(id)
		index, exists := slices.BinarySearchFunc(n.Partitions, p.GetID(), func(other *Partition, id routing.Partition) int {
			return cmp.Compare(other.GetID(), id)
		})
		if isIndexed && !exists {
			n.Partitions = slices.Insert(n.Partitions, index, p)
		} else if !isIndexed && exists {
			n.Partitions = slices.Delete(n.Partitions, index, index+1)
		}
	}
}

// logChange records that a node or a partition changed at the current revision.
func (s *State) logChange(entry Change) {
	if len(s.Changes) > 2*(len(s.Nodes)+s.Partitions.Len()) {
		s.Changes = slices.DeleteFunc(s.Changes, Change.IsOutdated)
	}
	entry.revision = s.Revision
	s.Changes = append(s.Changes, entry)
}

// IsOutdated reports whether the node or partition of c has changed again.
func (c Change) IsOutdated() bool {
	if c.Node != nil {
		return c.Node.Info.Revision != c.revision
	}
	return c.Partition.IsRetired || c.Partition.Info.Revision != c.revision
}

// ListChangesAfter returns the entries of changes above revision.
func (s *State) ListChangesAfter(revision uint64) []Change {
	index, _ := slices.BinarySearchFunc(s.Changes, revision+1, func(c Change, revision uint64) int {
		return cmp.Compare(c.revision, revision)
	})
	return s.Changes[index:]
}

// HasRemovedMember reports whether a member of the active epoch of p was declared lost.
func (s *State) HasRemovedMember(p *Partition) bool {
	return slices.ContainsFunc(p.Info.Active.Members, s.IsRemoved)
}

// IsMember reports whether n is more than a learner in any partition. Only then must a peer be monitoring it.
func (n *Node) IsMember() bool {
	return slices.ContainsFunc(n.Partitions, func(p *Partition) bool { return slices.Contains(p.GetServingEpoch().Members, n.Info.Node) })
}

// CountIf returns 1 if condition is true, and otherwise 0.
func CountIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// NewEpoch returns an epoch without a number for the present incarnation of owner.
func NewEpoch(owner *Node, members []uint32) *wire.EpochInfo {
	return &wire.EpochInfo{Owner: owner.Info.Node, OwnerIncarnation: owner.Info.Incarnation, Members: members}
}

// Identity is fixed when the controller's group is formed.
type Identity struct {
	ClusterID uint64
	RootCount uint32
	// InitialNodeCount is the number of registered nodes, at least 3, at which the partitions are first placed.
	InitialNodeCount int
	// InitialVersion is the cluster version at bootstrap. 0 stands for 1.
	InitialVersion ids.ClusterVersion
	// AwaitsRestore makes the cluster serve no client until a restore completes.
	AwaitsRestore bool
	// GroupGeneration is 0 for the group that the bootstrap formed.
	GroupGeneration uint64
}

// IsRecovered reports whether the group has replaced a lost one, so that its state comes from the nodes.
func (i Identity) IsRecovered() bool {
	return i.GroupGeneration != 0
}

// Clock returns monotonic time.
type Clock interface{ Now() time.Duration }

// ListNames returns the names of the registered nodes among ids.
func (s *State) ListNames(ids []uint32) []string {
	var names []string
	for _, id := range ids {
		if n := s.FindNode(id); n != nil {
			names = append(names, n.Info.Name)
		}
	}
	return names
}
