package fsm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

const copyMemoryBytes = 1 << 20

// newZonedCluster returns 12 nodes in three zones, each with 24 copies of copyMemoryBytes and 1,000 requests a second.
func newZonedCluster(t *testing.T) *modelCluster {
	c := newCluster(t, clusterShape{nodeCount: 12, rackCount: 1, zoneCount: 3, partitionCount: 96})
	for _, p := range c.leader.Partitions.List() {
		c.loads[p.Info.Partition] = modelLoad{liveBytes: copyMemoryBytes}
	}
	for _, n := range c.nodes {
		n.setSpeed(fast, 1000)
	}
	c.run(2 * time.Second)
	return c
}

func (c *modelCluster) listZone(zone string) []*modelNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *modelNode) bool { return n.zone != zone })
}

func (c *modelCluster) countOwnedIn(zone string) (count int) {
	for _, n := range c.listZone(zone) {
		count += len(n.listOwned())
	}
	return count
}

func (c *modelCluster) hasOneCopyInEachZone() bool {
	return !slices.ContainsFunc(c.leader.Partitions.List(), func(p *state.Partition) bool {
		zones := map[string]bool{}
		for _, id := range p.Info.Active.Members {
			zones[c.nodesByID[id].zone] = true
		}
		return len(zones) != 3
	})
}

// degradeLinks makes both ends report link for each pair of first and second.
func (c *modelCluster) degradeLinks(first, second []*modelNode, link *wire.LinkReport) {
	for _, a := range first {
		for _, b := range second {
			for _, ends := range [][2]*modelNode{{a, b}, {b, a}} {
				report := link.CloneVT()
				report.Peer = ends[1].id
				ends[0].links = append(ends[0].links, report)
			}
		}
	}
}

func (c *modelCluster) expectVerdict(zone, subject, expected string) {
	c.t.Helper()
	for _, status := range c.leader.GetStats().Zones {
		for _, check := range status.LossChecks {
			if status.Name == zone && check.Subject == subject && check.Verdict == expected {
				return
			}
		}
	}
	c.t.Fatalf("zones %v, expected %s for the %s without %s", c.leader.GetStats().Zones, expected, subject, zone)
}

var (
	slowLink  = &wire.LinkReport{ExcessDelayUs: 100_000}
	lossyLink = &wire.LinkReport{ExpectedCount: 100, LostCount: 5}
)

