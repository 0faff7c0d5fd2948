package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// haproxy keeps its connection to the node open after the caller has closed its own, until a write to that caller fails.
// The grant of such a waiter lasts for api.GrantTimeout, so callers that retry add waiters faster than those leave. After
// an expiry on its key, an HTTP Lock therefore tests its connection before it sends the token.
// See journal/bugs/haproxy-keeps-abandoned-waiters.md.

const (
	// minAbandonedWait is the shortest wait after which a caller is expected to give up.
	minAbandonedWait = 100 * time.Millisecond
	// maxExpiryAge is the time for which an expiry in the history of a key makes its waiters test their connections.
	// A failed test must not extend it: the tests' own delay makes callers give up.
	maxExpiryAge = 5 * time.Second
	// A test writes connectionTestCount spaces, and waits for connectionTestDelay after each. The first causes the caller's
	// reset, after haproxy has delayed it by 200 ms, and a proxy may notice that only at a later one.
	connectionTestCount = 3
	connectionTestDelay = 110 * time.Millisecond
)

var errAbandonedWaiter = fmt.Errorf("%w: the caller has closed its connection, and its grant is released", client.ErrUnknown)

// expiryChecks holds the sum of a key's hash and of the Unix second in which its history had no recent expiry. It limits
// a busy lock to one such read a second.
type expiryChecks [256]atomic.Uint64

// checkCallerAfterGrant releases the lease with token, which the LOCK_ENQUEUE request has got after wait, if its caller has gone.
// A repetition of an idempotency key may have got the same lease, so that one stays.
func (s *service) checkCallerAfterGrant(ctx context.Context, request *api.Request, token uint64, wait time.Duration) error {
	call := getSender(ctx).waitingCall
	if call == nil || !call.request.ProtoAtLeast(1, 1) || wait < minAbandonedWait || len(request.IdempotencyKey) > 0 ||
		!s.hasRecentExpiry(ctx, request.Key) || call.isCallerConnected() {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), withdrawalTimeout)
	defer cancel()
	s.releaseGrant(ctx, request, token)
	return errAbandonedWaiter
}

// releaseGrant frees the unrenewed grant with token. If that fails, the grant expires.
func (s *service) releaseGrant(ctx context.Context, request *api.Request, token uint64) {
	_, _ = s.backend.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_LEASE_RELEASE, Key: request.Key, Token: token, Scope: request.Scope})
}

func (s *service) hasRecentExpiry(ctx context.Context, key []byte) bool {
	hash, now := xxh3.Hash(key), time.Now()
	lastCheck, check := &s.expiryChecks[hash%uint64(len(s.expiryChecks))], hash+uint64(now.Unix())
	if lastCheck.Load() == check {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, grantCheckTimeout)
	defer cancel()
	history, _ := s.readLeaseHistory(ctx, key) // Without it, the grant stands.
	hasExpiry := slices.ContainsFunc(history.Leases, func(lease client.LeaseInfo) bool {
		return lease.State == client.LeaseExpired && now.Sub(lease.EndedAt) < maxExpiryAge
	})
	if !hasExpiry {
		lastCheck.Store(check)
	}
	return hasExpiry
}

// isCallerConnected sends the status 200, and reports whether the connection outlasts the test.
// It needs a chunked response, and so HTTP/1.1: one that ends with its connection would look complete behind a proxy after a crash.
func (c *httpCall) isCallerConnected() bool {
	if c.heartbeats == nil {
		c.startUnaryHeartbeats()
	}
	ctx := c.request.Context()
	for range connectionTestCount {
		c.heartbeats.sendHeartbeat()
		select {
		case <-ctx.Done():
			return errors.Is(ctx.Err(), context.DeadlineExceeded)
		case <-time.After(connectionTestDelay):
		}
	}
	return true
}
