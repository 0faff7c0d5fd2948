package watches

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/routing"
)

func newPrefixCursor(partitions ...routing.Partition) Cursor {
	cursor := Cursor{clusterID: testClusterID, scopeChecksum: scope{[]byte("k"), true}.getChecksum()}
	for _, partition := range partitions {
		cursor.positions = append(cursor.positions, position{partition: partition})
	}
	return cursor
}

func TestCursorMayNameOnlyPartitionsThatExist(t *testing.T) {
	for _, hasOutdatedRoutes := range []bool{false, true} {
		h := newHistory(t, 2)
		if hasOutdatedRoutes {
			h.warmUp()
		}
		h.Split(2)
		h.Split(5)
		h.write("k", 20)
		invalid := h.core.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true, After: newPrefixCursor(4, 20, 21, 11, 3)}, func() {})
		h.RunUntil("the start or an error", func() bool { return invalid.IsStarted() || invalid.Err() != nil })
		expectError(t, invalid.Err(), failure.ErrInvalid)
		h.expectIdle()
		h.Split(10)
		valid := h.core.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true, After: newPrefixCursor(4, 20, 21, 11, 3)}, func() {})
		expectRecords(t, h.takeEvents(valid, 20), h.records)
	}
}

func TestCursorOfMorePartitionsThanAClusterHasIsRejected(t *testing.T) {
	for count, expected := range map[int]error{maxCursorPositionCount: nil, maxCursorPositionCount + 1: failure.ErrInvalid} {
		text := newPrefixCursor(make([]routing.Partition, count)...).String()
		expectError(t, new(Cursor).UnmarshalText([]byte(text)), expected)
	}
}

func TestRewoundCursorPrecedesTheUnreadEventsOfBothChildren(t *testing.T) {
	cursor := Cursor{layout: 2, positions: []position{{3, 50}, {4, 40}, {5, 40}}}
	var keys []string
	for _, partition := range []routing.Partition{4, 5} {
		for index := 0; len(keys) <= int(partition-4); index++ {
			if key := fmt.Sprint(index); cursor.layout.Range(partition).Contains(routing.HashKey([]byte(key))) {
				keys = append(keys, key)
			}
		}
	}
	expectEqual(t, "the positions", fmt.Sprint(RewindCursor(cursor, keys, 7).positions), "[{3 50} {4 7} {5 7}]")
}
