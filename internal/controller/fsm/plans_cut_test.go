package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
)

func (n *modelNode) isActiveMember() bool {
	return slices.Contains(n.cluster.getPartition(1).Info.Active.Members, n.id)
}

func TestRepairEndsIfTheOwnerCannotReachTheOnlySpareNode(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, owner, failed, _ := c.getMembers()
	spare := c.findNonMember(p)
	c.cut(owner, spare)
	failed.kill()
	c.waitUntil(time.Minute, "the new member", func() bool { return spare.isActiveMember() })
	c.waitUntilHealthy(5 * time.Second)
	c.expectNoEpochChange(2 * time.Minute)
}

func TestRepairPrefersASpareNodeThatTheOwnerReaches(t *testing.T) {
	for spareIndex := range 2 {
		c := newSinglePartitionCluster(t, 5)
		_, owner, failed, _ := c.getMembers()
		cutOff := slices.DeleteFunc(slices.Clone(c.nodes), func(n *modelNode) bool { return n.isActiveMember() })[spareIndex]
		c.cut(owner, cutOff)
		failed.kill()
		if c.run(90 * time.Second); failed.isActiveMember() || cutOff.isActiveMember() {
			t.Errorf("members %v, expected neither %d nor %d", c.getPartition(1).Info.Active.Members, failed.id, cutOff.id)
		}
	}
}

func TestDrainEndsIfTheOwnerCannotReachTheOnlySpareNode(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, owner, leaving, _ := c.getMembers()
	c.cut(owner, c.findNonMember(p))
	c.mustCall(newDrain(leaving, true))
	if c.run(2 * time.Minute); leaving.isActiveMember() {
		t.Errorf("%s is still a member, although the other replica reaches the spare node", leaving.name)
	}
	c.expectNoEpochChange(2 * time.Minute)
}

func TestSlowReplicaThatAloneReachesTheLearnerCausesNoHandoverLoop(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, owner, failed, slow := c.getMembers()
	slow.setSpeed(delayed, 1000)
	c.run(c.leader.policy.PinDuration)
	c.leader.leader.health.GetHealth(c.leader.GetNode(slow.id)).Slowness = health.Slowness{IsSlow: true, DetectedAt: c.leader.clock.Now()}
	spare, firstEpoch := c.findNonMember(p), p.Info.Active.Number
	c.cut(owner, spare)
	failed.kill()
	c.run(3 * time.Minute)
	if epochCount := p.Info.Active.Number - firstEpoch; !spare.isActiveMember() || epochCount > 4 {
		t.Fatalf("members %v after %d epochs, expected node %d after at most 4", p.Info.Active.Members, epochCount, spare.id)
	}
	c.expectNoEpochChange(2 * time.Minute)
}

func TestRepairFindsTheSpareNodeThatTheOwnerReachesBesideTwoCuts(t *testing.T) {
	for reachableIndex := range 3 {
		c := newSinglePartitionCluster(t, 6)
		_, owner, failed, _ := c.getMembers()
		for index, spare := range slices.DeleteFunc(slices.Clone(c.nodes), (*modelNode).isActiveMember) {
			if index != reachableIndex {
				c.cut(owner, spare)
			}
		}
		failed.kill()
		if c.run(5 * time.Minute); failed.isActiveMember() {
			t.Errorf("%s is still a member, although the owner reaches spare node %d", failed.name, reachableIndex)
		}
	}
}

// newBalancingCluster returns a cluster that has 8 partitions, and has balanced them.
func newBalancingCluster(t *testing.T, nodeCount, rackCount int) *modelCluster {
	c := newCluster(t, clusterShape{nodeCount: nodeCount, rackCount: rackCount, partitionCount: 8})
	c.restartWithVersion(ids.MaxClusterVersion, c.nodes...)
	c.run(30 * time.Second)
	return c
}

func TestBalancingDoesNotReverseADrainBesideACut(t *testing.T) {
	for _, shape := range []struct{ nodeCount, rackCount, drainedIndex int }{{4, 1, 0}, {4, 1, 1}, {7, 3, 5}} {
		c := newBalancingCluster(t, shape.nodeCount, shape.rackCount)
		drained := c.nodes[shape.drainedIndex]
		c.cut(c.nodes[2], c.nodes[shape.nodeCount-1])
		c.mustCall(newDrain(drained, true))
		c.run(3 * time.Minute)
		if copyCount, stats := len(c.leader.GetNode(drained.id).Partitions), c.leader.GetStats(); copyCount+stats.DegradedPartitionCount > 0 {
			t.Errorf("%+v: %d copies on %s and %d degraded partitions, expected none", shape, copyCount, drained.name, stats.DegradedPartitionCount)
		}
		// A later attempt to restore diversity can succeed.
		epochSum := c.sumEpochs()
		if c.run(5 * time.Minute); c.sumEpochs() > epochSum+1 {
			t.Errorf("%+v: %d epochs after the drain, expected at most 1", shape, c.sumEpochs()-epochSum)
		}
	}
}

