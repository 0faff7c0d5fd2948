package fsm

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

func (c *modelCluster) expectDiverseRacks() {
	c.t.Helper()
	for _, p := range c.leader.Partitions.List() {
		racks := map[string]bool{}
		for _, id := range p.Info.Active.Members {
			racks[c.nodesByID[id].rack] = true
		}
		if len(racks) != 3 {
			c.t.Fatalf("partition %d is in racks %v, expected three", p.Info.Partition, racks)
		}
	}
}

// expectEvenNodes fails unless the active nodes' copy counts, and their owner counts, differ by at most one.
func (c *modelCluster) expectEvenNodes() {
	c.t.Helper()
	var copyCounts, ownerCounts []int
	for _, n := range c.leader.Nodes {
		if c.nodesByID[n.Info.Node].isActive() && !n.IsDraining {
			copyCounts, ownerCounts = append(copyCounts, len(n.Partitions)), append(ownerCounts, c.leader.leader.planner.GetPlanning(n).OwnerCount)
		}
	}
	if slices.Max(copyCounts)-slices.Min(copyCounts) > 1 || slices.Max(ownerCounts)-slices.Min(ownerCounts) > 1 {
		c.t.Fatalf("copy counts %v and owner counts %v, expected even ones", copyCounts, ownerCounts)
	}
}

func TestGrowthMovesTheMinimum(t *testing.T) {
	for _, rackCount := range []int{1, 3, 6} {
		c := newCluster(t, clusterShape{nodeCount: 6, rackCount: rackCount, partitionCount: 64})
		epochs := c.sumEpochs()
		for range 6 {
			c.addNodes(1, rackCount)
			c.run(time.Second)
		}
		for range 300 {
			c.run(tickInterval)
			for _, n := range c.leader.Nodes {
				if count := state.CountFunc(n.Partitions, func(p *state.Partition) bool { return p.Plan.GetLearner() == n.Info.Node }); count > 2 {
					t.Fatalf("%s is a learner of %d partitions, expected at most 2", n.Info.Name, count)
				}
			}
		}
		c.expectEvenNodes()
		t.Logf("%d racks: %d copies moved, %d epochs", rackCount, c.transferCount, c.sumEpochs()-epochs)
		if c.transferCount > 96*11/10 {
			t.Errorf("%d racks: %d copies moved, and the minimum is 96", rackCount, c.transferCount)
		}
		c.expectNoEpochChange(20 * time.Second)
	}
}

func TestRackDiversityReturnsWithTheRack(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 3, partitionCount: 12})
	c.nodes[0].kill()
	c.nodes[3].kill()
	c.waitUntilHealthy(40 * time.Second)
	c.nodes[0].start()
	c.nodes[3].start()
	c.run(20 * time.Second)
	c.expectDiverseRacks()
	c.expectEvenNodes()
	if copyCount := len(c.nodes[0].copies); copyCount != 6 {
		t.Fatalf("n1 keeps %d copies, expected 6", copyCount)
	}
}

func TestMassFailureDelaysRepair(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 8, rackCount: 8, partitionCount: 16})
	for _, n := range c.nodes[:3] {
		n.isPaused = true
	}
	c.run(2 * time.Minute)
	if c.transferCount != 0 {
		t.Fatalf("%d copies moved while 3 of 8 nodes were silent, expected none", c.transferCount)
	}
	c.expectProblem("partition_degraded", "repair waits")
}

func TestLoneOwnerRebuildsItsQuorumOnceBothReplicasAreAccountedFor(t *testing.T) {
	for name, remedy := range map[string]func(c *modelCluster, first, second *modelNode){
		"both are declared lost": func(c *modelCluster, first, second *modelNode) { c.declareLost(first, second) },
		"one returns":            func(_ *modelCluster, first, _ *modelNode) { first.start() },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 6)
			_, _, first, second := c.getMembers()
			first.kill()
			second.kill()
			c.expectNoEpochChange(2 * time.Minute)
			c.expectProblem("partition_waiting", "--lost")
			remedy(c, first, second)
			c.waitUntilServed(2 * time.Second)
			c.waitUntilHealthy(32 * time.Second)
		})
	}
}

