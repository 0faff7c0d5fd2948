package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

func TestFloodOfRouteRequestsDoesNotCostAnotherTenantItsLeases(t *testing.T) {
	skipUnlessHeavy(t)
	const ttl, leaseCount, connectionsPerNode = 4 * time.Second, 64, 8
	c := startSmallCluster(t, 512)
	flooder := c.issue("flooder", "--role=client", "--write=flood/")
	var leases []*client.Lease
	for index := range leaseCount {
		lease, err := c.client.TryLock(c.ctx, fmt.Sprint("lease/", index), client.LeaseOptions{TTL: ttl})
		check(t, err)
		leases = append(leases, lease)
	}
	ctx, stop := context.WithCancel(c.ctx)
	var load flood
	defer load.tasks.Wait()
	defer stop()
	for _, address := range c.ListEndpoints() {
		for range connectionsPerNode {
			load.run(ctx, flooder, address, true, &api.Request{CallId: 1, Operation: api.Operation_OPERATION_ROUTES, Limit: 1024})
		}
	}
	<-time.After(2 * ttl)
	for _, lease := range leases {
		if err := lease.Err(); err != nil {
			t.Errorf("lease %q ended with %v, expected that it is held", lease.Key(), err)
			return
		}
	}
}

func TestGatewayWatchesOfOneTenantDelayNoOtherTenant(t *testing.T) {
	skipUnlessHeavy(t)
	const maxWaitingCount = 64
	c := startSecureCluster(t, fmt.Sprint("--max-client-waiting=", maxWaitingCount))
	heavy, other := c.issue("heavy", "--role=client", "--read={t}").newStoreClient(), c.issue("other", "--role=client", "--read={t}").newStoreClient()
	for index := range 4 * maxWaitingCount {
		check(t, getError(heavy.Watch(c.ctx, &api.WatchRequest{Key: fmt.Sprint("{t}heavy/", index)})))
	}
	<-time.After(time.Second)
	ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
	defer cancel()
	watch, err := other.Watch(ctx, &api.WatchRequest{Key: "{t}other"})
	check(t, err)
	if _, err = watch.Recv(); err == nil {
		<-time.After(time.Second)
		c.put("{t}other", "value")
		for response := new(api.WatchResponse); err == nil && len(response.Events) == 0; {
			response, err = watch.Recv()
		}
	}
	if err != nil && ctx.Err() != nil {
		t.Errorf("the only watch of another tenant had no event within 10 s")
	} else {
		check(t, err)
	}
}
