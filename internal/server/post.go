package server

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochkv/epochkv/internal/transport"
)

// maxTurnRequestCount ends a turn's client input. Members' messages then wait for one short turn, however many
// requests are queued, so that overload does not look like a failure to them.
const maxTurnRequestCount = 512

// inputs is what waits for a turn.
type inputs struct {
	calls            []func()
	members, clients []*transport.Batch[*session]
}

// postedInputs collects inputs while the process is busy. A turn has a fixed cost of tens of microseconds, in messages
// to peers and log records, so the next turn takes them all, and nobody waits for the mutex.
type postedInputs struct {
	isPending atomic.Bool
	mutex     sync.Mutex
	waiting   inputs
	// running holds what the process has taken over. Client batches stay there until their streams, from
	// nextStreamIndex of the first, have had a turn. The server's mutex guards both.
	running         inputs
	nextStreamIndex int
}

// post runs function as a call of the process: now if that is idle, and otherwise in the current or next turn.
func (s *Server) post(function func()) {
	s.postInput(func(waiting *inputs) { waiting.calls = append(waiting.calls, function) })
}

func (s *Server) postMemberBatch(batch *transport.Batch[*session]) {
	s.postInput(func(waiting *inputs) { waiting.members = append(waiting.members, batch) })
}

func (s *Server) postClientBatch(batch *transport.Batch[*session]) {
	s.postInput(func(waiting *inputs) { waiting.clients = append(waiting.clients, batch) })
}

func (s *Server) postInput(add func(*inputs)) {
	p := &s.posted
	p.mutex.Lock()
	add(&p.waiting)
	p.isPending.Store(true)
	p.mutex.Unlock()
	if s.tryLockProcess() {
		s.endTurn()
	}
}

// runPosted runs turns until no input waits, or another goroutine has taken over. Whoever releases the mutex calls it.
func (s *Server) runPosted() {
	for s.posted.isPending.Load() && s.tryLockProcess() {
		s.finishTurn()
	}
}

// unlock releases the mutex outside a turn.
func (s *Server) unlock() {
	s.mutex.Unlock()
	s.runPosted()
}

func (s *Server) handlePostedLocked() {
	p := &s.posted
	if !p.isPending.Load() {
		return
	}
	running := &p.running
	p.mutex.Lock()
	running.calls, running.members = append(running.calls, p.waiting.calls...), append(running.members, p.waiting.members...)
	running.clients = append(running.clients, p.waiting.clients...)
	clear(p.waiting.calls)
	p.waiting = inputs{p.waiting.calls[:0], p.waiting.members[:0], p.waiting.clients[:0]}
	p.isPending.Store(false)
	p.mutex.Unlock()

	s.sampleClockLocked()
	s.handleBatchesLocked(running.members, 0, math.MaxInt)
	for _, function := range running.calls {
		if !s.isStopped {
			function()
		}
	}
	var finishedCount int
	finishedCount, p.nextStreamIndex = s.handleBatchesLocked(running.clients, p.nextStreamIndex, maxTurnRequestCount)
	clear(running.calls)
	*running = inputs{running.calls[:0], running.members[:0], slices.Delete(running.clients, 0, finishedCount)}
	if len(running.clients) > 0 {
		p.isPending.Store(true)
	}
}
