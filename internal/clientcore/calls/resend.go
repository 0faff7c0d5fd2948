package calls

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
)

// recentRequestCount bounds the requests whose answers count as evidence although no call waits for them.
const recentRequestCount = 64

// sentRequest describes a request to an owner that is no long poll.
type sentRequest struct {
	routes.Attempt
}

func (c *Call) describeAttempt() routes.Attempt {
	return routes.Attempt{
		CallID: c.Request.CallId, Route: &c.route.Route, Target: c.target,
		DueAt: c.dueAt,
	}
}

// rememberRequest stores sent for handleLateOutcome, in place of an older request.
func (e *Engine) rememberRequest(sent sentRequest) {
	if e.recentRequests == nil {
		e.recentRequests = new([recentRequestCount]sentRequest)
	}
	e.recentRequests[sent.CallID%recentRequestCount] = sent
}

// abandonAttempt ends the current attempt of call without a response.
func (e *Engine) abandonAttempt(call *Call) {
	if call.Request.WaitMs == 0 {
		e.rememberRequest(sentRequest{call.describeAttempt()})
	}
	call.flow.HandleSilence(e.scheduler.Now() - call.dueAt)
	e.endAttempt(call, true)
}

// handleLateOutcome takes the outcome of a query or of an abandoned attempt.
func (e *Engine) handleLateOutcome(response *api.Response) {
	if e.recentRequests == nil {
		return
	}
	sent := e.recentRequests[response.CallId%recentRequestCount]
	if sent.CallID != response.CallId || response.Epoch < sent.Route.Epoch {
		return
	}
	e.router.RecordOutcome(sent.Attempt, e.scheduler.Now())
}

// resendLostAttempts repeats the overdue attempts on route that are lost, oldest first, as far as the budget allows.
func (e *Engine) resendLostAttempts(route *partition) {
	for route.overdue.first != nil && e.router.IsLost(route.overdue.first.describeAttempt()) {
		call := route.overdue.first
		if call.flow.MayBeQueued() {
			call.joinSet(&route.calls)
			e.setCallTimer(call, e.scheduler.Now()+call.flow.GetTimeout())
			continue
		}
		call.hasToken = e.budget.SpendRetry()
		if !call.hasToken && !e.budget.SpendScopeRetry(call.Request.Scope) {
			return
		}
		e.dispatch(call)
	}
}
