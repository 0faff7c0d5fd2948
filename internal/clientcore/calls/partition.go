package calls

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// partition is a route with its calls. It implements routes.Waiters.
type partition struct {
	routes.Route
	engine *Engine
	// seenVersion is the highest commit version received. It suits a new write until seenVersionExpiry.
	seenVersion       uint64
	seenVersionExpiry time.Duration
	isProbing         bool
	// overdue holds the calls whose attempt has been due for pool.MinOverdueDelay, blocked those whose target is suspected,
	// and calls all others.
	calls, overdue, blocked callSet
	// retries holds the rejected calls that wait for the retry budget.
	retries scheduler.Heap[*Call]
	// retriedAt is the time at which the budget last released one of them, or 0 if an outcome has followed.
	retriedAt    time.Duration
	renewalStall renewalStall
}

// getPartition returns nil if route is nil.
func getPartition(route *routes.Route) *partition {
	if route == nil {
		return nil
	}
	return route.Waiters.(*partition)
}

func (p *partition) listCalls() []*Call {
	return slices.Concat(p.overdue.list(), p.blocked.list(), p.calls.list())
}

func (p *partition) GetCounts() (overdueCount, blockedCount, otherCount int) {
	return p.overdue.count, p.blocked.count, p.calls.count
}

func (p *partition) GetOldestOverdue() (attempt routes.Attempt, exists bool) {
	if p.overdue.first == nil {
		return routes.Attempt{}, false
	}
	return p.overdue.first.describeAttempt(), true
}

func (p *partition) DispatchAll() {
	p.calls.visit(p.engine.dispatch)
	p.overdue.visit(p.engine.dispatch)
	p.blocked.visit(p.engine.dispatch)
}

func (p *partition) DispatchWaiting() {
	p.blocked.visit(p.engine.dispatch)
	p.engine.resendLostAttempts(p)
}

func (p *partition) FailBlocked(cause error) {
	p.blocked.visit(func(call *Call) {
		if !call.mayHaveUnknownOutcome() {
			p.engine.fail(call, cause)
		}
	})
}

// routedCalls is an Engine as a routes.Calls.
type routedCalls struct{ *Engine }

func (e routedCalls) NewRoute(parent *routes.Route) *routes.Route {
	added := &partition{engine: e.Engine}
	added.Waiters = added
	if previous := getPartition(parent); previous != nil {
		added.seenVersion, added.seenVersionExpiry = previous.seenVersion, previous.seenVersionExpiry
	}
	return &added.Route
}

func (e routedCalls) ListUnrouted() []uint64 {
	hashes := make([]uint64, 0, e.unrouted.count)
	for call := e.unrouted.first; call != nil; call = call.next {
		hashes = append(hashes, call.hash)
	}
	return hashes
}

func (e routedCalls) CountUnrouted() int { return e.unrouted.count }

func (e routedCalls) DispatchUnrouted() { e.unrouted.visit(e.dispatch) }

func (e routedCalls) FailUnrouted(cause error) {
	e.unrouted.visit(func(call *Call) { e.fail(call, cause) })
}

func (e routedCalls) VisitTargets(visit func(*pool.Peer)) {
	e.attempts.visit(func(call *Call) { visit(call.target) })
}

func (e routedCalls) EndAttempts(target *pool.Peer, mayHaveSent bool, cause error) {
	isUnaffected := func(attempt attemptSlot) bool { return attempt.call.target != target }
	for _, attempt := range slices.DeleteFunc(e.attempts.list(), isUnaffected) {
		e.endAttempt(attempt.call, mayHaveSent)
		e.waitForTarget(attempt.call, cause)
	}
}

func (e routedCalls) RelayAttempt(callID uint64, mayHaveSent bool, cause error) {
	if call := e.FindCall(callID); call != nil {
		e.endAttempt(call, mayHaveSent)
		call.lastError, call.needsConnection = cause, true
		e.backOff(call)
	}
}

// RejectAttempt precedes the end of the connection, which then leaves the attempt in no doubt.
func (e routedCalls) RejectAttempt(response *api.Response, cause error) {
	if call := e.FindCall(response.CallId); call != nil {
		e.endAttempt(call, response.Status == api.Status_STATUS_IN_DOUBT || failure.IsOutcome(response.Status))
		call.lastError = cause
		e.backOff(call)
	}
}

func (e routedCalls) RememberProbe(probe routes.Attempt) {
	e.rememberRequest(sentRequest{Attempt: probe})
}

func (e routedCalls) PauseAll(pause time.Duration) { e.flow.PauseAll(pause) }

func (e routedCalls) StartResumption(usualLatency time.Duration) {
	e.flow.StartResumption(usualLatency)
}

func (e routedCalls) HandleSuccession(cause error) {
	if cause != nil {
		e.abandonCluster(cause)
	}
	e.outcomes.recordSuccession(cause != nil, e.scheduler.Now())
}
