package server

import (
	"sync"
	"sync/atomic"
)

// postedCalls holds the calls that found the process busy.
type postedCalls struct {
	isPending atomic.Bool
	mutex     sync.Mutex
	calls     []func()
	// running is the spare buffer. The server's mutex guards it.
	running []func()
}

// post runs function as a call of the process: now if that is idle, and otherwise in the current or next turn.
// A goroutine that slept on the mutex would lose it to the event loops until the mutex changed to direct handoffs,
// each of which leaves the process idle for a wake-up.
func (s *Server) post(function func()) {
	p := &s.posted
	p.mutex.Lock()
	p.calls = append(p.calls, function)
	p.isPending.Store(true)
	p.mutex.Unlock()
	if s.tryLockProcess() {
		s.endTurn()
	}
}

func (s *Server) runPostedLocked() {
	p := &s.posted
	if !p.isPending.Load() {
		return
	}
	p.mutex.Lock()
	p.calls, p.running = p.running[:0], p.calls
	p.isPending.Store(false)
	p.mutex.Unlock()
	s.sampleClockLocked()
	for _, function := range p.running {
		if !s.isStopped {
			function()
		}
	}
	clear(p.running)
}
