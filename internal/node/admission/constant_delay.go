package admission

import "time"

// A delay is constant while it varies by under one constantDelayDivisor.
const constantDelayDivisor = 8

// ConstantDelay recognizes a path that has become longer. A queue would have shrunk under a limit, or overflowed and
// caused retransmissions. Its zero value is ready for use.
type ConstantDelay struct {
	// The delays of the last intervalCount intervals were from lowest to highest.
	lowest, highest time.Duration
	intervalCount   int
}

// ObserveInterval takes the shortest and the mean network delay of an interval. It returns the number of intervals,
// at least 1, for which the delay has been constant and above minDelay.
func (c *ConstantDelay) ObserveInterval(shortest, mean, minDelay time.Duration) (intervalCount int) {
	*c = ConstantDelay{min(c.lowest, shortest), max(c.highest, mean), c.intervalCount + 1}
	if c.lowest <= minDelay || c.highest-c.lowest >= c.lowest/constantDelayDivisor {
		*c = ConstantDelay{shortest, mean, 1}
	}
	return c.intervalCount
}
