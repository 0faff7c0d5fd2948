package fsm

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

// takeSnapshotForMajorityLoss is takeSnapshot for a loss that the recovering members notice.
func (c *modelCluster) takeSnapshotForMajorityLoss() (rollBack func()) {
	restore, index := c.takeSnapshot(), c.index
	return func() {
		c.leader.SetUnverifiedRevision(index)
		c.follower.SetUnverifiedRevision(index)
		restore()
	}
}

func TestUnsealedPartitionIsVerifiedByItsMembers(t *testing.T) {
	c := newCurrentCluster(t, 4)
	c.findNonMember(c.getPartition(1)).kill()
	c.takeSnapshotForMajorityLoss()()
	if c.run(5 * time.Second); c.leader.leader.health.IsUnverified(c.getPartition(1)) {
		t.Error("the partition is unverified, although no member has promised a later epoch")
	}
}

func TestUnverifiedPartitionWaitsForASilentNode(t *testing.T) {
	c := newCurrentCluster(t, 4)
	owner := c.nodes[c.getPartition(1).Info.Active.Owner-1]
	owner.kill()
	c.takeSnapshotForMajorityLoss()()
	c.expectNoEpochChange(time.Minute)
	c.changeLeader()
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("partition_unverified", "--lost")
	c.expectRejection(newAcceptLoss(c.getPartition(1)), "--lost")
	owner.start()
	c.waitUntilHealthy(10 * time.Second)
}

// newClusterWithLostFailover returns a restarted cluster whose former owner has no entry of the lost epoch.
func newClusterWithLostFailover(t *testing.T) *modelCluster {
	c := newCurrentCluster(t, 3)
	rollBack := c.takeSnapshotForMajorityLoss()
	c.nodes[c.getPartition(1).Info.Active.Owner-1].kill()
	c.run(5 * time.Second)
	for _, n := range c.nodes {
		n.kill()
	}
	rollBack()
	c.restartWithVersion(c.leader.ClusterVersion, c.nodes...)
	return c
}

func TestPartitionWhoseFailoverWasLostServesAfterARestart(t *testing.T) {
	issue := xfail.Mark(t)
	c := newClusterWithLostFailover(t)
	if c.run(time.Minute); !c.isAllServed() {
		issue.Errorf("record %v does not serve after a minute, expected a failover among its three copies", c.getPartition(1).Info)
	}
}

func TestUnverifiedCopiesOfDifferentEpochsNeedAnAcceptedLoss(t *testing.T) {
	c := newClusterWithLostFailover(t)
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("partition_unverified", "accept-loss")
	c.mustCall(newAcceptLoss(c.getPartition(1)))
	c.waitUntilServed(5 * time.Second)
}

func TestRecordThatLacksAnEpochPermitsNoSealByOneMember(t *testing.T) {
	for name, takeSnapshot := range map[string]func(*modelCluster) func(){
		"empty disks": (*modelCluster).takeSnapshotForMajorityLoss, "old disks": (*modelCluster).takeSnapshot,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCurrentCluster(t, 3)
			p, formerOwner, owner, replica := c.getMembers()
			rollBack := takeSnapshot(c)
			c.mustCall(newMove(p, owner))
			c.waitUntilHealthy(5 * time.Second)
			c.cut(formerOwner, owner)
			c.cut(formerOwner, replica)
			c.cut(owner, replica)
			rollBack()
			c.run(5 * time.Second)
			if p = c.getPartition(1); c.leader.IsOwnerRegistered(p.Info.Active) {
				t.Fatalf("record %v, expected that the process of %s no longer counts as the owner", p.Info, formerOwner.name)
			}
			clear(c.cuts)
			c.waitUntilHealthy(5 * time.Second)
		})
	}
}

// loseActivation runs request, and then takes the controller back to the state in which it has begun the request's epoch.
func (c *modelCluster) loseActivation(request *wire.AdminRequest, owner *modelNode) {
	c.holdsProposals = true
	c.leader.HandleAdmin(1, 1, request)
	c.waitUntil(2*time.Second, "the begin of an epoch", func() bool {
		if command := c.leader.TakeProposal(); command != nil {
			c.commit(command)
		}
		return c.getPartition(1).Info.Target != nil
	})
	rollBack := c.takeSnapshotForMajorityLoss()
	c.holdsProposals = false
	c.waitUntil(2*time.Second, "the activation", func() bool { return c.getPartition(1).Info.Active.Owner == owner.id })
	c.run(time.Second)
	rollBack()
}

func TestExclusionIsUnconfirmedIfAnActivationWasLost(t *testing.T) {
	c := newCurrentCluster(t, 3)
	p, formerOwner, owner, absent := c.getMembers()
	absent.kill()
	c.run(time.Second)
	formerOwner.confirmExclusion(p.Info.Revision)
	c.loseActivation(newMove(p, owner), owner)
	formerOwner.kill()
	owner.start()
	absent.restartAfterPowerLoss()
	c.cut(absent, owner)
	c.run(time.Second)
	formerOwner.start()
	c.cut(absent, formerOwner)
	c.cut(owner, formerOwner)
	c.run(5 * time.Second)
	if p = c.getPartition(1); c.leader.leader.health.IsUnverified(p) || p.Info.Exclusion == nil || p.Info.Exclusion.IsConfirmed {
		t.Errorf("record %v, expected a verified one whose exclusion remains, but is not confirmed", p.Info)
	}
}

