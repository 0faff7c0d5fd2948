package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// divergedCluster has one partition, in which the replica wrong differs from both other members.
type divergedCluster struct {
	*modelCluster
	owner, correct, wrong *modelNode
}

func newDivergedCluster(t *testing.T) *divergedCluster {
	c := &divergedCluster{modelCluster: newSinglePartitionCluster(t, 5)}
	_, c.owner, c.correct, c.wrong = c.getMembers()
	c.correct.copies[0].HashMatchedIndex, c.wrong.copies[0].HasHashMismatch = 10, true
	c.run(2 * time.Second)
	return c
}

// expectNoEpochAt runs the cluster for a minute, and fails if an epoch begins with one of excluded as its owner.
func (c *modelCluster) expectNoEpochAt(excluded ...*modelNode) {
	c.t.Helper()
	for range 600 {
		c.run(100 * time.Millisecond)
		for _, n := range excluded {
			if epoch := c.getPartition(1).GetLatestEpoch(); epoch.Owner == n.id {
				c.t.Fatalf("epoch {%v} has owner %s, which would serve a diverged copy", epoch, n.name)
			}
		}
	}
}

func TestDivergedReplicaNeverBecomesTheOwner(t *testing.T) {
	for name, injectFault := range map[string]func(c *divergedCluster){
		"drain": func(c *divergedCluster) {
			c.mustCall(newDrain(c.owner, true))
		},
		"operator's move": func(c *divergedCluster) {
			c.mustCall(newMove(c.getPartition(1), c.wrong))
		},
		"handover while the other replica is down": func(c *divergedCluster) {
			c.correct.kill()
			c.run(time.Second)
			c.owner.isStopping = true
		},
		"handover while the other replica stops too": func(c *divergedCluster) { c.owner.isStopping, c.correct.isStopping = true, true },
		"failover while the other replica does not report": func(c *divergedCluster) {
			c.correct.dropsOutbound = true
			c.run(5 * time.Second)
			c.owner.kill()
		},
		"failover whose first owner cannot fetch the log": func(c *divergedCluster) {
			c.failsFetches = true
			c.owner.kill()
			c.wrong.copies[0].Last = &wire.Position{Epoch: c.wrong.copies[0].Last.Epoch, Index: c.wrong.copies[0].Last.Index + 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDivergedCluster(t)
			injectFault(c)
			c.expectNoEpochAt(c.wrong)
		})
	}
}

func TestPlannedHandoverWaitsForTheComparisonOfARestartedCopy(t *testing.T) {
	for _, hasMismatch := range []bool{false, true} {
		c := newSinglePartitionCluster(t, 3)
		p, _, restarted, _ := c.getMembers()
		restarted.copies[0].AwaitsHashComparison = true
		c.run(2 * time.Second)
		c.mustCall(newMove(p, restarted))
		if c.run(5 * time.Second); p.GetLatestEpoch().Owner == restarted.id {
			t.Fatalf("epoch {%v} has begun before the comparison of %s", p.GetLatestEpoch(), restarted.name)
		}
		restarted.copies[0].AwaitsHashComparison, restarted.copies[0].HasHashMismatch = false, hasMismatch
		if c.run(2 * time.Second); (p.GetLatestEpoch().Owner == restarted.id) == hasMismatch {
			t.Errorf("has_hash_mismatch %t: epoch {%v}, expected owner %s only after a match", hasMismatch, p.GetLatestEpoch(), restarted.name)
		}
	}
}

func TestFailoverPrefersACopyThatHasBeenComparedSinceItsRestart(t *testing.T) {
	for restartedIndex := range 2 {
		c := newSinglePartitionCluster(t, 3)
		p, owner, first, second := c.getMembers()
		replicas := []*modelNode{first, second}
		replicas[restartedIndex].copies[0].AwaitsHashComparison = true
		c.run(2 * time.Second)
		owner.kill()
		if c.waitUntilServed(time.Second); p.Info.Active.Owner != replicas[1-restartedIndex].id {
			t.Errorf("active epoch {%v}, expected owner %s", p.Info.Active, replicas[1-restartedIndex].name)
		}
	}
}

// The controller has no record of the mismatch, as after a rollback.
func TestReplicaThatPromisesALaterEpochBeforeItReportsItsMismatchIsNoSuccessor(t *testing.T) {
	for wrongIndex := range 2 {
		c := newSinglePartitionCluster(t, 3)
		p, owner, first, second := c.getMembers()
		wrong := []*modelNode{first, second}[wrongIndex]
		owner.kill()
		wrong.copies[0].promise(p.Info.Active.Number + 1)
		wrong.copies[0].HashMismatchEpoch = p.Info.Active.Number
		c.expectNoEpochAt(wrong)
	}
}

