package lockexec

import (
	"sync"
	"syscall"
	"time"
)

// maxQueuedSignalCount bounds the signals that wait for a traversal. The kernel also merges pending signals.
const maxQueuedSignalCount = 64

// signalSender signals a tree in order on its own goroutine, because a traversal can outlast the lease.
type signalSender struct {
	queue chan queuedSignal
	// unpairedSignals has true for a signal that only the supervisor has received, and false for one that only the monitor has.
	unpairedSignals map[syscall.Signal]bool

	mutex sync.Mutex
	// startedAt is the start of the traversal in progress, or zero. lastDuration is that of the one before.
	startedAt    time.Time
	lastDuration time.Duration
}

type queuedSignal struct {
	number     syscall.Signal
	recipients recipientSet
}

func startSignalSender(tree processTree) *signalSender {
	s := &signalSender{queue: make(chan queuedSignal, maxQueuedSignalCount), unpairedSignals: map[syscall.Signal]bool{}}
	go func() {
		for queued := range s.queue {
			s.mutex.Lock()
			s.startedAt = time.Now()
			s.mutex.Unlock()
			tree.signalAll(queued.number, queued.recipients)
			s.mutex.Lock()
			s.startedAt, s.lastDuration = time.Time{}, time.Since(s.startedAt)
			s.mutex.Unlock()
		}
	}()
	return s
}

func (s *signalSender) send(number syscall.Signal, recipients recipientSet) {
	select {
	case s.queue <- queuedSignal{number, recipients}:
	default:
	}
}

// forward sends the signal of update, if it has one.
func (s *signalSender) forward(update updateMessage) {
	switch {
	case update.SkipsGroup:
		s.send(update.Signal, outsideGroup)
		s.completeGroupSignal(update.Signal, false)
	case update.Signal != 0:
		s.send(update.Signal, allDescendants)
	}
}

// completeGroupSignal records that the supervisor, or else the monitor, has received number. Once both have, it sends
// number to the group, which has been skipped: the supervisor is no member, so the sender has named each process.
func (s *signalSender) completeGroupSignal(number syscall.Signal, isSupervisor bool) {
	if wasSupervisor, isPresent := s.unpairedSignals[number]; isPresent && wasSupervisor != isSupervisor {
		delete(s.unpairedSignals, number)
		s.send(number, insideGroup)
	} else {
		s.unpairedSignals[number] = isSupervisor
	}
}

// getTraversalDuration returns the time that the last traversal took, or the present one so far if that is longer.
func (s *signalSender) getTraversalDuration() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startedAt.IsZero() {
		return s.lastDuration
	}
	return max(s.lastDuration, time.Since(s.startedAt))
}

func (s *signalSender) stop() { close(s.queue) }
