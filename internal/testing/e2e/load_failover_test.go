package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/routing"
)

func TestSplitOfManyRecordsCausesNoFailover(t *testing.T) {
	skipUnlessHeavy(t)
	const batchCount, batchLength = 450, 10_000
	layout := localcluster.Layout{ControllerCount: 1, NodeCount: 4, RackCount: 4, PartitionCount: 2}
	c := startClusterWithFlags(t, localcluster.Config{Layout: layout}, localcluster.RoleController, "--busy-request-rate=1e9")
	c.ctx = t.Context() // On few cores, the puts take longer than testTimeout.
	for range batchCount {
		var puts []client.Operation
		for len(puts) < batchLength {
			if key := fmt.Appendf(nil, "job/%016x", rand.Uint64()); routing.HashKey(key) < 1<<63 { // The first partition has it.
				puts = append(puts, client.OpPut(string(key), key[:16]))
			}
		}
		c.client.Batch(c.ctx, puts...) // A few failed puts do not change the size.
	}
	check(t, localcluster.WaitUntilHealthy(c.ctx, c.Admin(), layout.NodeCount))
	earlierCount := c.countFailovers()
	c.runUntilAccepted("partition", "split", fmt.Sprint(c.listPartitions()[0].Partition))
	<-time.After(2 * time.Second)
	if count := c.countFailovers() - earlierCount; count > 0 {
		t.Errorf("a split on an idle cluster caused %d failovers, expected none", count)
	}
}

func TestRelayedReadsDisplaceNoMessageBetweenMembers(t *testing.T) {
	skipUnlessHeavy(t)
	const clientCount, readsPerClient = 10, 64
	c := startClusterWithLayout(t, localcluster.Layout{ControllerCount: 1, NodeCount: 3, RackCount: 3, PartitionCount: 1})
	for index := range readsPerClient {
		c.put(strconv.Itoa(index), largestValue)
	}
	relay := slices.DeleteFunc(c.ListEndpoints(), func(address string) bool { return address == c.GetProcess(c.getOwner("0")).Address })[:1]
	var readers []*client.Client
	for range clientCount {
		readers = append(readers, c.newClient(client.Config{Endpoints: relay, SingleConnection: true}))
	}
	ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
	defer cancel()
	runConcurrently(clientCount*readsPerClient, func(index int) {
		for ctx.Err() == nil {
			_, _ = readers[index/readsPerClient].Get(ctx, strconv.Itoa(index%readsPerClient)) // The node may reject this load.
		}
	})
	droppedCount := tenant{cluster: c}.sumNodeMetric("dropped_messages_total")
	if failoverCount := c.countFailovers(); droppedCount > 0 || failoverCount > 0 {
		t.Errorf("the nodes dropped %v messages to each other and had %d failovers, expected none", droppedCount, failoverCount)
	}
}
