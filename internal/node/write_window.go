package node

import (
	"math"
	"time"
)

const (
	// maxCommitDelay is the wait for a commit beyond which a partition takes fewer writes.
	maxCommitDelay = 200 * time.Millisecond
	// windowInterval is the time between two adjustments of a writeWindow.
	windowInterval = 100 * time.Millisecond
	minWindowBytes = 64 << 10
	maxWindowBytes = math.MaxInt32
)

// writeWindow bounds a partition's uncommitted entries by what its members' disks commit within maxCommitDelay.
// A fixed bound would let a slow disk queue writes for longer than clients wait. See journal/real-process-faults.md.
type writeWindow struct {
	// limitBytes is 0 until the first delay.
	limitBytes int
	adjustedAt time.Duration
	// resumedAt is the end of the node's last pause, whose length says nothing about the load.
	resumedAt time.Duration
}

// isFull reports whether a write must be refused. Renewals may exceed the limit by as much again.
func (w *writeWindow) isFull(uncommittedBytes int, isRenewal bool) bool {
	if isRenewal {
		uncommittedBytes /= 2
	}
	return w.limitBytes != 0 && uncommittedBytes >= w.limitBytes
}

// adjust shrinks the window by a quarter while delay exceeds maxCommitDelay, and otherwise grows it by an eighth.
func (w *writeWindow) adjust(now, delay time.Duration, uncommittedBytes int) {
	w.adjustedAt = now
	if delay <= maxCommitDelay {
		w.limitBytes = min(w.limitBytes+w.limitBytes/8, maxWindowBytes)
		return
	}
	if w.limitBytes == 0 || uncommittedBytes < w.limitBytes {
		w.limitBytes = uncommittedBytes
	}
	w.limitBytes = max(w.limitBytes-w.limitBytes/4, minWindowBytes)
}

// adjustWindow measures the wait of the oldest response that needs a commit.
func (s *service) adjustWindow(now time.Duration) {
	if now-s.window.adjustedAt < windowInterval {
		return
	}
	if now-s.window.adjustedAt >= windowInterval+pauseThreshold {
		s.window.resumedAt = now
	}
	if !s.partition.copy.HasQuorum() {
		// Fewer writes would not shorten the wait.
		s.window = writeWindow{adjustedAt: now}
		return
	}
	var delay time.Duration
	if pending := s.committing.responses.Items(); len(pending) > 0 {
		delay = now - max(pending[0].queuedAt, s.window.resumedAt)
	}
	s.window.adjust(now, delay, s.partition.copy.GetUncommittedBytes())
}
