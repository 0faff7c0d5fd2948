package reactor

import (
	"slices"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// selection describes the strands with frames that a thread may start. The others are urgent, and any thread starts them.
// The zero value selects all strands.
type selection struct {
	// share holds the thread's own strands, whose state then stays in its core's cache.
	share eventloop.Share
	// An own strand must have been pending before ownBefore, unless it isRequested. So its input forms one batch in
	// each round. Another strand must have been pending before othersBefore.
	ownBefore, othersBefore time.Time
	isUrgentOnly            bool
}

// urgentStrands selects no strand with frames.
var urgentStrands = selection{isUrgentOnly: true}

// runState is a strand's entry in the runQueue, whose mutex guards it.
type runState struct {
	// isPending is set from pendingSince until the start of the next iteration, and isRequested if not only input has set it.
	isPending, isRequested, isRunning bool
	pendingSince                      time.Time
}

// runQueue decides which strand has its next iteration. It is a fair readers-writer lock for which no thread waits:
// once the process's own strand is due, no other starts, and the thread that finishes last gets it.
// It is safe for concurrent use.
type runQueue struct {
	mutex sync.Mutex
	// waiting holds the strands that are pending and not running, oldest first.
	waiting          []*strand
	runningCount     int
	isProcessRunning bool
	// precedingCount is the number of strands at the start of waiting that the last iteration of the process has delayed.
	// They start before its next one.
	precedingCount int
}

// markPending gives target an iteration that starts after this call.
func (q *runQueue) markPending(target *strand, isRequested bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	target.isRequested = target.isRequested || isRequested
	if target.isPending {
		return
	}
	target.isPending, target.pendingSince = true, time.Now()
	if !target.isRunning {
		q.waiting = append(q.waiting, target)
	}
}

// startNext returns a strand for which the caller must run an iteration and call markFinished, or nil.
func (q *runQueue) startNext(selected selection) *strand {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := q.findNextLocked(selected)
	if index < 0 {
		return nil
	}
	next := q.waiting[index]
	q.waiting = slices.Delete(q.waiting, index, index+1)
	if index < q.precedingCount {
		q.precedingCount--
	}
	next.isPending, next.isRequested, next.isRunning = false, false, true
	q.runningCount, q.isProcessRunning = q.runningCount+1, next.isProcess()
	return next
}

// hasNext reports whether startNext would return a strand.
func (q *runQueue) hasNext(selected selection) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.findNextLocked(selected) >= 0
}

// findNextLocked prefers the process, then the thread's own and the urgent strands, and among those the oldest.
func (q *runQueue) findNextLocked(selected selection) int {
	processIndex := slices.IndexFunc(q.waiting, (*strand).isProcess)
	isProcessDue := processIndex >= 0 && q.precedingCount == 0
	switch {
	case q.isProcessRunning || isProcessDue && q.runningCount > 0:
		return -1
	case isProcessDue:
		return processIndex
	}
	stolenIndex := -1
	for index, waiting := range q.waiting {
		switch {
		case waiting.isProcess():
		case waiting.handler == nil || selected == selection{}:
			return index
		case selected.isUrgentOnly:
		case selected.share.Contains(waiting.index) && (waiting.isRequested || !waiting.pendingSince.After(selected.ownBefore)):
			return index
		case stolenIndex < 0 && waiting.pendingSince.Before(selected.othersBefore):
			stolenIndex = index
		}
	}
	return stolenIndex
}

func (q *runQueue) markFinished(finished *strand) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isProcessRunning {
		q.precedingCount = len(q.waiting)
	}
	finished.isRunning, q.isProcessRunning = false, false
	q.runningCount--
	if finished.isPending {
		q.waiting = append(q.waiting, finished)
	}
}
