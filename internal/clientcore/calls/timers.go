package calls

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// timeoutCheckInterval bounds the time for which an attempt keeps the timeout of a backlog that has ended.
const timeoutCheckInterval = time.Second

// setCallTimer makes HandleTimer run at wakeAt, or at the call's deadline if that is earlier.
func (e *Engine) setCallTimer(call *Call, wakeAt time.Duration) {
	wakeAt = min(wakeAt, call.deadline)
	if wakeAt == scheduler.NoDeadline {
		e.scheduler.StopTimer(&call.timer)
	} else {
		e.scheduler.SetTimer(&call.timer, wakeAt)
	}
}

// setAttemptTimer arranges for markOverdue once the attempt that call has just sent has been due for pool.MinOverdueDelay.
// Most attempts end long before that, so they share attemptsTimer.
func (e *Engine) setAttemptTimer(call *Call) {
	call.joinSet(&call.route.calls)
	wakeAt := call.dueAt + pool.MinOverdueDelay
	switch {
	case call.isMonitoredPoll(e.scheduler.Now()):
		e.setCallTimer(call, min(e.scheduler.Now()+routes.PollPingInterval, wakeAt))
	case call.timer.IsSet() || call.Request.WaitMs > 0 || call.deadline < wakeAt:
		e.setCallTimer(call, wakeAt)
	case !e.attemptsTimer.IsSet():
		e.uncheckedCallID = call.Request.CallId
		e.scheduler.SetTimer(&e.attemptsTimer, wakeAt)
	}
}

// isMonitoredPoll reports whether the call is a namespace's long poll within its wait. It must follow a failover before
// the new owner removes compacted events, and its client may have no other call that shows the failure.
func (c *Call) isMonitoredPoll(now time.Duration) bool {
	return c.Request.Operation == api.Operation_OPERATION_NAMESPACE_WATCH && now < c.dueAt
}

func (e *Engine) monitorPoll(call *Call) {
	nextAt := e.router.MonitorPoll(call.describeAttempt())
	if call.state == stateInFlight {
		e.setCallTimer(call, min(nextAt, call.dueAt+pool.MinOverdueDelay))
	}
}

// checkAttempts visits each attempt that has no timer of its own once, in the order of sending.
func (e *Engine) checkAttempts() {
	const granularity = 5 * time.Millisecond
	for now := e.scheduler.Now(); e.uncheckedCallID <= e.router.GetLastCallID(); e.uncheckedCallID++ {
		call := e.attempts.find(e.uncheckedCallID)
		switch {
		case call == nil || call.timer.IsSet():
		case now < call.dueAt+pool.MinOverdueDelay:
			e.scheduler.SetTimer(&e.attemptsTimer, max(call.dueAt+pool.MinOverdueDelay, now+granularity))
			return
		default:
			e.markOverdue(call)
		}
	}
}

// markOverdue leaves the attempt of call to the router. Until its resend deadline the call costs nothing more.
func (e *Engine) markOverdue(call *Call) {
	call.flow.HandleDelay()
	e.addOverdueRenewal(call)
	timeout := call.flow.GetTimeout()
	if call.isRenewal {
		timeout = min(timeout, pool.GetMaxRenewalDeferral(call.getCallerDeadline()-call.dueAt))
	}
	if overdueAt := min(call.dueAt+timeout, call.getResendDeadline()); e.scheduler.Now() < overdueAt {
		e.setCallTimer(call, min(overdueAt, e.scheduler.Now()+timeoutCheckInterval))
		return
	}
	call.flow.HandleTimeout(e.scheduler.Now() - call.dueAt)
	call.joinSet(&call.route.overdue)
	e.setCallTimer(call, call.getResendDeadline())
	e.reportWaitingRenewal(call)
	e.router.MarkOverdue(call.describeAttempt())
}

// reportWaitingRenewal gives the router the deadline of call, if that is a renewal.
func (e *Engine) reportWaitingRenewal(call *Call) {
	if call.isRenewal {
		call.route.MarkRenewalWaiting(call.getCallerDeadline(), e.scheduler.Now())
	}
}

// timedCall is a Call as a scheduler.Handler.
type timedCall Call

func (t *timedCall) HandleTimer() {
	c, e := (*Call)(t), t.engine
	switch {
	case e.scheduler.Now() >= c.deadline:
		e.Cancel(c, failure.ErrTimeout)
	case c.state == stateInFlight && c.set == &c.route.overdue, c.retry.IsSet() && c.isRenewal:
		e.resendByDeadline(c)
	case c.state == stateInFlight && c.isMonitoredPoll(e.scheduler.Now()):
		e.monitorPoll(c)
	case c.state == stateInFlight:
		e.markOverdue(c)
	case c.state == stateQueued:
		e.Cancel(c, failure.ErrTooManyRequests)
	case c.state == stateBackingOff:
		e.retryCall(c)
	default:
		e.dispatch(c)
	}
}
