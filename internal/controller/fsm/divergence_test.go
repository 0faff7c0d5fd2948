package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/planner"
)

func TestMismatchPreventsTheRepairOfTheCopyThatCanDecideIt(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, owner, correct, absent := c.getMembers()
	correct.copies[0].HasHashMismatch = true
	absent.kill()
	c.run(time.Minute)
	if !slices.Contains(p.Info.Active.Members, absent.id) {
		t.Fatalf("members %v, expected that %s is not replaced", p.Info.Active.Members, absent.name)
	}
	absent.start()
	absent.copies[0].HasHashMismatch = true
	c.run(2 * time.Second)
	c.expectProblem("hash_mismatch", "stop "+owner.name)
}

func TestMismatchAbandonsAMove(t *testing.T) {
	c := newSinglePartitionCluster(t, 4)
	p, _, differing, _ := c.getMembers()
	c.transferTime = 5 * time.Second
	c.mustCall(newMove(p, c.findNonMember(p)))
	differing.copies[0].HasHashMismatch = true
	c.expectNoEpochChange(10 * time.Second)
}

func TestCopyOfTheOwnerIsNoVoteUntilAllCopiesHaveAgreed(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, _, differing, rebuilt := c.getMembers()
	differing.copies[0].HasHashMismatch, differing.copies[0].HashMatchedIndex = true, 9
	rebuilt.copies[0].CopiedIndex, rebuilt.copies[0].HashMatchedIndex = 10, 20
	c.run(2 * time.Second)
	c.expectProblem("hash_mismatch", "no majority")
	c.expectProblem("hash_mismatch", "move the partition to a correct member, and only then empty the wrong nodes one at a time")
	differing.copies[0].HashMatchedIndex = 10
	c.run(2 * time.Second)
	c.expectProblem("hash_mismatch", "stop "+differing.name)
}

func TestFailoverAvoidsTheReplicaThatDiffers(t *testing.T) {
	for _, isFirstDifferent := range []bool{false, true} {
		c := newSinglePartitionCluster(t, 3)
		p, owner, correct, differing := c.getMembers()
		if isFirstDifferent {
			correct, differing = differing, correct
		}
		differing.copies[0].HasHashMismatch = true
		c.run(2 * time.Second)
		owner.kill()
		if c.waitUntilServed(0); p.Info.Active.Owner != correct.id {
			t.Errorf("active epoch %v, expected owner %d", p.Info.Active, correct.id)
		}
	}
}

func TestPartialCopyCountsAsLost(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, damaged, _ := c.getMembers()
	owner.kill()
	damaged.copies[0].IsPartial = true
	damaged.restartAfterPowerLoss()
	c.run(3 * time.Second)
	c.expectRejection(newRemoval(owner, true, false), "--force")
	c.mustCall(newRemoval(owner, true, true))
	c.expectNoEpochChange(3 * time.Second)
	c.expectProblem("partition_lost", "accept-loss")
	c.mustCall(c.newAcceptLoss(p))
}

func TestMismatchLastsUntilTheMemberMatches(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, _, differing, _ := c.getMembers()
	differing.copies[0].HasHashMismatch = true
	c.run(2 * time.Second)
	differing.copies[0].HasHashMismatch = false
	c.changeLeader()
	c.run(time.Minute)
	c.expectProblem("hash_mismatch", "stop "+differing.name)
	differing.copies[0].HashMatchedIndex = 10
	if c.run(2 * time.Second); c.leader.GetStats().HashMismatchCount != 0 {
		t.Errorf("mismatched members %v after a match, expected none", p.MismatchedMembers)
	}
}

func TestAbsentReplicasOfADivergedOwnerAreNotReplaced(t *testing.T) {
	c := newSinglePartitionCluster(t, 5)
	_, _, first, second := c.getMembers()
	c.outvoteOwnerByDependentCopies()
	first.kill()
	second.kill()
	c.expectNoEpochChange(10 * time.Minute)
}

// failOverAfterLossBesideDivergedOwner declares one of two correct replicas lost, and restarts their diverged owner.
// It returns the IDs of the next owner and of the remaining correct replica.
func (c *modelCluster) failOverAfterLossBesideDivergedOwner() (ownerID, correctID uint32) {
	p, owner, correct, lost := c.getMembers()
	correct.copies[0].HasHashMismatch = true
	c.run(2 * time.Second)
	lost.copies[0].HasHashMismatch = true
	c.run(2 * time.Second)
	lost.kill()
	c.mustCall(newRemoval(lost, true, false))
	c.run(5 * time.Second)
	// A fourth node has received a copy of the owner, which matches it.
	for _, n := range c.nodes {
		if rebuilt := n.findCopy(1); rebuilt != nil && n != correct && n != lost && n != owner {
			rebuilt.CopiedIndex, rebuilt.HashMatchedIndex = 10, 20
		}
	}
	c.changeLeader()
	c.run(2 * time.Second)
	owner.start()
	c.run(5 * time.Second)
	return c.getPartition(p.Info.Partition).Info.Active.Owner, correct.id
}

func TestCorrectCopySucceedsADivergedOwnerAfterTheOtherIsLost(t *testing.T) {
	for _, nodeCount := range []int{3, 4} {
		if ownerID, correctID := newSinglePartitionCluster(t, nodeCount).failOverAfterLossBesideDivergedOwner(); ownerID != correctID {
			t.Errorf("%d nodes: owner %d, expected %d", nodeCount, ownerID, correctID)
		}
	}
}

