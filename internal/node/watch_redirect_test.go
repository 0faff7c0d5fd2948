package node_test

import (
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

// parkWatch parks a watch of "key" at A, and returns it with the version of a later write of another key.
func (c *cluster) parkWatch(waitMs uint32) (watch *call, otherVersion uint64) {
	owner := c.machines[0]
	watch = c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_WATCH, Key: []byte("key"), WaitMs: waitMs}, "watch")
	put := c.sendRequest(owner, &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("other")}, "put")
	c.settle(c.machines, host.TickInterval)
	return watch, put.response.Version
}

// checkHandoverCursor hands the partition over to B, and requires that watch gets a REDIRECT with expectedVersion.
func (c *cluster) checkHandoverCursor(watch *call, expectedVersion uint64) {
	info := c.partitions.List()[0]
	c.beginEpoch(info, c.machines[1], c.machines[:3], false)
	c.finishChange(info, c.machines)
	if response := watch.response; response.GetStatus() != api.Status_STATUS_REDIRECT || response.CommitVersion != expectedVersion {
		c.t.Errorf("the watch got %v with commit_version %d, expected a REDIRECT with %d", response.GetStatus(), response.GetCommitVersion(), expectedVersion)
	}
}

func TestRedirectOfATimedOutWatchHasItsCursor(t *testing.T) {
	c := newCluster(t)
	watch, otherVersion := c.parkWatch(100)
	c.settle(c.machines[:1], settleDuration) // No replica confirms the epoch.
	c.checkHandoverCursor(watch, otherVersion)
}

func TestRedirectOfAWokenWatchHasACursorBelowItsUnsentEvent(t *testing.T) {
	c := newCluster(t)
	watch, otherVersion := c.parkWatch(4000)
	put := c.sendRequest(c.machines[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("key")}, "put")
	c.machines[0].syncDisk()
	for _, replica := range c.machines[1:3] {
		c.deliverBetween("A", replica.name)
		replica.syncDisk()
	}
	c.deliver(func(candidate message) bool { return candidate.to == "A" })
	if put.response == nil || watch.response != nil {
		t.Fatalf("the put got %v and the watch %v, expected a response only to the put", put.response, watch.response)
	}
	c.inFlight = nil // This drops the request to confirm the epoch.
	c.checkHandoverCursor(watch, otherVersion)
}
