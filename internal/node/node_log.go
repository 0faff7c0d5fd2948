package node

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/wal"
)

// nodeLog is the write-ahead log that all copies share, with the restart marker that follows it. It is a host.Strand,
// so that one write can follow another while shards run. Records are appended through a logWriter.
type nodeLog struct {
	// Log is nil until recovery has opened it. Shards must not use it.
	*wal.Log
	*environment
	// writers starts with nodeWriter, which is for Node's calls.
	writers    []*logWriter
	nodeWriter *logWriter
	// onDurable is handleDurable, bound once.
	onDurable func()
	// provenIncarnation is the incarnation whose every reported write the recovered log holds, or 0.
	provenIncarnation uint64
	// loggedIncarnation is the last incarnation in the recovered log, or 0.
	loggedIncarnation uint64
	// hasLostRecords is set if records that were durable are known to be missing from the recovered log,
	// until the file damageFileName is removed.
	hasLostRecords, isRemovingDamageFile bool
	// isReleasing is set while a checkpoint that frees segments is not yet durable.
	isReleasing bool

	// These offsets repeat those of Log for the writers. markedOffset is the durable offset in the marker.
	startOffset, markedOffset, endOffset atomic.Uint64
	// allocatedOffset repeats AllocatedEnd.
	allocatedOffset atomic.Uint64
	// writtenBytes repeats WrittenBytes.
	writtenBytes atomic.Int64
	speed        logSpeed

	// mutex guards isWriteRequested, and the records that Log has buffered.
	mutex            sync.Mutex
	isWriteRequested bool
}

// open takes over a recovered log.
func (l *nodeLog) open(log *wal.Log) {
	l.Log, l.onDurable = log, l.handleDurable
	l.startOffset.Store(uint64(log.Start()))
	l.markedOffset.Store(uint64(log.Durable()))
	l.endOffset.Store(uint64(log.End()))
	l.allocatedOffset.Store(uint64(log.AllocatedEnd()))
}

// isProvenCurrent reports whether the disk holds all that the node's previous incarnation reported.
func (l *nodeLog) isProvenCurrent(previousIncarnation uint64) bool {
	return l.provenIncarnation != 0 && l.provenIncarnation == previousIncarnation
}

// appendRecord buffers record, and returns its offset. It is safe for concurrent use.
func (l *nodeLog) appendRecord(record host.Message) wal.Offset {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	offset := l.End()
	l.endOffset.Store(uint64(l.Append(record)))
	if !l.isWriteRequested {
		l.isWriteRequested = true
		l.host.RequestFlush()
	}
	return offset
}

// Flush implements host.Strand. It submits the records of all shards as one write, unless a write is in flight.
func (l *nodeLog) Flush() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_, isWriting := l.WriteStartedAt()
	l.isWriteRequested = l.isWriteRequested && isWriting
	l.RaiseFormat(uint32(l.clusterVersion))
	l.Log.Flush(l.host, l.onDurable)
	l.writtenBytes.Store(l.WrittenBytes())
	l.allocatedOffset.Store(uint64(l.AllocatedEnd()))
}

func (l *nodeLog) handleDurable() {
	writtenBytes := int(uint64(l.Durable()) - l.markedOffset.Load())
	if l.hasLostRecords {
		if writtenBytes > 0 {
			l.removeDamageFile()
		}
		return
	}
	startedAt, _ := l.WriteStartedAt()
	l.counters.LogWriteLatency.Add(l.host.Now() - startedAt)
	l.speed.addWrite(writtenBytes, l.host.Now()-startedAt, 2*l.tuning.AppendBytes/minWindowDivisor)
	l.publishDurableOffset()
}

// publishDurableOffset updates the marker before any writer can acknowledge the write.
func (l *nodeLog) publishDurableOffset() {
	durable := l.Durable()
	l.config.Marker.Store(restartmarker.Value{Incarnation: uint64(l.incarnation), Offset: uint64(durable)})
	l.markedOffset.Store(uint64(durable))
	l.counters.LogSyncs++
	for _, writer := range l.writers {
		writer.requestFlushIfDurable()
	}
}

// handleFailure stops the node: after a failed write or fsync, the content of the log is unknown.
func (l *nodeLog) handleFailure(err error) {
	l.config.Marker.Delete()
	if l.canUseReserve(err) {
		err = errors.Join(err, truncateReserve(l.config.FS))
	}
	l.stop(fmt.Errorf("write-ahead log failed: %w", err))
}

// releaseWhenDurable frees the segments before offset. The caller has just appended a checkpoint that replaces
// their state records.
func (l *nodeLog) releaseWhenDurable(offset wal.Offset) {
	l.isReleasing = true
	l.nodeWriter.runWhenDurable(func() {
		l.isReleasing = false
		l.Release(offset)
		l.startOffset.Store(uint64(l.Start()))
		l.host.RequestFlush()
	})
}
