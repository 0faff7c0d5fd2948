package fsm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

func newSinglePartitionCluster(t *testing.T, nodeCount int) *modelCluster {
	return newCluster(t, clusterShape{nodeCount: nodeCount, rackCount: nodeCount, partitionCount: 1})
}

func TestRestartOfAllNodesKeepsEachOwner(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 6, partitionCount: 30})
	previousEpochs := map[*state.Partition]*wire.EpochInfo{}
	for _, p := range c.leader.Partitions.List() {
		previousEpochs[p] = p.Info.Active
	}
	for _, n := range c.nodes {
		for _, loaded := range n.copies {
			loaded.AwaitsHashComparison = true
		}
		n.restartAfterPowerLoss()
	}
	c.waitUntilServed(time.Second)
	for p, previous := range previousEpochs {
		if active := p.Info.Active; active.Number == previous.Number || active.Owner != previous.Owner {
			t.Errorf("partition %d has epoch {%v}, expected a successor of {%v} with the same owner", p.Info.Partition, active, previous)
		}
	}
}

func TestKilledOwnerIsReplacedWithoutDelay(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 18})
	c.nodes[0].kill()
	c.waitUntilServed(0)
	for _, n := range c.leader.Nodes[1:] {
		if c.leader.leader.planner.GetPlanning(n).OwnerCount != 9 {
			t.Errorf("%s owns %d partitions, expected 9", n.Info.Name, c.leader.leader.planner.GetPlanning(n).OwnerCount)
		}
	}
}

func TestPausedOwnerIsReplacedOnceReplicasReportIt(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, _, _ := c.getMembers()
	owner.isPaused = true
	c.waitUntilServed(reachabilityTimeout)
}

func TestRestartedOwnerNeverResumesItsEpoch(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, first, _ := c.getMembers()
	first.kill()
	owner.start()
	c.waitUntilServed(0)
	if p.Info.Active.Number == 1 {
		t.Fatalf("epoch 1 is active after its owner restarted")
	}
}

func TestStalledOwnerIsReplacedUnlessEveryDiskStalls(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, first, second := c.getMembers()
	for _, isStalled := range []bool{true, false} {
		order := []*modelNode{owner, first, second}
		if !isStalled {
			slices.Reverse(order)
		}
		for _, n := range order {
			n.isStalled = isStalled
			c.expectNoEpochChange(tickInterval)
		}
		c.expectNoEpochChange(5 * time.Second)
	}
	owner.isStalled = true
	c.waitUntil(300*time.Millisecond, "another owner", func() bool { return p.Info.Active.Owner != owner.id })
	c.expectProblem("disk_stalled", "node drain "+owner.name)
}

func TestOwnerThatResignsIsReplaced(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, _, _ := c.getMembers()
	owner.findCopy(p.Info.Partition).resign()
	c.waitUntilServed(300 * time.Millisecond)
}

func TestNewEpochExceedsEveryPromise(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, _, first, _ := c.getMembers()
	first.findCopy(p.Info.Partition).promise(40)
	c.waitUntil(time.Second, "epoch 41", func() bool { return p.Info.Active.Number == 41 })
}

func TestNetworkStallChangesNoEpoch(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, first, second := c.getMembers()
	c.cut(owner, first)
	c.cut(owner, second)
	c.cut(first, second)
	c.expectNoEpochChange(3 * time.Second)
	delete(c.cuts, [2]*modelNode{first, second})
	c.expectNoEpochChange(2 * tickInterval)
	clear(c.cuts)
	c.expectNoEpochChange(3 * time.Second)
}

func TestPauseOfTheControllerMakesNoNodeSilent(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.now += time.Minute
	c.leader.Flush()
	if stats := c.leader.GetStats(); stats.UpNodeCount != 3 {
		t.Fatalf("%d nodes are up after the leader's pause, expected 3", stats.UpNodeCount)
	}
}

