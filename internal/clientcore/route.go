package clientcore

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// A lookup asks for the routes of up to maxLookupCallCount waiting calls. For one of them it asks for a page of
// routePageLength routes, because a client that needs many would otherwise fetch each alone.
const (
	maxLookupCallCount = 1000
	routePageLength    = 16
)

// triesPerContact is the number of rejected lookups after which the next node is asked.
// A node that lacks a route fetches it meanwhile, whereas the next one would have to start again.
const triesPerContact = 3

// route is the cached state of one partition.
type route struct {
	partition routing.Partition
	epoch     uint64
	// members[0] is the owner.
	members      []*peer
	memberNames  []string
	readReplicas readReplicas
	// seenVersion is the highest commit version received. It suits a new write until seenVersionExpiry.
	seenVersion       uint64
	seenVersionExpiry time.Duration
	isProbing         bool
	// isRedirecting is true after a redirect without a newer route, which another node may have.
	isRedirecting bool
	// sentAt is the time of the last request to the owner that is no long poll.
	sentAt time.Duration
	// probedAt is the time of the last probe by which a singleSelector has tested its endpoint.
	probedAt time.Duration
	// answeredSentAt is the latest send time of a request with an outcome, and committedSentAt that of a committed write.
	answeredSentAt, committedSentAt time.Duration
	// failingSince is the due time of the first attempt since the last outcome that has brought none, or 0.
	failingSince time.Duration
	// query is the last ROUTES request for a newer epoch, or nil.
	query *sentRequest
	// stalledAt is the peer whose poll has the route, or nil.
	stalledAt *peer
	// overdue holds the calls whose attempt has been due for minTimeout, blocked those whose target is suspected,
	// and calls all others.
	calls, overdue, blocked callSet
	// retries holds the rejected calls that wait for the retry budget.
	retries callQueue
	// retriedAt is the time at which the budget last released one of them, or 0 if an outcome has followed.
	retriedAt time.Duration
}

func (r *route) listCalls() []*Call {
	return slices.Concat(r.overdue.list(), r.blocked.list(), r.calls.list())
}

// lookup fetches the routes that the cache lacks, with one request for all waiting calls.
type lookup struct {
	calls callSet
	// timer is set while a request is in flight or delayed.
	timer timer
	// callID and target describe the request in flight. callID is 0 if there is none.
	callID       uint64
	target       *peer
	failureCount int
	lastError    error
	// outdatedPartition and outdatedEpoch, if not 0, are those of the last answer, whose partition has since been split.
	// A node that holds no copy may not be sent that change, and asks the controller only about a route that a request names.
	outdatedPartition, outdatedEpoch uint64
}

// findRoute returns the route for call, or nil if the cache lacks it.
func (s *Session) findRoute(call *Call) (*route, error) {
	switch partition := call.partition; {
	case s.routes == nil:
		return nil, nil
	case partition == 0:
		_, found, _ := s.routes.Find(call.hash)
		return found, nil
	case !s.layout.IsValid(partition):
		return nil, fmt.Errorf("%w: partition %d is not in a cluster with %d root partitions", ErrInvalid, partition, s.layout)
	case s.routes.IsSplit(partition):
		return nil, fmt.Errorf("%w: partition %d has been replaced by its children", ErrPartitionSplit, partition)
	default:
		call.hash = s.layout.Range(partition).First
		found, _ := s.routes.Get(partition)
		return found, nil
	}
}

// startLookup sends a ROUTES request, unless one is in flight or delayed, or no call needs it.
func (s *Session) startLookup() {
	l := &s.lookup
	if l.timer.isSet() || l.calls.count == 0 {
		return
	}
	if err := s.pinCluster(); err != nil {
		s.delayLookup(err)
		return
	}
	l.target = s.selectContact()
	if s.host.Now() < l.target.retryAt {
		s.timers.set(&l.timer, l.target.retryAt)
		return
	}
	// A random call keeps one unavailable route from delaying the others.
	calls := l.calls.list()
	firstIndex := s.config.Random.IntN(len(calls))
	request := &api.Request{
		Operation: api.Operation_OPERATION_ROUTES,
		ClusterId: s.clusterID,
		Partition: l.outdatedPartition,
		Epoch:     l.outdatedEpoch,
		RouteHash: calls[firstIndex].hash,
		Limit:     routePageLength,
	}
	for offset := 1; offset < min(len(calls), maxLookupCallCount); offset++ {
		request.OtherRouteHashes = append(request.OtherRouteHashes, calls[(firstIndex+offset)%len(calls)].hash)
	}
	s.send(l.target, request)
	l.callID, l.outdatedPartition, l.outdatedEpoch = request.CallId, 0, 0
	s.timers.set(&l.timer, s.host.Now()+s.addJitter(max(s.getTimeout(l.target), minTimeout<<min(l.failureCount, 4))))
}

// restartLookup follows a lookup's success. It asks at once for the routes that calls still lack.
func (s *Session) restartLookup() {
	l := &s.lookup
	s.timers.stop(&l.timer)
	l.callID, l.failureCount, l.lastError = 0, 0, nil
	s.startLookup()
}

// retryLookup follows a delay, or a request without an answer. A late answer is still used.
func (s *Session) retryLookup() {
	if l := &s.lookup; l.callID != 0 {
		s.suspectSilent(l.target)
		l.callID, l.lastError = 0, l.target.lastError
		l.failureCount++
		if !s.isContactRelaying() {
			s.advanceContact()
		}
	}
	s.startLookup()
}

