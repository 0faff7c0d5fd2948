package records

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

type expectedRecord struct {
	encoded  []byte
	deadline time.Duration
}

func encodeRecord(name string, value []byte) []byte {
	return (&Record{Key: Key{Name: []byte(name)}, Value: value, Version: 1}).Encode(nil)
}

func putRecord(table *Table, encoded []byte, deadline time.Duration) {
	if slot, _ := table.Find(DecodeKey(encoded)); slot == NoSlot {
		table.Insert(encoded, deadline)
	} else {
		table.Replace(slot, encoded, deadline)
	}
}

// mutateRandomly makes stepCount writes to table and to expected, of which removalPercent are removals.
func mutateRandomly(table *Table, expected map[string]expectedRecord, random *rand.Rand, stepCount, removalPercent int) {
	for step := range stepCount {
		name := fmt.Sprint(random.IntN(20_000))
		if random.IntN(100) < removalPercent {
			if slot, _ := table.Find(Key{Name: []byte(name)}); slot != NoSlot {
				table.Remove(slot)
			}
			delete(expected, name)
			continue
		}
		encoded := encodeRecord(name, bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(15))))
		expected[name] = expectedRecord{encoded, time.Duration(random.IntN(1000))}
		putRecord(table, encoded, expected[name].deadline)
	}
}

func checkTable(t *testing.T, table *Table, expected map[string]expectedRecord) {
	t.Helper()
	names := slices.Sorted(maps.Keys(expected))
	slots := slices.Collect(table.Ascend(Key{}))
	if len(slots) != len(names) || table.Len() != len(names) {
		t.Fatalf("Ascend yields %d records and Len is %d, expected %d", len(slots), table.Len(), len(names))
	}
	for index, name := range names {
		slot, encoded := table.Find(Key{Name: []byte(name)})
		if slot != slots[index] || !bytes.Equal(encoded, expected[name].encoded) || table.GetDeadline(slot) != expected[name].deadline {
			t.Fatalf("Find(%q): slot %d with %d bytes, expected slot %d with %d bytes", name, slot, len(encoded), slots[index], len(expected[name].encoded))
		}
	}
}

func TestTableMatchesMapThroughGrowthAndShrinkage(t *testing.T) {
	table, expected, random := NewTable(), map[string]expectedRecord{}, rand.New(rand.NewPCG(1, 1))
	for _, removalPercent := range []int{10, 99, 30, 100, 100, 50} {
		mutateRandomly(table, expected, random, 50_000, removalPercent)
		checkTable(t, table, expected)
	}
}

func TestSplitDividesRecordsAndLeavesUsableTables(t *testing.T) {
	table, expected, random := NewTable(), map[string]expectedRecord{}, rand.New(rand.NewPCG(2, 2))
	mutateRandomly(table, expected, random, 30_000, 20)
	chooseChild := func(encoded []byte) int { return len(encoded) % 2 }
	for childIndex, child := range table.Split(chooseChild) {
		part := maps.Clone(expected)
		maps.DeleteFunc(part, func(_ string, record expectedRecord) bool { return chooseChild(record.encoded) != childIndex })
		checkTable(t, child, part)
		mutateRandomly(child, part, random, 20_000, 50)
		checkTable(t, child, part)
	}
}

func TestCollectDueReportsEveryPassedDeadline(t *testing.T) {
	table, expected := NewTable(), map[string]expectedRecord{}
	mutateRandomly(table, expected, rand.New(rand.NewPCG(3, 3)), 20_000, 20)
	for now := time.Duration(0); now < 1100; now += 100 {
		for due := table.CollectDue(nil, now); len(due) > 0; due = table.CollectDue(nil, now) {
			for _, slot := range due {
				if table.GetDeadline(slot) <= now { // An earlier removal can have renumbered the record.
					table.Remove(slot)
				}
			}
		}
		maps.DeleteFunc(expected, func(_ string, record expectedRecord) bool { return record.deadline <= now })
		checkTable(t, table, expected)
	}
}

func TestMemoryFollowsLiveBytesWhenSizesShift(t *testing.T) {
	const recordCount = 20_000
	table := NewTable()
	for _, valueBytes := range []int{2000, 300, 1000, 500} {
		liveBytes := 0
		for index := range recordCount {
			encoded := encodeRecord(fmt.Sprint(index), make([]byte, valueBytes))
			putRecord(table, encoded, NoDeadline)
			liveBytes += len(encoded)
		}
		if limit := liveBytes * 13 / 10; table.MemoryBytes() > limit {
			t.Errorf("values of %d bytes: MemoryBytes is %d, expected at most %d", valueBytes, table.MemoryBytes(), limit)
		}
	}
}

func TestCollectDueReportsASlotAgainAfterItsRenewal(t *testing.T) {
	table, encoded := NewTable(), encodeRecord("lease", nil)
	slot := table.Insert(encoded, 10)
	for _, deadline := range []time.Duration{20, 30} {
		table.Replace(slot, encoded, deadline)
		if due := table.CollectDue(nil, deadline); !slices.Equal(due, []Slot{slot}) {
			t.Fatalf("CollectDue at %d: slots %v, expected slot %d", deadline, due, slot)
		}
	}
}

func TestLargeRecordCountsWhatTheAllocatorTakes(t *testing.T) {
	const allocatedBytes = 40 << 10 // Above 32 KiB, Go allocates pages of 8 KiB.
	table := NewTable()
	putRecord(table, encodeRecord("key", make([]byte, 32<<10)), NoDeadline)
	if memoryBytes := table.MemoryBytes(); memoryBytes < allocatedBytes {
		t.Errorf("MemoryBytes: %d, expected at least %d", memoryBytes, allocatedBytes)
	}
}
