package flow

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
	"github.com/epochkv/epochkv/internal/clientcore/pool"
	"github.com/epochkv/epochkv/internal/clientcore/scheduler"
)

// staleAge is the age from which a held read or renewal can yield to newer ones. See journal/scheduler.md.
const staleAge = 500 * time.Millisecond

var (
	// ErrOverloaded is the reason for which a call is held.
	ErrOverloaded = errors.New("the key's owner is overloaded")
	// ErrReplaced ends a renewal for which Replaces holds.
	ErrReplaced = fmt.Errorf("%w: a later renewal of the lease has replaced this one in the queue for its overloaded owner",
		failure.ErrTooManyRequests)
)

type leaseID struct{ hash, token, ticket uint64 }

func (e *Entry) getLeaseID() leaseID {
	return leaseID{e.call.GetRoutingHash(), e.request.Token, e.request.Ticket}
}

// Hold precedes each attempt of call at owner. If it returns true, it has made the call wait instead.
func (c *Control) Hold(call *Entry, owner *pool.Peer, now time.Duration) (isHeld bool) {
	p := c.getNode(owner)
	call.owner = p
	if p.congestedTarget != nil {
		c.checkCongestion(p)
	}
	switch w := &p.windows[call.class]; {
	case !w.isSizeKnown && now-call.startedAt >= pool.MinOverdueDelay:
		w.markSilent() // The calls that have waited for a handshake or a route would otherwise all leave at once.
	case w.size != 0 && w.isExpired(now) && !p.hasHeldCalls():
		w.size, w.latency, w.isSilent = 0, 0, false
	}
	if call.isAdmitted || call.isExempt || call.request.WaitMs > 0 {
		return false
	}
	if p.isWaiting || call.startedAt < c.resumption.startedAt+staleAge {
		c.joinResumption(p, call, now)
	}
	if len(p.held[call.class]) == 0 && p.hasRoom(call.class, now) && now >= p.getBacklogWait(call) {
		return false
	}
	if call.rank == 0 {
		call.rank = c.rankCall(call, now)
	}
	var replaced *Entry
	if call.request.IsRenewal() && !p.isWaiting {
		replaced = p.addRenewal(call)
	}
	if call.class == classCall {
		if p.lastHeldAt = now; len(p.held[classCall]) == 0 {
			p.firstHeldAt, p.firstStartedAt = now, call.startedAt
		}
		p.firstStartedAt = min(p.firstStartedAt, call.startedAt)
	}
	call.joinQueue(&p.held[call.class], call.rank)
	call.call.Wait(ErrOverloaded)
	c.scheduleRelease(p, now)
	if replaced != nil {
		replaced.call.Fail(ErrReplaced)
	}
	return true
}

// rankCall orders renewals by their deadlines, which for a lease handle is the lease's, and other calls by their starts.
func (c *Control) rankCall(call *Entry, now time.Duration) time.Duration {
	switch {
	case call.request.IsRenewal():
		return min(call.call.GetDeadline(), call.startedAt+api.DefaultTTL)
	case call.startedAt < now:
		return call.startedAt
	default:
		c.lastRank = max(now, c.lastRank+1) // A heap does not keep the order of equal ranks.
		return c.lastRank
	}
}

// addRenewal returns a stale renewal of the same lease, whose rank call takes, or nil.
// So each lease is renewed in turn, and by its newest call.
func (p *node) addRenewal(call *Entry) (replaced *Entry) {
	id := call.getLeaseID()
	if earlier := p.heldRenewals[id]; earlier != nil {
		if !call.Replaces(earlier) {
			return nil
		}
		call.rank, call.waitingSince, replaced = min(call.rank, earlier.rank), earlier.waitingSince, earlier
	}
	if p.heldRenewals == nil {
		p.heldRenewals = map[leaseID]*Entry{}
	}
	p.heldRenewals[id] = call
	return replaced
}

// Replaces reports whether the renewal e makes earlier needless, which is a call that waits for an overloaded owner.
func (e *Entry) Replaces(earlier *Entry) bool {
	if earlier.request.Operation == api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE {
		return false // All leases of a namespace have one leaseID, and a failed keep-alive ends its whole stream.
	}
	return e.startedAt-earlier.startedAt >= staleAge && earlier.request.IsRenewal() && e.getLeaseID() == earlier.getLeaseID() &&
		bytes.Equal(earlier.request.Key, e.request.Key) && (e.request.HasValue || !earlier.request.HasValue) &&
		!earlier.call.MayHaveUnknownOutcome()
}

func (e *Entry) joinQueue(queue *scheduler.Heap[*Entry], rank time.Duration) {
	e.LeaveQueue()
	e.item.Value, e.queue = e, queue
	queue.Set(&e.item, rank)
}

