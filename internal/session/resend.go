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

// shouldResend reports whether to replace the current attempt of call, which has had no response for threshold.
func (s *Session) shouldResend(call *Call, threshold time.Duration) bool {
	next, callID := s.chooseTarget(call), call.Request.CallId
	switch {
	case call.route.committedCallID > callID && call.Request.WaitMs == 0:
		// However slow an owner is, it answers a write after all earlier requests that are not parked.
		return true
	case s.isUnreachable(call.target) && !s.isUnreachable(next):
		return true
	case next == call.target && next.answeredCallID < callID:
		// No later request has passed the attempt, so a repetition would only queue behind it.
		return false
	default:
		return s.host.Now()-call.dueAt >= s.getAttemptTimeout(call, threshold)
	}
}

// getAttemptTimeout returns the time after which the current attempt of call counts as lost.
func (s *Session) getAttemptTimeout(call *Call, threshold time.Duration) time.Duration {
	now, target, timeout := s.host.Now(), call.target, attemptTimeout
	hasRecovered := !target.isSuspected && target.recoveredAt > call.dueAt && target.answeredCallID > call.Request.CallId
	switch {
	case call.Request.AllowForwarding && !s.config.ForwardsAll:
		timeout = forwardedAttemptTimeout
	case hasRecovered && now-target.recoveredAt >= threshold/2:
		// The node has had time for its backlog. A flapping link works now, and may not after attemptTimeout.
		timeout = threshold
	}
	return max(timeout, min(call.getAge(now)/timeoutAgeDivisor, maxAttemptTimeout))
}

// getAge returns the time since the answer to the first attempt was due.
func (c *Call) getAge(now time.Duration) time.Duration {
	return now - c.firstAttemptAt - time.Duration(c.Request.WaitMs)*time.Millisecond
}
