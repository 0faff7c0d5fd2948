package eventloop

import (
	"sync"
	"sync/atomic"
	"time"
)

// journal/pacing.md has the measurements behind these values.
const (
	// countingPeriod is the time over which a Pace counts callers.
	countingPeriod = 10 * time.Millisecond
	// minCallerCount is the number of callers below which the loops wait for input instead.
	minCallerCount = 16
	// maxCallersPerConnection keeps one connection from pacing the loops: its frames share system calls without a pause.
	maxCallersPerConnection = minCallerCount - 1
	// intervalPerCaller lets the interval grow with the number of callers that can share a round.
	intervalPerCaller = 3 * time.Microsecond
)

// Pace chooses the interval between the rounds of the event loops that share it. At a positive interval no thread is
// woken for input, and all that arrives within one interval shares the round's system calls.
//
// The interval follows the number of concurrent callers, not the request rate: a single caller can be fast, but has
// nothing to share a round with. Each connection counts once in countingPeriod, with the frames of one read, up to
// maxCallersPerConnection.
// A Pace is safe for concurrent use, and its zero value always chooses 0.
type Pace struct {
	MaxInterval time.Duration
	// HasBatchedInput, if set, reports whether most input already arrives in batches, milliseconds apart. Short rounds
	// would then be empty, so the loops wait for input unless they have enough callers for MaxInterval.
	HasBatchedInput func() bool

	// interval applies until expiresAt.
	interval, expiresAt atomic.Int64

	mutex sync.Mutex
	// callerCount belongs to period, and previousCallerCount to the period before it.
	period                           int64
	callerCount, previousCallerCount int
}

// GetInterval returns the current interval, which is 0 while the loops wait for input.
func (p *Pace) GetInterval() time.Duration { return p.getIntervalAt(readClock()) }

// GetUnboundedInterval is GetInterval without the bound of MaxInterval.
func (p *Pace) GetUnboundedInterval() time.Duration { return p.getUnboundedIntervalAt(readClock()) }

func (p *Pace) getIntervalAt(now time.Duration) time.Duration {
	return min(p.getUnboundedIntervalAt(now), p.MaxInterval)
}

func (p *Pace) getUnboundedIntervalAt(now time.Duration) time.Duration {
	if int64(now) >= p.expiresAt.Load() {
		return 0
	}
	return time.Duration(p.interval.Load())
}

// getExpiry returns the earliest time at which the interval can become 0.
func (p *Pace) getExpiry() time.Duration { return time.Duration(p.expiresAt.Load()) }

// getPeriod numbers the counting periods from 1.
func getPeriod(now time.Duration) int64 { return 1 + int64(now/countingPeriod) }

func (p *Pace) addCallers(period int64, count int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if period > p.period+1 {
		p.callerCount = 0
	}
	if period > p.period {
		p.period, p.callerCount, p.previousCallerCount = period, 0, p.callerCount
	}
	p.callerCount += count
	minCount := minCallerCount
	if p.HasBatchedInput != nil && p.HasBatchedInput() {
		minCount = int(p.MaxInterval / intervalPerCaller)
	}
	if callerCount := max(p.callerCount, p.previousCallerCount); callerCount >= minCount {
		p.interval.Store(int64(time.Duration(callerCount) * intervalPerCaller))
	}
	if p.callerCount >= minCount {
		p.expiresAt.Store((p.period + 1) * int64(countingPeriod))
	}
}
