package routes

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// maxRoundQueryCount is the number of queries after which a round of a poll skips its remaining routes.
const maxRoundQueryCount = 3

// poll looks after the stalled routes of one owner. Its traffic depends neither on their number nor on that of their calls.
type poll struct {
	routes        []*Route
	timer         scheduler.Timer
	count         int
	relayProbedAt time.Duration
	// coversAll makes the next round query every route, because a query for one has helped.
	coversAll bool
	// isCoveringAll is the value of coversAll with which the current round began.
	isCoveringAll bool
}

// MarkFailing records that route has owed an outcome since dueAt. That outlasts the call, whose timeout may be short.
func (r *Router) MarkFailing(route *Route, dueAt time.Duration) {
	route.failingSince = cmp.Or(route.failingSince, min(dueAt, r.scheduler.Now()))
	r.markStalled(route)
}

// markStalled adds route to the poll of its owner.
func (r *Router) markStalled(route *Route) {
	owner := route.Owner
	if route.stalledAt == owner {
		return
	}
	route.stalledAt = owner
	p := &route.ownerNode.poll
	if !slices.Contains(p.routes, route) {
		p.routes = append(p.routes, route)
	}
	if !p.timer.IsSet() {
		r.schedulePoll(owner, pool.MinResetPollInterval)
	}
}

// schedulePoll moves the next round to a random time within maxDelay, because many clients see the same failure at once.
func (r *Router) schedulePoll(owner *pool.Peer, maxDelay time.Duration) {
	delay := time.Duration(r.scheduler.Random.Int64N(int64(maxDelay) + 1))
	r.scheduler.SetTimer(&r.getNode(owner).poll.timer, r.scheduler.Now()+delay)
}

// schedulePolls is schedulePoll for every owner whose calls go to target.
func (r *Router) schedulePolls(target *pool.Peer, maxDelay time.Duration) {
	for _, owner := range r.pool.Peers {
		if len(r.getNode(owner).poll.routes) > 0 && (owner == target || owner.Relay == target || r.isSingleConnection) {
			r.schedulePoll(owner, maxDelay)
		}
	}
}

// PollAllRoutes follows progress on one stalled route of owner, whose others probably have the same cause.
func (r *Router) PollAllRoutes(owner *pool.Peer) {
	if p := &r.getNode(owner).poll; !p.coversAll {
		p.coversAll = true
		r.schedulePoll(owner, time.Millisecond)
	}
}

func (r *Router) pollRoutes(owner *pool.Peer) {
	p := &r.getNode(owner).poll
	routes := slices.DeleteFunc(p.routes, func(other *Route) bool { return other.stalledAt != owner })
	p.routes, p.isCoveringAll, p.coversAll, p.count = nil, p.coversAll, false, p.count+1
	if len(routes) == 0 {
		return
	}
	r.scheduler.Random.Shuffle(len(routes), func(i, j int) { routes[i], routes[j] = routes[j], routes[i] })
	now, queryLimit := r.scheduler.Now(), r.queryCount+maxRoundQueryCount
	var failingSince time.Duration
	for _, route := range routes {
		failingSince = max(failingSince, route.failingSince)
		if route.failingSince != 0 && (p.isCoveringAll || r.queryCount < queryLimit) {
			r.queryRoute(route)
		}
	}
	if owner.Relay != nil {
		r.sendQuery(owner, routes[0], api.Operation_OPERATION_ROUTES)
	}
	target := r.selector.selectTarget(routes[0])
	nextRoundAt := now + r.scheduler.AddJitter(r.pool.GetPollInterval(target, now-cmp.Or(owner.SuspectedAt, failingSince, now)))
	if target.IsUnsuspected() && target.ResponseDueAt != 0 {
		// The first query is due when target becomes suspected.
		nextRoundAt = min(nextRoundAt, max(target.ResponseDueAt+r.pool.GetTimeout(target), now+pool.MinResetPollInterval))
	}
	r.scheduler.SetTimer(&p.timer, nextRoundAt)
	for _, route := range routes {
		route.stalledAt = nil
		r.releaseBlockedCalls(route)
		overdueCount, blockedCount, otherCount := route.Waiters.GetCounts()
		if overdueCount+blockedCount > 0 || route.failingSince != 0 && otherCount > 0 {
			r.MarkFailing(route, r.scheduler.Now())
		}
	}
}

// releaseBlockedCalls dispatches the blocked calls that the target of route may get.
func (r *Router) releaseBlockedCalls(route *Route) {
	target := r.selector.selectTarget(route)
	if !target.IsSuspected() || target.IsAwaitingFirstResponse() {
		route.Waiters.DispatchBlocked(target)
	}
}

// queryRoute sends the queries that can help the calls on route.
func (r *Router) queryRoute(route *Route) {
	if r.awaitsFailoverQuery(route) {
		r.queryCount++
		return
	}
	now := r.scheduler.Now()
	if oldest, exists := route.Waiters.GetOldestOverdue(); exists {
		oldest.Target.ExpectResponse(max(oldest.DueAt, oldest.Target.HeardAt))
	}
	target := r.selector.selectTarget(route)
	delay := now - route.failingSince - r.pool.GetTimeout(target)
	r.selector.findPath(route, delay)
	target = r.selector.selectTarget(route)
	awaitsEvidence := route.sentAt > route.answeredSentAt && now-route.sentAt < r.pool.GetTimeout(target)
	_, blockedCount, _ := route.Waiters.GetCounts()
	_, hasExpired := r.findExpiredAttempt(route, target)
	switch {
	case !target.IsSuspected() && !awaitsEvidence && hasExpired:
		r.sendQuery(target, route, api.Operation_OPERATION_PROBE)
	case target.IsSuspected() && (blockedCount > 0 || delay >= pool.UnreachableDelay):
		r.sendQuery(target, route, api.Operation_OPERATION_ROUTES) // Any response ends the suspicion.
	}
}
