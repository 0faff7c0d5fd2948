package node

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	delayInterval = 250 * time.Millisecond
	// delayIntervalCount intervals are kept. A delay is sustained if every recurrenceIntervalCount consecutive ones have it.
	delayIntervalCount      = 16
	recurrenceIntervalCount = 5
	// peakIntervalCount exceeds recurrenceIntervalCount. When a delay of all nodes ends, each therefore stops
	// reporting it as sustained before any stops reporting it as its peak.
	peakIntervalCount = 8
	// minUrgentDelay is the sustained delay from which its doubling is reported at once.
	minUrgentDelay = 10 * time.Millisecond
	// A peer is slow if, in slowIntervalCount of the kept intervals, a round trip to it has exceeded both
	// minSlowRoundTrip and slowRoundTripRatio times the median peer's, above their baselines.
	slowIntervalCount  = 3
	minSlowRoundTrip   = 40 * time.Millisecond
	slowRoundTripRatio = 3
)

// roundTripTimer times the round trips to one incarnation of a peer, by the timestamps that every message carries.
type roundTripTimer struct {
	// offset is the timestamp of the peer's latest message minus the local time of its arrival.
	hasOffset bool
	offset    time.Duration
	// longestRoundTrip covers the delayMonitor's present interval.
	longestRoundTrip time.Duration
	mean             roundTripMean
	// slowIntervals has a bit for each of the last delayIntervalCount intervals.
	slowIntervals uint16
	quality       linkQuality
}

func (t *roundTripTimer) isSlow() bool { return bits.OnesCount16(t.slowIntervals) >= slowIntervalCount }

// endInterval compares the interval's longest round trip with the link's baseline, and with the typical delay in it.
func (t *roundTripTimer) endInterval(baseline, typicalDelay time.Duration) {
	t.slowIntervals <<= 1
	if t.longestRoundTrip-baseline > max(minSlowRoundTrip, slowRoundTripRatio*typicalDelay) {
		t.slowIntervals |= 1
	}
	t.longestRoundTrip = 0
	t.quality.endInterval(baseline)
}

// observeMessage reads the timestamps of a message to this incarnation. It returns 0 if they show no round trip.
func (t *roundTripTimer) observeMessage(message *wire.PeerMessage, now time.Duration) (roundTrip time.Duration) {
	if message.SentAtUs == 0 {
		return 0
	}
	t.hasOffset, t.offset = true, time.Duration(message.SentAtUs)*time.Microsecond-now
	if message.EchoedSentAtUs != 0 {
		roundTrip = now - time.Duration(message.EchoedSentAtUs)*time.Microsecond
	}
	if roundTrip > 0 {
		t.longestRoundTrip = max(t.longestRoundTrip, roundTrip)
		t.mean.add(roundTrip)
		t.quality.observeRoundTrip(roundTrip)
	}
	return roundTrip
}

func (t *roundTripTimer) stampMessage(message *wire.PeerMessage, now time.Duration) {
	message.SentAtUs = uint64(now.Microseconds())
	if t.hasOffset {
		message.EchoedSentAtUs = uint64((now + t.offset).Microseconds())
	}
}

// delayMonitor summarizes the node's delays for the controller, which compares the nodes. An interval counts with the
// delay that all links have above their baselines, so that no slow peer or zone makes this node look slow, or with a longer local delay.
// See journal/slow-node.md.
type delayMonitor struct {
	// delays starts with the latest complete interval.
	delays [delayIntervalCount]time.Duration
	// typicalDelays has the median link's instead, so that a node with many busy peers is no example of a fast one.
	typicalDelays            [peakIntervalCount]time.Duration
	tickedAt, intervalEndsAt time.Duration
	// localDelay is the present interval's longest delay of a tick, or of a request under overload.
	localDelay time.Duration
	// requestCounts holds the number of received requests at the end of the latest intervals.
	requestCounts [peakIntervalCount + 1]uint64
	// overloadExpiry is the time at which the last overload has left delays.
	overloadExpiry time.Duration
	baselines      baselineTable
	meanDelays     meanDelayHistory
}

// observeOverload records the queue delay of requests that an overloaded node handles.
func (m *delayMonitor) observeOverload(queueDelay, now time.Duration) {
	m.localDelay, m.overloadExpiry = max(m.localDelay, queueDelay), now+delayIntervalCount*delayInterval
}

// tick ends the present interval if that is due, and returns true if the controller should learn the result at once.
func (m *delayMonitor) tick(peers []*peer, requestCount uint64, now time.Duration) (isReportDue bool) {
	if len(peers) == 0 {
		*m = delayMonitor{baselines: m.baselines}
		return false
	}
	m.tickedAt, m.localDelay = now, max(m.localDelay, now-cmp.Or(m.tickedAt, now)-host.TickInterval)
	if now < m.intervalEndsAt {
		return false
	}
	m.intervalEndsAt = now.Truncate(delayInterval) + delayInterval
	excessDelays := make([]time.Duration, 0, len(peers))
	reachableCount := 0
	m.baselines.update(peers, now)
	for _, p := range peers {
		if p.isReachable {
			reachableCount++
		}
		if p.timer.longestRoundTrip > 0 {
			excessDelays = append(excessDelays, p.timer.longestRoundTrip-m.baselines.get(p))
		}
	}
	commonDelay, typicalDelay := m.localDelay, m.localDelay
	// A single slow link is no delay of this node, even if the other peers are down.
	if slices.Sort(excessDelays); 2*len(excessDelays) > min(len(peers), max(reachableCount, 2)) {
		commonDelay, typicalDelay = max(commonDelay, excessDelays[0]), max(typicalDelay, excessDelays[(len(excessDelays)-1)/2])
	}
	previous := m.getSustainedDelay()
	shiftIn(m.requestCounts[:], requestCount)
	shiftIn(m.delays[:], commonDelay)
	shiftIn(m.typicalDelays[:], typicalDelay)
	m.localDelay = 0
	m.meanDelays.endInterval(peers)
	for _, p := range peers {
		p.timer.endInterval(m.baselines.get(p), typicalDelay)
	}
	return m.getSustainedDelay() > max(2*previous, minUrgentDelay)
}

// getRequestRate returns the number of requests in the last second of complete intervals.
func (m *delayMonitor) getRequestRate() uint64 {
	return m.requestCounts[0] - m.requestCounts[time.Second/delayInterval]
}

func (m *delayMonitor) getSustainedDelay() time.Duration {
	sustained := slices.Max(m.delays[:])
	for first := range delayIntervalCount - recurrenceIntervalCount + 1 {
		sustained = min(sustained, slices.Max(m.delays[first:first+recurrenceIntervalCount]))
	}
	return sustained
}

func (m *delayMonitor) buildReport(now time.Duration) *wire.Responsiveness {
	const peakSeconds = uint64(peakIntervalCount * delayInterval / time.Second)
	lowestMean, highestMean := m.meanDelays.getRange()
	return &wire.Responsiveness{
		SustainedDelayUs:  uint64(m.getSustainedDelay().Microseconds()),
		PeakDelayUs:       uint64(slices.Max(m.typicalDelays[:]).Microseconds()),
		IsOverloaded:      now < m.overloadExpiry,
		RequestsPerSecond: (m.requestCounts[0] - m.requestCounts[peakIntervalCount]) / peakSeconds,
		LowestMeanDelayUs: uint64(lowestMean.Microseconds()), HighestMeanDelayUs: max(uint64(highestMean.Microseconds()), 1),
	}
}
