package fsm

import (
	"slices"
	"testing"
	"time"
)

func TestNodeIDOfAStoppedNodeIsNotReusedAfterAMajorityLoss(t *testing.T) {
	runForEachLoss(t, testNodeIDOfAStoppedNode)
}

func testNodeIDOfAStoppedNode(t *testing.T, takeSnapshot func(*modelCluster) func()) {
	c := newSinglePartitionCluster(t, 3)
	registerNode := func() *modelNode {
		c.addNodes(1, 1)
		n := c.nodes[len(c.nodes)-1]
		n.maxVersion = c.nodes[0].maxVersion
		n.start()
		if c.run(time.Minute); n.id == 0 {
			t.Fatalf("%s has no ID, expected a registration; rejection %q", n.name, n.rejection)
		}
		return n
	}
	rollBack := takeSnapshot(c)
	stopped := registerNode()
	stopped.kill()
	rollBack()
	if added := registerNode(); added.id == stopped.id {
		t.Errorf("%s has ID %d, expected another ID than that of the stopped %s", added.name, added.id, stopped.name)
	}
}

func TestFormerMembersDoNotServeAfterARollbackToOldImages(t *testing.T) {
	testFormerMembersAfterRollback(t, (*modelCluster).takeSnapshot)
}

func TestFormerMembersDoNotServeAfterARollbackWithEmptyDisks(t *testing.T) {
	testFormerMembersAfterRollback(t, (*modelCluster).takeSnapshotForMajorityLoss)
}

// testFormerMembersAfterRollback loses the replacement of both replicas, which then return while the present members are cut off.
func testFormerMembersAfterRollback(t *testing.T, takeSnapshot func(*modelCluster) func()) {
	c := newSinglePartitionCluster(t, 5)
	_, owner, first, second := c.getMembers()
	rollBack := takeSnapshot(c)
	for _, replica := range []*modelNode{first, second} {
		replica.kill()
		c.waitUntil(time.Hour, "the replacement of "+replica.name, func() bool {
			return !slices.Contains(c.getPartition(1).Info.Active.Members, replica.id)
		})
		c.waitUntilHealthy(10 * time.Second)
	}
	for _, id := range c.getPartition(1).Info.Active.Members {
		member := c.nodesByID[id]
		member.dropsInbound, member.dropsOutbound = true, true
		c.cut(member, first)
		c.cut(member, second)
	}
	rollBack()
	first.start()
	second.start()
	c.run(time.Minute)

	canCommit := func(n *modelNode) bool {
		ownCopy := n.findCopy(1)
		return ownCopy != nil && ownCopy.OwnerPhase == phaseServing && len(ownCopy.InSyncFollowers) > 0
	}
	if !canCommit(owner) {
		t.Fatalf("the owner %s cannot commit, expected it to serve without the controller", owner.name)
	}
	if canCommit(first) || canCommit(second) {
		t.Errorf("the former members %s and %s serve epoch %v, expected only %s to serve",
			first.name, second.name, c.getPartition(1).Info.Active, owner.name)
	}
}
