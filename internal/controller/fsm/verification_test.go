package fsm

import (
	"testing"
	"time"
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
	if c.run(5 * time.Second); c.leader.isUnverified(c.getPartition(1)) {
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

func TestUnverifiedCopiesOfDifferentEpochsNeedAnAcceptedLoss(t *testing.T) {
	c := newCurrentCluster(t, 3)
	rollBack := c.takeSnapshotForMajorityLoss()
	c.nodes[c.getPartition(1).Info.Active.Owner-1].kill()
	c.run(5 * time.Second)
	for _, n := range c.nodes {
		n.kill()
	}
	rollBack()
	c.restartWithVersion(c.leader.clusterVersion, c.nodes...)
	c.expectNoEpochChange(time.Minute)
	c.expectProblem("partition_unverified", "accept-loss")
	c.mustCall(newAcceptLoss(c.getPartition(1)))
	c.waitUntilServed(5 * time.Second)
}