func TestBalancingSeldomRetriesACutLinkAndResumesWhenItHeals(t *testing.T) {
	c := newBalancingCluster(t, 3, 1)
	c.addNodes(1, 1)
	added := c.nodes[3]
	for _, n := range c.nodes[:3] {
		c.cut(n, added)
	}
	changingSeconds := 0
	for range 180 {
		c.run(time.Second)
		changingSeconds += state.CountIf(c.leader.GetStats().ChangingPartitionCount > 0)
	}
	if changingSeconds > 15 {
		t.Errorf("partitions were changing for %d s of 180, expected at most 15", changingSeconds)
	}
	clear(c.cuts)
	c.run(2 * time.Minute)
	if copyCount := len(c.leader.GetNode(added.id).Partitions); copyCount != 6 {
		t.Errorf("%s has %d copies, expected 6", added.name, copyCount)
	}
}

func TestShortCutKeepsTheLearner(t *testing.T) {
	c := newSinglePartitionCluster(t, 5)
	p, owner, leaving, _ := c.getMembers()
	c.transferTime = 10 * time.Second
	c.mustCall(newDrain(leaving, true))
	c.run(3 * time.Second)
	c.cut(owner, c.nodesByID[p.Plan.Learner])
	c.run(2 * time.Second)
	clear(c.cuts)
	c.waitUntil(6*time.Second, "the end of the first transfer", func() bool { return !leaving.isActiveMember() })
}

func TestOwnerThatBecomesSlowInARepairHandsOverIfAnotherSpareNodeExists(t *testing.T) {
	c := newSinglePartitionCluster(t, 5)
	p, owner, failed, fast := c.getMembers()
	owner.setSpeed(delayed, 1000)
	c.run(c.leader.policy.PinDuration)
	c.transferTime = 20 * time.Second
	failed.kill()
	c.waitUntil(time.Minute, "a learner", func() bool { return p.Plan.GetLearner() != 0 })
	cutOff := c.nodesByID[p.Plan.Learner]
	c.cut(fast, cutOff)
	c.run(time.Second)
	c.leader.leader.health.GetHealth(c.leader.GetNode(owner.id)).Slowness = health.Slowness{IsSlow: true, DetectedAt: c.now}
	c.waitUntil(5*time.Second, "the handover", func() bool { return p.Info.Active.Owner == fast.id })
	if c.run(40 * time.Second); failed.isActiveMember() || cutOff.isActiveMember() || p.Info.Active.Owner != fast.id {
		t.Errorf("epoch {%v}, expected owner %d, and neither %d nor %d", p.Info.Active, fast.id, failed.id, cutOff.id)
	}
}

func TestDrainOfAnOwnerSkipsASpareNodeThatNoReplicaReaches(t *testing.T) {
	c := newSinglePartitionCluster(t, 5)
	_, owner, first, second := c.getMembers()
	spares := slices.DeleteFunc(slices.Clone(c.nodes), (*modelNode).isActiveMember)
	c.transferTime = 5 * time.Second
	c.cut(owner, spares[0])
	c.cut(first, spares[1])
	c.cut(second, spares[1])
	c.mustCall(newDrain(owner, true))
	c.waitUntil(time.Minute, "the end of the drain", func() bool { return !owner.isActiveMember() && spares[0].isActiveMember() })
}

func TestSilentOwnerIsReplacedOnlyIfARepairCanFollow(t *testing.T) {
	c := newSinglePartitionCluster(t, 7)
	_, owner, failed, _ := c.getMembers()
	owner.dropsOutbound = true
	c.expectNoEpochChange(time.Minute)
	failed.kill()
	c.expectNoEpochChange(25 * time.Second)
	c.waitUntil(15*time.Second, "the repair", func() bool { return !failed.isActiveMember() })

	c = newSinglePartitionCluster(t, 3)
	_, owner, failed, _ = c.getMembers()
	owner.dropsOutbound = true
	failed.kill()
	c.expectNoEpochChange(6 * time.Minute)
}

