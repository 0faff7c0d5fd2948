package fsm

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

// listPeersIn returns the nodes of zone that share a partition with n, those that share most first.
func (n *modelNode) listPeersIn(zone string) []*modelNode {
	sharedCounts := map[*modelNode]int{}
	for _, p := range n.cluster.leader.GetNode(n.id).Partitions {
		for _, id := range p.Info.Active.Members {
			sharedCounts[n.cluster.nodesByID[id]]++
		}
	}
	peers := slices.DeleteFunc(n.cluster.listZone(zone), func(peer *modelNode) bool { return sharedCounts[peer] == 0 })
	slices.SortStableFunc(peers, func(a, b *modelNode) int { return cmp.Compare(sharedCounts[b], sharedCounts[a]) })
	return peers
}

// Two peers of one node are slow, and a third has a limit. The survivors' mean is 16 partitions.
func TestFailoverOfAZoneOverloadsNoPeerOfSlowNodes(t *testing.T) {
	const maxOwnedCount, maxSlowOwnedCount = 21, 5
	c := newCluster(t, clusterShape{nodeCount: 48, rackCount: 1, zoneCount: 3, partitionCount: 512})
	for _, n := range c.nodes {
		n.setSpeed(fast, 1000)
	}
	c.run(2 * time.Second)
	peers := c.listZone("z1")[0].listPeersIn("z2")
	slowNodes, limited := peers[:2], peers[2]
	for _, n := range slowNodes {
		n.setSpeed(delayed, 1000)
		n.waitForOwnedCount(2*time.Second, 0)
	}
	limited.setSpeed(overloaded, 1000)
	c.run(2 * time.Second)
	limited.setSpeed(fast, 1000)
	c.run(time.Second)
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.waitUntil(3*time.Second, "the failover", func() bool { return c.countOwnedIn("z0") == 0 })
	for _, n := range c.nodes {
		expected := maxOwnedCount
		if slices.Contains(slowNodes, n) {
			expected = maxSlowOwnedCount
		}
		if count := len(n.listOwned()); count > expected {
			t.Errorf("%s owns %d partitions, expected at most %d", n.name, count, expected)
		}
	}
}
