package clientcore

import (
	"fmt"
	"math"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
)

const noDeadline = time.Duration(math.MaxInt64)

// Result is the end of a call.
type Result struct {
	// Err is nil for STATUS_OK. Unless it matches ErrUnknown, a failed write has not applied and never will.
	Err error
	// Response is the owner's final answer, or nil if there is none. Its ClusterId is always set.
	Response *api.Response
	// Partition is the partition that the last attempt addressed, or 0.
	Partition routing.Partition
	// FirstAttemptAt is the time at which the first attempt was sent, if there was one.
	FirstAttemptAt time.Duration
}

type callState uint8

const (
	stateIdle callState = iota
	// stateBlocked waits for a route, a seen version, a connection, a REDIRECT or the resolution of an earlier write.
	stateBlocked
	// stateQueued waits for a throttle or the retry budget.
	stateQueued
	stateBackingOff
	stateInFlight
	// stateAbandoned is about to be cancelled, because the Session has discarded its cluster.
	stateAbandoned
)

// Handler receives the end of a call.
type Handler interface{ HandleEnd(Result) }

// HandlerFunc is a function as a Handler.
type HandlerFunc func(Result)

// HandleEnd implements Handler.
func (f HandlerFunc) HandleEnd(result Result) { f(result) }

// Call is one operation with all its attempts. A Call can be started again once it has ended.
type Call struct {
	// Request belongs to the Session until the call ends. The Session sets the call ID, the epoch and the request ID,
	// except that RESOLVE keeps its request ID. A non-zero ClusterId restricts the call to that cluster.
	// A write with an idempotency key keeps a non-zero SeenVersion, and otherwise has 0 there again at its end.
	// A request that has no routing key goes to Partition, failing with ErrPartitionSplit if that has been
	// split, or to the partition that contains RouteHash if Partition is 0. ROUTES is answered from the cache.
	Request *api.Request
	// Timeout ends the call with context.DeadlineExceeded. 0 means no limit.
	Timeout time.Duration
	// CallerTimeout, if Timeout is 0, is the time after which the caller will cancel the call. Nodes are told either,
	// and no write is sent after it.
	CallerTimeout time.Duration
	// IsSheddable lets the Session end the call with ErrTooManyRequests while it is held back from an overloaded node.
	IsSheddable bool
	// ReturnsOverload exempts the call from throttling. A response with retry_after_ms ends it with ErrTooManyRequests.
	ReturnsOverload bool
	// Handler is called exactly once.
	Handler Handler
	// OnRepeat, if set, receives each response after which the owner has repeated a WATCH. The call then goes on.
	OnRepeat func(*api.Response)

	progress
}

type progress struct {
	session *Session
	state   callState
	isWrite bool
	class   callClass
	// isAdmitted is true from a throttle's release of the call until its next attempt or wait.
	isAdmitted bool
	// isInDoubt is true if an attempt other than the current one may have applied, or may still apply.
	isInDoubt bool
	// hasCallerSeenVersion is true if the request has come with an idempotency key and a seen version.
	hasCallerSeenVersion bool
	hasEndedLease        bool
	// skipsBarriers is true if no further barrier applies to the call.
	skipsBarriers bool
	// hasToken is true if the retry budget has paid for an attempt.
	hasToken            bool
	timer               timer
	startedAt, deadline time.Duration
	hash                uint64
	// lastTaskID is that of the Session at the start of the call.
	lastTaskID uint64
	// partition is not 0 if the call addresses exactly that partition.
	partition routing.Partition
	// set holds the call, between previous and next, while the call is active.
	set            *callSet
	previous, next *Call
	route          *route
	// followers holds the calls that share this one's request, or is nil.
	followers *callSet

	// attemptCount counts the attempts with the current request ID.
	attemptCount   int
	firstAttemptAt time.Duration
	// supersededCallID is the key of the call in Session.superseded, or 0.
	supersededCallID uint64
	// redirectDeadline ends the wait for the REDIRECT of a WATCH's superseded attempt.
	redirectDeadline time.Duration
	// target and dueAt describe the current attempt. dueAt is its send time plus the wait_ms of its next response.
	target       *peer
	dueAt        time.Duration
	repetition   repetition
	backoffCount int
	// window counts the current attempt as its attemptNumber, and then had queuedCount in flight. It is nil for a long poll.
	window                     *window
	attemptNumber, queuedCount int
	// queue holds queueEntry in stateQueued.
	queue      *callQueue
	queueEntry timer
	// lastError is the latest reason for a delay.
	lastError error
}

// GetQueueDelay returns the time from the start of the call to its first attempt, or 0 if it has had none.
func (c *Call) GetQueueDelay() time.Duration { return max(c.firstAttemptAt-c.startedAt, 0) }