// LeaveQueue removes the call from the queue in which Hold has put it, if there is one.
func (e *Entry) LeaveQueue() {
	if !e.item.IsSet() {
		return
	}
	e.queue.Remove(&e.item)
	if e.request.IsRenewal() && e.owner.heldRenewals[e.getLeaseID()] == e {
		delete(e.owner.heldRenewals, e.getLeaseID())
	}
}

func (p *node) hasRoom(class api.RequestClass, now time.Duration) bool {
	return !p.isWaiting && !p.windows[class].isFull() && (class == classRenewal || p.congestedTarget == nil && !p.pause.isActive(now))
}

func (p *node) hasHeldCalls() bool {
	return len(p.held[classRenewal])+len(p.held[classCall])+len(p.held[classBackground])+len(p.late) > 0
}

// scheduleRelease sets the timer for the waits that no response ends.
func (c *Control) scheduleRelease(p *node, now time.Duration) {
	switch {
	case !p.hasHeldCalls() || p.releaseTimer.IsSet():
	case p.pause.isActive(now):
		c.scheduler.SetTimer(&p.releaseTimer, p.pause.endsAt)
	case p.congestedTarget != nil:
		c.scheduler.SetTimer(&p.releaseTimer, now+congestionPollInterval)
	case len(p.held[classBackground]) > 0:
		if endsAt := p.getBacklogWait(p.held[classBackground][0].Item.Value); now < endsAt {
			c.scheduler.SetTimer(&p.releaseTimer, endsAt)
		}
	}
}

// releaseHeldCalls dispatches the calls for which the windows of p have room.
func (c *Control) releaseHeldCalls(p *node) {
	now := c.scheduler.Now()
	c.scheduler.StopTimer(&p.releaseTimer)
	c.checkCongestion(p)
	for class := range api.RequestClass(api.RequestClassCount) {
		w, held := &p.windows[class], &p.held[class]
		for len(*held) > 0 {
			call := (*held)[0].Item.Value
			if class == classCall && !call.isWrite && p.isStale(call, now) {
				p.moveToBackground(call)
				continue
			}
			if !p.hasRoom(class, now) || now < p.getBacklogWait(call) {
				break
			}
			if class != classRenewal && (w.size != 0 || w.backlogSize != 0) && call.isTooLate(w, now) {
				call.joinQueue(&p.late, -call.call.GetDeadline())
				continue
			}
			call.admit()
		}
	}
	for len(p.late) > 0 && p.maySendLate(p.late[0].Item.Value, now) {
		p.late[0].Item.Value.admit()
	}
	if len(p.held[classBackground])+len(p.late) == 0 {
		p.windows[classBackground].backlogSize = 0
	}
	c.scheduleRelease(p, now)
}

// maySendLate reports whether call may leave p.late. In an idle class, only a further answer can show a lower latency.
func (p *node) maySendLate(call *Entry, now time.Duration) bool {
	w := &p.windows[call.class]
	return p.windows[classCall].size == 0 && p.hasRoom(call.class, now) &&
		(!call.isTooLate(w, now) || w.activeCount == 0 && !call.isWrite)
}

func (e *Entry) admit() {
	e.isAdmitted = true
	e.call.Dispatch()
}

// isStale keeps the reads in order until one has been held for a third of its time. A batch or a fixed number of callers
// rarely waits that long. While further calls arrive, and over a third of them get their turn, it takes three quarters:
// newer calls would displace older ones that the owner could have served too.
func (p *node) isStale(read *Entry, now time.Duration) bool {
	age, timeout := now-read.startedAt, read.call.GetDeadline()-read.startedAt
	if age < staleAge || p.prefersNewReads {
		return age >= staleAge
	}
	if isAdvancing := 3*(read.startedAt-p.firstStartedAt) > now-p.firstHeldAt-staleAge; isAdvancing && now-p.lastHeldAt < staleAge {
		return age >= timeout/4*3
	}
	return age >= timeout/3
}

// isTooLate reports whether the held call is in the second half of its time, and an answer would not come in the rest.
// That needs a current latency in w, whose last may be the age of a lost attempt. A write that is in doubt can only gain.
func (e *Entry) isTooLate(w *window, now time.Duration) bool {
	isLatencyCurrent := w.activeCount > 0 || now-w.answeredAt < minTimeout
	return isLatencyCurrent && e.call.GetDeadline()-now < min(2*w.latency, now-e.startedAt) && !e.call.MayHaveUnknownOutcome()
}

// moveToBackground lets newer calls pass a read, here and at the owner. They are then prompt as soon as an overload
// ends, while its backlog takes the time that is left.
func (p *node) moveToBackground(call *Entry) {
	call.class, p.prefersNewReads = classBackground, true
	call.joinQueue(&p.held[classBackground], call.rank)
	if w := &p.windows[classBackground]; w.size == 0 && w.inFlightCount == 0 {
		w.size = p.windows[classCall].size // The owner has not sent this class's window yet.
	}
}
