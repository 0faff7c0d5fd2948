package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestOnlyAMajorityOfEmptyDisksMakesTheMapUnverified(t *testing.T) {
	for _, test := range []struct{ memberCount, emptyCount int }{{3, 1}, {3, 2}, {5, 2}, {5, 3}} {
		t.Run(fmt.Sprintf("%d of %d", test.emptyCount, test.memberCount), func(t *testing.T) {
			c := newRunningCluster(t, 1, test.memberCount)
			c.commit(3)
			c.waitForConvergence()
			hosts, lastIndex := c.listOthers(), c.findLeader().member.applied.Index
			for _, h := range hosts[:test.emptyCount] {
				h.restartWithDisk(vfs.NewMemory(c.random))
			}
			for range 2 {
				c.waitForConvergence()
				for _, h := range hosts {
					revision := h.member.machine.(*recordingMachine).unverifiedRevision
					if isExpected := test.emptyCount >= getMajority(test.memberCount); revision >= lastIndex != isExpected {
						t.Fatalf("unverified revision %d after a loss at index %d; expected to cover it: %v", revision, lastIndex, isExpected)
					}
					h.losePower()
					h.start()
				}
			}
		})
	}
}

func TestFinishedReplacementOfADiskIsNoLossAfterAReboot(t *testing.T) {
	for seed := range uint64(5) {
		c := newRunningCluster(t, seed, 3)
		c.commit(3)
		c.waitForConvergence()
		followers := c.listOthers(c.findLeader())
		followers[0].restartWithDisk(vfs.NewMemory(c.random))
		c.waitForConvergence()
		c.runFor(10 * time.Second)
		followers[0].losePower()
		followers[1].restartWithDisk(vfs.NewMemory(c.random))
		followers[0].start()
		c.waitForConvergence()
		if revision := c.findLeader().member.machine.(*recordingMachine).unverifiedRevision; revision != 0 {
			t.Errorf("seed %d: unverified revision %d, expected 0: only one disk was lost at a time", seed, revision)
		}
	}
}

func TestMemberThatJoinsANewClusterLateDetectsNoLoss(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		c := newTestCluster(t, 1, memberCount)
		late := c.hosts[memberCount-1]
		// The fenced round of late lacks one reply until the others have committed, and no other round ends before it has the rest.
		c.isDropped = func(from, to *testHost, message *wire.ConsensusMessage) bool {
			if message.ProbeReply == nil || to.member.recovery == nil || to.member.recovery.probe.FenceTerm == 0 {
				return false
			}
			if to == late {
				return from == c.hosts[0]
			}
			round := late.member.recovery
			return round == nil || round.probe.FenceTerm == 0 || len(round.replies) < memberCount-2
		}
		c.completeOperation(newBootstrapRequest())
		c.commit(3)
		if late.member.node != nil {
			t.Fatalf("%d members: %s has recovered, expected it to await a reply", memberCount, late.Name)
		}
		c.isolate()
		c.waitForConvergence()
		if index := late.member.store.state.UnverifiedIndex; index != 0 {
			t.Errorf("%d members: unverified index %d, expected 0: no disk was lost", memberCount, index)
		}
	}
}

func TestMemberThatLowersItsFloorAfterASecondLossMakesTheMapUnverified(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leader := c.findLeader()
	followers := c.listOthers(leader)
	emptied, survivor := followers[0], followers[1]
	survivingIndex := survivor.member.store.getLastPosition().Index
	// Only the leader has the entry at the floor, and emptied cannot know whether its lost disk had it too.
	c.isDropped = func(_, _ *testHost, message *wire.ConsensusMessage) bool { return message.Raft != nil }
	leader.enter(func(m *Member) { assertSuccess(m.node.Propose(nil)) })
	emptied.restartWithDisk(vfs.NewMemory(c.random))
	c.waitUntil("the first floor", func() bool { return emptied.member.store.state.Floor.GetIndex() > survivingIndex })
	c.isDropped = func(_, to *testHost, message *wire.ConsensusMessage) bool {
		return to == leader && to.member.recovery != nil && message.ProbeReply != nil
	}
	leader.restartWithDisk(vfs.NewMemory(c.random))
	c.waitUntil("the lower floor", func() bool { return !emptied.member.store.state.HasLostData })
	c.isolate()
	c.waitForConvergence()
	if index := c.findLeader().member.store.state.UnverifiedIndex; index < survivingIndex {
		t.Errorf("unverified index %d, expected at least %d, the end of the surviving log", index, survivingIndex)
	}
}

func TestUnverifiedIndexCoversTheLogOfADamagedMember(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	emptied := c.findLeader()
	followers := c.listOthers(emptied)
	damaged, stale := followers[0], followers[1]
	c.isolate(stale)
	c.commit(3)
	c.runFor(100 * time.Millisecond)
	lastIndex := damaged.member.store.getLastPosition().Index
	damaged.losePower()
	damaged.start()
	damaged.member.store.state.HasLostData = true // As after damage to a record that follows lastIndex.
	emptied.restartWithDisk(vfs.NewMemory(c.random))
	c.isDropped = func(_, to *testHost, message *wire.ConsensusMessage) bool {
		return to == emptied && to.member.recovery != nil && message.ProbeReply != nil
	}
	c.waitUntil("the first recovery", func() bool { return damaged.member.node != nil })
	c.isolate()
	c.waitForConvergence()
	if index := c.findLeader().member.store.state.UnverifiedIndex; index < lastIndex {
		t.Errorf("unverified index %d, expected at least %d, the end of the longest log", index, lastIndex)
	}
}
