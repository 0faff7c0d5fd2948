package clientcore

import (
	"cmp"
	"slices"
	"time"
)

// journal/client-retries.md has the reasons for these values.
const (
	// Each bucket gains a token in each tokenInterval, and tokensPerOutcome with each call that an owner has answered.
	tokenInterval    = 200 * time.Millisecond
	tokensPerOutcome = 0.1
	// baseTokenCount is the size of the buckets for retries and queries, besides one token for each active call.
	baseTokenCount = 40
	// A retry costs one token. admitQuery charges these for a query, and for a connection that only a query needs.
	queryTokenCount = 8
	dialTokenCount  = 12
	// dialBucketSize suffices for both replicas of a partition.
	dialBucketSize = 2 * dialTokenCount
	// loadedQueryTokenCount replaces queryTokenCount while answers are slow.
	loadedQueryTokenCount = 36
	// renewalWeight is the share of the tokens for a route that retries a renewal, relative to that of any other.
	renewalWeight = 4
)

// retryBudget limits what a failure adds to the load. Each kind of work has a bucket of its own, because the cheaper
// kind would take all tokens of a shared one. A retry that brings an outcome returns its token, so only useless work
// is limited.
type retryBudget struct {
	retries, queries, dials tokenBucket
	// scopeRetries holds a further bucket for each tenant of a proxy, which no other tenant can empty.
	scopeRetries map[uint64]*tokenBucket
	// slowUntil is the time until which the last answer to a call, which was slow, counts as a sign of load.
	slowUntil time.Duration
	// routes includes each route whose queue of retries is not empty. timer is set while there are any.
	routes []*route
	timer  timer
}

type tokenBucket struct {
	// Time adds tokens up to size.
	tokens, size float64
	refilledAt   time.Duration
}

func newTokenBucket(size float64) tokenBucket { return tokenBucket{tokens: size, size: size} }

func (s *Session) countTokens(b *tokenBucket) float64 {
	now := s.host.Now()
	if b.tokens < b.size {
		b.tokens = min(b.tokens+float64(now-b.refilledAt)/float64(tokenInterval), b.size)
	}
	b.refilledAt = now
	return b.tokens
}

func (s *Session) addTokens(b *tokenBucket, count float64) {
	if b.tokens < b.size+float64(s.callCount) {
		b.tokens += count
	}
}

// spendTokens takes count tokens if b has them.
func (s *Session) spendTokens(b *tokenBucket, count float64) (isSpent bool) {
	if s.countTokens(b) < count {
		return false
	}
	b.tokens -= count
	return true
}

// spendScopeToken pays for a retry from the bucket of scope, unless that is 0.
func (s *Session) spendScopeToken(scope uint64) (isSpent bool) {
	b := &s.budget
	if scope == 0 {
		return false
	}
	if b.scopeRetries == nil {
		b.scopeRetries = map[uint64]*tokenBucket{}
	}
	if b.scopeRetries[scope] == nil {
		b.scopeRetries[scope] = new(newTokenBucket(baseTokenCount))
	}
	return s.spendTokens(b.scopeRetries[scope], 1)
}

// addOutcomeTokens follows the owner's answer to call.
func (s *Session) addOutcomeTokens(call *Call) {
	b := &s.budget
	for _, bucket := range [...]*tokenBucket{&b.retries, &b.queries, &b.dials} {
		s.addTokens(bucket, tokensPerOutcome)
	}
	if call.hasToken {
		call.hasToken = false
		s.addTokens(&b.retries, 1)
	}
}

// scaleCost lowers tokenCount with the number of active calls, beside which a query or a dial adds little load.
func (s *Session) scaleCost(tokenCount float64) float64 {
	return tokenCount / float64(1+s.callCount/baseTokenCount)
}

func (s *Session) getQueryCost() float64 {
	if s.host.Now() < s.budget.slowUntil {
		return s.scaleCost(loadedQueryTokenCount)
	}
	return s.scaleCost(queryTokenCount)
}

// retryCall dispatches call once the budget has a token for it. Within a route, renewals go first, by deadline, and
// other calls by their number of attempts.
func (s *Session) retryCall(call *Call) {
	if s.spendScopeToken(call.Request.Scope) {
		s.dispatch(call)
		return
	}
	rank := time.Duration(call.attemptCount)
	if call.class == classRenewal {
		rank = call.getCallerDeadline() - noDeadline
	}
	if call.route.retries.isEmpty() && !slices.Contains(s.budget.routes, call.route) {
		s.budget.routes = append(s.budget.routes, call.route)
	}
	s.enqueue(call, &call.route.retries, rank, noDeadline)
	s.releaseRetries()
}

// releaseRetries dispatches the queued retries for which there are tokens.
func (s *Session) releaseRetries() {
	b := &s.budget
	for s.countTokens(&b.retries) >= 1 {
		b.removeIdleRoutes()
		if len(b.routes) == 0 {
			return
		}
		next := b.selectRoute(s.host.Now())
		call := next.retries.getFirst()
		b.retries.tokens--
		call.hasToken, next.retriedAt = true, s.host.Now()
		s.dispatch(call)
	}
	if !b.timer.isSet() {
		b.removeIdleRoutes()
		if len(b.routes) > 0 {
			s.timers.set(&b.timer, s.host.Now()+tokenInterval)
		}
	}
}

func (b *retryBudget) removeIdleRoutes() {
	b.routes = slices.DeleteFunc(b.routes, func(r *route) bool { return r.retries.isEmpty() })
}

// selectRoute shares the tokens among the routes, so that one that keeps rejecting cannot starve the others.
func (b *retryBudget) selectRoute(now time.Duration) *route {
	getPriority := func(r *route) time.Duration {
		switch {
		case r.retriedAt == 0:
			return noDeadline
		case r.retries.getFirst().class == classRenewal:
			return renewalWeight * (now - r.retriedAt)
		default:
			return now - r.retriedAt
		}
	}
	return slices.MinFunc(b.routes, func(x, y *route) int {
		return cmp.Or(
			cmp.Compare(getPriority(y), getPriority(x)),
			cmp.Compare(x.retries.entries[0].deadline, y.retries.entries[0].deadline))
	})
}
