// Package wal is a write-ahead log with group commit into pre-written, recycled segments.
// docs/internals/storage.md describes the format and the recovery.
package wal

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

const (
	// DefaultSegmentBytes is the default of Options.SegmentBytes.
	DefaultSegmentBytes = 32 << 20
	// MaxRecordBytes bounds the encoded size of a record.
	MaxRecordBytes = 1 << 30
	// spaceRetryInterval is the time between two attempts to write a frame that does not fit.
	spaceRetryInterval = 100 * time.Millisecond
)

// ErrNewerFormat reports a log that only a later release can read.
var ErrNewerFormat = errors.New("log has a newer format")

// Offset counts the bytes of all records ever appended, with their length prefixes but without frame headers or padding.
type Offset uint64

// Options configures a Log.
type Options struct {
	// SegmentBytes is the size that segments grow to, by doubling. 0 means DefaultSegmentBytes.
	SegmentBytes int64
	// Nonce is a random number, above which the sequences continue. A recycled segment keeps its old records, so a client
	// that knew its sequence could store a value that passes for a frame.
	Nonce uint64
	// OnFailure is called once, like a done callback of SubmitJob, if a disk operation fails. Durable never advances afterwards.
	OnFailure func(error)
	// OnDamage, if set, is called before recovery destroys the evidence of damage. Its error ends the recovery.
	OnDamage func() error
	// OnNoSpace, if set, is called in place of OnFailure if a spare segment or a frame does not fit. Each later write tries
	// the spare again. The frame stays in flight, and a Flush repeats it after each spaceRetryInterval.
	OnNoSpace func(error)
	// FreeSpace, if set, is called on the writing thread if a frame does not fit. Unless it fails, the frame is written once more.
	FreeSpace func() error
	// ReadOnlyBelowFormat makes recovery change no file of a log whose last frame has a lower format version.
	// The first write then does that work, and blocks for it.
	ReadOnlyBelowFormat uint32
}

// Record is a recovered record.
type Record struct {
	// Offset is the log's End before the record was appended.
	Offset Offset
	Data   []byte
}

// Log is a write-ahead log. Its methods are called like those of a host.Process.
type Log struct {
	options  Options
	segments segmentSet
	// pending collects records while inFlight is written.
	pending, inFlight frameBuffer
	end, durable      Offset
	damage            string
	failure           error
	raisedFormat      uint32
	writtenBytes      int64
	// prepareFiles is the part of the recovery that changes files, or nil once that is done.
	prepareFiles func() error

	isWriting      bool
	writeStartedAt time.Duration
	// retryAt is 0 unless the write in flight waits for space.
	retryAt time.Duration
	// lastChecksum is the checksum of the last frame. Only the write in flight accesses it.
	lastChecksum uint32
	write        frameWrite
	// The methods of each write are bound once. A write would otherwise be most of a busy node's garbage.
	runWrite               func() error
	onWritten, onJobResult func(error)
}

// frameWrite describes the write of Log.inFlight.
type frameWrite struct {
	header   frameHeader
	data     []byte
	position int64
	// fullFile, if not nil, is the previous segment's file, which the write closes.
	file, fullFile vfs.File

	// The remaining fields are set by Flush.
	host          host.Host
	onDurable     func()
	end           Offset
	releasedCount int
}

// Append buffers message as a record, and returns End.
func (l *Log) Append(message host.Message) Offset {
	size := message.SizeVT()
	if size > MaxRecordBytes {
		panic(fmt.Sprintf("log record of %d bytes exceeds the limit of %d bytes", size, MaxRecordBytes))
	}
	if _, err := message.MarshalToSizedBufferVT(l.pending.addRecord(size)); err != nil {
		panic(fmt.Sprintf("encode log record of %d bytes: %v", size, err))
	}
	l.end += Offset(recordHeaderBytes + size)
	return l.end
}

// RaiseFormat gives later frames at least the format version, so that a release that cannot interpret their records
// rejects the log before it replays any.
func (l *Log) RaiseFormat(version uint32) {
	l.raisedFormat = max(l.raisedFormat, min(version, formatVersion))
}

