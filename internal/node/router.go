package node

import (
	"iter"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxRouteCount bounds the routes in one response.
	maxRouteCount = 1024
	// lookupTimeout is the longest wait for the controller's answer. After 250 ms a client suspects the node.
	lookupTimeout = 100 * time.Millisecond
	// maxLookupCount bounds the ROUTES requests that wait for the controller.
	maxLookupCount = 1024
)

// router answers the requests that no shard serves: it relays or redirects them, and sends routes.
// It asks the controller and other nodes for the routes that the node lacks.
type router struct {
	responder
	partitionMap *partitionMap
	controller   *controllerLink
	// hasCopy reports whether the node holds a copy of a partition, and so is sent its changes.
	hasCopy func(routing.Partition) bool

	// ownInfo is the node's entry in the controller's registry, or nil before it has arrived.
	ownInfo       *wire.NodeInfo
	lookups       []lookup
	relays        relayTable
	peerQueries   queryLimiter
	budget        routeBudget
	subscriptions routeSubscriptions
	pings         pingState
	// lastChanges holds the infos from the last map update that had any news.
	lastChanges []*wire.PartitionInfo
	// routeBuffer is empty. The routes beyond its length are reused from one response to the next.
	routeBuffer []*api.Route
}

// isForRouter reports whether request needs no partition, and no cluster_id.
func isForRouter(request *api.Request) bool {
	return request.Operation == api.Operation_OPERATION_ROUTES || request.Operation == api.Operation_OPERATION_PING
}

// redirectRequest relays or redirects request, which no shard serves or holds. payload is its encoding.
func (r *router) redirectRequest(c call, request *api.Request, payload []byte) {
	switch {
	case request.Operation == api.Operation_OPERATION_PING:
		r.answerPing(c.source, request.CallId)
		return
	case request.Operation == api.Operation_OPERATION_ROUTES && len(request.KnownRoutes.GetPartitions()) > 0:
		r.subscribeToRoutes(c.source, request)
		return
	case request.Operation == api.Operation_OPERATION_ROUTES:
		r.answerRoutes(c.source, request, c.pause)
		return
	}
	info, _ := r.partitionMap.Get(c.partition)
	routed := r.partitionMap.getRoutedEpoch(info)
	owner := r.peers.find(ids.Node(routed.GetOwner()))
	if request.AllowForwarding && c.source.via == 0 && owner != nil && routed.Number == request.Epoch && owner.mayBeReachable() {
		if !r.peers.sendRelayedRequest(owner, c.source.connection, payload) {
			r.rejectRequest(c.source, request, api.Status_STATUS_OVERLOADED, relayWindowMessage)
			return
		}
		r.relays.addRequest(owner, c, request, r.host.Now())
		r.counters.RelayedRequests++
		return
	}
	r.sendRedirect(c)
}

// lookup is a ROUTES request.
type lookup struct {
	source       replyAddress
	callID, hash uint64
	otherHashes  []uint64
	limit        uint32
	deadline     time.Duration
	// pause is the response's retry_after_ms.
	pause time.Duration
	// isCompact selects route_changes in place of routes.
	isCompact bool
}

// answerRoutes asks the controller first if the node lacks the route. A rejection would send the client to another node,
// which in a cluster without a shared map lacks it too.
func (r *router) answerRoutes(source replyAddress, request *api.Request, pause time.Duration) {
	l := lookup{
		source: source, callID: request.CallId, hash: request.RouteHash,
		limit: min(max(request.Limit, 1), maxRouteCount), deadline: r.host.Now() + lookupTimeout, pause: pause,
		isCompact: request.KnownRoutes != nil,
	}
	otherCount := r.budget.take(request.Scope, min(len(request.OtherRouteHashes), maxRouteCount-int(l.limit)), r.host.Now())
	l.otherHashes = slices.Clone(request.OtherRouteHashes[:otherCount])
	l.limit = 1 + uint32(r.budget.take(request.Scope, int(l.limit)-1, r.host.Now()))
	slices.Sort(l.otherHashes)
	hasRoute := r.hasRoute(l.hash)
	if !hasRoute || r.mayBeStale(routing.Partition(request.Partition), request.Epoch) {
		r.queryRoutes(l.hash, l.limit*uint32(1+len(l.otherHashes)))
	}
	r.queryPeers(routing.Partition(request.Partition), request.Epoch)
	if hasRoute || len(r.lookups) >= maxLookupCount {
		r.sendRoutes(l)
	} else {
		r.lookups = append(r.lookups, l)
	}
}

func (r *router) hasRoute(hash uint64) bool {
	_, info, _ := r.partitionMap.Find(hash)
	return info.GetActive() != nil
}

// releaseLookups answers the lookups whose route has arrived or whose deadline has passed.
func (r *router) releaseLookups(now time.Duration) {
	r.lookups = slices.DeleteFunc(r.lookups, func(l lookup) bool {
		isDue := now >= l.deadline || r.hasRoute(l.hash)
		if isDue {
			r.sendRoutes(l)
		}
		return isDue
	})
}

