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
	queue chan updateMessage

	mutex sync.Mutex
	// startedAt is the start of the traversal in progress, or zero. lastDuration is that of the one before.
	startedAt    time.Time
	lastDuration time.Duration
}

func startSignalSender(tree processTree) *signalSender {
	s := &signalSender{queue: make(chan updateMessage, maxQueuedSignalCount)}
	go func() {
		for update := range s.queue {
			s.mutex.Lock()
			s.startedAt = time.Now()
			s.mutex.Unlock()
			tree.signalAll(update.Signal, update.SkipsGroup)
			s.mutex.Lock()
			s.startedAt, s.lastDuration = time.Time{}, time.Since(s.startedAt)
			s.mutex.Unlock()
		}
	}()
	return s
}

func (s *signalSender) send(number syscall.Signal, skipsGroup bool) {
	select {
	case s.queue <- updateMessage{Signal: number, SkipsGroup: skipsGroup}:
	default:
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
