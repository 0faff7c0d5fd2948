package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

func newAddRequest(h *testHost) *wire.GroupRequest {
	return &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_ADD, Name: h.Name, Address: h.Address}
}

func newRemoveRequest(h *testHost) *wire.GroupRequest {
	return &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_REMOVE, Name: h.Name}
}

func newDeclareLostRequest(h *testHost) *wire.GroupRequest {
	return &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_DECLARE_LOST, Name: h.Name}
}

func expectRejection(t *testing.T, h *testHost, request *wire.GroupRequest, reason string) {
	t.Helper()
	if response, _ := h.callGroup(request); response.Status != api.Status_STATUS_INVALID || !strings.Contains(response.Message, reason) {
		t.Errorf("%v: response %v, expected a rejection with %q", request, response, reason)
	}
}

func expectError(t *testing.T, err error, reason string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), reason) {
		t.Errorf("error %v, expected one with %q", err, reason)
	}
}

func expectState(t *testing.T, reporter, h *testHost, expected string) {
	t.Helper()
	status := reporter.member.GetGroupStatus()
	for _, member := range status.Members {
		if member.Name == h.Name && member.State == expected {
			return
		}
	}
	t.Errorf("status %v, expected %s in state %q", status, h.Name, expected)
}

func (h *testHost) declareLost(lost *testHost) {
	h.cluster.t.Helper()
	h.cluster.waitUntil("the declaration of "+lost.Name+" as lost", func() bool {
		_, reply := h.callGroup(newDeclareLostRequest(lost))
		return reply.GetIsComplete()
	})
}

// waitForPromotionProposal waits for the second change of the initial group.
func (c *testCluster) waitForPromotionProposal() {
	c.t.Helper()
	c.waitUntil("the promotion to be proposed", func() bool { return c.findLeader() != nil && c.findLeader().member.proposedGroupVersion == 3 })
}

func TestAddedMemberCatchesUpAndVotes(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.commit(200)
	leader, added := c.findLeader(), c.addHost(newTestPeer(4))
	added.start()
	c.runFor(2 * time.Second)
	if wait := added.member.GetStats().WaitingFor; !strings.Contains(wait, "epochkv controller add c4 --address c4.test:1") {
		t.Errorf("before its addition the member waits for %q, expected the command that adds it", wait)
	}
	c.completeOperation(newAddRequest(added))
	c.completeOperation(newRemoveRequest(leader))
	c.waitUntil("the removed member's exit", func() bool { return leader.member == nil })
	expectError(t, leader.stopError, "was removed")

	c.listOthers(leader, added)[0].kill()
	c.waitForConvergence()
	if count := added.member.GetStats().InstalledSnapshotCount; count != 1 {
		t.Errorf("the added member installed %d snapshots, expected 1", count)
	}
}

func TestGroupGrowsFromOneMemberToThree(t *testing.T) {
	c := newRunningCluster(t, 1, 1)
	for number := 2; number <= 3; number++ {
		added := c.addHost(newTestPeer(number))
		added.start()
		c.completeOperation(newAddRequest(added))
	}
	c.waitForConvergence()
	c.hosts[0].kill()
	c.waitForConvergence()
}

func TestAbsentLearnerCountsInNoQuorum(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader, absent := c.findLeader(), c.addHost(newTestPeer(4))
	leader.callGroup(newAddRequest(absent))
	c.listOthers(leader)[0].kill()
	c.runFor(2 * time.Second)
	c.commit(3)
	expectRejection(t, leader, newAddRequest(c.addHost(newTestPeer(5))), `"c4" is still being added`)
	c.completeOperation(newRemoveRequest(absent))
}

func TestUnsafeGroupChangesAreRejected(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader := c.findLeader()
	stopped, running := c.listOthers(leader)[0], c.listOthers(leader)[1]
	expectRejection(t, leader, newAddRequest(&testHost{Peer: Peer{Name: "c9", Address: running.Address}}), "already has controller")
	expectRejection(t, leader, newAddRequest(&testHost{Peer: Peer{Name: "c9", Address: "nowhere"}}), "expected host:port")
	expectRejection(t, leader, newDeclareLostRequest(leader), "cannot declare itself lost")
	if _, reply := leader.callGroup(newDeclareLostRequest(running)); reply.IsComplete || leader.member.peers.isLost(running.member.getID()) {
		t.Errorf("a running member was declared lost: %v", reply)
	}

	stopped.kill()
	c.runFor(time.Second)
	expectState(t, leader, stopped, "unreachable")
	expectRejection(t, leader, newRemoveRequest(running), "no working majority")
	c.completeOperation(newRemoveRequest(stopped))
	expectRejection(t, leader, newRemoveRequest(running), "the minimum is 2")
	expectRejection(t, leader, newDeclareLostRequest(running), "no majority")

	stopped.start()
	c.waitUntil("the removed member's exit", func() bool { return stopped.member == nil })
	expectError(t, stopped.stopError, "was removed")
}

func TestLateDeclarationSparesALaterMemberOfThatName(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader, absent := c.findLeader(), c.addHost(newTestPeer(4))
	leader.callGroup(newAddRequest(absent))
	c.runFor(2 * time.Second)
	declaration := newDeclareLostRequest(absent)
	declaration.MemberId = leader.member.GetGroupStatus().Members[3].Id
	c.completeOperation(declaration)
	c.completeOperation(newRemoveRequest(absent))
	leader.callGroup(newAddRequest(absent))
	c.runFor(2 * time.Second)
	expectRejection(t, leader, declaration, "has been replaced")
}