// Start returns the offset of the first retained record.
func (l *Log) Start() Offset {
	return l.segments.retained[0].start
}

// End returns the offset that the next record gets.
func (l *Log) End() Offset {
	return l.end
}

// Durable returns the offset below which all records are durable.
func (l *Log) Durable() Offset {
	return l.durable
}

// PendingBytes returns the size of the records that are not yet durable.
func (l *Log) PendingBytes() int {
	return int(l.end - l.durable)
}

// WriteStartedAt returns the time at which the latest write started, and whether it is still in flight.
func (l *Log) WriteStartedAt() (time.Duration, bool) {
	return l.writeStartedAt, l.isWriting
}

// DiskBytes returns the bytes written to the retained segments. Because of padding it can be many times End - Start.
// It falls as soon as Release frees a segment, and excludes the pre-written space, which is bounded.
func (l *Log) DiskBytes() int64 {
	return l.segments.usedBytes
}

// WrittenBytes returns the size of all frames since Open, with their padding.
func (l *Log) WrittenBytes() int64 { return l.writtenBytes }

// SpareBytes returns the size of the segments that wait for use.
func (l *Log) SpareBytes() (byteCount int64) {
	for _, spare := range l.segments.spares {
		byteCount += spare.fileBytes
	}
	return byteCount
}

// AllocatedEnd returns the End up to which the next frame fits into a segment, apart from its header and padding.
func (l *Log) AllocatedEnd() Offset {
	current := l.segments.getCurrent()
	freeBytes := current.fileBytes - current.usedBytes
	if spares := l.segments.spares; len(spares) > 0 {
		freeBytes = max(freeBytes, spares[0].fileBytes)
	}
	return l.end - Offset(l.pending.getPayloadBytes()) + Offset(freeBytes)
}

// SetSpaceLow keeps new segments small while isLow is set, so that they leave room for snapshots. That includes one
// which is being prepared. The log sets it itself before it calls Options.FreeSpace.
func (l *Log) SetSpaceLow(isLow bool) { l.segments.isSpaceLow.Store(isLow) }

// RemoveSpare deletes one of the segments that wait for use, unless it is the last.
func (l *Log) RemoveSpare(h host.Host) {
	s := &l.segments
	if last := len(s.spares) - 1; last > 0 {
		spare := s.spares[last]
		s.spares = s.spares[:last]
		h.SubmitJob(host.QueueFiles, func() error {
			return errors.Join(spare.file.Close(), vfs.RemoveGradually(s.fs, formatSegmentName(spare.sequence)))
		}, l.handleFileResult)
	}
}

// OldestSegmentEnd returns the lowest offset for which Release frees a segment, and false if there is only one segment.
func (l *Log) OldestSegmentEnd() (Offset, bool) {
	if len(l.segments.retained) == 1 {
		return 0, false
	}
	return l.segments.retained[1].start, true
}

// Damage describes the records that Open discarded. It is empty if the log was intact up to its last write.
func (l *Log) Damage() string {
	return l.damage
}

// Release declares that the records below before are no longer needed. The caller has made their replacement durable.
// The segments that hold only such records are recycled after the next Flush, which records the new Start.
func (l *Log) Release(before Offset) {
	l.segments.release(min(before, l.durable))
}

// Flush starts a write of all buffered records on host.QueueLog, unless one is in flight.
// When the write is durable, it advances Durable and calls onDurable.
func (l *Log) Flush(h host.Host, onDurable func()) {
	if l.retryAt != 0 && h.Now() >= l.retryAt && l.failure == nil {
		l.retryAt = 0
		h.SubmitJob(host.QueueLog, l.writeData, l.onWritten)
	}
	if l.isWriting || l.failure != nil || (l.end == l.durable && len(l.segments.released) == 0) {
		return
	}
	if l.recordFailure(l.finishRecovery()); l.failure != nil {
		return
	}
	l.isWriting, l.writeStartedAt = true, h.Now()
	if l.runWrite == nil {
		l.runWrite, l.onWritten, l.onJobResult = l.writeFrame, l.finishWrite, l.handleFileResult
	}
	l.beginWrite()
	w := &l.write
	w.host, w.onDurable, w.end, w.releasedCount = h, onDurable, l.end, len(l.segments.released)
	h.SubmitJob(host.QueueLog, l.runWrite, l.onWritten)
}

