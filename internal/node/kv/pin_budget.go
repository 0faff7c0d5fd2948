package kv

import (
	"cmp"
	"slices"
	"time"
)

// PinBudget applies maxPinnedBytes to the histories of several stores together. The zero value has no store.
type PinBudget struct {
	logs        []pinnedLog
	excessBytes int
}

// pinnedLog is a pinned eventLog above its budget. now is the lease clock of its store.
type pinnedLog struct {
	*eventLog
	budgetBytes int
	now         time.Duration
}

func (l pinnedLog) getExcessBytes() int { return max(l.totalBytes-l.budgetBytes, 0) }

func (l pinnedLog) getOldestAge() time.Duration { return l.now - l.blocks.At(0).lastTime }

// AddStore counts the pinned events of store, which must not change until TrimHistories.
func (b *PinBudget) AddStore(store *Store, now time.Duration) {
	h := &store.history
	changeBytes, renewalBytes := h.divideBudget()
	for _, log := range [...]pinnedLog{{&h.changes, changeBytes, now}, {&h.renewals, renewalBytes, now}} {
		if now < log.pinnedUntil && log.getExcessBytes() > 0 {
			b.logs, b.excessBytes = append(b.logs, log), b.excessBytes+log.getExcessBytes()
		}
	}
}

// TrimHistories drops the oldest events of all added stores, until the rest fit or are within historyGracePeriod.
func (b *PinBudget) TrimHistories() {
	for b.excessBytes > maxPinnedBytes {
		oldest := slices.MaxFunc(b.logs, func(first, second pinnedLog) int { return cmp.Compare(first.getOldestAge(), second.getOldestAge()) })
		if oldest.getOldestAge() < historyGracePeriod {
			return
		}
		b.excessBytes -= oldest.getExcessBytes()
		oldest.dropOldestBlock()
		b.excessBytes += oldest.getExcessBytes()
		if oldest.getExcessBytes() == 0 {
			b.logs = slices.DeleteFunc(b.logs, func(log pinnedLog) bool { return log == oldest })
		}
	}
}
