package fsm

import (
	"slices"
	"testing"
	"time"
)

func TestDrainWaitsForTheOtherNodeOfItsZoneOnlyForALimitedTime(t *testing.T) {
	for name, returns := range map[string]bool{"restart": true, "failure": false} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 1, zoneCount: 3, partitionCount: 12})
			drained, neighbor := c.listZone("z0")[0], c.listZone("z0")[1]
			neighbor.kill()
			c.mustCall(newDrain(drained, true))
			c.expectAtMostOneCopyIn(20*time.Second, "z1", "z2")
			c.expectProblem("drain_blocked", "start or reconnect "+neighbor.name)
			if returns {
				neighbor.start()
				c.expectAtMostOneCopyIn(20*time.Second, "z1", "z2")
			}
			c.waitUntil(80*time.Second, "the drain", func() bool { return len(drained.copies) == 0 })
		})
	}
}

func TestRepairInAZoneThatIsDownUsesItsWorkingNode(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 9, rackCount: 1, zoneCount: 3, partitionCount: 18})
	for _, n := range c.listZone("z0")[:2] {
		n.kill()
	}
	c.expectAtMostOneCopyIn(time.Minute, "z1", "z2")
	c.waitUntilHealthy(0)
}

func TestRepairInACutBetweenLargeZonesDoesNotTryEachNode(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 45, rackCount: 1, zoneCount: 3, partitionCount: 45})
	c.cutZones("z1", "z2")
	c.run(35 * time.Second)
	c.waitUntilHealthy(30 * time.Second)
}

func TestPartitionsWithoutAQuorumTakeNoTransferFromOthers(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 6, partitionCount: 96})
	_, _, first, second := c.getMembers()
	first.kill()
	second.kill()
	c.run(50 * time.Second)
	if stats := c.leader.GetStats(); stats.DegradedPartitionCount > 0 || stats.AbandonedPlans > 0 {
		t.Errorf("%d serving partitions are degraded after %d abandoned plans, expected none", stats.DegradedPartitionCount, stats.AbandonedPlans)
	}
}

func TestRepairLeavesItsZoneIfTheTransfersThereTimeOut(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 1, zoneCount: 3, partitionCount: 1})
	p, _, failed, _ := c.getMembers()
	c.transferTime = time.Hour
	failed.kill()
	c.waitUntil(time.Minute, "a transfer", func() bool { return p.Plan != nil })
	learner := c.nodesByID[p.Plan.Learner]
	c.run(time.Second)
	c.transferTime = 0
	c.waitUntilHealthy(40 * time.Second)
	if learner.zone != failed.zone || slices.Contains(p.Info.Active.Members, learner.id) {
		t.Errorf("members %v after a transfer to %s of %s, expected a first attempt in %s and a second elsewhere",
			p.Info.Active.Members, learner.name, learner.zone, failed.zone)
	}
}

func TestStatusExplainsADrainBesideFailedNodes(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 4, rackCount: 4, partitionCount: 4})
	c.mustCall(newDrain(c.nodes[1], true))
	c.nodes[0].kill()
	c.run(2 * time.Minute)
	c.expectProblem("drain_blocked", "add a node")
}

func TestStatusPromisesNoRepairThatAnOverloadPostpones(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.nodes {
		n.setSpeed(overloaded, 1500)
	}
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.run(time.Minute)
	c.expectProblem("partition_degraded", "lower the load")
}

func TestSurvivorsOfAZoneShareThePartitionsWhileItsRepairLasts(t *testing.T) {
	c := newZonedCluster(t)
	c.transferTime = 25 * time.Second
	c.run(10 * time.Second)
	c.cutZones("z1", "z2")
	if c.run(12 * time.Second); c.countOwnedIn("z1") != 0 {
		t.Fatalf("z1 owns %d partitions in the cut, expected none", c.countOwnedIn("z1"))
	}
	for _, n := range c.listZone("z2") {
		n.kill()
	}
	c.waitUntil(45*time.Second, "the return of z1", func() bool { return c.countOwnedIn("z1") >= 44 })
}

func TestStatusNamesTheStalledDiskOfAnOwnerWhoseReplicasAreCut(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, first, second := c.getMembers()
	c.cut(first, second)
	c.run(time.Second)
	owner.isStalled = true
	c.run(time.Minute)
	c.expectProblem("partition_degraded", "check the disk of "+owner.name)
}
