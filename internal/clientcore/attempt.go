package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// maxSeenVersionAge leaves a write all of api.OutcomeRetention in which to retry.
	maxSeenVersionAge = api.MaxSeenVersionAge
	// seenVersionTimeout stops the probes for a seen version once no write is left to wait for them.
	seenVersionTimeout = 8 * time.Second
	minBackoff         = 4 * time.Millisecond
	maxBackoff         = 512 * time.Millisecond
)

// dispatch sends the next attempt of call, or files the call where it waits for what it lacks.
func (s *Session) dispatch(call *Call) {
	if call.state == stateInFlight {
		s.supersedeAttempt(call)
	}
	call.leaveQueue()
	if s.isClosed {
		s.fail(call, ErrClosed)
		return
	}
	if err := s.checkCluster(call.Request.ClusterId); err != nil {
		s.fail(call, err)
		return
	}
	if waiting := s.findBarrier(call); waiting != nil {
		call.lastError = errUnresolvedWrite
		s.block(call, waiting)
		return
	}
	if s.waitForKeyedWrites(call) {
		return
	}
	route, err := s.findRoute(call)
	call.route = route
	switch {
	case err != nil:
		s.fail(call, err)
	case route == nil:
		s.block(call, &s.lookup.calls)
		s.startLookup()
	case call.Request.Operation == api.Operation_OPERATION_ROUTES:
		s.finish(call, &api.Response{Epoch: route.epoch, RootCount: uint32(s.layout), PredecessorClusterIds: s.predecessors}, nil)
	default:
		s.sendAttempt(call)
	}
}

// needsSeenVersion reports whether the next attempt takes the newest seen version, because no earlier one can apply.
// A call with an idempotency key may repeat an earlier call, whose outcome is certain to outlast only its grace period.
func (c *Call) needsSeenVersion(now time.Duration) bool {
	return c.isWrite && !c.isInDoubt && !c.hasCallerSeenVersion && (!c.isKeyed() || now-c.startedAt < api.IdempotencyGracePeriod)
}

// hasSeenVersion reports whether the seen version of its route suits call. A probe would double a renewal's cost and latency.
// So it uses one with which it can retry until its deadline, under overload, or if that one suited it at its start.
func (s *Session) hasSeenVersion(call *Call, now time.Duration) bool {
	expiry := call.route.seenVersionExpiry
	if expiry != 0 && call.class == classRenewal && (s.overload.isRecent(now) || call.startedAt < expiry) {
		return now < expiry || call.getCallerDeadline() <= expiry+api.OutcomeRetention
	}
	return now < expiry
}

func (s *Session) block(call *Call, set *callSet) {
	call.state, call.isAdmitted = stateBlocked, false
	call.joinSet(set)
	s.setCallTimer(call, noDeadline)
}

// waitForTarget blocks call until the poll of its owner finds a newer route, or a target that is not suspected.
func (s *Session) waitForTarget(call *Call, cause error) {
	call.lastError = cause
	s.block(call, &call.route.blocked)
	s.markFailing(call.route, s.host.Now())
}

func (s *Session) sleep(call *Call, wakeAt time.Duration) {
	call.state = stateBackingOff
	call.joinSet(&call.route.calls)
	s.setCallTimer(call, wakeAt)
}

func (s *Session) backOff(call *Call) {
	delay := min(minBackoff<<min(call.backoffCount, 16), maxBackoff)
	call.backoffCount++
	s.sleep(call, s.host.Now()+delay/2+time.Duration(s.config.Random.Int64N(int64(delay/2))))
}

// waitForProbe blocks call until a probe of its partition ends.
func (s *Session) waitForProbe(call *Call) {
	call.leaveQueue()
	s.block(call, &call.route.calls)
	s.fetchSeenVersion(call.route)
}

