package reactor

import (
	"runtime"
	"time"

	"github.com/epochkv/epochkv/internal/transport"
)

const (
	// maxIterationRequestCount ends an iteration's client input. Members' messages then wait for one short iteration, however many
	// requests are queued, so that overload does not look like a failure to them.
	maxIterationRequestCount = 512
	// maxRequestDuration also ends it, because the cost of a request depends on the data.
	maxRequestDuration = 50 * time.Millisecond
	// requestsPerClockRead divides prefetchCount. It is small, because a short request can cause a log entry of 4 MiB.
	requestsPerClockRead = 4
	// maxEffectDelay is the time after which a thread starts no further strand with frames, and performs its effects.
	maxEffectDelay = maxRoundInterval
)

// effects holds the work that one thread's consecutive iterations have requested, so that they share system calls.
type effects struct {
	// logTask, if not nil, runs on the log's worker.
	logTask func()
	// tasks each run in a goroutine of their own.
	tasks          []func()
	links, clients []*transport.Outbox
	// replies and queuedRunCounts are indexed by event loop. After each iteration, the first moves to the reply queues.
	replies         []*replyBatch
	queuedRunCounts []int
}

// runIterations runs the selected strands, and then performs their effects. It reports whether it has left one behind.
func (s *Server) runIterations(selected selection) (hasBacklog bool) {
	next := s.runQueue.startNext(selected)
	if next == nil {
		return false
	}
	pending, startedAt, current := s.takeEffects(), time.Now(), selected
	for ; next != nil; next = s.runQueue.startNext(current) {
		// Nothing is deferred: a process that has panicked must send nothing more.
		next.runIteration(pending)
		s.runQueue.markFinished(next)
		if time.Since(startedAt) >= maxEffectDelay {
			current = urgentStrands
			if next.isProcess() {
				break // It is urgent, and can have a backlog.
			}
		}
	}
	s.performEffects(pending)
	if !s.isPaced() && s.runQueue.hasNext(selection{}) {
		s.postIterations()
	}
	return current != selected && s.runQueue.hasNext(selected)
}

// runIteration passes the strand its members' messages, then its calls, then some of its requests, and flushes it.
func (t *strand) runIteration(pending *effects) {
	s, startedAt := t.server, time.Now()
	t.takeInput()
	t.now, t.effects = s.clock.Now(), pending
	if t.isProcess() {
		for _, other := range s.strands {
			other.now, other.effects = t.now, pending
		}
	}
	t.handleFrames(t.taken.messages)
	for _, function := range t.taken.calls {
		if !s.isStopped.Load() {
			function()
		}
	}
	clear(t.taken.calls)
	t.handleRequests(startedAt)
	if !s.isStopped.Load() {
		t.target.Flush()
	}
	s.queueReplies(pending)
	if t.isProcess() {
		s.publishProcessState()
	}
}

// takeInput takes over the posted input. Requests stay posted while earlier ones fill an iteration.
func (t *strand) takeInput() {
	taken, posted := &t.taken, &t.posted
	t.mutex.Lock()
	defer t.mutex.Unlock()
	taken.calls, posted.calls = posted.calls, taken.calls[:0]
	taken.messages, posted.messages = posted.messages, taken.messages[:0]
	switch remaining := taken.requests[t.nextRequestIndex:]; {
	case len(remaining) == 0:
		taken.requests, posted.requests, t.nextRequestIndex = posted.requests, taken.requests[:0], 0
	case len(remaining) <= maxIterationRequestCount:
		merged := append(append(taken.requests[:0], remaining...), posted.requests...)
		clear(posted.requests)
		taken.requests, posted.requests, t.nextRequestIndex = merged, posted.requests[:0], 0
	}
}

// handleRequests measures from startedAt, because all strands share the mutex of the server's clock.
func (t *strand) handleRequests(startedAt time.Time) {
	requests := t.taken.requests
	end := min(t.nextRequestIndex+maxIterationRequestCount, len(requests))
	for announcedEnd := t.nextRequestIndex; t.nextRequestIndex < end; {
		start := t.nextRequestIndex
		if start == announcedEnd && !t.server.isStopped.Load() {
			announcedEnd = min(start+prefetchCount, end)
			t.announceRequests(requests[start:announcedEnd], requests[announcedEnd:end])
		}
		t.nextRequestIndex = min(start+requestsPerClockRead, end)
		t.handleFrames(requests[start:t.nextRequestIndex])
		if t.nextRequestIndex < end && time.Since(startedAt) >= maxRequestDuration {
			end = t.nextRequestIndex
		}
	}
	if end < len(requests) {
		t.RequestFlush()
	} else if cap(requests) > maxRetainedFrameCount {
		t.taken.requests, t.nextRequestIndex = nil, 0
	}
}

// performEffects starts with those on the commit path, and releases pending.
func (s *Server) performEffects(pending *effects) {
	for _, output := range pending.links {
		output.Transmit()
	}
	if pending.logTask != nil {
		s.logWorker.Submit(pending.logTask)
		pending.logTask = nil
	}
	for _, task := range pending.tasks {
		go task()
	}
	s.sendReplies(pending)
	if len(pending.tasks) > 0 && s.logWorker == nil {
		runtime.Gosched() // This thread starts a disk write sooner than the one that is being woken for it.
	}

	clear(pending.tasks)
	clear(pending.links)
	clear(pending.clients)
	pending.tasks, pending.links, pending.clients = pending.tasks[:0], pending.links[:0], pending.clients[:0]
	s.effectPool.Put(pending)
}

func (s *Server) takeEffects() *effects {
	if pooled, isPooled := s.effectPool.Get().(*effects); isPooled {
		return pooled
	}
	loopCount := len(s.replyQueues)
	return &effects{replies: make([]*replyBatch, loopCount), queuedRunCounts: make([]int, loopCount)}
}
