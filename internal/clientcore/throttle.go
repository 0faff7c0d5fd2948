package clientcore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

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
func (p *peer) getOpenTime(class callClass, rank, now time.Duration) time.Duration {
	t, openAt := &p.throttles[class], p.window.getOpenTime(p.latency.getTimeout())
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
func (p *peer) getReleaseTime(class callClass, now time.Duration) time.Duration {
	held := &p.throttles[class].held
	if held.isEmpty() {
		return noDeadline
	}
	return p.getOpenTime(class, held.entries[0].deadline, now)
}

// addToBatch counts a call that leaves now. The batch's first response replaces openAt.
func (t *throttle) addToBatch(now time.Duration) {
	if now != t.batchedAt {
		t.batchedAt, t.batchSize, t.openAt = now, 0, now+t.pause+maxBatchWait
	}
	t.batchSize++
}

// endBatchWait follows the first response of a suspected owner, or the outcome of a query.
// The last batch may have been lost, or not sent at all.
func (s *Session) endBatchWait(owner *peer, now time.Duration) {
	for class := range owner.throttles {
		t := &owner.throttles[class]
		t.openAt = min(t.openAt, now+t.pause)
	}
	s.scheduleRelease(owner, now)
}

func (p *peer) isPaused(now time.Duration) bool {
	return slices.ContainsFunc(p.throttles[:], func(t throttle) bool { return t.pause != 0 && now < t.openAt })
}

func (p *peer) isThrottled(class callClass) bool {
	return p.throttles[class].pause != 0 || p.window.size != 0 || p.congestedTarget != nil || !p.throttles[class].held.isEmpty()
}

// rankCall returns the position of call among the held calls of its class, and the time until which it may be held.
// Renewals are ordered by urgency, and others by age.
func (s *Session) rankCall(call *Call) (rank, holdLimit time.Duration) {
	switch call.Request.Operation {
	case api.Operation_OPERATION_PROBE, api.Operation_OPERATION_RESOLVE,
		api.Operation_OPERATION_LEASE_RELEASE, api.Operation_OPERATION_LOCK_CANCEL:
		return 0, 0 // Other calls wait for these.
	}
	switch {
	case call.ReturnsOverload || call.Request.WaitMs > 0:
		return 0, 0
	case call.class == classRenewal:
		return s.renewals.getUrgency(call)
	default:
		return call.startedAt, noDeadline
	}
}

// holdCall queues call if its throttle does not admit it now.
func (s *Session) holdCall(call *Call, now time.Duration) (isHeld bool) {
	owner := call.route.members[0]
	if now-call.startedAt > backlogAge && call.Request.WaitMs == 0 {
		owner.window.restart(now)
	}
	if !owner.isThrottled(call.class) || call.isAdmitted {
		return false
	}
	s.checkCongestion(owner)
	t := &owner.throttles[call.class]
	switch rank, holdLimit := s.rankCall(call); {
	case holdLimit == 0:
	case call.hasStalledRoute(now):
		s.waitForProbe(call)
		isHeld = true
	case now >= holdLimit || t.held.isEmpty() && now >= owner.getOpenTime(call.class, rank, now):
		t.addToBatch(now)
	default:
		call.lastError, isHeld = errOverloaded, true
		s.enqueue(call, &t.held, rank, holdLimit)
	}
	s.scheduleRelease(owner, now)
	return isHeld
}

// hasStalledRoute reports whether the call, which a throttle can hold, is for a partition that has long owed an outcome, as
// one without a quorum does. Such calls are the oldest, and would keep the window from the owner's other partitions.
func (c *Call) hasStalledRoute(now time.Duration) bool {
	route := c.route
	return route.failingSince != 0 && now-route.failingSince > backlogAge &&
		c.class == classNormal && route.members[0].throttles[classNormal].pause == 0
}

func (p *peer) hasHeldCalls() bool {
	return !p.throttles[classNormal].held.isEmpty() || !p.throttles[classRenewal].held.isEmpty()
}

func (s *Session) scheduleRelease(owner *peer, now time.Duration) {
	openAt := min(owner.getReleaseTime(classRenewal, now), owner.getReleaseTime(classNormal, now))
	if openAt == noDeadline {
		s.timers.stop(&owner.releaseTimer)
	} else {
		s.timers.set(&owner.releaseTimer, openAt)
	}
}

// releaseHeldCalls dispatches the calls that the throttles of owner admit now.
func (s *Session) releaseHeldCalls(owner *peer) {
	now := s.host.Now()
	s.checkCongestion(owner)
	for held := &owner.throttles[classNormal].held; !held.isEmpty() && held.getFirst().hasStalledRoute(now); {
		s.waitForProbe(held.getFirst())
	}
	for _, class := range [...]callClass{classRenewal, classNormal} {
		for t := &owner.throttles[class]; now >= owner.getReleaseTime(class, now); {
			call := t.held.getFirst()
			t.addToBatch(now)
			call.isAdmitted, owner.window.sentAt = true, now
			s.dispatch(call)
		}
	}
	s.scheduleRelease(owner, now)
}

// adjustThrottle takes the owner's response to call, which is no long poll.
func (s *Session) adjustThrottle(call *Call, response *api.Response, now time.Duration) {
	owner := call.route.members[0]
	t, delay := &owner.throttles[call.class], s.measureQueueDelay(call, now)
	requested := response.GetPause()
	owner.window.observeExternalDelay(call.queuedCount, delay, requested)
	owner.window.adjust(call, delay, s.getTargetLatency(), now)
	if requested == 0 && t.pause == 0 && owner.window.size == 0 && delay <= overloadLatency {
		return
	}
	t.pause = requested
	t.updateBatchLimit(response)
	t.openAt = now + t.pause
	if t.pause > 0 || delay > overloadLatency || owner.window.size != 0 && owner.hasHeldCalls() {
		s.recordOverload(t.openAt)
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

func (s *Session) getTargetLatency() time.Duration {
	if s.overload.isShedding() {
		return sheddingLatency
	}
	return targetLatency
}

// relaxThrottle takes a response that has outlasted its call. Once calls are held for almost their timeout, there are no others.
func (s *Session) relaxThrottle(sent sentRequest, response *api.Response) {
	owner, now := sent.route.members[0], s.host.Now()
	delay := now - sent.sentAt - owner.baseLatency
	if sent.queuedCount == 0 || !owner.hasHeldCalls() || response.GetPause() != 0 || delay > overloadLatency {
		return
	}
	owner.throttles[sent.class].pause = 0
	owner.window.resize(sent.queuedCount, delay, s.getTargetLatency(), now)
	s.scheduleRelease(owner, now)
}

// handleRetryAfter handles the rejection of call by a node that is overloaded as a whole.
func (s *Session) handleRetryAfter(call *Call, response *api.Response) {
	now := s.host.Now()
	call.route.failingSince = 0
	if call.ReturnsOverload && !call.mayHaveUnknownOutcome() {
		s.finish(call, response, s.addLastError(ErrTooManyRequests, call))
		return
	}
	if call.Request.WaitMs == 0 {
		s.adjustThrottle(call, response, now)
	}
	if _, holdLimit := s.rankCall(call); holdLimit > now {
		s.dispatch(call)
	} else {
		s.sleep(call, now+response.GetPause())
	}
}

// pauseAllOwners takes the pause that has come with the first routes. Later ones are spread up to twice its length.
func (s *Session) pauseAllOwners(pause time.Duration) {
	for _, p := range s.contacts {
		t := &p.throttles[classNormal]
		t.pause, t.batchLimit = pause, math.MaxInt
		t.openAt = s.host.Now() + pause/2 + time.Duration(s.config.Random.Int64N(int64(pause)))
	}
}
