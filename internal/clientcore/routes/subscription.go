package routes

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// These are the least times from a request of refreshRoutes to one for a redirect, and to one for a route revision.
// The loss of a zone causes a series of revisions, which every client sees.
const (
	redirectRefreshInterval = 100 * time.Millisecond
	revisionRefreshInterval = time.Second
)

// advanceSubscription keeps one request for newer routes at some node while any route is in doubt.
func (r *Router) advanceSubscription(doubted []*Route) {
	q := &r.subscription
	if len(doubted) == 0 {
		q.startedAt = 0
		return
	}
	isUnlisted := func(route *Route) bool { return route.subscribedCallID != q.callID }
	if len(doubted) > api.MaxKnownRouteCount {
		doubted = doubted[:api.MaxKnownRouteCount]
	}
	if r.isAwaited(q) && (q.dueAt <= r.scheduler.Now() || !slices.ContainsFunc(doubted, isUnlisted)) {
		return
	}
	first := r.scheduler.Random.IntN(len(doubted))
	doubted[0], doubted[first] = doubted[first], doubted[0]
	target := r.selectSource(q, doubted[0])
	if target == nil {
		return
	}
	known, listed := r.describeKnownRoutes(doubted)
	request := &api.Request{KnownRoutes: known}
	// The silence of a node that has not just responded must not pass for a wait.
	if r.scheduler.Now()-target.HeardAt < pool.MinTimeout {
		request.WaitMs = uint32(api.MaxRouteWait.Milliseconds())
	}
	r.sendQuery(q, target, request)
	for _, route := range listed {
		route.subscribedCallID = q.callID
	}
}

// describeKnownRoutes lists doubted, and then as many other cached routes as fit, from a random one on.
func (r *Router) describeKnownRoutes(doubted []*Route) (known *api.KnownRoutes, listed []*Route) {
	isDoubted := make(map[*Route]bool, len(doubted))
	for _, route := range doubted {
		isDoubted[route] = true
	}
	others := slices.DeleteFunc(r.table.List(), func(route *Route) bool { return isDoubted[route] })
	start := r.scheduler.Random.IntN(len(others) + 1)
	listed = slices.Concat(doubted, others[start:], others[:start])
	listed = listed[:min(len(listed), api.MaxKnownRouteCount)]
	known = &api.KnownRoutes{StalledCount: uint32(len(doubted))}
	for _, route := range listed {
		known.Partitions, known.Epochs = append(known.Partitions, uint64(route.Partition)), append(known.Epochs, route.Epoch)
	}
	return known, listed
}

// handleMove follows a redirect by source that has moved a route away from formerOwner. If that has further routes,
// more have probably changed, and each would cost a redirect.
func (r *Router) handleMove(source, formerOwner *pool.Peer) {
	if r.scheduler.Now() >= r.refreshedAt+redirectRefreshInterval &&
		slices.ContainsFunc(r.List(), func(route *Route) bool { return route.Owner == formerOwner }) {
		r.refreshRoutes(source)
	}
}

// handleRouteRevision takes a route_revision from source that is above all earlier ones. The answer to a subscription or
// a refresh already has the changes.
func (r *Router) handleRouteRevision(source *pool.Peer, response *api.Response) {
	switch {
	case r.table == nil || response.CallId == r.subscription.callID || response.CallId == r.refreshCallID:
		r.routeRevision = response.RouteRevision
	case r.refreshedAt == 0 || r.scheduler.Now() >= r.refreshedAt+revisionRefreshInterval:
		r.routeRevision = response.RouteRevision
		r.refreshRoutes(source)
	}
}

// refreshRoutes asks source once for the cached routes that have changed.
func (r *Router) refreshRoutes(source *pool.Peer) {
	r.refreshedAt = r.scheduler.Now()
	known, _ := r.describeKnownRoutes(nil)
	r.pool.SendQuery(source, &api.Request{Operation: api.Operation_OPERATION_ROUTES, ClusterId: r.pool.ClusterID, KnownRoutes: known})
	r.refreshCallID = r.pool.LastCallID
}
