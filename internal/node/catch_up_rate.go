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
	// A follower gets one burst in each round trip. It has the bytes of minBurstDuration, or of burstRoundTripCount
	// base round trips if that is longer, so that a long path with jitter can use the rate.
	minBurstDuration    = 20 * time.Millisecond
	burstRoundTripCount = 2
	// maxCatchUpDebt bounds the pause after bytes that could not be deferred.
	maxCatchUpDebt = time.Second
	// A link's base round trip grows by the elapsed time over baseDriftDivisor, so that a longer path is no queue for long.
	baseDriftDivisor = 2000
	// A delay that has been constant for longerPathIntervalCount delay intervals joins the base at once.
	longerPathIntervalCount = 12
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
	requestDelay time.Duration
	// longestRoundTrip is the highest base round trip of the links that had a sample in the last interval.
	longestRoundTrip           time.Duration
	advancedAt, intervalEndsAt time.Duration
}

func (r *catchUpRate) getRate() float64 {
	if r.rate == 0 {
		return maxCatchUpRate
	}
	return r.rate
}

func (r *catchUpRate) getBurstDuration() time.Duration {
	return max(minBurstDuration, burstRoundTripCount*r.longestRoundTrip)
}

// maySend allows the debt of a long path's larger burst. Otherwise a follower would grant nothing after each one.
func (r *catchUpRate) maySend() bool {
	return float64(r.debt.Load()) <= r.getRate()*(r.getBurstDuration()-minBurstDuration).Seconds()
}

func (r *catchUpRate) hasRecentQueue() bool { return r.queueCountdown > 0 }

func (r *catchUpRate) getBurstBytes() int { return int(r.getRate() * r.getBurstDuration().Seconds()) }

func (r *catchUpRate) charge(byteCount int) {
	r.debt.Add(int64(byteCount))
	r.usedBytes.Add(int64(byteCount))
}

// advance follows each tick of monitor. No strand may run meanwhile.
func (r *catchUpRate) advance(monitor *delayMonitor, peers []*peer, now time.Duration) {
	if r.intervalEndsAt != monitor.intervalEndsAt {
		r.intervalEndsAt = monitor.intervalEndsAt
		delays := measureLinkDelays(peers)
		r.longestRoundTrip = delays.longestRoundTrip
		r.adjustRate(delays)
	}
	debt := min(max(float64(r.debt.Load()), 0), r.getRate()*maxCatchUpDebt.Seconds())
	r.debt.Store(int64(debt - r.getRate()*min(now-r.advancedAt, delayInterval).Seconds()))
	r.advancedAt = now
}

// adjustRate also lowers an unused rate on busy links, so that the next catch-up starts slowly there.
func (r *catchUpRate) adjustRate(delays linkDelays) {
	rate, usedRate := r.getRate(), float64(r.usedBytes.Swap(0))/delayInterval.Seconds()
	meanDelay := delays.mean
	// On a long path, jitter alone exceeds minQueueDelay and maxAddedDelay in the few samples of an interval.
	hasStandingQueue := delays.least >= max(minQueueDelay, delays.baseRoundTrip)
	hasGrownQueue := meanDelay >= r.requestDelay*3/2+max(maxAddedDelay, delays.baseRoundTrip/2)
	isCalm, hasQueue := meanDelay < calmDelay, hasStandingQueue || hasGrownQueue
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

// linkDelays describes a node's links in the last interval. It is zero without any round trip.
type linkDelays struct {
	// least and mean are what the best link's shortest and mean round trip had above its baseRoundTrip.
	least, mean, baseRoundTrip time.Duration
	// longestRoundTrip is the highest base round trip of any link.
	longestRoundTrip time.Duration
}

func measureLinkDelays(peers []*peer) (delays linkDelays) {
	isFirst := true
	for _, p := range peers {
		shortest, mean := p.timer.quality.shortestRoundTrips[1], p.timer.mean.previous
		if shortest == 0 {
			continue
		}
		p.baseRoundTrip = min(cmp.Or(p.baseRoundTrip, shortest)+delayInterval/baseDriftDivisor, shortest)
		if p.addedDelay.ObserveInterval(shortest-p.baseRoundTrip, mean-p.baseRoundTrip, minQueueDelay/2) >= longerPathIntervalCount {
			p.baseRoundTrip = shortest
		}
		delays.longestRoundTrip = max(delays.longestRoundTrip, p.baseRoundTrip)
		if isFirst || mean-p.baseRoundTrip < delays.mean {
			delays.least, delays.mean, delays.baseRoundTrip = shortest-p.baseRoundTrip, mean-p.baseRoundTrip, p.baseRoundTrip
			isFirst = false
		}
	}
	return delays
}
