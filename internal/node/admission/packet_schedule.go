package admission

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/pauses.md has the reasons for these values.
const (
	// targetNetworkDelay is the part of a round trip to a replica that may be spent in the network's queues.
	targetNetworkDelay = 80 * time.Millisecond
	// From minLinkQueueDelay on in the shortest round trip, the queue is on the node's own link, or on all.
	minLinkQueueDelay = targetNetworkDelay * 3 / 4
	// For linkQueueDuration after that, the slower round trips count too, because replication has a backlog.
	linkQueueDuration = 2 * time.Second
	// They do not if a delay above targetDelay has been constant for constantIntervalCount intervals.
	constantIntervalCount = 5
	// A limit starts at initialRateShare of the highest rate so far. It stays above minRateShare of that, which bounds the
	// harm if the path has only become longer.
	initialRateShare = 0.5
	minRateShare     = 0.2
	// A round trip becomes the base once it has stayed near or above the target, and within maxSteadySpread, for steadyIntervalCount
	// intervals. A queue would have drained under the limit, or overflowed and caused retransmissions after 200 ms.
	maxSteadySpread     = 150 * time.Millisecond
	steadyIntervalCount = 50
	// rateGain is the limit's largest increase within one pause. The largest decrease is three times as large.
	rateGain = 0.08
	// maxReadGap is the time without a read after which a limit ends. Only reads measure the network, so nothing else would raise it.
	maxReadGap = 250 * time.Millisecond
	// newClientBatchCount is the number of batches that cost as many packets as a client's first connections.
	newClientBatchCount = 6
)

// packetSchedule spaces the clients' batches while packets queue in the network, where no priority protects a renewal or a
// heartbeat. Each batch reserves the time of its client's next one, so the packet rate does not depend on the number of clients.
type packetSchedule[Source comparable] struct {
	// The current interval began at startedAt, and has had batchCount batches.
	startedAt  time.Duration
	batchCount int
	// An interval's network delay is its minRoundTrip less baseRoundTrip, which follows the lowest one.
	// recentDelay is the moving average of those delays.
	minRoundTrip, baseRoundTrip, recentDelay time.Duration
	// The minRoundTrip of the last steadyCount intervals was near or above the target, and from minSteady to maxSteady.
	minSteady, maxSteady time.Duration
	steadyCount          int
	// roundTripSum and roundTripCount cover the current interval.
	roundTripSum   time.Duration
	roundTripCount int
	// linkDelay is the last interval's mean network delay until linkQueueExpiry, and otherwise 0.
	linkDelay, linkQueueExpiry time.Duration
	constantDelay              ConstantDelay
	// The rates are in batches a second. rateLimit is 0 while there is none.
	rate, peakRate, rateLimit float64
	// The reservations of batches end at reservedUntil, and those of new clients at newClientsUntil.
	reservedUntil, newClientsUntil time.Duration
	// readAt is the last arrival or confirmation of a read.
	readAt time.Duration
	// lastSource has sent the last request. Consecutive requests of one source are a batch.
	lastSource Source
}

