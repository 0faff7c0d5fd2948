package replication

import (
	"bytes"
	"testing"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestReplayLeavesASharedRecordUnchanged(t *testing.T) {
	var source Log
	for _, payload := range []string{"a", "b", "c"} {
		source.appendEntry(1, []byte(payload))
	}
	entries, _ := source.getEntries(0, source.LastIndex(), 1<<10)
	record := &wire.Append{Entries: entries}
	for child := range 2 {
		replayed := NewCopy(&Config{}, nil, nil, 2, State{Promised: 1, HasCopy: true}, Position{Epoch: 1, Index: 1})
		if err := replayed.Replay(record); err != nil {
			t.Fatalf("child %d: %v", child, err)
		}
		if log := replayed.Log(); log.LastIndex() != 3 || !bytes.Equal(log.GetPayload(2), []byte("b")) {
			t.Fatalf("child %d: log ends at %v, expected entries 2 and 3 of the record", child, log.Last())
		}
	}
}

// stalledStorage makes nothing durable, while other copies extend its log.
type stalledStorage struct {
	Storage
	waiterCount int
}

func (s *stalledStorage) AwaitDurable() (offset uint64, isDurable bool) {
	s.waiterCount++
	return uint64(s.waiterCount), false
}

func TestRepeatedAppendsDuringADiskStallTakeBoundedMemory(t *testing.T) {
	const appendCount, maxWaiterCount = 10_000, 100
	storage := &stalledStorage{}
	replica := NewCopy(&Config{Self: 2}, storage, nil, 1, State{Promised: 1, HasCopy: true}, Position{Epoch: 1, Index: 2})
	for range appendCount {
		replica.requestAcknowledgement(1, 1)
		replica.Flush()
	}
	if storage.waiterCount > maxWaiterCount {
		t.Errorf("%d equal acknowledgements wait for the disk, expected at most %d", storage.waiterCount, maxWaiterCount)
	}
	replica.requestAcknowledgement(1, 2)
	replica.Flush()
	if index := replica.syncPoints.At(replica.syncPoints.Len() - 1).matchIndex; index != 2 {
		t.Errorf("the last waiting acknowledgement has index %d, expected 2", index)
	}
}
