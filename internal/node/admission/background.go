package admission

import (
	"sync/atomic"
	"time"
)

// backgroundDivisor gives background work a tenth of one core's time while requests queue.
const backgroundDivisor = 10

// BackgroundShare schedules the work that no caller waits for, such as snapshots, repairs and expiries. It is unlimited
// while the node keeps up with its requests, and has a minimum share otherwise. Its zero value is ready for use.
type BackgroundShare struct {
	// debt is the CPU time, in nanoseconds, that the work has taken beyond its share.
	debt atomic.Int64
	// Advance sets the remaining fields.
	isLimited  bool
	advancedAt time.Duration
}

// MayRun reports whether a slice of background work may start. Otherwise its caller asks again after the next tick.
// Any strand may call it.
func (b *BackgroundShare) MayRun() bool { return b.debt.Load() <= 0 }

// Charge takes the estimated CPU time of a slice. Any strand may call it.
func (b *BackgroundShare) Charge(cost time.Duration) {
	if b.isLimited {
		b.debt.Add(int64(cost))
	}
}

// Advance adds the share of the time since its last call. No strand may run meanwhile.
func (b *BackgroundShare) Advance(now time.Duration, isLimited bool) {
	share := int64(now-b.advancedAt) / backgroundDivisor
	b.advancedAt, b.isLimited = now, isLimited
	if isLimited {
		b.debt.Store(max(b.debt.Load(), 0) - share)
	} else {
		b.debt.Store(0)
	}
}
