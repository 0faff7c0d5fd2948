package clientcore

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// unreachableDelay is the time by which an answer is overdue before another path is tried. A failover ends sooner.
	unreachableDelay = time.Second
	// conclusiveSuspicionAge is the age from which the slow answers of other nodes no longer explain a suspicion.
	conclusiveSuspicionAge = 3 * time.Second
	// promptAnswerLifetime outlasts the time between two rounds of a poll, whose own answers then sustain it.
	promptAnswerLifetime = maxPollInterval + minTimeout/2
	// maxHoldTime is the time for which a node holds a request while it expects a new route.
	maxHoldTime = 500 * time.Millisecond
	// maxRoundQueryCount is the number of queries after which a round of a poll skips its remaining routes.
	maxRoundQueryCount = 3
)

// poll looks after the stalled routes of one owner. Its traffic depends neither on their number nor on that of their calls.
type poll struct {
	routes        []*route
	timer         timer
	count         int
	relayProbedAt time.Duration
	// coversAll makes the next round query every route, because a query for one has helped.
	coversAll bool
	// isCoveringAll is the value of coversAll with which the current round began.
	isCoveringAll bool
}

// markFailing records that route has owed an outcome since dueAt. That outlasts the call, whose timeout may be short.
func (s *Session) markFailing(route *route, dueAt time.Duration) {
	route.failingSince = cmp.Or(route.failingSince, min(dueAt, s.host.Now()))
	s.markStalled(route)
}

// markStalled adds route to the poll of its owner.
func (s *Session) markStalled(route *route) {
	owner := route.members[0]
	if route.stalledAt == owner {
		return
	}
	route.stalledAt = owner
	if !slices.Contains(owner.poll.routes, route) {
		owner.poll.routes = append(owner.poll.routes, route)
	}
	if !owner.poll.timer.isSet() {
		s.schedulePoll(owner, minResetPollInterval)
	}
}

// schedulePoll moves the next round to a random time within maxDelay, because many clients see the same failure at once.
func (s *Session) schedulePoll(owner *peer, maxDelay time.Duration) {
	s.timers.set(&owner.poll.timer, s.host.Now()+time.Duration(s.config.Random.Int64N(int64(maxDelay)+1)))
}

// schedulePolls is schedulePoll for every owner whose calls go to target.
func (s *Session) schedulePolls(target *peer, maxDelay time.Duration) {
	for _, owner := range s.contacts {
		if len(owner.poll.routes) > 0 && (owner == target || owner.relay == target || s.config.SingleConnection) {
			s.schedulePoll(owner, maxDelay)
		}
	}
}

// pollAllRoutes follows progress on one stalled route of owner, whose others probably have the same cause.
func (s *Session) pollAllRoutes(owner *peer) {
	if !owner.poll.coversAll {
		owner.poll.coversAll = true
		s.schedulePoll(owner, time.Millisecond)
	}
}

func (s *Session) pollRoutes(owner *peer) {
	p := &owner.poll
	routes := slices.DeleteFunc(p.routes, func(r *route) bool { return r.stalledAt != owner })
	p.routes, p.isCoveringAll, p.coversAll, p.count = nil, p.coversAll, false, p.count+1
	if len(routes) == 0 {
		return
	}
	s.config.Random.Shuffle(len(routes), func(i, j int) { routes[i], routes[j] = routes[j], routes[i] })
	now, queryLimit := s.host.Now(), s.queryCount+maxRoundQueryCount
	var failingSince time.Duration
	for _, route := range routes {
		failingSince = max(failingSince, route.failingSince)
		if route.failingSince != 0 && (p.isCoveringAll || s.queryCount < queryLimit) {
			s.queryRoute(route)
		}
	}
	if owner.relay != nil {
		s.sendQuery(owner, routes[0], api.Operation_OPERATION_ROUTES)
	}
	target := s.selector.selectTarget(routes[0])
	nextRoundAt := now + s.addJitter(s.getPollInterval(target, now-cmp.Or(owner.suspectedAt, failingSince, now)))
	if target.isUnsuspected() && target.responseDueAt != 0 {
		// The first query is due when target becomes suspected.
		nextRoundAt = min(nextRoundAt, max(target.responseDueAt+s.getTimeout(target), now+minResetPollInterval))
	}
	s.timers.set(&p.timer, nextRoundAt)
	for _, route := range routes {
		route.stalledAt = nil
		s.releaseBlockedCalls(route)
		if route.overdue.count+route.blocked.count > 0 || route.failingSince != 0 && route.calls.count > 0 {
			s.markFailing(route, s.host.Now())
		}
	}
}

