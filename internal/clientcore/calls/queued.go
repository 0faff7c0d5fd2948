package calls

import "time"

// markQueued follows the addition of call to a queue. Its own timer dispatches it at wakeAt.
func (e *Engine) markQueued(call *Call, wakeAt time.Duration) {
	call.state = stateQueued
	call.joinSet(&call.route.calls)
	e.setCallTimer(call, wakeAt)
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

func (h *heldCall) Wait(wakeAt time.Duration, reason error) {
	h.lastError = reason
	h.engine.markQueued((*Call)(h), wakeAt)
}

func (h *heldCall) Dispatch()                   { h.engine.dispatch((*Call)(h)) }
func (h *heldCall) WaitForProbe()               { h.engine.waitForProbe((*Call)(h)) }
func (h *heldCall) ProbePartition()             { h.engine.fetchSeenVersion(h.route) }
func (h *heldCall) Fail(cause error)            { h.engine.fail((*Call)(h), cause) }
func (h *heldCall) GetRoutingHash() uint64      { return h.hash }
func (h *heldCall) HasAttempts() bool           { return h.attemptCount > 0 }
func (h *heldCall) MayHaveUnknownOutcome() bool { return (*Call)(h).mayHaveUnknownOutcome() }
