package node

import (
	"fmt"
	"runtime"
	"runtime/metrics"
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/storage/wal"
	"github.com/epochkv/epochkv/internal/wire"
)

type entriesRecord struct {
	offset  wal.Offset
	entries wire.Append
}

const (
	// maxDecodedRecordCount bounds the entriesRecords in memory, which for small entries are larger than their segment.
	maxDecodedRecordCount = 32 << 10
	// replayBatchBytes is the size from which a batch takes no further record. Its garbage is a few times as much.
	replayBatchBytes = 2 << 20
	// replayLogDivisor gives the part of Tuning.LogMemoryBytes that replay keeps in memory, beside the segments that it reads.
	replayLogDivisor = 16
)

// loaderIndex finds the loaders that a record concerns.
type loaderIndex struct {
	loaders []*copyLoader
	// receivers holds each loader under its partition and that one's ancestors.
	receivers map[routing.Partition][]*copyLoader
	// ancestors holds the loaders for which isAncestor holds, under their partitions.
	ancestors map[routing.Partition][]*copyLoader
}

func newLoaderIndex(loaders []*copyLoader) loaderIndex {
	index := loaderIndex{loaders, map[routing.Partition][]*copyLoader{}, map[routing.Partition][]*copyLoader{}}
	for _, loader := range loaders {
		id := loader.partition.id
		if loader.isAncestor() {
			index.ancestors[id] = append(index.ancestors[id], loader)
		}
		for ; id != 0; id = id.Parent() {
			index.receivers[id] = append(index.receivers[id], loader)
		}
	}
	return index
}

// splitAncestors splits the loaders of the ancestors of id, which has a record at offset.
func (x *loaderIndex) splitAncestors(id routing.Partition, offset wal.Offset) error {
	for ancestor := id.Parent(); ancestor != 0 && len(x.ancestors) > 0; ancestor = ancestor.Parent() {
		for _, loader := range x.ancestors[ancestor] {
			if offset < loader.partition.files.replayOffset {
				continue
			}
			if err := loader.run((*copyLoader).replayRecords); err != nil {
				return err
			}
			others := slices.DeleteFunc(x.loaders, func(other *copyLoader) bool { return other == loader })
			*x = newLoaderIndex(append(others, loader.split()...))
			return x.splitAncestors(id, offset)
		}
	}
	return nil
}

// replayLog passes each loader the log records of its partition and of that partition's ancestors, one segment at a time.
// It returns the loaders that remain after the splits.
func (s *partitionSet) replayLog(loaders []*copyLoader, recovery *wal.Recovery) ([]*copyLoader, error) {
	firstOffset := recovery.Log.End()
	for _, loader := range loaders {
		firstOffset = min(firstOffset, loader.partition.files.replayOffset)
	}
	current := newLoaderIndex(loaders)
	var decoded []entriesRecord
	replayBatch := func(records []wal.Record) error {
		decoded = slices.Grow(decoded[:0], len(records))[:len(records)]
		clear(decoded)
		for index, encoded := range records {
			record := &decoded[index]
			record.offset = encoded.Offset
			if err := decodeRecord(encoded, &wire.LogRecord{Entries: &record.entries}); err != nil {
				return err
			}
			id := routing.Partition(record.entries.Partition)
			if err := current.splitAncestors(id, record.offset); err != nil {
				return err
			}
			for _, loader := range current.receivers[id] {
				if loader.damage == nil && record.offset >= loader.partition.files.replayOffset {
					loader.records = append(loader.records, record)
				}
			}
		}
		return s.runLoaders(current.loaders, (*copyLoader).replayRecords)
	}
	err := recovery.Replay(firstOffset, func(records []wal.Record) error {
		for first, index := 0, 1; index <= len(records); index++ {
			if index < len(records) && index-first < maxDecodedRecordCount && records[index].Offset-records[first].Offset < replayBatchBytes {
				continue
			}
			if first > 0 {
				collectExcessGarbage()
			}
			if err := replayBatch(records[first:index]); err != nil {
				return err
			}
			first = index
		}
		return nil
	})
	return current.loaders, err
}

// collectExcessGarbage runs a collection if the heap exceeds its goal. Replay allocates faster than a concurrent collection
// ends, and that one counts the new garbage as live, which raises the next goal.
func collectExcessGarbage() {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	if samples[0].Value.Uint64() > samples[1].Value.Uint64() {
		runtime.GC()
	}
}

// replayRecords consumes l.records. It applies their entries in batches, whose cache misses overlap.
func (l *copyLoader) replayRecords() error {
	p := l.partition
	countedBytes := p.copy.Log().Bytes()
	for index, record := range l.records {
		p.files.pinnedOffset = min(p.files.pinnedOffset, record.offset)
		p.markRecord(ids.LogIndex(record.entries.PreviousIndex), record.offset)
		if err := p.copy.Replay(&record.entries); err != nil {
			return fmt.Errorf("log record at offset %d: %w: %w", record.offset, err, errDamagedCopy)
		}
		if !p.isReplayBatchFull() && index < len(l.records)-1 {
			continue
		}
		if err := l.applier.applyEntries(p.store, p.copy.Log(), 0, p.copy.CommitIndex(), 0); err != nil {
			return fmt.Errorf("%w: %w", errInvalidEntry, err)
		}
		p.copy.ReleaseLog(p.store.AppliedIndex())
		l.logBytes.Add(int64(p.copy.Log().Bytes() - countedBytes))
		l.trimLog(1)
		countedBytes = p.copy.Log().Bytes()
	}
	l.records = l.records[:0]
	p.copy.CompactBuffers()
	return nil
}

// trimLog keeps copyCount copies of the log within replay's budget. The entries that a running node would have in memory
// stay available to followers in the archive.
func (l *copyLoader) trimLog(copyCount int) {
	p, runningLimit := l.partition, l.partition.set.tuning.LogMemoryBytes
	limit := runningLimit / replayLogDivisor
	log, shareBytes := p.copy.Log(), l.getShare(limit)/copyCount
	for int(l.logBytes.Load())+(copyCount-1)*log.Bytes() > limit && log.Bytes() > shareBytes && log.Base().Index < p.store.AppliedIndex() {
		byteCount := log.Bytes()
		p.copy.TrimLog(p.store.AppliedIndex(), p.getMaxArchiveBytes()+runningLimit)
		l.logBytes.Add(int64(log.Bytes() - byteCount))
	}
}

func (p *partition) isReplayBatchFull() bool {
	applied, committed := p.store.AppliedIndex(), p.copy.CommitIndex()
	return committed >= applied+maxPrefetchCount/2 || p.copy.Log().CountBytes(applied, committed) >= maxUnappliedBytes
}
