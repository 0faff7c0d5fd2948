package session

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/client-retries.md has the reasons for these values.
const (
	// attemptTimeout is the time after which an attempt counts as lost.
	attemptTimeout = 2 * time.Second
	// forwardedAttemptTimeout replaces it for an attempt that bypasses the link to the owner, because a forwarding
	// node does not report a loss. It exceeds the 500 ms for which that node may hold the request.
	forwardedAttemptTimeout = 750 * time.Millisecond
	// Both grow to the call's age divided by timeoutAgeDivisor, up to maxAttemptTimeout, so that a slow path can answer.
	timeoutAgeDivisor = 4
	maxAttemptTimeout = 8 * time.Second
)

// recordOutcome notes that response, which comes from the owner, has answered the current attempt of call.
func (r *route) recordOutcome(call *Call, response *api.Response) {
	callID := call.Request.CallId
	if callID > r.answeredCallID {
		r.answeredCallID, r.responder = callID, call.target
	}
	// The repetition of an earlier write has an older version, and does not wait for a commit.
	if call.isWrite && response.Status == api.Status_STATUS_OK && response.Version == response.CommitVersion {
		r.committedCallID = max(r.committedCallID, callID)
	}
}

// isOvertaken reports whether the outcome of a later attempt shows that an attempt to next would be answered before
// the current one. An owner answers a write after all earlier requests that are not parked, however slow it is.
// A read can pass them, and so shows only that its own path works.
func (c *Call) isOvertaken(next *peer) bool {
	route, callID := c.route, c.Request.CallId
	hasFasterPath := route.answeredCallID > callID && next == route.responder && next != c.target
	return c.Request.WaitMs == 0 && (route.committedCallID > callID || hasFasterPath)
}

// shouldResend reports whether to replace the current attempt of call, which has outlasted the threshold of silence.
func (s *Session) shouldResend(call *Call) bool {
	now, next := s.host.Now(), s.chooseTarget(call)
	if call.isOvertaken(next) || s.isUnreachable(call.target) && !s.isUnreachable(next) {
		return true
	}
	// A repetition on the same connection would only queue behind the attempt, unless a later request has passed it.
	if next == call.target && next.answeredCallID < call.Request.CallId {
		return false
	}
	timeout := attemptTimeout
	if call.Request.AllowForwarding && !s.config.ForwardsAll {
		timeout = forwardedAttemptTimeout
	}
	return now-call.dueAt >= max(timeout, min(call.getAge(now)/timeoutAgeDivisor, maxAttemptTimeout))
}

// getAge returns the time since the answer to the first attempt was due.
func (c *Call) getAge(now time.Duration) time.Duration {
	return now - c.firstAttemptAt - time.Duration(c.Request.WaitMs)*time.Millisecond
}
