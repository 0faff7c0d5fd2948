package client

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// LeaseOptions describes the lease behind a lock. Every field is optional.
type LeaseOptions struct {
	// Holder names the holder to others. It grants nothing but the claim of a transfer. The default is "hostname:pid".
	Holder string
	// TTL is the time for which the lease outlives its last renewal. The default is api.DefaultTTL.
	TTL time.Duration
	// Value is stored with the lease.
	Value []byte
	// Session, if set, keeps the lease alive instead of renewals, and ends it with itself. TTL then only limits a wait
	// of a process that has died.
	Session *Session
	// Shared takes a read lock. Any number of readers hold it together, but none beside a holder without Shared.
	Shared bool
	// Permits, if not 0, makes the key a semaphore with up to that many holders. Holders with different counts
	// exclude each other.
	Permits int
	// WithdrawalTimeout is the time for which a cancelled acquisition waits until it has left the queue or released its
	// grant. The default is 500 ms. It then returns ErrUnknown, and the withdrawal continues until Close. With the default,
	// Close waits for it until 5 s after the cancellation.
	WithdrawalTimeout time.Duration
}

// fill sets the fields of coreOptions that o describes. c is the Client that will hold the lease.
func (o *LeaseOptions) fill(c *Client, coreOptions *clientcore.LeaseOptions) error {
	switch {
	case o.Permits < 0 || o.Permits >= api.SharedPermitCount || o.Permits != 0 && o.Shared:
		return fmt.Errorf("%w: Permits is %d and Shared is %t, expected at most one of a positive count and Shared", ErrInvalid, o.Permits, o.Shared)
	case o.WithdrawalTimeout < 0:
		return fmt.Errorf("%w: WithdrawalTimeout %v is negative", ErrInvalid, o.WithdrawalTimeout)
	case o.Session != nil && o.Session.lease.client != c:
		return fmt.Errorf("%w: session %q belongs to another Client", ErrInvalid, o.Session.Key())
	case o.Session != nil && o.Session.Err() != nil:
		return fmt.Errorf("session %q: %w", o.Session.Key(), o.Session.Err())
	}
	coreOptions.Holder, coreOptions.Value = []byte(cmp.Or(o.Holder, getDefaultHolder())), bytes.Clone(o.Value)
	coreOptions.TTL, coreOptions.WithdrawalTimeout = cmp.Or(o.TTL, api.DefaultTTL), o.WithdrawalTimeout
	if coreOptions.PermitCount |= uint32(o.Permits); o.Shared {
		coreOptions.PermitCount = api.SharedPermitCount
	}
	if o.Session != nil {
		coreOptions.Session = o.Session.lease.core
	}
	return nil
}

var getDefaultHolder = sync.OnceValue(func() string {
	hostname, _ := os.Hostname() // The PID alone is still a usable name.
	return fmt.Sprintf("%s:%d", hostname, os.Getpid())
})

// Lease is a held lease. It renews itself every TTL/4 until it is released or lost.
// Any answer to its Client that shows the loss ends it at once. It is safe for concurrent use.
type Lease struct {
	client *Client
	core   *clientcore.Lease
	key    string
	ctx    context.Context
	cancel context.CancelCauseFunc
	// deadline is that of core, for readers that do not hold the driver's mutex. timer runs at it.
	deadline atomic.Int64
	timer    *time.Timer
}

// GetLeaseValidity returns the time for which a holder may rely on a lease with ttl, counted from the start of its
// last successful acquisition or renewal. It is ttl less a margin for clock drift.
func GetLeaseValidity(ttl time.Duration) time.Duration { return clientcore.GetLeaseValidity(ttl) }

// Lock waits for the lease on key, in first-come order, until ctx ends. ctx does not limit the returned Lease.
func (c *Client) Lock(ctx context.Context, key string, options LeaseOptions) (*Lease, error) {
	lease, _, err := c.acquire(ctx, key, options, clientcore.LeaseOptions{Waits: true})
	return lease, err
}

// WaitForLease waits like Lock, but returns only the fencing token, and renews nothing. The lease is held from the first
// successful RenewLease with that token. After a wait, the lock passes on unless that comes within api.GrantTimeout.
func (c *Client) WaitForLease(ctx context.Context, key string, options LeaseOptions) (token uint64, err error) {
	return c.waitForToken(ctx, key, options, clientcore.LeaseOptions{})
}

