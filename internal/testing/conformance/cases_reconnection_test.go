package conformance

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/faulttest/faultnet"
)

// renewedTTL leaves a lease several seconds after a resend by its deadline.
const renewedTTL = 16 * time.Second

// runLostRenewal checks that a renewal depends on nothing but its own attempts. Each part has its own client.
func runLostRenewal(r *run) {
	parts := []func(*run){requireResendByDeadline, requireSuccessOfAnyAttempt, requireRenewalDuringResolution}
	r.runConcurrently(len(parts), func(index int) { parts[index](r) })
}

// requireResendByDeadline discards a renewal, while the node reports a delay that outlasts the lease.
func requireResendByDeadline(r *run) {
	c := r.connect()
	renewals := &interceptor{operations: []api.Operation{api.Operation_OPERATION_LEASE_RENEW}}
	renewals.onRequest = func(a attempt) *api.Response {
		if len(renewals.attempts) == 1 {
			return discardRequest(a)
		}
		return nil
	}
	r.network.SetFilter(c.linkName, faultnet.Filter{
		OnRequest: func(request *api.Request) *api.Response {
			if request.Operation == api.Operation_OPERATION_PING {
				return &api.Response{CallId: request.CallId, Status: api.Status_STATUS_OK, RequestDelayMs: uint32(longTTL.Milliseconds())}
			}
			return renewals.handleRequest(request, r.readClock())
		},
	})
	r.waitForExtension(c.acquire(renewedTTL, command{Key: r.newName("lock")}))
}

// requireSuccessOfAnyAttempt answers each attempt of a renewal only after the next, and the first never.
func requireSuccessOfAnyAttempt(r *run) {
	c := r.connect()
	held, renewals := c.acquire(renewedTTL, command{Key: r.newName("lock")}), &interceptor{}
	renewals.onResponse = func(answered attempt, response *api.Response) bool {
		index := slices.IndexFunc(renewals.attempts, func(a attempt) bool { return a.Request == answered.Request })
		response.CallId = renewals.attempts[max(index-1, 0)].CallId
		return index >= 2
	}
	c.intercept(renewals, api.Operation_OPERATION_LEASE_RENEW)
	r.waitForExtension(held)
}

// requireRenewalDuringResolution leaves a put of the lease's key unresolved.
func requireRenewalDuringResolution(r *run) {
	c := r.connect()
	held := c.acquire(renewedTTL, command{Key: r.newName("lock")})
	puts := c.intercept(&interceptor{onRequest: discardRequest}, api.Operation_OPERATION_PUT, api.Operation_OPERATION_RESOLVE)
	c.call(command{Op: "put", Key: held.Key, Token: held.Token, TimeoutMs: 2 * shortTimeoutMs})
	r.waitForAttempt(puts)
	r.waitForRenewals(held)
}

// waitForExtension requires that held stays valid until it has a later deadline than its acquisition could give it.
func (r *run) waitForExtension(held *lease) {
	for held.End <= held.Start+held.ttl {
		held.requireValid()
		r.sleep(5 * pollInterval)
	}
}

// runIsolation hides all responses from a worker, and counts its requests. Afterwards it answers no probe and no request for routes.
func runIsolation(r *run) {
	const (
		leaseCount, readCount = 15, 20
		// The outage outlasts a seen version, and leaves each lease 13 s.
		outageDuration, ttl = 8 * time.Second, 28 * time.Second
		// A query is a ping, a probe or a request for routes. The bucket has 16 tokens, and gains 4 a second.
		// Each node's first ping is free, and each kind of query keeps a share of the rate.
		maxQueryBurst, maxQueriesPerSecond = 24, 6
		maxAttemptsPerLease                = 4
	)
	c := r.connect()
	leases := make([]*lease, leaseCount)
	r.runConcurrently(leaseCount, func(index int) { leases[index] = c.acquire(ttl, command{Key: fmt.Sprint("worker/", index)}) })

	startedAt, responseLink := r.readClock(), faultnet.Link{From: faultnet.Everyone, To: c.linkName}
	r.network.SetFault(faultnet.Fault{IsCut: true}, responseLink)
	requests := c.intercept(&interceptor{},
		api.Operation_OPERATION_LEASE_RENEW, api.Operation_OPERATION_PING, api.Operation_OPERATION_ROUTES, api.Operation_OPERATION_PROBE)
	waitForReads := r.startTask(func() {
		r.runConcurrently(readCount, func(index int) {
			c.requireSuccess(command{Op: "get", Key: leases[index%leaseCount].Key, TimeoutMs: longTTL.Milliseconds()})
		})
	})
	r.sleep(outageDuration)
	attempts, elapsed := requests.listAttempts(), r.readClock()-startedAt
	laterRequests := c.intercept(&interceptor{onRequest: func(a attempt) *api.Response {
		if a.Operation == api.Operation_OPERATION_GET {
			return nil
		}
		return discardRequest(a)
	}}, api.Operation_OPERATION_GET, api.Operation_OPERATION_ROUTES, api.Operation_OPERATION_PROBE)
	r.network.SetFault(faultnet.Fault{}, responseLink)

	requestCount := len(attempts)
	queryCount := len(slices.DeleteFunc(attempts, func(a attempt) bool { return a.Operation == api.Operation_OPERATION_LEASE_RENEW }))
	maxQueryCount := maxQueryBurst + int(maxQueriesPerSecond*elapsed.Seconds())
	r.require(queryCount <= maxQueryCount, "%d queries in an isolation of %v, expected at most %d", queryCount, elapsed, maxQueryCount)
	r.require(requestCount-queryCount <= maxAttemptsPerLease*leaseCount,
		"%d renewals of %d leases in an isolation, expected at most %d for each", requestCount-queryCount, leaseCount, maxAttemptsPerLease)
	r.runConcurrently(leaseCount, func(index int) {
		for held := leases[index]; held.End <= startedAt+ttl; r.sleep(5 * pollInterval) {
			held.requireValid()
		}
	})
	waitForReads()
	r.require(slices.ContainsFunc(laterRequests.listAttempts(), func(a attempt) bool { return a.RequestedClass == api.RequestClass_REQUEST_CLASS_BACKGROUND }),
		"none of %d reads from the start of an isolation has had the requested_class BACKGROUND after it", readCount)
}

// runRetryBudget rejects every attempt of many concurrent reads.
func runRetryBudget(r *run) {
	const (
		callCount, callTimeoutMs = 100, 1500
		// The bucket has 40 tokens, and gains 5 a second.
		maxRetryBurst, maxRetriesPerSecond = 50, 10
	)
	c := r.connect()
	c.requireError(errorNotFound, command{Op: "get", Key: "{0}/first"})
	startedAt, reads := r.readClock(), c.intercept(&interceptor{onRequest: rejectAsOverloaded}, api.Operation_OPERATION_GET)
	r.runConcurrently(callCount, func(index int) {
		c.requireError(errorFailed, command{Op: "get", Key: fmt.Sprint("{0}/", index), TimeoutMs: callTimeoutMs})
	})
	retryCount, elapsed := len(reads.listAttempts())-callCount, r.readClock()-startedAt
	maxRetryCount := maxRetryBurst + int(maxRetriesPerSecond*elapsed.Seconds())
	r.require(retryCount <= maxRetryCount, "%d retries of %d rejected reads in %v, expected at most %d", retryCount, callCount, elapsed, maxRetryCount)
}
