package controller

import (
	"errors"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// getRaftType returns the type of the Raft message in message, or MsgHup, which is never sent, if it holds none.
func getRaftType(message *wire.ConsensusMessage) raftpb.MessageType {
	if message.Raft == nil {
		return raftpb.MsgHup
	}
	return mustSucceed(decodeRaftMessage(message)).GetType()
}

// commitOnTwoMembers commits commands that only the leader and witness hold. It returns witness's disk from before.
func commitOnTwoMembers(c *testCluster) (leader, attestor, stale *testHost, oldDisk *vfs.Memory) {
	leader = c.findLeader()
	attestor, stale = c.listOthers(leader)[0], c.listOthers(leader)[1]
	oldDisk = attestor.disk.Clone()
	c.isolate(stale)
	c.commit(3)
	return leader, attestor, stale, oldDisk
}

func TestMemberThatForgotACommitWaitsForTheOtherCopy(t *testing.T) {
	for name, damage := range map[string]func(current, old *vfs.Memory) *vfs.Memory{
		"old disk":   func(_, old *vfs.Memory) *vfs.Memory { return old },
		"empty disk": func(*vfs.Memory, *vfs.Memory) *vfs.Memory { return vfs.NewMemory(nil) },
		"damaged log": func(current, _ *vfs.Memory) *vfs.Memory {
			for _, name := range mustSucceed(current.List()) {
				for offset := 0; current.FlipBit(name, offset); offset += 64 {
					continue
				}
			}
			return current.Clone()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRunningCluster(t, 1, 3)
			leader, attestor, stale, oldDisk := commitOnTwoMembers(c)
			c.isolate(leader)
			attestor.restartWithDisk(damage(attestor.disk, oldDisk))
			c.expectNoCommit("the only copy of a commit is cut off")
			expectState(t, stale, attestor, "recovering")
			c.isolate()
			c.waitForConvergence()
		})
	}
}

func TestRecoveredMemberSupportsNoCandidateBelowItsFloor(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader, attestor, _, oldDisk := commitOnTwoMembers(c)
	c.isDropped = func(from, _ *testHost, message *wire.ConsensusMessage) bool {
		return from == leader && message.Raft != nil
	}
	attestor.restartWithDisk(oldDisk)
	c.waitUntil("the end of the recovery", func() bool { return attestor.member.node != nil })
	c.expectNoCommit("both reachable members lack a commit")

	attestor.kill()
	attestor.start()
	c.expectNoCommit("the floor must survive a restart")
	c.isolate()
	c.waitForConvergence()
}

func TestRecoveringMemberDoesNotFollowAStaleLeader(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	staleLeader := c.findLeader()
	oldDisks := map[*testHost]*vfs.Memory{}
	for _, h := range c.hosts {
		oldDisks[h] = h.disk.Clone()
	}
	staleLeader.pausedUntil = c.now + 3*time.Second
	c.isolate(staleLeader)
	c.commit(3)

	leader := c.findLeader()
	attestor := c.listOthers(staleLeader, leader)[0]
	c.isolate(leader)
	attestor.restartWithDisk(oldDisks[attestor])
	c.expectNoCommit("the stale leader's only follower has an old disk")
	c.isolate()
	c.waitForConvergence()
}

// The absent leader holds an acknowledgement that its sender has forgotten. Without the fence, one more would commit the entry.
func TestForgottenAcknowledgementCompletesNoQuorum(t *testing.T) {
	c := newRunningCluster(t, 1, 5)
	leader := c.findLeader()
	forgetful, late := c.listOthers(leader)[0], c.listOthers(leader)[1]
	oldDisk := forgetful.disk.Clone()
	c.isolate(c.listOthers(leader, forgetful)...)
	c.proposeCommand()
	c.runFor(20 * time.Millisecond)

	c.isDropped = func(from, to *testHost, message *wire.ConsensusMessage) bool {
		return from == leader || to == leader || message.Raft != nil
	}
	forgetful.restartWithDisk(oldDisk)
	c.waitUntil("the end of the recovery", func() bool { return forgetful.member.node != nil })
	c.isolate(c.listOthers(leader, late)...)
	c.expectNoCommit("only two members can hold it")
	c.isolate(leader, late)
	c.commit(3)
	c.isolate()
	c.waitForConvergence()
}

func TestGroupOfFiveRecoversWithOneMemberAbsent(t *testing.T) {
	c := newRunningCluster(t, 1, 5)
	absent := c.findLeader()
	for _, h := range c.hosts {
		h.losePower()
	}
	for _, h := range c.listOthers(absent) {
		h.start()
	}
	c.waitForConvergence()
}

