package calls

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// A write that waits for its commit can look lost, because probes and other writes pass it. Its next attempt then waits
// as long again. All attempts have one request ID, so the success of any is the outcome. A failure covers only its attempt.

// supersededAttempts maps the call ID of each unanswered attempt of an active write to that write, if another has replaced it.
// For a resumable call, the key is the call ID of its latest replaced attempt.
type supersededAttempts map[uint64]*Call

// supersedeAttempt abandons the current attempt of call in favor of another.
func (e *Engine) supersedeAttempt(call *Call) {
	if call.isWrite && call.Request.WaitMs == 0 && call.supersededCallID == 0 {
		call.supersededCallID = call.Request.CallId
		e.superseded[call.supersededCallID] = call
	} else if call.isWrite && call.Request.WaitMs == 0 {
		call.laterCallIDs = append(call.laterCallIDs, call.Request.CallId)
		e.superseded[call.Request.CallId] = call
	}
	if call.behavior.IsResumable {
		e.superseded.remove(call)
		call.supersededCallID = call.Request.CallId
		call.redirectDeadline = e.scheduler.Now() + e.router.GetTimeout(call.target.Address)
		e.superseded[call.supersededCallID] = call
	}
	e.abandonAttempt(call)
}

func (a supersededAttempts) remove(call *Call) {
	if call.supersededCallID != 0 {
		delete(a, call.supersededCallID)
		call.supersededCallID = 0
	}
	for _, callID := range call.laterCallIDs {
		delete(a, callID)
	}
	call.laterCallIDs = nil
}

// handleSupersededAnswer ends a write if response is the success of its superseded attempt, and a RESOLVE with any
// outcome, because the owner has stored that.
func (e *Engine) handleSupersededAnswer(response *api.Response) {
	call := e.superseded[response.CallId]
	if call == nil {
		return
	}
	isFinal := response.Status == api.Status_STATUS_OK || call.Request.Operation == api.Operation_OPERATION_RESOLVE
	if !call.isWrite || !isFinal || call.route == nil {
		if len(call.laterCallIDs) == 0 {
			e.superseded.remove(call)
		}
		return
	}
	owner := call.route.Owner
	e.finish(call, response, failure.GetStatusError(response.Status, response.Message))
	e.flow.ReleaseCalls(owner)
}

// handleSupersededRedirect advances a resumable call if response is the REDIRECT of its superseded attempt. In a handover, the
// first REDIRECT moves all calls of the route, but only a call's own has the version up to which it has had no event.
func (e *Engine) handleSupersededRedirect(response *api.Response) {
	call := e.superseded[response.CallId]
	if call == nil || call.isWrite || response.Status != api.Status_STATUS_REDIRECT {
		return
	}
	e.superseded.remove(call)
	if response.CommitVersion > call.Request.AfterVersion {
		call.Request.AfterVersion, call.isOutdated = response.CommitVersion, true
	}
	if call.state == stateBlocked {
		e.setCallTimer(call, e.scheduler.Now())
	}
}
