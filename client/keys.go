package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
)

// Get returns the record of key, which can be a lease, or ErrNotFound. The read is linearizable.
func (c *Client) Get(ctx context.Context, key string) (Result, error) {
	return c.Execute(ctx, OpGet(key))
}

// BatchGet is Batch with OpGet for each of keys. The reads are not one snapshot; a transaction's are.
func (c *Client) BatchGet(ctx context.Context, keys ...string) []BatchResult {
	operations := make([]Operation, len(keys))
	for index, key := range keys {
		operations[index] = OpGet(key)
	}
	return c.Batch(ctx, operations...)
}

// Put sets the value of key. It fails with ErrLeaseHeld if key is a lease, unless WithToken names it.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...Option) (Result, error) {
	return c.Execute(ctx, OpPut(key, value, options...))
}

// Delete removes key, or returns ErrNotFound. It fails with ErrLeaseHeld if key is a lease, unless WithToken names it.
func (c *Client) Delete(ctx context.Context, key string, options ...Option) (Result, error) {
	return c.Execute(ctx, OpDelete(key, options...))
}

// Resolve settles the write of an UnknownError. It returns what the write would have returned, or ErrNeverApplied.
// It returns ErrUnknown again if there is no answer, if more than api.OutcomeRetention has passed, or if the Client's
// certificate has another name than the writer's, whose outcomes it cannot see.
// It restarts no TTL: that of an acquisition or renewal counts from before the original call, and is 0 as for RenewLease.
func (c *Client) Resolve(ctx context.Context, write WriteID) (Result, error) {
	if write.Sequence == 0 {
		return Result{}, &UnknownError{Cause: fmt.Errorf("%w: the WriteID is zero, so only a repetition of the call can tell its outcome", ErrInvalid)}
	}
	response, err := c.Do(ctx, write.NewResolveRequest())
	if name := c.identity.getName(); name != write.Identity && errors.Is(err, ErrNeverApplied) {
		cause := fmt.Errorf("the write of identity %q cannot be resolved by identity %q", write.Identity, name)
		return Result{}, &UnknownError{Write: write, Cause: cause}
	}
	if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
		unknown.Write = write
	}
	result := newResult(write.Key, response, "")
	if err == nil && write.Token != 0 {
		result, err = c.addLeaseState(ctx, write, result)
	}
	result.omitAttachedTTL()
	return result, err
}

// addLeaseState completes the result of a write that has presented a token, as the owner does for its retry.
func (c *Client) addLeaseState(ctx context.Context, write WriteID, result Result) (Result, error) {
	read := func(token uint64) (*api.Response, error) {
		return c.Do(ctx, &api.Request{
			Operation: api.Operation_OPERATION_GET, ClusterId: write.ClusterID, Key: []byte(write.Key), Token: token, KeysOnly: true,
		})
	}
	lease, err := read(0) // An owner of release 0.4.0 rejects a token.
	if err == nil && lease.HolderCount != 0 {
		lease, err = read(write.Token)
	}
	if err != nil && !errors.Is(err, ErrNotFound) {
		return Result{}, &UnknownError{Write: write, Cause: err}
	}
	if result.Token = write.Token; lease.Token == write.Token {
		version, epoch := result.Version, result.Epoch
		result = newResult(write.Key, lease, "")
		result.Version, result.Epoch = version, epoch
	}
	return result, nil
}

// AcquireLease creates a lease on key and returns its fencing token, or fails with ErrLeaseHeld.
// A ttl of 0 means api.DefaultTTL. The caller renews the lease; TryLock returns a handle that does so by itself.
func (c *Client) AcquireLease(ctx context.Context, key, holder string, ttl time.Duration, value []byte, options ...Option) (Result, error) {
	return c.Execute(ctx, OpAcquire(key, holder, ttl, value, options...))
}

// RenewLease restarts the TTL of the lease with token, or fails with ErrLeaseLost. It replaces the value unless value
// is nil. The caller may rely on the lease for GetLeaseValidity(Result.TTL), counted from before the call.
// Result.TTL is 0 if a retry has found that the lease ended after the write. It is also 0, and Result.Session is set, for
// an attached lease, which is valid only while its session is. The same holds for AcquireLease.
func (c *Client) RenewLease(ctx context.Context, key string, token uint64, value []byte, options ...Option) (Result, error) {
	return c.Execute(ctx, OpRenew(key, token, value, options...))
}

// Renewal holds the arguments of one RenewLease.
type Renewal struct {
	Key   string
	Token uint64
	Value []byte
}

// BatchRenew is Batch with OpRenew for each of renewals.
func (c *Client) BatchRenew(ctx context.Context, renewals ...Renewal) []BatchResult {
	operations := make([]Operation, len(renewals))
	for index, renewal := range renewals {
		operations[index] = OpRenew(renewal.Key, renewal.Token, renewal.Value)
	}
	return c.Batch(ctx, operations...)
}

// ReleaseLease ends the lease with token, or fails with ErrLeaseLost.
func (c *Client) ReleaseLease(ctx context.Context, key string, token uint64, options ...Option) (Result, error) {
	return c.Execute(ctx, OpRelease(key, token, options...))
}

// RevokeLease ends the lease on key without its token. It needs the administrator role. The token stops working at
// once. The key is free when the lease would have expired, or earlier if its holder releases it or with Immediately.
func (c *Client) RevokeLease(ctx context.Context, key string, options ...Option) (Result, error) {
	return c.Execute(ctx, OpRevoke(key, options...))
}
