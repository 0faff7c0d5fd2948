package flow

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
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
func (e *Entry) getMaxHeldAge() time.Duration {
	switch {
	case e.class == classRenewal:
		return 2 * backlogInterval
	case e.isWrite:
		// A bulk load that is still ramping up looks like an open loop, and one failure would end it.
		return 20 * backlogInterval
	default:
		return backlogInterval / 2
	}
}

// ErrShed ends a held call that the backlog has no room for.
var ErrShed = fmt.Errorf("%w: the key's owner answers fewer requests than it is sent", failure.ErrTooManyRequests)

// overloadState decides which held calls fail. A batch or a fixed number of callers makes a backlog that does not
// grow, and only waits. One that keeps growing would outlast the overload, and prolong it.
type overloadState struct {
	timer                                 scheduler.Timer
	peakBacklog, lastBacklog, growthCount int
	// riseCount counts the consecutive checks at which the backlog has exceeded lastBacklog.
	riseCount int
	// hasNewCalls is true if a sheddable call has started since the last check.
	hasNewCalls bool
}

func (c *Control) recordOverload(endsAt time.Duration) {
	o := &c.overload
	c.pool.OverloadEndsAt = max(c.pool.OverloadEndsAt, endsAt)
	if !o.timer.IsSet() {
		c.scheduler.SetTimer(&o.timer, c.scheduler.Now()+backlogInterval)
	}
}

// IsOverloadRecent reports whether a node has shown a sign of overload within leaseMemoryDuration.
func (c *Control) IsOverloadRecent(now time.Duration) bool {
	return c.pool.OverloadEndsAt != 0 && now < c.pool.OverloadEndsAt+leaseMemoryDuration
}

func (o *overloadState) isShedding() bool { return o.growthCount > maxGrowthCount }

func (c *Control) checkBacklog() {
	o, now := &c.overload, c.scheduler.Now()
	hasHeldCalls := slices.ContainsFunc(c.pool.Peers, func(peer *pool.Peer) bool { return c.getNode(peer).hasHeldCalls() })
	if now >= c.pool.OverloadEndsAt+throttleLifetime && (!hasHeldCalls || c.pool.HasPromptAnswer()) {
		o.peakBacklog, o.growthCount = 0, 0
		return
	}
	c.scheduler.SetTimer(&o.timer, now+backlogInterval)
	if c.sheddableCount > o.lastBacklog {
		o.riseCount++
	} else {
		o.riseCount = 0
	}
	// Batches make a small backlog rise and fall even while it grows.
	isPaused := now < c.pool.OverloadEndsAt
	isLight := isPaused && c.sheddableCount <= lightBacklog
	// Timeouts and shared reads can keep an open loop's backlog below the peak that a slow connection setup has left.
	isRising := isPaused && o.riseCount > maxGrowthCount
	switch {
	case o.isShedding():
	case now > c.pool.OverloadEndsAt+backlogInterval: // The backlog of an outage is no overload.
	case !isPaused && !hasHeldCalls:
		o.peakBacklog, o.growthCount = 0, 0
	case c.sheddableCount > o.peakBacklog+o.peakBacklog/8, isLight && c.sheddableCount > o.peakBacklog, isRising:
		o.peakBacklog, o.growthCount = c.sheddableCount, o.growthCount+1
	case !o.hasNewCalls && !isLight, !isPaused && c.sheddableCount <= o.lastBacklog:
		o.growthCount = max(o.growthCount-1, 0)
	}
	o.hasNewCalls, o.lastBacklog = false, c.sheddableCount
	if !o.isShedding() {
		return
	}
	for _, peer := range c.pool.Peers {
		for class := range classCount {
			c.shedCalls(c.getNode(peer), class)
		}
	}
}

// getRetainedCount returns the number of held calls of class that are not shed. Unless the owner asks for fewer,
// a light backlog stays, because a longer path alone can fill the window.
func (p *node) getRetainedCount(class callClass) int {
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
func (c *Control) shedCalls(owner *node, class callClass) {
	t := &owner.throttles[class]
	excessCount := len(t.held.entries) - owner.getRetainedCount(class)
	if excessCount <= 0 {
		return
	}
	var candidates []*Entry
	for _, held := range t.held.entries {
		call := held.Item.Value
		isSheddable := call.isSheddable && !call.call.MayHaveUnknownOutcome() && !c.renewals.isNeeded(call)
		if isSheddable && c.scheduler.Now()-call.startedAt > call.getMaxHeldAge() {
			candidates = append(candidates, call)
		}
	}
	slices.SortStableFunc(candidates, func(a, b *Entry) int { return cmp.Compare(a.startedAt, b.startedAt) })
	excess := candidates[:min(excessCount, len(candidates))]
	for _, call := range excess {
		call.isShed = true
	}
	for _, call := range excess {
		if call.isShed { // The handler of an earlier one can have ended it.
			call.call.Fail(ErrShed)
		}
	}
}