// TestEveryCutConverges tries each combination of the three links between members, and of both directions between each
// member and the controller.
func TestEveryCutConverges(t *testing.T) {
	for mask := range 1 << 9 {
		c := newSinglePartitionCluster(t, 3)
		p, owner, first, second := c.getMembers()
		members := []*modelNode{owner, first, second}
		for index, n := range members {
			if mask>>index&1 != 0 {
				c.cut(n, members[(index+1)%3])
			}
			n.dropsInbound, n.dropsOutbound = mask>>(3+index)&1 != 0, mask>>(6+index)&1 != 0
		}
		hasOwnerQuorum := c.isLinked(owner, first) || c.isLinked(owner, second)
		canFailOver := c.isLinked(first, second) && (!first.dropsInbound && !first.dropsOutbound || !second.dropsInbound && !second.dropsOutbound)
		c.run(8 * time.Second)
		description := fmt.Sprintf("mask %09b, epoch %d", mask, p.GetLatestEpoch().Number)
		if hasOwnerQuorum && !owner.dropsOutbound && p.GetLatestEpoch().Number != 1 {
			t.Errorf("%s: an owner that reports its quorum was replaced", description)
		}
		if (hasOwnerQuorum || canFailOver) && !c.isServed(p) {
			t.Errorf("%s: the partition is not served", description)
		}
		before := c.sumEpochs()
		if c.run(10 * time.Second); c.sumEpochs() != before {
			t.Errorf("%s: epochs still begin", description)
		}
	}
}

func TestFailoverWaitsUntilTheSealCanComplete(t *testing.T) {
	for name, restart := range map[string]func(*modelNode){
		"power loss": (*modelNode).restartAfterPowerLoss, "empty disk": (*modelNode).restartEmpty,
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 3)
			_, owner, first, _ := c.getMembers()
			owner.kill()
			restart(first)
			c.expectNoEpochChange(10 * time.Second)
			c.expectProblem("partition_waiting", "node remove "+owner.name+" --lost")
			owner.restartAfterPowerLoss()
			c.waitUntilHealthy(time.Second)
		})
	}
}

func TestSilentMemberIsReliedOnOnlyAFewTimes(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, first, _ := c.getMembers()
	first.dropsOutbound, first.findCopy(p.Info.Partition).IsCurrent = true, false
	owner.kill()
	c.run(10 * time.Second)
	if number := p.GetLatestEpoch().Number; number != 1+planner.MaxImmediateAttempts {
		t.Fatalf("epoch %d has begun, expected %d", number, 1+planner.MaxImmediateAttempts)
	}
	c.expectNoEpochChange(10 * time.Second)
	owner.start()
	c.waitUntilServed(time.Second)
}

func TestDeclaringANodeLostEndsTheWait(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	_, owner, first, _ := c.getMembers()
	c.expectRejection(newRemoval(owner, true, false), "is up")
	owner.kill()
	first.restartAfterPowerLoss()
	c.run(time.Second)
	c.mustCall(newRemoval(owner, true, false))
	c.waitUntilServed(0)
	c.waitUntilHealthy(time.Second)
	owner.start()
	if c.run(time.Second); owner.rejection == "" {
		t.Fatalf("the lost node %s registered again", owner.name)
	}
}

func TestFailoverPrefersTheAdvancedReplica(t *testing.T) {
	for _, test := range []struct {
		lead, expectedEpoch uint64
		failsFetches        bool
	}{{lead: planner.InSyncEntries + 1, expectedEpoch: 2}, {lead: 1, expectedEpoch: 3, failsFetches: true}} {
		c := newSinglePartitionCluster(t, 3)
		p, owner, _, _ := c.getMembers()
		// Among equals, the first in the list of members would win.
		replicas := slices.DeleteFunc(slices.Clone(p.Info.Active.Members), func(id uint32) bool { return id == owner.id })
		advanced := c.nodesByID[replicas[1]]
		advanced.findCopy(p.Info.Partition).Last = &wire.Position{Epoch: 1, Index: 1 + test.lead}
		c.failsFetches = test.failsFetches
		owner.kill()
		c.waitUntilServed(0)
		if active := p.Info.Active; active.Owner != advanced.id || active.Number != test.expectedEpoch {
			t.Errorf("%+v: active epoch %v, expected owner %d", test, active, advanced.id)
		}
	}
}

func TestOwnerThatMissesItsActivationIsReplaced(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, _, first, _ := c.getMembers()
	c.commit(state.Encode(&wire.Command{PartitionChanges: []*wire.PartitionChange{{
		Partition: p.Info.Partition, Revision: p.Info.Revision,
		Begin: &wire.EpochInfo{Number: 2, Owner: first.id, OwnerIncarnation: first.incarnation, Members: p.Info.Active.Members},
	}}}))
	c.holdsProposals = true
	c.settle()
	first.dropsInbound, first.dropsOutbound, c.holdsProposals = true, true, false
	if c.settle(); p.Info.Active.Number != 2 || c.isServed(p) {
		t.Fatalf("active epoch %v, expected epoch 2 with an owner that does not serve", p.Info.Active)
	}
	c.waitUntilServed(2100 * time.Millisecond)
}

