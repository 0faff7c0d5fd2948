package eventloop

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
)

// thread runs the rounds of one loop, or of several that share a selector. The first loop's configuration times them.
type thread[T any] struct {
	selector *selector
	loops    []*streamLoop[T]
}

// run repeats rounds until all loops are closed. Between two rounds it follows the Pace, or else waits for work.
func (t *thread[T]) run() {
	config := &t.loops[0].config
	claim := coreClaim{table: config.Cores}
	var activity activityMeter
	defer claim.setActive(false)
	for interval := time.Duration(0); ; {
		startedAt := readClock()
		hasMoreInput := t.readInput(interval > 0)
		hasMoreWork := t.runTasks()
		timeout := t.loops[0].runStep()
		now := readClock()
		interval = config.Pace.getIntervalAt(now)
		claim.setActive(interval > 0 && interval == config.Pace.MaxInterval)
		isQuiet := activity.recordRound(now, interval > 0 || timeout != noTimeout)
		if !isQuiet {
			t.selector.leaveRuntime()
		}
		pause := startedAt + config.GetInterval() - now
		switch {
		case t.reportEndedLoops():
			return
		case hasMoreInput || hasMoreWork || timeout == 0 || interval > 0 && pause <= 0:
			claim.yield()
		case interval > 0:
			claim.postponeRound(now + pause)
			sleep(pause)
		default:
			t.waitForWork(timeout, isQuiet)
		}
		claim.maintain()
	}
}

// reportEndedLoops releases the Close of each loop whose last stream has ended. The thread still serves the others.
func (t *thread[T]) reportEndedLoops() (haveAllEnded bool) {
	haveAllEnded = true
	for _, l := range t.loops {
		haveAllEnded = haveAllEnded && l.isClosing && l.streamCount == 0
	}
	if haveAllEnded {
		t.selector.close()
	}
	for _, l := range t.loops {
		if l.isClosing && l.streamCount == 0 && !l.hasEnded {
			l.hasEnded = true
			close(l.ended)
		}
	}
	return haveAllEnded
}

// readInput hands each loop's input to its handler, and reports whether that has left some behind.
// The first loop is read last, so that its input is the freshest when its tasks run.
func (t *thread[T]) readInput(isPaced bool) (hasMoreInput bool) {
	for index, l := range slices.Backward(t.loops) {
		l.updateStreams()
		if isPaced || index == len(t.loops)-1 {
			t.collectEvents()
		}
		hasMoreInput = l.readInput() || hasMoreInput
	}
	return hasMoreInput
}

// readInput follows a poll, and reads each socket that has input once.
func (l *streamLoop[T]) readInput() (hasMoreInput bool) {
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
func (t *thread[T]) collectEvents() {
	socketCount := 0
	for _, l := range t.loops {
		socketCount += l.streamCount + l.sources.count
	}
	for range 1 + socketCount/maxEventCount {
		eventCount := t.selector.poll()
		t.selector.visitEvents(eventCount, t.dispatchEvent)
		if eventCount < maxEventCount {
			break
		}
	}
}

func (t *thread[T]) dispatchEvent(descriptor int, hasHungUp bool) {
	for _, l := range t.loops {
		l.handleEvent(descriptor, hasHungUp)
	}
}

func (t *thread[T]) runTasks() (hasMoreWork bool) {
	for _, l := range t.loops {
		hasMoreWork = l.runPosted() || hasMoreWork
		if l.config.EndRound != nil {
			hasMoreWork = l.config.EndRound() || hasMoreWork
		}
	}
	return hasMoreWork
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

// waitForWork blocks until the next round has something to do, or for timeout.
func (t *thread[T]) waitForWork(timeout time.Duration, isQuiet bool) {
	for index, l := range t.loops {
		if canSleep := l.markSleeping(); !canSleep {
			for _, earlier := range t.loops[:index] {
				earlier.markAwake(earlier.polledAt)
			}
			return
		}
	}
	if isQuiet {
		t.selector.waitInRuntime()
	} else {
		t.selector.waitUntilReady(timeout)
	}
	now := readClock()
	for _, l := range t.loops {
		l.markAwake(now)
	}
}

// markSleeping makes further work wake the thread. It returns false, instead, if the loop has work already.
func (l *streamLoop[T]) markSleeping() bool {
	l.updateStreams()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.needsRelease = l.waitingCount > 0
	hasWork := l.canRead() || len(l.sources.ready)+len(l.outboxes)+len(l.tasks)+len(l.added) > 0 ||
		l.needsRelease && len(l.released) > 0 || l.isClosed && (!l.isClosing || l.streamCount == 0 && !l.hasEnded)
	l.isSleeping = !hasWork
	return l.isSleeping
}
