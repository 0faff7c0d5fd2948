package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestLossOfACutOwnerNeedsForceBesideAnEmptyDisk(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, emptied, lagging := c.getMembers()
	c.cut(owner, emptied)
	c.cut(owner, lagging)
	emptied.restartEmpty()
	c.run(3 * time.Second)
	c.expectRejection(newRemoval(owner, true, false), "--force")
}

func TestNodeThatStillReportsIsNotLost(t *testing.T) {
	for name, impair := range map[string]func(*modelNode){
		"stalled disk":             func(n *modelNode) { n.isStalled = true },
		"no message of the leader": func(n *modelNode) { n.dropsInbound = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 4)
			_, owner, other, _ := c.getMembers()
			impair(owner)
			c.mustCall(newRemoval(other, false, false)) // It raises the revision that owner awaits.
			c.run(5 * time.Second)
			c.expectRejection(newRemoval(owner, true, true), "is up")
			owner.kill()
			c.run(3 * time.Second)
			c.mustCall(newRemoval(owner, true, false))
		})
	}
}

func TestLossOfAReplicaNeedsForceWhileAnEmptyDiskIsRefilled(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, _, emptied, failed := c.getMembers()
	c.transferTime = 5 * time.Second
	failed.kill()
	emptied.restartEmpty()
	c.run(time.Second)
	c.expectRejection(newRemoval(failed, true, false), "--force")
	c.run(c.transferTime)
	c.mustCall(newRemoval(failed, true, false))
}

func TestSecondOfTwoConcurrentLossesNeedsForce(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	_, owner, first, _ := c.getMembers()
	owner.kill()
	first.kill()
	c.run(3 * time.Second)
	c.responses = nil
	c.leader.HandleAdmin(1, 1, newRemoval(owner, true, false))
	c.leader.HandleAdmin(1, 2, newRemoval(first, true, false))
	c.waitUntil(time.Second, "both responses", func() bool { return len(c.responses) == 2 })
	if c.leader.RemovedCount != 1 || c.responses[1].Status != api.Status_STATUS_INVALID {
		t.Errorf("%d nodes are removed after responses %v, expected 1 and a rejection", c.leader.RemovedCount, c.responses)
	}
}

func TestApplySkipsAnUnforcedSecondLoss(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	_, owner, first, _ := c.getMembers()
	command := &wire.Command{}
	for _, n := range []*modelNode{owner, first} {
		command.NodeChanges = append(command.NodeChanges, &wire.NodeChange{Node: n.id, Incarnation: n.incarnation, IsRemoved: true, IsLost: true})
	}
	if c.commit(state.Encode(command)); c.leader.RemovedCount != 1 {
		t.Errorf("%d nodes are removed, expected 1", c.leader.RemovedCount)
	}
	first.kill()
	c.mustCall(newRemoval(first, true, true))
}

func TestStatusAdvisesNoRestoreIfTheRemainingCopyHasEveryWrite(t *testing.T) {
	c, owner, absent := newClusterWithExclusion(t)
	p, _, _, _ := c.getMembers()
	owner.confirmExclusion(p.Info.Revision)
	owner.kill()
	c.mustCall(newRemoval(absent, true, true))
	c.mustCall(newRemoval(owner, true, true))
	c.run(5 * time.Second)
	c.expectProblem("partition_no_quorum", "add a node")
}

// acceptLossOfAllCopies empties every disk, and returns the version from which the epoch that accepts the loss jumps.
func (c *modelCluster) acceptLossOfAllCopies(p *state.Partition) uint64 {
	for _, n := range c.nodes {
		n.restartEmpty()
	}
	c.run(3 * time.Second)
	c.mustCall(c.newAcceptLoss(p))
	c.waitUntilHealthy(5 * time.Second)
	return p.Info.Active.VersionFloor
}

func TestLossNeedsForceBesideAMemberThatTheLeaderHasNotHeard(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, emptied, _ := c.getMembers()
	owner.kill()
	emptied.restartEmpty()
	c.run(time.Second)
	emptied.dropsOutbound = true
	c.expectRejection(newRemoval(owner, true, false), "--force")
	c.changeLeader()
	c.expectRejection(newRemoval(owner, true, false), "--force")
	c.mustCall(newRemoval(owner, true, true))
}

func TestNewLeaderAwaitsAReportBeforeALossDespiteALinkFailure(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, _, _ := c.getMembers()
	c.changeLeader()
	c.outbox = nil
	c.leader.HandleLinkFailure(owner.name)
	c.expectRejection(newRemoval(owner, true, true), "is up")
}

func TestAcceptLossIsRejectedAfterALaterRecoverableLoss(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.acceptLossOfAllCopies(c.getPartition(1))
	p, _, replica, _ := c.getMembers()
	epoch := p.Info.Active.Number
	c.mustCall(c.newAcceptLoss(p))
	c.run(5 * time.Second)
	replica.restartEmpty()
	c.run(time.Second)
	c.expectRejection(c.newAcceptLoss(p), "needs no accept-loss")
	if c.run(5 * time.Second); p.Info.Active.Number != epoch {
		t.Errorf("epoch %d after the repetitions, expected %d", p.Info.Active.Number, epoch)
	}
}

func TestSecondLossIsAcceptedIfTheCallPrecedesTheReports(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Second} {
		c := newSinglePartitionCluster(t, 3)
		c.acceptLossOfAllCopies(c.getPartition(1))
		c.run(delay)
		for _, n := range c.nodes {
			n.restartEmpty()
		}
		c.settle()
		if delay > 0 {
			c.changeLeader()
		}
		c.mustCall(c.newAcceptLoss(c.getPartition(1)))
		c.waitUntilHealthy(5 * time.Second)
	}
}

func TestSecondOfTwoConcurrentDrainsCountsOnlyWorkingNodes(t *testing.T) {
	c := newSinglePartitionCluster(t, 5)
	c.nodes[4].kill()
	c.run(3 * time.Second)
	c.responses = nil
	c.leader.HandleAdmin(1, 1, newDrain(c.nodes[0], true))
	c.leader.HandleAdmin(1, 2, newDrain(c.nodes[1], true))
	c.waitUntil(time.Second, "both responses", func() bool { return len(c.responses) == 2 })
	if c.responses[0].Status != api.Status_STATUS_OK || c.responses[1].Status != api.Status_STATUS_INVALID {
		t.Errorf("responses %v, expected a success and a rejection", c.responses)
	}
}
