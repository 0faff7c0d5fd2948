package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

// maxBatchValueBytes bounds the values of one batch's response. It is above a transaction's limit on reads.
const maxBatchValueBytes = 16 << 20

// callsPerWait is the number of a batch's goroutines that start for each pass through the queue of input.
const callsPerWait = 32

// Batches share maxConcurrentReads, because each read can return 1 MiB. None gets less than minBatchConcurrency.
const (
	maxConcurrentReads  = 1024
	minBatchConcurrency = 8
)

// firstRoundTimeout limits each read of a batch whose reads cannot all run at once, so that those of an unavailable
// partition do not block the others. The reads that exceed it run again in the next round, with twice the time.
const firstRoundTimeout = 100 * time.Millisecond

func (s *service) BatchGet(ctx context.Context, request *api.BatchGetRequest) (*api.BatchResponse, error) {
	return runBatch(ctx, s, s.pools.others, request.Requests, func(ctx context.Context, read *api.GetRequest) (*api.Entry, error) {
		return s.forwardElement(ctx, newGetCall(read), "")
	})
}

func (s *service) BatchRenew(ctx context.Context, request *api.BatchRenewRequest) (*api.BatchResponse, error) {
	isRetry := isRetriedWrite(ctx, api.Store_BatchRenew_FullMethodName)
	return runBatch(ctx, s, s.pools.renewals, request.Requests, func(ctx context.Context, renewal *api.RenewLeaseRequest) (*api.Entry, error) {
		entry, err := s.forwardElement(ctx, newRenewalCall(renewal), renewal.Permit)
		if isRetry {
			err = coverEarlierAttempts(err)
		}
		return entry, err
	})
}

// forwardElement is forward for an element of a batch, which has come with permitText.
func (s *service) forwardElement(ctx context.Context, call keyCall, permitText string) (*api.Entry, error) {
	// A strict JSON decoder with the schema of 0.3.0 would reject the field, and an element has no header.
	call.omitsPermit = getSender(ctx).httpMethod != "" && permitText == ""
	call.isElement = true
	return s.forward(ctx, call)
}

// runBatch runs call for all requests concurrently. It abandons them as soon as their values exceed a limit.
// Only reads return values, so a batch of writes never fails as a whole once it has started.
func runBatch[Request any](ctx context.Context, s *service, pool *callPool, requests []Request,
	call func(context.Context, Request) (*api.Entry, error),
) (*api.BatchResponse, error) {
	release, err := reserve(ctx, &pool.calls, len(requests))
	if err != nil {
		return nil, err
	}
	defer release()
	name := getSenderName(ctx)
	var valueBytes atomic.Int64
	defer func() { pool.bytes.Release(name, valueBytes.Load()) }()
	response := &api.BatchResponse{Results: make([]*api.BatchResponse_Result, len(requests))}
	count := int64(len(requests))
	otherCount := pool.batchedCount.Add(count) - count
	defer pool.batchedCount.Add(-count)
	concurrency := len(requests)
	if pool != s.pools.renewals {
		concurrency = int(max(maxConcurrentReads-otherCount, minBatchConcurrency))
	}
	// runCall leaves the result nil if the call has taken longer than timeout. 0 means no limit.
	runCall := func(ctx context.Context, index int, timeout time.Duration) error {
		callContext := ctx
		if timeout > 0 {
			var cancel context.CancelFunc
			callContext, cancel = context.WithTimeout(ctx, timeout)
			defer cancel()
		}
		entry, err := call(callContext, requests[index])
		if err != nil {
			if callContext.Err() == nil || ctx.Err() != nil {
				response.Results[index] = &api.BatchResponse_Result{Error: toFailure(err).message}
			}
			return nil
		}
		size := int64(len(entry.Value))
		if err := pool.bytes.Acquire(name, size); err != nil {
			return newOverloadedError(err)
		}
		if valueBytes.Add(size) > maxBatchValueBytes {
			return fmt.Errorf("%w: the values of the batch exceed the limit of %d bytes: read fewer keys at once",
				client.ErrTooLarge, maxBatchValueBytes)
		}
		response.Results[index] = &api.BatchResponse_Result{Entry: entry}
		return nil
	}
	for timeout := firstRoundTimeout; ; timeout *= 2 {
		indexes := listUnfinished(response)
		if len(indexes) <= concurrency {
			timeout = 0
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(concurrency)
		for position, index := range indexes {
			if valueBytes.Load() > maxBatchValueBytes || errors.Is(context.Cause(ctx), errOverloaded) {
				break
			}
			if position%callsPerWait == callsPerWait-1 {
				waitForNextTurn(ctx, pool == s.pools.renewals)
			}
			group.Go(func() error { return runCall(ctx, index, timeout) })
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		if timeout == 0 {
			return response, nil
		}
	}
}

func listUnfinished(response *api.BatchResponse) (indexes []int) {
	for index, result := range response.Results {
		if result == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
