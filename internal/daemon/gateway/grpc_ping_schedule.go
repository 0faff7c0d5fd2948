package gateway

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// maxPingInterval is that of a connection with an open Pipeline, unless maxPipelinePingRate requires a longer one.
	maxPingInterval = time.Second
	// maxPipelinePingRate bounds the pings per second that Pipelines cause on all connections together.
	maxPipelinePingRate = 1000
	// frequentPingDuration is the time for which frequentInterval applies after a write with a short timeout.
	frequentPingDuration = time.Minute
	// maxFrequentPingRate bounds the pings per second that such writes cause on all connections together.
	maxFrequentPingRate = 5000
	// maxUnansweredPingCount is below the 1,000 queued answers at which HTTP/2 libraries close a connection.
	// A client that reads only during a call answers all its pings right behind the next request.
	maxUnansweredPingCount = 512
)

// pingerCounts counts the connections that have an open Pipeline, and those whose frequentInterval is not 0.
type pingerCounts struct{ pipeline, frequent atomic.Int64 }

// pingSchedule describes the periodic pings of a connection, whose answers bound the age of the input behind them.
type pingSchedule struct {
	pingers *pingerCounts
	// pipelineInterval applies while pipelineCount is not 0.
	pipelineInterval time.Duration
	pipelineCount    int
	// frequentInterval applies until frequentUntil.
	frequentInterval time.Duration
	frequentUntil    time.Time
	// timer fires at dueAt. It is nil if no ping is scheduled.
	timer *time.Timer
	dueAt time.Time
}

// scheduleProbes implements prober.
func (c *countedConn) scheduleProbes(timeout, roundTrip time.Duration) {
	if timeout < 4*roundTrip { // The call needs one round trip, and a wait can take two.
		c.requestFrequentPings((getAnswerTimeout(roundTrip) - roundTrip) / 2)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.pings.confirmedAt) > min(timeout, maxUnseenCancellationAge)/2 {
		c.requestPingLocked(1)
	}
}

// requestFrequentPings has a ping sent after each interval, for frequentPingDuration.
func (c *countedConn) requestFrequentPings(interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s := &c.schedule
	if s.frequentInterval != 0 && interval > 2*s.frequentInterval {
		return
	}
	if s.frequentInterval == 0 {
		s.frequentInterval = interval
		s.pingers.frequent.Add(1)
	}
	s.frequentInterval, s.frequentUntil = min(s.frequentInterval, interval), time.Now().Add(frequentPingDuration)
	c.updatePingTimerLocked()
}

func (c *countedConn) addPipelineLocked() {
	s := &c.schedule
	if s.pipelineCount++; s.pipelineCount == 1 {
		s.pipelineInterval = maxPingInterval
		s.pingers.pipeline.Add(1)
		c.monitor.PollRetransmissionTimeout() // The next poll must not report a recovery from before the Pipeline.
		c.updatePingTimerLocked()
	}
}

func (s *pingSchedule) removePipeline() {
	if s.pipelineCount--; s.pipelineCount == 0 {
		s.pingers.pipeline.Add(-1)
	}
}

func (c *countedConn) limitPipelinePingInterval(interval time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.schedule.pipelineInterval = min(c.schedule.pipelineInterval, interval)
	c.updatePingTimerLocked()
}

// hasTimedOutSince reports whether output can have had a retransmission timeout after startTime.
func (c *countedConn) hasTimedOutSince(startTime time.Time) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pollTimeoutLocked()
	return c.pings.timedOutAt.After(startTime)
}

func (c *countedConn) pollTimeoutLocked() {
	hasTimedOut := c.monitor.PollRetransmissionTimeout()
	if hasTimedOut {
		c.pings.timedOutAt = time.Now()
	}
	// After a network cut, all output waits for the next retransmission of a lost ping.
	if hasTimedOut || c.pings.isBackoffLimited {
		c.pings.isBackoffLimited = hasTimedOut
		c.monitor.LimitBackoff(hasTimedOut)
	}
}

func (s *pingSchedule) needsPings() bool { return s.pipelineCount != 0 || s.frequentInterval != 0 }

// updatePingTimerLocked schedules the next ping, if one is needed and none is due earlier.
// After the last ping, it schedules polls until the limit on the backoff has ended.
func (c *countedConn) updatePingTimerLocked() {
	s, interval := &c.schedule, time.Duration(math.MaxInt64)
	if s.pipelineCount != 0 {
		interval = max(s.pipelineInterval, time.Duration(s.pingers.pipeline.Load())*time.Second/maxPipelinePingRate)
	}
	if s.frequentInterval != 0 {
		interval = min(interval, max(s.frequentInterval, time.Duration(s.pingers.frequent.Load())*time.Second/maxFrequentPingRate))
	}
	if !s.needsPings() {
		if !c.pings.isBackoffLimited || c.streams == nil {
			return
		}
		interval = maxPingInterval
	}
	if dueAt := time.Now().Add(interval); s.timer == nil || dueAt.Before(s.dueAt) && s.timer.Stop() {
		s.timer, s.dueAt = time.AfterFunc(interval, c.sendScheduledPing), dueAt
	}
}

func (c *countedConn) sendScheduledPing() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, isClosed := &c.schedule, c.streams == nil
	s.timer = nil
	c.pollTimeoutLocked()
	if s.frequentInterval != 0 && (isClosed || time.Now().After(s.frequentUntil)) {
		s.frequentInterval = 0
		s.pingers.frequent.Add(-1)
	}
	if c.updatePingTimerLocked(); s.needsPings() {
		c.requestPingLocked(maxUnansweredPingCount)
	}
}
