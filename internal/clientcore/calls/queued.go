package calls

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// markQueued follows the addition of call to a queue.
func (e *Engine) markQueued(call *Call) {
	call.state = stateQueued
	call.joinSet(&call.route.calls)
	e.setCallTimer(call, call.getQueueDeadline(e.scheduler.Now()))
}

// getQueueDeadline returns the time until which the call waits for an overloaded node. Its first use starts that wait.
func (c *Call) getQueueDeadline(now time.Duration) time.Duration {
	if c.MaxQueueDelay == 0 || c.flow.GetClass() == api.RequestClass_REQUEST_CLASS_RENEWAL || c.mayHaveUnknownOutcome() {
		return scheduler.NoDeadline
	}
	if c.queueDeadline == 0 {
		c.queueDeadline = getDeadline(now, c.MaxQueueDelay)
	}
	return c.queueDeadline
}

func (c *Call) leaveQueue() {
	if c.state == stateQueued {
		c.leaveCurrentQueue()
	}
}

func (c *Call) leaveCurrentQueue() {
	c.route.retries.Remove(&c.retry)
	c.flow.LeaveQueue()
	c.state = stateBlocked
}

// heldCall is a Call as a flow.Call.
type heldCall Call

func (h *heldCall) Wait(reason error) {
	h.lastError = reason
	h.engine.markQueued((*Call)(h))
}

func (h *heldCall) Dispatch()                   { h.engine.dispatch((*Call)(h)) }
func (h *heldCall) Fail(cause error)            { h.engine.fail((*Call)(h), cause) }
func (h *heldCall) GetRoutingHash() uint64      { return h.hash }
func (h *heldCall) GetDeadline() time.Duration  { return (*Call)(h).getCallerDeadline() }
func (h *heldCall) MayHaveUnknownOutcome() bool { return (*Call)(h).mayHaveUnknownOutcome() }
