package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

// With three nodes, no repair can replace an absent member.
var threeNodeLayout = localcluster.Layout{ControllerCount: 3, NodeCount: 3, RackCount: 3, PartitionCount: 1}

func TestOwnerRebootsWhileAReplicaIsAbsent(t *testing.T) {
	c := startClusterWithLayout(t, threeNodeLayout)
	absent := c.getOwner("key")
	c.Kill(absent)
	c.put("key", "on two nodes")
	waitUntil(t, "the exclusion of "+absent, func() bool {
		partition, _ := c.Admin().LocatePartition(c.ctx, []byte("key"))
		return partition.GetExcludedMember() == absent
	})

	owner := c.getOwner("key")
	c.Kill(owner)
	check(t, c.DeleteMarker(owner))
	c.restart(owner)
	c.expectValue("key", "on two nodes")
}

func TestControllerMemberRebootsWhileAnotherIsAbsent(t *testing.T) {
	c := startClusterWithLayout(t, threeNodeLayout)
	c.put("key", "value")
	for _, id := range []string{"c2", "c3"} {
		waitUntil(t, id+" follows a leader", func() bool { return c.getGroupStatus(id).GetLeader() != "" })
	}
	c.Kill("c1")
	owner := c.getOwner("key")
	// A voter counts as absent after 1 s.
	time.Sleep(2 * time.Second)

	check(t, c.Signal("c2", syscall.SIGTERM))
	check(t, c.WaitForExit(c.ctx, "c2"))
	check(t, c.DeleteMarker("c2"))
	c.restart("c2")
	c.Kill(owner)
	c.expectValue("key", "value")
}
