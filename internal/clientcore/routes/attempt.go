package routes

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// Attempt describes a request that has been sent.
type Attempt struct {
	CallID uint64
	Route  *Route
	Target *pool.Peer
	// DueAt is the send time, plus the wait_ms.
	DueAt   time.Duration
	IsWrite bool
}

// SelectTarget returns the node for the next attempt on route. That may need to wait until MaySend permits it.
func (r *Router) SelectTarget(route *Route, now time.Duration) *pool.Peer {
	route.ownerNode.ownedRoute = route
	if !r.isSingleConnection && route.Owner.IsHealthy(now) {
		return route.Owner
	}
	return r.selector.selectTarget(route)
}

// MaySend reports whether the health of target permits an attempt on route. A renewal needs only the expected greeting:
// a busy node reads a new connection late until that has carried a renewal, so a preceding query would double the wait.
func (r *Router) MaySend(route *Route, target *pool.Peer, isRenewal bool) bool {
	return !target.IsSuspected() || isRenewal && r.hasExpectedGreeting(route, target)
}

func (r *Router) hasExpectedGreeting(route *Route, target *pool.Peer) bool {
	return target.IsAwaitingFirstResponse() && !r.isForeign(target, nil) && r.checkMember(target, route) == nil
}

// Address sets the routing fields of request, and returns the node that gets it: target, or a replica for a read.
// isFirst is true for a call's first attempt.
func (r *Router) Address(request *api.Request, route *Route, target *pool.Peer, isFirst bool, now time.Duration) *pool.Peer {
	if target == route.Owner.Relay {
		r.markStalled(route) // The poll notices when the owner answers again.
	}
	request.ClusterId, request.Partition, request.Epoch = r.clusterID, uint64(route.Partition), route.Epoch
	request.AllowForwarding = target != route.Owner || r.isSingleConnection
	request.AllowReplica = false
	if route.readReplicas.mask != 0 || route.readReplicas.readCount != 0 {
		if replica := r.selectReplica(request, route, target, isFirst, now); replica != nil {
			request.AllowReplica, target = true, replica
		}
	}
	if request.WaitMs == 0 {
		route.sentAt = now
	}
	return target
}

// GetLastCallID returns the highest call ID that has been used. Queries and attempts share one sequence.
func (r *Router) GetLastCallID() uint64 { return r.pool.LastCallID }

// Send transmits an addressed request whose call ID is above GetLastCallID, and whose response is due at dueAt.
func (r *Router) Send(target *pool.Peer, request *api.Request, dueAt time.Duration) {
	r.pool.LastCallID = request.CallId
	r.pool.Transmit(target, request, dueAt)
}

// RecordAnswer takes any response of target to the current attempt of a call on route, which was due at dueAt.
func (r *Router) RecordAnswer(route *Route, target *pool.Peer, response *api.Response, dueAt, now time.Duration) {
	latency, isOutcome := now-dueAt, failure.IsOutcome(response.Status)
	// A relay's rejection is late because it has waited for the owner, which says nothing about load.
	if latency < pool.MinTimeout || target == route.Owner || isOutcome || response.GetPause() > 0 {
		r.pool.RecordAnswer(latency, isOutcome, response.GetPause(), now)
	}
}

// MarkServing follows an outcome or a pause from the owner.
func (r *Route) MarkServing() { r.failingSince = 0 }

// RecordReadReplicas takes the owner's outcome of request.
func (r *Route) RecordReadReplicas(request *api.Request, response *api.Response, now time.Duration) {
	r.readReplicas.observeResponse(request, response, now)
}

// RecordOutcome takes what the owner's response to sent, which is no long poll, shows about the path to it.
func (r *Router) RecordOutcome(sent Attempt, response *api.Response, now time.Duration) {
	route, owner := sent.Route, sent.Route.Owner
	route.failingSince, route.isRedirecting = 0, false
	route.answeredSentAt = max(route.answeredSentAt, sent.DueAt)
	r.pool.Latency.AddSample(sent.DueAt, now)
	sent.Target.Latency.AddSample(sent.DueAt, now)
	if sent.IsWrite {
		owner.WriteLatency.AddSample(sent.DueAt, now)
		// The repetition of an earlier write has an older version, and does not wait for a commit.
		if response.Status == api.Status_STATUS_OK && response.Version == response.CommitVersion {
			route.committedSentAt = max(route.committedSentAt, sent.DueAt)
		}
	}
	if !owner.IsSuspected() || r.isSingleConnection {
		return
	}
	if owner.Relay == nil || owner.Relay == sent.Target || now-route.ownerNode.relayedAt > owner.Relay.Latency.GetTimeout() {
		owner.Relay, route.ownerNode.relayedAt = sent.Target, now
	}
}

// HandleRedirect takes a response by which a node has refused an attempt on route that was due at dueAt.
// A newer route in it dispatches the route's calls.
func (r *Router) HandleRedirect(route *Route, dueAt time.Duration, response *api.Response) {
	route.isRedirecting = true
	r.MarkFailing(route, dueAt)
	r.LearnRoutes(response)
}

// IsOldestAttemptLost reports whether the oldest overdue attempt on route has timed out, and the owner has answered a
// later request. Without that evidence it may only be slow, and a second one would queue behind it.
func (r *Router) IsOldestAttemptLost(route *Route) bool {
	oldest, hasExpired := r.findExpiredAttempt(route, r.selector.selectTarget(route))
	return hasExpired && route.answeredSentAt > oldest.DueAt
}

// findExpiredAttempt returns the oldest overdue attempt on route if that has timed out. The next would go to target.
func (r *Router) findExpiredAttempt(route *Route, target *pool.Peer) (oldest Attempt, hasExpired bool) {
	oldest, exists := route.Waiters.GetOldestOverdue()
	estimator := &target.Latency
	if oldest.IsWrite && oldest.Target == target && route.committedSentAt <= oldest.DueAt {
		estimator = &route.Owner.WriteLatency
	}
	return oldest, exists && r.scheduler.Now()-oldest.DueAt >= estimator.GetTimeout()
}

// GetTimeout returns the time for which the node at address may be silent.
func (r *Router) GetTimeout(address string) time.Duration {
	if peer := r.pool.FindPeer(address); peer != nil {
		return r.pool.GetTimeout(peer)
	}
	return r.pool.Latency.GetTimeout()
}
