package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestSecondRepairInAZoneUsesItsWorkingNode(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 9, rackCount: 1, zoneCount: 3, partitionCount: 18})
	nodes := c.listZone("z0")
	nodes[0].kill()
	if c.run(2 * time.Minute); !c.hasOneCopyInEachZone() {
		t.Fatal("the first repair has left its zone")
	}
	nodes[1].kill()
	if c.run(2 * time.Minute); !c.hasOneCopyInEachZone() {
		t.Errorf("%s holds %d of the 18 copies of its zone, expected all", nodes[2].name, len(nodes[2].copies))
	}
}

func TestSecondReplacementOfAZonesOnlyNodeGetsItsCopies(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 1, zoneCount: 3, partitionCount: 6})
	replaceNode := func(failed *modelNode) *modelNode {
		failed.kill()
		c.zoneCount = 1 // Every new node is then in z0.
		c.addNodes(1, 1)
		c.run(2 * time.Minute)
		return c.nodes[len(c.nodes)-1]
	}
	first := replaceNode(c.listZone("z0")[0])
	c.waitUntilHealthy(0)
	if second := replaceNode(first); len(second.copies) != 6 {
		t.Errorf("the second replacement holds %d copies after 2 minutes, expected 6", len(second.copies))
	}
}

func TestDrainKeepsTheCopiesInTheirZoneBesideAnotherZonesRestart(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 1, zoneCount: 3, partitionCount: 120})
	drained := c.listZone("z0")[0]
	c.mustCall(newDrain(drained, true))
	var restarted *modelNode
	c.waitUntil(time.Minute, "a transfer", func() bool {
		for _, p := range c.leader.Partitions.List() {
			for _, n := range c.listZone("z2") {
				if p.Plan.GetLearner() != 0 && n.id != p.Info.Active.Owner && slices.Contains(p.Info.Active.Members, n.id) {
					restarted = n
				}
			}
		}
		return restarted != nil
	})
	restarted.kill()
	isDiverse := true
	for start := c.now; len(drained.copies) > 0; c.run(tickInterval) {
		if isDiverse = isDiverse && c.hasOneCopyInEachZone(); c.now-start == 5*time.Second {
			restarted.start()
		} else if c.now-start > 5*time.Minute {
			t.Fatalf("%s still holds %d copies", drained.name, len(drained.copies))
		}
	}
	if !isDiverse {
		t.Errorf("a partition has had two copies in one zone, expected that the drain uses the other node of z0")
	}
}

func TestSurvivorsShareThePartitionsIfAZoneFailsDuringAProbation(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 1, zoneCount: 3, partitionCount: 24})
	for _, n := range c.nodes {
		n.setSpeed(fast, 1000)
	}
	c.run(12 * time.Second)
	marked, failed := c.nodes[0], c.nodes[1]
	c.cut(marked, failed)
	if c.run(12 * time.Second); len(failed.listOwned()) == 0 {
		marked, failed = failed, marked
	}
	marked.waitForOwnedCount(0, 0)
	failed.kill()
	if c.run(10 * time.Minute); len(marked.listOwned()) < 8 {
		t.Errorf("%s owns %d of 24 partitions 10 minutes after the loss of %s, expected about half", marked.zone, len(marked.listOwned()), failed.zone)
	}
}

func TestPartitionThatIsFirstPlacedOnLostNodesServes(t *testing.T) {
	c := newUnstartedCluster(t, clusterShape{nodeCount: 4, rackCount: 4, partitionCount: 8})
	lost, last := c.nodes[:3], c.nodes[3]
	last.isPaused = true
	c.run(time.Second)
	for _, n := range lost {
		n.kill()
	}
	c.run(3 * time.Second)
	last.isPaused = false
	c.waitUntil(30*time.Second, "the placement", func() bool { return len(c.leader.Partitions.List()) > 0 })
	c.addNodes(2, 4)
	c.run(5 * time.Second)
	for _, n := range lost {
		c.mustCall(newRemoval(n, true, true))
	}
	c.run(30 * time.Second)
	listStopped := func() []*state.Partition {
		return slices.DeleteFunc(slices.Clone(c.leader.Partitions.List()), c.isServed)
	}
	if len(listStopped()) > 0 {
		t.Errorf("%d of 8 partitions do not serve beside three working nodes, expected none", len(listStopped()))
	}
}

