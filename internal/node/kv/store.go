// Package kv is the replicated state of one partition: records, leases, lock queues, request outcomes and
// watch history. It has no I/O, goroutines or clock.
//
// The owner's Evaluator turns a request into a log entry of effects. Every copy's Store applies those effects,
// and evaluates nothing. docs/internals/protocol.md specifies the operations.
//
// Every now parameter is the copy's lease clock: monotonic, stopped while the partition does not serve,
// and never replicated. A Store, its Evaluator and its Cursors must be used by one goroutine at a time.
package kv

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

// maxRetainedBufferBytes bounds the capacity that a reused buffer keeps after a large value.
const maxRetainedBufferBytes = 64 << 10

// resetBuffer returns an empty buffer, which reuses buffer unless that is large.
func resetBuffer(buffer []byte) []byte {
	if cap(buffer) > maxRetainedBufferBytes {
		return nil
	}
	return buffer[:0]
}

// progress is the replicated state that does not depend on the hash range.
type progress struct {
	index   ids.LogIndex
	version ids.Version
	// evictionPoint is a version above which no outcome has been evicted.
	evictionPoint ids.Version
	// jumpVersion is the version that the last jump reached. A client can have seen lost changes below it.
	jumpVersion ids.Version
	// lossVersion is the jumpVersion of the last accepted loss that has ended the tokens. The state hash omits both.
	lossVersion ids.Version
	// retentionFloor is at least the version of each retained record that has been removed, and at least jumpVersion.
	// It is higher on a copy whose snapshot lacked it, so the state hash omits it.
	retentionFloor ids.Version
	leaseDelay     leaseDelay
	// lastMarkVersion is the version of the last mark of this copy's evaluators. It is not replicated.
	lastMarkVersion ids.Version
}

// recordTotals holds sums over a store's records.
type recordTotals struct {
	hash          uint64
	bytes         int64
	userCount     int
	keyedOutcomes KeyedOutcomeSizes
}

// include adds an encoded record to the sums if sign is 1, and subtracts it if sign is -1.
func (t *recordTotals) include(encoded []byte, sign int) {
	t.hash += uint64(sign) * xxh3.Hash(encoded)
	t.bytes += int64(sign * len(encoded))
	if space := records.GetSpace(encoded); space == records.SpaceUser {
		t.userCount += sign
	} else if space == records.SpaceIdempotency {
		t.keyedOutcomes.include(len(encoded), sign)
	}
}

// Store is one copy's committed state.
type Store struct {
	progress
	hashes      routing.Range
	table       *records.Table
	totals      recordTotals
	split       unfinishedSplit
	outcomes    outcomeTable
	history     history
	cursors     []*Cursor
	evaluator   *Evaluator
	isReplaying bool
	reserve     reserve
	// keptRanges is nil unless KeepOnly has excluded a part of hashes.
	keptRanges []routing.Range
	// entryTimeMs is the Unix time of the entry that is being applied, or 0.
	entryTimeMs int64
	// effects and encoded are buffers for Apply.
	effects []effect
	encoded []byte
}

// New returns an empty store for the keys whose routing hashes are in hashes.
func New(hashes routing.Range) *Store {
	return &Store{hashes: hashes, table: records.NewTable(), history: newHistory()}
}

// Range returns the routing hashes of the store's keys.
func (s *Store) Range() routing.Range { return s.hashes }

// AppliedIndex returns the index of the last entry applied.
func (s *Store) AppliedIndex() ids.LogIndex { return s.index }

// CheckAppliedIndex returns an error unless the store, which a snapshot has filled, is at index.
func (s *Store) CheckAppliedIndex(index ids.LogIndex) error {
	if s.index != index {
		return fmt.Errorf("snapshot holds index %d, expected %d", s.index, index)
	}
	return nil
}

// CommitVersion returns the last version of the last entry applied.
func (s *Store) CommitVersion() ids.Version { return s.version }

// StateHash returns a hash of the replicated state. It is equal on all copies of a partition at equal indexes.
func (s *Store) StateHash() uint64 {
	s.FinishSplit()
	return s.getContentHash() + uint64(s.index) + bits.RotateLeft64(uint64(s.version), 21) +
		bits.RotateLeft64(uint64(s.evictionPoint), 42) + bits.RotateLeft64(s.leaseDelay.remainingMs, 32) + countTrue(s.leaseDelay.isSuspended)<<63
}

func (s *Store) getContentHash() uint64 { return s.totals.hash + s.outcomes.hash }

// LiveBytes returns the encoded size of all records, hidden ones included.
func (s *Store) LiveBytes() int64 { return s.totals.bytes }