func (c *modelCluster) declareLost(nodes ...*modelNode) {
	for _, n := range nodes {
		c.mustCall(newRemoval(n, true, true))
	}
}

func TestMoveReplacesOneMemberAndStays(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 3, partitionCount: 12})
	p, _, _, _ := c.getMembers()
	destination := c.findNonMember(p)
	c.mustCall(newMove(p, destination))
	c.expectRejection(wire.NewSplitRequest(p.Info.Partition), "busy with another change")
	c.changeLeader()
	p = c.getPartition(p.Info.Partition)
	c.waitUntilHealthy(time.Second)
	c.expectDiverseRacks()
	c.run(time.Minute)
	if active := p.Info.Active; active.Owner != destination.id || active.Number != 2 {
		t.Fatalf("active epoch %v, expected epoch 2 with owner %d", active, destination.id)
	}
	if holderCount := state.CountFunc(c.nodes, func(n *modelNode) bool { return n.findCopy(p.Info.Partition) != nil }); holderCount != 3 {
		t.Fatalf("%d nodes hold a copy, expected 3", holderCount)
	}
}

func TestMoveIsAbandonedWhenTheLearnerDies(t *testing.T) {
	for _, hasBegun := range []bool{false, true} {
		c := newSinglePartitionCluster(t, 4)
		p, owner, _, _ := c.getMembers()
		members, destination := p.Info.Active.Members, c.findNonMember(p)
		c.mustCall(newMove(p, destination))
		if hasBegun {
			c.holdsProposals = true
			c.run(2 * transferTime)
			c.commit(c.leader.TakeProposal())
			c.holdsProposals = false
		}
		destination.kill()
		c.waitUntilHealthy(0)
		if active := p.Info.Active; active.Owner != owner.id || !slices.Equal(active.Members, members) ||
			(active.Number == 3) != hasBegun || p.AbortReason == "" || len(p.Info.Learners) > 0 {
			t.Errorf("hasBegun %v: %v, expected the earlier owner and members, and an abort reason", hasBegun, p.PartitionRecord)
		}
	}
}

func TestMoveSurvivesOnlyAShortAbsenceOfAnotherMember(t *testing.T) {
	for absence, isExpected := range map[time.Duration]bool{time.Second: true, 5 * time.Second: false} {
		c := newSinglePartitionCluster(t, 4)
		p, _, absent, other := c.getMembers()
		destination := c.findNonMember(p)
		c.mustCall(newMove(p, destination))
		if p.Plan.Replaced == absent.id {
			absent = other
		}
		absent.kill()
		c.run(absence)
		if p.Info.Active.Number != 1 {
			t.Errorf("epoch %v became active while %s was missing", p.Info.Active, absent.name)
		}
		absent.start()
		c.waitUntilHealthy(time.Second)
		c.run(time.Second)
		if hasMoved := p.Info.Active.Owner == destination.id; hasMoved != isExpected {
			t.Errorf("absence of %v: %v, expected a move: %t", absence, p.PartitionRecord, isExpected)
		}
	}
}

func TestSplitReplacesTheParent(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, lagging, _ := c.getMembers()
	lagging.isPaused = true
	c.mustCall(wire.NewSplitRequest(1))
	c.mustCall(wire.NewSplitRequest(2))
	c.run(time.Second)
	reply := c.mustCall(wire.NewSplitRequest(1))
	if len(reply.Partitions) != 3 || reply.Partitions[0].Partition != 4 || reply.Partitions[2].Epoch != 2 || c.getPartition(3).Info.Active.IsSplit {
		t.Fatalf("partitions %v, expected 4, 5 and 3, the last in epoch 2", reply.Partitions)
	}
	c.expectRejection(&wire.AdminRequest{MovePartition: &wire.MovePartitionRequest{Partition: 1, Node: owner.name}}, "was split")
	owner.kill()
	lagging.isPaused = false
	c.waitUntilServed(1500 * time.Millisecond)
}

