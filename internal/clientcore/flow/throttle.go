package flow

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

var errOverloaded = errors.New("the key's owner is overloaded")

// maxBatchWait bounds the wait for a batch's first response, which may never come.
const maxBatchWait = time.Second

// maxRenewalDeferral is the time after the end of a pause for which it defers the renewals that are not urgent.
const maxRenewalDeferral = 4 * time.Second

// callClass is the priority of a call, lowest first.
type callClass uint8

const (
	classNormal callClass = iota
	classRenewal
	classCount
)

// throttle makes one class of the calls to one owner obey a pause. They leave in batches, each of which costs the
// node little more than a single call, and their excess stays in the client.
type throttle struct {
	// pause is the time from a response until the next batch. Without one, calls need no batch.
	pause time.Duration
	// batchLimit bounds the calls of a batch.
	batchLimit int
	// acceptedBatchSize estimates how many calls of a batch the owner accepts. It is 0 if it has rejected none since the pauses began.
	acceptedBatchSize float64
	// The last batch left at batchedAt with batchSize calls. The next may leave at openAt.
	batchedAt, openAt time.Duration
	batchSize         int
	held              callQueue
}

// getOpenTime returns the time from which a call of class, with rank, may be sent to p.
func (p *node) getOpenTime(class callClass, rank, now time.Duration) time.Duration {
	t, openAt := &p.throttles[class], p.window.getOpenTime(p.peer.Latency.GetTimeout())
	if class == classNormal && p.congestedTarget != nil {
		openAt = max(openAt, now+congestionPollInterval)
	}
	isUrgent := class == classRenewal && rank <= now
	switch {
	case t.pause == 0, now == t.batchedAt && (t.batchSize < t.batchLimit || isUrgent):
		return openAt
	case class == classRenewal && t.batchLimit == 1:
		// One renewal in each batch can be all that a light client has. Only its response shows the end of the overload.
		return max(openAt, t.openAt, min(rank, t.openAt+maxRenewalDeferral))
	default:
		return max(openAt, t.openAt)
	}
}

// getReleaseTime returns the time from which the first held call of class may be sent to p.
func (p *node) getReleaseTime(class callClass, now time.Duration) time.Duration {
	held := &p.throttles[class].held
	if held.isEmpty() {
		return scheduler.NoDeadline
	}
	return p.getOpenTime(class, held.entries[0].Rank, now)
}

// addToBatch counts a call that leaves now. The batch's first response replaces openAt.
func (t *throttle) addToBatch(now time.Duration) {
	if now != t.batchedAt {
		t.batchedAt, t.batchSize, t.openAt = now, 0, now+t.pause+maxBatchWait
	}
	t.batchSize++
}

// HandleRecovery ends the wait for the last batch, which may have been lost, or not sent at all.
func (p *node) HandleRecovery(now time.Duration) {
	for class := range p.throttles {
		t := &p.throttles[class]
		t.openAt = min(t.openAt, now+t.pause)
	}
	p.control.scheduleRelease(p, now)
}

func (p *node) IsPaused(now time.Duration) bool {
	return slices.ContainsFunc(p.throttles[:], func(t throttle) bool { return t.pause != 0 && now < t.openAt })
}

func (p *node) isThrottled(class callClass) bool {
	return p.throttles[class].pause != 0 || p.window.size != 0 || p.congestedTarget != nil || !p.throttles[class].held.isEmpty()
}

// rankCall returns the position of call among the held calls of its class, and the time until which it may be held.
// Renewals are ordered by urgency, and others by age.
func (c *Control) rankCall(call *Entry) (rank, holdLimit time.Duration) {
	switch call.request.Operation {
	case api.Operation_OPERATION_PROBE, api.Operation_OPERATION_RESOLVE,
		api.Operation_OPERATION_LEASE_RELEASE, api.Operation_OPERATION_LOCK_CANCEL:
		return 0, 0 // Other calls wait for these.
	}
	switch {
	case call.isExempt || call.request.WaitMs > 0:
		return 0, 0
	case call.class == classRenewal:
		return c.renewals.getUrgency(call)
	default:
		return call.startedAt, scheduler.NoDeadline
	}
}

// Hold precedes each attempt of call on route. If it returns true, it has made the call wait instead.
func (c *Control) Hold(call *Entry, route *routes.Route, now time.Duration) (isHeld bool) {
	owner := c.getNode(route.Owner)
	call.route, call.owner = route, owner
	if now-call.startedAt > backlogAge && call.request.WaitMs == 0 {
		owner.window.restart(now)
	}
	if !owner.isThrottled(call.class) || call.isAdmitted {
		return false
	}
	c.checkCongestion(owner)
	t := &owner.throttles[call.class]
	switch rank, holdLimit := c.rankCall(call); {
	case holdLimit == 0:
	case call.hasStalledRoute(now):
		call.call.WaitForProbe()
		isHeld = true
	case now >= holdLimit || t.held.isEmpty() && now >= owner.getOpenTime(call.class, rank, now):
		t.addToBatch(now)
	default:
		call.item.Value, isHeld = call, true
		t.held.entries.Set(&call.item, rank)
		call.call.Wait(holdLimit, errOverloaded)
	}
	c.scheduleRelease(owner, now)
	return isHeld
}