// fetchSeenVersion fetches a seen version for the writes that are blocked on route.
func (s *Session) fetchSeenVersion(route *route) {
	if route.isProbing {
		return
	}
	route.isProbing = true
	request := &api.Request{Operation: api.Operation_OPERATION_PROBE, Partition: uint64(route.partition)}
	s.Do(request, seenVersionTimeout, func(result Result) {
		route.isProbing = false
		route.calls.visit(func(call *Call) {
			switch {
			case call.state != stateBlocked:
			case result.Err != nil && result.Response != nil, errors.Is(result.Err, ErrPermissionDenied):
				s.fail(call, result.Err)
			default:
				s.dispatch(call)
			}
		})
	})
}

func (s *Session) sendAttempt(call *Call) {
	now, request, route := s.host.Now(), call.Request, call.route
	if call.isWrite && now >= call.getCallerDeadline() {
		s.Cancel(call, errTimeout) // After a pause, this can precede the caller's timer.
		return
	}
	if call.isKeyed() && s.outcomes.lost.contains(request.IdempotencyKey, now) {
		call.isInDoubt = true
		s.fail(call, errLostOutcome)
		return
	}
	owner, target := route.members[0], s.selector.selectTarget(route)
	owner.ownedRoute = route
	isHeld := s.holdCall(call, now)
	switch {
	case isHeld:
		return
	case !s.maySend(call, target):
		s.waitForTarget(call, target.lastError)
		return
	case call.needsSeenVersion(now) && !s.hasSeenVersion(call, now):
		s.waitForProbe(call)
		return
	case target == owner.relay:
		s.markStalled(route) // The poll notices when the owner answers again.
	}
	if call.needsSeenVersion(now) {
		if call.attemptCount > 0 && request.SeenVersion != route.seenVersion {
			s.assignRequestID(request) // All attempts with one ID have one seen version.
		}
		request.SeenVersion = route.seenVersion
	}
	if call.isKeyed() {
		request.SeenVersion = max(request.SeenVersion, 1) // 0 would ask the owner not to check it.
	}
	if call.attemptCount == 0 {
		call.firstAttemptAt = now
	}
	request.ClusterId, request.Partition, request.Epoch = s.clusterID, uint64(route.partition), route.epoch
	request.IsRetry = call.isWrite && (call.attemptCount > 0 || call.isInDoubt)
	request.AllowForwarding = target != owner || s.config.SingleConnection
	replica := s.selectReplica(call, target, now)
	request.AllowReplica, target = replica != nil, cmp.Or(replica, target)
	request.TimeoutMs = call.getRemainingMilliseconds(now)
	call.attemptCount, call.isAdmitted = call.attemptCount+1, false
	call.state, call.target, call.repetition = stateInFlight, target, repetition{}
	call.dueAt = now
	if request.Operation != api.Operation_OPERATION_SUBSCRIBE { // Its wait_ms applies from the second response on.
		call.dueAt += time.Duration(request.WaitMs) * time.Millisecond
	}
	s.lastCallID = s.attempts.findFreeID(s.lastCallID + 1)
	request.CallId = s.lastCallID
	s.attempts.add(request.CallId, call)
	if request.WaitMs == 0 {
		route.sentAt = now
		owner.window.addAttempt(call, now)
	}
	if call.class == classRenewal && !call.ReturnsOverload {
		s.renewals.recordAttempt(call, s.overload.isRecent(now))
	}
	s.transmit(target, request, call.dueAt)
	s.recordPayload(owner, target, request)
	s.setAttemptTimer(call)
}

// getHoldTime returns the time after dueAt for which a healthy owner may hold the outcome. The first response of a
// SUBSCRIBE waits for the confirmation of other partitions than its own.
func (c *Call) getHoldTime() time.Duration {
	if c.Request.Operation == api.Operation_OPERATION_SUBSCRIBE && c.repetition.count == 0 {
		return maxHoldTime
	}
	return 0
}

