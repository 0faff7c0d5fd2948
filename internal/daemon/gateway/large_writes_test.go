package gateway

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

func newLargePut(key string, value []byte) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte(key), Value: value}
}

func TestFewLargeWritesAreInFlight(t *testing.T) {
	runAtClusterVersion(t, ids.MaxClusterVersion, func(t *testing.T, ctx context.Context, s *service, owner *largeValueOwner) {
		const writeCount = 200
		var writers sync.WaitGroup
		for index := range writeCount {
			request := newLargePut("key", owner.value)
			if index%2 == 0 {
				request = &api.Request{Operation: api.Operation_OPERATION_TRANSACTION, Transaction: &api.Transaction{
					Operations: []*api.TransactionOperation{{Operation: api.Operation_OPERATION_PUT, Value: owner.value}},
				}}
			}
			writers.Go(func() { _, _ = s.sendRequest(ctx, request) })
		}
		writers.Wait()
		if expected := maxSendingBytes / len(owner.value); owner.sentCount != writeCount || owner.peakCount != expected {
			t.Errorf("%d writes were sent, %d at once, expected %d and %d", owner.sentCount, owner.peakCount, writeCount, expected)
		}
	})
}

func TestLargeWritesOfAnUnavailablePartitionDelayOthersBriefly(t *testing.T) {
	runAtClusterVersion(t, ids.MaxClusterVersion, func(t *testing.T, ctx context.Context, s *service, owner *largeValueOwner) {
		owner.readKeys["failing"] = true
		var writers sync.WaitGroup
		defer writers.Wait()
		startFailingWrites := func(count int) {
			for range count {
				writers.Go(func() { _, _ = s.sendRequest(ctx, newLargePut("failing", owner.value)) })
			}
			synctest.Wait()
		}
		expectOutcome := func(name string, request *api.Request, expected error, maxDuration time.Duration) {
			startedAt := time.Now()
			if _, err := s.sendRequest(ctx, request); !errors.Is(err, expected) || time.Since(startedAt) > maxDuration+10*time.Millisecond {
				t.Errorf("%s: error %v after %v, expected %v within %v", name, err, time.Since(startedAt), expected, maxDuration)
			}
		}
		startFailingWrites(40)
		expectOutcome("small write", newLargePut("key", nil), nil, 0)
		expectOutcome("renewal", &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Value: owner.value}, nil, 0)
		expectOutcome("large write", newLargePut("key", owner.value), nil, maxSendingTime)
		startFailingWrites(250)
		expectOutcome("large write behind a long queue", newLargePut("key", owner.value), errOverloaded, maxSendingWait)
	})
}
