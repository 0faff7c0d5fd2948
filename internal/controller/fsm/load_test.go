package fsm

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

const coldRate = 600

// newEvenlyLoadedCluster returns 12 nodes that own 10 partitions each, all with coldRate requests a second.
func newEvenlyLoadedCluster(t *testing.T) *modelCluster {
	c := newCluster(t, clusterShape{nodeCount: 12, rackCount: 6, partitionCount: 120})
	for _, p := range c.leader.Partitions.List() {
		c.setRate(p, coldRate)
	}
	c.expectNoEpochChange(time.Minute)
	return c
}

func (c *modelCluster) setRate(p *state.Partition, requestsPerSecond uint64) {
	c.loads[p.Info.Partition] = modelLoad{requestsPerSecond: requestsPerSecond, hasOneKey: true}
}

func TestHotKeysOwnerGivesAwayItsOtherPartitions(t *testing.T) {
	c := newEvenlyLoadedCluster(t)
	hot := c.leader.Partitions.List()[0]
	c.setRate(hot, 15*coldRate)
	c.run(15 * time.Second)
	if count := c.leader.leader.planner.GetPlanning(c.leader.GetNode(hot.Info.Active.Owner)).OwnerCount; count > 2 || hot.Info.Active.Number != 1 {
		t.Fatalf("the hot partition has epoch %d, and its owner %d partitions; expected 1 and at most 2", hot.Info.Active.Number, count)
	}
	c.run(15 * time.Second)
	c.expectNoEpochChange(5 * time.Minute)

	c.setRate(hot, coldRate)
	c.run(2 * time.Minute)
	c.expectEvenNodes()
}

func TestNoiseAndBurstsMoveNothing(t *testing.T) {
	c, random := newEvenlyLoadedCluster(t), rand.New(rand.NewPCG(1, 2))
	partitions := c.leader.Partitions.List()
	for second := range 120 {
		for _, p := range partitions {
			c.setRate(p, coldRate/2+random.Uint64N(coldRate))
		}
		if second%17 < 3 {
			c.setRate(partitions[0], 30*coldRate)
		}
		c.expectNoEpochChange(time.Second)
	}
}

func TestClusterWideOverloadMovesNothing(t *testing.T) {
	c := newEvenlyLoadedCluster(t)
	for _, n := range c.nodes[:7] {
		n.responsiveness = &wire.Responsiveness{IsOverloaded: true}
	}
	c.setRate(c.leader.Partitions.List()[0], 15*coldRate)
	c.expectNoEpochChange(2 * time.Minute)
}