func TestThreeNodesWithOneCutLinkKeepThreeCopies(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 12})
	c.cut(c.nodes[0], c.nodes[1])
	c.run(5 * time.Minute)
	c.waitUntilServed(0)
	if count := c.leader.GetStats().DegradedPartitionCount; count > 0 {
		t.Errorf("%d of 12 partitions have two copies, although %s reaches both other nodes", count, c.nodes[2].name)
	}
}

func TestOwnerWithoutBothReplicasRepairsItsPartition(t *testing.T) {
	issue := xfail.Mark(t)
	c := newCluster(t, clusterShape{nodeCount: 9, rackCount: 9, partitionCount: 1})
	_, _, first, second := c.getMembers()
	first.kill()
	second.kill()
	if c.run(5 * time.Minute); !c.isAllServed() {
		issue.Errorf("the partition does not serve after 5 minutes, although its owner runs and six nodes are idle")
	}
}

func TestMemoryCheckCountsNoSpaceThatIsSmallerThanACopy(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 12, rackCount: 1, zoneCount: 3, partitionCount: 4})
	for _, p := range c.leader.Partitions.List() {
		c.loads[p.Info.Partition] = modelLoad{liveBytes: copyMemoryBytes}
	}
	// A repair fills 75% of a quota, so each node has space for 0.8 further copies.
	for _, n := range c.nodes {
		n.memoryQuotaBytes = 24 * copyMemoryBytes / 10
	}
	c.run(2 * time.Second)
	checks := c.leader.GetStats().Zones[0].LossChecks
	isPromised := slices.ContainsFunc(checks, func(check *wire.LossCheck) bool { return check.Subject == "memory" && check.Verdict == wire.VerdictYes })
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	if c.run(5 * time.Minute); isPromised && c.leader.GetStats().DegradedPartitionCount > 0 {
		t.Errorf("%d partitions stay degraded, although the memory check of z0 has said yes", c.leader.GetStats().DegradedPartitionCount)
	}
}

func TestPartitionServesIfTheLearnerAndAMemberFailAfterTheSealOfAMove(t *testing.T) {
	issue := xfail.Mark(t)
	c := newSinglePartitionCluster(t, 9)
	p := c.getPartition(1)
	learner := c.findNonMember(p)
	c.activationDelay = time.Second
	c.runUntilBegin(newMove(p, learner))
	c.run(tickInterval)
	remaining := slices.DeleteFunc(slices.Clone(p.Info.Target.Members), func(id uint32) bool { return id == learner.id })
	learner.kill()
	c.nodesByID[remaining[0]].kill()
	c.holdsProposals = false
	if c.run(5 * time.Minute); !c.isAllServed() {
		issue.Errorf("the partition does not serve after 5 minutes, although two members of its active epoch run")
	}
}

func TestHealthyNodeKeepsItsPartitionsBesideSlowNodesInTwoZones(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 1, zoneCount: 3, partitionCount: 48})
	for _, n := range c.nodes {
		n.setSpeed(fast, 1000)
	}
	c.run(10 * time.Second)
	for index, n := range c.nodes[:2] {
		c.degradeLinks([]*modelNode{n}, c.nodes[index+1:], slowLink)
		n.setSpeed(delayed, 1000)
		c.run(15 * time.Second)
	}
	for _, n := range c.nodes[2:] {
		if len(n.listOwned()) == 0 {
			t.Errorf("the healthy %s of %s owns no partition", n.name, n.zone)
		}
	}
}