// hasStalledRoute reports whether the call, which a throttle can hold, is for a partition that has long owed an outcome, as
// one without a quorum does. Such calls are the oldest, and would keep the window from the owner's other partitions.
func (e *Entry) hasStalledRoute(now time.Duration) bool {
	return e.route.HasFailedFor(backlogAge, now) && e.class == classNormal && e.owner.throttles[classNormal].pause == 0
}

func (p *node) hasHeldCalls() bool {
	return !p.throttles[classNormal].held.isEmpty() || !p.throttles[classRenewal].held.isEmpty()
}

func (c *Control) scheduleRelease(owner *node, now time.Duration) {
	openAt := min(owner.getReleaseTime(classRenewal, now), owner.getReleaseTime(classNormal, now))
	if openAt == scheduler.NoDeadline {
		c.scheduler.StopTimer(&owner.releaseTimer)
	} else {
		c.scheduler.SetTimer(&owner.releaseTimer, openAt)
	}
}

// releaseHeldCalls dispatches the calls that the throttles of owner admit now.
func (c *Control) releaseHeldCalls(owner *node) {
	now := c.scheduler.Now()
	c.checkCongestion(owner)
	for held := &owner.throttles[classNormal].held; !held.isEmpty() && held.getFirst().hasStalledRoute(now); {
		held.getFirst().call.WaitForProbe()
	}
	for _, class := range [...]callClass{classRenewal, classNormal} {
		for t := &owner.throttles[class]; now >= owner.getReleaseTime(class, now); {
			call := t.held.getFirst()
			t.addToBatch(now)
			call.isAdmitted, owner.window.sentAt = true, now
			call.call.Dispatch()
		}
	}
	c.scheduleRelease(owner, now)
}

// HandleResponse takes the owner's outcome or pause for call, which is no long poll, latency after the attempt.
func (c *Control) HandleResponse(call *Entry, response *api.Response, latency, now time.Duration) {
	owner := call.owner
	t, delay := &owner.throttles[call.class], c.measureQueueDelay(call, latency, now)
	requested := response.GetPause()
	owner.window.observeExternalDelay(call.queuedCount, delay, requested)
	owner.window.adjust(call, delay, c.getTargetLatency(), now)
	if requested == 0 && t.pause == 0 && owner.window.size == 0 && delay <= overloadLatency {
		return
	}
	t.pause = requested
	t.updateBatchLimit(response)
	t.openAt = now + t.pause
	if t.pause > 0 || delay > overloadLatency || owner.window.size != 0 && owner.hasHeldCalls() {
		c.recordOverload(t.openAt)
	}
}

// updateBatchLimit takes a response. An owner can reject calls within the limit that it has named, at the cost of an answer.
// The limit then follows the calls that it accepts, and grows so slowly that it rejects about one in outcomesPerIncrement.
func (t *throttle) updateBatchLimit(response *api.Response) {
	const outcomesPerIncrement = 16
	t.batchLimit = cmp.Or(int(response.BatchLimit), math.MaxInt)
	switch {
	case response.Status == api.Status_STATUS_OVERLOADED:
		t.batchLimit = 1
		t.acceptedBatchSize = max(min(cmp.Or(t.acceptedBatchSize, math.MaxInt), float64(t.batchSize))-1, minWindow)
	case t.pause == 0:
		t.acceptedBatchSize = 0
	case t.acceptedBatchSize != 0:
		t.acceptedBatchSize += 1.0 / outcomesPerIncrement
		t.batchLimit = min(t.batchLimit, int(t.acceptedBatchSize))
	}
}

func (c *Control) getTargetLatency() time.Duration {
	if c.overload.isShedding() {
		return sheddingLatency
	}
	return targetLatency
}

// HandleLateOutcome takes an outcome that has outlasted its call, or that of a query. Once calls are held for almost
// their timeout, there are no others.
func (c *Control) HandleLateOutcome(attempt routes.Attempt, sent Sample, response *api.Response) {
	owner, now := c.getNode(attempt.Route.Owner), c.scheduler.Now()
	if sent.queuedCount == 0 {
		owner.HandleRecovery(now)
		return
	}
	delay := now - attempt.DueAt - owner.baseLatency
	if !owner.hasHeldCalls() || response.GetPause() != 0 || delay > overloadLatency {
		return
	}
	owner.throttles[sent.class].pause = 0
	owner.window.resize(sent.queuedCount, delay, c.getTargetLatency(), now)
	c.scheduleRelease(owner, now)
}

// MayHold reports whether Hold can delay call, which the owner has rejected with a pause. Otherwise it must back off itself.
func (c *Control) MayHold(call *Entry, now time.Duration) bool {
	_, holdLimit := c.rankCall(call)
	return holdLimit > now
}

// PauseAll takes the pause that has come with the first routes. Later ones are spread up to twice its length.
func (c *Control) PauseAll(pause time.Duration) {
	for _, peer := range c.pool.Peers {
		t := &c.getNode(peer).throttles[classNormal]
		t.pause, t.batchLimit = pause, math.MaxInt
		t.openAt = c.scheduler.Now() + pause/2 + time.Duration(c.scheduler.Random.Int64N(int64(pause)))
	}
}