// releaseBlockedCalls dispatches the blocked calls that the target of route may get.
func (s *Session) releaseBlockedCalls(route *route) {
	target := s.selector.selectTarget(route)
	if target.isSuspected() && !target.hasOnlyGreeted() {
		return
	}
	route.blocked.visit(func(call *Call) {
		if s.maySend(call, target) {
			s.dispatch(call)
		}
	})
}

// maySend reports whether the health of target permits an attempt of call. A renewal needs only the expected greeting:
// a busy node reads a new connection late until that has carried a renewal, so a preceding query would double the wait.
func (s *Session) maySend(call *Call, target *peer) bool {
	return !target.isSuspected() || call.class == classRenewal && target.hasOnlyGreeted() &&
		!s.isForeign(target, nil) && s.checkMember(target, call) == nil
}

// queryRoute sends the queries that can help the calls on route.
func (s *Session) queryRoute(route *route) {
	if s.awaitsFailoverQuery(route) {
		s.queryCount++
		return
	}
	now, oldest := s.host.Now(), route.overdue.first
	if oldest != nil {
		oldest.target.expectResponse(max(oldest.dueAt, oldest.target.heardAt))
	}
	target := s.selector.selectTarget(route)
	delay := now - route.failingSince - s.getTimeout(target)
	s.selector.findPath(route, delay)
	target = s.selector.selectTarget(route)
	awaitsEvidence := route.sentAt > route.answeredSentAt && now-route.sentAt < s.getTimeout(target)
	switch {
	case !target.isSuspected() && !awaitsEvidence && s.findExpiredAttempt(route, target) != nil:
		s.sendQuery(target, route, api.Operation_OPERATION_PROBE)
	case target.isSuspected() && (route.blocked.count > 0 || delay >= unreachableDelay):
		s.sendQuery(target, route, api.Operation_OPERATION_ROUTES) // Any response ends the suspicion.
	}
}

// isFailoverQuery reports whether target responds and the connection to owner has failed, which load does not explain.
func isFailoverQuery(target, owner *peer) bool {
	return owner.health == healthDown && !owner.hasOnlyGreeted() && target.isResponsive()
}

// awaitsFailoverQuery reports whether such a query for route is in flight, and the owner has rejected a new
// connection too. Another query would queue behind it, and thousands of clients would repeat the dial in vain.
func (s *Session) awaitsFailoverQuery(route *route) bool {
	query, owner := route.query, route.members[0]
	return query != nil && isFailoverQuery(query.target, owner) && owner.dialedAt > owner.suspectedAt &&
		query.target.answeredCallID < query.callID && s.host.Now()-query.sentAt < s.getTimeout(query.target)
}

// sendQuery sends target a ROUTES or a PROBE for route that belongs to no call, unless admitQuery rejects it.
// The answer to a ROUTES may have a newer epoch. That to a PROBE shows a path to the owner.
func (s *Session) sendQuery(target *peer, route *route, operation api.Operation) {
	owner := route.members[0]
	s.queryCount++
	if s.admitQuery(target, owner, target == owner || s.config.SingleConnection || operation == api.Operation_OPERATION_PROBE) {
		s.transmitQuery(target, route, operation)
	}
}