func TestSilenceOfTheOwnerDoesNotPostponeARepair(t *testing.T) {
	for name, injectFault := range map[string]func(owner, replica *modelNode){
		"stalled disk": func(_, replica *modelNode) { replica.isStalled = true },
		"cut link":     func(owner, replica *modelNode) { owner.cluster.cut(owner, replica) },
	} {
		for _, silence := range []time.Duration{4 * time.Second, 20 * time.Second} {
			c := newSinglePartitionCluster(t, 7)
			p, owner, failed, _ := c.getMembers()
			firstEpoch := p.Info.Active.Number
			injectFault(owner, failed)
			for round := range 2 {
				owner.dropsOutbound = true
				c.run(silence)
				owner.dropsOutbound = false
				c.run(20*time.Second - silence)
				if hasChanged := p.Info.Active.Number != firstEpoch; hasChanged != (round == 1) {
					t.Errorf("%s, silences of %v: new epoch after round %d: %t, expected one after 30 s", name, silence, round, hasChanged)
				}
			}
			if c.leader.leader.planner.GetProgress(p).MissingMember != 0 {
				t.Errorf("%s, silences of %v: member %d is missing after 40 s, expected none", name, silence, c.leader.leader.planner.GetProgress(p).MissingMember)
			}
		}
	}
}

func TestSilentOwnerStaysBesideAWorkingReplica(t *testing.T) {
	c := newSinglePartitionCluster(t, 7)
	_, owner, replica, _ := c.getMembers()
	owner.dropsOutbound = true
	for range 6 {
		replica.isStalled = !replica.isStalled
		c.expectNoEpochChange(20 * time.Second)
	}
	replica.dropsOutbound = true
	c.expectNoEpochChange(6 * time.Minute)
}

func TestHandoverReconnectsACutReplicaWithoutASpareNode(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, cutOff, linked := c.getMembers()
	c.cut(owner, cutOff)
	if c.run(10 * time.Minute); p.Info.Active.Owner != linked.id {
		t.Errorf("owner %d lacks member %d, expected owner %d, which reaches both others", p.Info.Active.Owner, c.leader.leader.planner.GetProgress(p).MissingMember, linked.id)
	}
}

func (c *modelCluster) setPartitionRates(requestsPerSecond uint64) {
	for _, p := range c.leader.Partitions.List() {
		c.loads[p.Info.Partition] = modelLoad{requestsPerSecond: requestsPerSecond}
	}
}

func TestMemberThatReachesBothEndsOfACutOwnsNoMoreThanAfterANodesLoss(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 18})
	c.setPartitionRates(100) // The nodes report no CPU time, so nothing shows that one could bear all requests.
	c.cut(c.nodes[0], c.nodes[1])
	c.run(time.Minute)
	c.nodes[2].waitForOwnedCount(0, 9)
	c.expectNoEpochChange(3 * time.Minute)
}

func TestMemberThatReachesBothEndsOfACutReturnsItsExcessUnderLoad(t *testing.T) {
	for name, shape := range map[string]clusterShape{"racks": {rackCount: 3}, "zones": {rackCount: 1, zoneCount: 3}} {
		t.Run(name, func(t *testing.T) {
			shape.nodeCount, shape.partitionCount = 3, 18
			c := newCluster(t, shape)
			c.cut(c.nodes[0], c.nodes[1])
			c.nodes[2].waitForOwnedCount(time.Minute, 18)
			c.nodes[2].setSpeed(overloaded, 1000)
			c.nodes[2].waitForOwnedCount(2*time.Second, 9)
			c.nodes[2].setSpeed(fast, 1000)
			c.expectNoEpochChange(10 * time.Minute)
			c.expectProblem("partition_degraded", "repair the network, or add a node")
		})
	}
}

// TestEveryCutOfFourNodesEndsWithThreeCopiesIfPossible tries each combination of the six links between the members and a
// spare node, with a dead replica or without.
func TestEveryCutOfFourNodesEndsWithThreeCopiesIfPossible(t *testing.T) {
	for mask := range 1 << 7 {
		c := newCluster(t, clusterShape{nodeCount: 4, rackCount: 4, partitionCount: 1, policy: Policy{RepairDelay: 4 * time.Second}})
		p, owner, first, second := c.getMembers()
		nodes, bit := []*modelNode{owner, first, second, c.findNonMember(p)}, 1
		for index, a := range nodes {
			for _, b := range nodes[:index] {
				if bit++; mask>>(bit-1)&1 != 0 {
					c.cut(a, b)
				}
			}
		}
		if mask&1 != 0 {
			second.kill()
		}
		isPossible := slices.ContainsFunc(nodes[:3], func(n *modelNode) bool {
			return state.CountFunc(nodes, func(other *modelNode) bool { return c.isLinked(n, other) }) >= 3
		})
		c.run(40 * time.Second)
		if health := c.leader.leader.planner.AssessHealth(p); isPossible && (!c.isServed(p) || health.IsDegraded()) {
			t.Errorf("mask %07b: epoch {%v} has %d current copies, expected 3", mask, p.Info.Active, health.CurrentCount)
		}
		epochSum := c.sumEpochs()
		if c.run(80 * time.Second); c.sumEpochs() != epochSum {
			t.Errorf("mask %07b: %d epochs began after 40 s, expected none", mask, c.sumEpochs()-epochSum)
		}
	}
}
