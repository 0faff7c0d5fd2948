package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/routing"
)

// A Client resolves its unknown writes before its next ones, but a process that has exited resolves nothing. With
// Config.OrdersWrites, the owner rejects a write that another has overtaken. See journal/write-order-audit.md.

// writeInOrder is Do for a request that can overwrite. It repeats the request until no other write overtakes it.
func (c *Client) writeInOrder(ctx context.Context, request *api.Request) (*api.Response, error) {
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.requestTimeout)
		defer cancel()
	}
	callerKey := request.IdempotencyKey
	if request.IsOrdered = true; callerKey == nil {
		request.IdempotencyKey = []byte(rand.Text())
	}
	for overtakenCount := 0; ; overtakenCount++ {
		current := c.newCall()
		current.coreCall.Request, current.hasNewIdempotencyKey = request, callerKey == nil
		current.run(ctx)
		result := current.recycle()
		switch response := result.Response; {
		case response.GetStatus() == api.Status_STATUS_NEVER_APPLIED && response.IsSeenVersionStale:
			// The next call has the seen version of this response.
		case clientcore.IsOrderUnsupported(result.Err):
			request.IsOrdered, request.IdempotencyKey = false, callerKey
			return c.Do(ctx, request)
		case response == nil && overtakenCount > 0:
			return nil, fmt.Errorf("other writes of the key have overtaken %d attempts: %w", overtakenCount, result.Err)
		default:
			return response, result.Err
		}
	}
}

// endEarlierWrites precedes a bulk removal. It visits only the keys that exist, so no earlier write may create one later.
func (c *Client) endEarlierWrites(ctx context.Context, prefix string) error {
	if c.ordersWrites {
		err := fanout.MarkPrefix(ctx, c, []byte(prefix), func(routing.Range, uint64) {})
		if err != nil && !clientcore.IsOrderUnsupported(err) {
			return err
		}
	}
	c.lock()
	keys := c.core.ListUnresolvedKeys(prefix)
	c.unlock()
	for _, key := range keys {
		// Any write waits for the resolution of its key, and no key has this version.
		_, err := c.Delete(ctx, key, IfVersion(math.MaxUint64))
		if errors.Is(err, ErrUnknown) || !errors.Is(err, ErrConditionFailed) && !errors.Is(err, ErrNotFound) && !errors.Is(err, ErrLeaseHeld) {
			return fmt.Errorf("resolving an earlier write of key %.100q: %w", key, err)
		}
	}
	return nil
}
