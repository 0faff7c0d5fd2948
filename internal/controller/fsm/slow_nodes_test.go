package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

var (
	fast       = &wire.Responsiveness{SustainedDelayUs: 500, PeakDelayUs: 2000}
	delayed    = &wire.Responsiveness{SustainedDelayUs: 100_000, PeakDelayUs: 110_000}
	overloaded = &wire.Responsiveness{SustainedDelayUs: 100_000, PeakDelayUs: 110_000, IsOverloaded: true}
)

// newLoadedCluster returns six fast nodes, each of which serves 1,000 requests a second on 8 partitions.
func newLoadedCluster(t *testing.T) *modelCluster {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 6, partitionCount: 48})
	for _, n := range c.nodes {
		n.setSpeed(fast, 1000)
	}
	c.run(2 * time.Second)
	return c
}

func (n *modelNode) listOwned() (owned []*state.Partition) {
	for _, p := range n.cluster.leader.Partitions.List() {
		if p.Info.Active.Owner == n.id {
			owned = append(owned, p)
		}
	}
	return owned
}

func (n *modelNode) setSpeed(responsiveness *wire.Responsiveness, requestsPerSecond uint64) {
	n.responsiveness = responsiveness.CloneVT()
	n.responsiveness.RequestsPerSecond = requestsPerSecond
}

func (n *modelNode) waitForOwnedCount(timeout time.Duration, count int) {
	n.cluster.t.Helper()
	n.cluster.waitUntil(timeout, "the owner count of "+n.name, func() bool { return len(n.listOwned()) == count })
}

func TestOnlyUnexplainedOutliersHandOver(t *testing.T) {
	for name, test := range map[string]struct {
		nodeCount              int
		responsiveness         *wire.Responsiveness
		earlierRate, laterRate uint64
		isSlow                 bool
	}{
		"one delayed node":              {1, delayed, 1000, 1000, true},
		"a third of the nodes delayed":  {2, delayed, 1000, 1000, true},
		"busiest node at its usual":     {1, delayed, 4000, 4000, true},
		"overloaded at a low rate":      {1, overloaded, 1000, 300, true},
		"delayed by a rise of its load": {1, delayed, 1000, 4000, false},
		"overloaded as the busiest":     {1, overloaded, 4000, 4000, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLoadedCluster(t)
			c.nodes[0].setSpeed(fast, test.earlierRate)
			c.run(2 * time.Second)
			for _, n := range c.nodes[:test.nodeCount] {
				n.setSpeed(test.responsiveness, test.laterRate)
			}
			if !test.isSlow {
				c.expectNoEpochChange(time.Minute)
				return
			}
			for _, n := range c.nodes[:test.nodeCount] {
				n.waitForOwnedCount(2*time.Second, 0)
			}
			c.expectProblem("node_slow", "epochkv node drain n1")
			if count := c.leader.GetStats().SlowNodeCount; count != test.nodeCount {
				t.Errorf("SlowNodeCount is %d, expected %d", count, test.nodeCount)
			}
			c.expectNoEpochChange(2 * time.Minute)
		})
	}
}

func TestNothingMovesToOverloadedNodes(t *testing.T) {
	c := newLoadedCluster(t)
	for _, n := range c.nodes {
		n.setSpeed(overloaded, 1000)
	}
	c.expectNoEpochChange(2 * time.Second)
	c.nodes[0].setSpeed(&wire.Responsiveness{SustainedDelayUs: 450_000, PeakDelayUs: 450_000}, 300)
	c.expectNoEpochChange(time.Minute)
}