func TestOutvotedOwnerIsNotSelectedAgain(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, owner, first, second := c.getMembers()
	c.outvoteOwnerByDependentCopies()
	first.dropsOutbound, second.dropsOutbound = true, true
	c.run(5 * time.Second)
	owner.start()
	c.expectNoEpochChange(time.Minute)
	first.dropsOutbound = false
	if c.waitUntilServed(5 * time.Second); c.getPartition(1).Info.Active.Owner != first.id {
		t.Errorf("active epoch {%v}, expected owner %s", c.getPartition(1).Info.Active, first.name)
	}
}

// killOwnerBesideLaggingReplica leaves the latest writes only in the snapshot of the diverged copy.
func (c *divergedCluster) killOwnerBesideLaggingReplica() {
	c.owner.kill()
	wrong := c.wrong.copies[0]
	wrong.Last, wrong.LogBaseIndex = &wire.Position{Epoch: wrong.Last.Epoch, Index: 1000}, 900
	c.wrong.reportedAt = -time.Hour
}

func TestPartitionWaitsRatherThanCopyADivergedReplica(t *testing.T) {
	c := newDivergedCluster(t)
	c.killOwnerBesideLaggingReplica()
	c.expectNoEpochAt(c.wrong, c.correct)
	c.expectProblem("partition_waiting", "start or reconnect "+c.owner.name)
	c.owner.copies[0].Last = c.wrong.copies[0].Last
	c.owner.start()
	if c.waitUntilServed(5 * time.Second); c.getPartition(1).Info.Active.Owner != c.owner.id {
		t.Errorf("active epoch {%v}, expected owner %s", c.getPartition(1).Info.Active, c.owner.name)
	}
}

func TestDivergedCopyWithTheLastWritesServesOnlyAfterAcceptLoss(t *testing.T) {
	c := newDivergedCluster(t)
	c.killOwnerBesideLaggingReplica()
	c.run(5 * time.Second)
	c.mustCall(newRemoval(c.owner, true, false))
	c.expectNoEpochAt(c.wrong, c.correct)
	c.expectProblem("partition_lost", "continue from that copy")
	c.mustCall(c.newAcceptLoss(c.getPartition(1)))
	c.waitUntilServed(5 * time.Second)
}

func TestReplicaThatDiffersBesideAnAbsentOutlierIsNoSuccessor(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	outlier, successor, replica := c.failOverFromOutvotedOwner()
	replica.copies[0].HasHashMismatch = true
	c.run(2 * time.Second)
	successor.isStopping = true
	c.expectNoEpochAt(outlier, replica)
}

// outvoteOwner makes both replicas of the only partition report a mismatch.
func (c *modelCluster) outvoteOwner() (owner *modelNode, isReplaced bool) {
	p, owner, first, second := c.getMembers()
	first.copies[0].HasHashMismatch, second.copies[0].HasHashMismatch = true, true
	c.run(2 * time.Second)
	return owner, p.Info.Active.Owner != owner.id
}

// outvoteOwnerByDependentCopies records the owner as the outlier, by a vote that does not replace it while it runs.
func (c *modelCluster) outvoteOwnerByDependentCopies() {
	c.t.Helper()
	_, _, rebuilt, _ := c.getMembers()
	rebuilt.copies[0].CopiedIndex = 10
	if owner, isReplaced := c.outvoteOwner(); isReplaced {
		c.t.Fatalf("%s was replaced, expected it to stay the owner", owner.name)
	}
}

func TestOutvotedOwnerIsReplacedWhileItRuns(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	outlier, isReplaced := c.outvoteOwner()
	if !isReplaced {
		t.Fatalf("%s is still the owner, expected a replica", outlier.name)
	}
	// The successor has fetched the last entries, which does not revoke the vote.
	_, successor, _, _ := c.getMembers()
	successor.copies[0].CopiedIndex = 10
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("hash_mismatch", "stop "+outlier.name)
}

func TestOwnerIsNotOutvotedByACopyAndItsSource(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.outvoteOwnerByDependentCopies()
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("hash_mismatch", "no majority")
}

func TestThreeDifferentCopiesChangeTheOwnerOnce(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	_, isFirstReplaced := c.outvoteOwner()
	if _, isSecondReplaced := c.outvoteOwner(); !isFirstReplaced || isSecondReplaced {
		t.Errorf("first owner replaced: %t, second: %t; expected only the first", isFirstReplaced, isSecondReplaced)
	}
}
