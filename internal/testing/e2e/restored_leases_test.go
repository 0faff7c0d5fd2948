package e2e

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestRestoredLeaseLastsUntilTheClusterOpens(t *testing.T) {
	c := startCluster(t).replaceByAwaitingCluster()
	_, err := c.client.Do(c.ctx, &api.Request{
		Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("job"), Holder: []byte("worker"),
		TtlMs: uint32(api.MinTTL.Milliseconds()), IsRestore: true,
	})
	check(t, err)
	time.Sleep(2 * api.MinTTL)
	_, err = c.client.Do(c.ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte("job"), IsRestore: true})
	check(t, err)
}
