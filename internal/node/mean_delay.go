package node

import (
	"slices"
	"time"
)

const (
	// meanDelaySecondCount is the number of seconds for which a meanDelayHistory keeps a mean.
	meanDelaySecondCount    = 3
	delayIntervalsPerSecond = int(time.Second / delayInterval)
	// floorGrowth is added to a link's shortest round trip in each interval, so that a longer route becomes normal within minutes.
	floorGrowth = 10 * time.Microsecond
)

// roundTripMean sums one link's round trips in the present delay interval.
type roundTripMean struct {
	sum   time.Duration
	count int
	// previous is the mean of the last interval that has had a round trip.
	previous time.Duration
	// floor is the link's own shortest round trip, so that a distant node is not taken for a slow one, even without zones.
	floor time.Duration
}

func (m *roundTripMean) add(roundTrip time.Duration) {
	m.sum, m.count, m.floor = m.sum+roundTrip, m.count+1, minNonzero(m.floor, roundTrip)
}

// takeExcess returns the interval's mean above the floor, and starts the next interval. count must be positive.
func (m *roundTripMean) takeExcess() time.Duration {
	mean, floor := m.sum/time.Duration(m.count), m.floor
	*m = roundTripMean{previous: mean, floor: floor + floorGrowth}
	return mean - floor
}

// meanDelayHistory holds the node's mean delay in each of the latest delay intervals, starting with the last complete one.
// Peers keep sending while the node is stalled, so their messages sample its stalls as the clients' requests do.
// A maximum cannot tell a rare stall from a frequent one. See journal/bursts-of-steal-time.md.
type meanDelayHistory [meanDelaySecondCount * delayIntervalsPerSecond]time.Duration

// endInterval adds the excess of the link at the lower quartile.
// Slow peers then raise it only if they are over three quarters of all.
func (h *meanDelayHistory) endInterval(peers []*peer) {
	delays := make([]time.Duration, 0, len(peers))
	for _, p := range peers {
		if p.timer.mean.count > 0 {
			delays = append(delays, p.timer.mean.takeExcess())
		}
	}
	delay := time.Duration(0)
	// A single link does not show which end is slow.
	if slices.Sort(delays); len(delays) > 1 {
		delay = delays[(len(delays)-1)/4]
	}
	shiftIn(h[:], delay)
}

// getRange returns the lowest and the highest mean of a second.
func (h *meanDelayHistory) getRange() (lowest, highest time.Duration) {
	var means [meanDelaySecondCount]time.Duration
	for index, delay := range h {
		means[index/delayIntervalsPerSecond] += delay / time.Duration(delayIntervalsPerSecond)
	}
	return slices.Min(means[:]), slices.Max(means[:])
}