// ObserveRoundTrip takes the time for which a read has waited for a replica, less what a lack of CPU time explains.
func (p *packetSchedule[Source]) ObserveRoundTrip(now, roundTrip, queueDelay time.Duration) {
	if p.startedAt == 0 {
		p.startedAt, p.minRoundTrip, p.baseRoundTrip = now, roundTrip, roundTrip
	}
	p.readAt = now // A write that changes nothing is confirmed like a read.
	p.minRoundTrip, p.roundTripSum, p.roundTripCount = min(p.minRoundTrip, roundTrip), p.roundTripSum+roundTrip, p.roundTripCount+1
	elapsed := now - p.startedAt
	if elapsed < controlInterval {
		return
	}
	meanRoundTrip := p.roundTripSum / time.Duration(p.roundTripCount)
	p.adoptSteadyRoundTrip(meanRoundTrip)
	const baseDriftDivisor = 2000
	p.baseRoundTrip = min(p.baseRoundTrip+elapsed/baseDriftDivisor, p.minRoundTrip)
	networkDelay := max(p.minRoundTrip-p.baseRoundTrip-queueDelay, 0)
	if networkDelay >= minLinkQueueDelay {
		p.linkQueueExpiry = now + linkQueueDuration
	}
	isConstant := p.constantDelay.ObserveInterval(networkDelay, networkDelay+meanRoundTrip-p.minRoundTrip, targetDelay) >= constantIntervalCount
	if p.linkDelay = 0; now < p.linkQueueExpiry && !isConstant {
		p.linkDelay = max(meanRoundTrip-p.baseRoundTrip-queueDelay, 0)
	}
	p.recentDelay += (min(networkDelay, targetNetworkDelay) - p.recentDelay) / 16
	p.rate += (float64(p.batchCount)/elapsed.Seconds() - p.rate) / 4
	p.peakRate = max(p.peakRate, p.rate, 100)
	p.startedAt, p.minRoundTrip, p.batchCount, p.roundTripSum, p.roundTripCount = now, time.Hour, 0, 0, 0

	switch load, pause := float64(networkDelay)/float64(targetNetworkDelay), p.reservedUntil-now; {
	case load < 1 && pause <= 0:
		p.rateLimit = 0
	case p.rateLimit == 0:
		p.rateLimit = initialRateShare * p.peakRate
	default:
		gain := rateGain * float64(controlInterval) / float64(max(pause, controlInterval))
		if max(p.recentDelay, networkDelay) < targetNetworkDelay/2 {
			gain = max(3*gain, rateGain/2) // The cause has probably ended.
		}
		p.rateLimit = max(p.rateLimit*(1+gain*max(1-load, -3)), minRateShare*p.peakRate)
	}
}

// adoptSteadyRoundTrip raises baseRoundTrip if the path has become longer. It is called at the end of each interval.
func (p *packetSchedule[Source]) adoptSteadyRoundTrip(meanRoundTrip time.Duration) {
	p.minSteady, p.maxSteady = min(p.minSteady, p.minRoundTrip), max(p.maxSteady, meanRoundTrip)
	if p.minSteady-p.baseRoundTrip < minLinkQueueDelay || p.maxSteady-p.minSteady >= maxSteadySpread || p.rateLimit == 0 {
		p.minSteady, p.maxSteady, p.steadyCount = p.minRoundTrip, p.minRoundTrip, 0
	} else if p.steadyCount++; p.steadyCount == steadyIntervalCount {
		p.baseRoundTrip, p.recentDelay, p.reservedUntil = p.minSteady, 0, 0
	}
}

// trackReads ends the limit if only writes have arrived for maxReadGap. See journal/bugs/pause-outlasts-reads.md.
func (p *packetSchedule[Source]) trackReads(isWrite bool, now time.Duration) {
	if !isWrite {
		p.readAt = now
	} else if now-p.readAt > maxReadGap {
		p.rateLimit, p.reservedUntil = 0, 0
	}
}

// ScheduleCall returns the pause for the sender of a request that is not in the class of renewals.
func (p *packetSchedule[Source]) ScheduleCall(source Source, now time.Duration) time.Duration {
	if source != p.lastSource {
		p.lastSource = source
		p.batchCount++
		if p.rateLimit != 0 {
			p.reservedUntil = reserveSlot(p.reservedUntil, now, p.rateLimit)
		}
	}
	return max(p.reservedUntil-now, 0)
}

// ScheduleNewClient returns the pause for a client that asks for its first routes. Thousands can arrive within one round
// trip, so they are spaced as soon as the network has any queue.
func (p *packetSchedule[Source]) ScheduleNewClient(now time.Duration) time.Duration {
	pause := max(p.newClientsUntil-now, 0)
	if p.recentDelay > targetNetworkDelay/8 && now-p.startedAt < api.MaxPause {
		p.newClientsUntil = reserveSlot(p.newClientsUntil, now, initialRateShare*p.peakRate/newClientBatchCount)
	}
	return pause
}

// reserveSlot returns the end of the slot that follows reservedUntil, at rate slots a second.
func reserveSlot(reservedUntil, now time.Duration, rate float64) time.Duration {
	return min(max(reservedUntil, now)+time.Duration(float64(time.Second)/rate), now+api.MaxPause)
}
