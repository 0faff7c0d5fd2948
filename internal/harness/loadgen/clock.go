package loadgen

import (
	"time"
)

// clock gives the time since the Unix epoch, which processes share, and advances monotonically.
type clock struct {
	origin     time.Time
	originUnix time.Duration
}

func newClock() clock {
	c := clock{origin: time.Now()}
	// time.Now reads the wall clock before the monotonic one, so a preemption between the two makes a sample too low.
	for range 5 {
		now := time.Now()
		c.originUnix = max(c.originUnix, time.Duration(now.UnixNano())-now.Sub(c.origin))
	}
	return c
}

func (c *clock) read() time.Duration { return c.originUnix + time.Since(c.origin) }
