package faulttest

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultfs"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
	"github.com/epochkv/epochkv/internal/harness/history"
)

const (
	// The disks are slow and the values large, so that one process can record twice what the cluster sustains.
	overloadValueBytes = 8 << 10
	overloadKeyCount   = 4096
	// overloadTimeout is the time for which the excess load waits for an answer.
	overloadTimeout = 2 * time.Second

	maxRejectionWait    = time.Second
	maxOverloadMemory   = 1 << 30
	minThroughputShare  = 0.8
	throughputProbeTime = 3 * time.Second
)

// rejectionTimer measures the time from each of a client's attempts to its rejection.
type rejectionTimer struct {
	mutex  sync.Mutex
	sentAt map[uint64]time.Time
	waits  []time.Duration
}

func (t *rejectionTimer) noteRequest(request *api.Request) *api.Response {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sentAt[request.CallId] = time.Now()
	return nil
}

func (t *rejectionTimer) noteResponse(response *api.Response) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if sentAt, exists := t.sentAt[response.CallId]; exists && response.Status == api.Status_STATUS_OVERLOADED {
		t.waits = append(t.waits, time.Since(sentAt))
	}
	delete(t.sentAt, response.CallId)
	return true
}

func (t *rejectionTimer) summarize() (count int, p99 time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, p99, _ = getQuantiles(t.waits)
	return len(t.waits), p99
}

// excessLoad writes large values to its own keys in turn.
type excessLoad struct {
	caller                  *caller
	sentCount, successCount atomic.Int64
}

func (l *excessLoad) write() {
	key := fmt.Sprintf("excess/%d", l.sentCount.Add(1)%overloadKeyCount)
	if operation, _ := l.caller.call(newPutRequest(key, overloadValueBytes), overloadTimeout); operation.Outcome == history.OutcomeOK {
		l.successCount.Add(1)
	}
}

// measureRate returns the successful writes per second while send runs.
func (l *excessLoad) measureRate(duration time.Duration, send func(context.Context)) float64 {
	ctx, cancel := context.WithTimeout(l.caller.run.ctx, duration)
	defer cancel()
	start, countBefore := time.Now(), l.successCount.Load()
	send(ctx)
	return float64(l.successCount.Load()-countBefore) / time.Since(start).Seconds()
}

// measureCapacity returns the rate of a closed loop that keeps the disks busy.
func (l *excessLoad) measureCapacity() float64 {
	const writerCount = 128
	return l.measureRate(throughputProbeTime, func(ctx context.Context) {
		l.caller.run.runConcurrently(writerCount, func(int) {
			for ctx.Err() == nil {
				l.write()
			}
		})
	})
}

func runOverload(r *run) {
	s := r.newSetup(4)
	s.rate = 200
	r.start(s)
	for _, id := range r.listNodes() {
		r.setDiskFaults(id, faultfs.Faults{BytesPerSecond: chooseForm(r, 6<<20, 16<<20)})
	}
	excess, rejections := &excessLoad{caller: r.newCaller("excess")}, &rejectionTimer{sentAt: map[uint64]time.Time{}}
	r.network.SetFilter(excess.caller.name, faultnet.Filter{OnRequest: rejections.noteRequest, OnResponse: rejections.noteResponse})
	capacity, before := excess.measureCapacity(), r.observer.getCounts()

	var writers sync.WaitGroup
	overload := period{start: r.addEvent("offer %.0f writes a second", 2*capacity)}
	goodput := excess.measureRate(chooseForm(r, 15*time.Second, 5*time.Minute), func(ctx context.Context) {
		runOpenLoop(ctx, int(2*capacity), func() { writers.Go(excess.write) })
	})
	overload.end = r.addEvent("end the overload")
	writers.Wait()
	r.sleep(time.Second)
	capacityAfter := excess.measureCapacity()

	rejectionCount, rejectionP99 := rejections.summarize()
	epochCount, peakBytes := r.observer.getCounts().epochCount-before.epochCount, int64(0)
	for _, id := range r.listNodes() {
		peakBytes = max(peakBytes, r.getChildState(id).PeakMemoryBytes)
	}
	r.expect(rejectionCount > 0 && rejectionP99 <= maxRejectionWait, "%d rejections with a p99 of %v, expected some within %v", rejectionCount, rejectionP99, maxRejectionWait)
	r.expect(peakBytes <= maxOverloadMemory, "a node used %d bytes, expected at most %d", peakBytes, maxOverloadMemory)
	r.expect(epochCount == 0, "the overload began %d epochs", epochCount)
	r.expect(capacityAfter >= minThroughputShare*capacity, "%.0f writes a second after the overload, and %.0f before it", capacityAfter, capacity)
	r.addFigure("writes_per_second_before", capacity)
	r.addFigure("writes_per_second_during", goodput)
	r.addFigure("writes_per_second_after", capacityAfter)
	r.addCount("refusal_count", rejectionCount)
	r.addDuration("refusal_p99", rejectionP99)
	r.addFigure("peak_node_memory_mb", float64(peakBytes)/1e6)
	r.addDuration("other_clients_p99", r.recorder.measure(overload).P99)
}

// runSlowLearner moves a partition to a node whose disk stores less than the partition's writes.
func runSlowLearner(r *run) {
	const learnerBytesPerSecond = 8 << 20
	const writesPerSecond = 3 * learnerBytesPerSecond / 2 / overloadValueBytes
	s := r.newSetup(1)
	s.NodeCount, s.RackCount, s.rate = 4, 4, 200
	r.start(s)
	excess, learner := &excessLoad{caller: r.newCaller("excess")}, r.findOutsider(r.getTarget())
	r.setDiskFaults(learner, faultfs.Faults{BytesPerSecond: learnerBytesPerSecond})
	ctx, stop := context.WithCancel(r.ctx)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	writers.Go(func() { runOpenLoop(ctx, writesPerSecond, func() { writers.Go(excess.write) }) })
	r.sleep(2 * time.Second)

	move, countBefore := period{start: r.readClock()}, excess.successCount.Load()
	r.move(r.getTarget(), learner)
	move.end = r.readClock()
	r.addDuration("move_time", move.end-move.start)
	r.addFigure("offered_writes_per_second", writesPerSecond)
	r.addFigure("writes_per_second_during", float64(excess.successCount.Load()-countBefore)/(move.end-move.start).Seconds())
	r.addDuration("other_clients_p99", r.recorder.measure(move).P99)
}
