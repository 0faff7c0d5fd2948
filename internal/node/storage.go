package node

import (
	"math"
	"slices"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

// unpinned is the pinnedOffset of a copy that needs no record of the log.
const unpinned = wal.Offset(math.MaxUint64)

// snapshotFile describes a durable snapshot. The zero value is the empty state before the first entry.
type snapshotFile struct {
	name      string
	position  replication.Position
	byteCount int64
	// isInherited is set if the file is an ancestor's, so that other copies may refer to it too.
	isInherited bool
}

// partitionFiles locates a copy on disk: a snapshot, and the log records from replayOffset on.
type partitionFiles struct {
	snapshot     snapshotFile
	replayOffset wal.Offset
	// pinnedOffset is the offset of the copy's first record from replayOffset on.
	pinnedOffset wal.Offset
}

// inherit returns the files of a child of the copy.
func (f partitionFiles) inherit() partitionFiles {
	f.snapshot.isInherited = true
	return f
}

// AwaitDurable implements replication.Storage.
func (p *partition) AwaitDurable() (offset uint64, isDurable bool) {
	log := p.shard.log
	end, durable := log.End(), log.Durable()
	if end > durable {
		log.runWhenDurable(p.onDurable)
	}
	return uint64(end), end <= durable
}

func (p *partition) handleDurable() {
	if !p.isRetired {
		p.copy.HandleDurable(uint64(p.shard.log.Durable()))
		p.markDirty()
	}
}

// WriteEntries implements replication.Storage.
func (p *partition) WriteEntries(entries *wire.Append) {
	s := p.shard
	s.record.Entries = entries
	offset := s.log.Append(&s.record)
	p.files.pinnedOffset = min(p.files.pinnedOffset, offset)
	if save := s.getSave(); save != nil && save.partition == p {
		save.files.pinnedOffset = min(save.files.pinnedOffset, offset)
	}
	p.markRecord(ids.LogIndex(entries.PreviousIndex), offset)
	entries.Entries = nil
}

// WriteState implements replication.Storage.
func (p *partition) WriteState() { p.shard.writeStates(p) }

// writeStates logs the states of partitions in one record. Their entries must have been logged.
func (s *shard) writeStates(partitions ...*partition) {
	s.log.Append(&wire.LogRecord{Copies: encodeStates(partitions)})
}

// prepareCheckpoint logs the entries of every copy, and returns the states that a checkpoint must hold.
func (s *partitionSet) prepareCheckpoint() []*wire.CopyState {
	for _, p := range s.partitionList {
		p.copy.WriteEntries()
	}
	return encodeStates(s.partitionList)
}

func encodeStates(partitions []*partition) (states []*wire.CopyState) {
	for _, p := range partitions {
		state, file := p.copy.GetState(), p.files.snapshot
		states = append(states, &wire.CopyState{
			Partition: uint64(p.id), PromisedEpoch: uint64(state.Promised), Records: state.Records,
			HasCopy: state.HasCopy, IsCurrent: state.IsCurrent, IsPartial: state.IsPartial, CopiedIndex: uint64(state.CopiedIndex),
			CopySource: uint32(state.CopySource), EarlierCopiedIndex: uint64(state.EarlierCopiedIndex),
			SnapshotName: file.name, SnapshotPosition: file.position.Encode(),
			ReplayOffset: uint64(p.files.replayOffset), HashMismatchEpoch: uint64(p.getHashMismatchEpoch()),
		})
	}
	return states
}

// replaceStore discards the copy's data in favor of store, or of an empty one if store is nil.
// resetLog must reset the log to the position of file, and log the copy's state.
func (p *partition) replaceStore(store *kv.Store, file snapshotFile, resetLog func()) {
	if store == nil {
		store = kv.New(p.hashes)
	}
	p.store.Close()
	p.store, p.expectedHashIndex, p.hasHashMismatch, p.matchedHashAt = store, 0, false, replication.Position{}
	p.awaitsHashComparison = false
	p.setHistoryLimit()
	p.setFiles(partitionFiles{snapshot: file, replayOffset: p.shard.log.End(), pinnedOffset: unpinned}, resetLog)
}

// setFiles makes the copy refer to files, calls writeState, and removes the previous snapshot once that is durable.
func (p *partition) setFiles(files partitionFiles, writeState func()) {
	previous := p.files.snapshot.name
	p.files = files
	writeState()
	if previous != "" && !p.set.isSnapshotUsed(previous) {
		p.set.removeSnapshotLater(previous)
	}
}

func (s *partitionSet) removeSnapshotLater(name string) {
	s.snapshots.removalCount++
	s.log.nodeWriter.runWhenDurable(func() { s.removeSnapshot(name) })
}

func (s *partitionSet) removeSnapshot(name string) {
	s.host.SubmitJob(host.QueueFiles, func() error { return vfs.RemoveGradually(s.config.FS, name) }, func(err error) {
		s.snapshots.removalCount--
		if err != nil {
			s.logger.Warn("cannot remove snapshot; the next start tries again", "file", name, "error", err)
		}
	})
}

// findOrphans records which of the snapshot files in names no copy refers to.
func (s *partitionSet) findOrphans(names []string) {
	s.snapshots.orphans = slices.DeleteFunc(names, s.isSnapshotUsed)
}

func (s *partitionSet) isSnapshotUsed(name string) bool {
	return slices.ContainsFunc(s.partitionList, func(p *partition) bool { return p.files.snapshot.name == name })
}

// removeOrphans removes the files of findOrphans. The caller has just appended a checkpoint that names none of them.
func (s *partitionSet) removeOrphans() {
	for _, name := range s.snapshots.orphans {
		s.removeSnapshotLater(name)
	}
	s.snapshots.orphans = nil
}

// storageUsage is what the node's copies occupy.
type storageUsage struct {
	liveBytes, recordMemoryBytes, memoryBytes, snapshotBytes int64
	largestLiveBytes                                         int64
	keyedOutcomes                                            kv.KeyedOutcomeSizes
	// contentBytes estimates all snapshots that the copies would save now, and largestSnapshotBytes the largest one.
	contentBytes, largestSnapshotBytes int64
	// uncommittedBytes is that of the served partitions.
	uncommittedBytes int64
	// pinnedOffset is the offset of the first log record that a copy needs, or else the log's end.
	pinnedOffset wal.Offset
}

func (s *partitionSet) measureStorage() storageUsage {
	usage, inheritedNames := storageUsage{pinnedOffset: s.log.End()}, map[string]bool{}
	for _, p := range s.partitionList {
		store := p.store
		usage.liveBytes += store.LiveBytes()
		usage.largestLiveBytes = max(usage.largestLiveBytes, store.LiveBytes())
		contentBytes := store.LiveBytes()
		for _, detailBytes := range store.GetDetailSizes() {
			contentBytes += int64(detailBytes)
		}
		usage.contentBytes += contentBytes
		usage.largestSnapshotBytes = max(usage.largestSnapshotBytes, contentBytes, p.files.snapshot.byteCount)
		usage.recordMemoryBytes += store.RecordMemoryBytes()
		usage.keyedOutcomes = usage.keyedOutcomes.Add(store.GetKeyedOutcomeSizes())
		usage.memoryBytes += store.MemoryBytes()
		if p.serving != nil {
			usage.uncommittedBytes += int64(p.copy.GetUncommittedBytes())
		}
		if file := p.files.snapshot; !file.isInherited {
			usage.snapshotBytes += file.byteCount
		} else if !inheritedNames[file.name] {
			usage.snapshotBytes, inheritedNames[file.name] = usage.snapshotBytes+file.byteCount, true
		}
		usage.pinnedOffset = min(usage.pinnedOffset, p.files.pinnedOffset)
	}
	return usage
}