// RecordCount returns the number of keys.
func (s *Store) RecordCount() int { return s.totals.userCount }

// RecordMemoryBytes returns the part of MemoryBytes that grows with the data: the records and their indexes.
func (s *Store) RecordMemoryBytes() int64 {
	return int64(s.table.MemoryBytes()) + s.split.memoryBytes
}

// GetKeyedOutcomeSizes estimates the part of RecordMemoryBytes that holds the outcomes of writes with idempotency keys.
func (s *Store) GetKeyedOutcomeSizes() KeyedOutcomeSizes { return s.totals.keyedOutcomes }

// GetDetailSizes returns the size of the responses that are stored for request IDs.
func (s *Store) GetDetailSizes() DetailSizes { return s.outcomes.details.sizes }

// ReleaseSparePages lowers RecordMemoryBytes by the memory that the store keeps for future records.
func (s *Store) ReleaseSparePages() { s.table.ReleaseSparePages() }

// MemoryBytes returns the memory held by records, indexes, cursors, outcomes, marks and history.
func (s *Store) MemoryBytes() int64 {
	otherBytes := s.outcomes.getMemoryBytes() + s.history.getMemoryBytes()
	if s.evaluator != nil {
		otherBytes += s.evaluator.marks.getMemoryBytes()
	}
	for _, cursor := range s.cursors {
		otherBytes += cursor.GetSavedBytes()
	}
	return s.RecordMemoryBytes() + int64(otherBytes)
}

// SetHistoryLimit sets the memory for watch history. The next Apply drops any excess.
func (s *Store) SetHistoryLimit(budgetBytes int) { s.history.budgetBytes = max(budgetBytes, 0) }

// SetReplaying tells whether the entries come from the disk. Their events are old, so the history keeps none beyond its limit.
func (s *Store) SetReplaying(isReplaying bool) { s.isReplaying = isReplaying }

// Close aborts the store's cursors and releases its memory. Only Close may be called afterwards.
func (s *Store) Close() {
	for len(s.cursors) > 0 {
		s.cursors[0].Close()
	}
	*s = Store{}
}

// Apply applies the committed entry that follows AppliedIndex, and skips its effects outside the store's range.
// An empty entry has no effect. After an error, the state is unchanged. Apply does not retain entry.
func (s *Store) Apply(index ids.LogIndex, entry []byte, now time.Duration) error {
	s.FinishSplit()
	if index != s.index+1 {
		return fmt.Errorf("entry %d does not follow applied index %d", index, s.index)
	}
	var err error
	if s.effects, err = decodeEntry(s.effects[:0], entry, s.version+1); err != nil {
		return fmt.Errorf("entry %d: %w", index, err)
	}
	s.index, s.version, s.entryTimeMs = index, s.version+1, 0
	for effectIndex := range s.effects {
		s.applyEffect(&s.effects[effectIndex], now)
	}
	if len(s.effects) == 1 && s.effects[0].suspendsLeaseDelay && entry[len(entry)-1] == lossEndingTokens {
		s.lossVersion = s.version
	}
	clear(s.effects)
	if s.isReplaying {
		now = records.NoDeadline
	}
	if s.evaluator != nil {
		s.evaluator.dropApplied()
	}
	s.history.trim(now)
	return nil
}

// HistoryBytes returns the memory of the watch history, which young events can take beyond its limit.
func (s *Store) HistoryBytes() int { return s.history.getMemoryBytes() }

func (s *Store) applyEffect(applied *effect, now time.Duration) {
	switch applied.kind {
	case effectWrite, effectWriteKeepingValue:
		s.applyWrite(applied, now)
	case effectOutcome:
		if s.keepsHash(applied.outcome.routingHash) {
			s.outcomes.add(applied.outcome, applied.data)
			s.outcomes.markAge(s.version, now)
		}
	case effectEviction, effectDetailEviction:
		s.applyEviction(applied)
	case effectJump:
		s.version += ids.Version(applied.argument)
		s.evictionPoint, s.jumpVersion, s.retentionFloor = s.version, s.version, s.version
		s.history.reset(s.version)
		s.leaseDelay.extend(applied.leaseDelayMs, now)
		s.leaseDelay.isSuspended = s.leaseDelay.isSuspended || applied.suspendsLeaseDelay
		if s.evaluator != nil {
			s.evaluator.wakeWatchers(s.version - ids.Version(applied.argument) - 1)
		}
	case effectLeaseDelay:
		s.leaseDelay.shorten(applied.leaseDelayMs, now)
	case effectStartLeaseDelay:
		s.leaseDelay.start(now)
	case effectReserve:
		s.applyReserve(applied.argument)
	case effectNextVersion:
		s.version++
	case effectWallTime:
		s.entryTimeMs = int64(applied.argument)
	case effectRestartTTL:
		s.applyTTLRestart(records.Key{Name: applied.data}, now)
	case effectRestartHolderTTL:
		s.applyTTLRestart(getHolderKey(applied.data, applied.argument), now)
	}
}

