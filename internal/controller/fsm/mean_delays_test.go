package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// newMeanDelay returns the report of a node whose longest delays are below Policy.SlowNodeDelay.
func newMeanDelay(lowestMs, highestMs uint64) *wire.Responsiveness {
	return &wire.Responsiveness{
		SustainedDelayUs: 20_000, PeakDelayUs: 30_000, LowestMeanDelayUs: 1000 * lowestMs, HighestMeanDelayUs: 1000 * highestMs,
	}
}

// newMeasuredCluster returns twelve nodes, each of which serves 2,000 requests a second on 8 partitions.
func newMeasuredCluster(t *testing.T) *modelCluster {
	c := newCluster(t, clusterShape{nodeCount: 12, rackCount: 6, partitionCount: 96})
	for _, n := range c.nodes {
		n.setSpeed(newMeanDelay(1, 2), 2000)
	}
	c.run(2 * time.Second)
	return c
}

func (c *modelCluster) expectSlowNodeCount(expected int) {
	c.t.Helper()
	if count := c.leader.GetStats().SlowNodeCount; count != expected {
		c.t.Errorf("SlowNodeCount is %d, expected %d", count, expected)
	}
}

func TestExcessMeanDelayMovesHalfAndThenAllPartitions(t *testing.T) {
	c := newMeasuredCluster(t)
	n := c.nodes[0]
	n.setSpeed(newMeanDelay(5, 6), 2000)
	n.waitForOwnedCount(2*time.Second, 4)
	c.expectSlowNodeCount(0)
	n.waitForOwnedCount(3*time.Second, 0)
	c.expectProblem("node_slow", "epochkv node drain n1")
	c.run(2 * time.Minute)
	n.waitForOwnedCount(0, 0)
	n.setSpeed(newMeanDelay(1, 2), 2000)
	n.waitForOwnedCount(40*time.Second, 1)
}

func TestMeanDelayThatEndsWithHalfOfTheLoadMarksNoNode(t *testing.T) {
	c := newMeasuredCluster(t)
	n := c.nodes[0]
	n.setSpeed(newMeanDelay(5, 6), 2000)
	n.waitForOwnedCount(2*time.Second, 4)
	n.setSpeed(newMeanDelay(2, 6), 1000)
	c.run(5 * time.Second)
	n.waitForOwnedCount(0, 4)
	c.expectSlowNodeCount(0)
}

func TestMeanDelayRelievesOnlyTheWorstSixthOfTheNodes(t *testing.T) {
	c := newMeasuredCluster(t)
	for index, n := range c.nodes[:4] {
		n.setSpeed(newMeanDelay(uint64(10-index), 10), 2000)
	}
	c.run(time.Minute)
	c.expectSlowNodeCount(2)
	c.nodes[0].waitForOwnedCount(0, 0)
	c.nodes[1].waitForOwnedCount(0, 0)
}

func TestMeanDelayThatMovesFromNodeToNodeLimitsFewOfThem(t *testing.T) {
	c := newMeasuredCluster(t)
	for _, n := range c.nodes[:3] {
		n.setSpeed(newMeanDelay(5, 6), 2000)
		ownedCount := len(n.listOwned())
		c.waitUntil(2*time.Second, "a handover of "+n.name, func() bool { return len(n.listOwned()) < ownedCount })
		n.setSpeed(newMeanDelay(1, 2), 2000)
		c.run(3 * time.Second)
	}
	c.nodes[3].setSpeed(newMeanDelay(5, 6), 2000)
	c.expectNoEpochChange(time.Second)
	c.run(3 * time.Second)
	c.expectSlowNodeCount(0)
}

func TestExplainedMeanDelayMovesNothing(t *testing.T) {
	overloadedPeer := newMeanDelay(1, 2)
	overloadedPeer.IsOverloaded = true
	for name, test := range map[string]struct {
		own, others        *wire.Responsiveness
		ownRate, otherRate uint64
	}{
		"congestion that all share":   {newMeanDelay(25, 28), newMeanDelay(15, 20), 2000, 2000},
		"congestion that has begun":   {newMeanDelay(20, 20), newMeanDelay(1, 20), 2000, 2000},
		"a difference of under 2 ms":  {newMeanDelay(2, 2), newMeanDelay(1, 1), 2000, 2000},
		"a delay in one second":       {newMeanDelay(1, 30), newMeanDelay(1, 2), 2000, 2000},
		"a rise of the node's load":   {newMeanDelay(5, 6), newMeanDelay(1, 2), 4000, 2000},
		"too few requests for a mean": {newMeanDelay(5, 6), newMeanDelay(1, 2), 100, 100},
		"peers that are overloaded":   {newMeanDelay(5, 6), overloadedPeer, 2000, 2000},
		"peers that measure no means": {newMeanDelay(5, 6), fast, 2000, 2000},
	} {
		t.Run(name, func(t *testing.T) {
			c := newMeasuredCluster(t)
			for _, n := range c.nodes[1:] {
				n.setSpeed(test.others, test.otherRate)
			}
			c.run(time.Second)
			c.nodes[0].setSpeed(test.own, test.ownRate)
			c.expectNoEpochChange(time.Minute)
		})
	}
}

func TestMeanDelayAmidStalledLinksMarksNoNode(t *testing.T) {
	c := newMeasuredCluster(t)
	c.congestLinks(c.nodes...)
	c.run(time.Second)
	c.nodes[0].setSpeed(newMeanDelay(5, 6), 2000)
	c.expectNoEpochChange(time.Minute)
	c.expectSlowNodeCount(0)
}

func TestDelayThatAllNodesHaveRestartsNoProbation(t *testing.T) {
	c := newLoadedCluster(t)
	n := c.nodes[0]
	n.setSpeed(delayed, 1000)
	n.waitForOwnedCount(2*time.Second, 0)
	for _, other := range c.nodes {
		other.setSpeed(delayed, 1000)
	}
	n.waitForOwnedCount(40*time.Second, 1)
}
