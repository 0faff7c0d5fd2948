package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/storage/snapshot"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// copyLoader rebuilds a copy from its snapshot and log records. It touches nothing that other partitions share.
// Copies that still have the files of a common ancestor have one loader, up to the records that follow its split.
type copyLoader struct {
	// partition is the sole member, or else an ancestor of all members that is in no table.
	partition *partition
	members   []*wire.CopyState
	// records holds the copy's part of the segment that is being replayed.
	records []*entriesRecord
	applier applier
	// logBytes is the size of the entries in the memory of all loaders.
	logBytes *atomic.Int64
	// damage matches errDamagedCopy or errInvalidEntry, and ends the loading.
	damage error
}

func (s *partitionSet) loadCopies(states []*wire.CopyState, recovery *wal.Recovery) error {
	for _, state := range states {
		p := s.newPartition(routing.Partition(state.Partition))
		p.resetCopy(replication.State{Promised: ids.Epoch(state.PromisedEpoch), Records: state.Records})
		s.addPartition(p)
	}
	loaders := s.createLoaders(states)
	if err := s.runLoaders(loaders, (*copyLoader).loadBase); err != nil {
		return err
	}
	loaders, err := s.replayLog(loaders, recovery)
	for index := 0; index < len(loaders) && err == nil; index++ {
		if loader := loaders[index]; loader.isAncestor() {
			loaders = append(loaders, loader.split()...)
		} else {
			err = loader.finish()
		}
	}
	return err
}

// createLoaders returns one loader for the copies of each root that have the same files.
func (s *partitionSet) createLoaders(states []*wire.CopyState) (loaders []*copyLoader) {
	type groupKey struct {
		root         routing.Partition
		snapshotName string
		replayOffset uint64
	}
	groups, logBytes := map[groupKey]*copyLoader{}, &atomic.Int64{}
	for _, state := range states {
		if !state.HasCopy {
			continue
		}
		id := routing.Partition(state.Partition)
		key := groupKey{id >> s.layout.Depth(id), state.SnapshotName, state.ReplayOffset}
		if groups[key] == nil {
			groups[key] = &copyLoader{logBytes: logBytes}
			loaders = append(loaders, groups[key])
		}
		groups[key].members = append(groups[key].members, state)
	}
	for _, loader := range loaders {
		id := routing.Partition(loader.members[0].Partition)
		for _, member := range loader.members {
			for !id.Covers(routing.Partition(member.Partition)) {
				id = id.Parent()
			}
		}
		loader.partition = s.getLoadedPartition(id)
	}
	return loaders
}

// getLoadedPartition returns the partition with id, or a new one for an ancestor.
func (s *partitionSet) getLoadedPartition(id routing.Partition) *partition {
	p, exists := s.table.Get(id)
	if !exists {
		p = s.newPartition(id)
		p.resetCopy(replication.State{})
	}
	return p
}

func (l *copyLoader) isAncestor() bool { return uint64(l.partition.id) != l.members[0].Partition }

// split replaces an ancestor's loader, which has replayed its records, by those of its children that have members.
func (l *copyLoader) split() (children []*copyLoader) {
	p, s := l.partition, l.partition.set
	childIDs := p.id.Children()
	var stores [2]*kv.Store
	stores[0], stores[1] = p.store.Split(s.layout.Range(childIDs[0]), s.layout.Range(childIDs[1]))
	l.trimLog(len(l.members))
	l.logBytes.Add(-int64(p.copy.Log().Bytes()))
	for index, id := range childIDs {
		members := slices.DeleteFunc(slices.Clone(l.members), func(member *wire.CopyState) bool {
			return !id.Covers(routing.Partition(member.Partition))
		})
		if len(members) == 0 {
			continue
		}
		child := s.getLoadedPartition(id)
		child.store, child.copy = stores[index], p.copy.Fork(id, child, child.stopServing)
		child.files, child.logMarks = p.files.inherit(), slices.Clone(p.logMarks)
		loader := &copyLoader{partition: child, members: members, logBytes: l.logBytes, damage: l.damage}
		l.logBytes.Add(int64(child.copy.Log().Bytes()))
		loader.prepareStore()
		loader.trimLog(1)
		children = append(children, loader)
	}
	return children
}

