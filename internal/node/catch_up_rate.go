package node

import (
	"cmp"
	"sync/atomic"
	"time"
)

// Catch-up that no quorum waits for takes only the packets that the requests leave. See journal/zone-at-a-packet-limit.md.
const (
	// The rates are in bytes a second. The lowest is one chunk, and the highest exceeds what the CPU share allows.
	minCatchUpRate, maxCatchUpRate = 128 << 10, 1 << 30
	// The links are idle below a mean delay of idleDelay, and calm below calmDelay. Only on idle ones does a catch-up
	// start at full speed: calm ones can be a tenth below their limit.
	idleDelay, calmDelay = time.Millisecond, 5 * time.Millisecond
	// queueMemory is the number of delay intervals for which a queue explains late commits.
	queueMemory = 16
	// The rate halves if the mean delay has grown by a half and by maxAddedDelay, or if the queue never empties.
	maxAddedDelay = 10 * time.Millisecond
	// The rate grows by these factors in a delayInterval: on calm links, on busy ones, and near the last one that was too high.
	calmRateGrowth, busyRateGrowth, probingRateGrowth = 2, 1.25, 1.0625
	// catchUpBurstDuration is the time whose bytes may be sent at once.
	catchUpBurstDuration = 20 * time.Millisecond
	// maxCatchUpDebt bounds the pause after bytes that could not be deferred.
	maxCatchUpDebt = time.Second
	// A link's base round trip grows by the elapsed time over baseDriftDivisor, so that a longer path is no queue for long.
	baseDriftDivisor = 2000
)

// catchUpRate limits the bytes of catch-up that a node sends and receives, by the queue that all its links have.
// Its zero value has no limit.
type catchUpRate struct {
	// debt is the bytes beyond the rate, and usedBytes those of the present interval.
	debt, usedBytes atomic.Int64
	// advance sets the remaining fields. rate is 0 for maxCatchUpRate.
	rate, congestedRate float64
	// queueCountdown is queueMemory after an interval with a queue, and falls by 1 with each other.
	queueCountdown int
	// requestDelay is the smoothed mean delay of the intervals with little or no catch-up.
	requestDelay               time.Duration
	advancedAt, intervalEndsAt time.Duration
}

func (r *catchUpRate) getRate() float64 {
	if r.rate == 0 {
		return maxCatchUpRate
	}
	return r.rate
}

func (r *catchUpRate) maySend() bool { return r.debt.Load() <= 0 }

func (r *catchUpRate) hasRecentQueue() bool { return r.queueCountdown > 0 }

func (r *catchUpRate) getBurstBytes() int { return int(r.getRate() * catchUpBurstDuration.Seconds()) }

func (r *catchUpRate) charge(byteCount int) {
	r.debt.Add(int64(byteCount))
	r.usedBytes.Add(int64(byteCount))
}

// advance follows each tick of monitor. No strand may run meanwhile.
func (r *catchUpRate) advance(monitor *delayMonitor, peers []*peer, now time.Duration) {
	if r.intervalEndsAt != monitor.intervalEndsAt {
		r.intervalEndsAt = monitor.intervalEndsAt
		r.adjustRate(measureCommonDelays(peers))
	}
	debt := min(max(float64(r.debt.Load()), 0), r.getRate()*maxCatchUpDebt.Seconds())
	r.debt.Store(int64(debt - r.getRate()*min(now-r.advancedAt, delayInterval).Seconds()))
	r.advancedAt = now
}

// adjustRate also lowers an unused rate on busy links, so that the next catch-up starts slowly there.
func (r *catchUpRate) adjustRate(leastDelay, meanDelay time.Duration) {
	rate, usedRate := r.getRate(), float64(r.usedBytes.Swap(0))/delayInterval.Seconds()
	isCalm, hasQueue := meanDelay < calmDelay, leastDelay >= minQueueDelay || meanDelay >= r.requestDelay*3/2+maxAddedDelay
	if usedRate == 0 || rate == minCatchUpRate {
		r.requestDelay += (meanDelay - r.requestDelay) / 8
	}
	switch {
	case usedRate == 0 && meanDelay < idleDelay:
		rate *= calmRateGrowth
	case usedRate == 0:
		rate /= 2
	case hasQueue:
		// The queue outlasts the interval that has caused it.
		if r.queueCountdown < queueMemory {
			r.congestedRate = min(rate, usedRate)
		}
		rate = min(rate, usedRate) / 2
	case usedRate < rate/2 && !isCalm:
	case 4*rate > r.congestedRate && rate < 2*r.congestedRate:
		rate *= probingRateGrowth
	case isCalm:
		rate *= calmRateGrowth
	default:
		rate *= busyRateGrowth
	}
	r.rate, r.queueCountdown = min(max(rate, minCatchUpRate), maxCatchUpRate), max(r.queueCountdown-1, 0)
	if hasQueue {
		r.queueCountdown = queueMemory
	}
}

// measureCommonDelays returns what the shortest and the mean round trip of the last interval had above the base,
// on the best link. Both are 0 without any round trip.
func measureCommonDelays(peers []*peer) (leastDelay, meanDelay time.Duration) {
	isFirst := true
	for _, p := range peers {
		shortest, mean := p.timer.quality.shortestRoundTrips[1], p.timer.mean.previous
		if shortest == 0 {
			continue
		}
		p.baseRoundTrip = min(cmp.Or(p.baseRoundTrip, shortest)+delayInterval/baseDriftDivisor, shortest)
		if isFirst || mean-p.baseRoundTrip < meanDelay {
			leastDelay, meanDelay, isFirst = shortest-p.baseRoundTrip, mean-p.baseRoundTrip, false
		}
	}
	return leastDelay, meanDelay
}
