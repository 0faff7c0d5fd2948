// Package flow decides when a call may be sent to its owner. docs/internals/load-control.md states the rules.
//
// Package calls keeps an Entry in each call, and reports the call's steps to a Control: Begin, Hold before each attempt,
// RecordAttempt, ReturnCredit and the response. The Control acts on the call only through the Call interface.
package flow

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

const (
	classRenewal    = api.RequestClass_REQUEST_CLASS_RENEWAL
	classCall       = api.RequestClass_REQUEST_CLASS_CALL
	classBackground = api.RequestClass_REQUEST_CLASS_BACKGROUND
)

// Call is what a Control may do with a call, and ask about it.
type Call interface {
	// Wait follows the queuing of the call.
	Wait(reason error)
	// Dispatch makes the call attempt to send. It first leaves its queue.
	Dispatch()
	// Fail ends the call with cause.
	Fail(cause error)

	GetRoutingHash() uint64
	// GetDeadline returns the time at which the caller stops waiting, or scheduler.NoDeadline.
	GetDeadline() time.Duration
	// MayHaveUnknownOutcome reports whether Fail would leave a write unresolved.
	MayHaveUnknownOutcome() bool
}

// Entry is a Control's state for one call. It is embedded in the call, and must be zero before Begin.
type Entry struct {
	call    Call
	request *api.Request
	// waitingSince is startedAt, or that of the renewal which the call has replaced.
	startedAt, waitingSince time.Duration
	// owner is that of the last Hold.
	owner *node
	// callerClass is the requested_class with which the call has started.
	class, callerClass api.RequestClass
	isWrite, isExempt  bool
	// isAdmitted is true from the call's release until its next attempt or wait.
	isAdmitted bool
	// attemptNumber is that of the current attempt in its window, or 0 for a long poll.
	attemptNumber int
	hasCredit     bool
	// rank orders the held calls of a class, lowest first. It is 0 until the call is first held.
	rank time.Duration
	// item is in queue while the call is held.
	item  scheduler.Item[*Entry]
	queue *scheduler.Heap[*Entry]
}

// Begin follows the start of call, whose state is e. With isExempt, it is never held.
func (e *Entry) Begin(call Call, request *api.Request, isWrite, isExempt bool, now time.Duration) {
	e.call, e.request, e.startedAt, e.waitingSince = call, request, now, now
	e.class, e.callerClass, e.isWrite, e.isExempt = request.GetClass(), request.RequestedClass, isWrite, isExempt
}

// End gives the request back as the caller has passed it.
func (e *Entry) End() { e.request.RequestedClass, e.request.QueuedMs = e.callerClass, 0 }

// GetClass returns the class of the call's next attempt.
func (e *Entry) GetClass() api.RequestClass { return e.class }

// InheritClass gives a read that has never been held the class of the one whose request it has shared.
func (e *Entry) InheritClass(leader *Entry) { e.class = leader.class }

// PrepareAttempt sets the request's fields for an attempt that goes to target. One that a relay passes on has none.
func (e *Entry) PrepareAttempt(target *pool.Peer, now time.Duration) {
	request := e.request
	request.RequestedClass, request.QueuedMs = 0, 0
	switch {
	case target != e.owner.peer:
	case e.class == classRenewal:
		request.QueuedMs = uint32((now - e.waitingSince).Milliseconds())
	case e.class == classBackground:
		request.RequestedClass = classBackground
	default:
		request.RequestedClass = e.callerClass
	}
}

// MarkBlocked tells that the call waits for something else. It must pass Hold again.
func (e *Entry) MarkBlocked() { e.isAdmitted = false }

// ReturnCredit makes the window stop counting the current attempt, because that has ended or is overdue.
func (e *Entry) ReturnCredit() {
	if !e.hasCredit {
		return
	}
	p := e.owner
	e.hasCredit = false
	if p.windows[e.class].removeAttempt(e.attemptNumber); p.hasHeldCalls() {
		p.control.scheduler.SetTimer(&p.releaseTimer, p.control.scheduler.Now())
	}
}

// HandleDelay follows pool.MinOverdueDelay without an answer to the current attempt.
func (e *Entry) HandleDelay() {
	if w := &e.owner.windows[e.class]; e.attemptNumber > w.answeredNumber {
		w.markSilent()
		w.scaleBacklog(false)
	}
}

// HandleSilence is ReturnCredit for an attempt that has had no answer for age.
func (e *Entry) HandleSilence(age time.Duration) {
	if w := &e.owner.windows[e.class]; e.hasCredit && e.attemptNumber > w.answeredNumber {
		w.latency = max(w.latency, age)
	}
	e.ReturnCredit()
}

// HandleTimeout is HandleSilence for an attempt that goes on. Until the owner has sent a window, that keeps its credit:
// the timeout says nothing about the owner's queue then, and thousands of new clients would fill that without a bound.
func (e *Entry) HandleTimeout(age time.Duration) {
	if e.owner.windows[e.class].isSizeKnown {
		e.HandleSilence(age)
	}
}

// GetTimeout returns the time for which the owner's queue explains that the current attempt has no answer.
func (e *Entry) GetTimeout() time.Duration {
	switch w := &e.owner.windows[e.class]; {
	case w.size == 0 || e.attemptNumber <= w.answeredNumber:
		return 0
	case e.class == classBackground:
		return maxTimeout
	default:
		return min(max(2*w.latency, minTimeout), maxTimeout)
	}
}