// getRemainingMilliseconds returns the timeout_ms of an attempt at now.
func (c *Call) getRemainingMilliseconds(now time.Duration) uint32 {
	deadline := c.getCallerDeadline()
	if deadline == noDeadline {
		return 0
	}
	return GetTTLMilliseconds(deadline - now + time.Millisecond - 1)
}

// FindCall returns the call that a response with callID would go to, or nil. It lets a driver prefetch that call.
func (s *Session) FindCall(callID uint64) *Call {
	return s.attempts.find(callID % api.RepeatCallIDStep)
}

// HandleResponse receives a response from the node at address. The Session and its callbacks may keep it,
// unless it has is_repeated: of those they keep only the events.
func (s *Session) HandleResponse(address string, response *api.Response) {
	if s.lastSender == nil || s.lastSender.address != address {
		s.lastSender = s.peers[address]
	}
	sender, callID := s.lastSender, response.CallId%api.RepeatCallIDStep
	if sender == nil || callID < s.firstCallID {
		return
	}
	if s.isForeign(sender, response) {
		s.handleForeignResponse(sender, response)
		return
	}
	call := s.attempts.find(callID)
	// An outcome comes from the owner, whichever node has forwarded it.
	if call == nil || !isOutcome(response.Status) {
		if err := s.checkMember(sender, call); err != nil {
			s.rejectResponse(sender, response, err)
			s.learnRoutes(response)
			return
		}
	}
	now := s.host.Now()
	s.acceptResponse(sender, now)
	if response.RouteChanges != nil {
		s.handleRouteNotice(response.RouteChanges)
		return
	}
	sender.answeredCallID = max(sender.answeredCallID, callID)
	if callID == sender.queryCallID {
		sender.queryCallID = 0
		s.recordAnswer(now-sender.queriedAt, false, response.GetPause())
	}
	switch {
	case call == nil && isOutcome(response.Status) && len(response.Routes) == 0:
		s.handleSupersededAnswer(response)
		s.handleLateOutcome(response)
	case call == nil:
		s.handleSupersededRedirect(response)
		s.handleRoutes(sender, response)
	case response.CallId != call.getExpectedCallID():
		call.repetition.earlyResponses = append(call.repetition.earlyResponses, response.CloneVT())
	default:
		s.handleAnswer(call, response, now)
	}
}

// handleAnswer handles the response to the current attempt of call, and then the calls for which that makes room.
func (s *Session) handleAnswer(call *Call, response *api.Response, now time.Duration) {
	route, owner := call.route, call.route.members[0]
	if response.IsRepeated && call.OnRepeat == nil {
		response = response.CloneVT()
	}
	// A relay's rejection is late because it has waited for the owner, which says nothing about load.
	if latency := now - call.dueAt; latency < minTimeout || call.target == owner || isOutcome(response.Status) || response.GetPause() > 0 {
		s.recordAnswer(latency, isOutcome(response.Status) && call.getHoldTime() == 0, response.GetPause())
	}
	s.endAttempt(call, response.Status == api.Status_STATUS_IN_DOUBT)
	switch {
	case call.Request.AllowReplica:
		s.handleReplicaAnswer(call, response, now)
	case isOutcome(response.Status):
		s.handleOutcome(call, response, now)
		if route.overdue.count > 0 || len(s.budget.routes) > 0 {
			s.resendLostAttempts(route)
			s.releaseRetries()
		}
	default:
		s.handleRejection(call, response)
	}
	if owner.hasHeldCalls() {
		s.releaseHeldCalls(owner)
	}
}

// isOutcome reports whether status is the result of the owner's evaluation of a request.
func isOutcome(status api.Status) bool {
	switch status {
	case api.Status_STATUS_OK, api.Status_STATUS_NOT_FOUND, api.Status_STATUS_CONDITION_FAILED,
		api.Status_STATUS_LEASE_HELD, api.Status_STATUS_LEASE_LOST, api.Status_STATUS_NEVER_APPLIED,
		api.Status_STATUS_QUOTA_EXCEEDED, api.Status_STATUS_HISTORY_LOST:
		return true
	default:
		return false
	}
}

