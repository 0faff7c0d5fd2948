package gateway

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

const (
	// maxBatchValueBytes bounds the values of one batch's response. It is above a transaction's limit on reads.
	maxBatchValueBytes = 16 << 20
	// callsPerWait is the number of a batch's goroutines that start for each pass through the queue of input.
	callsPerWait = 32
	// maxSizeWait bounds the time for which a batch's large values wait for the sizes of its others, which an
	// unavailable partition does not tell.
	maxSizeWait = 250 * time.Millisecond
	// resultsPerCall is the number of a delayed batch's finished renewals that count as one call. They have no goroutine.
	resultsPerCall = 8
)

func (s *service) BatchGet(ctx context.Context, request *api.BatchGetRequest) (*api.BatchResponse, error) {
	return s.runBatch(ctx, s.pools.others, len(request.Requests), func(index int) (keyCall, string) {
		return newGetCall(request.Requests[index]), ""
	})
}

func (s *service) BatchRenew(ctx context.Context, request *api.BatchRenewRequest) (*api.BatchResponse, error) {
	return s.runBatch(ctx, s.pools.renewals, len(request.Requests), func(index int) (keyCall, string) {
		return newRenewalCall(request.Requests[index]), request.Requests[index].Permit
	})
}

// batch is one call of runBatch.
type batch struct {
	service *service
	pool    *callPool
	// isRetry is set for a batch of writes that gRPC has repeated.
	isRetry bool
	// reservedCount is the batch's part of pool.calls.
	reservedCount atomic.Int64
	// valueBytes is the size of all values that are known. They count toward pool.
	valueBytes atomic.Int64
	// sized is closed by markSized, once unsizedCount is 0 or maxSizeWait has passed.
	unsizedCount atomic.Int64
	sized        chan struct{}
	markSized    func()
}

// runBatch runs count calls concurrently. getCall returns one, with the permit that it has come with. It fetches no
// large value if their sum exceeds a limit. Only reads return values, so a batch of writes never fails as a whole once
// it has started.
func (s *service) runBatch(ctx context.Context, pool *callPool, count int, getCall func(index int) (keyCall, string)) (*api.BatchResponse, error) {
	name := getSenderName(ctx)
	if err := pool.calls.Acquire(name, int64(count)); err != nil {
		return nil, newOverloadedError(err)
	}
	b := &batch{service: s, pool: pool, sized: make(chan struct{})}
	b.reservedCount.Store(int64(count))
	defer func() { pool.calls.Release(name, b.reservedCount.Swap(0)) }()
	b.isRetry = pool == s.pools.renewals && isRetriedWrite(ctx, api.Store_BatchRenew_FullMethodName)
	b.markSized = sync.OnceFunc(func() { close(b.sized) })
	b.unsizedCount.Store(int64(count))
	defer func() { pool.bytes.Release(getSenderName(ctx), b.valueBytes.Load()) }()
	results := make([]*api.BatchResponse_Result, count)
	group, groupContext := errgroup.WithContext(ctx)
	// The elements of a batch that has timed out still need their results.
	for index := 0; index < count && (groupContext.Err() == nil || ctx.Err() != nil); index++ {
		if index%callsPerWait == callsPerWait-1 {
			getSender(ctx).flow.WaitForTurn()
		}
		group.Go(func() (err error) {
			call, permitText := getCall(index)
			// A strict JSON decoder with the schema of 0.3.0 would reject the field, and an element has no header.
			call.omitsPermit, call.isElement = getSender(ctx).httpMethod != "" && permitText == "", true
			results[index], err = b.runElement(groupContext, &call)
			return err
		})
	}
	defer time.AfterFunc(maxSizeWait, func() {
		if b.markSized(); pool == s.pools.renewals {
			b.releaseFinished(name, int64(count))
		}
	}).Stop()
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return &api.BatchResponse{Results: results}, nil
}

// releaseFinished keeps one stalled renewal from holding the calls of all count elements of its batch.
func (b *batch) releaseFinished(senderName string, count int64) {
	finishedCount := count - b.unsizedCount.Load()
	if releasedCount := finishedCount - finishedCount/resultsPerCall; b.reservedCount.CompareAndSwap(count, count-releasedCount) {
		b.pool.calls.Release(senderName, releasedCount)
	}
}

// runElement returns an error only if the whole batch fails.
func (b *batch) runElement(ctx context.Context, call *keyCall) (*api.BatchResponse_Result, error) {
	if err := b.service.prepareCall(ctx, call); err != nil {
		b.countSized()
		return b.newResult(nil, err), nil
	}
	response, callErr := b.service.backend.TryDo(ctx, call.request)
	byteCount := len(response.GetValue()) + int(response.GetOmittedValueBytes())
	if err := b.addValueBytes(ctx, byteCount); err != nil {
		return nil, err
	}
	b.countSized()
	if response.GetOmittedValueBytes() != 0 {
		select {
		case <-b.sized:
		case <-ctx.Done():
		}
		response, callErr = b.service.fetchValue(ctx, call.request, response)
		if err := b.addValueBytes(ctx, max(len(response.GetValue())-byteCount, 0)); err != nil {
			return nil, err
		}
	}
	return b.newResult(call.convertResponse(response, callErr)), nil
}

func (b *batch) countSized() {
	if b.unsizedCount.Add(-1) == 0 {
		b.markSized()
	}
}

func (b *batch) addValueBytes(ctx context.Context, byteCount int) error {
	if byteCount == 0 {
		return nil
	}
	if err := b.pool.bytes.Acquire(getSenderName(ctx), int64(byteCount)); err != nil {
		return newOverloadedError(err)
	}
	if b.valueBytes.Add(int64(byteCount)) > maxBatchValueBytes {
		return fmt.Errorf("%w: the values of the batch exceed the limit of %d bytes: read fewer keys at once",
			client.ErrTooLarge, maxBatchValueBytes)
	}
	return nil
}

func (b *batch) newResult(entry *api.Entry, err error) *api.BatchResponse_Result {
	if b.isRetry {
		err = coverEarlierAttempts(err)
	}
	if err != nil {
		return &api.BatchResponse_Result{Error: toFailure(err).message}
	}
	return &api.BatchResponse_Result{Entry: entry}
}
