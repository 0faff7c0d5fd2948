package reactor

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/host"
)

// A round writes to each busy link, and to the log. These have a fixed cost, so the interval
// grows with the number of links. journal/wide-cluster.md has the measurements.
const (
	// At referenceLinkCount links, the interval is that of the pace.
	referenceLinkCount = 4
	// The interval is at most intervalPerLink for each link but the first.
	intervalPerLink   = 250 * time.Microsecond
	minPacedLinkCount = 2
	maxPacedLinkCount = 9
	// While the links hold their packets, more rounds than roundsPerWrite in that time would only add the headers of further
	// messages. See journal/packet-rate.md.
	roundsPerWrite = 4
)

// linkCounter counts the links that carry messages in every host.TickInterval. It is safe for concurrent use.
type linkCounter struct {
	// busyCount is the lower count of the last two whole periods, which omits a link with only reports or heartbeats.
	busyCount atomic.Int64
	// writeInterval is the mean of the links' in the last whole period.
	writeInterval atomic.Int64

	mutex                        sync.Mutex
	period, count, previousCount int64
	writeIntervalSum             time.Duration
}

type pacedOutput interface{ GetWriteInterval() time.Duration }

// countSend takes the times of a link's previous message and of its current one.
func (c *linkCounter) countSend(previousSendAt, now time.Duration, output pacedOutput) {
	period := int64(now / host.TickInterval)
	if period <= int64(previousSendAt/host.TickInterval) {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if period > c.period {
		c.busyCount.Store(min(c.count, c.previousCount))
		c.writeInterval.Store(int64(c.writeIntervalSum) / max(c.count, 1))
		c.period, c.count, c.previousCount, c.writeIntervalSum = period, 0, c.count, 0
	}
	c.writeIntervalSum += output.GetWriteInterval()
	c.count++
}

// scaleInterval turns the unbounded interval of the pace into that between rounds.
func (c *linkCounter) scaleInterval(interval time.Duration) time.Duration {
	if interval == 0 {
		return 0
	}
	linkCount := time.Duration(min(max(c.busyCount.Load(), minPacedLinkCount), maxPacedLinkCount))
	return min(max(interval*linkCount/referenceLinkCount, time.Duration(c.writeInterval.Load())/roundsPerWrite), (linkCount-1)*intervalPerLink)
}

// getMemberInterval is 0 while the event loops are not paced.
func (s *Server) getMemberInterval() time.Duration {
	return s.linkCounter.scaleInterval(s.pace.GetUnboundedInterval())
}

// getRoundInterval is longer for a single thread, since no request then waits for a second thread's round.
func (s *Server) getRoundInterval(activeCount int) time.Duration {
	if activeCount == 1 {
		return max(s.pace.GetInterval(), s.getMemberInterval())
	}
	return s.getMemberInterval()
}