// HasEndedLease reports whether the start of the call has ended a Lease. Its CallerTimeout then acts as its Timeout.
func (c *Call) HasEndedLease() bool { return c.hasEndedLease }

// Do starts a new Call with the given fields.
func (s *Session) Do(request *api.Request, timeout time.Duration, onDone func(Result)) *Call {
	call := &Call{Request: request, Timeout: timeout, Handler: HandlerFunc(onDone)}
	s.Start(call)
	return call
}

// Start begins call, which must not be active.
func (s *Session) Start(call *Call) {
	request := call.Request
	if call.state != stateIdle {
		panic(fmt.Sprintf("Start: the call of %v on %q is in state %d", request.Operation, request.Key, call.state))
	}
	now := s.host.Now()
	call.progress = progress{}
	call.session, call.state, call.isWrite, call.startedAt = s, stateBlocked, request.IsWrite(), now
	call.deadline, call.lastTaskID = getDeadline(now, call.Timeout), s.lastTaskID
	if request.IsRenewal() {
		call.class = classRenewal
	}
	s.countCall(call, 1)
	call.timer.handler = call
	if s.config.OnStart != nil {
		s.config.OnStart(request)
	}
	if request.Operation == api.Operation_OPERATION_RESOLVE {
		call.isInDoubt = true // Only the owner's answer says anything about the original write.
	} else if call.isWrite {
		s.assignRequestID(request)
	}
	call.hasCallerSeenVersion = call.isKeyed() && request.SeenVersion != 0
	if err := validateRequest(request); err != nil {
		s.finish(call, nil, err)
		return
	}
	if call.hasEndedLease = s.leases.endReleased(request); call.hasEndedLease {
		call.deadline = call.getCallerDeadline()
	}
	var hasKey bool
	call.hash, hasKey = validation.GetRoutingHash(request)
	if !hasKey {
		call.hash, call.partition = request.RouteHash, routing.Partition(request.Partition)
	}
	isFollower := s.coalesceRead(call)
	if !isFollower {
		s.dispatch(call)
	}
}

func getDeadline(now, timeout time.Duration) time.Duration {
	if timeout <= 0 {
		return noDeadline
	}
	return now + min(timeout, noDeadline/2)
}

func (c *Call) getCallerDeadline() time.Duration {
	return min(c.deadline, getDeadline(c.startedAt, c.CallerTimeout))
}

func (s *Session) countCall(call *Call, change int) {
	s.callCount += change
	if call.class == classRenewal {
		s.renewalCount += change
	}
	if call.IsSheddable {
		s.sheddableCount += change
		s.overload.hasNewCalls = s.overload.hasNewCalls || change > 0
	}
}

// HasRenewals reports whether a renewal has started and not ended.
func (s *Session) HasRenewals() bool { return s.renewalCount > 0 }

// mayHaveUnknownOutcome reports whether giving call up would leave a write unresolved.
func (c *Call) mayHaveUnknownOutcome() bool {
	return c.isWrite && c.isInDoubt || c.Request.Operation == api.Operation_OPERATION_RESOLVE
}

func (c *Call) isKeyed() bool { return c.isWrite && len(c.Request.IdempotencyKey) > 0 }

func validateRequest(request *api.Request) error { return getStatusError(validation.Validate(request)) }

func (s *Session) assignRequestID(request *api.Request) {
	s.lastSequence++
	request.ClientId, request.Sequence = s.clientID, s.lastSequence
}

// Cancel ends call with cause, or with an UnknownError if it is a write that may apply. It ignores an ended call.
func (s *Session) Cancel(call *Call, cause error) {
	if call == nil || call.state == stateIdle {
		return
	}
	s.fail(call, s.addLastError(cause, call))
}

// addLastError appends the text of findLastError to cause. The result matches only what cause matches.
func (s *Session) addLastError(cause error, call *Call) error {
	if lastError := s.findLastError(call); lastError != nil {
		return fmt.Errorf("%w (%s)", cause, lastError.Error())
	}
	return cause
}

// findLastError returns the reason for which call has no answer yet, if one is known.
func (s *Session) findLastError(call *Call) error {
	switch {
	case call.set == &s.lookup.calls:
		return s.lookup.lastError
	case call.lastError == nil && call.route != nil:
		return call.route.members[0].lastError
	default:
		return call.lastError
	}
}

