//go:build !race

package kv

import (
	"runtime/debug"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// The race detector makes a sync.Pool discard items.
func TestPeriodicBurstsReuseBlocks(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	events, record := newHistory(), make([]byte, 400)
	var pending byteQueue
	var now time.Duration
	runBurst := func() {
		now += time.Second
		for range 5000 {
			pending.push(append(pending.reserve(len(record)), record...))
		}
		for pending.items.Len() > 0 {
			events.add(storedEvent{version: 1, kind: api.EventType_EVENT_TYPE_RENEW, encoded: pending.pop()}, now)
			events.trim(now)
		}
	}
	for range HistoryRetention / time.Second {
		runBurst()
	}
	if count := testing.AllocsPerRun(20, runBurst); count > 1 {
		t.Errorf("%v allocations for each burst, expected at most 1", count)
	}
}
