package conformance

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const (
	// shortTTL is for the cases that wait for a renewal or an expiry.
	shortTTL = 3 * time.Second
	// longTTL exceeds callTimeout, so that no expiry satisfies a wait.
	longTTL = time.Minute
	// shortTimeoutMs is the timeout of a call that is to fail.
	shortTimeoutMs = 700
)

// startWaiting returns once the owner has queued the client for the lock on request.Key.
func (c *caller) startWaiting(ttl time.Duration, request command) (waitForGrant func() *lease) {
	var granted *lease
	request.Waits = true
	polls := c.intercept(&interceptor{}, api.Operation_OPERATION_LOCK_WAIT)
	waitForEnd := c.run.startTask(func() { granted = c.acquire(ttl, request) })
	c.run.waitForAttempt(polls)
	return func() *lease {
		waitForEnd()
		return granted
	}
}

func (l *lease) revoke() {
	l.endHold()
	r := l.caller.run
	_, err := r.reference.RevokeLease(r.ctx, l.Key, client.Immediately())
	r.requireNoError(err)
}

func runLocks(r *run) {
	const key = "{job}/lock"
	holder, first, second := r.connect(), r.connect(), r.connect()
	held := holder.acquire(shortTTL, command{Key: key, Value: "value"})
	stored := first.requireValue(key, "value")
	r.require(stored.Token == held.Token && stored.Holder == holder.name, "record %+v, expected token %d of %s", stored, held.Token, holder.name)
	first.requireHeldByOthers(command{Key: key})
	first.requireError(errorLeaseHeld, command{Op: "put", Key: key})
	holder.requireSuccess(command{Op: "put", Key: key, Token: held.Token})
	fencedPut := command{Op: "transaction", Conditions: []command{{Key: key, Token: held.Token}}, Operations: []command{{Op: "put", Key: "{job}/output"}}}
	holder.requireSuccess(fencedPut)

	// A cancelled waiter must leave the queue, and the first must keep its position for longer than its TTL.
	cancellations := second.intercept(&interceptor{}, api.Operation_OPERATION_LOCK_CANCEL)
	cancelled, _ := second.tryAcquire(longTTL, command{Key: key, Waits: true, TimeoutMs: shortTimeoutMs})
	r.require(cancelled == nil, "a waiter has been granted the held lock")
	r.waitForAttempt(cancellations)
	waitForFirst, waitForSecond := first.startWaiting(shortTTL, command{Key: key}), second.startWaiting(longTTL, command{Key: key})
	r.sleep(shortTTL + time.Second/2)
	held.requireValid()
	held.release()
	held.requireEnded()
	granted := waitForFirst()
	first.requireError(errorLeaseLost, command{Op: "put", Key: key, Token: held.Token})

	// Only a renewal can show the revocation.
	granted.revoke()
	granted.waitForEnd()
	waitForSecond().release()
	r.require(holder.call(fencedPut).Error != "", "a transaction has succeeded with the token of an ended lease")
}

// runHandoff checks the order of a handle's start and end, and of the requests around them.
func runHandoff(r *run) {
	const key = "lock"
	first, second := r.connect(), r.connect()
	// endLease withholds the requests with operation until the handle has been checked.
	endLease := func(l *lease, request command, operation api.Operation) {
		withheld := l.caller.intercept(&interceptor{onRequest: discardRequest}, operation)
		request.Handle = l.handle
		l.endHold()
		waitForEnd := r.startTask(func() { l.caller.requireSuccess(request) })
		r.waitForAttempt(withheld)
		l.requireEnded()
		l.caller.removeFilter()
		waitForEnd()
	}
	held := first.acquire(longTTL, command{Key: key, Value: "value"})
	waitForGrant := second.startWaiting(longTTL, command{Key: key, Value: "value"})
	renewals := second.intercept(&interceptor{onRequest: discardRequest}, api.Operation_OPERATION_LEASE_RENEW)
	endLease(held, command{Op: "release"}, api.Operation_OPERATION_LEASE_RELEASE)
	r.waitForAttempt(renewals)
	r.sleep(300 * time.Millisecond)
	deliveredAt := r.readClock()
	second.removeFilter()
	granted := waitForGrant()
	r.require(granted.Start > deliveredAt, "the client has reported a grant before its first renewal")

	var claimed *lease
	claims := first.intercept(&interceptor{}, api.Operation_OPERATION_LEASE_CLAIM)
	waitForClaim := r.startTask(func() { claimed = first.acquire(longTTL, command{Op: "claim", Key: key}) })
	r.waitForAttempt(claims)
	endLease(granted, command{Op: "transfer", Holder: first.name}, api.Operation_OPERATION_LEASE_TRANSFER)
	waitForClaim()
	stored := second.requireValue(key, "value")
	r.require(stored.Token == claimed.Token && stored.Holder == first.name, "record %+v, expected token %d of %s", stored, claimed.Token, first.name)
	claimed.release()
}