func (l *Log) finishWrite(err error) {
	if l.options.OnNoSpace != nil && vfs.IsNoSpace(err) {
		l.retryAt = l.write.host.Now() + spaceRetryInterval
		l.options.OnNoSpace(err)
		return
	}
	l.isWriting = false
	l.recordFailure(err)
	if l.failure == nil {
		l.durable = l.write.end
		l.segments.maintain(l.write.host, l.write.releasedCount, l.onJobResult)
		l.write.onDurable()
	}
}

// SyncNow blocks until all records are durable. It must not be called while a Flush is in flight.
// It returns a failure instead of passing it to OnFailure.
func (l *Log) SyncNow() error {
	if l.isWriting {
		panic(fmt.Sprintf("SyncNow during a write: durable offset %d, end %d", l.durable, l.end))
	}
	if l.failure != nil || l.end == l.durable {
		return l.failure
	}
	if l.failure = l.finishRecovery(); l.failure != nil {
		return l.failure
	}
	l.beginWrite()
	l.failure = l.writeFrame()
	if l.failure == nil {
		l.durable = l.end
	}
	return l.failure
}

// beginWrite assigns the pending records their position on disk.
func (l *Log) beginWrite() {
	l.pending, l.inFlight = l.inFlight, l.pending
	l.pending.reset()
	data := l.inFlight.padFrame()
	l.writtenBytes += int64(len(data))
	target, position, fullFile := l.segments.allocate(l.durable, int64(len(data)))
	header := frameHeader{
		version:      max(l.raisedFormat, firstFormatVersion),
		payloadBytes: uint64(l.inFlight.getPayloadBytes()),
		sequence:     target.sequence,
		offset:       l.durable,
		start:        l.Start(),
	}
	l.write = frameWrite{header: header, data: data, position: position, file: target.file, fullFile: fullFile}
}

// writeFrame performs the write that beginWrite has prepared. It blocks.
func (l *Log) writeFrame() error {
	w := &l.write
	w.header.previousChecksum = l.lastChecksum
	l.lastChecksum = w.header.encode(w.data)
	return l.writeData()
}

// writeData can be repeated after an ENOSPC: the frame shares no sector, and the file has no other unsynced data,
// so a write replaces all that the failure left. It blocks.
func (l *Log) writeData() error {
	w := &l.write
	_, err := w.file.WriteAt(w.data, w.position)
	if vfs.IsNoSpace(err) && l.options.FreeSpace != nil && l.freeSpace() == nil {
		_, err = w.file.WriteAt(w.data, w.position)
	}
	if w.fullFile != nil {
		err, w.fullFile = errors.Join(err, w.fullFile.Close()), nil
	}
	if err != nil {
		return fmt.Errorf("write log at offset %d: %w", w.header.offset, err)
	}
	return nil
}

func (l *Log) freeSpace() error {
	l.SetSpaceLow(true)
	return l.options.FreeSpace()
}

// handleFileResult takes the result of a job that prepares or removes a segment, and so touches no record.
func (l *Log) handleFileResult(err error) {
	if l.options.OnNoSpace != nil && vfs.IsNoSpace(err) {
		l.options.OnNoSpace(err)
	} else {
		l.recordFailure(err)
	}
}

func (l *Log) recordFailure(err error) {
	if err == nil || l.failure != nil {
		return
	}
	l.failure = err
	if l.options.OnFailure != nil {
		l.options.OnFailure(err)
	}
}

// Close closes the log's files without writing buffered records. No disk job of the log may be running.
func (l *Log) Close() error {
	return l.segments.closeFiles()
}
