package routes

import (
	"cmp"
	"fmt"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// A lookup asks for the routes of up to maxLookupCallCount waiting calls. A client that would otherwise fetch many routes
// one by one also asks for a page of routePageLength: if it has half as many, or if the cluster has no more.
const (
	maxLookupCallCount = 1000
	routePageLength    = 64
)

// lookup fetches the routes that the cache lacks, with one request for all waiting calls.
type lookup struct {
	query
	lastError error
	// outdatedPartition and outdatedEpoch, if not 0, are those of the last answer, whose partition has since been split.
	// A node that holds no copy may not be sent that change, and asks the controller only about a route that a request names.
	outdatedPartition, outdatedEpoch uint64
}

// StartLookup sends a ROUTES request, unless one is awaited or delayed, or no call needs it.
func (r *Router) StartLookup() {
	l := &r.lookup
	if r.calls.CountUnrouted() == 0 {
		l.startedAt = 0
		return
	}
	if r.isAwaited(&l.query) || !r.hasElapsed(l.retryAt, 0, r.scheduler.Now()) {
		return
	}
	if l.callID != 0 {
		l.lastError = cmp.Or(l.target.LastError, l.lastError)
	}
	if err := r.pinCluster(); err != nil {
		l.lastError = err
		r.delayQuery(&l.query, r.scheduler.Now())
		r.wakeBy(l.retryAt)
		return
	}
	target := r.selectSource(&l.query, nil)
	if target == nil {
		return
	}
	// A random call keeps one unavailable route from delaying the others.
	hashes := r.calls.ListUnrouted()
	firstIndex := r.scheduler.Random.IntN(len(hashes))
	request := &api.Request{Partition: l.outdatedPartition, Epoch: l.outdatedEpoch, RouteHash: hashes[firstIndex], Limit: 1}
	if r.table != nil && (r.layout <= routePageLength || r.table.Len() >= routePageLength/2) {
		request.Limit = routePageLength
	}
	for offset := 1; offset < min(len(hashes), maxLookupCallCount); offset++ {
		request.OtherRouteHashes = append(request.OtherRouteHashes, hashes[(firstIndex+offset)%len(hashes)])
	}
	request.KnownRoutes = &api.KnownRoutes{}
	l.outdatedPartition, l.outdatedEpoch = 0, 0
	r.sendQuery(&l.query, target, request)
}

// restartLookup follows the arrival of a route that a call has waited for. It asks at once for those that calls still lack.
func (r *Router) restartLookup() {
	r.lookup = lookup{}
	r.StartLookup()
}

// endLookup takes the answer to the awaited request, which has left the calls without their routes.
func (r *Router) endLookup(response *api.Response, hasLearned bool) {
	l := &r.lookup
	l.lastError = fmt.Errorf("no route: %w", failure.DescribeRejection(l.target.Address, response))
	if routes := listRoutes(response); len(routes) > 0 && !hasLearned {
		l.outdatedPartition, l.outdatedEpoch = routes[0].Partition, routes[0].Epoch
	}
	r.endQuery(&l.query, response, hasLearned)
	if response.Status == api.Status_STATUS_PERMISSION_DENIED {
		r.calls.FailUnrouted(failure.GetStatusError(response.Status, response.Message))
	}
}

func (r *Router) dispatchLookups() {
	previousCount := r.calls.CountUnrouted()
	r.calls.DispatchUnrouted()
	if r.calls.CountUnrouted() < previousCount {
		r.restartLookup()
	}
}

// GetLookupError returns the reason for which the last lookup has brought no route, or nil.
func (r *Router) GetLookupError() error { return r.lookup.lastError }
