package clientcore

import (
	"testing"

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
		h.split(2)
		h.split(5)
		h.write("k", 20)
		invalid := h.session.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true, After: newPrefixCursor(4, 20, 21, 11, 3)}, func() {})
		h.runUntil("the start or an error", func() bool { return invalid.IsStarted() || invalid.Err() != nil })
		expectError(t, invalid.Err(), ErrInvalid)
		h.expectIdle()
		h.split(10)
		valid := h.session.Watch(WatchOptions{Key: []byte("k"), IsPrefix: true, After: newPrefixCursor(4, 20, 21, 11, 3)}, func() {})
		expectRecords(t, h.takeEvents(valid, 20), h.records)
	}
}

func TestCursorOfMorePartitionsThanAClusterHasIsRejected(t *testing.T) {
	for count, expected := range map[int]error{maxCursorPositionCount: nil, maxCursorPositionCount + 1: ErrInvalid} {
		text := newPrefixCursor(make([]routing.Partition, count)...).String()
		expectError(t, new(Cursor).UnmarshalText([]byte(text)), expected)
	}
}
