package clientcore

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// rememberedRequestCount bounds the requests whose answers count as evidence although no call waits for them.
const rememberedRequestCount = 64

// sentRequest describes a request to an owner that is no long poll.
type sentRequest struct {
	callID  uint64
	route   *route
	target  *peer
	sentAt  time.Duration
	isWrite bool
	class   callClass
	// queuedCount is that of the Call, or 0 for a query.
	queuedCount int
}

func (c *Call) describeAttempt() sentRequest {
	return sentRequest{c.Request.CallId, c.route, c.target, c.dueAt, c.isWrite, c.class, c.queuedCount}
}

// rememberRequest stores sent for handleLateOutcome, in place of an older request.
func (s *Session) rememberRequest(sent sentRequest) {
	if s.remembered == nil {
		s.remembered = new([rememberedRequestCount]sentRequest)
	}
	s.remembered[sent.callID%rememberedRequestCount] = sent
}

// abandonAttempt ends the current attempt of call without a response.
func (s *Session) abandonAttempt(call *Call) {
	if call.Request.WaitMs == 0 {
		s.rememberRequest(call.describeAttempt())
	}
	s.endAttempt(call, true)
}

// handleLateOutcome takes the outcome of a query or of an abandoned attempt.
func (s *Session) handleLateOutcome(response *api.Response) {
	if s.remembered == nil {
		return
	}
	sent := s.remembered[response.CallId%rememberedRequestCount]
	if sent.callID != response.CallId || response.Epoch < sent.route.epoch {
		return
	}
	route, overdueCount := sent.route, sent.route.overdue.count
	s.recordOutcome(sent, response, s.host.Now())
	s.relaxThrottle(sent, response)
	if sent.queuedCount == 0 {
		s.endBatchWait(route.members[0], s.host.Now())
	}
	s.resendLostAttempts(route)
	if route.overdue.count < overdueCount || route.blocked.count > 0 {
		s.pollAllRoutes(route.members[0])
	}
}

// recordOutcome takes what the owner's response to sent shows about the path to it.
func (s *Session) recordOutcome(sent sentRequest, response *api.Response, now time.Duration) {
	route, owner := sent.route, sent.route.members[0]
	route.failingSince, route.isRedirecting = 0, false
	route.answeredSentAt = max(route.answeredSentAt, sent.sentAt)
	s.latency.addSample(sent.sentAt, now)
	sent.target.latency.addSample(sent.sentAt, now)
	if sent.isWrite {
		owner.writeLatency.addSample(sent.sentAt, now)
		// The repetition of an earlier write has an older version, and does not wait for a commit.
		if response.Status == api.Status_STATUS_OK && response.Version == response.CommitVersion {
			route.committedSentAt = max(route.committedSentAt, sent.sentAt)
		}
	}
	if !owner.isSuspected() || s.config.SingleConnection {
		return
	}
	if owner.relay == nil || owner.relay == sent.target || now-owner.relayedAt > owner.relay.latency.getTimeout() {
		owner.relay, owner.relayedAt = sent.target, now
	}
}

// findExpiredAttempt returns the call with the oldest attempt on route if that has timed out, or nil.
// Its next attempt would go to target.
func (s *Session) findExpiredAttempt(route *route, target *peer) *Call {
	call := route.overdue.first
	if call == nil {
		return nil
	}
	estimator := &target.latency
	if call.isWrite && call.target == target && route.committedSentAt <= call.dueAt {
		estimator = &route.members[0].writeLatency
	}
	if s.host.Now()-call.dueAt < call.getHoldTime()+estimator.getTimeout() {
		return nil
	}
	return call
}

// resendLostAttempts follows an outcome on route. An attempt is lost if it has timed out and the owner has answered a
// later request. Without that evidence it may only be slow, and a second one would queue behind it.
func (s *Session) resendLostAttempts(route *route) {
	for route.overdue.first != nil {
		call := s.findExpiredAttempt(route, s.selector.selectTarget(route))
		if call == nil || route.answeredSentAt <= call.dueAt {
			return
		}
		call.hasToken = s.spendTokens(&s.budget.retries, 1)
		if !call.hasToken && !s.spendScopeToken(call.Request.Scope) {
			return
		}
		s.dispatch(call)
	}
}
