package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// congestLinks makes both ends report a recent stall of each link that has an end in nodes.
func (c *modelCluster) congestLinks(nodes ...*modelNode) {
	for _, n := range c.nodes {
		n.congestedPeers = slices.DeleteFunc(slices.Clone(c.nodes), func(peer *modelNode) bool {
			return peer == n || !slices.Contains(nodes, n) && !slices.Contains(nodes, peer)
		})
	}
}

func (c *modelCluster) cutFromOthers(nodes ...*modelNode) {
	for _, n := range nodes {
		for _, other := range c.nodes {
			if !slices.Contains(nodes, other) {
				c.cut(n, other)
			}
		}
	}
}

func TestSharedCongestionDelaysTheFailoverOfAnOwnerThatAnswersDatagramsByFourSeconds(t *testing.T) {
	c := newZonedCluster(t)
	c.congestLinks(c.nodes...)
	c.cutFromOthers(c.nodes[0])
	c.expectNoEpochChange(4 * time.Second)
	c.nodes[0].waitForOwnedCount(reachabilityTimeout+tickInterval, 0)
}

func TestStallsOfOneNodeOrZoneAreNoSharedCongestion(t *testing.T) {
	for name, selectNodes := range map[string]func(*modelCluster) []*modelNode{
		"node": func(c *modelCluster) []*modelNode { return c.nodes[:1] },
		"zone": func(c *modelCluster) []*modelNode { return c.listZone("z0") },
	} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCluster(t)
			nodes := selectNodes(c)
			c.congestLinks(nodes...)
			c.cutFromOthers(nodes...)
			nodes[0].waitForOwnedCount(reachabilityTimeout+tickInterval, 0)
		})
	}
}

func TestStallsOfOneOtherNodeInFourDelayNoFailover(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 4, rackCount: 4, partitionCount: 8})
	owner, bystander := c.nodes[0], c.nodes[1]
	c.congestLinks(owner, bystander)
	c.cutFromOthers(owner)
	owner.waitForOwnedCount(reachabilityTimeout+tickInterval, 0)
}

func TestSharedCongestionDelaysNoFailoverOfAPausedZone(t *testing.T) {
	c := newZonedCluster(t)
	c.congestLinks(c.nodes...)
	c.run(time.Second)
	for _, n := range c.listZone("z0") {
		n.isPaused = true
	}
	c.waitUntil(reachabilityTimeout+tickInterval, "the failover", func() bool { return c.countOwnedIn("z0") == 0 })
}

func TestSharedCongestionSupersedesNoEpoch(t *testing.T) {
	c := newZonedCluster(t)
	c.congestLinks(c.nodes...)
	c.activationDelay = 20 * time.Second
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.run(time.Second)
	c.expectNoEpochChange(18 * time.Second)
	c.waitUntilServed(2 * time.Second)
}

// reportLossOf makes every other node report that it loses packets of lossy.
func (c *modelCluster) reportLossOf(lossy *modelNode) {
	for _, n := range c.nodes {
		if n != lossy {
			n.links = []*wire.LinkReport{{Peer: lossy.id, ExpectedCount: 80, LostCount: 8, IsNetworkLoss: true}}
		}
	}
}

func TestLossAmidSharedCongestionMarksNoNodeAsSlow(t *testing.T) {
	c := newLoadedCluster(t)
	// A real node reports a delay as its peak first.
	for _, sustainedDelayUs := range []uint64{0, 200_000} {
		for _, n := range c.nodes {
			n.setSpeed(&wire.Responsiveness{SustainedDelayUs: sustainedDelayUs, PeakDelayUs: 200_000}, 1000)
		}
		c.run(2 * time.Second)
	}
	c.reportLossOf(c.nodes[0])
	c.expectNoEpochChange(20 * time.Second)
	if count := c.leader.GetStats().SlowNodeCount; count != 0 {
		t.Errorf("SlowNodeCount is %d, expected 0", count)
	}
}

func TestSlowNodeHandsOverOnlyAfterSharedCongestion(t *testing.T) {
	c := newLoadedCluster(t)
	c.congestLinks(c.nodes...)
	c.run(time.Second)
	c.nodes[0].setSpeed(delayed, 1000)
	c.expectNoEpochChange(time.Minute)
	c.congestLinks()
	c.nodes[0].waitForOwnedCount(time.Second, 0)
}

func TestSharedCongestionPostponesOnlyTheLastHandoversToAReturnedNode(t *testing.T) {
	c := newLoadedCluster(t)
	n := c.nodes[0]
	n.kill()
	n.waitForOwnedCount(time.Second, 0)
	n.start()
	c.congestLinks(c.nodes...)
	c.run(time.Minute)
	if count := len(n.listOwned()); count < 6 || count == 8 {
		t.Errorf("the node owns %d partitions, expected 6 or 7", count)
	}
	c.congestLinks()
	n.waitForOwnedCount(10*time.Second, 8)
}

func TestSlowSurvivorOfAZoneKeepsItsPartitionsUntilTheZoneHasCaughtUp(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.waitUntilServed(time.Second)
	slow := c.listZone("z1")[0]
	c.reportLossOf(slow)
	c.expectNoEpochChange(10 * time.Second)
	if count := c.leader.GetStats().SlowNodeCount; count != 1 {
		t.Errorf("SlowNodeCount is %d, expected 1", count)
	}
	for _, n := range c.listZone("z0") {
		n.restartEmpty()
	}
	c.transferTime = 10 * time.Second
	c.run(4 * time.Second)
	if count := len(slow.listOwned()); count < 12 {
		t.Errorf("the slow node owns %d partitions during the catch-up, expected a survivor's share of 12", count)
	}
	slow.waitForOwnedCount(10*time.Second, 0)
}

func TestIdleNodesMakeNoBusyNodeAnOutlier(t *testing.T) {
	c := newMeasuredCluster(t)
	for index, n := range c.nodes {
		if index < 4 {
			n.setSpeed(newMeanDelay(1, 2), 0)
		} else {
			n.setSpeed(newMeanDelay(20, 20), 2000)
		}
	}
	c.run(2 * time.Second)
	c.nodes[4].setSpeed(newMeanDelay(50, 50), 1800)
	c.expectNoEpochChange(10 * time.Second)
}
