package kv

import (
	"fmt"
	"testing"
)

func TestLargeFirstRecordPreventsASplitOnlyIfItIsMostOfTheData(t *testing.T) {
	for recordCount, expected := range map[int]bool{100: false, 10_000: true} {
		owner := newTestOwner(t)
		owner.put("a", string(make([]byte, 100_000)))
		for index := range recordCount {
			owner.put(fmt.Sprint("key/", index), string(make([]byte, 100)))
		}
		dividesData, _ := owner.store.AssessSplit()
		requireEqual(t, fmt.Sprintf("a split divides the data beside %d records", recordCount), dividesData, expected)
	}
}
