package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func TestMemberThatAPendingRemovalNeedsCannotBeDeclaredLost(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader := c.findLeader()
	failed, leaving := c.listOthers(leader)[0], c.listOthers(leader)[1]
	failed.losePower()
	leader.callGroup(newRemoveRequest(leaving))
	c.runFor(2 * lostSilence)
	if _, reply := leader.callGroup(newRemoveRequest(leaving)); !strings.Contains(reply.GetWaitingFor(), "commit") {
		t.Errorf("reply %v to the repeated removal, expected a wait for its commit", reply)
	}
	expectRejection(t, leader, newDeclareLostRequest(failed), "in progress")
	failed.restartWithDisk(vfs.NewMemory(c.random))
	c.commit(1)
}

func TestLeaderShowsAMemberThatOnlyAFollowerHasDeclaredLost(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader := c.findLeader()
	follower, ignored := c.listOthers(leader)[0], c.listOthers(leader)[1]
	follower.declareLost(ignored)
	c.runFor(time.Second)
	expectState(t, leader, ignored, "lost")
	expectRejection(t, leader, newRemoveRequest(leader), "no working majority")
}

func TestRecoveryLearnsTheGroupFromAVoterThatItDoesNotKnow(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	emptied := c.findLeader()
	removed, lagging := c.listOthers(emptied)[0], c.listOthers(emptied)[1]
	lagging.losePower()
	added := c.addHost(newTestPeer(4))
	added.start()
	c.completeOperation(newAddRequest(added))
	c.completeOperation(newRemoveRequest(removed))
	c.commit(1)
	removed.kill()
	c.hosts = c.listOthers(removed)
	emptied.restartWithDisk(vfs.NewMemory(c.random))
	lagging.start()
	c.waitForConvergence()
}