// selectsRestartedDivergedReplica restarts a diverged replica, calls afterRestart, and reports whether a failover selects that replica.
func (c *modelCluster) selectsRestartedDivergedReplica(divergedIndex int, afterRestart func(*modelCluster)) bool {
	p, owner, first, second := c.getMembers()
	diverged := []*modelNode{first, second}[divergedIndex]
	diverged.copies[0].HasHashMismatch = true
	c.run(2 * time.Second)
	diverged.start()
	diverged.copies[0].HasHashMismatch = false // The new process has compared no hash yet.
	afterRestart(c)
	c.run(5 * time.Second)
	owner.kill()
	c.waitUntilServed(0)
	return c.getPartition(p.Info.Partition).Info.Active.Owner == diverged.id
}

func TestLeaderRemembersARestartedDivergedReplica(t *testing.T) {
	for divergedIndex := range 2 {
		if newSinglePartitionCluster(t, 3).selectsRestartedDivergedReplica(divergedIndex, func(*modelCluster) {}) {
			t.Errorf("diverged replica %d is the owner, expected the other", divergedIndex)
		}
	}
}

func TestFailoverAvoidsARestartedDivergedReplica(t *testing.T) {
	for divergedIndex := range 2 {
		for _, c := range []*modelCluster{newVersion4Cluster(t, 3), newSinglePartitionCluster(t, 3)} {
			if c.selectsRestartedDivergedReplica(divergedIndex, (*modelCluster).changeLeader) {
				t.Errorf("cluster version %d: diverged replica %d is the owner, expected the other", c.leader.ClusterVersion, divergedIndex)
			}
		}
	}
}

func TestMatchBeforeAMismatchDoesNotClearAnOutlier(t *testing.T) {
	for divergedIndex := range 2 {
		c := newSinglePartitionCluster(t, 3)
		p, owner, first, second := c.getMembers()
		diverged := []*modelNode{first, second}[divergedIndex]
		first.copies[0].HashMatchedIndex, second.copies[0].HashMatchedIndex = 9, 9
		c.restartAfterMismatch(diverged, 2*time.Second)
		c.run(2 * time.Second)
		owner.kill()
		if c.waitUntilServed(0); p.Info.Active.Owner == diverged.id {
			t.Errorf("diverged replica %d is the owner, expected the other", divergedIndex)
		}
	}
}

// restartAfterMismatch reports a mismatch for each copy of diverged, and then stops that node for downtime.
func (c *modelCluster) restartAfterMismatch(diverged *modelNode, downtime time.Duration) {
	for _, report := range diverged.copies {
		report.HasHashMismatch = true
	}
	c.run(2 * time.Second)
	diverged.kill()
	c.run(downtime)
	diverged.start()
	for _, report := range diverged.copies {
		report.HasHashMismatch, report.HashMatchedIndex = false, 0
	}
}

func TestBalancingWaitsUntilAnOutlierMatches(t *testing.T) {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 6})
	diverged := c.nodes[2]
	diverged.kill()
	c.waitUntilServed(0)
	diverged.start()
	c.run(time.Second) // It joins the present epochs.
	c.restartAfterMismatch(diverged, planner.MismatchMemory)
	c.expectNoEpochChange(5 * time.Minute)
	for _, report := range diverged.copies {
		report.HashMatchedIndex = 10
	}
	c.run(time.Minute)
	c.expectEvenNodes()
}

// failOverFromOutvotedOwner kills an owner from which both replicas differ.
func (c *modelCluster) failOverFromOutvotedOwner() (outlier, successor, replica *modelNode) {
	p, outlier, successor, replica := c.getMembers()
	c.outvoteOwnerByDependentCopies()
	outlier.kill()
	successor.copies[0].HasHashMismatch, replica.copies[0].HasHashMismatch = false, false
	if c.waitUntilServed(0); p.Info.Active.Owner == replica.id {
		return outlier, replica, successor
	}
	return outlier, successor, replica
}

// blamesCorrectCopyAfterFailover fails over from an outvoted owner, and reports whether another member is an outlier
// while the third member's report still has the mismatch, with a promised_epoch that is epochLag below the active one.
func (c *modelCluster) blamesCorrectCopyAfterFailover(epochLag uint64) bool {
	p := c.getPartition(1)
	_, successor, replica := c.failOverFromOutvotedOwner()
	health := c.leader.leader.health
	report := health.FindCopy(health.GetNode(replica.id), p)
	report.HasHashMismatch, report.PromisedEpoch = true, p.Info.Active.Number-epochLag
	health.GetHealth(health.GetNode(replica.id)).HasHashMismatch = true
	outliers := health.ListOutliers(p)
	return slices.Contains(outliers, successor.id) || slices.Contains(outliers, replica.id)
}

func TestMismatchWithThePreviousOwnerBlamesNoCorrectCopy(t *testing.T) {
	if newSinglePartitionCluster(t, 3).blamesCorrectCopyAfterFailover(1) {
		t.Error("a correct copy is an outlier, expected only the previous owner")
	}
}

// Such a report can be a node's latest when the cluster version rises.
func TestMismatchFromBeforeClusterVersion3BlamesNoCorrectCopy(t *testing.T) {
	if newSinglePartitionCluster(t, 3).blamesCorrectCopyAfterFailover(0) {
		t.Error("a correct copy is an outlier, expected only the previous owner")
	}
}