// finish gives a member's copy its stored state, or discards what is damaged.
func (l *copyLoader) finish() error {
	p, s, state := l.partition, l.partition.set, l.members[0]
	p.store.SetReplaying(false)
	p.awaitsHashComparison = true
	promised := ids.Epoch(state.PromisedEpoch)
	switch {
	case l.damage == nil:
		p.copy.RestoreState(replication.State{
			Promised: promised, Records: state.Records, HasCopy: true, IsCurrent: state.IsCurrent,
			IsPartial: state.IsPartial, CopiedIndex: ids.LogIndex(state.CopiedIndex),
			CopySource: ids.Node(state.CopySource), EarlierCopiedIndex: ids.LogIndex(state.EarlierCopiedIndex),
		})
		p.hasHashMismatch, p.comparedHashEpoch = state.HashMismatchEpoch != 0, ids.Epoch(state.HashMismatchEpoch)
	case errors.Is(l.damage, errInvalidEntry):
		s.counters.DamagedCopies++
		s.logger.Warn("discarded the end of a copy's log; the node recovers it from its peers", "partition", p.id, "error", l.damage)
		return p.keepAppliedEntries(replication.State{
			Promised: promised, Records: state.Records, HasCopy: true, IsPartial: true, CopiedIndex: ids.LogIndex(state.CopiedIndex),
		})
	default:
		s.counters.DamagedCopies++
		s.logger.Warn("discarded copy; the node recovers it from its peers", "partition", p.id, "error", l.damage)
		p.store.Close()
		p.resetCopy(replication.State{Promised: promised, Records: state.Records})
	}
	return nil
}

// keepAppliedEntries replaces the copy's files by a snapshot of its store, so that no later start meets the invalid entry.
// It discards no more than that, since every member can have the same entry. It blocks.
func (p *partition) keepAppliedEntries(state replication.State) error {
	s := p.set
	file := snapshotFile{
		name:     fmt.Sprintf("%s%d-0-%d", snapshotPrefix, p.id, s.log.End()),
		position: p.copy.Log().GetPosition(p.store.AppliedIndex()),
	}
	writer, err := snapshot.Create(s.config.FS, file.name)
	var chunk []byte
	cursor := p.store.NewCursor()
	cursor.SkipHistory()
	for err == nil && !cursor.IsClosed() {
		chunk, _ = cursor.Next(chunk, s.tuning.ChunkBytes, 0)
		file.byteCount += int64(len(chunk))
		err = writer.WriteChunks(chunk)
	}
	if err == nil {
		err = writer.Commit()
	}
	if err != nil {
		return fmt.Errorf("save the valid part of partition %d: %w", p.id, err)
	}
	p.copy = replication.NewCopy(&p.shard.replication, p, p.stopServing, p.id, state, file.position)
	p.files, p.logMarks = partitionFiles{snapshot: file, replayOffset: s.log.End(), pinnedOffset: unpinned}, nil
	return nil
}

// runLoaders runs step on all loaders of undamaged copies, several at once.
func (s *partitionSet) runLoaders(loaders []*copyLoader, step func(*copyLoader) error) error {
	var group errgroup.Group
	group.SetLimit(s.tuning.RecoveryWorkerCount)
	for _, loader := range loaders {
		if loader.damage == nil {
			group.Go(func() error { return loader.run(step) })
		}
	}
	return group.Wait()
}

// run returns the errors of step that are no damage.
func (l *copyLoader) run(step func(*copyLoader) error) error {
	err := step(l)
	if errors.Is(err, errDamagedCopy) || errors.Is(err, errInvalidEntry) {
		l.damage, l.records, err = err, nil, nil
	}
	return err
}

// loadBase makes the copy that of its snapshot, if it has one.
func (l *copyLoader) loadBase() error {
	p, state := l.partition, l.members[0]
	p.files.snapshot = snapshotFile{name: strings.Clone(state.SnapshotName), position: replication.DecodePosition(state.SnapshotPosition)}
	p.files.replayOffset = wal.Offset(state.ReplayOffset)
	if state.SnapshotName != "" {
		if err := l.installSnapshot(); err != nil {
			return fmt.Errorf("snapshot %q: %w", state.SnapshotName, err)
		}
	}
	p.copy = replication.NewCopy(&p.shard.replication, p, p.stopServing, p.id, replication.State{HasCopy: true}, p.files.snapshot.position)
	l.prepareStore()
	return nil
}

func (l *copyLoader) prepareStore() {
	p := l.partition
	p.store.KeepOnly(l.getMemberRanges())
	p.store.SetReplaying(true)
	p.store.SetHistoryLimit(l.getShare(p.set.tuning.HistoryBytes))
}

// getMemberRanges returns the members' ranges in ascending order. An ancestor's files also hold those that have left the node.
func (l *copyLoader) getMemberRanges() (ranges []routing.Range) {
	for _, member := range l.members {
		ranges = append(ranges, l.partition.set.layout.Range(routing.Partition(member.Partition)))
	}
	slices.SortFunc(ranges, func(a, b routing.Range) int { return cmp.Compare(a.First, b.First) })
	return ranges
}

// getShare returns the members' part of a budget of the node.
func (l *copyLoader) getShare(budgetBytes int) int {
	return budgetBytes / l.partition.set.countPartitions() * len(l.members)
}
