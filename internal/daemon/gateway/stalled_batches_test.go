package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

func TestBatchesWithOneStalledRenewalLeaveRoomForOthers(t *testing.T) {
	runAtClusterVersion(t, ids.MaxClusterVersion, func(t *testing.T, ctx context.Context, s *service, owner *largeValueOwner) {
		const batchCount, poolSize = 16, 4 * api.MaxBatchRequests
		s.pools.renewals.calls.MaxTotal = poolSize
		owner.value, owner.readKeys["failing"] = nil, true
		healthy := slices.Repeat([]*api.RenewLeaseRequest{{Key: "key", Token: 1}}, api.MaxBatchRequests-1)
		var callers sync.WaitGroup
		for index := range batchCount {
			callers.Go(func() {
				response, err := s.BatchRenew(ctx, &api.BatchRenewRequest{Requests: append([]*api.RenewLeaseRequest{{Key: "failing", Token: 1}}, healthy...)})
				if err != nil || response.Results[1].Error != nil {
					t.Errorf("batch %d has error %v, expected the results of its healthy renewals", index, err)
				}
			})
			time.Sleep(maxSizeWait + time.Millisecond)
		}
		callers.Wait()
		calls := &s.pools.renewals.calls
		if calls.Acquire("", poolSize) != nil || calls.Acquire("", 1) == nil {
			t.Errorf("the pool has not returned to its %d free calls", poolSize)
		}
	})
}
