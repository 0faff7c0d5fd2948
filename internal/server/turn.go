package server

import (
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
)

// maxRetainedReplyBytes bounds the buffer that a pooled effects keeps, and the frames that an outbox takes unchecked.
const maxRetainedReplyBytes = 4 << 20

// effects holds the work that a turn has requested, which runs after the mutex is released.
type effects struct {
	// tasks each run in a goroutine of their own.
	tasks          []func()
	links, clients []*transport.Outbox
	// frames holds the turn's replies. They reach the connections' own memory, which is rarely cached, after the turn.
	frames  []byte
	replies []replyRun
}

// replyRun is a sequence of frames for one client, which ends at an offset in effects.frames.
type replyRun struct {
	client *session
	id     host.Connection
	end    int
}

// queueReplies moves the frames to the clients' outboxes.
func (e *effects) queueReplies(unsent *backlog) {
	start := 0
	for _, run := range e.replies {
		if run.client.output.AddFrames(e.frames[start:run.end]) {
			e.clients = append(e.clients, &run.client.output)
		}
		if run.client.output.GetUnsentBytes() >= minBacklogBytes {
			unsent.measure(run.client)
		}
		start = run.end
	}
	clear(e.replies)
	if e.frames, e.replies = e.frames[:0], e.replies[:0]; cap(e.frames) > maxRetainedReplyBytes {
		e.frames = nil
	}
}

// beginTurn takes the mutex and samples the clock. It returns false, without the mutex, if the process has stopped.
func (s *Server) beginTurn() bool {
	if s.lockProcess(); s.isStopped {
		s.unlock()
		return false
	}
	return true
}

func (s *Server) sampleClockLocked() { s.now = time.Since(s.startTime) }

func (s *Server) lockProcess() {
	s.mutex.Lock()
	s.sampleClockLocked()
}

func (s *Server) tryLockProcess() bool {
	isLocked := s.mutex.TryLock()
	if isLocked {
		s.sampleClockLocked()
	}
	return isLocked
}

// endTurn flushes the process, releases the mutex and performs the turn's effects, those on the commit path first.
// Callers do not defer it: a process that has panicked must send nothing more.
func (s *Server) endTurn() {
	s.finishTurn()
	if s.posted.isPending.Load() && s.tryLockProcess() {
		s.finishTurn()
		if s.posted.isPending.Load() {
			go s.runPosted() // An event loop must return to its own connections.
		}
	}
}

func (s *Server) finishTurn() {
	s.handlePostedLocked()
	if !s.isStopped {
		s.process.Flush()
	}
	pending := s.effects
	s.effects = nil
	if pending != nil && s.isStopped {
		pending.queueReplies(s.backlog) // Wait ends the connections as soon as it has the mutex.
	}
	s.mutex.Unlock()
	if pending == nil {
		return
	}
	for _, task := range pending.tasks {
		go task()
	}
	for _, output := range pending.links {
		output.Transmit()
	}
	pending.queueReplies(s.backlog)
	transport.TransmitAll(pending.clients)

	clear(pending.tasks)
	clear(pending.links)
	clear(pending.clients)
	pending.tasks, pending.links, pending.clients = pending.tasks[:0], pending.links[:0], pending.clients[:0]
	s.effectPool.Put(pending)
}

func (s *Server) getEffectsLocked() *effects {
	if s.effects == nil {
		var isPooled bool
		if s.effects, isPooled = s.effectPool.Get().(*effects); !isPooled {
			s.effects = &effects{}
		}
	}
	return s.effects
}

// deferTaskLocked starts task in a goroutine when the turn has ended.
func (s *Server) deferTaskLocked(task func()) {
	pending := s.getEffectsLocked()
	pending.tasks = append(pending.tasks, task)
}

// processHost is the view of a Server that its process has. Its methods run within a turn.
type processHost Server

func (h *processHost) Now() time.Duration {
	if h.process == nil {
		return time.Since(h.startTime) // Construction includes recovery, which can take seconds.
	}
	return h.now
}

func (h *processHost) Send(address string, channel host.Channel, message host.Message) {
	(*Server)(h).sendLocked(linkKey{address, channel}, message)
}

func (h *processHost) Reply(connection host.Connection, payload []byte) {
	pending := (*Server)(h).getEffectsLocked()
	if count := len(pending.replies); count == 0 || pending.replies[count-1].id != connection || len(pending.frames) > maxRetainedReplyBytes {
		client := h.sessions[connection]
		if client == nil {
			return
		}
		pending.replies = append(pending.replies, replyRun{client: client, id: connection})
	}
	pending.frames = transport.AppendPayload(pending.frames, payload)
	pending.replies[len(pending.replies)-1].end = len(pending.frames)
}

func (h *processHost) RunDisk(queue host.Queue, work func() error, done func(error)) {
	(*Server)(h).enqueueDiskJobLocked(&h.disks[queue], diskJob{work, done})
}

func (h *processHost) Stop(err error) { (*Server)(h).stopLocked(err) }
