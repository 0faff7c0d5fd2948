package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestCopyOnANodeWithoutAZoneIsNotKnownToSurvive(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.listZone("z1") {
		n.zone = ""
		n.start()
		c.waitUntilHealthy(5 * time.Second)
	}
	c.expectProblem("zone_missing", "--zone")
	c.expectVerdict("z0", "copies", wire.VerdictUnknown)
}

func TestMemoryCheckCountsNoSpaceForASecondCopyOnOneNode(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.nodes {
		n.memoryQuotaBytes = 32 * copyMemoryBytes
	}
	c.listZone("z1")[0].memoryQuotaBytes = 1000 * copyMemoryBytes
	c.run(2 * time.Second)
	c.expectVerdict("z0", "memory", wire.VerdictNo)
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	if c.run(2 * time.Minute); c.leader.GetStats().DegradedPartitionCount != 24 {
		t.Errorf("%d partitions are degraded, expected the 24 that the large node holds", c.leader.GetStats().DegradedPartitionCount)
	}
}

func TestZoneOfASingleNodeNeedsNoMemoryForARepair(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 1, zoneCount: 3, partitionCount: 1})
	c.loads[c.leader.Partitions.List()[0].Info.Partition] = modelLoad{liveBytes: copyMemoryBytes}
	for _, n := range c.nodes {
		n.memoryQuotaBytes = 3 * copyMemoryBytes / 2
	}
	c.run(2 * time.Second)
	c.expectVerdict("z0", "memory", wire.VerdictYes)
}

func TestStatusPromisesNoRepairThatTheQuotasPrevent(t *testing.T) {
	for name, test := range map[string]struct{ quotaCopyCount, killedCount int }{"node": {24, 1}, "zone": {32, 4}} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCluster(t)
			for _, n := range c.nodes {
				n.memoryQuotaBytes = uint64(test.quotaCopyCount) * copyMemoryBytes
			}
			for _, n := range c.listZone("z0")[:test.killedCount] {
				n.kill()
			}
			c.run(time.Minute)
			c.expectProblem("partition_degraded", "no other node has space")
			for _, n := range c.nodes {
				n.memoryQuotaBytes = 0
			}
			c.waitUntilHealthy(time.Minute)
		})
	}
}

func TestStatusExplainsADrainThatTheQuotasPrevent(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.nodes {
		n.memoryQuotaBytes = 24 * copyMemoryBytes
	}
	c.run(2 * time.Second)
	c.mustCall(newDrain(c.nodes[0], true))
	c.run(10 * time.Second)
	c.expectProblem("drain_blocked", "add a node")
}

func TestDrainedNodesThatHaveStoppedDoNotMakeTheirZoneDown(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.listZone("z0")[:3] {
		c.mustCall(newDrain(n, true))
		c.waitUntil(time.Minute, "the drain", func() bool { return len(n.copies) == 0 })
		n.kill()
	}
	if c.run(time.Minute); c.leader.GetStats().Zones[0].State != "up" {
		t.Errorf("zone {%v}, expected the state up", c.leader.GetStats().Zones[0])
	}
}

func TestAdoptingTheRacksAsZonesMovesNoCopy(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 9, rackCount: 3, partitionCount: 36})
	for _, n := range c.nodes {
		n.zone = "z" + n.rack
		n.start()
		c.run(15 * time.Second)
	}
	if c.transferCount != 0 || !c.hasOneCopyInEachZone() {
		t.Errorf("%d copies moved, expected none, and one copy in each zone", c.transferCount)
	}
}

func TestZoneThatLosesOnlyInboundPacketsHandsOver(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.listZone("z0") {
		for _, peer := range slices.Concat(c.listZone("z1"), c.listZone("z2")) {
			n.links = append(n.links, &wire.LinkReport{Peer: peer.id, ExpectedCount: 100, LostCount: 10, IsNetworkLoss: true})
		}
	}
	if c.run(15 * time.Second); c.countOwnedIn("z0") != 0 {
		t.Errorf("z0 owns %d partitions, expected none", c.countOwnedIn("z0"))
	}
}

func TestZoneWhoseDisksStallIsDown(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.listZone("z0") {
		n.isStalled = true
	}
	c.run(5 * time.Second)
	c.expectProblem("zone_down", "disks")
}

func TestMemoryCheckOfALargeZoneLeavesAMarginOfOneCopy(t *testing.T) {
	const partitionCount = 1028
	c := newUnstartedCluster(t, clusterShape{nodeCount: 6, rackCount: 1, zoneCount: 3, partitionCount: partitionCount})
	c.waitUntilHealthy(time.Second)
	for _, p := range c.leader.Partitions.List() {
		c.loads[p.Info.Partition] = modelLoad{liveBytes: copyMemoryBytes}
	}
	// Each survivor would hold three quarters of the partitions, and may fill three quarters of its quota.
	for quotaCopyCount, expected := range map[uint64]string{
		partitionCount - 1: wire.VerdictNo, partitionCount + 1: wire.VerdictUnknown, partitionCount + 2: wire.VerdictYes,
	} {
		for _, n := range c.nodes {
			n.memoryQuotaBytes = quotaCopyCount * copyMemoryBytes
		}
		c.run(time.Second)
		c.expectVerdict("z0", "memory", expected)
	}
}
