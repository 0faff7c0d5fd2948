package gateway

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/limiter"
)

const (
	// maxSendingBytes bounds the large writes on their way from one gateway. The connection to their owner copies each into
	// a buffer that grows by doubling, and that the renewals share.
	maxSendingBytes = 32 << 20
	// maxSendingTime limits the time for which an unavailable partition can hold a part of maxSendingBytes.
	maxSendingTime = time.Second
	// maxSendingWait bounds the time for which a large write waits for earlier ones.
	maxSendingWait = 5 * time.Second
)

// getLargeWriteBytes returns 0 for a request that does not count toward maxSendingBytes.
func getLargeWriteBytes(request *api.Request) int {
	byteCount := len(request.Value)
	for _, operation := range request.Transaction.GetOperations() {
		byteCount += len(operation.Value)
	}
	if byteCount <= limiter.UncountedBytes || request.Operation == api.Operation_OPERATION_LEASE_RENEW {
		return 0
	}
	return byteCount
}

// sendLargeWrite sends request once its byteCount fits in maxSendingBytes.
func (s *service) sendLargeWrite(ctx context.Context, request *api.Request, byteCount int) (*api.Response, error) {
	waitContext, cancel := context.WithTimeout(ctx, maxSendingWait)
	defer cancel()
	if s.sending.Acquire(waitContext, int64(byteCount)) != nil {
		return nil, newOverloadedError(fmt.Errorf("earlier large writes have reached the limit of %d bytes in flight", maxSendingBytes))
	}
	release := sync.OnceFunc(func() { s.sending.Release(int64(byteCount)) })
	defer release()
	defer time.AfterFunc(maxSendingTime, release).Stop()
	if err := getSender(ctx).arrival.checkWrite(ctx); err != nil {
		return nil, err
	}
	return s.backend.TryDo(ctx, request)
}