func TestAutomaticSplit(t *testing.T) {
	for name, test := range map[string]struct {
		load, otherLoad modelLoad
		expectedCount   int
	}{
		"40 MB":         {load: modelLoad{liveBytes: 40e6}, expectedCount: 16},
		"too large":     {load: modelLoad{liveBytes: 300e6}, expectedCount: 17},
		"too busy":      {load: modelLoad{requestsPerSecond: 200_000}, expectedCount: 17},
		"one busy key":  {load: modelLoad{requestsPerSecond: 200_000, hasOneKey: true}, expectedCount: 16},
		"all very busy": {modelLoad{requestsPerSecond: 400_000}, modelLoad{requestsPerSecond: 200_000}, 16},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 16})
			for id := range uint64(16) {
				c.loads[16+id] = test.otherLoad
			}
			c.loads[16] = test.load
			c.run(2 * time.Minute)
			if count := c.leader.Partitions.Len(); count != test.expectedCount || count == 16 && c.sumEpochs() != 16 {
				t.Fatalf("%d partitions with epochs that sum to %d, expected %d", count, c.sumEpochs(), test.expectedCount)
			}
		})
	}
}

func TestBusyPartitionsAreSpreadOnce(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 9})
	var busy []*state.Partition
	for _, p := range c.leader.Partitions.List() {
		if p.Info.Active.Owner == c.nodes[0].id {
			busy, c.loads[p.Info.Partition] = append(busy, p), modelLoad{requestsPerSecond: 100_000, hasOneKey: true}
		}
	}
	c.run(2 * time.Minute)
	if a, b, d := busy[0].Info.Active.Owner, busy[1].Info.Active.Owner, busy[2].Info.Active.Owner; a == b || b == d || a == d {
		t.Fatalf("the busy partitions have owners %d, %d and %d, expected three different ones", a, b, d)
	}
	c.expectEvenNodes()
	c.expectNoEpochChange(5 * time.Minute)
}

func TestDrainAndRemove(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 4, rackCount: 4, partitionCount: 8})
	n := c.nodes[0]
	c.mustCall(newDrain(n, true))
	c.expectRejection(newDrain(c.nodes[1], true), "2 nodes would remain")
	c.waitUntil(5*time.Second, "an empty node", func() bool { return len(n.copies) == 0 })
	c.expectRejection(newMove(c.getPartition(8), n), "draining")
	c.mustCall(newDrain(n, false))
	c.run(10 * time.Second)
	c.expectEvenNodes()
	c.waitUntil(5*time.Second, "the removal", func() bool { return c.mustCall(newRemoval(n, false, false)).Nodes[0].IsRemoved })
	if c.waitUntilHealthy(0); n.isRunning {
		t.Fatalf("the removed node still runs")
	}
}

func TestConcurrentDrainsKeepThreeNodes(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	c.leader.HandleAdmin(1, 1, newDrain(c.nodes[0], true))
	c.leader.HandleAdmin(1, 2, newDrain(c.nodes[1], true))
	c.settle()
	if count := c.leader.CountStayingNodes(nil); count != 3 || len(c.responses) != 2 || c.responses[1].Message == "" {
		t.Fatalf("%d nodes stay, with responses %v; expected 3, and the second call rejected", count, c.responses)
	}
}

func TestAcceptLossIsTheLastResort(t *testing.T) {
	c := newSinglePartitionCluster(t, 5)
	p, owner, first, _ := c.getMembers()
	c.expectRejection(c.newAcceptLoss(p), "needs no accept-loss")
	owner.kill()
	first.kill()
	c.run(3 * time.Second)
	c.expectRejection(c.newAcceptLoss(p), "--lost")
	c.mustCall(newRemoval(owner, true, false))
	c.expectRejection(newRemoval(first, true, false), "--force")
	c.mustCall(newRemoval(first, true, true))
	c.expectNoEpochChange(5 * time.Second)
	c.expectProblem("partition_lost", "accept-loss")
	c.mustCall(c.newAcceptLoss(p))
	c.waitUntilHealthy(2 * time.Second)
	if p.Info.ResetEpoch <= ids.LossEpochJump || p.Info.Active.Number < p.Info.ResetEpoch {
		t.Fatalf("%v, expected a reset epoch above %d", p.Info, ids.LossEpochJump)
	}
}

