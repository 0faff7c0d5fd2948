package gateway_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/daemon/gateway"
)

func TestSilentReadsOfABatchDoNotBlockItsOthers(t *testing.T) {
	const batchCount, silentCount = 8, 16
	e := startFakeCluster(t, gateway.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	var group sync.WaitGroup
	for batchIndex := range batchCount {
		request := &api.BatchGetRequest{}
		for index := range 256 {
			prefix := map[bool]string{true: "silent", false: "absent"}[index < silentCount]
			request.Requests = append(request.Requests, &api.GetRequest{Key: fmt.Sprint(prefix, batchIndex, "/", index)})
		}
		group.Go(func() {
			response, err := e.store.BatchGet(ctx, request)
			if err != nil && ctx.Err() == nil {
				t.Error(err)
			}
			for index, result := range response.GetResults() {
				if reason := result.Error.GetReason(); (reason == api.Failure_UNAVAILABLE) != (index < silentCount) && reason != api.Failure_OVERLOADED {
					t.Errorf("batch %d: read %d has the reason %v, expected UNAVAILABLE only for the first %d", batchIndex, index, reason, silentCount)
					return
				}
			}
		})
	}
	group.Wait()
}

func TestBatchWithASilentElementLeavesTimeForALongRoundTrip(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	e := startFakeCluster(t, gateway.Config{})
	deadline := time.Now().Add(4 * time.Second)
	ctx, cancel := context.WithDeadline(t.Context(), deadline)
	defer cancel()
	_, err := e.store.BatchRenew(ctx, &api.BatchRenewRequest{Requests: []*api.RenewLeaseRequest{{Key: "silent", Token: 1}}})
	check(t, err)
	if remaining := time.Until(deadline); remaining < roundTrip {
		t.Errorf("the response arrived %v before the deadline, expected at least %v", remaining, roundTrip)
	}
}
