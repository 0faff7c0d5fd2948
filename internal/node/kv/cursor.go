package kv

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/codec"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// The versions of the items' encoding.
const (
	firstSnapshotFormat = 1
	// snapshotFormat adds the retention floor to the header, and the history.
	snapshotFormat = 2
)

// itemKind is the first byte of an item. A chunk is a sequence of whole items, and a snapshot is
// a header, the history, outcomes in version order, records mostly in key order, and a trailer.
type itemKind uint8

const (
	// itemHeader holds the format, the hash range, the index, the version, the eviction point, the jump version
	// and the retention floor.
	itemHeader itemKind = iota + 1
	// itemOutcome holds a version and an outcome.
	itemOutcome
	// itemRecord holds the remaining TTL in nanoseconds, and a record.
	itemRecord
	// itemTrailer holds the sum of the hashes of all outcomes and records.
	itemTrailer
	// itemDatedRecord holds the start time of a lease, and then the fields of itemRecord.
	itemDatedRecord
	// itemHistoryFloor holds the index of an event log and its floor, and drops the log's earlier items. It needs snapshotFormat.
	itemHistoryFloor
	// itemEvent holds the index of an event log, and an event's version, type and record. It needs snapshotFormat.
	itemEvent
	// itemLeaseDelay holds the remaining lease delay in milliseconds. It needs ids.ClusterVersion4.
	itemLeaseDelay
	// itemReserve holds the end of the reserve above a quota. It needs ids.ClusterVersion4.
	itemReserve
	// itemLeaseDelaySuspension is empty, and suspends the lease delay. It needs ids.ClusterVersion4.
	itemLeaseDelaySuspension
	// itemLossVersion holds the version below which an accepted loss has ended the tokens. It needs ids.ClusterVersion5.
	itemLossVersion
)

// maxItemOverheadBytes bounds the size of an item without its record or its outcome's detail.
const maxItemOverheadBytes = 1 + 2*binary.MaxVarintLen64 + 16

// ErrContentHash reports records and outcomes that differ from those that were applied.
var ErrContentHash = errors.New("wrong content hash")

func newContentHashError(actual, expected uint64) error {
	return fmt.Errorf("%w: %016x, expected %016x", ErrContentHash, actual, expected)
}

// Cursor produces a snapshot of a Store as it was when the cursor was created, while the store goes on changing.
// Before the store drops an item that the cursor has yet to reach, the cursor saves a copy.
type Cursor struct {
	store       *Store
	version     ids.Version
	contentHash uint64
	// saved holds the items to emit before any other.
	saved   byteQueue
	history historyCursor
	// outcomePosition is the version up to which outcomes have been emitted or saved.
	outcomePosition ids.Version
	// recordPosition is the key below which records have been emitted or saved.
	recordPosition records.Key
	// visitedHash is the sum of the hashes of the items that have been emitted or saved.
	visitedHash         uint64
	isFinished, isScrub bool
	// verifiesRecords is set if a chunk is served before the last one has shown the content hash.
	verifiesRecords bool
	err             error
}

// NewCursor starts a snapshot of the state at AppliedIndex.
// Several cursors can be open at once.
func (s *Store) NewCursor() *Cursor {
	s.FinishSplit()
	cursor := &Cursor{store: s, version: s.version, contentHash: s.getContentHash()}
	cursor.history = historyCursor{version: s.version, unreadLogCount: eventLogCount}
	fields := []uint64{
		snapshotFormat, s.hashes.First, s.hashes.Last, uint64(s.index), uint64(s.version), uint64(s.evictionPoint),
		uint64(s.jumpVersion), uint64(s.retentionFloor),
	}
	header := []byte{byte(itemHeader)}
	for _, field := range fields {
		header = binary.AppendUvarint(header, field)
	}
	if s.leaseDelay.isActive() {
		header = binary.AppendUvarint(append(header, byte(itemLeaseDelay)), s.leaseDelay.remainingMs)
	}
	if s.leaseDelay.isSuspended {
		header = append(header, byte(itemLeaseDelaySuspension))
	}
	if s.lossVersion != 0 {
		header = binary.AppendUvarint(append(header, byte(itemLossVersion)), uint64(s.lossVersion))
	}
	if s.reserve.isLogged {
		header = binary.AppendUvarint(append(header, byte(itemReserve)), uint64(s.reserve.end))
	}
	cursor.saved.push(append(cursor.saved.reserve(len(header)), header...))
	s.cursors = append(s.cursors, cursor)
	return cursor
}

// NewScrubCursor returns a cursor whose only result is Err. It saves no items, so its chunks are no snapshot.
func (s *Store) NewScrubCursor() *Cursor {
	cursor := s.NewCursor()
	cursor.isScrub, cursor.history = true, historyCursor{}
	return cursor
}

// Err matches ErrContentHash after the last chunk, if the store's memory has changed other than by Apply.
func (c *Cursor) Err() error { return c.err }

// IsClosed reports whether the cursor has returned its last chunk, has been closed, or was aborted
// by its store's Split or Close.
func (c *Cursor) IsClosed() bool { return c.store == nil }

