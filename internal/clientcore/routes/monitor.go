package routes

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// runIntervalPerRoute spaces the runs of a monitor with thousands of routes, each of which visits them all.
const runIntervalPerRoute = 4 * time.Microsecond

// monitor looks after the stalled routes and the queries of a client, with one timer. Its traffic depends neither on the
// number of those routes nor on that of their calls. docs/internals/protocol.md has its rules, under "Failures".
type monitor struct {
	stalled []*Route
	timer   scheduler.Timer
	// wakeAt is the deadline of timer, if that is set. ranAt is the time of the last run.
	wakeAt, ranAt time.Duration
}

// MarkFailing records that route has owed an outcome since dueAt. That outlasts the call, whose timeout may be short.
func (r *Router) MarkFailing(route *Route, dueAt time.Duration) {
	now := r.scheduler.Now()
	route.failingSince = cmp.Or(route.failingSince, min(dueAt, now))
	r.markStalled(route, now)
	r.wakeBy(now + time.Millisecond) // One run serves all the calls that fail together.
}

// MarkOverdue is MarkFailing for an attempt without any response.
func (r *Router) MarkOverdue(sent Attempt) {
	sent.Target.ExpectResponse(sent.DueAt)
	r.MarkFailing(sent.Route, sent.DueAt)
}

// PollPingInterval is the silence of a node after which a response to a monitored long poll counts as due.
const PollPingInterval = 200 * time.Millisecond

// MonitorPoll pings the target of a long poll while that is silent, and doubts the route once it is suspected.
// The polls at one node share its pings. It returns the time of the next call that is needed.
func (r *Router) MonitorPoll(sent Attempt) (nextAt time.Duration) {
	now := r.scheduler.Now()
	if !sent.Target.IsSuspected() {
		nextAt = r.pool.Monitor(sent.Target, sent.Target.HeardAt+PollPingInterval, 0)
	}
	if sent.Target.IsSuspected() {
		r.MarkFailing(sent.Route, now)
		return now + PollPingInterval
	}
	return nextAt
}

// MarkRenewalWaiting records that a renewal with deadline is overdue, or waits for a suspected node.
func (r *Route) MarkRenewalWaiting(deadline, now time.Duration) {
	if r.renewalDeadline <= now || deadline < r.renewalDeadline {
		r.renewalDeadline = deadline
	}
}

// markStalled makes the monitor look after route for at least another pool.UnreachableDelay.
func (r *Router) markStalled(route *Route, now time.Duration) {
	route.neededAt = now
	if !route.isStalled {
		route.isStalled, r.monitor.stalled = true, append(r.monitor.stalled, route)
		r.wakeBy(now + time.Millisecond)
	}
}

// wakeBy makes the monitor run at deadline, or earlier.
func (r *Router) wakeBy(deadline time.Duration) {
	m := &r.monitor
	deadline = max(deadline, m.ranAt+time.Duration(len(m.stalled))*runIntervalPerRoute)
	if deadline != scheduler.NoDeadline && (!m.timer.IsSet() || deadline < m.wakeAt) {
		m.wakeAt = deadline
		r.scheduler.SetTimer(&m.timer, deadline)
	}
}

// wake follows an event that can end a wait of the monitor.
func (r *Router) wake() {
	if len(r.monitor.stalled) > 0 || r.calls.CountUnrouted() > 0 {
		r.wakeBy(r.scheduler.Now())
		return
	}
	r.scheduler.StopTimer(&r.monitor.timer)
	r.subscription.startedAt = 0
	r.closeSurplusConnections()
}

func (r *Router) runMonitor() {
	m, now := &r.monitor, r.scheduler.Now()
	m.ranAt = now
	m.stalled = slices.DeleteFunc(m.stalled, func(route *Route) bool {
		route.isStalled = r.isStillStalled(route, now)
		return !route.isStalled
	})
	for _, route := range slices.Clone(m.stalled) {
		if !route.isReplaced { // The end of a call can close the client.
			r.monitorRoute(route)
		}
	}
	doubted := slices.DeleteFunc(slices.Clone(m.stalled), func(route *Route) bool { return route.isReplaced || !r.isDoubted(route, now) })
	r.advanceSubscription(doubted)
	r.StartLookup()
	// A dial for a relay comes after one for routes, which tries the replicas first too.
	for _, route := range doubted {
		if r.isSingleConnection {
			r.seekEndpoint(route, now)
		} else {
			r.seekRelay(route, now)
		}
	}
	if len(doubted) == 0 && r.calls.CountUnrouted() == 0 {
		r.closeSurplusConnections()
	}
}

func (r *Router) isStillStalled(route *Route, now time.Duration) bool {
	overdueCount, blockedCount, otherCount := route.Waiters.GetCounts()
	if overdueCount+blockedCount == 0 {
		route.renewalDeadline = 0
	}
	if overdueCount+blockedCount > 0 || route.failingSince != 0 && otherCount > 0 {
		route.neededAt = now
	} else if route.failingSince == 0 && route.Owner.Relay == nil {
		return false
	}
	return !route.isReplaced && now < route.neededAt+pool.UnreachableDelay
}

// monitorRoute pings the nodes on which the calls of route depend, and sends what may be sent.
func (r *Router) monitorRoute(route *Route) {
	r.wakeBy(route.neededAt + pool.UnreachableDelay)
	if oldest, exists := route.Waiters.GetOldestOverdue(); exists && (oldest.Target.IsSuspected() || oldest.DueAt >= r.pool.IsolationEndedAt) {
		r.wakeBy(r.pool.Monitor(oldest.Target, oldest.DueAt, route.renewalDeadline))
	}
	r.wakeBy(r.pool.Monitor(r.SelectTarget(route), scheduler.NoDeadline, route.renewalDeadline))
	if route.Owner.IsSuspected() && !r.isSingleConnection {
		r.wakeBy(r.pool.Monitor(route.Owner, scheduler.NoDeadline, 0))
	}
	if !r.SelectTarget(route).IsSuspected() {
		route.Waiters.DispatchWaiting()
	}
}

// isDoubted reports whether another node may have a newer route. An owner that answers pings may have lost its quorum.
func (r *Router) isDoubted(route *Route, now time.Duration) bool {
	return route.failingSince != 0 &&
		(route.isRedirecting || r.SelectTarget(route).IsSuspected() ||
			!route.Owner.IsBusy() && r.hasElapsed(route.failingSince, r.getDoubtDelay(route), now))
}

// getDoubtDelay returns the time without an outcome after which a route is doubted. A relay hides the owner's silence.
func (r *Router) getDoubtDelay(route *Route) time.Duration {
	if r.isSingleConnection {
		return r.pool.GetTimeout(r.endpoint)
	}
	if relay := route.Owner.Relay; relay != nil {
		return r.pool.GetTimeout(relay)
	}
	if delay := r.pool.GetExpectedDelay(route.Owner); delay > api.MaxReportedCommitWait {
		return 2 * delay // Only a queue causes such a delay.
	}
	return pool.UnreachableDelay + r.pool.GetTimeout(route.Owner)
}

// hasElapsed reports whether duration has passed since start. If not, the monitor runs when it has.
func (r *Router) hasElapsed(start, duration, now time.Duration) bool {
	if now < start+duration {
		r.wakeBy(start + duration)
	}
	return now >= start+duration
}
