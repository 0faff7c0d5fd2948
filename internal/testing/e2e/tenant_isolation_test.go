package e2e

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

// expectNoHarm floods each address in requests as another tenant, while c.client holds leases.
func (c *testCluster) expectNoHarm(flooder tenant, requests map[string]*api.Request) {
	const ttl, leaseCount, connectionsPerNode = 4 * time.Second, 64, 8
	var leases []*client.Lease
	for index := range leaseCount {
		lease, err := c.client.TryLock(c.ctx, fmt.Sprint("lease/", index), client.LeaseOptions{TTL: ttl})
		check(c.t, err)
		leases = append(leases, lease)
	}
	ctx, stop := context.WithCancel(c.ctx)
	var load flood
	defer load.tasks.Wait()
	defer stop()
	previousFailoverCount := c.countFailovers()
	for address, request := range requests {
		for range connectionsPerNode {
			load.run(ctx, flooder, address, true, request)
		}
	}
	<-time.After(2 * ttl)
	heldLeases := slices.DeleteFunc(leases, func(lease *client.Lease) bool { return lease.Err() != nil })
	if failoverCount := c.countFailovers() - previousFailoverCount; len(heldLeases) < leaseCount || failoverCount > 0 {
		c.t.Errorf("%d leases have ended, with %d failovers, expected none of either", leaseCount-len(heldLeases), failoverCount)
	}
}

// addressRequest sets the fields with which request reaches the owner of partition, and returns that node's address.
func (c *testCluster) addressRequest(request *api.Request, partition *wire.PartitionStatus) string {
	routes, err := c.client.Do(c.ctx, &api.Request{Operation: api.Operation_OPERATION_ROUTES})
	check(c.t, err)
	request.CallId, request.ClusterId, request.Partition, request.Epoch = 1, routes.ClusterId, partition.Partition, partition.Epoch
	return c.GetProcess(partition.Owner).Address
}

func TestFloodOfRouteRequestsDoesNotCostAnotherTenantItsLeases(t *testing.T) {
	skipUnlessHeavy(t)
	c, requests := startSmallCluster(t, 512), map[string]*api.Request{}
	for _, address := range c.ListEndpoints() {
		requests[address] = &api.Request{CallId: 1, Operation: api.Operation_OPERATION_ROUTES, Limit: 1024}
	}
	c.expectNoHarm(c.issue("flooder", "--role=client", "--write=flood/"), requests)
}

func TestFloodOfPrefixWatchesDoesNotCostAnotherTenantItsLeases(t *testing.T) {
	skipUnlessHeavy(t)
	c, requests := startSmallCluster(t, 512), map[string]*api.Request{}
	partitions := c.listPartitions()
	slices.SortFunc(partitions, func(a, b *wire.PartitionStatus) int { return cmp.Compare(a.Partition, b.Partition) })
	for _, partition := range partitions {
		address := c.GetProcess(partition.Owner).Address
		if requests[address] == nil {
			change := &api.StreamChange{AdditionNumber: 1, Positions: []*api.Positions{{}}}
			for id := range uint64(api.MaxAddedWatches) {
				change.Watches = append(change.Watches, &api.StreamWatch{Id: id + 1, Key: fmt.Append(nil, "flood/", id), IsPrefix: true})
			}
			requests[address] = &api.Request{Operation: api.Operation_OPERATION_STREAM, Stream: change}
			c.addressRequest(requests[address], partition)
		}
		positions := requests[address].Stream.Positions[0]
		positions.Partitions, positions.Versions = append(positions.Partitions, partition.Partition), append(positions.Versions, 1<<60)
	}
	c.expectNoHarm(c.issue("flooder", "--role=client", "--write=flood/"), requests)
}

// The flood has no limit of a listener, as if it came through many.
func TestFloodOfCountsDoesNotCostAnotherTenantItsLeases(t *testing.T) {
	skipUnlessHeavy(t)
	c := startSmallCluster(t, 3)
	handle := namespace.NewHandle(c.client, "flood")
	_, err := handle.Write(c.ctx, &wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: 1 << 24}})
	check(t, err)
	for batch := range 100 {
		puts := &wire.NamespaceTransaction{}
		for index := range 100 {
			puts.Success = append(puts.Success, &wire.NamespaceOperation{Put: &wire.NamespacePut{Key: fmt.Append(nil, "k/", batch, "/", index)}})
		}
		check(t, getError(handle.Write(c.ctx, &wire.NamespaceWrite{Transaction: puts})))
	}
	count := &wire.NamespaceOperation{Scan: &wire.NamespaceScan{Keys: &wire.KeyRange{Key: []byte("k/"), End: []byte("k0")}, Limit: 1}}
	request := &api.Request{Operation: api.Operation_OPERATION_NAMESPACE_READ, Key: namespace.GetTag("flood")}
	request.Value, err = (&wire.NamespaceRead{Transaction: &wire.NamespaceTransaction{Success: []*wire.NamespaceOperation{count}}}).MarshalVT()
	check(t, err)
	address := c.addressRequest(request, c.locate(string(request.Key)))
	c.expectNoHarm(c.issue("flooder", "--role=admin"), map[string]*api.Request{address: request})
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