func TestGrayZoneHandsOverOnceAndReturnsSlowly(t *testing.T) {
	others := func(c *modelCluster) []*modelNode { return slices.Concat(c.listZone("z0"), c.listZone("z2")) }
	for name, inject := range map[string]func(*modelCluster){
		"slow":  func(c *modelCluster) { c.degradeLinks(c.listZone("z1"), others(c), slowLink) },
		"lossy": func(c *modelCluster) { c.degradeLinks(c.listZone("z1"), others(c), lossyLink) },
		"cut from z2": func(c *modelCluster) {
			for _, a := range c.listZone("z1") {
				for _, b := range c.listZone("z2") {
					c.cut(a, b)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCluster(t)
			c.run(10 * time.Second)
			inject(c)
			c.waitUntil(4*time.Second, "the handovers", func() bool { return c.countOwnedIn("z1") == 0 })
			c.expectProblem("zone_slow", "network")
			c.run(20 * time.Second)
			hasMovedTwice := slices.ContainsFunc(c.leader.Partitions.List(), func(p *state.Partition) bool { return p.Info.Active.Number > 2 })
			if count := c.countOwnedIn("z0"); hasMovedTwice || count < 44 || count > 52 {
				t.Fatalf("z0 owns %d of 96 partitions, and a second move is %t, expected about half and none", count, hasMovedTwice)
			}
			clear(c.cuts)
			for _, n := range c.nodes {
				n.links = nil
			}
			c.expectNoEpochChange(25 * time.Second)
			for count := 0; count < 32; count = c.countOwnedIn("z1") {
				if c.run(time.Second); c.countOwnedIn("z1") > count+16 || c.now > 3*time.Minute {
					t.Fatalf("the zone owns %d partitions a second after %d, expected a gradual return", c.countOwnedIn("z1"), count)
				}
			}
		})
	}
}

func TestBadLinksChangeNoOwnerIfLoadExplainsThemOrAllHaveThem(t *testing.T) {
	for name, inject := range map[string]func(*modelCluster){
		"all links": func(c *modelCluster) { c.degradeLinks(c.nodes, c.nodes, lossyLink) },
		"one link":  func(c *modelCluster) { c.degradeLinks(c.nodes[:1], c.nodes[1:2], slowLink) },
		"full receive buffers in a zone": func(c *modelCluster) {
			c.degradeLinks(c.listZone("z1"), c.nodes, lossyLink)
			for _, n := range slices.Concat(c.listZone("z0"), c.listZone("z2")) {
				n.links = nil
			}
		},
		"an overloaded zone": func(c *modelCluster) {
			c.degradeLinks(c.listZone("z1"), c.nodes, lossyLink)
			for _, n := range c.listZone("z1") {
				// With a lasting delay, it would hand over a share of its partitions as a straggler.
				n.setSpeed(&wire.Responsiveness{PeakDelayUs: 110_000, IsOverloaded: true}, 1000)
			}
		},
		"a zone whose load has risen": func(c *modelCluster) {
			c.degradeLinks(c.listZone("z1"), c.nodes, slowLink)
			for _, n := range c.listZone("z1") {
				n.setSpeed(delayed, 4000)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newZonedCluster(t)
			inject(c)
			c.expectNoEpochChange(20 * time.Second)
		})
	}
}

// An overload with a sustained delay makes the zone's nodes stragglers, which hand over a share at a time.
func TestBadLinksOfAnOverloadedZoneCauseNoFurtherHandover(t *testing.T) {
	listOwnedCounts := func(hasBadLinks bool) (counts []int) {
		c := newZonedCluster(t)
		if hasBadLinks {
			c.degradeLinks(c.listZone("z1"), c.nodes, lossyLink)
		}
		for _, n := range c.listZone("z1") {
			n.setSpeed(overloaded, 1000)
		}
		for range 20 {
			c.run(time.Second)
			if count := c.leader.GetStats().SlowNodeCount; count != 0 {
				t.Fatalf("SlowNodeCount is %d with hasBadLinks %t, expected 0", count, hasBadLinks)
			}
			counts = append(counts, c.countOwnedIn("z1"))
		}
		return counts
	}
	if counts, expected := listOwnedCounts(true), listOwnedCounts(false); !slices.Equal(counts, expected) || counts[len(counts)-1] == 0 {
		t.Errorf("z1 owns %v partitions in successive seconds, expected %v as without bad links, and never 0", counts, expected)
	}
}

func TestLossyNodeHandsOver(t *testing.T) {
	c := newLoadedCluster(t)
	c.degradeLinks(c.nodes[:1], c.nodes[1:], lossyLink)
	c.nodes[0].links = nil // Only its own packets are lost.
	c.nodes[0].waitForOwnedCount(4*time.Second, 0)
	if count := c.leader.GetStats().SlowNodeCount; count != 1 {
		t.Errorf("SlowNodeCount is %d, expected 1", count)
	}
}

func TestRepairOfAZoneStaysWithinTheQuotasAndItsReturnUndoesIt(t *testing.T) {
	for quotaCopyCount, expectedCopyCount := range map[int]int{30: 24, 40: 30, 48: 36} {
		t.Run(fmt.Sprint(quotaCopyCount), func(t *testing.T) {
			c := newZonedCluster(t)
			for _, n := range c.nodes {
				n.memoryQuotaBytes = uint64(quotaCopyCount) * copyMemoryBytes
			}
			c.run(2 * time.Second)
			c.expectVerdict("z0", "memory", map[bool]string{true: wire.VerdictYes, false: wire.VerdictNo}[expectedCopyCount == 36])
			for _, n := range c.listZone("z0") {
				n.kill()
			}
			c.run(90 * time.Second)
			c.expectProblem("zone_down", "75%")
			for _, n := range slices.Concat(c.listZone("z1"), c.listZone("z2")) {
				if len(n.copies) != expectedCopyCount {
					t.Errorf("%s holds %d copies, expected %d", n.name, len(n.copies), expectedCopyCount)
				}
			}
			c.expectVerdict("z1", "copies", wire.VerdictNo)
			for _, n := range c.listZone("z0") {
				n.restartAfterPowerLoss()
			}
			c.run(time.Minute)
			if !c.hasOneCopyInEachZone() {
				t.Errorf("a partition has two copies in one zone a minute after the return")
			}
			c.expectEvenNodes()
			c.expectVerdict("z1", "copies", wire.VerdictYes)
		})
	}
}

func TestRepairOfANodeTakesNoOtherOverItsQuota(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.nodes {
		n.memoryQuotaBytes = 26 * copyMemoryBytes
	}
	c.nodes[0].kill()
	for range 60 {
		c.run(time.Second)
		if index := slices.IndexFunc(c.nodes, func(n *modelNode) bool { return len(n.copies) > 26 }); index >= 0 {
			t.Fatalf("%s holds %d copies, expected at most 26", c.nodes[index].name, len(c.nodes[index].copies))
		}
	}
	if count := c.leader.GetStats().DegradedPartitionCount; count < 2 || count > 8 {
		t.Errorf("%d partitions are degraded, expected the few for which no node has space", count)
	}
}

func TestRepairOfAZoneWaitsWhileTheSurvivorsAreOverloaded(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.nodes {
		n.setSpeed(overloaded, 1500)
	}
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	if c.run(time.Minute); c.transferCount != 0 {
		t.Fatalf("%d copies were rebuilt, expected none", c.transferCount)
	}
	for _, n := range c.nodes {
		n.setSpeed(fast, 1000)
	}
	c.waitUntilHealthy(20 * time.Second)
}

func TestNodeThatReportsADelayGetsOneRepairAtATime(t *testing.T) {
	for responsiveness, expectedCount := range map[*wire.Responsiveness]int{fast: 2, delayed: 1} {
		c := newZonedCluster(t)
		c.transferTime = 10 * time.Second
		for _, n := range c.nodes {
			n.setSpeed(responsiveness, 1000)
		}
		c.nodes[0].kill()
		c.run(35 * time.Second)
		if count := c.leader.GetStats().ChangingPartitionCount; count != 3*expectedCount {
			t.Errorf("%v: %d repairs run, expected %d for each of the zone's three other nodes", responsiveness, count, expectedCount)
		}
	}
}

func TestLoadCheckUsesTheRatesThatNodesHaveSeen(t *testing.T) {
	c := newZonedCluster(t)
	runAt := func(responsiveness *wire.Responsiveness, rate uint64) {
		for _, n := range c.nodes {
			n.setSpeed(responsiveness, rate)
		}
		c.run(2 * time.Second)
	}
	c.expectVerdict("z0", "load", wire.VerdictUnknown)
	runAt(fast, 600)
	c.expectVerdict("z0", "load", wire.VerdictYes)
	runAt(overloaded, 1400)
	runAt(fast, 1000)
	c.expectVerdict("z0", "load", wire.VerdictNo)
}

func TestDrainKeepsTheCopiesInTheirZone(t *testing.T) {
	c := newZonedCluster(t)
	c.mustCall(newDrain(c.nodes[0], true))
	c.waitUntil(time.Minute, "the drain", func() bool { return len(c.nodes[0].copies) == 0 })
	if !c.hasOneCopyInEachZone() || c.transferCount != 24 {
		t.Errorf("%d copies moved, expected 24 within the zone", c.transferCount)
	}
}

func TestClusterAdoptsZonesInARollingRestart(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 1, partitionCount: 24})
	for index, n := range c.nodes {
		n.zone = fmt.Sprint("z", index/2)
		n.start()
		c.waitUntilHealthy(5 * time.Second)
	}
	c.waitUntil(time.Minute, "one copy in each zone", c.hasOneCopyInEachZone)
}

