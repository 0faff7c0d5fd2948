package node

import "time"

// leaseClockGrace is the time for which a lease clock runs after the last evidence that its partition serves.
const leaseClockGrace = 100 * time.Millisecond

// leaseClock measures the time in which a partition served. It never runs faster than the monotonic clock,
// so a TTL counted on it never ends early, and an outage, a pause or a clock jump adds at most leaseClockGrace.
// A jump adds time that has not passed, so leases expire leaseClockGrace after their deadlines.
type leaseClock struct {
	elapsed, readAt, runsUntil time.Duration
}

func (c *leaseClock) read(now time.Duration) time.Duration {
	c.elapsed += max(0, min(now, c.runsUntil)-c.readAt)
	c.readAt = max(c.readAt, now)
	return c.elapsed
}

// extend records evidence that the partition serves at now.
func (c *leaseClock) extend(now time.Duration) {
	c.read(now)
	c.runsUntil = now + leaseClockGrace
}
