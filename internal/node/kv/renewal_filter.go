package kv

import (
	"bytes"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// A renewal leaves its lease with a higher version, until an event in the log of changes ends that lease. So the records
// and the changes can prove that a prefix has had no renewal, without the log of renewals and beyond its floor.

// Bounds on the leases that mayHaveRenewedLease reads. The second applies if the log of renewals cannot answer instead.
const (
	maxExaminedLeaseCount         = 32
	maxExaminedLeaseCountAfterGap = 8192
)

// leaseFinder examines the records of a store that does not change meanwhile.
type leaseFinder struct {
	store *Store
	// With hasGap, there is no lease from gapStart to before gapEnd, which is nil at the end of the leases.
	// Ascending prefixes between two leases thus share one search.
	hasGap           bool
	gapStart, gapEnd []byte
}

func (f *leaseFinder) isInGap(prefix []byte) bool {
	return f.hasGap && bytes.Compare(f.gapStart, prefix) <= 0 &&
		(f.gapEnd == nil || bytes.Compare(prefix, f.gapEnd) < 0 && !bytes.HasPrefix(f.gapEnd, prefix))
}

// mayHaveRenewedLease returns false only if no existing lease of name, which is a prefix with isPrefix, has been renewed above after.
func (f *leaseFinder) mayHaveRenewedLease(name []byte, isPrefix bool, after ids.Version) bool {
	if f.isInGap(name) || f.store.history.renewals.getLastVersion() <= after {
		return false
	}
	var record records.Record
	var nextKey []byte
	examinedCount, maxCount := 0, maxExaminedLeaseCount
	if after < f.store.history.renewals.floor && after >= f.store.history.changes.floor {
		maxCount = maxExaminedLeaseCountAfterGap
	}
	for slot := range f.store.table.AscendLeases(records.Key{Name: name}) {
		record.MustDecode(f.store.table.Get(slot))
		if !isMatch(record.Key.Name, name, isPrefix) {
			nextKey = record.Key.Name
			break
		}
		if record.Version > after || examinedCount == maxCount {
			return true
		}
		examinedCount++
	}
	f.hasGap, f.gapStart, f.gapEnd = examinedCount == 0, name, nextKey
	return false
}

// mayHaveRenewals returns false only if no matching key has been renewed above after, or if after is below the
// floor of the changes.
func (s *Store) mayHaveRenewals(name []byte, isPrefix bool, after ids.Version) bool {
	leases := leaseFinder{store: s}
	if leases.mayHaveRenewedLease(name, isPrefix, after) {
		return true
	}
	if s.history.renewals.getLastVersion() <= after {
		return false
	}
	for reader := s.history.changes.readMatching(name, isPrefix, after); reader.hasEvent(); reader.advance() {
		mayEndLease := reader.event.kind != api.EventType_EVENT_TYPE_PUT && reader.event.kind != api.EventType_EVENT_TYPE_DELETE
		if mayEndLease && isMatch(records.DecodeKey(reader.event.encoded).Name, name, isPrefix) {
			return true
		}
	}
	return false
}