// delayLookup ends the request in flight, which brought no route that a call needs.
func (s *Session) delayLookup(lastError error) {
	l := &s.lookup
	l.callID, l.lastError = 0, lastError
	s.timers.set(&l.timer, s.host.Now()+s.addJitter(min(minBackoff<<min(l.failureCount, 16), maxBackoff)))
	l.failureCount++
	switch {
	case s.isContactRelaying():
	case s.contacts[s.contactIndex].isSuspected():
		s.advanceContact()
	case l.failureCount%triesPerContact == 0:
		s.leaveContact()
	}
}

// isContactRelaying reports whether the contact carries calls, so that a failed lookup is no reason to leave it.
func (s *Session) isContactRelaying() bool { return s.config.SingleConnection && s.routes != nil }

// handleRoutes handles a response that belongs to no current attempt.
func (s *Session) handleRoutes(sender *peer, response *api.Response) {
	l := &s.lookup
	if response.CallId == l.callID && response.Status == api.Status_STATUS_PERMISSION_DENIED {
		s.delayLookup(nil)
		s.failLookups(getStatusError(response.Status, response.Message))
		return
	}
	hasLearned := s.learnRoutes(response)
	switch {
	case response.CallId != l.callID:
	case hasLearned || l.calls.count == 0:
		s.restartLookup()
	default:
		if routes := response.Routes; len(routes) > 0 {
			l.outdatedPartition, l.outdatedEpoch = routes[0].Partition, routes[0].Epoch
		}
		s.delayLookup(fmt.Errorf("no route: %w", describeRejection(sender.address, response)))
	}
}

func (s *Session) failLookups(cause error) {
	s.lookup.calls.visit(func(call *Call) { s.fail(call, cause) })
}

// learnRoutes stores the routes in response that are newer than the cache, and dispatches every call that
// they affect: those of a replaced route, and those that wait for a lookup, whose own answer would bring nothing new.
func (s *Session) learnRoutes(response *api.Response) (hasLearned bool) {
	if len(response.Routes) == 0 {
		return false
	}
	isFirst := s.routes == nil
	if isFirst && response.ClusterId != 0 && response.RootCount != 0 {
		s.clusterID, s.layout = response.ClusterId, routing.Layout(response.RootCount)
		s.routes = routing.NewTable[*route](s.layout)
	}
	if s.routes == nil {
		return false
	}
	if len(response.PredecessorClusterIds) > 0 || isFirst {
		s.predecessors = slices.Clone(response.PredecessorClusterIds)
	}
	// Both children of a split inherit from the parent, which the first child removes from the table.
	ancestors := make([]*route, len(response.Routes))
	for index, update := range response.Routes {
		_, ancestors[index], _ = s.routes.FindCovering(routing.Partition(update.Partition))
	}
	var replaced []*route
	for index, update := range response.Routes {
		if s.storeRoute(update, ancestors[index]) {
			hasLearned = true
			if ancestors[index] != nil {
				replaced = append(replaced, ancestors[index])
			}
		}
	}
	for _, route := range replaced {
		s.redispatchCalls(route)
	}
	if isFirst && response.RetryAfterMs > 0 {
		s.pauseAllOwners(response.GetPause())
	}
	if hasLearned {
		s.dispatchLookups()
	}
	return hasLearned
}

// redispatchCalls follows the change or the split of route.
func (s *Session) redispatchCalls(route *route) {
	if route.stalledAt != nil {
		s.pollAllRoutes(route.stalledAt)
	}
	route.stalledAt, route.query, route.failingSince, route.isRedirecting = nil, nil, 0, false
	route.calls.visit(s.dispatch)
	route.overdue.visit(s.dispatch)
	route.blocked.visit(s.dispatch)
}

func (s *Session) dispatchLookups() {
	waiting := &s.lookup.calls
	previousCount := waiting.count
	waiting.visit(s.dispatch)
	if waiting.count < previousCount {
		s.restartLookup()
	}
}

// storeRoute applies update unless it is old. previous is the cached route of that partition or its ancestor, or nil.
func (s *Session) storeRoute(update *api.Route, previous *route) bool {
	partition := routing.Partition(update.Partition)
	stored, exists := s.routes.Get(partition)
	if len(update.Members) == 0 || exists && update.Epoch <= stored.epoch {
		return false
	}
	if !exists {
		stored = &route{partition: partition}
		if !s.routes.Set(partition, stored) {
			return false
		}
		if previous != nil {
			stored.seenVersion, stored.seenVersionExpiry = previous.seenVersion, previous.seenVersionExpiry
		}
	}
	owner := s.getPeer(update.Members[0].Address)
	if previous != nil && previous.members[0] != owner {
		// The controller has just chosen this node, so an earlier suspicion of it is probably out of date.
		owner.clearSuspicion()
	}
	stored.epoch, stored.members = update.Epoch, make([]*peer, len(update.Members))
	stored.memberNames, stored.readReplicas = make([]string, len(update.Members)), readReplicas{}
	for index, member := range update.Members {
		stored.members[index], stored.memberNames[index] = s.getPeer(member.Address), member.Name
		stored.members[index].isMember = true
	}
	return true
}
