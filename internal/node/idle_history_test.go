package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

func (c *cluster) splitAllPartitions(depth int, owner *machine, members []*machine) {
	for range depth {
		for _, info := range c.partitions.List() {
			c.beginEpoch(info, owner, members, true)
			c.finishChange(info, members)
		}
	}
}

func TestIdlePartitionsFreeHistoryBeyondTheNodesBudget(t *testing.T) {
	if testing.Short() {
		t.Skip("replicates 128 MiB")
	}
	const splitDepth, keyCount, maxIdleBytes = 6, 128, 68 << 20
	c := newCluster(t)
	owner, members := c.machines[0], c.machines[:3]
	c.splitAllPartitions(splitDepth, owner, members)
	// Each event is young when its partition applies its last entry, so it may exceed the partition's share.
	for index := range keyCount {
		key := fmt.Append(nil, index)
		c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, api.MaxValueBytes)}, "put")
		c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: key}, "delete")
		c.settle(members, host.TickInterval)
		c.sent, c.calls[len(c.calls)-2].request.Value = nil, nil
	}
	c.settle(members, 3*time.Second)
	storeBytes, _ := owner.node.MeasureMemory()
	if storeBytes > maxIdleBytes {
		t.Errorf("idle partitions without a record keep %d bytes, expected at most %d", storeBytes, maxIdleBytes)
	}
}

func TestPartitionsShareOneBudgetForRecentHistory(t *testing.T) {
	if testing.Short() {
		t.Skip("replicates 128 MiB")
	}
	const splitDepth, keyCount, watcherCount, maxStoreBytes = 3, 128, 16, 100 << 20
	c := newCluster(t)
	owner, members := c.machines[0], c.machines[:3]
	c.splitAllPartitions(splitDepth, owner, members)
	for index := range keyCount {
		key := fmt.Append(nil, index)
		creation := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key}, "put")
		c.settle(members, host.TickInterval)
		for range watcherCount {
			watch := &api.Request{Operation: api.Operation_OPERATION_WATCH, Key: key, KeysOnly: true, AfterVersion: creation.response.Version, WaitMs: 1000}
			// The checker compares knownVersion with a response's version, which that of a watch lacks.
			c.sendRequest(owner, watch, "watch").knownVersion = 0
		}
		put := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, api.MaxValueBytes)}, "put")
		c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_DELETE, Key: key}, "delete")
		c.settle(members, host.TickInterval)
		c.sent, put.request.Value = nil, nil
	}
	c.settle(members, time.Second)
	if storeBytes, _ := owner.node.MeasureMemory(); storeBytes > maxStoreBytes {
		t.Errorf("partitions without a record keep %d bytes, expected at most %d", storeBytes, maxStoreBytes)
	}
}