func TestFloorFallsWhenItsOnlyHolderFails(t *testing.T) {
	c := newRunningCluster(t, 1, 5)
	holder := c.findLeader()
	c.isolate(holder)
	c.proposeCommand()
	c.runFor(20 * time.Millisecond)

	// Each other member needs the holder's report, and so takes its uncommitted position as the floor.
	others := c.listOthers(holder)
	c.isDropped = func(from, to *testHost, message *wire.ConsensusMessage) bool {
		return message.Raft != nil || (message.ProbeReply != nil && (from == others[0] || (from == others[1] && to == others[0])))
	}
	for _, h := range others {
		h.losePower()
		h.start()
	}
	for _, h := range others {
		c.waitUntil("a floor on "+h.Name, func() bool { return h.member.store.state.Floor != nil })
	}
	holder.losePower()
	c.isolate()
	c.waitForConvergence()
}

func newClusterOfTwo(t *testing.T) *testCluster {
	c := newRunningCluster(t, 1, 3)
	removed := c.listOthers(c.findLeader())[0]
	removed.kill()
	c.completeOperation(newRemoveRequest(removed))
	c.hosts = c.listOthers(removed)
	return c
}

// proposePromotion adds a learner, and returns as soon as the leader has proposed its promotion.
func proposePromotion(c *testCluster) (learner *testHost) {
	learner = c.addHost(newTestPeer(4))
	version := c.findLeader().member.group.Version
	c.findLeader().callGroup(newAddRequest(learner))
	learner.start()
	c.waitUntil("the promotion to be proposed", func() bool { return c.findLeader() != nil && c.findLeader().member.proposedGroupVersion == version+2 })
	return learner
}

// stallPromotion adds a learner whose promotion is durable on every voter, but does not commit.
func stallPromotion(c *testCluster) (learner *testHost) {
	learner = proposePromotion(c)
	c.isDropped = func(_, _ *testHost, message *wire.ConsensusMessage) bool {
		return getRaftType(message) == raftpb.MsgAppResp
	}
	c.runFor(20 * time.Millisecond)
	return learner
}

// sendLogToLearner delivers the leader's durable entries, with an uncommitted promotion, as a leader of release 0.2.0 does.
func sendLogToLearner(c *testCluster, learner *testHost) {
	c.runFor(20 * time.Millisecond)
	leader, last := c.findLeader(), learner.member.store.getLastPosition()
	assertSuccess(learner.receiveRaft(leader, &raftpb.Message{
		Type: raftpb.MsgApp.Enum(), Term: new(leader.member.getTerm()), LogTerm: new(last.Term), Index: new(last.Index),
		Entries: leader.member.store.getEntriesAfter(last.Index), Commit: new(leader.member.applied.Index),
	}))
}

// leaveEntryOnLearner restarts the voters so that only a learner with a pending promotion holds the last entry.
func leaveEntryOnLearner(c *testCluster) (learner *testHost) {
	learner = stallPromotion(c)
	leader := c.findLeader()
	oldDisk, followers := leader.disk.Clone(), c.listOthers(leader, learner)
	for _, h := range followers {
		h.diskStalledUntil = time.Hour
	}
	c.proposeCommand()
	sendLogToLearner(c, learner)
	c.waitUntil("the learner to be ahead", func() bool {
		return isBelow(followers[0].member.store.getLastPosition(), learner.member.store.getLastPosition())
	})
	leader.restartWithDisk(oldDisk)
	for _, h := range followers {
		h.losePower()
		h.start()
	}
	c.isolate()
	return learner
}

// The learner's promotion is pending, so its report is needed. But it cannot campaign.
func TestLearnersUncommittedPositionIsNoFloor(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leaveEntryOnLearner(c)
	c.commit(1)
}

// The follower lacks the promotion, which proves to the leader that the learner's later entry has not committed.
func TestUncommittedPromotionSetsNoFloor(t *testing.T) {
	c := newClusterOfTwo(t)
	learner := proposePromotion(c)
	leader := c.findLeader()
	follower := c.listOthers(leader, learner)[0]
	follower.diskStalledUntil = time.Hour
	c.runFor(20 * time.Millisecond)
	oldDisk := leader.disk.Clone()
	c.proposeCommand()
	sendLogToLearner(c, learner)
	c.runFor(20 * time.Millisecond)
	leader.restartWithDisk(oldDisk)
	follower.kill()
	follower.start()
	c.commit(1)
}

func TestTwoVotersRestartUnaidedDuringAPromotion(t *testing.T) {
	c := newClusterOfTwo(t)
	for _, h := range c.listOthers(stallPromotion(c)) {
		h.diskStalledUntil = time.Hour
	}
	c.proposeCommand()
	c.runFor(20 * time.Millisecond)
	for _, h := range c.hosts {
		h.losePower()
		h.start()
	}
	c.isolate()
	c.commit(1)
}

