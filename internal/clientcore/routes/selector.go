package routes

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// targetSelector decides to which node requests go.
type targetSelector interface {
	// selectTarget returns the node for the next attempt on route. Calls wait while that node is suspected.
	selectTarget(route *Route) *pool.Peer
	// findPath takes one step in the search for a newer route or a working path. route is overdue by delay.
	findPath(route *Route, delay time.Duration)
}

// directSelector addresses the owner, or a relay that has been shown to reach an owner that the client cannot.
type directSelector struct{ *Router }

func (r directSelector) selectTarget(route *Route) *pool.Peer {
	owner := route.Owner
	r.pool.CheckConnection(owner)
	if !owner.IsSuspected() {
		return owner
	}
	if owner.IsFull() && (owner.Relay == nil || owner.Relay.IsSuspected()) {
		// The owner works, so any node can reach it.
		owner.Relay = pool.ChoosePeer(slices.Concat(route.members, r.pool.Peers), 0, (*pool.Peer).IsResponsive)
	}
	target := cmp.Or(owner.Relay, owner)
	r.pool.CheckConnection(target)
	return target
}

func (r directSelector) findPath(route *Route, delay time.Duration) {
	owner := route.Owner
	if r.isReconnecting(owner) {
		return
	}
	isUnreachable := delay >= pool.UnreachableDelay
	if owner.IsSuspected() || isUnreachable || route.isRedirecting {
		r.sendQuery(r.selectRouteSource(route), route, api.Operation_OPERATION_ROUTES)
	}
	// The nodes that respond may be out of date, and all members may have left the cluster.
	const anyNodePeriod = 5
	if isUnreachable && r.getNode(owner).poll.count%anyNodePeriod == 0 && (owner.IsSuspected() || route.isRedirecting) {
		r.sendQuery(slices.MinFunc(r.pool.Peers, compareQueryTimes), route, api.Operation_OPERATION_ROUTES)
	}
	if owner.IsSuspected() && (isUnreachable || owner.Relay != nil) {
		r.probeRelays(route, delay)
	} else if suspicionAge := r.pool.GetSuspicionAge(owner); owner.IsSuspected() && suspicionAge >= pool.UnreachableDelay {
		// Calls with short timeouts can each use another route, so that none is overdue for long.
		r.probeRelays(route, suspicionAge)
	}
}

// probeRelays tests whether the replicas of route, which is overdue by delay, reach its suspected owner.
func (r directSelector) probeRelays(route *Route, delay time.Duration) {
	now, owner := r.scheduler.Now(), route.Owner
	interval, sendProbe := min(max(delay/2, pool.MinTimeout), pool.MaxQueryInterval), r.sendQuery
	switch {
	case r.isLoadExcluded(owner):
	case delay >= pool.UnreachableDelay && r.isSuspicionConclusive(owner):
		// Under load, the queries to the silent owner take all tokens of the retry budget.
		interval, sendProbe = conclusiveSuspicionAge, r.transmitQuery
	default:
		return
	}
	if now-r.getNode(owner).poll.relayProbedAt < interval {
		return
	}
	r.getNode(owner).poll.relayProbedAt = now
	for _, replica := range route.members[1:] {
		sendProbe(replica, route, api.Operation_OPERATION_PROBE)
	}
}

// isReconnecting reports whether owner is being dialed, and a node that was unreachable with it has just returned.
// The cause was then the client's own network, whose clients all return together and must not add to the handshakes.
func (r directSelector) isReconnecting(owner *pool.Peer) bool {
	return owner.IsSuspected() && owner.IsOpening() && owner.Relay == nil &&
		owner.SuspectedAt+pool.UnreachableDelay < r.pool.ReconnectedAt && r.scheduler.Now() < r.pool.ReconnectedAt+pool.UnreachableDelay
}

// selectRouteSource returns the node to ask for route, if possible one that responds and that is a replica.
func (r directSelector) selectRouteSource(route *Route) *pool.Peer {
	owner, replicas := route.Owner, slices.SortedStableFunc(slices.Values(route.members[1:]), compareQueryTimes)
	// The other node is kept for two polls, because without the shared map it has the new route only when it is asked again.
	source := cmp.Or(
		pool.ChoosePeer(replicas, 0, (*pool.Peer).IsResponsive),
		pool.ChoosePeer(r.pool.Peers, r.getNode(owner).poll.count/2, func(p *pool.Peer) bool { return p != owner && p.IsResponsive() }),
		pool.ChoosePeer(replicas, 0, (*pool.Peer).IsUnsuspected),
		// A suspicion from before the owner's may stem only from a restart.
		pool.ChoosePeer(replicas, 0, func(p *pool.Peer) bool { return p.QueriedAt < owner.SuspectedAt }))
	if source == nil {
		return slices.MinFunc(r.pool.Peers, compareQueryTimes)
	}
	return source
}

func compareQueryTimes(a, b *pool.Peer) int { return cmp.Compare(a.QueriedAt, b.QueriedAt) }

// singleSelector sends everything to one endpoint, which relays it.
type singleSelector struct{ *Router }

func (r singleSelector) selectTarget(*Route) *pool.Peer { return r.pool.SelectSeed() }

func (r singleSelector) findPath(route *Route, delay time.Duration) {
	// An endpoint that responds can be cut from the owner, or from the news that the owner has been replaced.
	seed, selectedAt := r.pool.GetSeed()
	now, timeout := r.scheduler.Now(), r.pool.ExtendIfSlow(seed, 2*pool.UnreachableDelay)
	if min(delay+pool.MinTimeout, now-selectedAt) >= timeout {
		r.pool.RotateSeed()
	}
	if delay >= 0 || route.isRedirecting {
		r.sendQuery(r.pool.SelectSeed(), route, api.Operation_OPERATION_ROUTES)
	}
	// An outcome shows that the endpoint reaches the owner, and that the calls only wait for their commits.
	if seed := r.pool.SelectSeed(); delay >= pool.UnreachableDelay && now-route.probedAt >= pool.UnreachableDelay && seed.IsResponsive() {
		route.probedAt = now
		r.sendQuery(seed, route, api.Operation_OPERATION_PROBE)
	}
}
