package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// maxPingInterval is that of a connection with an open Pipeline.
	maxPingInterval = time.Second
	// frequentPingDuration is the time for which a shorter interval applies after its last request.
	frequentPingDuration = time.Minute
	// maxFrequentPingRate bounds the pings per second that shorter intervals cause on all connections together.
	maxFrequentPingRate = 5000
	// maxUnansweredPingCount is below the 1,000 queued answers at which HTTP/2 libraries close a connection.
	// A client that reads only during a call answers all its pings right behind the next request.
	maxUnansweredPingCount = 512
)

// pingSchedule describes the periodic pings of a connection, whose answers bound the age of the input behind them.
type pingSchedule struct {
	pipelineCount int
	// frequentInterval applies until frequentUntil. frequentPingerCount counts the connections on which it is not 0.
	frequentInterval    time.Duration
	frequentUntil       time.Time
	frequentPingerCount *atomic.Int64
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
	if interval >= maxPingInterval || s.frequentInterval != 0 && interval > 2*s.frequentInterval {
		return
	}
	if s.frequentInterval == 0 {
		s.frequentInterval = interval
		s.frequentPingerCount.Add(1)
	}
	s.frequentInterval, s.frequentUntil = min(s.frequentInterval, interval), time.Now().Add(frequentPingDuration)
	c.updatePingTimerLocked()
}

// updatePingTimerLocked schedules the next ping, if one is needed and none is due earlier.
func (c *countedConn) updatePingTimerLocked() {
	s, interval := &c.schedule, maxPingInterval
	if s.frequentInterval != 0 {
		sharedInterval := time.Duration(s.frequentPingerCount.Load()) * time.Second / maxFrequentPingRate
		interval = min(interval, max(s.frequentInterval, sharedInterval))
	} else if s.pipelineCount == 0 {
		return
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
	if s.frequentInterval != 0 && (isClosed || time.Now().After(s.frequentUntil)) {
		s.frequentInterval = 0
		s.frequentPingerCount.Add(-1)
	}
	if c.updatePingTimerLocked(); s.timer != nil {
		c.requestPingLocked(maxUnansweredPingCount)
	}
}
