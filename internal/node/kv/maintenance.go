package kv

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

const (
	// maxExtraExpiryCount bounds the expiries that an entry takes beyond its size.
	maxExtraExpiryCount = 16 << 10
	// maxKeptRecordCount bounds the due records that one call examines without adding to the entry, such as attached ones.
	maxKeptRecordCount = 16 << 10
)

// NextMaintenanceEntry returns an entry of expiries or an outcome eviction, which must be appended as the next entry,
// or nil. During a backlog, the entry exceeds batchBytes by one expiry for each record that was inserted since the last
// call, so that no steady flow outruns the entries. It takes no expiry beyond maxExpiryBytes, and is valid until the next
// call on the Evaluator.
// The call takes O(1) time when nothing is due.
func (e *Evaluator) NextMaintenanceEntry(now time.Duration, batchBytes int) []byte {
	e.beginCall(now)
	e.expireMarks()
	e.expireSessionState()
	e.resumeEndedRecords()
	if e.evictionVersion <= e.store.version {
		e.writeEvictions()
	}
	e.advanceLeaseDelay()
	e.resumeNamespaces()
	e.writeReserve()
	extraCount := min(e.store.table.TakeInsertCount(), maxExtraExpiryCount)
	batchBytes = min(batchBytes, maxExpiryBytes)
	keptCount := 0
	for keptCount < maxKeptRecordCount && (len(e.entry) < batchBytes || e.hasBacklog && extraCount > 0 && len(e.entry) < maxExpiryBytes) {
		if len(e.entry) >= batchBytes {
			extraCount--
		}
		if len(e.due) == 0 {
			if e.due = e.store.table.CollectDue(e.due, now-e.expiryMargin); len(e.due) == 0 {
				break
			}
		}
		last := len(e.due) - 1
		slot := e.due[last]
		e.due = e.due[:last]
		entryBytes := len(e.entry)
		if e.expire(slot); len(e.entry) == entryBytes {
			keptCount++
		}
	}
	e.hasBacklog = len(e.entry) >= batchBytes
	e.sweepNamespace(batchBytes)
	if len(e.entry) == 0 {
		return nil
	}
	return e.finishEntry()
}

// writeEvictions adds the evictions that are due to the empty entry.
func (e *Evaluator) writeEvictions() {
	outcomes := &e.store.outcomes
	point := outcomes.chooseEviction(e.now)
	class, version := outcomes.details.chooseEviction(GetDetailLimit([]DetailSizes{outcomes.details.sizes}, maxOutcomeDetailBytes))
	if version == 0 {
		class, version = outcomes.details.chooseEviction(e.resultLimits.Details)
	}
	if version != 0 {
		e.entry = append(appendArgumentEffect(e.entry, effectDetailEviction, uint64(version)), byte(class))
	}
	if point != 0 {
		e.entry = appendArgumentEffect(e.entry, effectEviction, uint64(point))
	}
	if len(e.entry) > 0 {
		e.evictionVersion = e.getNextVersion()
	}
}

// expire removes the record in a slot of the store if its deadline has passed and it is still the tail's.
// If a write to it is pending, applying that write makes CollectDue consider the slot again.
// A pending write that keeps the record's session postpones nothing, as such a write can be pending at all times.
func (e *Evaluator) expire(slot records.Slot) {
	if e.store.table.GetDeadline(slot) > e.now-e.expiryMargin {
		return
	}
	var current tailRecord
	stored := e.store.table.Get(slot)
	e.lookUp(records.DecodeKey(stored), &current)
	if current.slot != slot && (current.Version > e.tailVersion || !keepsSession(&current.Record, stored)) {
		return
	}
	entryBytes := len(e.entry)
	switch {
	case current.Key.Space == records.SpaceNamespace:
		e.expireNamespaceRecord(current.Key)
	case isWaiter(current.Key):
		e.removeWaiter(current.Key.Name, current.Key.Number)
		e.resumeHandoff(current.Key.Name)
	case isRetained(current.Key, e.store.table.GetDeadline(slot)):
		e.expireRetained(&current.Record)
	case isAttached(&current.Record) && !e.hasSessionEnded(&current, slot):
	case !e.prepareHandoffs(current.Key.Name):
		e.due = append(e.due, slot)
		return
	case isReservation(current.Key) || current.isRevoked():
		e.endReservation(&current, api.EventType_EVENT_TYPE_EXPIRE)
	case current.isLease():
		e.endLease(&current, api.EventType_EVENT_TYPE_EXPIRE)
	default:
		e.write(&records.Record{Key: current.Key, IsRemoved: true}, api.EventType_EVENT_TYPE_EXPIRE)
	}
	e.handOffLocks() // The grant counts toward the entry's size.
	if current.isHolder() && len(e.entry) > entryBytes {
		e.advanceVersion() // The next holder's expiry writes the shared key again.
	}
}
