package eventloop

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
)

// thread runs the rounds of its own loop, or those that its pool assigns to it.
type thread[T any] struct {
	pool *threadPool[T]
	own  *streamLoop[T]
	// index is that of own in the pool's loops. It is their number for the common loop, whose thread is never active.
	index int
	// served holds the loops of the current round.
	served    []*streamLoop[T]
	claim     coreClaim
	activity  activityMeter
	parkTimer *time.Timer
}

// run repeats rounds until its own loop has ended. Between two rounds it follows the Pace, or else waits for work.
func (t *thread[T]) run() {
	defer t.claim.setActive(false)
	config := t.pool.config
	for hasSpareTime := false; !t.own.endIfDrained(); {
		startedAt := readClock()
		share := t.pool.getShare(t.index, startedAt)
		if share.Count > 0 && share.Index >= share.Count {
			t.park(startedAt)
			continue
		}
		t.selectLoops(share, hasSpareTime)
		hasMoreWork := t.runRound(share)
		timeout := t.own.runStep()
		now := readClock()
		interval := config.Pace.getIntervalAt(now)
		t.claim.setActive(share.Count > 1 && interval == config.Pace.MaxInterval)
		isQuiet := t.activity.recordRound(now, interval > 0 || timeout != noTimeout)
		if !isQuiet {
			t.own.selector.leaveRuntime()
		}
		if share.Count > 0 {
			t.pool.recordRound(startedAt, now)
		}
		pause := startedAt + config.GetInterval(share.Count) - now
		hasSpareTime = !hasMoreWork && pause > 0
		switch {
		case hasMoreWork || timeout == 0 || (interval > 0) != (share.Count > 0) || interval > 0 && pause <= 0:
			t.claim.yield()
		case interval > 0:
			t.claim.postponeRound(now + pause)
			sleep(pause)
		default:
			t.own.waitForWork(timeout, isQuiet)
		}
		t.claim.maintain()
	}
}

// park leaves the thread's loop to the active threads, until the pool needs the thread or the pace may have ended.
func (t *thread[T]) park(now time.Duration) {
	t.claim.setActive(false)
	t.activity.recordRound(now, true)
	t.own.selector.leaveRuntime()
	t.pool.wakeActiveThreads()
	t.parkTimer.Reset(t.pool.config.Pace.getExpiry() - now)
	select {
	case <-t.parkTimer.C:
	case <-t.own.unparked:
	}
}

// runRound reads the served loops, runs the pool's work, and writes the loops' output. It skips a loop that another
// thread has locked.
func (t *thread[T]) runRound(share Share) (hasMoreWork bool) {
	for _, l := range t.served {
		if l.roundMutex.TryLock() {
			l.needsRound = l.readInput()
			hasMoreWork = hasMoreWork || l.needsRound
			l.roundMutex.Unlock()
		}
	}
	if runWork := t.pool.config.RunWork; runWork != nil {
		hasMoreWork = runWork(share) || hasMoreWork
	}
	for _, l := range slices.Backward(t.served) {
		if l.roundMutex.TryLock() {
			l.needsRound = l.runPosted() || l.needsRound
			hasMoreWork = hasMoreWork || l.needsRound
			l.roundMutex.Unlock()
		}
	}
	return hasMoreWork
}

// selectLoops sets served. A thread with spare time serves all loops, which shortens their waits and relieves a busier
// thread. The common loop is last, so that its input is the freshest when the work runs.
func (t *thread[T]) selectLoops(share Share, hasSpareTime bool) {
	if t.served = t.served[:0]; share.Count == 0 {
		t.served = append(t.served, t.own)
		return
	}
	for index, l := range t.pool.loops {
		if hasSpareTime || share.Contains(index) {
			t.served = append(t.served, l)
		}
	}
	if t.pool.commonLoop != nil {
		t.served = append(t.served, t.pool.commonLoop)
	}
}

// endIfDrained ends a closed loop after its last stream. roundMutex then stays locked.
func (l *streamLoop[T]) endIfDrained() (hasEnded bool) {
	if !l.roundMutex.TryLock() {
		return false
	}
	if !l.isClosing || l.streamCount > 0 {
		l.roundMutex.Unlock()
		return false
	}
	l.selector.close()
	close(l.ended)
	return true
}

// readInput reads each socket that has input once, and reports whether that has left some behind.
func (l *streamLoop[T]) readInput() (hasMoreInput bool) {
	l.updateStreams()
	l.collectEvents()
	polledAt := readClock()
	hasMoreInput = l.readSources()
	l.polledAt = polledAt // The input of the sources has waited since the previous poll.
	if l.canRead() {
		hasMoreInput = l.readBatch(maxHungUpCount) || hasMoreInput
	}
	for l.ready.Len() > 0 {
		hasMoreInput = l.readBatch(0) || hasMoreInput
	}
	if l.config.EndInput != nil {
		hasMoreInput = l.config.EndInput(l.index) || hasMoreInput
	}
	return hasMoreInput || l.canRead()
}

// collectEvents empties epoll's list.
func (l *streamLoop[T]) collectEvents() {
	for range 1 + (l.streamCount+l.sources.count)/maxEventCount {
		eventCount := l.selector.poll()
		l.selector.visitEvents(eventCount, l.handleEvent)
		if eventCount < maxEventCount {
			break
		}
	}
}

// runPosted runs the tasks, and transmits the outboxes, that have been left to the loop.
// It reports whether a task has asked for the next round at once.
func (l *loop) runPosted() (hasMoreWork bool) {
	l.mutex.Lock()
	l.dueOutboxes, l.outboxes = l.outboxes, l.dueOutboxes[:0]
	l.dueTasks, l.tasks = l.tasks, l.dueTasks[:0]
	l.mutex.Unlock()
	for _, task := range l.dueTasks {
		hasMoreWork = task.Run(&l.dueOutboxes) || hasMoreWork
	}
	transport.TransmitEach(l.dueOutboxes)
	clear(l.dueTasks)
	clear(l.dueOutboxes)
	return hasMoreWork
}

// waitForWork blocks until the next round has something to do, or for timeout. Meanwhile no other thread serves the loop.
func (l *streamLoop[T]) waitForWork(timeout time.Duration, isQuiet bool) {
	l.roundMutex.Lock()
	defer l.roundMutex.Unlock()
	if canSleep := l.markSleeping(); !canSleep {
		return
	}
	if isQuiet {
		l.selector.waitInRuntime()
	} else {
		l.selector.waitUntilReady(timeout)
	}
	l.markAwake(readClock())
}

// markSleeping makes further work wake the thread. It returns false, instead, if the loop has work already.
func (l *streamLoop[T]) markSleeping() bool {
	l.updateStreams()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.needsRelease = l.waitingCount > 0
	hasWork := l.needsRound || l.canRead() || len(l.sources.ready)+len(l.outboxes)+len(l.tasks)+len(l.added) > 0 ||
		l.needsRelease && len(l.released) > 0 || l.isClosed && (!l.isClosing || l.streamCount == 0) ||
		l.config.Pace.GetInterval() > 0
	l.isSleeping = !hasWork
	return l.isSleeping
}
