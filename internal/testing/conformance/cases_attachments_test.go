package conformance

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// No TTL frees an attached lease. Soon after the last fault, each one must have a handle or be free, and its session must last.

// runLostAttachment loses the answers to acquisitions in a session, for longer than the owners keep their outcomes.
func runLostAttachment(r *run) {
	const outage = api.OutcomeRetention + api.MaxSeenVersionAge + 3*time.Second
	c := r.connect()
	session := c.acquire(longTTL, command{Op: "open_session", Key: "session"})
	permit := c.acquire(longTTL, command{Key: "semaphore", Permits: 3, Session: session.handle})
	c.intercept(&interceptor{onResponse: discardResponse, onRequest: func(a attempt) *api.Response {
		if a.Operation == api.Operation_OPERATION_RESOLVE || a.IsRetry && a.arrivedAt > a.firstArrivedAt+time.Second {
			return discardRequest(a)
		}
		return nil
	}}, api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_LOCK_ENQUEUE, api.Operation_OPERATION_RESOLVE)
	var granted *lease
	waitForGrant := r.startTask(func() {
		granted = c.acquire(shortTTL, command{Key: "lock", Waits: true, Session: session.handle, TimeoutMs: (outage + callTimeout).Milliseconds()})
	})
	requests := []command{{Key: "lease"}, {Key: permit.Key, Permits: 3}}
	r.runConcurrently(len(requests), func(index int) {
		requests[index].Session, requests[index].TimeoutMs = session.handle, 3*shortTimeoutMs
		abandoned, _ := c.tryAcquire(shortTTL, requests[index])
		r.require(abandoned == nil, "an acquisition has succeeded without a response")
	})
	countPermits := func() uint32 { return r.readRecord(permit.Key).Sharing.HolderCount }
	r.waitUntil("the three grants", func() bool {
		return r.readRecord("lock").Token != 0 && r.readRecord("lease").Token != 0 && countPermits() == 2
	})
	r.sleep(outage)
	c.removeFilter()

	r.waitUntilAbsent("lease")
	r.waitUntil("the release of the abandoned permit", func() bool { return countPermits() == 1 })
	waitForGrant()
	session.requireValid()
	permit.release()
	granted.release()
}

// runFailedRelease ends attached handles by requests that do not free their leases.
func runFailedRelease(r *run) {
	c := r.connect()
	session := c.acquire(longTTL, command{Op: "open_session", Key: "session"})
	acquire := func(key string, ttl time.Duration) *lease {
		attached := c.acquire(ttl, command{Key: key, Session: session.handle})
		attached.endHold()
		return attached
	}
	newRelease := func(l *lease, conditions ...command) command {
		conditions = append(conditions, command{Key: l.Key, Token: l.Token})
		return command{Op: "transaction", Conditions: conditions, Operations: []command{{Op: "delete", Key: l.Key}}}
	}

	// The caller can repeat its transaction within the lease's TTL.
	repeated := acquire("repeated", longTTL)
	c.requireError(errorConditionFailed, newRelease(repeated, command{Key: repeated.Key, IfAbsent: true}))
	rejected := acquire("rejected", shortTTL/3)
	c.requireError(errorConditionFailed, newRelease(rejected, command{Key: rejected.Key, IfAbsent: true}))

	committed, deleted, released := acquire("committed", shortTTL/3), acquire("deleted", shortTTL/3), acquire("released", shortTTL/3)
	c.intercept(&interceptor{onRequest: discardRequest},
		api.Operation_OPERATION_TRANSACTION, api.Operation_OPERATION_DELETE, api.Operation_OPERATION_LEASE_RELEASE)
	requests := []command{newRelease(committed), {Op: "delete", Key: deleted.Key, Token: deleted.Token}, {Op: "release", Handle: released.handle}}
	r.runConcurrently(len(requests), func(index int) {
		requests[index].TimeoutMs = shortTimeoutMs
		r.require(c.call(requests[index]).Error != "", "%s has succeeded without a response", formatMessage(requests[index]))
	})
	r.sleep(shortTTL / 2)
	c.removeFilter()

	for _, attached := range []*lease{rejected, committed, deleted, released} {
		attached.requireEnded()
		r.waitUntilAbsent(attached.Key)
	}
	c.requireSuccess(newRelease(repeated))
	session.requireValid()
}
