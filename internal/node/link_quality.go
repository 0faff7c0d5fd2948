package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// A node measures each link's delay and packet loss. The controller compares the links, and finds the node or zone
// that the bad ones have in common. See journal/health-view.md.
const (
	// floorIntervalCount is the number of delay intervals whose shortest round trip is the link's present delay.
	// A queue empties now and then, so load seldom raises that.
	floorIntervalCount = 4
	// minReportedDelay is the least excess delay that a report lists.
	minReportedDelay = 5 * time.Millisecond
	minQueueDelay    = 20 * time.Millisecond
	// maxLossGap is the longest gap in the heartbeats' sequence that counts as loss. A longer one is an outage.
	maxLossGap = 4
)

// linkQuality holds one link's measurements for each of the latest delay intervals, starting with the present one.
type linkQuality struct {
	// shortestRoundTrips has 0 for an interval without a round trip.
	shortestRoundTrips         [floorIntervalCount + 1]time.Duration
	expectedCounts, lostCounts [delayIntervalCount]uint16
	// hasQueue is set if the shortest round trip of the last interval was minQueueDelay above the baseline.
	hasQueue bool
	// queueIntervals has a bit with the value of hasQueue for each of the last delayIntervalCount intervals.
	queueIntervals uint16
}

func (q *linkQuality) observeRoundTrip(roundTrip time.Duration) {
	q.shortestRoundTrips[0] = min(cmp.Or(q.shortestRoundTrips[0], roundTrip), roundTrip)
}

// observeHeartbeat counts a datagram whose sequence is gap above the previous one's. It returns false for a late datagram.
func (q *linkQuality) observeHeartbeat(gap int64) (isLatest bool) {
	switch {
	case gap < -maxLossGap || gap > maxLossGap:
	case gap > 0:
		q.expectedCounts[0], q.lostCounts[0] = q.expectedCounts[0]+uint16(gap), q.lostCounts[0]+uint16(gap-1)
	default:
		if index := slices.IndexFunc(q.lostCounts[:], func(count uint16) bool { return count > 0 }); index >= 0 && gap < 0 {
			q.lostCounts[index]--
		}
		return false
	}
	return true
}

func (q *linkQuality) endInterval(baseline time.Duration) {
	if shortest := q.shortestRoundTrips[0]; shortest > 0 {
		q.hasQueue = shortest-baseline >= minQueueDelay
	}
	if q.queueIntervals <<= 1; q.hasQueue {
		q.queueIntervals |= 1
	}
	shiftIn(q.shortestRoundTrips[:], 0)
	shiftIn(q.expectedCounts[:], 0)
	shiftIn(q.lostCounts[:], 0)
}

// shiftIn puts value at the start of history, and drops its last element.
func shiftIn[T any](history []T, value T) {
	copy(history[1:], history)
	history[0] = value
}

func sumCounts(counts []uint16) (sum uint32) {
	for _, count := range counts {
		sum += uint32(count)
	}
	return sum
}

// getFloor returns the shortest round trip of the complete intervals, or 0 if there was none.
func (q *linkQuality) getFloor() (floor time.Duration) {
	for _, roundTrip := range q.shortestRoundTrips[1:] {
		floor = minNonzero(floor, roundTrip)
	}
	return floor
}

func minNonzero(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// dropMonitor follows the kernel's count of the datagrams that a full receive buffer has dropped.
type dropMonitor struct {
	count                uint64
	readDueAt, expiresAt time.Duration
}

// hasRecentDrops reports whether such a drop can explain a loss that a linkQuality still counts. countDrops can be nil.
func (m *dropMonitor) hasRecentDrops(countDrops func() (uint64, error), now time.Duration) bool {
	if countDrops != nil && now >= m.readDueAt {
		count, err := countDrops()
		if err != nil || count != m.count {
			// A loss is noticed only with the next heartbeat.
			m.expiresAt = now + delayIntervalCount*delayInterval + maxLossGap*probeInterval
		}
		m.count, m.readDueAt = count, now+delayInterval
	}
	return countDrops == nil || now < m.expiresAt
}

// listLinkReports describes the links to peers that have an excess delay or have lost a heartbeat.
func (m *delayMonitor) listLinkReports(peers []*peer, hasLocalDrops bool) (reports []*wire.LinkReport) {
	for _, p := range peers {
		quality, excess := &p.timer.quality, time.Duration(0)
		if baseline := m.baselines.get(p); baseline > 0 {
			excess = max(quality.getFloor()-baseline, 0)
		}
		if lostCount := sumCounts(quality.lostCounts[:]); lostCount > 0 || excess >= minReportedDelay {
			reports = append(reports, &wire.LinkReport{
				Peer: uint32(p.node), ExcessDelayUs: uint64(excess.Microseconds()),
				ExpectedCount: sumCounts(quality.expectedCounts[:]), LostCount: lostCount,
				IsNetworkLoss: lostCount > 0 && !hasLocalDrops && quality.queueIntervals == 0,
			})
		}
	}
	return reports
}
