package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

func (c *modelCluster) cutZones(first, second string) {
	for _, a := range c.listZone(first) {
		for _, b := range c.listZone(second) {
			c.cut(a, b)
		}
	}
}

// expectAtMostOneCopyIn runs the cluster for duration, and checks the members of every partition each second.
func (c *modelCluster) expectAtMostOneCopyIn(duration time.Duration, zones ...string) {
	c.t.Helper()
	for range duration / time.Second {
		c.run(time.Second)
		for _, p := range c.leader.Partitions.List() {
			for _, zone := range zones {
				if count := state.CountFunc(p.Info.Active.Members, func(id uint32) bool { return c.nodesByID[id].zone == zone }); count > 1 {
					c.t.Fatalf("partition %d has %d copies in %s, expected at most 1", p.Info.Partition, count, zone)
				}
			}
		}
	}
}

func TestRepairInACutMakesNeitherEndIndispensable(t *testing.T) {
	c := newZonedCluster(t)
	c.run(10 * time.Second)
	c.cutZones("z1", "z2")
	c.expectAtMostOneCopyIn(3*time.Minute, "z1", "z2")
	if count := c.leader.GetStats().DegradedPartitionCount; count != 0 {
		t.Errorf("%d partitions are degraded, expected their repair in z0", count)
	}
}

func TestRepairInACutWaitsIfOnlyTheOwnersZoneHasASpareNode(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 4, rackCount: 1, zoneCount: 3, partitionCount: 12})
	c.run(10 * time.Second)
	if !c.hasOneCopyInEachZone() || len(c.listZone("z0")) != 2 {
		t.Fatal("expected two nodes in z0, and one copy in each zone")
	}
	c.cutZones("z0", "z1")
	c.expectAtMostOneCopyIn(2*time.Minute, "z0")
	c.expectProblem("partition_degraded", "repair the network")

	c.listZone("z1")[0].kill()
	c.waitUntilHealthy(2 * time.Minute)
}

func TestCutBetweenTwoReplicasMakesTheOwnersZoneIndispensable(t *testing.T) {
	c := newZonedCluster(t)
	p := c.leader.Partitions.List()[0]
	owner := c.nodesByID[p.Info.Active.Owner]
	replicas := slices.DeleteFunc(slices.Clone(p.Info.Active.Members), func(id uint32) bool { return id == owner.id })
	c.cut(c.nodesByID[replicas[0]], c.nodesByID[replicas[1]])
	c.run(2 * time.Minute)
	c.expectVerdict(owner.zone, "copies", wire.VerdictNo)
	c.expectProblem("replicas_cut", "repair the network")

	clear(c.cuts)
	c.run(time.Minute)
	c.expectVerdict(owner.zone, "copies", wire.VerdictYes)
}
