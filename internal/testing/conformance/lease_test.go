package conformance

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/history"
)

// lease is the handle of a lease or a session. One goroutine uses it at a time.
type lease struct {
	// Hold ends at the latest deadline that the client has reported, or when the suite ends the lease.
	history.Hold
	caller *caller
	handle string
	ttl    time.Duration
}

// tryAcquire completes and sends request, whose default Op is acquire. The lease is nil after an error.
func (c *caller) tryAcquire(ttl time.Duration, request command) (*lease, reply) {
	r := c.run
	request.Op, request.Holder = cmp.Or(request.Op, "acquire"), cmp.Or(request.Holder, c.name)
	request.Handle, request.TTLMs = r.newName("lease"), ttl.Milliseconds()
	answer := c.call(request)
	if answer.Error != "" {
		return nil, answer
	}
	r.require(answer.Token != 0, "%s: the reply has no token", formatMessage(request))
	hold := history.Hold{Key: request.Key, Token: answer.Token, PermitCount: request.Permits, Start: r.readClock()}
	if request.IsShared {
		hold.PermitCount = api.SharedPermitCount
	}
	l := &lease{Hold: hold, caller: c, handle: request.Handle, ttl: ttl}
	l.checkValidity()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.leases = append(r.leases, l)
	return l, answer
}

func (c *caller) acquire(ttl time.Duration, request command) *lease {
	l, answer := c.tryAcquire(ttl, request)
	c.run.require(l != nil, "%s: reply %s, expected a lease", formatMessage(request), formatMessage(answer))
	return l
}

func (c *caller) requireHeldByOthers(request command) {
	_, answer := c.tryAcquire(api.DefaultTTL, request)
	c.run.require(answer.Error == errorLeaseHeld, "%s: reply %s, expected %s", formatMessage(request), formatMessage(answer), errorLeaseHeld)
}

// checkValidity extends the hold. The client reads its clock after calledAt, so End does not exceed its deadline.
func (l *lease) checkValidity() reply {
	calledAt := l.caller.run.readClock()
	answer := l.caller.call(command{Op: "check", Handle: l.handle})
	if answer.Error == "" {
		l.End = max(l.End, calledAt+time.Duration(answer.RemainingMs)*time.Millisecond)
	}
	return answer
}

func (l *lease) requireValid() {
	answer := l.checkValidity()
	l.caller.run.require(answer.Error == "" && !l.hasEndEvent(), "the live holder has lost %q: %s, events %s",
		l.Key, formatMessage(answer), formatMessage(l.caller.run.adapter.listEvents(l.handle, "end")))
}

func (l *lease) requireEnded() {
	answer := l.checkValidity()
	l.caller.run.require(answer.Error != "", "the handle of %q is valid for %d ms, expected that it has ended", l.Key, answer.RemainingMs)
}

func (l *lease) hasEndEvent() bool { return len(l.caller.run.adapter.listEvents(l.handle, "end")) > 0 }

func (l *lease) waitForEnd() {
	l.caller.run.waitUntil("the end event of "+l.Key, l.hasEndEvent)
	l.requireEnded()
}

// endHold precedes a call that frees the lease before its deadline.
func (l *lease) endHold() { l.End = min(l.End, l.caller.run.readClock()) }

func (l *lease) release() {
	l.endHold()
	l.caller.requireSuccess(command{Op: "release", Handle: l.handle})
}

// waitForRenewals requires that each of leases stays valid until a renewal that starts from now on has succeeded.
func (r *run) waitForRenewals(leases ...*lease) {
	const checkInterval = 100 * time.Millisecond
	start := r.readClock()
	for pending := slices.Clone(leases); len(pending) > 0; r.sleep(checkInterval) {
		pending = slices.DeleteFunc(pending, func(l *lease) bool {
			l.requireValid()
			return l.End > start+l.ttl
		})
	}
	for _, l := range leases {
		token := r.readRecord(l.Key).Token
		r.require(token == l.Token, "the cluster has token %d for %q, expected the live holder's %d", token, l.Key, l.Token)
	}
}
