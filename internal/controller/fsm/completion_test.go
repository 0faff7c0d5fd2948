package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestRegistrationCausesNoCommandOfAnUnreachedVersion(t *testing.T) {
	for _, isRegistrationFirst := range []bool{false, true} {
		c := newVersion4Cluster(t, 3)
		c.restartWithVersion(ids.ClusterVersion5, c.nodes...)
		steps := []func(){
			func() { c.leader.RaiseClusterVersion(ids.ClusterVersion5) },
			func() {
				c.deliver(&wire.Envelope{Register: &wire.Register{Name: "n9", MaxClusterVersion: 4}, ReplyAddress: "n9"})
			},
		}
		if isRegistrationFirst {
			slices.Reverse(steps)
		}
		steps[0]()
		steps[1]()
		proposal, command := c.leader.TakeProposal(), &wire.Command{}
		c.requireNoError(command.UnmarshalVT(proposal))
		if c.commit(proposal); ids.ClusterVersion(command.FormatVersion) > c.leader.ClusterVersion {
			t.Errorf("command %v has committed, and the cluster version is %d", command, c.leader.ClusterVersion)
		}
	}
}

func TestNewClusterVersionIsPushedToEveryNode(t *testing.T) {
	c := newVersion4Cluster(t, 4)
	c.restartWithVersion(ids.ClusterVersion5, c.nodes...)
	c.leader.RaiseClusterVersion(ids.ClusterVersion5)
	c.commit(c.leader.TakeProposal())
	c.leader.Flush()
	count := state.CountFunc(c.outbox, func(sent sentMessage) bool {
		return c.decodeEnvelope(sent.payload).GetMapUpdate().GetClusterVersion() == uint32(ids.ClusterVersion5)
	})
	if count != len(c.nodes) {
		t.Errorf("%d nodes were sent the new version, expected %d", count, len(c.nodes))
	}
}

func TestOwnerIsRepairedAfterAFailoverToADeadReplica(t *testing.T) {
	c := newSinglePartitionCluster(t, 7)
	p, owner, first, second := c.getMembers()
	first.isPaused, second.isPaused = true, true
	c.run(10 * time.Second)
	if target := p.Info.Target; target == nil || target.Owner == owner.id {
		t.Fatalf("target %v, expected that the replicas' last reports have caused a failover", target)
	}
	c.expectProblem("partition_waiting", "--lost")
	c.declareLost(first, second)
	c.waitUntilServed(c.leader.policy.RepairDelay)
}

func TestSurvivorsThatSharedNoPartitionRepairEachOther(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 4, rackCount: 3, partitionCount: 16})
	for _, n := range c.nodes[1:3] {
		n.kill()
	}
	c.run(3 * time.Second)
	for _, n := range c.nodes[1:3] {
		c.mustCall(newRemoval(n, true, true))
	}
	c.run(10 * time.Second)
	for _, p := range c.leader.Partitions.List() {
		if c.leader.IsOwnerRegistered(p.Info.Active) {
			continue
		}
		c.mustCall(c.newAcceptLoss(p))
	}
	c.waitUntilServed(10 * time.Second)
}

func TestRemovalFinishesWithoutItsCaller(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	_, _, removed, _ := c.getMembers()
	c.mustCall(newRemoval(removed, false, false))
	c.changeLeader()
	c.waitUntil(10*time.Second, "the removal", func() bool { return c.leader.IsRemoved(removed.id) })
}

func TestUndrainCancelsARemoval(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	_, _, n, _ := c.getMembers()
	if status := c.mustCall(newRemoval(n, false, false)).Nodes[0]; !status.IsRetiring {
		t.Errorf("status {%v}, expected is_retiring", status)
	}
	c.mustCall(newDrain(n, false))
	c.mustCall(newDrain(n, true))
	if c.run(time.Minute); c.leader.IsRemoved(n.id) {
		t.Errorf("%s is removed, expected only a drain", n.name)
	}
}

func TestRemovalOfADrainedNodeLeavesThreeWorkingNodes(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, _, failed, _ := c.getMembers()
	drained := c.findNonMember(p)
	c.mustCall(newDrain(drained, true))
	failed.kill()
	c.expectRejection(newRemoval(drained, false, false), "2 nodes would be up")
	drained.kill()
	c.mustCall(newRemoval(drained, false, false))
}

func TestRemovalCountsNoIsolatedOrStalledNodeAsWorking(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		c := newSinglePartitionCluster(t, 4)
		p, owner, failed, other := c.getMembers()
		drained := c.findNonMember(p)
		c.mustCall(newDrain(drained, true))
		if failed.isStalled = isStalled; !isStalled {
			for _, peer := range []*modelNode{owner, other, drained} {
				c.cut(failed, peer)
			}
		}
		c.run(5 * time.Second)
		c.expectRejection(newRemoval(drained, false, false), "2 nodes would be up")
		if count := c.leader.GetStats().UpNodeCount; !isStalled && count != 3 {
			t.Errorf("%d nodes are up beside an isolated one, expected 3", count)
		}
	}
}

func TestNodesThatFailedLongAgoDelayNoRepair(t *testing.T) {
	c := newSinglePartitionCluster(t, 7)
	for range 4 {
		_, _, failed, _ := c.getMembers()
		failed.kill()
		c.run(time.Second)
		c.waitUntilHealthy(2 * c.leader.policy.RepairDelay)
	}
}

func TestStatusNamesTheRelayAndTheNextMembers(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	c.transferTime = time.Minute
	p, owner, relayed, _ := c.getMembers()
	learner := c.findNonMember(p)
	c.mustCall(newMove(p, learner))
	if status := c.leader.leader.status.newPartitionsReply(p).Partitions[0]; len(status.NextMembers) != 3 || !slices.Contains(status.NextMembers, learner.name) {
		t.Errorf("status {%v}, expected three next_members with %s", status, learner.name)
	}
	c.deliver(&wire.Envelope{ClusterId: testClusterID, Report: relayed.lastReport, ReplyAddress: relayed.name, RelayAddress: owner.name})
	if status := c.leader.leader.status.newNodesReply(c.leader.GetNode(relayed.id)).Nodes[0]; status.RelayAddress != owner.name {
		t.Errorf("status {%v}, expected relay_address %s", status, owner.name)
	}
}