func TestSlowNodeReturnsGraduallyAndLaterAfterEachRelapse(t *testing.T) {
	c := newLoadedCluster(t)
	n := c.nodes[0]
	for relapseCount, probation := range []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute} {
		n.responsiveness = delayed
		n.waitForOwnedCount(2*time.Second, 0)
		c.run(time.Minute)
		n.responsiveness = fast
		c.expectNoEpochChange(probation - 2*time.Second)
		for _, count := range []int{1, 2, 4} {
			n.waitForOwnedCount(10*time.Second, count)
			c.expectNoEpochChange(3 * time.Second)
		}
		if relapseCount == 0 {
			n.waitForOwnedCount(10*time.Second, 8)
			c.expectNoEpochChange(3 * time.Second)
			continue
		}
		// Beyond half of what it has failed with, it gets one partition at a time, and later after each relapse.
		for step, count := 10*time.Second<<relapseCount, 5; count <= 8; count++ {
			n.waitForOwnedCount(step, count)
			c.expectNoEpochChange(step - 6*time.Second)
		}
	}
}

func TestOperatorMayMovePartitionToSlowNode(t *testing.T) {
	c := newLoadedCluster(t)
	n := c.nodes[0]
	p := n.listOwned()[0]
	n.responsiveness = delayed
	n.waitForOwnedCount(2*time.Second, 0)
	c.mustCall(newMove(p, n))
	n.waitForOwnedCount(2*time.Second, 1)
	c.run(time.Second) // The other nodes even out their counts.
	c.expectNoEpochChange(time.Minute)
	n.waitForOwnedCount(0, 1)
}

func TestNewLeaderGivesSlowNodeNothing(t *testing.T) {
	c := newLoadedCluster(t)
	c.nodes[0].responsiveness = delayed
	c.nodes[0].waitForOwnedCount(2*time.Second, 0)
	c.changeLeader()
	c.expectNoEpochChange(time.Minute)
}

// Paused clients shed their reads, so the first of several saturated nodes to overload has the lowest request rate.
func TestOverloadedNodeIsNotSlowAmongSaturatedPeers(t *testing.T) {
	c := newLoadedCluster(t)
	for _, n := range c.nodes {
		n.setSpeed(delayed, 30_000)
	}
	c.expectNoEpochChange(2 * time.Second)
	c.nodes[0].setSpeed(&wire.Responsiveness{SustainedDelayUs: 400_000, PeakDelayUs: 450_000, IsOverloaded: true}, 15_000)
	c.expectNoEpochChange(time.Minute)
}

func TestFailedNodesWithoutCopiesDoNotHideASlowNode(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 9, rackCount: 9, partitionCount: 18})
	for _, n := range c.nodes {
		n.setSpeed(fast, 1000)
	}
	for _, n := range c.nodes[6:] {
		n.kill()
		c.run(time.Minute)
	}
	c.waitUntilHealthy(0)
	c.nodes[0].setSpeed(delayed, 1000)
	c.nodes[0].waitForOwnedCount(2*time.Second, 0)
}

func TestNodesWithLossyLinksInTwoZonesAreMarkedAlone(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 1, zoneCount: 3, partitionCount: 48})
	for index, n := range c.nodes[:2] {
		c.degradeLinks([]*modelNode{n}, c.nodes[index+1:], lossyLink)
	}
	c.run(10 * time.Second)
	for index, n := range c.nodes {
		if isSlow := c.leader.leader.health.GetHealth(c.leader.NodesByName[n.name]).IsSlow; isSlow != (index < 2) {
			t.Errorf("IsSlow of %s is %t, expected it only for n1 and n2", n.name, isSlow)
		}
	}
}

func TestNodeThatIsSlowOnlyUnderLoadNeverRegainsAllItsPartitions(t *testing.T) {
	c := newLoadedCluster(t)
	n, highestCount := c.nodes[0], 0
	for start := c.now; c.now-start < 20*time.Minute; c.run(4 * time.Second) {
		count := len(n.listOwned())
		if n.responsiveness = fast; count > 5 {
			n.responsiveness = delayed
		}
		if c.now-start > 2*time.Minute {
			highestCount = max(highestCount, count)
		}
	}
	if highestCount != 6 {
		t.Errorf("the node has owned up to %d partitions after its first relapse, expected 6, which is one more than it can bear", highestCount)
	}
}
