package policy

import (
	"time"
)

// Stopwatch measures for how long a condition has held without interruption.
type Stopwatch struct {
	IsRunning bool
	StartedAt time.Duration
}

// Start returns the time at which the condition began to hold.
func (s *Stopwatch) Start(now time.Duration) time.Duration {
	if !s.IsRunning {
		s.IsRunning, s.StartedAt = true, now
	}
	return s.StartedAt
}

// Stop records that the condition does not hold.
func (s *Stopwatch) Stop() { s.IsRunning = false }
