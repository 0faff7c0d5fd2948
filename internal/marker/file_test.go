package marker

import (
	"os"
	"path/filepath"
	"testing"
)

func requireValue(t *testing.T, marker Marker, expected Value, isExpectedSet bool) {
	t.Helper()
	if value, isSet := marker.Load(); value != expected || isSet != isExpectedSet {
		t.Fatalf("Load: %+v and %t, expected %+v and %t", value, isSet, expected, isExpectedSet)
	}
}

func requireFile(t *testing.T) func(*File, error) *File {
	return func(marker *File, err error) *File {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { marker.Close() })
		return marker
	}
}

func TestChangesAreVisibleToNextProcessWithoutClose(t *testing.T) {
	require, directory, dataDirectory := requireFile(t), t.TempDir(), t.TempDir()
	marker := require(Open(directory, dataDirectory))
	requireValue(t, marker, Value{}, false)
	for offset := range uint64(3) {
		marker.Store(Value{Incarnation: 7, Offset: offset})
		requireValue(t, require(Open(directory, dataDirectory)), Value{Incarnation: 7, Offset: offset}, true)
	}
	requireValue(t, require(Open(directory, t.TempDir())), Value{}, false)
	marker.Delete()
	requireValue(t, require(Open(directory, dataDirectory)), Value{}, false)
}

func TestStoreLeavesPreviousValueIntactUntilActivation(t *testing.T) {
	marker := requireFile(t)(Open(t.TempDir(), t.TempDir()))
	for number := range uint64(3) {
		marker.Store(Value{Incarnation: number, Offset: number})
		previousSlot := marker.content.activeSlot.Load()
		marker.Store(Value{Incarnation: 100, Offset: 100})
		marker.content.activeSlot.Store(previousSlot)
		requireValue(t, marker, Value{Incarnation: number, Offset: number}, true)
	}
}

func TestMarkerOfEarlierBootOrTruncatedFileHoldsNoValue(t *testing.T) {
	require, path := requireFile(t), filepath.Join(t.TempDir(), "marker")
	require(mapFile(path, "first boot")).Store(Value{Incarnation: 1})
	marker := require(mapFile(path, "second boot"))
	requireValue(t, marker, Value{}, false)
	marker.Store(Value{Incarnation: 2})
	if err := os.Truncate(path, int64(fileBytes-1)); err != nil {
		t.Fatal(err)
	}
	requireValue(t, require(mapFile(path, "second boot")), Value{}, false)
}
