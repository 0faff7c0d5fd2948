package node_test

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/api"
)

func TestSplitOfALargeStoreRunsAsAJob(t *testing.T) {
	const keyCount, valueBytes = 8, 128 << 10
	c := newCluster(t)
	owner, members := c.machines[0], c.machines[:3]
	for index := range keyCount {
		c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)}, "put")
	}
	c.settle(members, settleDuration)
	info := c.partitions.List()[0]
	c.beginEpoch(info, owner, members, true)
	c.notify(members)
	if c.settle(members, settleDuration); !c.activateEpoch(info) {
		t.Fatal("the split is not prepared")
	}
	c.notify(members)
	var reads []*call
	for index := range keyCount {
		reads = append(reads, c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_GET, Key: fmt.Append(nil, index)}, "get"))
	}
	if stats := owner.node.GetStats(); stats.Forks != 1 || stats.HeldRequests != keyCount {
		t.Errorf("%d forks and %d held requests before any job has run, expected 1 and %d", stats.Forks, stats.HeldRequests, keyCount)
	}
	c.settle(members, settleDuration)
	for _, read := range reads {
		if byteCount := len(read.response.GetValue()); byteCount != valueBytes {
			t.Errorf("key %s has status %v and %d bytes, expected %d", read.request.Key, read.response.GetStatus(), byteCount, valueBytes)
		}
	}
}