func runSharedLocks(r *run) {
	first, second := r.connect(), r.connect()
	semaphore := command{Key: "semaphore", Permits: 2}
	permits := []*lease{first.acquire(shortTTL, semaphore), first.acquire(shortTTL, semaphore)}
	second.requireHeldByOthers(semaphore)
	waitForPermit := second.startWaiting(longTTL, semaphore)
	permits[0].release()
	waitForPermit()

	readLock := command{Key: "schema", IsShared: true}
	readers := []*lease{first.acquire(shortTTL, readLock), second.acquire(shortTTL, readLock)}
	second.requireHeldByOthers(command{Key: readLock.Key})
	// The key of a shared lease has no token, which must not end a holder's handle.
	first.requireSuccess(command{Op: "get", Key: readLock.Key})
	waitForWriter := second.startWaiting(longTTL, command{Key: readLock.Key})
	r.sleep(shortTTL / 2)
	permits[1].requireValid()
	for _, reader := range readers {
		reader.requireValid()
		reader.release()
	}
	waitForWriter()
	first.requireHeldByOthers(readLock)
}

func runSessions(r *run) {
	c, other := r.connect(), r.connect()
	openSession := func() (session, attached *lease) {
		session = c.acquire(shortTTL, command{Op: "open_session", Key: r.newName("session")})
		c.requireSuccess(command{Op: "put", Key: "member", Session: session.handle})
		return session, c.acquire(longTTL, command{Key: "job", Session: session.handle})
	}
	requireRemoval := func(attached *lease) {
		attached.requireEnded()
		r.waitUntilAbsent("member")
		r.waitUntilAbsent("job")
	}

	session, attached := openSession()
	r.require(attached.End <= r.readClock()+shortTTL, "the attached lease's deadline exceeds the session's TTL")
	held := other.acquire(longTTL, command{Key: "contended"})
	waitForGrant := c.startWaiting(longTTL, command{Key: held.Key, Session: session.handle})
	held.release()
	granted := waitForGrant()
	r.waitForRenewals(session)
	attached.requireValid()
	granted.requireValid()
	other.requireHeldByOthers(command{Key: attached.Key})
	attached.endHold()
	granted.endHold()
	session.release()
	requireRemoval(attached)
	r.waitUntilAbsent(granted.Key)

	session, attached = openSession()
	attached.endHold()
	session.revoke()
	session.waitForEnd()
	attached.waitForEnd()
	requireRemoval(attached)
}

// runShortTTL delays each answer by over half of a lock's TTL, so that no renewal leaves enough of it for a handle.
func runShortTTL(r *run) {
	const ttl, timeout = 500 * time.Millisecond, time.Minute
	c := r.connect()
	c.requireSuccess(command{Op: "put", Key: "{0}/first"})
	c.setResponseDelay(ttl * 3 / 5)
	startedAt := r.readClock()
	granted, _ := c.tryAcquire(ttl, command{Key: "{0}/lock", Waits: true, TimeoutMs: timeout.Milliseconds()})
	elapsed := r.readClock() - startedAt
	r.require(granted == nil && elapsed < timeout*3/4, "the lock has returned %v after %v, expected a failure before its timeout", granted, elapsed)
	r.waitUntilAbsent("{0}/lock")
}