func TestReturningZoneGetsOwnersWhileItsCopiesMoveBack(t *testing.T) {
	c := newZonedCluster(t)
	c.transferTime = 20 * time.Second
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.run(55 * time.Second)
	repairedCount := c.transferCount
	for _, n := range c.listZone("z0") {
		n.start()
	}
	c.waitUntil(18*time.Second, "the return of the owners", func() bool { return c.countOwnedIn("z0") >= 24 })
	if repairedCount == 0 || c.transferCount != repairedCount {
		t.Errorf("%d copies were rebuilt before the return and %d after it, expected some and none", repairedCount, c.transferCount-repairedCount)
	}
}

func TestOverloadedZoneGetsOwnersBackOnlyIfMostNodesAreOverloaded(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.run(10 * time.Second)
	for _, n := range c.listZone("z0") {
		n.start()
		n.setSpeed(overloaded, 1000)
	}
	c.run(20 * time.Second)
	if count := c.countOwnedIn("z0"); count > 4 {
		t.Fatalf("the overloaded zone owns %d partitions beside idle zones, expected at most one for each node", count)
	}
	for _, n := range c.nodes {
		n.setSpeed(overloaded, 1000)
	}
	c.waitUntil(18*time.Second, "the return of the owners", func() bool { return c.countOwnedIn("z0") >= 24 })
	c.run(2 * time.Second)
	c.expectNoEpochChange(30 * time.Second)
}

func TestReturnOfAZoneResumesAsSoonAsASlowLinkRecovers(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.run(10 * time.Second)
	for _, n := range c.listZone("z0") {
		n.start()
	}
	c.waitUntil(18*time.Second, "the first handover", func() bool { return c.countOwnedIn("z0") > 0 })
	c.degradeLinks(c.listZone("z1")[:1], c.listZone("z2")[:1], slowLink)
	c.run(1500 * time.Millisecond)
	for _, n := range c.nodes {
		n.links = nil
	}
	count := c.countOwnedIn("z0")
	c.waitUntil(2*time.Second, "the next handover", func() bool { return c.countOwnedIn("z0") > count })
}
