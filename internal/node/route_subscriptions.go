package node

import (
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxSubscribedRouteCount bounds the routes of all waiting subscriptions, which take about 30 bytes each.
const maxSubscribedRouteCount = 1 << 20

// routeSubscription is a ROUTES request that waits for a route that is newer than the client's.
type routeSubscription struct {
	source        replyAddress
	callID, scope uint64
	// known is nil once the request has been answered.
	known    *api.KnownRoutes
	deadline time.Duration
	// checkedWakeCount is the wakeCount at which known was last compared with the map.
	checkedWakeCount int
}

// routeSubscriptions holds the waiting subscriptions. Answered ones stay in its lists until their deadline.
type routeSubscriptions struct {
	waiting     []*routeSubscription
	byPartition map[routing.Partition][]*routeSubscription
	// routeCount is the total length of the lists in byPartition.
	routeCount int
	sweptAt    time.Duration
	// wakeCount counts the calls of wakeSubscriptions.
	wakeCount int
}

func (s *routeSubscriptions) add(added *routeSubscription) {
	if s.byPartition == nil {
		s.byPartition = map[routing.Partition][]*routeSubscription{}
	}
	s.waiting, s.routeCount = append(s.waiting, added), s.routeCount+len(added.known.Partitions)
	for _, id := range added.known.Partitions {
		s.byPartition[routing.Partition(id)] = append(s.byPartition[routing.Partition(id)], added)
	}
}

// subscribeToRoutes answers a ROUTES request with known_routes, at once if the node has a newer route.
func (r *router) subscribeToRoutes(source replyAddress, request *api.Request) {
	known, now := request.KnownRoutes, r.host.Now()
	if len(known.Epochs) != len(known.Partitions) || len(known.Partitions) > api.MaxKnownRouteCount {
		r.rejectRequest(source, request, api.Status_STATUS_INVALID, "known_routes needs one epoch for each of at most 1024 partitions")
		return
	}
	wait := min(time.Duration(request.WaitMs)*time.Millisecond, api.MaxRouteWait)
	for index, partition := range known.Partitions[:min(int(known.StalledCount), len(known.Partitions))] {
		id, epoch := routing.Partition(partition), known.Epochs[index]
		if !r.layout.IsValid(id) {
			continue
		}
		needsController := !r.hasRoute(r.layout.Range(id).First) || r.mayBeStale(id, epoch)
		if needsController {
			r.queryRoutes(r.layout.Range(id).First, 1)
		}
		r.queryPeers(id, epoch)
		if needsController || r.controller.isSilent(now) {
			wait = min(wait, lookupTimeout) // The node is sent no change, so the client's next request makes it ask again.
		}
	}
	subscription := &routeSubscription{
		source: source, callID: request.CallId, scope: request.Scope, known: known, deadline: now + wait,
	}
	newer := r.listNewerRoutes(known)
	if len(newer) > 0 || wait == 0 || r.subscriptions.routeCount+len(known.Partitions) > maxSubscribedRouteCount {
		r.answerSubscription(subscription, newer)
	} else {
		r.subscriptions.add(subscription)
	}
}

// listNewerRoutes returns the routes that replace those in known: later epochs, children, and the parent of a lost split.
func (r *router) listNewerRoutes(known *api.KnownRoutes) (newer []*wire.PartitionInfo) {
	for index, partition := range known.Partitions {
		if len(newer) >= maxRouteCount {
			break
		}
		switch _, info, isKnown := r.partitionMap.FindCovering(routing.Partition(partition)); {
		case !isKnown:
			newer = r.partitionMap.AppendDescendants(newer, routing.Partition(partition))
		case r.partitionMap.getRoutedEpoch(info).GetNumber() > known.Epochs[index]:
			newer = append(newer, info)
		}
	}
	return newer[:min(len(newer), maxRouteCount)]
}

// answerSubscription sends newer. If that is empty and the node may be out of date, it tells the client to ask another.
func (r *router) answerSubscription(subscription *routeSubscription, newer []*wire.PartitionInfo) {
	response, now := r.newRouteResponse(subscription.callID, api.Status_STATUS_OK), r.host.Now()
	if len(newer) > 0 {
		response.RouteChanges = r.describeRoutes(newer[:1+r.budget.take(subscription.scope, len(newer)-1, now)])
	} else if r.controller.isSilent(now) {
		response.Status, response.Message = api.Status_STATUS_OVERLOADED, "the node does not hear the controller"
	}
	subscription.known = nil
	r.sendResponse(subscription.source, response)
}

// wakeSubscriptions answers the subscriptions for which changes have brought a newer route.
func (r *router) wakeSubscriptions(changes []*wire.PartitionInfo) {
	s := &r.subscriptions
	s.wakeCount++
	for _, info := range changes {
		for id := routing.Partition(info.Partition); r.layout.IsValid(id); id = id.Parent() {
			for _, subscription := range s.byPartition[id] {
				if subscription.known == nil || subscription.checkedWakeCount == s.wakeCount {
					continue
				}
				subscription.checkedWakeCount = s.wakeCount
				if newer := r.listNewerRoutes(subscription.known); len(newer) > 0 {
					r.answerSubscription(subscription, newer)
				}
			}
		}
	}
}

// expireSubscriptions answers the subscriptions whose deadline has passed.
func (r *router) expireSubscriptions(now time.Duration) {
	s := &r.subscriptions
	s.waiting = slices.DeleteFunc(s.waiting, func(subscription *routeSubscription) bool {
		if subscription.known != nil && now >= subscription.deadline {
			r.answerSubscription(subscription, r.listNewerRoutes(subscription.known))
		}
		return subscription.known == nil
	})
	if s.routeCount == 0 || now-s.sweptAt < api.MaxRouteWait/4 {
		return
	}
	s.routeCount, s.sweptAt = 0, now
	for id, list := range s.byPartition {
		s.byPartition[id] = slices.DeleteFunc(list, func(other *routeSubscription) bool { return other.known == nil })
		s.routeCount += len(s.byPartition[id])
	}
	maps.DeleteFunc(s.byPartition, func(_ routing.Partition, list []*routeSubscription) bool { return len(list) == 0 })
}

// describeRoutes returns the routed epochs of infos in the compact form, which names each node once.
func (r *router) describeRoutes(infos []*wire.PartitionInfo) *api.RouteChanges {
	described, endpointIndexes := &api.RouteChanges{}, map[uint32]uint32{}
	for _, info := range infos {
		routed := r.partitionMap.getRoutedEpoch(info)
		if routed == nil {
			continue
		}
		described.Partitions = append(described.Partitions, info.Partition)
		described.Epochs = append(described.Epochs, routed.Number)
		for member := range listMembersOwnerFirst(routed) {
			if _, isListed := endpointIndexes[member]; !isListed {
				endpointIndexes[member] = uint32(len(described.Endpoints))
				r.appendEndpoint(&described.Endpoints, member)
			}
			described.MemberIndexes = append(described.MemberIndexes, endpointIndexes[member])
		}
	}
	return described
}
