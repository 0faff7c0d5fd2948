// Package pacedconn decides when the connections of the HTTP and gRPC servers are read and written.
//
// Those servers run goroutines for each connection and call, and Go's scheduler has no priorities. A Queue therefore
// leaves input in its socket until the process has CPU time for it, and a Poller serves many connections in rounds.
// journal/gateway-connections.md and journal/gateway-scheduler.md have the measurements behind the constants.
package pacedconn

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/host/requestqueue"
)

const (
	// Input waits while the process has maxRunQueueLength running and runnable goroutines for each core. Releases then
	// fill the run queues to burstLength, so that their calls share wake-ups.
	maxRunQueueLength = 6
	burstLength       = 16
	retryInterval     = 100 * time.Microsecond
	// maxStallDuration bounds the time without a release, because an embedding test can keep the run queues long.
	maxStallDuration = 20 * time.Millisecond
)

// waiter is input that waits in a Queue.
type waiter interface {
	// release lets the input be processed. It must not block or call the Queue.
	release()
}

// Queue releases input while Go's run queues are short, so that a flood's goroutines never delay the event loops and
// the log writer by more than a few calls. Its order is that of native requests. It is safe for concurrent use.
type Queue struct {
	createdAt time.Time
	coreCount int
	delay     atomic.Int64
	// lateAt is the time of the last late turn. overloadedAt is that of the first one after probationDuration without any.
	lateAt, overloadedAt atomic.Int64

	mutex         sync.Mutex
	countRunnable func() int
	inputs        requestqueue.Queue[turn]
	// inputCount numbers the inputs. A connection has few at a time, so each is a flow of its own.
	inputCount  host.Connection
	longestWait recentMaximum
	// progressAt is the time of the last release, or the start of the backlog if that is later.
	progressAt time.Duration
	isRetrying bool
}

// NewQueue returns an empty Queue. countRunnable returns the number of running and runnable goroutines.
// If it is nil, the Queue asks the Go runtime.
func NewQueue(countRunnable func() int) *Queue {
	if countRunnable == nil {
		samples := []metrics.Sample{
			{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"},
		}
		countRunnable = func() int {
			metrics.Read(samples)
			return int(samples[0].Value.Uint64() + samples[1].Value.Uint64())
		}
	}
	return &Queue{createdAt: time.Now(), coreCount: min(runtime.NumCPU(), runtime.GOMAXPROCS(0)), countRunnable: countRunnable}
}

// NewFlow returns the Flow of a new connection.
func (q *Queue) NewFlow() *Flow { return &Flow{queue: q} }

// GetDelay returns the longest recent wait of an input, or 0 if none waits.
func (q *Queue) GetDelay() time.Duration { return time.Duration(q.delay.Load()) }

func (q *Queue) readClock() time.Duration { return time.Since(q.createdAt) }

func (q *Queue) addInput(inputs ...input) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := q.readClock()
	if q.inputs.Len() == 0 {
		q.progressAt = now
	}
	for index := range inputs {
		added := &inputs[index]
		q.inputCount++
		added.Connection, added.ArrivedAt = q.inputCount, now
		if !q.inputs.Push(added) { // The limits on connections and calls are lower than the queue's.
			added.Value.waiter.release()
		}
	}
	q.releaseInputLocked(now)
}

func (q *Queue) handleRetryTimer() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isRetrying = false
	q.releaseInputLocked(q.readClock())
}

func (q *Queue) releaseInputLocked(now time.Duration) {
	releaseCount, runnableCount := 0, q.countRunnable()
	if runnableCount < maxRunQueueLength*q.coreCount {
		releaseCount = burstLength*q.coreCount - runnableCount
	} else if now-q.progressAt >= maxStallDuration {
		releaseCount = 1
	}
	for ; releaseCount > 0 && q.inputs.Len() > 0; releaseCount-- {
		q.releaseNextLocked(now)
	}
	if q.inputs.Len() == 0 {
		q.delay.Store(0)
		return
	}
	q.delay.Store(int64(q.longestWait.getValue(q.createdAt.Add(now))))
	if !q.isRetrying {
		q.isRetrying = true
		time.AfterFunc(retryInterval, q.handleRetryTimer)
	}
}

func (q *Queue) releaseNextLocked(now time.Duration) {
	next, _ := q.inputs.Pop(now)
	if flow, wait := next.Value.flow, now-next.ArrivedAt; flow != nil {
		q.longestWait.addValue(wait, q.createdAt.Add(now))
		if isLate := flow.startTurn(wait); isLate {
			q.recordLateTurn(now)
		}
	}
	next.Value.waiter.release()
	q.progressAt = now
}

func (q *Queue) recordLateTurn(now time.Duration) {
	if previous := time.Duration(q.lateAt.Swap(int64(now))); previous == 0 || now-previous >= probationDuration {
		q.overloadedAt.Store(int64(now))
	}
}
