package node

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/internal/node/kv"
)

// scrubBytesPerSecond is the rate at which a node compares its records with their running hash.
const scrubBytesPerSecond = 4 << 20

// scrubber visits one partition after another, and starts at most one pass in each Tuning.HashInterval.
// The state hashes that copies compare cannot show a record that has changed in memory.
type scrubber struct {
	partition *partition
	cursor    *kv.Cursor
	buffer    []byte
	nextIndex int
	// passStartedAt is the time at which nextIndex was last reset. The bytes so far are paid for at dueAt.
	passStartedAt, dueAt time.Duration
}

func (s *partitionSet) tickScrubber(now time.Duration) {
	const stepBytes, maxBurst = 16 << 10, 50 * time.Millisecond
	r := &s.scrubber
	for r.dueAt = max(r.dueAt, now-maxBurst); r.dueAt <= now; {
		if r.cursor == nil || r.cursor.IsClosed() {
			if r.nextIndex >= len(s.partitionList) {
				if now-r.passStartedAt >= s.tuning.HashInterval {
					r.nextIndex, r.passStartedAt = 0, now
				}
				r.partition, r.cursor, r.buffer = nil, nil, nil
				return
			}
			if r.partition = s.partitionList[r.nextIndex]; r.partition.store.IsSplitting() {
				return
			}
			r.cursor, r.nextIndex = r.partition.store.NewScrubCursor(), r.nextIndex+1
		}
		r.buffer, _ = r.cursor.Next(r.buffer, stepBytes, 0)
		r.dueAt += time.Duration(max(len(r.buffer), stepBytes/4)) * s.node.background.Stretch(time.Second) / scrubBytesPerSecond
		if !r.partition.checkCursor(s.environment, r.cursor) {
			return
		}
	}
}

// checkCursor stops the node, in the strand of e, if cursor has found corrupt memory. The disk still has the right data.
func (p *partition) checkCursor(e *environment, cursor *kv.Cursor) (isIntact bool) {
	err := cursor.Err()
	if err != nil {
		e.stop(fmt.Errorf("partition %d is corrupt in memory, and a restart loads it from the disk: %w", p.id, err))
	}
	return err == nil
}
