// Package calls runs each operation to its end: its attempts and retries, and the resolution of unknown writes.
//
// It asks package routes where to send an attempt, and package flow when. What it knows of leases and watches, it is
// told through Observer and Behavior.
package calls

import (
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/budget"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/flow"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// Config holds the settings of an Engine.
type Config struct {
	// GetIdentity, if set, returns WriteID.Identity.
	GetIdentity func() string
	// SharesValues gives the GETs that share a request one copy of a value above MinSharedValueBytes.
	SharesValues bool
	// SendQueue, if not nil, lets a GET share a request that has been sent but not written yet.
	SendQueue SendQueue
	// Behaviors describes the operations that are not a plain request with one response.
	Behaviors map[api.Operation]*Behavior
	// OnStart, if set, sees the start of every call, the client's own included.
	OnStart func(*api.Request)
	// OnResult, if set, sees the end of every call, the client's own included, before the call's Handler.
	OnResult func(*api.Request, Result)
}

// Caller is the part of an Engine on which leases, lists and watches are built.
type Caller interface {
	Start(call *Call)
	Do(request *api.Request, timeout time.Duration, onDone func(Result)) *Call
	Cancel(call *Call, cause error)
	Abandon(call *Call)
	AbandonAfter(call, predecessor *Call)
}

// Observer sees all calls, whoever has started them.
type Observer interface {
	// ObserveStart precedes the first attempt of a valid request. With hasEndedLease, the request has ended a lease's
	// handle, and the call's CallerTimeout acts as its Timeout.
	ObserveStart(request *api.Request) (hasEndedLease, isRelease bool)
	// ObserveReleaseEnd precedes the Handler of a call for which ObserveStart has returned isRelease.
	ObserveReleaseEnd(request *api.Request)
	// ObserveResponse precedes the call's Handler.
	ObserveResponse(call *Call, response *api.Response)
}

// Engine runs the calls of one client. SetObserver must precede its first use.
type Engine struct {
	scheduler *scheduler.Scheduler
	router    *routes.Router
	flow      *flow.Control
	budget    *budget.Budget
	observer  Observer
	config    Config
	// behaviors is Config.Behaviors, indexed by the operation. It has no nil.
	behaviors []*Behavior

	clientID     uint64
	lastSequence uint64
	attempts     attemptTable
	superseded   supersededAttempts
	// attemptsTimer runs checkAttempts, which has passed the call IDs below uncheckedCallID.
	attemptsTimer   scheduler.Timer
	uncheckedCallID uint64
	// renewalCount counts the active renewals.
	renewalCount int
	// unrouted holds the calls that wait for a lookup.
	unrouted callSet
	// retrying includes each partition whose queue of retries is not empty. retryTimer is set while there are any.
	retrying   []*partition
	retryTimer scheduler.Timer
	// recentRequests is indexed by the low bits of a call ID. It is nil until it is needed.
	recentRequests *[recentRequestCount]sentRequest
	outcomes       lostOutcomes
	// barriers holds the keys that have unresolved writes.
	barriers       map[string]*barrier
	prefixBarriers []*prefixBarrier
	// blockCount counts the calls of blockKeys, and lastStartSequence those of Start.
	blockCount, lastStartSequence uint64
	// keyedWrites holds the unresolved writes with an idempotency key, under each of their keys.
	keyedWrites map[string][]*keyedWrite
	// releasedRenewals holds the calls that have waited for one of overdueRenewals, until their dispatch.
	overdueRenewals  map[leaseName]*overdueRenewal
	releasedRenewals callSet
	// coalescedReads is nil until the first GET.
	coalescedReads *leaderTable
	isClosed       bool
}

// New returns an Engine, and resets router for it. It sends nothing until the first call.
func New(timers *scheduler.Scheduler, router *routes.Router, control *flow.Control, budget *budget.Budget, config Config) *Engine {
	e := &Engine{
		scheduler: timers, router: router, flow: control, budget: budget, config: config,
		behaviors:       indexBehaviors(config.Behaviors),
		clientID:        timers.Random.Uint64() | 1,
		superseded:      supersededAttempts{},
		barriers:        map[string]*barrier{},
		overdueRenewals: map[leaseName]*overdueRenewal{},
		keyedWrites:     map[string][]*keyedWrite{},
	}
	e.attemptsTimer.Value = scheduler.Func(e.checkAttempts)
	e.retryTimer.Value = scheduler.Func(e.releaseRetries)
	router.SetCalls(routedCalls{e})
	router.Reset()
	return e
}

// SetObserver names the observer of all calls.
func (e *Engine) SetObserver(observer Observer) { e.observer = observer }

// CountRenewals returns the number of renewals that have started and not ended.
func (e *Engine) CountRenewals() int { return e.renewalCount }

// IsIdle reports whether the Engine keeps nothing for any call.
func (e *Engine) IsIdle() bool {
	return e.budget.CallCount+e.attempts.count+len(e.superseded)+len(e.barriers)+len(e.keyedWrites)+len(e.overdueRenewals) == 0
}

// Close ends every call, and every task of the scheduler, with ErrClosed. Later calls end in the same way.
func (e *Engine) Close() {
	e.isClosed = true
	e.abandonCluster(failure.ErrClosed)
}

// abandonCluster forgets all routes, and ends every call and task with cause.
func (e *Engine) abandonCluster(cause error) {
	calls := e.unrouted.list()
	for _, route := range e.router.List() {
		calls = append(calls, getPartition(route).listCalls()...)
	}
	for _, key := range slices.Sorted(maps.Keys(e.barriers)) {
		for _, write := range e.barriers[key].writes {
			calls = append(calls, write.calls.list()...)
		}
	}
	for _, barrier := range e.prefixBarriers {
		calls = append(calls, barrier.calls.list()...)
	}
	for _, key := range slices.Sorted(maps.Keys(e.keyedWrites)) {
		for _, write := range slices.Clone(e.keyedWrites[key]) {
			calls = append(calls, write.calls.list()...)
			e.removeKeyedWrite(write)
		}
	}
	for _, call := range calls {
		if call.isOverdueRenewal {
			calls = append(calls, e.overdueRenewals[call.getLeaseName()].later.list()...)
		}
	}
	calls = appendFollowers(append(calls, e.releasedRenewals.list()...))
	for _, call := range calls {
		e.detach(call)
		call.state = stateAbandoned
	}
	clear(e.barriers)
	e.prefixBarriers, e.recentRequests = nil, nil
	e.router.Reset()

	e.scheduler.EndTasks(cause)
	for _, call := range calls {
		e.Cancel(call, cause)
	}
}
