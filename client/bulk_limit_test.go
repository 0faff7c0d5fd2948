package client_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

func TestDeletePrefixStaysWithinMaxPendingRequests(t *testing.T) {
	t.Parallel()
	const keyCount = 25
	cluster := epochkvtest.Start(t)
	for _, limit := range []int{1, 8} {
		store := expectSuccess(client.New(client.Config{Endpoints: cluster.ListEndpoints(), MaxPendingRequests: limit}))(t)
		t.Cleanup(func() { store.Close() })
		for index := range keyCount {
			expectSuccess(store.Put(t.Context(), fmt.Sprint("{t}", index), nil))(t)
		}
		if result, err := store.DeletePrefix(t.Context(), "{t}", client.BulkOptions{}); err != nil || result.RemovedCount != keyCount {
			t.Errorf("MaxPendingRequests %d: removed %d keys with error %v, expected %d", limit, result.RemovedCount, err, keyCount)
		}
	}
}

func TestRevokeLeasesEndsPermitsAndReadLocks(t *testing.T) {
	t.Parallel()
	store := epochkvtest.Start(t).Client
	for _, limit := range []int{0, 1, 5} {
		prefix, leaseCount := fmt.Sprint(limit, "/"), 0
		for index := range 6 {
			key := fmt.Sprint(prefix, index)
			operations := []client.Operation{client.OpAcquire(key, "dead", time.Hour, nil)}
			if index%2 == 0 {
				permits := client.WithPermits(api.SharedPermitCount)
				expectSuccess(store.AcquireLease(t.Context(), key, "other", time.Hour, nil, permits))(t)
				operations = slices.Repeat([]client.Operation{client.OpAcquire(key, "dead", time.Hour, nil, permits)}, 30)
			}
			for _, operation := range operations {
				expectSuccess(store.Execute(t.Context(), operation))(t)
			}
			leaseCount += len(operations)
		}
		options, removedCount := client.BulkOptions{Limit: limit, Immediately: true}, 0
		for isFirst := true; isFirst || options.StartAfter != ""; isFirst = false {
			result := expectSuccess(store.RevokeLeases(t.Context(), prefix, "dead", options))(t)
			removedCount, options.StartAfter = removedCount+result.RemovedCount, result.NextStartAfter
		}
		remaining := expectSuccess(store.List(t.Context(), prefix, client.ListOptions{}))(t).Records
		hasExtraHolder := slices.ContainsFunc(remaining, func(record client.Record) bool { return record.Sharing.HolderCount != 1 })
		if removedCount != leaseCount || len(remaining) != 3 || hasExtraHolder {
			t.Errorf("Limit %d: removed %d leases and left %+v, expected %d, and 3 keys with one holder", limit, removedCount, remaining, leaseCount)
		}
	}
}
