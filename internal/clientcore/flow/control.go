// Package flow decides when a call may be sent to its owner, and which waiting calls fail under overload.
//
// Package calls keeps an Entry in each call, and reports the call's steps to a Control: Begin, Hold before each attempt,
// RecordAttempt, EndAttempt, the response, and End. The Control acts on the call only through the Call interface.
package flow

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/routes"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// Call is what a Control may do with a call, and ask about it.
type Call interface {
	// Wait follows the queuing of the call, which must be dispatched at wakeAt unless it has been before.
	Wait(wakeAt time.Duration, reason error)
	// Dispatch makes the call attempt to send. It first leaves its queue.
	Dispatch()
	// WaitForProbe makes the call leave its queue, and wait until a probe of its partition ends.
	WaitForProbe()
	// ProbePartition starts a probe of the call's partition, unless one is in progress.
	ProbePartition()
	// Fail ends the call with cause.
	Fail(cause error)

	GetRoutingHash() uint64
	HasAttempts() bool
	// MayHaveUnknownOutcome reports whether Fail would leave a write unresolved.
	MayHaveUnknownOutcome() bool
}

// Options holds the properties of a call that its caller chooses.
type Options struct {
	// IsSheddable lets the call fail with ErrTooManyRequests while it is held.
	IsSheddable bool
	// IsExempt keeps the call from being held.
	IsExempt bool
}

// Entry is a Control's state for one call. It is embedded in the call, and must be zero before Begin.
type Entry struct {
	call      Call
	request   *api.Request
	startedAt time.Duration
	// route and owner are those of the last Hold.
	route *routes.Route
	owner *node

	class                          callClass
	isWrite, isSheddable, isExempt bool
	// isAdmitted is true from a throttle's release of the call until its next attempt or wait.
	isAdmitted bool
	// isShed is true from the selection of a held call for shedding until it leaves its queue.
	isShed bool
	// The window of owner counts the current attempt as its attemptNumber, and then had queuedCount in flight.
	// Both are 0 for a long poll.
	attemptNumber, queuedCount int
	item                       scheduler.Item[*Entry]
}

// LeaveQueue removes the call from the queue in which Hold has put it, if there is one.
func (e *Entry) LeaveQueue() {
	if e.item.IsSet() {
		e.isShed = false
		e.owner.throttles[e.class].held.entries.Remove(&e.item)
	}
}

// MarkBlocked tells that the call waits for something else. It must pass Hold again.
func (e *Entry) MarkBlocked() { e.isAdmitted = false }

// EndAttempt follows the end of the attempt that RecordAttempt has counted, with or without a response.
func (e *Entry) EndAttempt() {
	if e.attemptNumber != 0 {
		e.owner.window.removeAttempt(e)
	}
}

// Sample is what a Control needs to know of an attempt whose outcome arrives after its end. That of a query is zero.
type Sample struct {
	class       callClass
	queuedCount int
}

// GetSample describes the current attempt.
func (e *Entry) GetSample() Sample { return Sample{e.class, e.queuedCount} }

// Control decides for all calls of one client when they may be sent.
type Control struct {
	scheduler *scheduler.Scheduler
	pool      *pool.Pool
	// buffer is nil if no connection can be congested.
	buffer SendBuffer
	// sheddableCount counts the active calls with Options.IsSheddable.
	sheddableCount int
	overload       overloadState
	renewals       renewalHistory
}

// New returns a Control. buffer can be nil.
func New(timers *scheduler.Scheduler, peers *pool.Pool, buffer SendBuffer) *Control {
	c := &Control{scheduler: timers, pool: peers, buffer: buffer}
	c.overload.timer.Value = scheduler.Func(c.checkBacklog)
	return c
}

// Begin follows the start of call, whose state is entry.
func (c *Control) Begin(entry *Entry, call Call, request *api.Request, isWrite bool, options Options, now time.Duration) {
	entry.call, entry.request, entry.startedAt = call, request, now
	entry.isWrite, entry.isSheddable, entry.isExempt = isWrite, options.IsSheddable, options.IsExempt
	if request.IsRenewal() {
		entry.class = classRenewal
	}
	if options.IsSheddable {
		c.sheddableCount++
		c.overload.hasNewCalls = true
	}
}

// End follows the end of a call, with the owner's final response or nil.
func (c *Control) End(entry *Entry, response *api.Response) {
	if entry.isSheddable {
		c.sheddableCount--
	}
	if entry.isWrite {
		c.renewals.recordEnd(entry, response)
	}
}

// RecordAttempt follows the sending of a call that Hold has let pass. target is the node that has got it.
func (c *Control) RecordAttempt(entry *Entry, target *pool.Peer, now time.Duration) {
	entry.isAdmitted = false
	if entry.request.WaitMs == 0 {
		entry.owner.window.addAttempt(entry, now)
	}
	if entry.class == classRenewal && !entry.isExempt {
		c.renewals.recordAttempt(entry, c.IsOverloadRecent(now))
	}
	c.recordPayload(entry.owner, target, entry.request)
}

// ReleaseCalls follows the handling of a response for a partition of owner. It dispatches the calls that now have room.
func (c *Control) ReleaseCalls(owner *pool.Peer) {
	if known, isKnown := owner.Load.(*node); isKnown && known.hasHeldCalls() {
		c.releaseHeldCalls(known)
	}
}

// node is a Control's state for one owner. It implements pool.Load.
type node struct {
	control   *Control
	peer      *pool.Peer
	throttles [classCount]throttle
	window    window
	// congestedTarget is the node to which the calls for this owner go, if that connection is congested, and otherwise nil.
	congestedTarget *pool.Peer
	// baseLatency is the lowest latency of the node as an owner, and at most overloadLatency.
	baseLatency time.Duration
	// readsFastUntil is the time until which slow writes are attributed to the disk, and not to a queue.
	readsFastUntil time.Duration
	// releaseTimer runs releaseHeldCalls.
	releaseTimer scheduler.Timer
}

func (c *Control) getNode(peer *pool.Peer) *node {
	if known, isKnown := peer.Load.(*node); isKnown {
		return known
	}
	return c.addNode(peer)
}

func (c *Control) addNode(peer *pool.Peer) *node {
	added := &node{control: c, peer: peer, baseLatency: overloadLatency}
	added.releaseTimer.Value = scheduler.Func(func() { c.releaseHeldCalls(added) })
	peer.Load = added
	return added
}

func (p *node) GetPause() time.Duration {
	return max(p.throttles[classNormal].pause, p.throttles[classRenewal].pause)
}

func (p *node) HandlePing(response *api.Response) {
	if time.Duration(response.RequestDelayMs)*time.Millisecond < pool.MinOverdueDelay {
		p.HandleRecovery(p.control.scheduler.Now())
	}
}

// callQueue is a priority queue of calls, lowest rank first.
type callQueue struct{ entries scheduler.Heap[*Entry] }

func (q *callQueue) isEmpty() bool { return len(q.entries) == 0 }

func (q *callQueue) getFirst() *Entry { return q.entries[0].Item.Value }
