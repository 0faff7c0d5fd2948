package node_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/routing"
)

// putValues writes the keys from 0 to keyCount-1 to a new cluster.
func (c *cluster) putValues(keyCount, valueBytes int) {
	for index := range keyCount {
		c.sendRequest(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: fmt.Append(nil, index), Value: make([]byte, valueBytes)}, "put")
		c.settle(c.machines[:3], host.TickInterval)
	}
	c.settle(c.machines[:3], settleDuration)
}

func TestSplitOfALargeStoreRunsAsAJob(t *testing.T) {
	const keyCount, valueBytes = 8, 128 << 10
	c := newCluster(t)
	owner, members := c.machines[0], c.machines[:3]
	c.putValues(keyCount, valueBytes)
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

func TestNodeThatMissedSplitsDividesItsOwnPartitionsFirst(t *testing.T) {
	c := newCluster(t)
	members, absent := c.machines[:3], c.machines[2]
	c.putValues(16, 128<<10)
	for id := routing.Partition(1); id <= 7; id++ {
		info, _ := c.partitions.Get(id)
		c.beginEpoch(info, c.machines[0], members, true)
		if !c.finishChange(info, members[:2]) {
			t.Fatalf("the split of partition %d is not prepared", id)
		}
	}
	owned, _ := c.partitions.Get(15)
	c.beginEpoch(owned, absent, members, false)
	c.notify([]*machine{absent})
	listDivided := func() (divided []uint64) {
		for _, report := range absent.node.ListCopyReports() {
			if !report.IsSplitting {
				divided = append(divided, report.Partition)
			}
		}
		return divided
	}
	for len(listDivided()) == 0 {
		absent.finishDiskJob()
	}
	if divided := listDivided(); !slices.Equal(divided, []uint64{14, 15}) {
		t.Errorf("partitions %v have their records first, expected 14 and 15", divided)
	}
	if absent.syncDisk(); len(listDivided()) != 8 {
		t.Errorf("partitions %v have their records after all jobs, expected 8 to 15", listDivided())
	}
}
