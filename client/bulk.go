package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// BulkOptions qualifies DeletePrefix and RevokeLeases. Every field is optional.
type BulkOptions struct {
	// StartAfter skips the keys up to and including it.
	StartAfter string
	// Limit bounds the number of keys that the call tries to remove. 0 means all. Further permits of the last key do not count.
	Limit int
	// AllowEmptyPrefix lets DeletePrefix delete every plain key of the cluster.
	AllowEmptyPrefix bool
	// Immediately gives each revocation of RevokeLeases the option of that name.
	Immediately bool
	// GetMaxVersion, if set, protects each key that was written, or lease that was granted, after the version that it returns.
	GetMaxVersion func(key string) uint64
	// Actor is the name in which a node revokes for its own caller. The cluster ignores it from any other client.
	Actor string
	// Proxy is set if the removal is for another program, whose limits then apply to its list and its writes.
	Proxy *Proxy
}

// BulkResult is the answer to DeletePrefix and RevokeLeases. Its counts are set with an error too.
type BulkResult struct {
	RemovedCount int
	// SkippedLeaseCount is the number of leases that DeletePrefix has left.
	SkippedLeaseCount int
	// NextStartAfter is set if Limit ended the call. To continue, pass it as StartAfter.
	NextStartAfter string
}

// DeletePrefix deletes the plain keys that start with prefix, and leaves the leases. It is not atomic: a key that is
// written meanwhile may remain. If it fails after any key may have been deleted, the error matches ErrUnknown.
func (c *Client) DeletePrefix(ctx context.Context, prefix string, options BulkOptions) (BulkResult, error) {
	if prefix == "" && !options.AllowEmptyPrefix {
		return BulkResult{}, fmt.Errorf("%w: the empty prefix must be allowed explicitly", ErrInvalid)
	}
	if err := c.endEarlierWrites(ctx, prefix); err != nil {
		return BulkResult{}, err
	}
	lister := c.NewLister(prefix, options.getListOptions())
	return c.removeListed(ctx, lister, options.Proxy, func(record Record) Operation {
		if options.GetMaxVersion == nil && !c.ordersWrites {
			return OpDelete(record.Key)
		}
		return OpDelete(record.Key, IfVersion(record.Version))
	}, func(record Record, result *BulkResult) bool {
		if record.Token != 0 {
			result.SkippedLeaseCount++
		}
		return record.Token != 0 || options.isProtected(record.Key, record.Version)
	})
}

// RevokeLeases is RevokeLease for each lease of holder whose key starts with prefix. It ends no lease that has passed
// to another holder meanwhile, and does not stop holder from acquiring again. It fails as DeletePrefix does.
// It includes permits and read locks. Without Immediately it skips attached leases, which end with their sessions.
func (c *Client) RevokeLeases(ctx context.Context, prefix, holder string, options BulkOptions) (BulkResult, error) {
	if holder == "" {
		return BulkResult{}, fmt.Errorf("%w: holder is empty", ErrInvalid)
	}
	if err := c.endEarlierWrites(ctx, prefix); err != nil {
		return BulkResult{}, err
	}
	filter := clientcore.ListOptions{Kind: api.ListKind_LIST_KIND_LEASES, Holder: []byte(holder), WithHolders: true}
	lister := c.newLister(prefix, options.getListOptions(), filter)
	revoke := func(record Record) Operation {
		return OpRevoke(record.Key, WithToken(record.Token), Option{isImmediate: options.Immediately, actor: options.Actor})
	}
	return c.removeListed(ctx, lister, options.Proxy, revoke, func(record Record, _ *BulkResult) bool {
		return options.isProtected(record.Key, record.Token)
	})
}

func (o BulkOptions) isProtected(key string, version uint64) bool {
	return o.GetMaxVersion != nil && version > o.GetMaxVersion(key)
}

func (o BulkOptions) getListOptions() ListOptions {
	return ListOptions{StartAfter: o.StartAfter, Limit: o.Limit, KeysOnly: true, Proxy: o.Proxy}
}

// removeListed runs the operation that remove returns for each record of lister that skip rejects, and closes lister.
func (c *Client) removeListed(ctx context.Context, lister *Lister, proxy *Proxy, remove func(Record) Operation,
	skip func(Record, *BulkResult) bool,
) (BulkResult, error) {
	defer lister.Close()
	prepare := func(request *api.Request) {
		if c.setOrder(request); proxy != nil {
			request.Scope = proxy.Scope
		}
	}
	var result BulkResult
	for lastKey := ""; ; {
		page, err := lister.Next(ctx)
		if errors.Is(err, io.EOF) {
			if lister.HasMore() {
				result.NextStartAfter = lastKey
			}
			return result, nil
		}
		if len(page) > 0 {
			lastKey = page[len(page)-1].Key
		}
		page = slices.DeleteFunc(page, func(record Record) bool { return skip(record, &result) })
		for err == nil && len(page) > 0 {
			// Half of MaxPendingRequests remains for concurrent calls.
			operations := make([]Operation, min(len(page), max(c.maxPending/2, 1)))
			for index, record := range page[:len(operations)] {
				operations[index] = remove(record)
			}
			page, err = page[len(operations):], result.addOutcomes(c.runBatch(ctx, prepare, operations))
		}
		if unknown, isUnknown := errors.AsType[*UnknownError](err); isUnknown {
			err = &UnknownError{Cause: unknown.Cause} // The WriteID of one key would not resolve the call.
		} else if err != nil && result.RemovedCount > 0 {
			err = &UnknownError{Cause: err}
		}
		if err != nil {
			return result, fmt.Errorf("after removing %d keys: %w", result.RemovedCount, err)
		}
	}
}

// addOutcomes counts outcomes and returns one of their failures, which matches ErrUnknown if any does.
func (r *BulkResult) addOutcomes(outcomes []BatchResult) (err error) {
	for _, outcome := range outcomes {
		switch {
		case outcome.Err == nil:
			r.RemovedCount++
		case errors.Is(outcome.Err, ErrLeaseHeld), errors.Is(outcome.Err, ErrConditionFailed) && outcome.Token != 0 && outcome.Session != "":
			r.SkippedLeaseCount++
		case errors.Is(outcome.Err, ErrNotFound), errors.Is(outcome.Err, ErrLeaseLost),
			errors.Is(outcome.Err, ErrConditionFailed):
			// The listed record has been removed meanwhile.
		case !errors.Is(err, ErrUnknown):
			err = outcome.Err
		}
	}
	return err
}