// WaitForGrant is WaitForLease for a proxy, which describes the lease by a LOCK_ENQUEUE of the native protocol.
// With an idempotency key, a repetition continues the same wait or returns the same token, and fails with ErrLeaseLost
// once that waiter or lease has ended. If ctx ends, such a waiter stays in the queue, and the error is ErrUnknown.
func (c *Client) WaitForGrant(ctx context.Context, request *api.Request) (token uint64, err error) {
	options := LeaseOptions{
		Holder: string(request.Holder), TTL: time.Duration(request.TtlMs) * time.Millisecond, Value: request.Value,
		WithdrawalTimeout: clientcore.DefaultWithdrawalTimeout, // The proxy's shutdown waits no longer.
	}
	return c.waitForToken(ctx, string(request.Key), options,
		clientcore.LeaseOptions{
			IdempotencyKey: request.IdempotencyKey, Scope: request.Scope, SeenVersion: request.SeenVersion,
			PermitCount: request.PermitCount, SessionKey: request.SessionKey, SessionToken: request.SessionToken, SessionProof: request.SessionProof,
		})
}

func (c *Client) waitForToken(ctx context.Context, key string, options LeaseOptions, coreOptions clientcore.LeaseOptions,
) (uint64, error) {
	coreOptions.Waits, coreOptions.SkipsFirstRenewal = true, true
	lease, token, err := c.acquire(ctx, key, options, coreOptions)
	if lease != nil {
		lease.Detach()
	}
	return token, err
}

// TryLock acquires the lease on key if it is free or has expired, and otherwise fails with ErrLeaseHeld.
// ctx does not limit the returned Lease.
func (c *Client) TryLock(ctx context.Context, key string, options LeaseOptions) (*Lease, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	lease, _, err := c.acquire(ctx, key, options, clientcore.LeaseOptions{})
	return lease, err
}

// acquire completes coreOptions from key and options, and returns the handle, if there is one, and the token.
func (c *Client) acquire(ctx context.Context, key string, options LeaseOptions, coreOptions clientcore.LeaseOptions) (*Lease, uint64, error) {
	getCause := getRequestError
	if coreOptions.Waits {
		getCause = getContextError
	}
	if ctx.Err() != nil {
		return nil, 0, getCause(ctx)
	}
	coreOptions.Key = []byte(key)
	if err := options.fill(c, &coreOptions); err != nil {
		return nil, 0, err
	}
	var lease *Lease
	var result clientcore.Result
	done := make(chan struct{})
	c.lock()
	acquisition := c.core.Acquire(coreOptions, func(core *clientcore.Lease, last clientcore.Result) {
		result = last
		if core != nil {
			lease = c.newLease(key, core)
		}
		close(done)
	})
	c.unlock()
	c.await(ctx, done, getCause, acquisition.Cancel)
	switch result.Response.GetStatus() {
	case api.Status_STATUS_LEASE_HELD:
		if result.Response.Version == 0 {
			return nil, 0, fmt.Errorf("key %q: %w", key, result.Err)
		}
		if count := result.Response.HolderCount; count != 0 {
			return nil, 0, fmt.Errorf("%w: key %q has %d holders", ErrLeaseHeld, key, count)
		}
		return nil, 0, fmt.Errorf("%w: key %q, holder %q", ErrLeaseHeld, key, result.Response.Holder)
	case api.Status_STATUS_CONDITION_FAILED:
		return nil, 0, fmt.Errorf("%w: key %q holds a plain value, not a lease", ErrConditionFailed, key)
	default:
		return lease, result.Response.GetToken(), result.Err
	}
}

// waitForWithdrawals precedes the close, which would leave the waiters of cancelled acquisitions queued.
func (c *Client) waitForWithdrawals() {
	const pollInterval = 5 * time.Millisecond
	for {
		c.lock()
		isWithdrawing := c.core.IsWithdrawing()
		c.unlock()
		if !isWithdrawing {
			return
		}
		time.Sleep(pollInterval)
	}
}

func (c *Client) newLease(key string, core *clientcore.Lease) *Lease {
	lease := &Lease{client: c, core: core, key: key}
	lease.ctx, lease.cancel = context.WithCancelCause(context.Background())
	lease.timer = time.AfterFunc(math.MaxInt64, lease.handleTimer)
	core.OnExtend, core.OnEnd = lease.extendDeadline, lease.handleEnd
	lease.deadline.Store(int64(core.Deadline()))
	c.addLease(lease)
	lease.resetTimer()
	return lease
}

// Key returns the lease's key.
func (l *Lease) Key() string { return l.key }