// handleRejection handles a response to the current attempt of call that is no outcome.
func (s *Session) handleRejection(call *Call, response *api.Response) {
	switch response.Status {
	case api.Status_STATUS_REDIRECT, api.Status_STATUS_IN_DOUBT:
		s.handleRedirect(call, response)
	case api.Status_STATUS_OVERLOADED:
		call.lastError = describeRejection(call.target.address, response)
		if response.RetryAfterMs > 0 {
			s.handleRetryAfter(call, response)
		} else {
			s.markFailing(call.route, call.dueAt)
			s.backOff(call)
		}
	case api.Status_STATUS_OUTCOME_EXPIRED:
		s.handleExpiredOutcome(call, response)
	default:
		if call.isWrite && call.isInDoubt {
			// The rejection covers only this attempt.
			s.fail(call, describeRejection(call.target.address, response))
		} else {
			s.finish(call, response, getStatusError(response.Status, response.Message))
		}
	}
}

func (s *Session) handleOutcome(call *Call, response *api.Response, now time.Duration) {
	route := call.route
	if !call.isWrite && response.Epoch < route.epoch {
		call.lastError = fmt.Errorf("%s answered from epoch %d, expected %d", call.target.address, response.Epoch, route.epoch)
		s.backOff(call)
		return
	}
	route.failingSince, route.retriedAt = 0, 0
	route.readReplicas.observeResponse(call.Request, response, now)
	s.addOutcomeTokens(call)
	if call.Request.WaitMs == 0 {
		s.recordOutcome(call.describeAttempt(), response, now)
		s.adjustThrottle(call, response, now)
	}
	// A partial WATCH response carries a version from the history, which may be old.
	if call.Request.Operation != api.Operation_OPERATION_WATCH {
		route.seenVersion = max(route.seenVersion, response.CommitVersion)
		route.seenVersionExpiry = now + maxSeenVersionAge
	}
	switch {
	case response.IsRepeated && call.OnRepeat != nil && call.Request.RepeatCount > 0:
		s.followRepetition(call, response)
	case response.Status == api.Status_STATUS_HISTORY_LOST && call.repetition.isOutdated:
		s.dispatch(call)
	case response.Status == api.Status_STATUS_HISTORY_LOST && call.supersededCallID != 0 && now < call.redirectDeadline:
		// The old owner's REDIRECT may still advance after_version into the new owner's history.
		s.block(call, &route.calls)
		s.setCallTimer(call, call.redirectDeadline)
	default:
		s.finish(call, response, getStatusError(response.Status, response.Message))
	}
}

func (s *Session) handleRedirect(call *Call, response *api.Response) {
	request, route := call.Request, call.route
	if request.Operation == api.Operation_OPERATION_WATCH {
		request.AfterVersion = max(request.AfterVersion, response.CommitVersion)
	}
	call.lastError = describeRejection(call.target.address, response)
	s.backOff(call)
	route.isRedirecting = true
	s.markFailing(route, call.dueAt)
	s.learnRoutes(response) // A newer route dispatches the call at once.
}

func (s *Session) handleExpiredOutcome(call *Call, response *api.Response) {
	if call.isKeyed() && (!response.IsSeenVersionStale || !call.needsSeenVersion(s.host.Now())) {
		call.isInDoubt = true // An earlier call has used the key, or may have.
	}
	if call.isInDoubt {
		s.fail(call, ErrOutcomeExpired)
		return
	}
	call.route.seenVersion, call.route.seenVersionExpiry = response.CommitVersion, s.host.Now()+maxSeenVersionAge
	s.assignRequestID(call.Request)
	call.attemptCount, call.lastError = 0, ErrOutcomeExpired
	s.backOff(call)
}
