package calls

import (
	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/flow"
)

// A program that renews on a fixed schedule starts a lease's next renewal although the last is unanswered. Each one with a
// value is then resent, and resolved once it has timed out. So in a congestion a lease has one of them in flight, as a
// handle has, and only its newest waits for that.

// leaseName identifies a lease among those of all tenants.
type leaseName struct {
	key          string
	scope, token uint64
}

// overdueRenewal is the oldest overdue renewal of a lease, with the later ones that wait for its end.
type overdueRenewal struct {
	call  *Call
	later callSet
}

func (c *Call) getLeaseName() leaseName {
	return leaseName{string(c.Request.Key), c.Request.Scope, c.Request.Token}
}

// setsValueByRenewal is false for the calls of a proxy, whose callers control their own load.
func (c *Call) setsValueByRenewal() bool {
	return c.isRenewal && c.Request.Operation == api.Operation_OPERATION_LEASE_RENEW && c.Request.HasValue && !c.ReturnsOverload
}

// addOverdueRenewal follows an overdue attempt of any call.
func (e *Engine) addOverdueRenewal(call *Call) {
	if call.setsValueByRenewal() && e.overdueRenewals[call.getLeaseName()] == nil {
		e.overdueRenewals[call.getLeaseName()], call.isOverdueRenewal = &overdueRenewal{call: call}, true
	}
}

// removeOverdueRenewal follows the end of call, for which isOverdueRenewal holds. The later ones are dispatched by their
// timers, so that they see what the end has caused.
func (e *Engine) removeOverdueRenewal(call *Call) {
	name := call.getLeaseName()
	removed := e.overdueRenewals[name]
	delete(e.overdueRenewals, name)
	removed.later.visit(func(later *Call) {
		later.joinSet(&e.releasedRenewals)
		e.setCallTimer(later, e.scheduler.Now())
	})
}

// waitForOverdueRenewal blocks call if it must follow an overdueRenewal.
func (e *Engine) waitForOverdueRenewal(call *Call) (isBlocked bool) {
	if call.attemptCount > 0 || !call.setsValueByRenewal() || !e.budget.IsCongested(e.scheduler.Now()) {
		return false
	}
	earlier := e.overdueRenewals[call.getLeaseName()]
	if earlier == nil || earlier.call == call || earlier.call.getCallerDeadline() >= call.getCallerDeadline() {
		return false
	}
	call.lastError = flow.ErrOverloaded
	e.blockAndReplace(call, &earlier.later)
	return true
}

// blockAndReplace is block, which in a congestion also ends a renewal in set that call replaces. That one would leave just
// before its deadline, end as unknown, and so cause the key's next barrier.
func (e *Engine) blockAndReplace(call *Call, set *callSet) {
	earlier := set.last
	e.block(call, set)
	if earlier != nil && call.isRenewal && e.budget.IsCongested(e.scheduler.Now()) && call.flow.Replaces(&earlier.flow) {
		e.fail(earlier, flow.ErrReplaced)
	}
}
