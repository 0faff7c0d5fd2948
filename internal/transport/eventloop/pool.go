package eventloop

import (
	"slices"
	"sync/atomic"
	"time"
)

// journal/thread-pool.md has the measurements behind these values.
const (
	// loadPeriod is the time over which a threadPool measures its load.
	loadPeriod = 8 * time.Millisecond
	// maxBusyPercent is the part of the active threads' time in rounds above which their number doubles.
	maxBusyPercent = 90
	// threadOverheadPercent is about the part of a core that a further thread costs, since it makes all batches smaller.
	threadOverheadPercent = 20
)

// Share is one thread's part of the work of a pool: the items whose index has the remainder Index by Count.
// The zero value stands for a round that follows no pace, and contains everything.
type Share struct{ Index, Count int }

// Contains reports whether the item with index belongs to the share.
func (s Share) Contains(index int) bool { return s.Count == 0 || index%s.Count == s.Index }

// threadPool has a thread for each loop. Without a pace, each waits for the input of its own loop. With one, only as many
// are active as the load needs, and the others are parked. Each active thread then serves its Share of loops, and commonLoop.
type threadPool[T any] struct {
	config     *PollerConfig
	loops      []*streamLoop[T]
	commonLoop *streamLoop[T]

	// activeCount is the number of active threads, which are those of the first loops.
	activeCount atomic.Int64
	// busyTime is the sum of the paced rounds' durations since measuredAt.
	busyTime, measuredAt atomic.Int64
}

// startPool starts the threads of loops, and of commonLoop unless that is nil.
func startPool[T any](loops []*streamLoop[T], commonLoop *streamLoop[T]) {
	p := &threadPool[T]{config: &loops[0].config, loops: loops, commonLoop: commonLoop}
	p.activeCount.Store(1)
	for index, l := range append(slices.Clip(loops), commonLoop) {
		if l != nil {
			go (&thread[T]{pool: p, own: l, index: index, claim: coreClaim{table: p.config.Cores}, parkTimer: time.NewTimer(0)}).run()
		}
	}
}

// getShare returns the Share of the thread with index. That thread is not active unless Index is below Count.
func (p *threadPool[T]) getShare(index int, now time.Duration) Share {
	if p.config.Pace.getIntervalAt(now) == 0 {
		return Share{}
	}
	return Share{Index: index, Count: int(p.activeCount.Load())}
}

// recordRound counts a paced round, and adapts the number of active threads once in loadPeriod.
func (p *threadPool[T]) recordRound(startedAt, now time.Duration) {
	if len(p.loops) == 1 {
		return
	}
	p.busyTime.Add(int64(now - startedAt))
	measuredAt := p.measuredAt.Load()
	elapsed := int64(now) - measuredAt
	if elapsed < int64(loadPeriod) || !p.measuredAt.CompareAndSwap(measuredAt, int64(now)) {
		return
	}
	loadPercent := int(100 * p.busyTime.Swap(0) / elapsed)
	p.activeCount.Store(int64(min(chooseActiveCount(int(p.activeCount.Load()), loadPercent), len(p.loops))))
	p.wakeActiveThreads()
}

// chooseActiveCount takes the load of activeCount threads, in percent of one core.
func chooseActiveCount(activeCount, loadPercent int) int {
	switch {
	case loadPercent > activeCount*maxBusyPercent:
		return 2 * activeCount
	case loadPercent-threadOverheadPercent < (activeCount-1)*maxBusyPercent:
		return max(activeCount-1, 1)
	default:
		return activeCount
	}
}

// wakeActiveThreads ends the waits of the threads that should be active.
func (p *threadPool[T]) wakeActiveThreads() {
	for _, l := range p.loops[:p.activeCount.Load()] {
		l.mutex.Lock()
		l.wakeLocked()
		l.mutex.Unlock()
		select {
		case l.unparked <- struct{}{}:
		default:
		}
	}
}
