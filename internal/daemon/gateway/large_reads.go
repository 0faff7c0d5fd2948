package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/limiter"
)

// A read first accepts only a value that needs no counted buffer. For a larger one the owner returns the size, and the
// gateway reserves that before it reads again. See journal/large-responses.md.

const (
	// maxFetchingBytes bounds the large values on their way to one gateway. They fill their owners' buffers, and delay the
	// renewals on the same connections.
	maxFetchingBytes = 8 << 20
	// firstFetchTimeout limits the time for which an unavailable partition can hold a part of maxFetchingBytes.
	// It doubles for each attempt of one read.
	firstFetchTimeout = time.Second
)

var errFetchStalled = errors.New("the read has waited too long while others need its buffer")

// limitValue makes a read omit a value, or a transaction's results, that need a counted buffer.
func (c *keyCall) limitValue() {
	isLimited := c.request.Operation == api.Operation_OPERATION_GET && !c.request.KeysOnly ||
		c.request.Operation == api.Operation_OPERATION_TRANSACTION && !c.sender.gateway.cluster.isBeforeVersion5()
	if isLimited {
		c.request.MaxValueBytes = limiter.UncountedBytes
	}
}

// sendRequest sends request, and fetches a value that its response omits.
func (s *service) sendRequest(ctx context.Context, request *api.Request) (*api.Response, error) {
	if byteCount := getLargeWriteBytes(request); byteCount > 0 && request.IsWrite() {
		return s.sendLargeWrite(ctx, request, byteCount)
	}
	response, err := s.backend.TryDo(ctx, request)
	if response.GetOmittedValueBytes() != 0 {
		return s.fetchValue(ctx, request, response)
	}
	return response, err
}

// fetchValue completes response, which answers the read request, if that has omitted its value.
func (s *service) fetchValue(ctx context.Context, request *api.Request, response *api.Response) (_ *api.Response, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	account := s.buffers.NewAccount(getSenderName(ctx), func() { cancel(errFetchStalled) })
	defer account.Close()
	byteCount, maxBytes := 0, api.MaxValueBytes
	if request.Transaction != nil {
		maxBytes = api.MaxTransactionBytes
	}
	for timeout := firstFetchTimeout; err == nil && response.OmittedValueBytes != 0; timeout *= 2 {
		// A value that keeps growing ends at the largest size.
		byteCount = min(max(2*byteCount, int(response.OmittedValueBytes)), maxBytes)
		if err := resizeForResponse(account, byteCount, true); err != nil {
			return nil, err
		}
		response, err = s.readWithinLimit(ctx, request, byteCount, timeout)
	}
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, errFetchStalled) {
		return nil, newOverloadedError(cause)
	}
	return response, err
}

// readWithinLimit reads a value of up to byteCount bytes. After timeout, it only waits until the partition answers.
func (s *service) readWithinLimit(ctx context.Context, request *api.Request, byteCount int, timeout time.Duration) (*api.Response, error) {
	if err := s.fetching.Acquire(ctx, int64(byteCount)); err != nil {
		return nil, newOverloadedError(err)
	}
	attemptContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request.MaxValueBytes = uint32(byteCount)
	response, err := s.backend.TryDo(attemptContext, request)
	s.fetching.Release(int64(byteCount))
	if err == nil || attemptContext.Err() == nil || ctx.Err() != nil {
		return response, err
	}
	request.MaxValueBytes = limiter.UncountedBytes
	return s.backend.TryDo(ctx, request)
}
