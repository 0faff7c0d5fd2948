package routes

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/routing"
)

// Route is the cached state of one partition. Only a Router writes its fields, except for Waiters.
type Route struct {
	Partition routing.Partition
	Epoch     uint64
	Owner     *pool.Peer
	Waiters   Waiters

	// members[0] is Owner.
	members      []*pool.Peer
	memberNames  []string
	readReplicas readReplicas
	// isRedirecting is true after a redirect without a newer route, which another node may have.
	isRedirecting bool
	// failingSince is the due time of the first attempt since the last outcome that has brought none, or 0.
	failingSince time.Duration
	// renewalDeadline is the earliest of the renewals that are overdue or blocked, or 0.
	renewalDeadline time.Duration
	// isStalled is true while the monitor has the route, which a call has last needed at neededAt.
	isStalled bool
	neededAt  time.Duration
	// subscribedCallID is that of the last subscription that has listed the route.
	subscribedCallID uint64
	// isReplaced is true once the cache no longer has the route.
	isReplaced bool
}

// Waiters holds the calls of one Route.
type Waiters interface {
	// GetCounts returns the numbers of calls whose attempt is overdue, of those that wait for a target, and of all others.
	GetCounts() (overdueCount, blockedCount, otherCount int)
	// GetOldestOverdue returns the attempt that has been overdue for longest.
	GetOldestOverdue() (attempt Attempt, exists bool)
	// DispatchAll follows a change of the route.
	DispatchAll()
	// DispatchWaiting dispatches the calls that wait for a target, and those whose overdue attempt IsLost.
	DispatchWaiting()
	// FailBlocked ends those calls with cause, unless that would leave a write unresolved.
	FailBlocked(cause error)
}

// HasFailedFor reports whether the owner has owed an outcome for longer than duration.
func (r *Route) HasFailedFor(duration, now time.Duration) bool {
	return r.failingSince != 0 && now-r.failingSince > duration
}

// Find returns the route of the partition that contains hash, or nil if the cache lacks it.
func (r *Router) Find(hash uint64) *Route {
	if r.table == nil {
		return nil
	}
	_, found, _ := r.table.Find(hash)
	return found
}

// FindPartition returns the route of partition, or nil if the cache lacks it. If it knows the layout, it sets hash to
// the partition's first.
func (r *Router) FindPartition(partition routing.Partition, hash *uint64) (*Route, error) {
	switch {
	case r.table == nil:
		return nil, nil
	case !r.layout.IsValid(partition):
		return nil, fmt.Errorf("%w: partition %d is not in a cluster with %d root partitions",
			failure.ErrInvalid, partition, r.layout)
	case r.table.IsSplit(partition):
		return nil, fmt.Errorf("%w: partition %d has been replaced by its children", failure.ErrPartitionSplit, partition)
	default:
		*hash = r.layout.Range(partition).First
		found, _ := r.table.Get(partition)
		return found, nil
	}
}

// FindOwner returns the owner of the partition that contains hash, or nil if the cache lacks its route.
func (r *Router) FindOwner(hash uint64) *pool.Peer {
	if route := r.Find(hash); route != nil {
		return route.Owner
	}
	return nil
}

// List returns all cached routes.
func (r *Router) List() []*Route {
	if r.table == nil {
		return nil
	}
	return r.table.List()
}

// CountPartitions returns the known number of partitions, or 0 before the first route.
func (r *Router) CountPartitions() int {
	if r.table == nil {
		return 0
	}
	return max(int(r.layout), r.table.Len())
}

// GetClusterID returns the ID of the client's cluster, or 0 if it is not known yet.
func (r *Router) GetClusterID() uint64 { return r.pool.ClusterID }

// Describe returns the answer to a caller's ROUTES for route.
func (r *Router) Describe(route *Route) *api.Response {
	return &api.Response{Epoch: route.Epoch, RootCount: uint32(r.layout), PredecessorClusterIds: r.predecessors}
}

// LearnRoutes stores the routes in response that are newer than the cache, and dispatches every call that
// they affect: those of a replaced route, and those that wait for a lookup, whose own answer would bring nothing new.
func (r *Router) LearnRoutes(response *api.Response) (hasLearned bool) {
	updates := listRoutes(response)
	if len(updates) == 0 {
		return false
	}
	isFirst := r.table == nil
	if isFirst && response.ClusterId != 0 && response.RootCount != 0 {
		r.pool.ClusterID, r.layout = response.ClusterId, routing.Layout(response.RootCount)
		r.table = routing.NewTable[*Route](r.layout)
	}
	if r.table == nil {
		return false
	}
	if len(response.PredecessorClusterIds) > 0 || isFirst {
		r.predecessors = slices.Clone(response.PredecessorClusterIds)
	}
	// Both children of a split inherit from the parent, which the first child removes from the table.
	ancestors := make([]*Route, len(updates))
	for index, update := range updates {
		_, ancestors[index], _ = r.table.FindCovering(routing.Partition(update.Partition))
	}
	var replaced []*Route
	for index, update := range updates {
		if r.storeRoute(update, ancestors[index]) {
			hasLearned = true
			if ancestors[index] != nil {
				replaced = append(replaced, ancestors[index])
			}
		}
	}
	for _, route := range replaced {
		r.reroute(route)
	}
	if isFirst && response.RetryAfterMs > 0 {
		r.calls.PauseAll(response.GetPause())
	}
	if hasLearned {
		r.dispatchLookups()
	}
	return hasLearned
}

func listRoutes(response *api.Response) []*api.Route {
	if response.RouteChanges != nil {
		return response.RouteChanges.ListRoutes()
	}
	return response.Routes
}

// reroute follows the change or the split of route, and dispatches its calls.
func (r *Router) reroute(route *Route) {
	stored, _ := r.table.Get(route.Partition)
	route.isReplaced, route.failingSince, route.isRedirecting, route.subscribedCallID = stored != route, 0, false, 0
	route.Waiters.DispatchAll()
}

// storeRoute applies update unless it is old. previous is the cached route of that partition or its ancestor, or nil.
func (r *Router) storeRoute(update *api.Route, previous *Route) bool {
	partition := routing.Partition(update.Partition)
	stored, exists := r.table.Get(partition)
	if len(update.Members) == 0 || exists && update.Epoch <= stored.Epoch {
		return false
	}
	if !exists {
		stored = r.calls.NewRoute(previous)
		stored.Partition = partition
		if !r.table.Set(partition, stored) {
			return false
		}
	}
	owner := r.pool.GetPeer(update.Members[0].Address)
	if previous != nil && previous.Owner != owner {
		// The controller has just chosen this node, so an earlier suspicion of it is probably out of date.
		owner.ClearSuspicion()
	}
	stored.Epoch, stored.members = update.Epoch, make([]*pool.Peer, len(update.Members))
	stored.Owner = owner
	stored.memberNames, stored.readReplicas = make([]string, len(update.Members)), readReplicas{}
	for index, member := range update.Members {
		stored.members[index], stored.memberNames[index] = r.pool.GetPeer(member.Address), member.Name
		stored.members[index].IsMember = true
	}
	return true
}
