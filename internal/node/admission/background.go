package admission

import (
	"sync/atomic"
	"time"
)

// See journal/catch-up-credits.md.
const (
	// minBackgroundShare and maxBackgroundShare are in cores.
	minBackgroundShare, maxBackgroundShare = 0.1, 4.0
	// backgroundGrowth is the factor for the share in a tick with work in which no request has queued.
	backgroundGrowth = 1.125
	// maxDelayBesideBackground is the queue delay that halves the share.
	maxDelayBesideBackground = 8 * time.Millisecond
	// backgroundIdleTimeout is the time without work after which the share starts at its minimum again.
	backgroundIdleTimeout = time.Second
	// overloadSlowdown divides the rate of work that follows the clock, while requests queue.
	overloadSlowdown = 16
	// maxBackgroundDebt bounds the pause after work that could not be deferred.
	maxBackgroundDebt = 50 * time.Millisecond
)

// BackgroundShare schedules the work that no caller waits for, such as snapshots, repairs and expiries. Its share of
// the CPU time grows until requests queue, and has a minimum. Its zero value is ready for use.
type BackgroundShare struct {
	// debt is the CPU time, in nanoseconds, that the work has taken beyond its share.
	debt              atomic.Int64
	hasRun, hasQueued atomic.Bool
	// Advance sets the remaining fields.
	share             float64
	isOverloaded      bool
	advancedAt, ranAt time.Duration
}

// MayRun reports whether a slice of background work may start. Otherwise its caller asks again after the next tick.
// Any strand may call it.
func (b *BackgroundShare) MayRun() bool { return b.debt.Load() <= 0 }

// GetShare returns the cores that the work may use. Any strand may call it.
func (b *BackgroundShare) GetShare() float64 { return max(b.share, minBackgroundShare) }

// Stretch returns the time for work that the clock would pace at interval. At that pace it could take all the CPU time
// of a starved node. Any strand may call it.
func (b *BackgroundShare) Stretch(interval time.Duration) time.Duration {
	if b.isOverloaded {
		return overloadSlowdown * interval
	}
	return interval
}

// Charge takes the estimated CPU time of a slice. Any strand may call it.
func (b *BackgroundShare) Charge(cost time.Duration) {
	if cost > 0 {
		b.debt.Add(int64(cost))
		b.hasRun.Store(true)
	}
}

// ObserveQueueDelay takes the time for which a request has waited. Any strand may call it.
func (b *BackgroundShare) ObserveQueueDelay(delay time.Duration) {
	if delay > maxDelayBesideBackground && !b.hasQueued.Load() {
		b.hasQueued.Store(true)
	}
}

// Advance adapts the share, and adds that of the time since its last call. No strand may run meanwhile.
func (b *BackgroundShare) Advance(now time.Duration, isOverloaded bool) {
	hasRun, hasQueued := b.hasRun.Swap(false), b.hasQueued.Swap(false)
	if hasRun {
		b.ranAt = now
	}
	switch {
	case isOverloaded || now-b.ranAt >= backgroundIdleTimeout:
		b.share = minBackgroundShare
	case hasQueued:
		b.share /= 2
	case hasRun:
		b.share = min(b.GetShare()*backgroundGrowth, maxBackgroundShare)
	}
	debt := min(max(b.debt.Load(), 0), int64(maxBackgroundDebt))
	b.debt.Store(debt - int64(float64(min(now-b.advancedAt, maxBackgroundDebt))*b.GetShare()))
	b.advancedAt, b.isOverloaded = now, isOverloaded
}
