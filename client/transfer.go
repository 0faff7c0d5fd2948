package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// Transfer cancels Context, and then passes the lease to the holder named successor, with its value and a higher token.
// The key is never free in between, so no waiter gets it. The successor must call Claim within the lease's TTL, or
// the lease expires. Errors are as in Release, and end the Lease too, unless it is shared or successor is invalid.
func (l *Lease) Transfer(ctx context.Context, successor string) error {
	if successor == "" || len(successor) > api.MaxHolderBytes || l.core.IsShared() {
		return fmt.Errorf("%w: a transfer needs an exclusive lease, and a successor of 1 to %d bytes", ErrInvalid, api.MaxHolderBytes)
	}
	return l.giveUp(ctx, func(timeout time.Duration, onDone func(clientcore.Result)) *clientcore.Call {
		return l.core.Transfer([]byte(successor), timeout, onDone)
	})
}

// TryClaim takes the lease that a Transfer has passed to options.Holder. It fails with ErrLeaseHeld if the key has
// another holder or has been claimed, and with ErrNotFound if it is free. The lease keeps its value.
func (c *Client) TryClaim(ctx context.Context, key string, options LeaseOptions) (*Lease, error) {
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	lease, _, err := c.acquire(ctx, key, options, clientcore.LeaseOptions{Claims: true})
	return lease, err
}

// Claim waits until a Transfer has passed the lease on key to options.Holder, and takes it. It fails with ErrNotFound
// if the key is or becomes free, since nobody can then transfer it. ctx does not limit the returned Lease.
func (c *Client) Claim(ctx context.Context, key string, options LeaseOptions) (*Lease, error) {
	for {
		lease, err := c.claimAfterTransfer(ctx, key, options)
		if !errors.Is(err, ErrHistoryLost) {
			return lease, err
		}
	}
}

func (c *Client) claimAfterTransfer(ctx context.Context, key string, options LeaseOptions) (*Lease, error) {
	watcher, err := c.Watch(ctx, key, WatchOptions{SkipRenewals: true})
	if err != nil {
		return nil, err
	}
	defer watcher.Close()
	for {
		if lease, err := c.TryClaim(ctx, key, options); !errors.Is(err, ErrLeaseHeld) {
			return lease, err
		}
		if _, err := watcher.Next(ctx); err != nil {
			return nil, err
		}
	}
}

// ResumeLease renews the lease with token, and returns a handle that goes on doing so. The token can come from Detach,
// AcquireLease or a Transaction. session must be the one to which the lease is attached, or nil if there is none.
func (c *Client) ResumeLease(ctx context.Context, key string, token uint64, session *Session) (*Lease, error) {
	if token == 0 {
		return nil, fmt.Errorf("%w: no lease has token 0", ErrInvalid)
	}
	ctx, cancel := c.limitContext(ctx)
	defer cancel()
	lease, _, err := c.acquire(ctx, key, LeaseOptions{Session: session}, clientcore.LeaseOptions{Token: token})
	return lease, err
}