func (s *Store) applyTTLRestart(key records.Key, now time.Duration) {
	if slot, encoded := s.table.Find(key); slot != records.NoSlot {
		var lease records.Record
		if lease.MustDecode(encoded); !isAttached(&lease) {
			s.table.SetDeadline(slot, getDeadline(&lease, now))
		}
	}
}

func (s *Store) applyEviction(eviction *effect) {
	point := ids.Version(eviction.argument)
	for _, cursor := range s.cursors {
		cursor.saveOutcomes(point)
	}
	if eviction.kind == effectDetailEviction {
		s.outcomes.evictDetails(eviction.detailClass, point)
		return
	}
	s.outcomes.evict(point)
	s.evictionPoint = max(s.evictionPoint, point)
}

func (s *Store) applyWrite(write *effect, now time.Duration) {
	record, encoded := &write.record, write.data
	slot, old := s.table.FindHashed(&record.Key, record.Key.Hash())
	if slot == records.NoSlot && !s.keepsHash(routing.HashKey(record.Key.Name)) {
		return
	}
	deadline := getDeadline(record, now)
	if slot != records.NoSlot {
		for _, cursor := range s.cursors {
			cursor.saveRecord(slot, old, now)
		}
		s.totals.include(old, -1)
		if write.kind == effectWriteKeepingValue {
			encoded = s.restoreValue(encoded, old)
		}
		if write.event == api.EventType_EVENT_TYPE_PUT && record.TTLMs != 0 && !isAttached(record) {
			deadline = s.table.GetDeadline(slot) // a put under a lease is no renewal
		} else if keepsSession(record, old) {
			deadline = s.table.GetDeadline(slot) // or frequent writes would keep the record from becoming due
		}
		if record.IsRemoved || write.event == api.EventType_EVENT_TYPE_ACQUIRE {
			s.logEndedLease(write.event, record.Actor, old, s.table.GetStartTime(slot))
		}
		if record.IsRemoved && write.event != eventDropRenewal && isRetained(record.Key, s.table.GetDeadline(slot)) {
			s.retentionFloor = max(s.retentionFloor, records.GetVersion(old))
		}
	}
	slot = storeRecord(s.table, slot, record.IsRemoved, encoded, deadline)
	if write.event == api.EventType_EVENT_TYPE_ACQUIRE && !record.IsRemoved {
		s.table.SetLeaseMetadata(slot, records.StartTime(time.UnixMilli(s.entryTimeMs).Unix()), record.Holder)
	}
	if !record.IsRemoved {
		s.totals.include(encoded, 1)
	}
	if record.Key.Space == records.SpaceUser {
		s.history.add(storedEvent{version: s.version, kind: write.event, encoded: encoded}, now)
	}
	if s.evaluator != nil {
		s.evaluator.publishWrite(record, write.event, encoded)
	}
	s.encoded = resetBuffer(s.encoded)
}

// restoreValue returns the encoded record withoutValue with the value of the encoded record old.
func (s *Store) restoreValue(withoutValue, old []byte) []byte {
	var oldRecord records.Record
	oldRecord.MustDecode(old)
	s.table.VerifyValue(&oldRecord)
	s.encoded = append(append(s.encoded, withoutValue...), oldRecord.Value...)
	return s.encoded
}

// storeRecord inserts, replaces or removes the record of a key whose current slot is slot, and returns its slot.
func storeRecord(table *records.Table, slot records.Slot, isRemoved bool, encoded []byte, deadline time.Duration) records.Slot {
	switch {
	case slot == records.NoSlot && !isRemoved:
		return table.Insert(encoded, deadline)
	case !isRemoved:
		table.Replace(slot, encoded, deadline)
	case slot != records.NoSlot:
		table.Remove(slot)
	}
	return slot
}

// getDeadline returns the deadline of a record whose TTL starts at now.
func getDeadline(record *records.Record, now time.Duration) time.Duration {
	if isAttached(record) {
		return now
	}
	if record.TTLMs == 0 {
		return records.NoDeadline
	}
	deadline := now + time.Duration(record.TTLMs)*time.Millisecond
	if isUnrenewedGrant(record) {
		return min(deadline, now+api.GrantTimeout)
	}
	return deadline
}
