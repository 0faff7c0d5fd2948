package routes

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/budget"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// maxHandshakeWait is the time for which a client with one connection waits for its endpoint's handshake alone.
const maxHandshakeWait = 4 * time.Second

// SelectTarget returns the node for the next attempt on route. Calls wait while that node is suspected.
func (r *Router) SelectTarget(route *Route) *pool.Peer {
	if !r.isSingleConnection && !route.Owner.IsSuspected() {
		return route.Owner
	}
	return r.selectRelay(route)
}

// selectRelay returns the only endpoint, or a node that has been shown to reach the suspected owner, or that owner.
func (r *Router) selectRelay(route *Route) *pool.Peer {
	if r.isSingleConnection {
		return r.endpoint
	}
	owner := route.Owner
	if owner.IsFull() && (owner.Relay == nil || owner.Relay.IsSuspected()) {
		// The owner works, so any node can reach it.
		owner.Relay = pool.ChoosePeer(slices.Concat(route.members, r.pool.Peers), (*pool.Peer).IsResponsive)
	}
	return cmp.Or(owner.Relay, owner)
}

// seekRelay probes the suspected owner of route through its replicas, once a failover would have ended.
// If none of them responds, any node that does saves a dial.
func (r *Router) seekRelay(route *Route, now time.Duration) {
	// While other nodes return, the cause was the client's own network, and the owner is about to return too.
	owner, since := route.Owner, max(route.Owner.SuspectedAt, r.pool.ReconnectedAt)
	if owner.IsSuspected() && (owner.Relay != nil || r.hasElapsed(since, pool.UnreachableDelay, now)) {
		relays := route.members[1:]
		if other, _ := r.rankSources(r.pool.Peers, route, now); other != nil && !slices.Contains(relays, other) {
			relays = append([]*pool.Peer{other}, relays...)
		}
		r.probeThrough(relays, route, now)
	}
}

// seekEndpoint tries the other endpoints if the one in use responds, and delivers no outcome on route.
// One that is suspected is replaced by the first that answers the subscription.
func (r *Router) seekEndpoint(route *Route, now time.Duration) {
	since := max(route.failingSince, r.endpointFoundAt)
	switch endpoint := r.endpoint; {
	case endpoint.IsSuspected() || !r.hasElapsed(since, pool.UnreachableDelay, now):
	case !r.hasElapsed(since, 2*(pool.UnreachableDelay+endpoint.GetRequestDelay(now)), now):
		// An outcome would show that the endpoint reaches the owner, and that the calls only wait for their commits.
		r.probeThrough([]*pool.Peer{endpoint}, route, now)
	case len(r.pool.ListEndpoints()) == 1 && !endpoint.IsMember && r.hasElapsed(endpoint.DialedAt, 2*pool.UnreachableDelay, now):
		r.pool.Redial(endpoint)
	default:
		r.probeThrough(r.pool.ListEndpoints(), route, now)
	}
}

// probeThrough sends a PROBE for route through the relays that respond. If that has been in vain, it also dials the next.
func (r *Router) probeThrough(relays []*pool.Peer, route *Route, now time.Duration) {
	owner := r.getNode(route.Owner)
	interval := min(max((owner.probedAt-route.failingSince)/4, pool.MinTimeout), pool.MaxRetryInterval)
	if !r.hasElapsed(owner.probedAt, interval, now) || !r.hasBudget(budget.QueryProbe) {
		return
	}
	r.wakeBy(now + pool.MinTimeout)
	hasProbed := owner.probedAt > route.failingSince || route.Owner.Relay != nil
	for _, relay := range relays {
		if relay.IsResponsive() {
			owner.probedAt = now
			r.sendProbe(relay, route, now)
		}
	}
	if !hasProbed {
		return
	}
	if dialed, _ := r.pool.SelectDial(relays, route.failingSince); dialed != nil {
		r.sendProbe(dialed, route, now)
	}
}

func (r *Router) sendProbe(relay *pool.Peer, route *Route, now time.Duration) {
	request := &api.Request{
		Operation: api.Operation_OPERATION_PROBE, ClusterId: r.pool.ClusterID, Partition: uint64(route.Partition),
		Epoch: route.Epoch, AllowForwarding: true,
	}
	r.pool.SendQuery(relay, request)
	r.calls.RememberProbe(Attempt{CallID: request.CallId, Route: route, Target: relay, DueAt: now})
}

// recordRelay follows an outcome on route that has come through relay.
func (r *Router) recordRelay(route *Route, relay *pool.Peer, now time.Duration) {
	owner := route.Owner
	switch {
	case r.isSingleConnection:
		if route.failingSince != 0 {
			r.replaceEndpoint(relay)
		}
	case !owner.IsSuspected():
	case owner.Relay == relay:
		r.getNode(owner).relayedAt = now
	case owner.Relay == nil || now-r.getNode(owner).relayedAt > r.pool.GetTimeout(owner.Relay):
		owner.Relay, r.getNode(owner).relayedAt = relay, now
		r.wake()
	}
}

// isEndpointUsable reports whether a client with one connection keeps waiting for its endpoint, and asks no other.
func (r *Router) isEndpointUsable(now time.Duration) bool {
	switch endpoint := r.endpoint; {
	case endpoint.IsHandshaking():
		return !r.hasElapsed(endpoint.DialedAt, maxHandshakeWait, now)
	case endpoint.IsDown() || now < r.getNode(endpoint).avoidedUntil:
		return false
	default:
		return !endpoint.IsSuspected() || r.table != nil && !r.hasElapsed(endpoint.SuspectedAt, pool.UnreachableDelay-pool.MinTimeout, now)
	}
}

// replaceEndpoint makes a client with one connection use endpoint.
func (r *Router) replaceEndpoint(endpoint *pool.Peer) {
	if previous := r.endpoint; previous != endpoint {
		r.endpoint = endpoint
		r.pool.Abandon(previous)
		r.endSearch()
	}
}

// endSearch follows the first response of the endpoint in use, or its first after an outage. The time before that is no
// evidence against it, and the pending dials would only delay the other clients that return.
func (r *Router) endSearch() {
	r.endpointFoundAt = r.scheduler.Now()
	r.closeSurplusConnections()
}

// closeSurplusConnections follows the end of a search by a client with one connection.
func (r *Router) closeSurplusConnections() {
	for _, other := range r.pool.ListEndpoints() {
		if r.isSingleConnection && other != r.endpoint && other.HasLink() {
			r.pool.Abandon(other)
		}
	}
}

// abandonUnansweredDials precedes the dial of next by a client with one connection, which knows its round-trip time.
// When a network returns, every pending dial of every client would become a connection.
func (r *Router) abandonUnansweredDials(next *pool.Peer, now time.Duration) {
	if !r.isSingleConnection || r.table == nil {
		return
	}
	for _, other := range r.pool.ListEndpoints() {
		if other != next && other != r.endpoint && other.IsDialing() && now-other.DialedAt >= r.pool.GetTimeout(other) {
			r.pool.Abandon(other)
		}
	}
}