// fail ends call without an outcome from the owner.
func (s *Session) fail(call *Call, cause error) {
	isAbandoned := call.state == stateAbandoned
	if call.state == stateInFlight && call.dueAt+call.getHoldTime() < s.host.Now() {
		s.markFailing(call.route, call.dueAt)
	}
	s.detach(call)
	if call.isWrite && call.isInDoubt {
		unknown := &UnknownError{Cause: cause}
		if !call.isKeyed() {
			unknown.Write = getWriteID(call.Request)
			if s.config.GetIdentity != nil {
				unknown.Write.Identity = s.config.GetIdentity()
			}
			if !isAbandoned && call.Request.Operation != api.Operation_OPERATION_RESOLVE {
				s.resolveInBackground(call.Request, unknown.Write)
			}
		}
		if call.isKeyed() && call.attemptCount > 0 && !call.ReturnsOverload {
			s.outcomes.unknown.add(call.Request.IdempotencyKey, s.host.Now())
		}
		if call.isKeyed() && call.attemptCount > 0 && call.needsOrder() && !isAbandoned {
			s.addKeyedWrite(call.Request)
		}
		cause = unknown
	}
	s.finish(call, nil, cause)
}

func (s *Session) finish(call *Call, response *api.Response, err error) {
	s.detach(call)
	call.state = stateIdle
	s.countCall(call, -1)
	s.removeLeader(call)
	if call.followers != nil {
		s.releaseFollowers(call, response, err)
	}
	if call.isWrite {
		s.renewals.recordEnd(call, response)
	}
	result := Result{Err: err, Response: response, FirstAttemptAt: call.firstAttemptAt}
	if call.route != nil {
		result.Partition = call.route.partition
	}
	if response != nil {
		response.ClusterId, result.Err = s.clusterID, addLeaseLoss(err, response)
		if call.isKeyed() {
			s.settleKeyedWrite(call, response)
		}
		s.leases.observeAnswer(call.Request, response)
		s.leases.observeAbsences(call, response)
	}
	if s.config.OnResult != nil {
		s.config.OnResult(call.Request, result)
	}
	if call.isKeyed() && !call.hasCallerSeenVersion {
		call.Request.SeenVersion = 0
	}
	call.Handler.HandleEnd(result)
}

// detach removes every reference to call from the Session.
func (s *Session) detach(call *Call) {
	if call.state == stateInFlight {
		s.abandonAttempt(call)
	}
	s.superseded.remove(call)
	s.timers.stop(&call.timer)
	call.leaveQueue()
	call.leaveSet()
}

// endAttempt stops waiting for the current attempt, if there is one. A later response to it is ignored.
func (s *Session) endAttempt(call *Call, mayApply bool) {
	if call.state == stateInFlight {
		s.attempts.remove(call.Request.CallId)
		if s.attempts.count == 0 {
			s.timers.stop(&s.attemptsTimer)
		}
		if call.window != nil {
			call.window.removeAttempt(call)
		}
		call.isInDoubt = call.isInDoubt || mayApply
		call.state = stateBlocked
	}
}

// setCallTimer makes handleTimer run at wakeAt, or at the call's deadline if that is earlier.
func (s *Session) setCallTimer(call *Call, wakeAt time.Duration) {
	wakeAt = min(wakeAt, call.deadline)
	if wakeAt == noDeadline {
		s.timers.stop(&call.timer)
	} else {
		s.timers.set(&call.timer, wakeAt)
	}
}

// setAttemptTimer arranges for markOverdue once the attempt that call has just sent has been due for minTimeout.
// Most attempts end long before that, so they share attemptsTimer.
func (s *Session) setAttemptTimer(call *Call) {
	call.joinSet(&call.route.calls)
	wakeAt := call.dueAt + minTimeout
	switch {
	case call.timer.isSet() || call.Request.WaitMs > 0 || call.deadline < wakeAt:
		s.setCallTimer(call, wakeAt)
	case !s.attemptsTimer.isSet():
		s.uncheckedCallID = call.Request.CallId
		s.timers.set(&s.attemptsTimer, wakeAt)
	}
}

// checkAttempts visits each attempt that has no timer of its own once, in the order of sending.
func (s *Session) checkAttempts() {
	const granularity = 5 * time.Millisecond
	for now := s.host.Now(); s.uncheckedCallID <= s.lastCallID; s.uncheckedCallID++ {
		call := s.attempts.find(s.uncheckedCallID)
		switch {
		case call == nil || call.timer.isSet():
		case now < call.dueAt+minTimeout:
			s.timers.set(&s.attemptsTimer, max(call.dueAt+minTimeout, now+granularity))
			return
		default:
			s.markOverdue(call)
		}
	}
}

// markOverdue leaves the attempt of call to the poll of its owner. Until its deadline the call costs nothing more.
func (s *Session) markOverdue(call *Call) {
	call.joinSet(&call.route.overdue)
	s.setCallTimer(call, noDeadline)
	s.markFailing(call.route, call.dueAt)
}

func (c *Call) handleTimer() {
	s := c.session
	switch {
	case s.host.Now() >= c.deadline:
		s.Cancel(c, errTimeout)
	case c.state == stateInFlight:
		s.markOverdue(c)
	case c.state == stateBackingOff:
		s.retryCall(c)
	default:
		s.dispatch(c)
	}
}