// Close releases the cursor. It may be called more than once.
func (c *Cursor) Close() {
	if c.store != nil {
		c.store.cursors = slices.DeleteFunc(c.store.cursors, func(other *Cursor) bool { return other == c })
	}
	*c = Cursor{version: c.version, err: c.err}
}

// Next returns the next chunk, which overwrites buffer. A chunk exceeds maxBytes by at most one item,
// and may be empty. Its work is proportional to maxBytes. The cursor must not be closed; the last chunk closes it.
func (c *Cursor) Next(buffer []byte, maxBytes int, now time.Duration) (chunk []byte, isLast bool) {
	if c.IsClosed() {
		panic(fmt.Sprintf("Next on the closed cursor for version %d", c.version))
	}
	chunk, maxBytes = buffer[:0], max(maxBytes, 1)
	for c.saved.items.Len() > 0 && len(chunk) < maxBytes {
		chunk = append(chunk, c.saved.pop()...)
	}
	chunk = c.history.appendItems(chunk, &c.store.history, maxBytes)
	outcomes := &c.store.outcomes
	index, end := outcomes.outcomes.countThrough(c.outcomePosition), outcomes.outcomes.countThrough(c.version)
	for ; index < end && len(chunk) < maxBytes; index++ {
		chunk = c.appendOutcome(chunk, index)
	}
	if len(chunk) < maxBytes {
		chunk = c.appendRecords(chunk, maxBytes, now)
	}
	if !c.isFinished {
		return chunk, false
	}
	chunk = binary.LittleEndian.AppendUint64(append(chunk, byte(itemTrailer)), c.contentHash)
	if c.visitedHash != c.contentHash {
		c.err = newContentHashError(c.visitedHash, c.contentHash)
	}
	c.Close()
	return chunk, true
}

func (c *Cursor) appendOutcome(chunk []byte, index int) []byte {
	outcomes := &c.store.outcomes
	next := *outcomes.outcomes.at(index)
	c.outcomePosition = next.version
	c.visitedHash += next.hash(outcomes.getDetail(next))
	return next.encode(binary.AppendUvarint(append(chunk, byte(itemOutcome)), uint64(next.version)), outcomes.getDetail(next))
}

func (c *Cursor) appendRecords(chunk []byte, maxBytes int, now time.Duration) []byte {
	// skippedRecordCost counts toward maxBytes for each record that is newer than the snapshot.
	const skippedRecordCost = 64
	for slot := range c.store.table.Ascend(c.recordPosition) {
		encoded := c.store.table.GetUnverified(slot)
		if len(chunk) >= maxBytes {
			key := records.DecodeKey(encoded)
			key.Name = append(c.recordPosition.Name[:0], key.Name...)
			c.recordPosition = key
			return chunk
		}
		if records.GetVersion(encoded) <= c.version {
			chunk = c.appendRecord(chunk, slot, encoded, now)
		} else {
			maxBytes -= skippedRecordCost
		}
	}
	c.isFinished = true
	return chunk
}

func (c *Cursor) appendRecord(chunk []byte, slot records.Slot, encoded []byte, now time.Duration) []byte {
	if c.verifiesRecords {
		var record records.Record
		record.MustDecode(c.store.table.Get(slot))
		c.store.table.VerifyValue(&record)
	}
	c.visitedHash += xxh3.Hash(encoded)
	var remaining time.Duration
	if deadline := c.store.table.GetDeadline(slot); deadline != records.NoDeadline && !records.IsSuspended(deadline) {
		remaining = max(deadline-now, 0)
	}
	if startTime := c.store.table.GetStartTime(slot); startTime != 0 {
		chunk = binary.AppendUvarint(append(chunk, byte(itemDatedRecord)), uint64(startTime))
	} else {
		chunk = append(chunk, byte(itemRecord))
	}
	return codec.AppendBytes(binary.AppendUvarint(chunk, uint64(remaining)), encoded)
}

// saveRecord is called before the encoded record in slot is replaced or removed.
func (c *Cursor) saveRecord(slot records.Slot, encoded []byte, now time.Duration) {
	if records.GetVersion(encoded) <= c.version && records.DecodeKey(encoded).Compare(c.recordPosition) >= 0 {
		c.saved.push(c.appendRecord(c.saved.reserve(maxItemOverheadBytes+len(encoded)), slot, encoded, now))
		c.dropSavedIfScrub()
	}
}

// saveOutcomes is called before the outcomes up to version are evicted.
func (c *Cursor) saveOutcomes(version ids.Version) {
	outcomes := &c.store.outcomes
	index, end := outcomes.outcomes.countThrough(c.outcomePosition), outcomes.outcomes.countThrough(min(version, c.version))
	for ; index < end; index++ {
		detail := outcomes.getDetail(*outcomes.outcomes.at(index))
		c.saved.push(c.appendOutcome(c.saved.reserve(maxItemOverheadBytes+len(detail)), index))
		c.dropSavedIfScrub()
	}
}

func (c *Cursor) dropSavedIfScrub() {
	for c.isScrub && c.saved.items.Len() > 0 {
		c.saved.pop()
	}
}
