package client

import (
	"context"
	"iter"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
)

// leaseCheckTimeout bounds the delay of a rejected PutFenced if the lease's partition does not answer.
const leaseCheckTimeout = 2 * time.Second

// Fence is the highest token that fenced writes to Key have presented, with the key of the lease that it belongs to.
type Fence struct {
	Key      string
	LeaseKey string
	Token    uint64
}

// IfFence requires that the fence of key has seen no token above token, and none of a lease key other than leaseKey,
// whose tokens are not comparable. If the transaction succeeds, the fence rises to token, even if it only reads.
//
// leaseKey may have any tag, and the condition does not test whether its lease is still held. The fence outlives key,
// and restricts only the transactions that name it.
func (t *Transaction) IfFence(key, leaseKey string, token uint64) *Transaction {
	return t.addCondition(&api.Condition{Key: []byte(key), Fence: &api.Fence{LeaseKey: []byte(leaseKey), Token: token}})
}

// PutFenced writes a key of any tag under Transaction.IfFence. It fails with ErrConditionFailed once a later holder has
// raised the fence of key. Until then it can apply even after this lease has ended, which Put cannot.
// It returns Err, and sends nothing, if the handle has already ended.
func (l *Lease) PutFenced(ctx context.Context, key string, value []byte) (Result, error) {
	if err := l.Err(); err != nil {
		return Result{}, err
	}
	response, err := l.commit(ctx, NewTransaction().IfFence(key, l.key, l.Token()).Put(key, value))
	if response.GetStatus() == api.Status_STATUS_CONDITION_FAILED {
		// A fence does not verify its token, so only a read of the lease shows whether that has ended.
		readCtx, cancel := context.WithTimeout(ctx, leaseCheckTimeout)
		defer cancel()
		_, _ = l.client.Do(readCtx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(l.key), KeysOnly: true})
	}
	return newResult(key, response, ""), err
}

// ResetFence removes the fence of key, or returns ErrNotFound. The key then accepts any token, an old holder's too.
func (c *Client) ResetFence(ctx context.Context, key string, options ...Option) (Result, error) {
	return c.Execute(ctx, OpResetFence(key, options...))
}

// OpResetFence describes Client.ResetFence.
func OpResetFence(key string, options ...Option) Operation {
	return Operation{kind: api.Operation_OPERATION_FENCE_RESET, key: key, option: mergeOptions(Option{}, options)}
}

// ListFences yields the fences of the present and deleted keys that start with prefix, in key order.
// An error ends the sequence.
func (c *Client) ListFences(ctx context.Context, prefix string) iter.Seq2[Fence, error] {
	filter := clientcore.ListOptions{Kind: api.ListKind_LIST_KIND_FENCES}
	start := func() *Lister { return c.newLister(prefix, ListOptions{}, filter) }
	return iterateList(ctx, start, func(record *api.Record) Fence {
		return Fence{Key: string(record.Key), LeaseKey: string(record.Fence.LeaseKey), Token: record.Fence.Token}
	})
}
