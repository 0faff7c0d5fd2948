package controller

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/wire"
)

// restartVotersAfterCommand proposes a command that the follower cannot store, and restarts the leader with its disk from before.
func restartVotersAfterCommand(c *testCluster, learner *testHost, beforeRestart func()) {
	leader := c.findLeader()
	oldDisk, follower := leader.disk.Clone(), c.listOthers(leader, learner)[0]
	follower.diskStalledUntil = time.Hour
	c.proposeCommand()
	c.runFor(100 * time.Millisecond)
	beforeRestart()
	leader.restartWithDisk(oldDisk)
	follower.losePower()
	follower.start()
	c.isolate()
}

func TestGroupRestartsUnaidedIfTheLeadersDiskLosesDataDuringAPromotion(t *testing.T) {
	c := newClusterOfTwo(t)
	restartVotersAfterCommand(c, stallPromotion(c), func() {})
	c.waitForConvergence()
}

// The promotion commits late, and the leader then commits a command with the new voter alone.
func TestCommitWithAPromotedMemberSurvivesTheLeadersDisk(t *testing.T) {
	c := newClusterOfTwo(t)
	learner := stallPromotion(c)
	leader := c.findLeader()
	follower := c.listOthers(leader, learner)[0]
	var acknowledgement *raftpb.Message
	c.isDropped = func(from, _ *testHost, message *wire.ConsensusMessage) bool {
		isAcknowledgement := getRaftType(message) == raftpb.MsgAppResp
		if isAcknowledgement && from == follower {
			acknowledgement = mustSucceed(decodeRaftMessage(message))
		}
		return isAcknowledgement
	}
	c.waitUntil("the follower's acknowledgement", func() bool { return acknowledgement != nil })
	restartVotersAfterCommand(c, learner, func() {
		c.isolate(follower)
		assertSuccess(leader.receiveRaft(follower, acknowledgement))
		c.commit(1)
	})
	c.waitForConvergence()
}
