package client_test

import (
	"fmt"
	"testing"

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
