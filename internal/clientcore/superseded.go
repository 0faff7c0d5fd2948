package clientcore

import "github.com/epochkv/epochkv/api"

// A write that waits for its commit can look lost, because probes and other writes pass it. Its next attempt then waits
// as long again. All attempts have one request ID, so the success of any is the outcome. A failure covers only its attempt.

// supersededAttempts maps the call ID of an active write's oldest unanswered attempt to that write, if another has replaced it.
// For a WATCH, the key is the call ID of the next response to its latest replaced attempt.
type supersededAttempts map[uint64]*Call

// supersedeAttempt abandons the current attempt of call in favor of another.
func (s *Session) supersedeAttempt(call *Call) {
	if call.isWrite && call.Request.WaitMs == 0 && call.supersededCallID == 0 {
		call.supersededCallID = call.Request.CallId
		s.superseded[call.supersededCallID] = call
	}
	if call.Request.Operation == api.Operation_OPERATION_WATCH {
		s.superseded.remove(call)
		call.supersededCallID = call.getExpectedCallID()
		call.redirectDeadline = s.host.Now() + s.getTimeout(call.target)
		s.superseded[call.supersededCallID] = call
	}
	s.abandonAttempt(call)
}

func (a supersededAttempts) remove(call *Call) {
	if call.supersededCallID != 0 {
		delete(a, call.supersededCallID)
		call.supersededCallID = 0
	}
}

// handleSupersededAnswer ends a write if response is the success of its superseded attempt.
func (s *Session) handleSupersededAnswer(response *api.Response) {
	call := s.superseded[response.CallId]
	if call == nil {
		return
	}
	s.superseded.remove(call)
	if !call.isWrite || response.Status != api.Status_STATUS_OK || call.route == nil {
		return
	}
	owner := call.route.members[0]
	s.finish(call, response, nil)
	if owner.hasHeldCalls() {
		s.releaseHeldCalls(owner)
	}
}

// handleSupersededRedirect advances a WATCH if response is the REDIRECT of its superseded attempt. In a handover, the
// first REDIRECT moves all calls of the route, but only a watch's own has the version up to which it has had no event.
func (s *Session) handleSupersededRedirect(response *api.Response) {
	call := s.superseded[response.CallId]
	if call == nil || call.isWrite || response.Status != api.Status_STATUS_REDIRECT {
		return
	}
	s.superseded.remove(call)
	if response.CommitVersion > call.Request.AfterVersion {
		call.Request.AfterVersion, call.repetition.isOutdated = response.CommitVersion, true
	}
	if call.state == stateBlocked {
		s.setCallTimer(call, s.host.Now())
	}
}