func TestStatusNamesTheLearnerThatBlocksAnElection(t *testing.T) {
	c := newClusterOfTwo(t)
	learner := leaveEntryOnLearner(c)
	c.expectNoCommit("the last entry may have committed, and its only holder cannot campaign")
	for _, h := range c.hosts {
		c.waitUntil("the remedy in the status of "+h.Name, func() bool {
			return strings.Contains(h.member.GetGroupStatus().WaitingFor, "`epochkv controller remove c4 --lost`")
		})
	}
	learner.losePower()
	for _, h := range c.listOthers(learner) {
		h.declareLost(learner)
	}
	c.commit(1)
}

func TestAllMembersRestartUnaidedAfterPowerLoss(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := newRunningCluster(t, seed, 1+2*int(seed%3))
		for range 3 {
			c.commit(c.random.IntN(60))
			c.proposeCommand()
			c.runFor(c.drawDelay(3 * time.Millisecond))
			for _, h := range c.hosts {
				h.losePower()
				h.start()
			}
			if elapsed := c.commit(1); elapsed > time.Second {
				t.Errorf("the first commit took %v, expected at most 1s", elapsed)
			}
		}
		c.waitForConvergence()
	})
}

func TestValidMarkerNeedsNoReports(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	for _, h := range c.hosts {
		h.kill()
	}
	c.hosts[1].start()
	c.hosts[2].start()
	c.waitForConvergence()
}

func TestDamagedSnapshotIsRepairedDespiteValidMarker(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.commit(100)
	damaged := c.hosts[1]
	damaged.kill()
	if !damaged.disk.FlipBit(snapshotFileName, 40) {
		t.Fatal("the member has written no snapshot")
	}
	damaged.start()
	if damaged.member.node != nil {
		t.Error("the member takes part in Raft without a recovery")
	}
	c.waitForConvergence()
}

func TestSoleMemberRejectsADamagedSnapshot(t *testing.T) {
	c := newRunningCluster(t, 1, 1)
	c.commit(100)
	c.hosts[0].kill()
	c.hosts[0].disk.FlipBit(snapshotFileName, 40)
	expectError(t, c.hosts[0].tryStart(), "no other member has a copy")
}

func TestFailedWriteStopsTheMemberAndDeletesItsMarker(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	failing, injected := c.findLeader(), errors.New("injected failure")
	failing.disk.FailAt(1, injected)
	c.commit(3)
	if _, hasMarker := failing.marker.Load(); !errors.Is(failing.stopError, injected) || hasMarker {
		t.Fatalf("stop error %v and marker %t, expected the injected failure and no marker", failing.stopError, hasMarker)
	}
	failing.start()
	c.waitForConvergence()
}

func TestLeaderForgetsAcknowledgementsThatAMemberHasLost(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	follower := c.listOthers(c.findLeader())[0]
	oldDisk, oldMarker := follower.disk.Clone(), follower.marker
	c.waitForConvergence()
	// A rollback of the whole machine restores the marker too, so no recovery runs.
	follower.marker = oldMarker
	follower.restartWithDisk(oldDisk)
	c.runFor(time.Second)
	c.waitForConvergence()
}

func TestCandidateRequestsNoVoteBeforeItsTermIsDurable(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.maxDiskDelay = 50 * time.Millisecond
	requestCount := 0
	c.isDropped = func(from, _ *testHost, message *wire.ConsensusMessage) bool {
		if getRaftType(message) == raftpb.MsgVote {
			requestCount++
			durable, _, err := openStore(Config{Name: from.Name, FS: from.disk.Clone(), Marker: &from.marker}, from, nil)
			if term := from.member.getTerm(); err != nil || durable.state.Term != term {
				t.Errorf("%s requests a vote in term %d with durable state %v (error %v)", from.Name, term, durable.state, err)
			}
		}
		return false
	}
	c.findLeader().kill()
	if c.commit(1); requestCount == 0 {
		t.Error("no vote was requested")
	}
}

func TestRecoveredMemberCountsAsHavingVoted(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	h := c.hosts[0]
	grantCount := 0
	c.isDropped = func(from, _ *testHost, message *wire.ConsensusMessage) bool {
		if from == h && getRaftType(message) == raftpb.MsgVoteResp && !mustSucceed(decodeRaftMessage(message)).GetReject() {
			grantCount++
		}
		return message.Raft != nil
	}
	h.losePower()
	h.start()
	c.waitUntil("the end of the recovery", func() bool { return h.member.node != nil })
	fenceTerm := h.member.getTerm()
	for expectedCount, term := range []uint64{fenceTerm, fenceTerm + 1} {
		assertSuccess(h.receiveRaft(c.hosts[1], &raftpb.Message{Type: raftpb.MsgVote.Enum(), Term: new(term), LogTerm: new(fenceTerm)}))
		if c.runFor(20 * time.Millisecond); grantCount != expectedCount {
			t.Errorf("%d grants up to term %d with fence term %d, expected %d", grantCount, term, fenceTerm, expectedCount)
		}
	}
}