func TestRandomFaultsEndInAHealthyEvenCluster(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 3, partitionCount: 4, policy: policy.Policy{
			RepairDelay: 2 * time.Second, BalanceDelay: 500 * time.Millisecond, PinDuration: time.Second,
		}})
		c.t = &seededTest{t, seed}
		for range 60 {
			c.injectFault(random)
			c.run(tickInterval << random.IntN(6))
		}
		c.holdsProposals = false
		clear(c.cuts)
		for _, n := range c.nodes {
			if n.isPaused, n.isStalled, n.dropsInbound, n.dropsOutbound = false, false, false, false; !n.isRunning {
				n.start()
			}
		}
		c.waitUntilServed(5 * time.Second)
		c.run(20 * time.Second)
		c.waitUntilHealthy(0)
		c.expectDiverseRacks()
		c.expectEvenNodes()
		c.expectNoEpochChange(5 * time.Second)
	}
}

// seededTest names the seed in each failure.
type seededTest struct {
	*testing.T
	seed uint64
}

func (t *seededTest) Fatalf(format string, arguments ...any) {
	t.Helper()
	t.T.Fatalf("seed %d: "+format, append([]any{t.seed}, arguments...)...)
}

func (c *modelCluster) injectFault(random *rand.Rand) {
	n, other := c.nodes[random.IntN(len(c.nodes))], c.nodes[random.IntN(len(c.nodes))]
	partitions := c.leader.Partitions.List()
	p := partitions[random.IntN(len(partitions))]
	faults := []func(){
		n.kill, n.start, n.start, n.restartAfterPowerLoss, c.changeLeader,
		func() { n.isPaused = !n.isPaused },
		func() { n.isStalled = !n.isStalled },
		func() { n.dropsInbound = !n.dropsInbound },
		func() { n.dropsOutbound = !n.dropsOutbound },
		func() { c.cuts[[2]*modelNode{n, other}] = n != other },
		func() { clear(c.cuts) },
		func() { c.holdsProposals = random.IntN(3) == 0 },
		func() { c.leader.HandleAdmin(1, 1, newMove(p, n)) },
		func() { c.leader.HandleAdmin(1, 1, wire.NewSplitRequest(p.Info.Partition)) },
	}
	faults[random.IntN(len(faults))]()
}

func TestDrainingNodeTakesARepairOnlyAsTheLastCandidate(t *testing.T) {
	c := newSinglePartitionCluster(t, 5)
	p, _, first, second := c.getMembers()
	draining := c.findNonMember(p)
	isMember := func(n *modelNode) bool { return slices.Contains(p.Info.Active.Members, n.id) }
	c.mustCall(newDrain(draining, true))
	first.kill()
	c.waitUntil(10*time.Minute, "the first repair", func() bool { return !isMember(first) })
	if isMember(draining) {
		t.Fatalf("the draining node %s took a copy although another node could", draining.name)
	}
	second.kill()
	c.waitUntil(20*time.Minute, "a repair onto the draining node", func() bool { return isMember(draining) })
	first.start()
	c.waitUntil(time.Minute, "the drain to resume", func() bool { return !isMember(draining) })
}

func TestRackDiversityReturnsToAMovedPartition(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 6, rackCount: 3, partitionCount: 12})
	p, owner, missing, _ := c.getMembers()
	getRackPeer := func(n *modelNode) *modelNode { return c.nodes[(slices.Index(c.nodes, n)+3)%6] }
	destination := getRackPeer(owner)
	missing.isPaused, getRackPeer(missing).isPaused = true, true
	c.run(3 * time.Second)
	c.mustCall(newMove(p, destination))
	c.run(3 * time.Second)
	if members := p.Info.Active.Members; !slices.Contains(members, owner.id) || !slices.Contains(members, destination.id) {
		t.Fatalf("members %v, expected both %d and %d, which share a rack", members, owner.id, destination.id)
	}
	missing.isPaused, getRackPeer(missing).isPaused = false, false
	c.run(20 * time.Second)
	c.expectDiverseRacks()
	if actual := p.Info.Active.Owner; actual != destination.id {
		t.Fatalf("owner %d, expected %d", actual, destination.id)
	}
}
