package conformance

import (
	"cmp"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
)

// runOverload answers in place of an overloaded owner.
func runOverload(r *run) {
	const (
		key                              = recordedPrefix + "key"
		overloadDuration, maxRejectCount = 1500 * time.Millisecond, 30
		pause                            = 600 * time.Millisecond
	)
	c := r.connect()
	// No attempt is in doubt, so the client may change the request ID.
	var overloadEnd time.Duration
	puts := c.intercept(&interceptor{onRequest: func(a attempt) *api.Response {
		if overloadEnd = cmp.Or(overloadEnd, a.arrivedAt+overloadDuration); a.arrivedAt < overloadEnd {
			return rejectAsOverloaded(a)
		}
		return nil
	}}, api.Operation_OPERATION_PUT)
	c.requireSuccess(command{Op: "put", Key: key, Value: "after rejections"})
	attempts := puts.listAttempts()
	r.require(len(attempts) <= maxRejectCount, "%d attempts in %v, expected a backoff to at most %d", len(attempts), overloadDuration, maxRejectCount)

	// Over UDP a rejection can be lost, so one obeyed pause suffices.
	const pauseCount = 2
	requirePause := func(operation api.Operation, waitForSuccess func()) {
		attemptCount := 0
		rejector := c.intercept(&interceptor{onRequest: func(a attempt) *api.Response {
			if attemptCount++; attemptCount > pauseCount {
				return nil
			}
			return &api.Response{CallId: a.CallId, Status: api.Status_STATUS_OVERLOADED, RetryAfterMs: uint32(pause.Milliseconds())}
		}}, operation)
		waitForSuccess()
		attempts := rejector.listAttempts()
		delay := attempts[len(attempts)-1].arrivedAt - attempts[0].arrivedAt
		r.require(delay >= pause, "%v: %d retries took %v after a retry_after_ms of %v", operation, pauseCount, delay, pause)
	}
	requirePause(api.Operation_OPERATION_PUT, func() { c.requireSuccess(command{Op: "put", Key: key, Value: "after pauses"}) })
	c.requireValue(key, "after pauses")
	requirePause(api.Operation_OPERATION_LEASE_RENEW, func() { r.waitForRenewals(c.acquire(keptTTL, command{Key: "lock"})) })
}

// runWindow gives calls a small window and a long round trip, so that their backlog would outlast a lease.
func runWindow(r *run) {
	const (
		window, backlogCount = 4, 600
		roundTrip            = 100 * time.Millisecond
	)
	c := r.connect()
	held := c.acquire(shortTTL, command{Key: "{0}/lock"})
	getAbsentKey := func(index int) {
		c.requireError(errorNotFound, command{Op: "get", Key: fmt.Sprint("{0}/", index), TimeoutMs: longTTL.Milliseconds()})
	}
	reads := &interceptor{operations: []api.Operation{api.Operation_OPERATION_GET}}
	r.network.SetFilter(c.linkName, faultnet.Filter{
		OnRequest: func(request *api.Request) *api.Response { return reads.handleRequest(request, r.readClock()) },
		OnResponse: func(response *api.Response) bool {
			isPingAnswer := response.CallId != 0 && response.Epoch == 0 && response.ClusterId == 0
			if response.Status == api.Status_STATUS_NOT_FOUND {
				response.Window = window
			} else if isPingAnswer {
				response.Windows = []uint32{0, window, window}
			}
			return true
		},
	})
	c.setResponseDelay(roundTrip)
	getAbsentKey(-1)
	earlierCount := len(reads.listAttempts())
	waitForBacklog := r.startTask(func() { r.runConcurrently(backlogCount, getAbsentKey) })
	r.waitUntil("the backlog's second round trip", func() bool { return len(reads.listAttempts()) > earlierCount+2*window })
	r.waitForRenewals(held)
	// No response can have reached the client within roundTrip of the first request.
	attempts := reads.listAttempts()[earlierCount:]
	interval := attempts[window].arrivedAt - attempts[0].arrivedAt
	r.require(interval >= roundTrip/2, "%d reads arrived within %v, expected at most the window of %d in a round trip of %v", window+1, interval, window, roundTrip)
	c.removeFilter()
	c.setResponseDelay(0)
	waitForBacklog()
}
