// Package watches reads a key or a prefix from all its partitions: once as a list, or continuously as a watch.
// It sends requests only through a calls.Caller.
package watches

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/calls"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// longPollWait is the wait_ms of WATCH. It bounds the time to notice a silent owner.
const longPollWait = 2 * time.Second

// subscriptionHoldTime is the time for which the first response of a SUBSCRIBE can wait for the confirmation of other
// partitions than its own.
const subscriptionHoldTime = 500 * time.Millisecond

// ListObserver is told of every list of keys or leases.
type ListObserver interface {
	// ObserveList precedes a list. The result gets each page, in order.
	ObserveList(prefix, startAfter, holder []byte) (observePage func(page []*api.Record, isLast bool))
}

// Manager holds the lists and watches of one client.
type Manager struct {
	scheduler *scheduler.Scheduler
	calls     calls.Caller
	observer  ListObserver
	feeds     feedSet
}

// New returns a Manager. caller must have the behaviors of GetBehaviors.
func New(scheduler *scheduler.Scheduler, caller calls.Caller, observer ListObserver) *Manager {
	return &Manager{scheduler: scheduler, calls: caller, observer: observer}
}

// GetBehaviors describes the operations that an owner answers several times.
func GetBehaviors() map[api.Operation]*calls.Behavior {
	return map[api.Operation]*calls.Behavior{
		api.Operation_OPERATION_WATCH:     {IsResumable: true},
		api.Operation_OPERATION_SUBSCRIBE: {IsPeriodic: true, HoldTime: subscriptionHoldTime},
	}
}

// IsInOnePartition reports whether all keys with prefix share a routing key.
func IsInOnePartition(prefix []byte) bool { return scope{prefix, true}.isSingle() }
