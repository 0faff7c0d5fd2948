package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/storage/wal"
)

// saveBytesPerLogByte paces snapshots, which at full speed would take the node's time from requests in bursts.
// The log is at least as large as the data when they start, so it grows by at most half before they are done.
const saveBytesPerLogByte = 2

// snapshotSet is the state of a node's local snapshot files.
type snapshotSet struct {
	// save is the snapshot that is being saved, or nil.
	save         *snapshotSave
	saveFailedAt time.Duration
	// fileCount numbers the files of this incarnation.
	fileCount uint64
	// orphans are the files that no recovered copy refers to.
	orphans []string
	// removalCount is the number of replaced files that still take space.
	removalCount int
	jobs         jobMonitor
}

// snapshotSave is a snapshot on its way to the local disk, after which the copy needs no earlier log record.
type snapshotSave struct {
	partition *partition
	cursor    *kv.Cursor
	writer    *snapshotWriter
	// files replaces the partition's when the snapshot is durable.
	files partitionFiles
	chunk []byte
	// usesReserve is set if the reserve has shrunk to make room for the snapshot.
	usesReserve bool
	// The next chunk is due when no write is in flight, and either the log has written dueLogBytes or dueAt has passed.
	isWriting   bool
	dueLogBytes int64
	dueAt       time.Duration
}

// unpinOffset saves a snapshot of a copy that pins the log at offset, unless a save is in progress or has just failed.
func (s *partitionSet) unpinOffset(now time.Duration, offset wal.Offset) {
	if s.snapshots.save == nil && now-s.snapshots.saveFailedAt >= housekeepingInterval {
		index := slices.IndexFunc(s.partitionList, func(p *partition) bool { return p.files.pinnedOffset == offset })
		if p := s.partitionList[index]; !p.store.IsSplitting() {
			// The entries after the snapshot are logged again.
			p.applyCommitted(now)
			p.markDirty()
			p.startSave()
		}
	}
}

func (p *partition) startSave() {
	s := p.set
	index := p.store.AppliedIndex()
	p.copy.WriteEntries()
	s.snapshots.save = &snapshotSave{
		partition: p, cursor: p.store.NewCursor(),
		writer: p.newSnapshotWriter(p.shard.environment, p.copy.Log().GetPosition(index), host.QueueFiles),
		files:  partitionFiles{replayOffset: s.log.End(), pinnedOffset: unpinned}, dueLogBytes: s.log.writtenBytes.Load(),
		// A chunk exceeds ChunkBytes by its last record.
		chunk:       make([]byte, 0, s.tuning.ChunkBytes*9/8),
		usesReserve: s.node.shrinkReserve(p.store.LiveBytes()),
	}
	p.copy.RewriteEntries(index)
}

// getSave returns the snapshot that is being saved if it is of one of the shard's partitions, and otherwise nil.
func (s *shard) getSave() *snapshotSave {
	if save := s.node.partitions.snapshots.save; save != nil && save.partition.shard == s {
		return save
	}
	return nil
}

// writeDueChunk continues the snapshot in its shard, unless its pace forbids that.
func (save *snapshotSave) writeDueChunk(now time.Duration) {
	p, s := save.partition, save.partition.shard
	logBytes, isPaced := s.node.log.writtenBytes.Load(), s.node.resources.disk.pressure == pressureNone
	if save.isWriting || isPaced && logBytes < save.dueLogBytes && now < save.dueAt {
		return
	}
	if !isPaced || s.node.resources.disk.isQuotaTight {
		// The reserve has no room for the history, and writes may be waiting for this snapshot.
		save.cursor.SkipHistory()
	}
	var isLast bool
	save.chunk, isLast = save.cursor.Next(save.chunk[:0], s.tuning.ChunkBytes, p.clock.read(now))
	save.isWriting, save.dueAt = true, now+s.background.Stretch(host.TickInterval)
	if !p.checkCursor(s.environment, save.cursor) {
		return
	}
	save.dueLogBytes = min(save.dueLogBytes, logBytes) + int64(len(save.chunk)/saveBytesPerLogByte)
	save.writer.writeChunks([][]byte{save.chunk}, isLast, func([]byte) error { return nil }, func(err error) {
		if err != nil || isLast {
			s.postToNode(func() { save.finish(err) })
		} else {
			save.isWriting = false
		}
	})
}

// finish takes the result of the last write.
func (save *snapshotSave) finish(err error) {
	switch s := save.partition.set; {
	case s.snapshots.save != save:
		// It has been aborted since that write.
	case err != nil:
		s.snapshots.saveFailedAt = s.host.Now()
		save.abort()
	default:
		save.complete()
		if s.node.resources.disk.pressure != pressureNone {
			s.node.compactLog(s.host.Now(), s.measureStorage())
		}
	}
}

func (save *snapshotSave) complete() {
	p := save.partition
	p.copy.WriteEntries()
	save.cursor.Close()
	p.set.snapshots.save = nil
	save.files.snapshot = save.writer.file
	p.setFiles(save.files, p.WriteState)
	p.set.counters.SnapshotsSaved++
}

func (save *snapshotSave) abort() {
	save.cursor.Close()
	save.writer.abort()
	save.partition.set.snapshots.save = nil
}

// abortSnapshots ends every snapshot of p that is being saved, sent or received.
func (p *partition) abortSnapshots() {
	if save := p.set.snapshots.save; save != nil && save.partition == p {
		save.abort()
	}
	p.set.sender.EndSends(transferPartition{p})
	p.set.receiver.AbortReceipts(transferPartition{p})
}
