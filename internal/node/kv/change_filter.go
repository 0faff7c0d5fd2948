package kv

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// Every event leaves its key with a higher version, or removes it. So the records and the log of removals can prove that
// a watch has had no event, beyond the floors of the changes and the renewals.

const (
	// removalBudgetDivisor gives the size of the log of removals, which is additional to the history budget.
	removalBudgetDivisor = 8
	// maxExaminedRecordCount bounds the records that mayHaveWrittenRecord reads.
	maxExaminedRecordCount = 1024
)

// addRemoval records that the entry being applied has removed the user key name.
func (s *Store) addRemoval(name []byte, event api.EventType) {
	removal := records.Record{Key: records.Key{Name: name}, IsRemoved: true}
	s.encoded = removal.Encode(s.encoded[:0])
	s.history.removals.add(storedEvent{version: s.version, kind: event, encoded: s.encoded}, 0)
}

// mayHaveWrittenRecord returns false only if every event above after of the key name, which is a prefix with isPrefix,
// is followed by one in the log of removals, or is itself there.
func (s *Store) mayHaveWrittenRecord(name []byte, isPrefix bool, after ids.Version) (mayHave bool, examinedCount int) {
	if after < s.history.removals.floor {
		return true, 0
	}
	for slot := range s.table.Ascend(records.Key{Name: name}) {
		encoded := s.table.Get(slot)
		if key := records.DecodeKey(encoded); key.Space != records.SpaceUser || !isMatch(key.Name, name, isPrefix) {
			break
		}
		if records.GetVersion(encoded) > after || examinedCount == maxExaminedRecordCount {
			return true, examinedCount
		}
		examinedCount++
	}
	return false, examinedCount
}

// mayHaveEvents returns false only if the key name, which is a prefix with isPrefix, has had no event above after.
func (s *Store) mayHaveEvents(name []byte, isPrefix bool, after ids.Version) bool {
	if mayHave, _ := s.mayHaveWrittenRecord(name, isPrefix, after); mayHave {
		return true
	}
	for reader := s.history.removals.readMatching(name, isPrefix, after); reader.hasEvent(); reader.advance() {
		if isMatch(records.DecodeKey(reader.event.encoded).Name, name, isPrefix) {
			return true
		}
	}
	return false
}
