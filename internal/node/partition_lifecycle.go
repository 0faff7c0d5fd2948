package node

import (
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// reconcile applies new information to the node's copy, which it creates if the node takes part in the partition.
func (s *partitionSet) reconcile(info *wire.PartitionInfo) {
	id := routing.Partition(info.Partition)
	p := s.findPartition(id)
	if p == nil {
		if !s.isParticipant(info) {
			return
		}
		if p = s.createPartition(id); p == nil {
			return
		}
	}
	p.info = info
	p.restorePromise(info)
	p.copy.Reconfigure(info)
	if p.copy.MustDelete(info) {
		p.deleteCopy()
	}
	p.startServingIfDue()
	p.markDirty()
}

// restorePromise raises the promise above any that an earlier incarnation made and its disk may have lost.
// info must cover p, and be no older than this incarnation.
func (p *partition) restorePromise(info *wire.PartitionInfo) {
	if !p.hasRestoredPromise {
		p.copy.RestorePromise(info)
		p.grantReadLease()
		p.hasRestoredPromise = true
	}
}

// iterateDeparted yields the partitions of which the node keeps only the record of an epoch that does not list it.
func (s *partitionSet) iterateDeparted(yield func(*partition) bool) {
	for _, p := range s.partitionList {
		state := p.copy.GetState()
		active := state.Records.GetActive()
		if !state.HasCopy && active != nil && !slices.Contains(active.Members, uint32(s.self)) && !s.isParticipant(p.info) && !yield(p) {
			return
		}
	}
}

// restoreDeparture stores that the node has left a partition, in case its disk has lost that record.
// No map update would restore it, since the node neither takes part in that partition nor reports it.
// id is the partition of departure, or a descendant.
func (s *partitionSet) restoreDeparture(id routing.Partition, departure *wire.Departure) {
	switch {
	case !s.layout.IsValid(id):
	case s.table.IsSplit(id):
		for _, child := range id.Children() {
			s.restoreDeparture(child, departure)
		}
	default:
		p := s.findPartition(id)
		if p == nil {
			p = s.createPartition(id)
		}
		p.copy.RestorePromise(&wire.PartitionInfo{Active: departure.Successor, ResetEpoch: departure.ResetEpoch})
		p.markDirty()
	}
}

// findPartition returns the partition with id, or nil. An ID is evidence that its ancestors were split,
// so a copy of one of them is forked first.
func (s *partitionSet) findPartition(id routing.Partition) *partition {
	for {
		_, p, exists := s.table.FindCovering(id)
		if !exists || p.id == id {
			return p
		}
		p.fork()
	}
}

// createPartition adds a partition without a copy. It returns nil if the node has already forked that range.
func (s *partitionSet) createPartition(id routing.Partition) *partition {
	if s.table.IsSplit(id) {
		return nil
	}
	p := s.newPartition(id)
	p.resetCopy(replication.State{})
	s.addPartition(p)
	p.setHistoryLimit()
	return p
}

// getPeerPartition returns the partition that a peer's message names, or nil if the node must not answer for it yet.
// A shard may call it for a partition that exists and has restored its promise.
func (s *partitionSet) getPeerPartition(partitionID uint64) *partition {
	id := routing.Partition(partitionID)
	p, exists := s.table.Get(id)
	if !exists {
		if !s.layout.IsValid(id) || s.table.IsSplit(id) || s.partitionMap.IsSplit(id) {
			return nil
		}
		p = s.findPartition(id)
	}
	if p == nil || !p.hasRestoredPromise {
		_, info, isKnown := s.partitionMap.FindCovering(id)
		if !isKnown {
			s.router.queryRoutes(s.layout.Range(id).First, 1)
			return nil
		}
		if p == nil {
			p = s.createPartition(id)
		}
		p.restorePromise(info)
	}
	p.markDirty()
	return p
}

// fork replaces p by its two children.
func (p *partition) fork() {
	s := p.set
	p.copy.EndParent()
	p.redirectReplicaReads()
	p.abortSnapshots()
	p.isRetired = true
	s.partitionList = slices.DeleteFunc(s.partitionList, func(other *partition) bool { return other == p })

	childIDs := p.id.Children()
	children := []*partition{s.newPartition(childIDs[0]), s.newPartition(childIDs[1])}
	p.splitStore(children[0], children[1])
	for _, child := range children {
		child.copy = p.copy.Fork(child.id, child, child.stopServing)
		child.files, child.clock, child.hasRestoredPromise = p.files.inherit(), p.clock, p.hasRestoredPromise
		child.logMarks = slices.Clone(p.logMarks)
		child.hasCaughtUp, child.awaitsHashComparison = p.hasCaughtUp, p.awaitsHashComparison
		s.addPartition(child)
		child.markDirty()
	}
	p.shard.writeStates(children...)
	s.counters.Forks++
}

func (p *partition) deleteCopy() {
	p.abortSnapshots()
	p.replaceStore(nil, snapshotFile{}, p.copy.Delete)
	p.shard.counters.Deletions++
	p.shard.logger.Info("deleted copy", "partition", p.id)
}

// listParticipants returns the nodes that take part in a partition in which this node does, itself included.
func (s *partitionSet) listParticipants() map[ids.Node]bool {
	participants := map[ids.Node]bool{}
	for _, p := range s.partitionList {
		if s.isParticipant(p.info) {
			for _, participant := range replication.ListParticipants(p.info) {
				participants[ids.Node(participant)] = true
			}
		}
	}
	return participants
}
