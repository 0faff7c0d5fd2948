package clientcore

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// journal/cpu-overload.md has the reasons for these values.
const (
	// backlogInterval is the time between two checks of the backlog.
	backlogInterval = 250 * time.Millisecond
	// maxGrowthCount is the number of checks at which the backlog may have a new peak before calls are shed.
	maxGrowthCount = 3
	// Above lightBacklog a peak must exceed the last by an eighth, and a check without a new call cancels one.
	lightBacklog = 128
)

// getMaxHeldAge returns the age above which c is shed from a growing backlog.
func (c *Call) getMaxHeldAge() time.Duration {
	switch {
	case c.class == classRenewal:
		return 2 * backlogInterval
	case c.isWrite:
		// A bulk load that is still ramping up looks like an open loop, and one failure would end it.
		return 20 * backlogInterval
	default:
		return backlogInterval / 2
	}
}

var errShed = fmt.Errorf("%w: the key's owner answers fewer requests than it is sent", ErrTooManyRequests)

// overloadState decides which held calls fail. A batch or a fixed number of callers makes a backlog that does not
// grow, and only waits. One that keeps growing would outlast the overload, and prolong it.
type overloadState struct {
	// endsAt is the time of the last sign of overload, or the end of the pause that it has asked for.
	endsAt                                time.Duration
	timer                                 timer
	peakBacklog, lastBacklog, growthCount int
	// riseCount counts the consecutive checks at which the backlog has exceeded lastBacklog.
	riseCount int
	// hasNewCalls is true if a sheddable call has started since the last check.
	hasNewCalls bool
}

func (s *Session) recordOverload(endsAt time.Duration) {
	o := &s.overload
	o.endsAt = max(o.endsAt, endsAt)
	if !o.timer.isSet() {
		s.timers.set(&o.timer, s.host.Now()+backlogInterval)
	}
}

func (o *overloadState) isRecent(now time.Duration) bool {
	return o.endsAt != 0 && now < o.endsAt+leaseMemoryDuration
}

func (o *overloadState) isShedding() bool { return o.growthCount > maxGrowthCount }

func (s *Session) checkBacklog() {
	o, now := &s.overload, s.host.Now()
	hasHeldCalls := slices.ContainsFunc(s.contacts, (*peer).hasHeldCalls)
	if now >= o.endsAt+throttleLifetime && (!hasHeldCalls || now < s.promptUntil) {
		o.peakBacklog, o.growthCount = 0, 0
		return
	}
	s.timers.set(&o.timer, now+backlogInterval)
	if s.sheddableCount > o.lastBacklog {
		o.riseCount++
	} else {
		o.riseCount = 0
	}
	// Batches make a small backlog rise and fall even while it grows.
	isPaused := now < o.endsAt
	isLight := isPaused && s.sheddableCount <= lightBacklog
	// Timeouts and shared reads can keep an open loop's backlog below the peak that a slow connection setup has left.
	isRising := isPaused && o.riseCount > maxGrowthCount
	switch {
	case o.isShedding():
	case now > o.endsAt+backlogInterval: // The backlog of an outage is no overload.
	case !isPaused && !hasHeldCalls:
		o.peakBacklog, o.growthCount = 0, 0
	case s.sheddableCount > o.peakBacklog+o.peakBacklog/8, isLight && s.sheddableCount > o.peakBacklog, isRising:
		o.peakBacklog, o.growthCount = s.sheddableCount, o.growthCount+1
	case !o.hasNewCalls && !isLight, !isPaused && s.sheddableCount <= o.lastBacklog:
		o.growthCount = max(o.growthCount-1, 0)
	}
	o.hasNewCalls, o.lastBacklog = false, s.sheddableCount
	if !o.isShedding() {
		return
	}
	for _, owner := range s.contacts {
		for class := range classCount {
			s.shedCalls(owner, class)
		}
	}
}

// getRetainedCount returns the number of held calls of class that are not shed. Unless the owner asks for fewer,
// a light backlog stays, because a longer path alone can fill the window.
func (p *peer) getRetainedCount(class callClass) int {
	switch t := &p.throttles[class]; {
	case t.pause == 0:
		return lightBacklog
	case class == classRenewal && t.batchLimit == 1:
		return 0
	case p.window.isFull():
		return min(t.batchLimit, lightBacklog)
	default:
		return t.batchLimit
	}
}

// shedCalls fails the held calls that are older than their class allows, except those for which the next batch has room.
func (s *Session) shedCalls(owner *peer, class callClass) {
	t := &owner.throttles[class]
	excessCount := len(t.held.entries) - owner.getRetainedCount(class)
	if excessCount <= 0 {
		return
	}
	var candidates []*Call
	for index := range t.held.entries {
		call := t.held.getCall(index)
		isSheddable := call.IsSheddable && !call.mayHaveUnknownOutcome() && !s.renewals.isNeeded(call)
		if isSheddable && s.host.Now()-call.startedAt > call.getMaxHeldAge() {
			candidates = append(candidates, call)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *Call) int { return cmp.Compare(a.startedAt, b.startedAt) })
	var excess callSet
	for _, call := range candidates[:min(excessCount, len(candidates))] {
		call.joinSet(&excess)
	}
	for excess.first != nil {
		s.fail(excess.first, errShed)
	}
}