// MayBeQueued reports whether the current attempt, from sentAt, may wait in the owner's queue for longer than its pings tell.
// That takes a queue that has advanced within maxTimeout.
func (e *Entry) MayBeQueued(sentAt, now time.Duration) bool {
	return e.class != classRenewal && e.GetTimeout() != 0 && now-max(sentAt, e.owner.windows[e.class].answeredAt) < maxTimeout
}

// Control decides for all calls of one client when they may be sent.
type Control struct {
	scheduler *scheduler.Scheduler
	// buffer is nil if no connection can be congested.
	buffer SendBuffer
	// firstPause and pausedAt are those of PauseAll.
	firstPause, pausedAt time.Duration
	// lastRank is that of the newest held call.
	lastRank   time.Duration
	resumption resumption
}

// New returns a Control. buffer can be nil.
func New(timers *scheduler.Scheduler, buffer SendBuffer) *Control {
	c := &Control{scheduler: timers, buffer: buffer}
	c.resumption.timer.Value = scheduler.Func(c.advanceResumption)
	return c
}

// RecordAttempt follows the sending of a call that Hold has let pass. target is the node that has got it.
func (c *Control) RecordAttempt(entry *Entry, target *pool.Peer, now time.Duration) {
	entry.isAdmitted, entry.attemptNumber, entry.hasCredit = false, 0, entry.request.WaitMs == 0
	if entry.hasCredit {
		entry.attemptNumber = entry.owner.windows[entry.class].addAttempt()
	}
	// The response to an exempt call ends no pause, so its attempt must start none.
	if entry.hasCredit && entry.class != classRenewal && !entry.isExempt {
		entry.owner.pause.addAttempt(now)
	}
	c.recordPayload(entry.owner, target, entry.request)
}

// HandleResponse takes the owner's outcome or rejection of the last attempt of entry, which was sent latency ago.
func (c *Control) HandleResponse(entry *Entry, response *api.Response, latency, now time.Duration) {
	if entry.attemptNumber == 0 {
		return
	}
	entry.owner.windows[entry.class].handleAnswer(entry.attemptNumber, int(response.Window), latency, now)
	if entry.class == classBackground {
		entry.owner.windows[classBackground].scaleBacklog(latency < c.resumption.promptLatency)
	}
	if len(c.resumption.awaited) > 0 {
		c.recordResumedAnswer(entry.owner, now)
	}
	if entry.class == classCall && response.Window == 0 {
		entry.owner.prefersNewReads = false
	}
	if entry.class != classRenewal && !entry.isExempt {
		entry.owner.pause = pause{length: response.GetPause(), endsAt: now + response.GetPause()}
	}
}

// ReleaseCalls follows the handling of a response for a partition of owner. It dispatches the calls that now have room.
func (c *Control) ReleaseCalls(owner *pool.Peer) {
	if known, isKnown := owner.Load.(*node); isKnown && known.hasHeldCalls() {
		c.releaseHeldCalls(known)
	}
}

// node is a Control's state for one owner.
type node struct {
	control *Control
	peer    *pool.Peer
	windows [api.RequestClassCount]window
	pause   pause
	held    [api.RequestClassCount]scheduler.Heap[*Entry]
	// late holds the calls whose answers would come after their deadlines, in case the overload ends. The newest is first.
	late scheduler.Heap[*Entry]
	// prefersNewReads is set from the first read that is moved to the background, until calls have no window.
	prefersNewReads bool
	// The queue of classCall has not been empty since firstHeldAt, and has last grown at lastHeldAt.
	// firstStartedAt is the earliest start of its calls since then.
	firstHeldAt, lastHeldAt, firstStartedAt time.Duration
	// heldRenewals has the oldest held renewal of each lease.
	heldRenewals map[leaseID]*Entry
	// congestedTarget is the node to which the calls for this owner go, if that connection is congested, and otherwise nil.
	congestedTarget *pool.Peer
	// isWaiting is set while all calls wait for the owner's turn after an isolation, which comes by resumesAt.
	// resumedAt is the time of its last turn.
	isWaiting            bool
	resumesAt, resumedAt time.Duration
	// releaseTimer runs releaseHeldCalls.
	releaseTimer scheduler.Timer
}

// IsLimited implements pool.Load.
func (p *node) IsLimited() bool {
	now := p.control.scheduler.Now()
	return p.pause.length != 0 && now < p.pause.endsAt+limitLifetime ||
		slices.ContainsFunc(p.windows[:], func(w window) bool { return w.size != 0 && !w.isExpired(now) })
}

// HandlePing implements pool.Load. A ping passes the queues, so it tells the windows long before any other answer.
func (p *node) HandlePing(response *api.Response) {
	var sizes [api.RequestClassCount]uint32
	copy(sizes[:], response.Windows)
	for class, size := range sizes {
		w := &p.windows[class]
		w.setSize(int(size), p.control.scheduler.Now())
		w.markSilent() // The client pings only while a response is overdue.
		w.latency = max(w.latency, time.Duration(response.RequestDelayMs)*time.Millisecond)
	}
	p.control.ReleaseCalls(p.peer)
}

func (c *Control) getNode(peer *pool.Peer) *node {
	if known, isKnown := peer.Load.(*node); isKnown {
		return known
	}
	return c.addNode(peer)
}

func (c *Control) addNode(peer *pool.Peer) *node {
	added := &node{control: c, peer: peer, pause: c.drawFirstPause()}
	added.releaseTimer.Value = scheduler.Func(func() { c.releaseHeldCalls(added) })
	peer.Load = added
	return added
}
