package routes

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// The delay after a failed lookup doubles from minLookupDelay to maxLookupDelay.
const (
	minLookupDelay = 4 * time.Millisecond
	maxLookupDelay = 512 * time.Millisecond
)

// A lookup asks for the routes of up to maxLookupCallCount waiting calls. For one of them it asks for a page of
// routePageLength routes, because a client that needs many would otherwise fetch each alone.
const (
	maxLookupCallCount = 1000
	routePageLength    = 16
)

// triesPerSeed is the number of rejected lookups after which the next node is asked.
// A node that lacks a route fetches it meanwhile, whereas the next one would have to start again.
const triesPerSeed = 3

// lookup fetches the routes that the cache lacks, with one request for all waiting calls.
type lookup struct {
	// timer is set while a request is in flight or delayed.
	timer scheduler.Timer
	// callID and target describe the request in flight. callID is 0 if there is none.
	callID       uint64
	target       *pool.Peer
	failureCount int
	lastError    error
	// outdatedPartition and outdatedEpoch, if not 0, are those of the last answer, whose partition has since been split.
	// A node that holds no copy may not be sent that change, and asks the controller only about a route that a request names.
	outdatedPartition, outdatedEpoch uint64
}

// StartLookup sends a ROUTES request, unless one is in flight or delayed, or no call needs it.
func (r *Router) StartLookup() {
	l := &r.lookup
	if l.timer.IsSet() || r.calls.CountUnrouted() == 0 {
		return
	}
	if err := r.pinCluster(); err != nil {
		r.delayLookup(err)
		return
	}
	l.target = r.pool.SelectSeed()
	if r.scheduler.Now() < l.target.RetryAt {
		r.scheduler.SetTimer(&l.timer, l.target.RetryAt)
		return
	}
	// A random call keeps one unavailable route from delaying the others.
	hashes := r.calls.ListUnrouted()
	firstIndex := r.scheduler.Random.IntN(len(hashes))
	request := &api.Request{
		Operation: api.Operation_OPERATION_ROUTES,
		ClusterId: r.clusterID,
		Partition: l.outdatedPartition,
		Epoch:     l.outdatedEpoch,
		RouteHash: hashes[firstIndex],
		Limit:     routePageLength,
	}
	for offset := 1; offset < min(len(hashes), maxLookupCallCount); offset++ {
		request.OtherRouteHashes = append(request.OtherRouteHashes, hashes[(firstIndex+offset)%len(hashes)])
	}
	r.pool.SendQuery(l.target, request)
	l.callID, l.outdatedPartition, l.outdatedEpoch = request.CallId, 0, 0
	timeout := max(r.pool.GetTimeout(l.target), pool.MinTimeout<<min(l.failureCount, 4))
	r.scheduler.SetTimer(&l.timer, r.scheduler.Now()+r.scheduler.AddJitter(timeout))
}

// restartLookup follows a lookup's success. It asks at once for the routes that calls still lack.
func (r *Router) restartLookup() {
	l := &r.lookup
	r.scheduler.StopTimer(&l.timer)
	l.callID, l.failureCount, l.lastError = 0, 0, nil
	r.StartLookup()
}

// retryLookup follows a delay, or a request without an answer. A late answer is still used.
func (r *Router) retryLookup() {
	if l := &r.lookup; l.callID != 0 {
		r.pool.SuspectSilent(l.target)
		l.callID, l.lastError = 0, l.target.LastError
		l.failureCount++
		if !r.isSeedRelaying() {
			r.pool.AdvanceSeed()
		}
	}
	r.StartLookup()
}

// delayLookup ends the request in flight, which brought no route that a call needs.
func (r *Router) delayLookup(lastError error) {
	l := &r.lookup
	l.callID, l.lastError = 0, lastError
	r.scheduler.SetTimer(&l.timer, r.scheduler.Now()+r.scheduler.AddJitter(min(minLookupDelay<<min(l.failureCount, 16), maxLookupDelay)))
	l.failureCount++
	switch {
	case r.isSeedRelaying():
	case r.getSeed().IsSuspected():
		r.pool.AdvanceSeed()
	case l.failureCount%triesPerSeed == 0:
		r.pool.RotateSeed()
	}
}

// isSeedRelaying reports whether the seed carries calls, so that a failed lookup is no reason to leave it.
func (r *Router) isSeedRelaying() bool { return r.isSingleConnection && r.table != nil }

// HandleRoutes handles a response that belongs to no current attempt.
func (r *Router) HandleRoutes(sender *pool.Peer, response *api.Response) {
	l := &r.lookup
	if response.CallId == l.callID && response.Status == api.Status_STATUS_PERMISSION_DENIED {
		r.delayLookup(nil)
		r.calls.FailUnrouted(failure.GetStatusError(response.Status, response.Message))
		return
	}
	hasLearned := r.LearnRoutes(response)
	switch {
	case response.CallId != l.callID:
	case hasLearned || r.calls.CountUnrouted() == 0:
		r.restartLookup()
	default:
		if routes := response.Routes; len(routes) > 0 {
			l.outdatedPartition, l.outdatedEpoch = routes[0].Partition, routes[0].Epoch
		}
		r.delayLookup(fmt.Errorf("no route: %w", failure.DescribeRejection(sender.Address, response)))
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
