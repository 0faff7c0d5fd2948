// Package watches reads a key or a prefix from all its partitions: once as a list, or continuously as a watch.
// It sends requests only through a calls.Caller.
package watches

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
	"github.com/epochkv/epochkv/internal/routing"
)

// Observer is told of every list of keys or leases, and of the events that arrive without a call.
type Observer interface {
	// ObserveList precedes a list. The result gets each page, in order.
	ObserveList(prefix, startAfter, holder []byte) (observePage func(page []*api.Record, isLast bool))
	ObserveEvents(events []*api.Event)
}

// Routes is the client's cache of routes.
type Routes interface {
	// LocateHash returns the partition that contains hash, or 0 if the cache lacks its route.
	LocateHash(hash uint64) routing.Partition
	// FindOwnerAddress returns an empty string if the cache lacks the route. Its error can be ErrPartitionSplit.
	FindOwnerAddress(partition routing.Partition) (string, error)
	// HasAncestor reports whether the cache has the route of an ancestor of partition.
	HasAncestor(partition routing.Partition) bool
}

// Manager holds the lists and watches of one client.
type Manager struct {
	scheduler *scheduler.Scheduler
	calls     calls.Caller
	routes    Routes
	observer  Observer

	// streams is in the order of opening.
	streams      []*stream
	streamsByKey map[streamKey]*stream
	streamsByID  map[uint64]*stream
	lastMemberID uint64
	// unassigned holds the watches with positions that wait for a stream, and probes the partitions that delay them.
	unassigned       []*Watch
	probes           map[routing.Partition]*probe
	assignmentTimer  scheduler.Timer
	nextAssignmentAt time.Duration
}

// New returns a Manager. caller must have the behaviors of GetBehaviors.
func New(timers *scheduler.Scheduler, caller calls.Caller, cache Routes, observer Observer) *Manager {
	m := &Manager{
		scheduler: timers, calls: caller, routes: cache, observer: observer,
		streamsByKey: map[streamKey]*stream{}, streamsByID: map[uint64]*stream{}, probes: map[routing.Partition]*probe{},
	}
	m.assignmentTimer.Value = scheduler.Func(m.assignSegments)
	return m
}

// GetBehaviors describes the operations of this package that differ from a plain request.
func GetBehaviors() map[api.Operation]*calls.Behavior {
	return map[api.Operation]*calls.Behavior{api.Operation_OPERATION_WATCH: {IsResumable: true}}
}

// IsInOnePartition reports whether all keys with prefix share a routing key.
func IsInOnePartition(prefix []byte) bool { return scope{prefix, true}.isSingle() }
