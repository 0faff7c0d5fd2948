package client

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/routing"
)

// A Client resolves its unknown writes before its next ones, but a process that has exited resolves nothing. With
// Config.OrdersWrites, the owner rejects a write that another has overtaken. See journal/write-order-audit.md.

// setOrder applies Config.OrdersWrites to request.
func (c *Client) setOrder(request *api.Request) {
	request.IsOrdered = c.ordersWrites && request.CanUndoWrite()
}

// endEarlierWrites precedes a bulk removal. It visits only the keys that exist, so no earlier write may create one later.
func (c *Client) endEarlierWrites(ctx context.Context, prefix string) error {
	if c.ordersWrites {
		err := fanout.MarkPrefix(ctx, c, []byte(prefix), 0, func(routing.Range, uint64) {})
		if err != nil {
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