// transmitQuery is sendQuery for a caller that limits the rate itself.
func (s *Session) transmitQuery(target *peer, route *route, operation api.Operation) {
	now, isOwner := s.host.Now(), target == route.members[0]
	request := &api.Request{Operation: operation, ClusterId: s.clusterID, Partition: uint64(route.partition), Epoch: route.epoch}
	if operation == api.Operation_OPERATION_ROUTES {
		request.RouteHash, request.Limit = s.layout.Range(route.partition).First, 1
		s.send(target, request)
		if !isOwner {
			route.query = &sentRequest{callID: request.CallId, target: target, sentAt: now}
		}
		return
	}
	request.AllowForwarding = !isOwner || s.config.SingleConnection
	route.sentAt = now
	if isOwner || !target.isResponsive() {
		s.send(target, request)
	} else {
		// The silence of the owner is no evidence against target.
		s.lastCallID++
		request.CallId = s.lastCallID
		s.host.Send(target.address, request)
	}
	s.rememberRequest(sentRequest{callID: request.CallId, route: route, target: target, sentAt: now})
}

// admitQuery decides whether target, which isNeeded by calls or not, may get a query now. A node that is silent while
// others answer promptly has failed, and queries are free. If none does, the cause is load or the session's own
// network, and they come from the retry budget, unless the connection to the route's owner has failed.
// A node that has asked for a pause then gets none: it sends a notice if a route changes.
func (s *Session) admitQuery(target, owner *peer, isNeeded bool) bool {
	now := s.host.Now()
	s.checkConnection(target)
	switch {
	case now < target.retryAt:
		return false
	case !target.hasLink() && !isNeeded:
		target.isDialCharged = s.spendTokens(&s.budget.dials, s.scaleCost(dialTokenCount))
		return target.isDialCharged
	case !target.hasLink(), s.isLoadExcluded(owner), owner.poll.isCoveringAll && isFailoverQuery(target, owner):
		return true
	case (target.isSuspected() || target.queryCallID != 0) && now-max(target.queriedAt, target.suspectedAt) < unreachableDelay:
		return false
	default:
		return isFailoverQuery(target, owner) || !target.isPaused(now) && s.spendTokens(&s.budget.queries, s.getQueryCost())
	}
}

// recordAnswer takes a response after latency. Unless it isImmediate, the node may have held it for a new route.
func (s *Session) recordAnswer(latency time.Duration, isImmediate bool, pause time.Duration) {
	now, lifetime := s.host.Now(), max(promptAnswerLifetime, s.latency.getTimeout())
	switch {
	case pause > 0:
		s.budget.slowUntil = now + pause + throttleLifetime
	case latency < minTimeout:
		s.promptUntil, s.budget.slowUntil = now+lifetime, 0
	case isImmediate || latency > maxHoldTime+minTimeout:
		s.budget.slowUntil = now + throttleLifetime
	default:
		s.promptUntil = now + lifetime
	}
}

// isLoadExcluded reports whether the answers of other nodes show that load does not explain a delay of owner.
// Over a long path, or with slow commits, no answer is prompt.
func (s *Session) isLoadExcluded(owner *peer) bool {
	return s.areAnswersPrompt() || s.isSuspicionConclusive(owner) && !slices.ContainsFunc(s.contacts, func(p *peer) bool {
		return s.hasRecentResponse(p) && (p.throttles[classNormal].pause != 0 || p.throttles[classRenewal].pause != 0)
	})
}

// isSuspicionConclusive reports whether owner has been suspected for conclusiveSuspicionAge while another node responds.
// An owner that has greeted is reachable, and only busy.
func (s *Session) isSuspicionConclusive(owner *peer) bool {
	return !s.config.SingleConnection && !owner.hasOnlyGreeted() && s.getSuspicionAge(owner) >= conclusiveSuspicionAge &&
		slices.ContainsFunc(s.contacts, s.hasRecentResponse)
}

func (s *Session) hasRecentResponse(p *peer) bool {
	return p.isResponsive() && s.host.Now()-p.heardAt < throttleLifetime
}

func (s *Session) areAnswersPrompt() bool {
	now := s.host.Now()
	return now < s.promptUntil && now >= s.budget.slowUntil && now >= s.overload.endsAt
}
