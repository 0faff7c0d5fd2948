package routes

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/budget"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
)

const (
	// A node that has rejected maxRejectionCount queries is avoided for avoidanceDuration. Until then it may be fetching
	// the route, whereas the next node would have to start again.
	maxRejectionCount = 3
	avoidanceDuration = 2 * time.Second
)

// query is a series of ROUTES requests, of which one at a time is awaited. A late answer is still used.
type query struct {
	// callID is 0 unless a request is awaited. Its response is due at dueAt.
	callID uint64
	target *pool.Peer
	dueAt  time.Duration
	// isWaiting is set if the request has wait_ms.
	isWaiting bool
	// startedAt is the time of the first request since the last that has brought a route, or 0.
	startedAt time.Duration
	// retryAt is the earliest time of the next request, unless the last one brings a route.
	retryAt time.Duration
}

// isAwaited reports whether the last request of q is at a node that responds, and pings its target if that is overdue.
// The schedule of dials alone decides when a request that waits for a dial is followed by another.
func (r *Router) isAwaited(q *query) bool {
	if q.callID == 0 {
		return false
	}
	r.wakeBy(r.pool.Monitor(q.target, q.dueAt, 0))
	return q.callID != 0 && q.target.IsResponsive() && !q.target.IsLost(q.dueAt)
}

// selectSource returns the node for the next request of q, or nil if that must wait. route is the one in doubt, or nil.
func (r *Router) selectSource(q *query, route *Route) *pool.Peer {
	now, candidates := r.scheduler.Now(), r.pool.Peers
	if !r.hasElapsed(q.retryAt, 0, now) || !r.hasBudget(budget.QueryRoutes) {
		return nil
	}
	if r.isSingleConnection {
		if r.isEndpointUsable(now) && r.table != nil {
			if r.endpoint.IsSuspected() {
				return nil
			}
			return r.endpoint
		}
		candidates, route = r.pool.ListEndpoints(), nil
	}
	best, isSuitable := r.rankSources(candidates, route, now)
	if isSuitable {
		return best
	}
	if route != nil {
		candidates = slices.DeleteFunc(slices.Concat(route.members[1:], candidates), func(p *pool.Peer) bool { return p == route.Owner })
	}
	dialed, nextAt := r.pool.SelectDial(candidates, cmp.Or(q.startedAt, now))
	if r.wakeBy(nextAt); dialed != nil {
		r.abandonUnansweredDials(dialed, now)
		return dialed
	}
	return best
}

// hasBudget reports whether a query of kind may be sent. If not, the monitor runs when it may.
func (r *Router) hasBudget(kind budget.QueryKind) bool {
	queryAt := r.pool.Budget.GetQueryTime(kind)
	return r.hasElapsed(queryAt, 0, r.scheduler.Now())
}

// rankSources returns the best of the candidates that respond, or nil. It is not suitable if it is avoided or owns route.
// A replica is told of a change first, and a node that has just responded has not failed with the owner. Ties are broken
// at random, so that the clients of a failed zone spread over all other nodes.
func (r *Router) rankSources(candidates []*pool.Peer, route *Route, now time.Duration) (best *pool.Peer, isSuitable bool) {
	const suitableRank, replicaRank, recentRank = 4, 2, 1
	bestRank, tieCount := -1, 0
	for _, candidate := range candidates {
		if !candidate.IsResponsive() {
			continue
		}
		rank := 0
		if now >= r.getNode(candidate).avoidedUntil && (route == nil || candidate != route.Owner) {
			rank += suitableRank
		}
		if route != nil && slices.Contains(route.members[1:], candidate) {
			rank += replicaRank
		}
		if now-candidate.HeardAt < pool.MinTimeout {
			rank += recentRank
		}
		if rank > bestRank {
			bestRank, tieCount = rank, 0
		}
		if rank == bestRank {
			if tieCount++; r.scheduler.Random.IntN(tieCount) == 0 {
				best = candidate
			}
		}
	}
	return best, bestRank >= suitableRank
}

// sendQuery sends request as the next of q.
func (r *Router) sendQuery(q *query, target *pool.Peer, request *api.Request) {
	now := r.scheduler.Now()
	request.Operation, request.ClusterId = api.Operation_OPERATION_ROUTES, r.pool.ClusterID
	r.pool.SendQuery(target, request)
	q.callID, q.target, q.dueAt = request.CallId, target, now+time.Duration(request.WaitMs)*time.Millisecond
	q.isWaiting = request.WaitMs > 0
	r.delayQuery(q, now)
	r.wakeBy(min(q.dueAt+pool.MinOverdueDelay, now+pool.UnreachableDelay))
}

// delayQuery sets the time of the next request. The interval grows, so that a long failure causes little traffic.
func (r *Router) delayQuery(q *query, now time.Duration) {
	if q.startedAt == 0 {
		q.startedAt = now
	}
	q.retryAt = now + r.scheduler.AddJitter(min(max((now-q.startedAt)/4, pool.MinRetryInterval), pool.MaxRetryInterval))
}

// endQuery takes the answer to the awaited request of q.
func (r *Router) endQuery(q *query, response *api.Response, hasLearned bool) {
	source := q.target
	if q.callID = 0; hasLearned {
		*q = query{}
	}
	node := r.getNode(source)
	if node.rejectionCount++; response.Status == api.Status_STATUS_OK {
		node.rejectionCount = 0
	} else if node.rejectionCount%maxRejectionCount == 0 {
		node.avoidedUntil = r.scheduler.Now() + avoidanceDuration
		if !source.IsMember {
			r.pool.Redial(source)
		}
	}
}

// HandleQueryAnswer handles a response that belongs to no current attempt.
func (r *Router) HandleQueryAnswer(sender *pool.Peer, response *api.Response) {
	defer r.wake()
	isPingAnswer := r.pool.HandlePingAnswer(sender, response)
	isOtherEndpoint := r.isSingleConnection && sender != r.endpoint
	if isOtherEndpoint && response.Status == api.Status_STATUS_OK && !r.isEndpointUsable(r.scheduler.Now()) {
		r.replaceEndpoint(sender)
	}
	if isPingAnswer {
		return
	}
	hasLearned := r.LearnRoutes(response)
	switch response.CallId {
	case r.lookup.callID:
		r.endLookup(response, hasLearned)
	case r.subscription.callID:
		r.endQuery(&r.subscription, response, hasLearned)
	}
	if isOtherEndpoint && sender != r.endpoint && r.table != nil {
		r.pool.Abandon(sender)
	}
}
