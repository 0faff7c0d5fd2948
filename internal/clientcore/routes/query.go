package routes

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// conclusiveSuspicionAge is the age from which the slow answers of other nodes no longer explain a suspicion.
const conclusiveSuspicionAge = 3 * time.Second

// isFailoverQuery reports whether target responds and the connection to owner has failed, which load does not explain.
func isFailoverQuery(target, owner *pool.Peer) bool {
	return owner.IsReset() && !owner.IsAwaitingFirstResponse() && target.IsResponsive()
}

// awaitsFailoverQuery reports whether such a query for route is in flight, and the owner has rejected a new
// connection too. Another query would queue behind it, and thousands of clients would repeat the dial in vain.
func (r *Router) awaitsFailoverQuery(route *Route) bool {
	query, owner := route.query, route.Owner
	return query != nil && isFailoverQuery(query.Target, owner) && owner.DialedAt > owner.SuspectedAt &&
		query.Target.AnsweredCallID < query.CallID && r.scheduler.Now()-query.DueAt < r.pool.GetTimeout(query.Target)
}

// sendQuery sends target a ROUTES or a PROBE for route that belongs to no call, unless admitQuery rejects it.
// The answer to a ROUTES may have a newer epoch. That to a PROBE shows a path to the owner.
func (r *Router) sendQuery(target *pool.Peer, route *Route, operation api.Operation) {
	owner := route.Owner
	r.queryCount++
	if r.admitQuery(target, owner, target == owner || r.isSingleConnection || operation == api.Operation_OPERATION_PROBE) {
		r.transmitQuery(target, route, operation)
	}
}

// transmitQuery is sendQuery for a caller that limits the rate itself.
func (r *Router) transmitQuery(target *pool.Peer, route *Route, operation api.Operation) {
	now, isOwner := r.scheduler.Now(), target == route.Owner
	request := &api.Request{Operation: operation, ClusterId: r.clusterID, Partition: uint64(route.Partition), Epoch: route.Epoch}
	if operation == api.Operation_OPERATION_ROUTES {
		request.RouteHash, request.Limit = r.layout.Range(route.Partition).First, 1
		r.pool.SendQuery(target, request)
		if !isOwner {
			route.query = &Attempt{CallID: request.CallId, Target: target, DueAt: now}
		}
		return
	}
	request.AllowForwarding = !isOwner || r.isSingleConnection
	route.sentAt = now
	if isOwner || !target.IsResponsive() {
		r.pool.SendQuery(target, request)
	} else {
		// The silence of the owner is no evidence against target.
		r.pool.SendUntracked(target, request)
	}
	r.calls.RememberProbe(Attempt{CallID: request.CallId, Route: route, Target: target, DueAt: now})
}

// admitQuery decides whether target, which isNeeded by calls or not, may get a query now. A node that is silent while
// others answer promptly has failed, and queries are free. If none does, the cause is load or the client's own
// network, and they come from the retry budget, unless the connection to the route's owner has failed.
// A node that has asked for a pause then gets none: it sends a notice if a route changes.
func (r *Router) admitQuery(target, owner *pool.Peer, isNeeded bool) bool {
	now := r.scheduler.Now()
	r.pool.CheckConnection(target)
	switch {
	case now < target.RetryAt:
		return false
	case !target.HasLink() && !isNeeded:
		target.IsDialCharged = r.budget.SpendDial()
		return target.IsDialCharged
	case !target.HasLink(), r.isLoadExcluded(owner), r.getNode(owner).poll.isCoveringAll && isFailoverQuery(target, owner):
		return true
	case (target.IsSuspected() || target.QueryCallID != 0) && now-max(target.QueriedAt, target.SuspectedAt) < pool.UnreachableDelay:
		return false
	default:
		isPaused := target.Load != nil && target.Load.IsPaused(now)
		return isFailoverQuery(target, owner) || !isPaused && r.budget.SpendQuery(r.pool.HasSlowAnswer())
	}
}

// isLoadExcluded reports whether the answers of other nodes show that load does not explain a delay of owner.
// Over a long path, or with slow commits, no answer is prompt.
func (r *Router) isLoadExcluded(owner *pool.Peer) bool {
	return r.pool.IsLatencyLow() || r.isSuspicionConclusive(owner) && !slices.ContainsFunc(r.pool.Peers, func(p *pool.Peer) bool {
		return r.hasRecentResponse(p) && p.GetPause() != 0
	})
}

// isSuspicionConclusive reports whether owner has been suspected for conclusiveSuspicionAge while another node responds.
// An owner that has greeted is reachable, and only busy.
func (r *Router) isSuspicionConclusive(owner *pool.Peer) bool {
	return !r.isSingleConnection && !owner.IsAwaitingFirstResponse() && r.pool.GetSuspicionAge(owner) >= conclusiveSuspicionAge &&
		slices.ContainsFunc(r.pool.Peers, r.hasRecentResponse)
}

func (r *Router) hasRecentResponse(p *pool.Peer) bool {
	return p.IsResponsive() && r.scheduler.Now()-p.HeardAt < pool.LoadSignLifetime
}
