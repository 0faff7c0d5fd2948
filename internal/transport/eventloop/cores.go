package eventloop

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// journal/stalls.md has the measurements behind these values.
const (
	// maxCoreCount is the size of a unix.CPUSet.
	maxCoreCount = 1024
	// Moves and yields are spaced by a multiple of the last one's duration, which is long if another program is using the
	// core. The kernel charges a yield as a whole time slice, so that program would otherwise get nearly all of it.
	moveIntervalFactor  = 10
	yieldIntervalFactor = 2
	// starvationTimeout is the time without a round, and then without CPU time, after which a thread counts as starved.
	starvationTimeout = 1500 * time.Microsecond
	// contentionPeriod is the time for which no thread moves to a core on which one has starved.
	contentionPeriod = 10 * time.Millisecond
)

// CoreTable keeps a process's busy event loops on separate cores, and off a core that another thread occupies.
// Linux otherwise lets a loop wait for tens of milliseconds, while other cores are idle between their rounds.
// The zero value is ready for use.
type CoreTable struct {
	cores [maxCoreCount]coreState
	// mutex guards claims. It is held while the affinity of another thread is restricted, and while a thread reads its own.
	mutex  sync.Mutex
	claims []*coreClaim
}

type coreState struct {
	isClaimed      atomic.Bool
	contendedUntil atomic.Int64
}

// coreClaim is one goroutine's entry in a CoreTable.
type coreClaim struct {
	table *CoreTable
	// While isActive, the goroutine is locked to the thread threadID, since each preemption could otherwise change its core.
	isActive, hasCore bool
	core, threadID    int
	// roundAt is the time of the last maintain, and expectedCore the core on which the thread then ran, or to which it moved.
	roundAt, expectedCore   atomic.Int64
	nextMoveAt, nextYieldAt time.Duration
	// allowedCores is the thread's affinity outside a move.
	allowedCores []int
	// observedCPUTime is the thread's at observedAt. The table's mutex guards both.
	observedAt, observedCPUTime time.Duration
}

func (c *coreClaim) setActive(isActive bool) {
	if c.table == nil || isActive == c.isActive {
		return
	}
	c.isActive = isActive
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if isActive {
		runtime.LockOSThread()
		c.threadID = getThreadID()
		c.recordRound(readClock(), getCurrentCore())
		c.table.claims = append(c.table.claims, c)
		return
	}
	c.table.claims = slices.DeleteFunc(c.table.claims, func(other *coreClaim) bool { return other == c })
	c.releaseCore()
	runtime.UnlockOSThread()
}

func (c *coreClaim) recordRound(now time.Duration, core int) {
	c.roundAt.Store(int64(now))
	c.expectedCore.Store(int64(core))
}

// postponeRound keeps a thread that sleeps until roundAt from counting as starved.
func (c *coreClaim) postponeRound(roundAt time.Duration) { c.roundAt.Store(int64(roundAt)) }

// takeCore returns false if another goroutine has claimed core.
func (c *coreClaim) takeCore(core int) bool {
	if c.hasCore && c.core == core {
		return true
	}
	c.releaseCore()
	c.core, c.hasCore = core, c.table.cores[core].isClaimed.CompareAndSwap(false, true)
	return c.hasCore
}

func (c *coreClaim) releaseCore() {
	if c.hasCore {
		c.table.cores[c.core].isClaimed.Store(false)
		c.hasCore = false
	}
}

// maintain is called once in a round. It takes an active claim's thread off another claim's core, and shares its own core
// with a claim's thread that is starved.
func (c *coreClaim) maintain() {
	if !c.isActive {
		return
	}
	now, core := readClock(), getCurrentCore()
	c.recordRound(now, core)
	c.pullStarvedThread(now, core)
	if !c.takeCore(core) {
		runSpaced(&c.nextMoveAt, moveIntervalFactor, c.moveToFreeCore)
	}
}

// yield runs the threads that wait for an active claim's core, such as the log's writer, before the time slice ends.
func (c *coreClaim) yield() {
	if c.isActive {
		runSpaced(&c.nextYieldAt, yieldIntervalFactor, yieldCore)
	}
}

// pullStarvedThread moves at most one thread to core, on which the caller runs.
func (c *coreClaim) pullStarvedThread(now time.Duration, core int) {
	if !c.table.mutex.TryLock() {
		return
	}
	defer c.table.mutex.Unlock()
	for _, other := range c.table.claims {
		if !other.isStarved(now) {
			continue
		}
		c.table.cores[other.expectedCore.Load()].contendedUntil.Store(int64(now + contentionPeriod))
		other.recordRound(now, core)
		c.allowedCores = AppendThreadCores(c.allowedCores[:0])
		moveThread(other.threadID, core, c.allowedCores)
		return
	}
}

// isStarved reports whether an overdue thread has not run since an earlier call. A shorter preemption is no reason to
// share a core: a thread with a backlog has long rounds, and the log's thread preempts it in each.
func (c *coreClaim) isStarved(now time.Duration) bool {
	if now-max(time.Duration(c.roundAt.Load()), c.observedAt) < starvationTimeout {
		return false
	}
	previousCPUTime := c.observedCPUTime
	c.observedAt, c.observedCPUTime = now, readThreadCPUTime(c.threadID)
	return c.observedCPUTime == previousCPUTime
}

func (c *coreClaim) moveToFreeCore() {
	if !c.table.mutex.TryLock() {
		return
	}
	c.allowedCores = AppendThreadCores(c.allowedCores[:0])
	c.table.mutex.Unlock()
	now := readClock()
	for _, core := range c.allowedCores {
		if int64(now) >= c.table.cores[core].contendedUntil.Load() && c.takeCore(core) {
			c.recordRound(now, core)
			moveThread(c.threadID, core, c.allowedCores)
			return
		}
	}
}

func runSpaced(nextAt *time.Duration, intervalFactor time.Duration, function func()) {
	if start := readClock(); start >= *nextAt {
		function()
		*nextAt = start + (1+intervalFactor)*(readClock()-start)
	}
}