// Token returns the fencing token, which is higher than that of every earlier holder of the key.
func (l *Lease) Token() uint64 { return l.core.Token() }

// IsShared reports whether the key can have other holders.
func (l *Lease) IsShared() bool { return l.core.IsShared() }

// ClusterID returns the ID of the cluster that has granted the lease.
func (l *Lease) ClusterID() uint64 { return l.core.ClusterID() }

// Context returns a context that is cancelled when the lease ends, before anyone else can acquire it unless an
// administrator revokes it with Immediately, or another client ends it with its token.
// After a suspend of the machine, the cancellation takes up to 40 ms. Its context.Cause is the result of Err.
func (l *Lease) Context() context.Context { return leaseContext{l.ctx, l} }

// Err returns nil if the lease is valid at this moment, by the clock. Otherwise it returns, for ever,
// ErrLeaseUnconfirmed (an outage), ErrLeaseLost, ErrLeaseReleased, ErrWrongCluster or ErrClosed.
func (l *Lease) Err() error {
	l.checkDeadline()
	return context.Cause(l.ctx)
}

// Deadline returns the time at which the lease ends unless a further renewal succeeds, or at which the handle has ended.
// Go's clock stops in a suspend, so call it again instead of keeping the result.
func (l *Lease) Deadline() time.Time {
	return l.client.clock.ConvertToTime(time.Duration(l.deadline.Load()))
}

// SetValue replaces the lease's value, and renews it. It returns Err if the lease has ended.
func (l *Lease) SetValue(ctx context.Context, value []byte) (Result, error) {
	if ctx.Err() != nil {
		return Result{}, getRequestError(ctx)
	}
	if err := l.Err(); err != nil {
		return Result{}, err
	}
	c := l.client
	var result clientcore.Result
	done, timeout := make(chan struct{}), c.getTimeout(ctx)
	c.lock()
	renewal := l.core.SetValue(value, timeout, func(last clientcore.Result) {
		result = last
		close(done)
	})
	c.unlock()
	c.await(ctx, done, getRequestError, func(cause error) { c.core.Cancel(renewal, cause) })
	renewed := newResult(l.key, result.Response, "")
	renewed.omitAttachedTTL()
	return renewed, result.Err
}

// Release cancels Context, and then frees the lease for the next holder. It returns ErrLeaseLost if the lease had
// already ended in the cluster. If ctx ends first, it returns ErrUnknown, and the release continues for up to
// RequestTimeout, ahead of the Client's later operations on the key. A lease whose release fails expires by itself,
// or is released later if it has a Session.
func (l *Lease) Release(ctx context.Context) error { return l.giveUp(ctx, l.core.Release) }

func (l *Lease) giveUp(ctx context.Context, start func(time.Duration, func(clientcore.Result)) *clientcore.Call) error {
	c, done := l.client, make(chan error, 1)
	c.lock()
	release := start(c.requestTimeout, func(result clientcore.Result) { done <- result.Err })
	c.unlock()
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		c.lock()
		c.core.Abandon(release)
		c.unlock()
		return &UnknownError{Cause: getRequestError(ctx)}
	}
}

// Detach stops the renewals and cancels Context with ErrClosed, but does not release the lease.
// Whoever is given Token can go on with RenewLease and ReleaseLease. A lease with a Session still ends with that
// session and not before, whatever its renewals.
func (l *Lease) Detach() {
	l.client.lock()
	defer l.client.unlock()
	l.core.Detach()
}

// Put writes key only if this lease is still held, which the owner checks atomically with the write. Otherwise it
// fails with ErrLeaseLost, and ends the Lease. key and the lease's key must have the same {tag}; for others, see PutFenced.
func (l *Lease) Put(ctx context.Context, key string, value []byte) (Result, error) {
	response, err := l.commit(ctx, NewTransaction().IfToken(l.key, l.Token()).Put(key, value))
	if response.GetStatus() == api.Status_STATUS_CONDITION_FAILED {
		return Result{}, fmt.Errorf("%w: key %q, token %d", ErrLeaseLost, l.key, l.Token())
	}
	return newResult(key, response, ""), err
}

// commit sends transaction to the cluster that has granted the lease.
func (l *Lease) commit(ctx context.Context, transaction *Transaction) (*api.Response, error) {
	request := &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, ClusterId: l.core.ClusterID(), Transaction: &transaction.message}
	l.client.setOrder(request)
	return l.client.Do(ctx, request)
}