func TestLostMemberIsWaivedIgnoredAndReplaced(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	lost, survivors := c.hosts[0], c.hosts[1:]
	lost.kill()
	for _, h := range survivors {
		h.losePower()
		h.start()
	}
	c.expectNoCommit("both survivors lack a report")
	if wait := survivors[0].member.GetStats().WaitingFor; !strings.Contains(wait, "a report from c1,") {
		t.Errorf("the survivor waits for %q, expected a report from c1", wait)
	}
	for _, h := range survivors {
		h.declareLost(lost)
		h.losePower()
		h.start()
	}
	c.commit(3)
	expectState(t, c.findLeader(), lost, "lost")

	lost.start()
	survivors[0].kill()
	c.expectNoCommit("one of the two running members is declared lost")
	survivors[0].start()

	lost.restartWithDisk(vfs.NewMemory(c.random))
	c.completeOperation(newRemoveRequest(lost))
	c.completeOperation(newAddRequest(lost))
	survivors[1].kill()
	c.waitForConvergence()
}

func TestRecoveryAwaitsTheVotersOfAPendingGroup(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	added := c.addHost(newTestPeer(4))
	c.findLeader().callGroup(newAddRequest(added))
	added.start()
	c.waitForPromotionProposal()
	c.isDropped = func(_, _ *testHost, message *wire.ConsensusMessage) bool { return message.Raft != nil }
	added.losePower()
	recovering := c.listOthers(c.findLeader())[0]
	recovering.restartWithDisk(vfs.NewMemory(c.random))
	c.runFor(2 * time.Second)
	if wait := recovering.member.GetStats().WaitingFor; !strings.Contains(wait, "a report from c4,") {
		t.Errorf("the member waits for %q, expected a report from c4", wait)
	}
}

func TestRecoveryDoesNotAwaitARemovedMember(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	removed := c.listOthers(c.findLeader())[0]
	removed.kill()
	c.completeOperation(newRemoveRequest(removed))
	c.runFor(100 * time.Millisecond)
	for _, h := range c.listOthers(removed) {
		h.losePower()
		h.start()
	}
	c.waitForConvergence()
}

// Entries that follow a promotion can commit together with it, on a majority of the three previous voters.
func TestFloorCoversCommitsOfThePreviousGroup(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	added := c.addHost(newTestPeer(4))
	c.findLeader().callGroup(newAddRequest(added))
	added.start()
	c.waitForPromotionProposal()
	leader := c.findLeader()
	attestor, stale := c.listOthers(leader)[0], c.listOthers(leader)[1]
	c.isDropped = func(_, to *testHost, _ *wire.ConsensusMessage) bool { return to == leader }
	c.runFor(20 * time.Millisecond)
	c.isDropped = func(_, to *testHost, _ *wire.ConsensusMessage) bool { return to != attestor }
	c.proposeCommand()
	c.runFor(20 * time.Millisecond)
	c.isolate(stale, added)
	c.commit(1)

	c.isDropped = func(from, _ *testHost, message *wire.ConsensusMessage) bool {
		return from == leader && message.Raft != nil
	}
	attestor.restartWithDisk(vfs.NewMemory(c.random))
	c.expectNoCommit("only the leader, which is cut off, has the last commit")
	c.isolate()
	c.waitForConvergence()
}

func TestRepeatedGroupChangeDoesNotUndoALaterOne(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader, absent := c.findLeader(), &testHost{Peer: newTestPeer(4)}
	startChange := func(request *wire.GroupRequest) *wire.GroupRequest {
		_, reply := leader.callGroup(request)
		request.MemberId = reply.MemberId
		c.runFor(time.Second)
		return request
	}
	addition := startChange(newAddRequest(absent))
	removal := startChange(newRemoveRequest(absent))
	expectRejection(t, leader, addition, "was removed")
	startChange(newAddRequest(absent))
	if _, reply := leader.callGroup(removal); !reply.GetIsComplete() {
		t.Errorf("reply {%v}, expected that the earlier removal is complete", reply)
	}
	if c.runFor(time.Second); findMemberByName(leader.member.group, absent.Name) == nil {
		t.Errorf("group {%v}, expected the second %s", leader.member.group, absent.Name)
	}
}

func TestDescriptionTestsTheLinkBetweenFollowers(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader := c.findLeader()
	followers := c.listOthers(leader)
	for _, isCut := range []bool{true, false} {
		c.isDropped = func(from, to *testHost, _ *wire.ConsensusMessage) bool {
			return isCut && from != leader && to != leader
		}
		c.runFor(time.Second)
		followers[0].callGroup(&wire.GroupRequest{})
		c.runFor(250 * time.Millisecond)
		for _, member := range followers[0].member.GetGroupStatus().Members {
			if member.Name == followers[1].Name && member.SilenceMs > 250 != isCut {
				t.Errorf("silence of %d ms; expected over 250: %v", member.SilenceMs, isCut)
			}
		}
	}
}

func TestStatusIdentifiesALearnerThatIsUnreachable(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.findLeader().callGroup(newAddRequest(c.addHost(newTestPeer(4))))
	c.runFor(3 * time.Second)
	members := c.findLeader().member.GetGroupStatus().Members
	if len(members) != 4 || members[0].IsLearner || !members[3].IsLearner || members[3].State != "unreachable" {
		t.Errorf("members %v, expected three voters and an unreachable learner", members)
	}
}