func TestLostActivationIsRepeatedWhileItsOwnerServes(t *testing.T) {
	c := newCurrentCluster(t, 4)
	owner := c.findNonMember(c.getPartition(1))
	c.loseActivation(newMove(c.getPartition(1), owner), owner)
	c.expectNoEpochChange(5 * time.Second)
	if c.waitUntilHealthy(time.Second); c.getPartition(1).Info.Active.Owner != owner.id {
		t.Errorf("record %v, expected the owner %d", c.getPartition(1).Info, owner.id)
	}
}

func TestMoveWhoseActivationWasLostStaysUnverified(t *testing.T) {
	c := newCurrentCluster(t, 4)
	owner := c.findNonMember(c.getPartition(1))
	c.loseActivation(newMove(c.getPartition(1), owner), owner)
	owner.start()
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("partition_unverified", "backup")
}

func TestFailoverIsPromptAfterManyLostHandovers(t *testing.T) {
	c := newCurrentCluster(t, 3)
	rollBack := c.takeSnapshotForMajorityLoss()
	for index := range 15 {
		c.mustCall(newMove(c.getPartition(1), c.nodes[index%3]))
		c.waitUntilHealthy(5 * time.Second)
	}
	rollBack()
	c.run(4 * time.Second)
	c.nodes[2].kill()
	c.run(time.Second)
	c.waitUntilServed(time.Second)
}

func TestMemberWithALostRegistrationVerifiesNoRecord(t *testing.T) {
	c := newCurrentCluster(t, 3)
	_, formerOwner, second, third := c.getMembers()
	rollBack := c.takeSnapshotForMajorityLoss()
	c.restartWithVersion(c.leader.ClusterVersion, second, third)
	c.waitUntilHealthy(10 * time.Second)
	c.cut(formerOwner, second)
	c.cut(formerOwner, third)
	c.run(5 * time.Second)
	rollBack()
	c.run(time.Minute)
	if p := c.getPartition(1); !c.leader.leader.health.IsUnverified(p) {
		t.Fatalf("record %v is verified, although the reports of two members were discarded", p.Info)
	}
	c.expectProblem("partition_unverified", "lost its registration")
	c.expectRejection(newRemoval(second, true, true), "is up")
	if remedy := c.leader.leader.status.describeVerificationRemedy(c.getPartition(1)); strings.Contains(remedy, "--lost") {
		t.Errorf("remedy %q, expected no --lost for a node that reports", remedy)
	}
	second.dropsOutbound, third.dropsOutbound = true, true
	c.run(3 * time.Second)
	c.expectProblem("partition_unverified", "--lost")
	second.dropsOutbound, third.dropsOutbound = false, false
	clear(c.cuts)
	c.restartWithVersion(c.leader.ClusterVersion, c.nodes...)
	c.waitUntilHealthy(20 * time.Second)
}

func TestLearnerWithEntriesOfALostEpochKeepsTheRecordUnverified(t *testing.T) {
	c := newCurrentCluster(t, 4)
	p := c.getPartition(1)
	learner := c.findNonMember(p)
	health, laterEpoch := c.leader.leader.health, p.Info.Active.Number+1
	report := proto.CloneOf(c.leader.leader.health.GetHealth(c.leader.GetNode(p.Info.Active.Owner)).Copies[p.GetID()])
	report.PromisedEpoch, report.Last.Epoch = laterEpoch, laterEpoch
	copies := map[routing.Partition]*wire.CopyReport{p.GetID(): report}
	for _, id := range p.Info.Active.Members {
		c.leader.leader.health.GetHealth(c.leader.GetNode(id)).Copies = copies
	}
	if health.HasPartlyKnownEpoch(p) {
		t.Fatal("without a learner, an epoch that all members know counts as partly known")
	}
	p.Info.Learners = []uint32{learner.id}
	defer func() { p.Info.Learners = nil }() // The follower's record has none.
	if !health.HasPartlyKnownEpoch(p) {
		t.Error("the learner can have lost its entries of a lost epoch, but that epoch counts as known")
	}
	c.leader.leader.health.GetHealth(c.leader.GetNode(learner.id)).Copies = copies
	if !health.HasPartlyKnownEpoch(p) {
		t.Error("the learner has entries of a lost epoch, of which it can be a member, but that epoch counts as known")
	}
}

func TestVersionFloorVerifiesNoRecord(t *testing.T) {
	c := newCurrentCluster(t, 3)
	c.nodes[0].kill()
	c.takeSnapshotForMajorityLoss()()
	c.expectRejection(&wire.AdminRequest{CommitVersionFloor: &wire.CommitVersionFloorRequest{VersionFloor: 1 << 48}}, "partition 1")
	c.run(3 * time.Second)
	c.expectProblem("partition_unverified", "--lost")
}

func TestDeadLearnerOfAnUnverifiedRecordIsDown(t *testing.T) {
	c := newCurrentCluster(t, 4)
	p := c.getPartition(1)
	learner := c.findNonMember(p)
	c.mustCall(newMove(p, learner))
	rollBack := c.takeSnapshotForMajorityLoss()
	c.run(5 * time.Second)
	rollBack()
	learner.kill()
	c.run(5 * time.Second)
	c.expectProblem("node_down", learner.name)
}