func TestNewLeaderActsOnTheFirstReports(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 48, rackCount: 8, partitionCount: 512})
	for index := 0; index < 48; index += 8 {
		c.nodes[index].isPaused = true
	}
	c.holdsProposals = true
	c.run(time.Second)
	c.holdsProposals = false
	c.changeLeader()
	c.waitUntilServed(0)
	if failovers := c.leader.counters.Failovers; failovers < 60 || failovers > 66 {
		t.Errorf("%d failovers, expected about 64", failovers)
	}
	before := c.transferCount
	c.run(29 * time.Second)
	if c.transferCount != before {
		t.Fatalf("%d copies were rebuilt before the repair delay", c.transferCount-before)
	}
	c.waitUntilHealthy(10 * time.Second)
	c.run(10 * time.Second)
	c.expectDiverseRacks()
	c.expectEvenNodes()
	t.Logf("%d copies moved to replace 192", c.transferCount-before)
	if c.transferCount-before > 192*11/10 {
		t.Errorf("%d copies moved to replace 192", c.transferCount-before)
	}
}

func TestNewLeaderKeepsOwnersThatItHasNotHeard(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 3, partitionCount: 12})
	for _, n := range c.nodes[:3] {
		n.dropsOutbound = true
	}
	c.changeLeader()
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("node_silent", "network")
}

func TestStoppingNodeHandsOverAndGetsItsShareBack(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 18})
	n := c.nodes[0]
	n.isStopping = true
	c.settle()
	if count := c.leader.leader.planner.GetPlanning(c.leader.GetNode(n.id)).OwnerCount; count != 0 || !c.isAllServed() {
		t.Fatalf("the stopping node owns %d partitions, expected 0 and all served", count)
	}
	c.expectNoEpochChange(10 * time.Second)
	n.start()
	c.expectNoEpochChange(4 * time.Second)
	c.run(2 * time.Second)
	c.expectEvenNodes()
}

func TestFlappingNodeCausesFewChanges(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 3, partitionCount: 24})
	epochs, transfers := c.sumEpochs(), c.transferCount
	for range 30 {
		c.nodes[0].isPaused = true
		c.run(3 * time.Second)
		c.nodes[0].isPaused = false
		c.run(7 * time.Second)
	}
	// The node's 4 partitions leave, return once, and leave again.
	if changeCount := c.sumEpochs() - epochs; changeCount > 20 || c.transferCount != transfers {
		t.Fatalf("30 flaps caused %d epochs and %d transfers, expected at most 20 and none", changeCount, c.transferCount-transfers)
	}
}

func TestFirstPlacementReplacesANodeThatDies(t *testing.T) {
	c := newUnstartedCluster(t, clusterShape{nodeCount: 5, rackCount: 5, partitionCount: 10})
	last := c.nodes[4]
	last.isPaused = true
	c.run(time.Second)
	c.expectProblem("not_placed", "epochkv node")
	c.nodes[0].kill()
	last.isPaused = false
	c.waitUntilHealthy(3 * time.Second)
}

func TestFailoverEndsIfAStepOutlastsChangeTimeout(t *testing.T) {
	for delay, timeout := range map[time.Duration]time.Duration{2400 * time.Millisecond: 5 * time.Second, 6 * time.Second: 13 * time.Second} {
		c := newSinglePartitionCluster(t, 3)
		_, owner, _, _ := c.getMembers()
		c.activationDelay = delay
		owner.kill()
		c.waitUntilServed(timeout)
	}
}

func TestFailoverIsBoundedIfASurvivorsWritesTakeSeconds(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, _, _ := c.getMembers()
	c.writeLatency = 2300 * time.Millisecond
	c.activationDelay = 2 * c.writeLatency // The running write, and that of the start entry.
	owner.kill()
	if c.run(10 * time.Second); !c.isAllServed() {
		t.Errorf("no service after 10 s, although an activation takes %v", c.activationDelay)
	}
	c.waitUntilServed(10 * time.Second)
}

func TestEpochIsLoggedOnlyOnceItIsCommitted(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, _, _ := c.getMembers()
	c.holdsProposals = true
	owner.kill()
	for _, expectedCount := range []int{0, 1} {
		c.run(time.Second)
		if count := strings.Count(c.log.String(), `reason="failover`); count != expectedCount {
			t.Errorf("the log has %d failovers while holdsProposals is %t, expected %d", count, c.holdsProposals, expectedCount)
		}
		c.holdsProposals = false
	}
}