// sendRoutes sends the route that covers the lookup's hash, those that follow it, and those of its other hashes.
func (r *router) sendRoutes(l lookup) {
	response := r.newRouteResponse(l.callID, api.Status_STATUS_OK)
	response.RetryAfterMs = uint32(l.pause.Milliseconds())
	var infos []*wire.PartitionInfo
	if r.hasRoute(l.hash) {
		infos = slices.Collect(r.listFollowing(l.hash, int(l.limit)))
	}
	var previous *wire.PartitionInfo
	for _, hash := range l.otherHashes {
		if _, info, _ := r.partitionMap.Find(hash); info != previous && info.GetActive() != nil {
			infos, previous = append(infos, info), info
		}
	}
	switch {
	case len(infos) == 0:
		response.Status, response.Message = api.Status_STATUS_OVERLOADED, "the route is not known yet"
	case l.isCompact:
		response.RouteChanges = r.describeRoutes(infos)
	default:
		for _, info := range infos {
			response.Routes = r.appendRoute(response.Routes, info)
		}
	}
	r.sendResponse(l.source, response)
}

// listFollowing yields up to limit distinct partitions in the cyclic order of hashes, from hash to the first unknown one.
func (r *router) listFollowing(hash uint64, limit int) iter.Seq[*wire.PartitionInfo] {
	return func(yield func(*wire.PartitionInfo) bool) {
		for range min(limit, r.partitionMap.Len()) {
			id, info, isKnown := r.partitionMap.Find(hash)
			if !isKnown || !yield(info) {
				return
			}
			hash = r.layout.Range(id).Last + 1
		}
	}
}

// mayBeStale reports whether a client suspects epoch, and the node knows no later one and is sent no updates.
func (r *router) mayBeStale(id routing.Partition, epoch uint64) bool {
	info, isKnown := r.partitionMap.Get(id)
	return !r.controller.isMapShared && epoch != 0 && isKnown && info.Active.GetNumber() <= epoch && !r.hasCopy(id)
}

// sendRedirect answers c with its status and the newest routes that the node knows for its range.
func (r *router) sendRedirect(c call) {
	response := r.newRouteResponse(c.callID, c.status)
	response.CommitVersion = uint64(c.watchedVersion)
	if r.layout.IsValid(c.partition) {
		infos := r.partitionMap.AppendDescendants(nil, c.partition)
		for _, info := range infos[:min(len(infos), maxRouteCount)] {
			response.Routes = r.appendRoute(response.Routes, info)
		}
		if len(infos) == 0 || r.mayBeStale(c.partition, uint64(c.epoch)) {
			r.queryRoutes(r.layout.Range(c.partition).First, 1)
		}
		r.queryPeers(c.partition, uint64(c.epoch))
	}
	r.sendResponse(c.source, response)
}

func (r *router) newRouteResponse(callID uint64, status api.Status) *api.Response {
	return &api.Response{
		CallId: callID, Status: status, RootCount: uint32(r.layout), Routes: r.routeBuffer,
		ClusterId: r.clusterID, PredecessorClusterIds: r.listPredecessors(),
	}
}

// appendRoute appends the route of info's routed epoch, if it has one.
func (r *router) appendRoute(routes []*api.Route, info *wire.PartitionInfo) []*api.Route {
	routed := r.partitionMap.getRoutedEpoch(info)
	if routed == nil {
		return routes
	}
	route := extendReusing(&routes)
	route.Partition, route.Epoch, route.Members = info.Partition, routed.Number, route.Members[:0]
	for member := range listMembersOwnerFirst(routed) {
		r.appendEndpoint(&route.Members, member)
	}
	r.routeBuffer = routes[:0]
	return routes
}

func listMembersOwnerFirst(epoch *wire.EpochInfo) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		isActive := yield(epoch.Owner)
		for _, member := range epoch.Members {
			isActive = isActive && (member == epoch.Owner || yield(member))
		}
	}
}

func (r *router) appendEndpoint(endpoints *[]*api.Endpoint, node uint32) {
	member := extendReusing(endpoints)
	// This node also stands in for a member whose address the controller has lost. It holds or redirects the requests.
	member.Name, member.Address = r.config.Name, r.config.Address
	if info := r.getNodeInfo(node); ids.Node(node) != r.self && info.GetAddress() != "" {
		member.Name, member.Address = info.Name, info.Address
	}
}

// queryRoutes asks the controller about up to limit partitions from hash on, unless the node has just done so.
func (r *router) queryRoutes(hash uint64, limit uint32) {
	id, _, isKnown := r.partitionMap.Find(hash)
	if !isKnown {
		id = r.layout.Locate(hash, 0)
	}
	address := r.controller.admitQuery(id, r.self, r.host.Now())
	if address == "" {
		return
	}
	query := &wire.RouteQuery{Hash: hash, Limit: min(max(limit, routeQueryLimit), maxRouteCount)}
	if r.hasRoute(hash) {
		query.Limit = staleRouteQueryLimit
	}
	r.sendEnvelope(address, &wire.Envelope{RouteQuery: query})
}
