package conformance

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// runDeadline discards the early responses of each acquisition and renewal, so that a deadline that is counted from a
// retry or a response comes too late. It then cuts the holder off.
func runDeadline(r *run) {
	const (
		key, ttl    = "lock", 5 * time.Second
		lossPeriod  = 300 * time.Millisecond
		maxEndDelay = time.Second
	)
	c, successor := r.connect(), r.connect()
	// confirmedAt is the time of the first attempt of the latest write whose response has been delivered.
	var confirmedAt atomic.Int64
	c.intercept(&interceptor{onResponse: func(a attempt, _ *api.Response) bool {
		isDelivered := a.arrivedAt > a.firstArrivedAt+lossPeriod
		if isDelivered {
			confirmedAt.Store(max(confirmedAt.Load(), int64(a.firstArrivedAt)))
		}
		return isDelivered
	}}, api.Operation_OPERATION_LEASE_ACQUIRE, api.Operation_OPERATION_LOCK_ENQUEUE, api.Operation_OPERATION_LEASE_RENEW)
	held := c.acquire(ttl, command{Key: key})
	requireSafeDeadline := func() time.Duration {
		maxDeadline := time.Duration(confirmedAt.Load()) + client.GetLeaseValidity(ttl)
		r.require(held.End <= maxDeadline, "the deadline is %v after the first attempt of the last confirmed write plus the TTL, less its margin", held.End-maxDeadline)
		return maxDeadline
	}
	r.waitUntil("a renewal", func() bool {
		held.requireValid()
		requireSafeDeadline()
		return held.End > held.Start+ttl
	})

	waitForGrant := successor.startWaiting(longTTL, command{Key: key})
	r.network.Isolate(c.linkName)
	r.waitUntil("the end of the handle", func() bool { return held.checkValidity().Error != "" })
	held.waitForEnd()
	delay := r.readClock() - requireSafeDeadline()
	r.require(delay <= maxEndDelay, "the end event came %v after the deadline, expected at most %v", delay, maxEndDelay)
	r.network.Heal(c.linkName)
	waitForGrant()
	c.requireSuccess(command{Op: "get", Key: key})
	held.requireEnded()
}

// runPausedClient stops the adapter until its lease has passed on. The first command after the pause races with its timers.
func runPausedClient(r *run) {
	c := r.connect()
	held := c.acquire(shortTTL, command{Key: "lock"})
	r.requireNoError(r.adapter.sendSignal(syscall.SIGSTOP))
	r.waitUntilAbsent(held.Key)
	r.network.Isolate(c.linkName)
	waitForReply := c.startCall(command{Op: "check", Handle: held.handle})
	r.requireNoError(r.adapter.sendSignal(syscall.SIGCONT))
	answer := waitForReply()
	r.require(answer.Error != "", "after its lease has expired, the handle is valid: %s", formatMessage(answer))
	held.waitForEnd()
	r.network.Heal(c.linkName)
	c.acquire(shortTTL, command{Key: held.Key})
}
