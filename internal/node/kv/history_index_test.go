package kv

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// corruptOtherBlocks makes the blocks of the complete segments undecodable unless they have an event of name.
// Their names stay readable.
func corruptOtherBlocks(log *eventLog, name string) {
	key := records.Key{Name: []byte(name)}
	for index := segmentBlockCount; index < log.blocks.Len()-segmentBlockCount; index++ {
		data, hasMatch := log.blocks.At(index).data, false
		for rest := data; len(rest) > 0; {
			var event storedEvent
			event, rest = decodeEvent(rest)
			hasMatch = hasMatch || key.Matches(event.encoded)
		}
		if !hasMatch {
			copy(data[8:], "\xff\xff\xff\x7f")
		}
	}
}

func TestRepeatedQueriesReadOnlyTheBlocksOfTheirKey(t *testing.T) {
	owner := newTestOwner(t)
	owner.store.SetHistoryLimit(8 << 20)
	for index := range 20_000 {
		key := fmt.Sprint("other/", index)
		if index%5000 == 2500 {
			key = "job/1"
		}
		owner.call(&api.Request{Operation: opRelease, Key: []byte(key), Token: owner.acquire(opAcquire, key).Token}, statusOK)
	}
	requireEvents := func() {
		requireEqual(t, "events of the key", len(owner.call(&api.Request{Operation: opWatch, Key: []byte("job/1")}, statusOK).Events), 8)
		requireEqual(t, "events of the prefix", len(owner.call(newPrefixWatch("job/", 0), statusOK).Events), 8)
		requireEqual(t, "ended leases", len(owner.call(&api.Request{Operation: opHistory, Key: []byte("job/1")}, statusOK).Events), 4)
	}
	requireEvents()
	corruptOtherBlocks(&owner.store.history.changes, "job/1")
	corruptOtherBlocks(&owner.store.history.endedLeases, "job/1")
	requireEvents()
}

func TestFilteredReaderMissesNoEventWhileTheLogIsTrimmed(t *testing.T) {
	var log eventLog
	listVersions := func(reader eventReader, name []byte, isPrefix bool) (versions []ids.Version) {
		for ; reader.hasEvent(); reader.advance() {
			if isMatch(records.DecodeKey(reader.event.encoded).Name, name, isPrefix) {
				versions = append(versions, reader.event.version)
			}
		}
		return versions
	}
	for version := ids.Version(1); version < 30_000; version++ {
		record := records.Record{Key: records.Key{Name: fmt.Append(nil, version*7919%3000)}, Version: version}
		if version%400 == 0 {
			record.Value = make([]byte, 2*historyBlockBytes)
		}
		log.add(storedEvent{version: version, encoded: record.Encode(nil)}, 0)
		log.trim(400<<10, 0, 0)
		if version%97 == 0 {
			name, isPrefix, after := fmt.Append(nil, version%300), version%2 == 0, log.floor+version%1000
			requireEqual(t, fmt.Sprintf("events of %s after %d", name, after),
				fmt.Sprint(listVersions(log.readMatching(name, isPrefix, after), name, isPrefix)),
				fmt.Sprint(listVersions(log.readAfter(after), name, isPrefix)))
		}
	}
}

func TestOneSearchSortsABoundedNumberOfSegments(t *testing.T) {
	const segmentCount = maxBuiltIndexCount + 10
	owner := newTestOwner(t)
	for range segmentCount * segmentBlockCount {
		owner.put("key", string(make([]byte, historyBlockBytes)))
	}
	owner.put("last", "")
	for _, expectedCount := range []int{maxBuiltIndexCount, segmentCount} {
		requireEqual(t, "event count", len(owner.call(newPrefixWatch("last", 0), statusOK).Events), 1)
		indexCount := 0
		for _, block := range owner.store.history.changes.blocks.Items() {
			indexCount += int(countTrue(block.nameIndex != nil))
		}
		requireEqual(t, "index count", indexCount, expectedCount)
	}
}
