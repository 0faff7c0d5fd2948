package calls

import (
	"fmt"
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
)

// FindCall returns the call that a response with callID would go to, or nil. It lets a driver prefetch that call.
func (e *Engine) FindCall(callID uint64) *Call {
	return e.attempts.find(callID)
}

// HandleResponse receives a response from the node at address. The Engine and its callbacks may keep it.
func (e *Engine) HandleResponse(address string, response *api.Response) {
	now, call := e.scheduler.Now(), e.FindCall(response.CallId)
	var route *routes.Route
	if call != nil {
		route = &call.route.Route
	}
	sender := e.router.AcceptResponse(address, response, route, now)
	switch {
	case sender == nil:
	case call == nil:
		if failure.IsOutcome(response.Status) {
			e.handleSupersededAnswer(response)
			e.handleLateOutcome(response)
		} else {
			e.handleSupersededRedirect(response)
		}
		e.router.HandleQueryAnswer(sender, response)
	default:
		e.handleAnswer(call, response, now)
	}
}

// handleAnswer handles the response to the current attempt of call, and then the calls for which that makes room.
func (e *Engine) handleAnswer(call *Call, response *api.Response, now time.Duration) {
	route, owner := call.route, call.route.Owner
	e.endAttempt(call, response.Status == api.Status_STATUS_IN_DOUBT)
	switch {
	case call.Request.AllowReplica:
		e.handleReplicaAnswer(call, response, now)
	case failure.IsOutcome(response.Status):
		e.handleOutcome(call, response, now)
		if route.overdue.count > 0 || len(e.retrying) > 0 {
			e.resendLostAttempts(route)
			e.releaseRetries()
		}
	default:
		e.handleRejection(call, response)
	}
	e.flow.ReleaseCalls(owner)
}

// handleRejection handles a response to the current attempt of call that is no outcome.
func (e *Engine) handleRejection(call *Call, response *api.Response) {
	switch response.Status {
	case api.Status_STATUS_REDIRECT, api.Status_STATUS_IN_DOUBT:
		e.handleRedirect(call, response)
	case api.Status_STATUS_OVERLOADED:
		e.handleOverload(call, response)
	case api.Status_STATUS_OUTCOME_EXPIRED:
		e.handleExpiredOutcome(call, response)
	default:
		switch {
		case call.Request.IsOrdered && !call.hasCallerSeenVersion && IsRejectedOrder(response):
			e.adaptToEarlierOwner(call, response)
		case call.Request.WithHolders && hasUnknownField(response): // A node of release 0.4.0 lists no holders.
			call.Request.WithHolders, call.Request.StartToken = false, 0
			e.dispatch(call)
		case call.isWrite && call.isInDoubt:
			// The rejection covers only this attempt.
			e.fail(call, failure.DescribeRejection(call.target.Address, response))
		default:
			e.finish(call, response, failure.GetStatusError(response.Status, response.Message))
		}
	}
}

func hasUnknownField(response *api.Response) bool {
	return response.Status == api.Status_STATUS_INVALID && strings.Contains(response.Message, "which this server does not know")
}

func (e *Engine) handleOutcome(call *Call, response *api.Response, now time.Duration) {
	route := call.route
	if !call.isWrite && response.Epoch < route.Epoch {
		call.lastError = fmt.Errorf("%s answered from epoch %d, expected %d", call.target.Address, response.Epoch, route.Epoch)
		e.backOff(call)
		return
	}
	route.retriedAt = 0
	if call.isRenewal {
		route.renewalStall = renewalStall{}
	}
	route.RecordReadReplicas(call.Request, response, now)
	e.addOutcomeTokens(call)
	if call.Request.WaitMs == 0 {
		e.router.RecordOutcome(call.describeAttempt(), now)
		e.flow.HandleResponse(&call.flow, response, now-call.dueAt, now)
	}
	route.MarkServing()
	if !call.behavior.IsResumable {
		route.seenVersion = max(route.seenVersion, response.CommitVersion)
		route.seenVersionExpiry = max(route.seenVersionExpiry, call.getSeenVersionExpiry(now))
	}
	switch {
	case call.isOvertaken(response):
		e.restartWrite(call, errOvertaken)
	case response.Status == api.Status_STATUS_HISTORY_LOST && call.isOutdated:
		e.dispatch(call)
	case response.Status == api.Status_STATUS_HISTORY_LOST && call.supersededCallID != 0 && now < call.redirectDeadline:
		// The old owner's REDIRECT may still advance after_version into the new owner's history.
		e.block(call, &route.calls)
		e.setCallTimer(call, call.redirectDeadline)
	default:
		e.finish(call, response, failure.GetStatusError(response.Status, response.Message))
	}
}

func (e *Engine) handleRedirect(call *Call, response *api.Response) {
	if request := call.Request; call.behavior.IsResumable {
		request.AfterVersion = max(request.AfterVersion, response.CommitVersion)
	}
	call.lastError = failure.DescribeRejection(call.target.Address, response)
	e.backOff(call)
	e.router.HandleRedirect(call.describeAttempt(), response)
}

func (e *Engine) handleExpiredOutcome(call *Call, response *api.Response) {
	if call.IsKeyed() && (!response.IsSeenVersionStale || !call.needsSeenVersion(e.scheduler.Now())) {
		call.isInDoubt = true // An earlier call has used the key, or may have.
	}
	if call.isInDoubt {
		e.fail(call, failure.ErrOutcomeExpired)
		return
	}
	call.route.seenVersion, call.route.seenVersionExpiry = response.CommitVersion, call.getSeenVersionExpiry(e.scheduler.Now())
	e.assignRequestID(call.Request)
	call.attemptCount, call.lastError = 0, failure.ErrOutcomeExpired
	e.backOff(call)
}

// handleOverload handles the rejection of call for a lack of room. With retry_after_ms, it concerns the whole node.
func (e *Engine) handleOverload(call *Call, response *api.Response) {
	now := e.scheduler.Now()
	call.lastError = failure.DescribeRejection(call.target.Address, response)
	e.flow.HandleResponse(&call.flow, response, now-call.dueAt, now)
	if response.RetryAfterMs > 0 {
		call.route.MarkServing()
	} else {
		e.router.MarkFailing(&call.route.Route, call.dueAt)
	}
	switch {
	case call.ReturnsOverload && response.RetryAfterMs > 0 && !call.mayHaveUnknownOutcome(), now >= call.getQueueDeadline(now):
		e.finish(call, response, call.AddLastError(failure.ErrTooManyRequests))
	case response.RetryAfterMs > 0:
		e.sleep(call, now+response.GetPause())
	default:
		e.backOff(call)
	}
}

// handleReplicaAnswer handles the response to an attempt with allow_replica.
func (e *Engine) handleReplicaAnswer(call *Call, response *api.Response, now time.Duration) {
	if e.router.RecordReplicaAnswer(call.describeAttempt(), response, now) {
		e.addOutcomeTokens(call)
		e.finish(call, response, failure.GetStatusError(response.Status, response.Message))
		return
	}
	call.lastError = failure.DescribeRejection(call.target.Address, response)
	e.dispatch(call)
	e.router.LearnRoutes(response)
}
