package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
	"github.com/epochkv/epochkv/internal/wire"
)

func startBalancingCluster(t *testing.T, partitionCount int, controllerFlags ...string) *testCluster {
	t.Helper()
	layout := localcluster.GetDefaultLayout()
	layout.PartitionCount = partitionCount
	return startClusterWithFlags(t, localcluster.Config{Layout: layout}, localcluster.RoleController, controllerFlags...)
}

func (c *testCluster) listPartitions() []*wire.PartitionStatus {
	c.t.Helper()
	partitions, err := c.Admin().ListPartitions(c.ctx)
	check(c.t, err)
	return partitions
}

func (c *testCluster) expectRecentChange(reason string) {
	c.t.Helper()
	status, err := c.Admin().GetStatus(c.ctx)
	check(c.t, err)
	if !slices.ContainsFunc(status.RecentChanges, func(change *wire.EpochChange) bool { return change.Reason == reason }) {
		c.t.Errorf("the recent changes are %v, expected one for %q", status.RecentChanges, reason)
	}
}

// executeRepeatedly runs operation until the test ends.
func (c *testCluster) executeRepeatedly(operation client.Operation) {
	ctx, cancel := context.WithCancel(c.ctx)
	var caller sync.WaitGroup
	caller.Go(func() {
		for ctx.Err() == nil {
			if _, err := c.client.Execute(ctx, operation); err != nil && ctx.Err() == nil {
				c.t.Errorf("Execute: %v", err)
				return
			}
		}
	})
	c.t.Cleanup(func() {
		cancel()
		caller.Wait()
	})
}

func TestLargePartitionSplitsDespiteAHotKey(t *testing.T) {
	const splitBytes, recordCount = 256 << 10, 200
	c, value := startBalancingCluster(t, 1, fmt.Sprint("--split-size=", splitBytes)), strings.Repeat("v", 4<<10)
	for index := range recordCount {
		c.put(fmt.Sprint("record/", index), value)
	}
	c.executeRepeatedly(client.OpGet("record/0"))
	waitUntil(t, "every partition is small", func() bool {
		partitions := c.listPartitions()
		return len(partitions) >= 4 && !slices.ContainsFunc(partitions, func(p *wire.PartitionStatus) bool { return p.LiveBytes > splitBytes })
	})
	c.expectRecentChange("split: too large")
	for index := range recordCount {
		c.expectValue(fmt.Sprint("record/", index), value)
	}
}

func TestBusyPartitionSplitsAndSpreads(t *testing.T) {
	c := startBalancingCluster(t, 1, "--busy-request-rate=10", "--load-window=1s")
	writers := startLoad(c)
	waitUntil(t, "every node serves requests", func() bool {
		isBusy := map[string]bool{}
		for _, p := range c.listPartitions() {
			if p.RequestsPerSecond > 0 {
				isBusy[p.Owner] = true
			}
		}
		return len(isBusy) == 3
	})
	c.expectRecentChange("split: too busy")
	writers.stopAndVerify()
}

func TestHotKeysOfOneOwnerAreSpreadWithoutASplit(t *testing.T) {
	const partitionCount = 6
	c := startBalancingCluster(t, partitionCount, "--busy-request-rate=10", "--load-window=1s")
	keysByPartition := map[uint64]string{}
	for index := 0; len(keysByPartition) < 2; index++ {
		key := fmt.Sprint("key/", index)
		partition, err := c.Admin().LocatePartition(c.ctx, []byte(key))
		check(t, err)
		if c.put(key, "value"); partition.Owner == "n1" {
			keysByPartition[partition.Partition] = key
		}
	}
	var hotKeys []string
	for _, key := range keysByPartition {
		hotKeys = append(hotKeys, key)
		c.executeRepeatedly(client.OpPut(key, []byte("value"))) // Replicas would share reads without a handover.
	}
	waitUntil(t, "the hot keys have different owners", func() bool { return c.getOwner(hotKeys[0]) != c.getOwner(hotKeys[1]) })
	c.expectRecentChange("balancing load")
	if count := len(c.listPartitions()); count != partitionCount {
		t.Errorf("%d partitions, expected %d: a split cannot divide one key's load", count, partitionCount)
	}
}
