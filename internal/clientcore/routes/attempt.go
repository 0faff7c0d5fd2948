package routes

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

// lostSplitDelay is the time after which a client forgets a split whose child the nodes do not know. The controller may
// have lost that split. If it has not, a lookup brings the children again.
const lostSplitDelay = 3 * time.Second

// Attempt describes a request that has been sent.
type Attempt struct {
	CallID uint64
	Route  *Route
	Target *pool.Peer
	// DueAt is the send time, plus the wait_ms.
	DueAt time.Duration
	// NeedsConnection is true if SelectConnectable has chosen Target.
	NeedsConnection bool
}

// Address sets the routing fields of request, and returns the node that gets it: target, or a replica for a read.
// isFirst is true for a call's first attempt.
func (r *Router) Address(request *api.Request, route *Route, target *pool.Peer, isFirst bool, now time.Duration) *pool.Peer {
	if target == route.Owner.Relay {
		r.markStalled(route, now) // The monitor notices when the owner answers again.
	}
	request.ClusterId, request.Partition, request.Epoch = r.pool.ClusterID, uint64(route.Partition), route.Epoch
	request.AllowForwarding = target != route.Owner || r.isSingleConnection
	request.AllowReplica = false
	if route.readReplicas.mask != 0 || route.readReplicas.readCount != 0 {
		if replica := r.selectReplica(request, route, target, isFirst, now); replica != nil {
			request.AllowReplica, target = true, replica
		}
	}
	return target
}

// GetLastCallID returns the highest call ID that has been used. Queries and attempts share one sequence.
func (r *Router) GetLastCallID() uint64 { return r.pool.LastCallID }

// Send transmits an addressed request whose call ID is above GetLastCallID.
func (r *Router) Send(target *pool.Peer, request *api.Request) {
	r.pool.LastCallID = request.CallId
	r.pool.Transmit(target, request)
}

// MarkServing follows an outcome or a pause from the owner.
func (r *Route) MarkServing() { r.failingSince = 0 }

// RecordReadReplicas takes the owner's outcome of request.
func (r *Route) RecordReadReplicas(request *api.Request, response *api.Response, now time.Duration) {
	r.readReplicas.observeResponse(request, response, now)
}

// RecordOutcome takes what the owner's response to sent, which is no long poll, shows about the path to it.
func (r *Router) RecordOutcome(sent Attempt, now time.Duration) {
	route := sent.Route
	r.pool.RecordAnswer(sent.Target, sent.DueAt, now)
	if sent.Target != route.Owner || r.isSingleConnection {
		r.recordRelay(route, sent.Target, now)
	}
	route.failingSince, route.isRedirecting = 0, false
}

// HandleRedirect takes a response by which a node has refused sent. A newer route in it dispatches the route's calls.
func (r *Router) HandleRedirect(sent Attempt, response *api.Response) {
	route, formerOwner := sent.Route, sent.Route.Owner
	route.isRedirecting = true
	r.MarkFailing(route, sent.DueAt)
	if r.LearnRoutes(response) && route.Owner != formerOwner {
		r.handleMove(sent.Target, formerOwner)
	}
	isUnknownChild := response.Status == api.Status_STATUS_REDIRECT && len(response.Routes) == 0 && r.layout.Depth(route.Partition) > 0
	if isUnknownChild && route.HasFailedFor(lostSplitDelay, r.scheduler.Now()) {
		for _, removed := range r.table.RemoveRoot(route.Partition) {
			r.reroute(removed)
		}
	}
}

// IsLost reports whether the overdue attempt sent must be repeated: its route has another target now, or a ping shows
// that its target no longer has it. Otherwise it may only be slow, and a second one would queue behind it.
func (r *Router) IsLost(sent Attempt) bool {
	target := r.SelectTarget(sent.Route)
	if sent.NeedsConnection && !target.IsSuspected() && !sent.Target.IsSuspected() {
		target = sent.Target
	}
	return !target.IsSuspected() && (target != sent.Target || sent.DueAt < r.pool.IsolationEndedAt || target.IsLost(sent.DueAt))
}

// GetTimeout returns the time for which the node at address may be silent.
func (r *Router) GetTimeout(address string) time.Duration {
	if peer := r.pool.FindPeer(address); peer != nil {
		return r.pool.GetTimeout(peer)
	}
	return r.pool.Latency.GetTimeout()
}
