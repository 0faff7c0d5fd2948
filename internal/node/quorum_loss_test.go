package node_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestPartitionWithoutAQuorumFreesTheNodesQueues(t *testing.T) {
	const readCount, valueBytes, maxWaitingBytes = 100, 100 << 10, 5 << 20
	c := newCluster(t)
	owner, key := c.machines[0], []byte("x")
	c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, valueBytes)}, "put")
	c.settle(c.machines, settleDuration)
	write := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("y")}, "put")
	firstRead := len(c.calls)
	// The first reads arrive before the owner has noticed the loss.
	for _, duration := range []time.Duration{settleDuration, 0} {
		for range readCount {
			c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_GET, Key: key}, "get")
		}
		c.settle(c.machines[:1], duration)
		waitingBytes := 0
		for _, read := range c.calls[firstRead:] {
			if read.response == nil {
				waitingBytes += valueBytes
			}
		}
		if waitingBytes > maxWaitingBytes {
			t.Fatalf("responses of %d bytes wait for a quorum, expected at most %d", waitingBytes, maxWaitingBytes)
		}
	}
	if c.settle(c.machines, settleDuration); write.response == nil || write.response.Status != api.Status_STATUS_OK {
		t.Errorf("the logged write got {%v} after the quorum returned, expected a success", write.response)
	}
}

func TestLeaseClockStopsWhileTheOnlyReplicaHasPromisedALaterEpoch(t *testing.T) {
	c := newCluster(t)
	owner := c.machines[0]
	c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("x"), Holder: []byte("h"), TtlMs: 3000}, "acquire")
	c.runSteps("settle A B C\nbegin owner=C A B C\nnotify C\ndeliver C B\ndestroy C")
	expected := owner.node.ListCopyReports()[0].Last.Index
	c.settle(c.machines[:2], 4*time.Second)
	if actual := owner.node.ListCopyReports()[0].Last.Index; actual != expected {
		t.Errorf("the owner's log ends at %d, expected %d: it has appended an expiry in an outage", actual, expected)
	}
}

func TestLeaseClockStopsWhileBothReplicasLackDiskSpace(t *testing.T) {
	c := newCluster(t)
	c.requireNoExpiryOnFullDisks(c.machines[1:3])
}

func TestLeaseClockStopsWhileTheOnlyCountedReplicaLacksDiskSpace(t *testing.T) {
	c := newCluster(t)
	for _, info := range c.partitions.List() {
		info.Exclusion = &wire.Exclusion{Member: c.machines[2].number}
		c.publish(info)
	}
	c.notify(c.machines)
	c.requireNoExpiryOnFullDisks(c.machines[1:2])
}

// requireNoExpiryOnFullDisks keeps the disks of replicas full for longer than the TTL of a lease.
func (c *cluster) requireNoExpiryOnFullDisks(replicas []*machine) {
	owner := c.machines[0]
	c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("x"), Holder: []byte("h"), TtlMs: 3000}, "acquire")
	c.runSteps("settle A B C")
	expected := owner.getLastIndex()
	for range 40 {
		for _, replica := range replicas {
			replica.node.NoteFullDisk()
		}
		c.settle(c.machines, 100*time.Millisecond)
	}
	if actual := owner.getLastIndex(); actual != expected {
		c.t.Errorf("the owner's log ends at %d, expected %d: it has appended an expiry in an outage", actual, expected)
	}
}

// A request that waits for a quorum keeps a credit of its client's window, which calls for other partitions need.
func TestOverloadedNodeHoldsNoReadForAPartitionWithoutAQuorum(t *testing.T) {
	for _, queueDelay := range []time.Duration{0, time.Second} {
		c := newCluster(t)
		owner := c.machines[0]
		c.settle(c.machines[:1], 4*settleDuration)
		owner.process.ObserveQueueDelay(queueDelay)
		read := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte("x")}, "get")
		c.settle(c.machines[:1], settleDuration/2)
		if isRedirected := read.response.GetStatus() == api.Status_STATUS_REDIRECT; isRedirected != (queueDelay > 0) {
			t.Errorf("with a queue delay of %v, the read got {%v}", queueDelay, read.response)
		}
	}
}
