package controller

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// expectWaitForRecovery fails if a leader is elected within 10 s, or if no member then names the command.
func (c *testCluster) expectWaitForRecovery() {
	c.t.Helper()
	c.waitUntil("the end of the leadership", func() bool { return c.findLeader() == nil })
	if c.runUntil(10*time.Second, func() bool { return c.findLeader() != nil }) {
		c.t.Fatalf("%s leads, expected no leader from a log that can lack commits", c.findLeader().Name)
	}
	if !slices.ContainsFunc(c.hosts, func(h *testHost) bool {
		return h.member != nil && strings.Contains(h.member.describeWait(), "controller recover")
	}) {
		c.logStates()
		c.t.Fatal("no member waits for `epochkv controller recover`")
	}
}

func TestOnlyAMajorityOfEmptyDisksWaitsForARecovery(t *testing.T) {
	for _, test := range []struct{ memberCount, emptyCount int }{{3, 1}, {3, 2}, {5, 2}, {5, 3}} {
		t.Run(fmt.Sprintf("%d of %d", test.emptyCount, test.memberCount), func(t *testing.T) {
			c := newRunningCluster(t, 1, test.memberCount)
			c.commit(3)
			c.waitForConvergence()
			for _, h := range c.hosts[:test.emptyCount] {
				h.restartWithDisk(vfs.NewMemory(c.random))
			}
			for range 2 {
				if test.emptyCount >= getMajority(test.memberCount) {
					c.expectWaitForRecovery()
				} else {
					c.waitForConvergence()
				}
				for _, h := range c.hosts {
					h.losePower()
					h.start()
				}
			}
		})
	}
}

func TestGroupResumesWhenALostDiskReturns(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	disk := c.hosts[0].disk
	for _, h := range c.hosts[:2] {
		h.kill()
		h.restartWithDisk(vfs.NewMemory(c.random))
	}
	c.expectWaitForRecovery()
	c.hosts[0].restartWithDisk(disk)
	c.waitForConvergence()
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
		c.waitUntil("the late member's recovery", func() bool { return late.member.node != nil || late.member.hasLostMajority })
		if late.member.hasLostMajority {
			t.Errorf("%d members: %s reports a majority loss, but no disk was lost", memberCount, late.Name)
		}
		c.waitForConvergence()
	}
}

func TestMemberKeepsItsFloorAfterASecondLoss(t *testing.T) {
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
	leader.restartWithDisk(vfs.NewMemory(c.random))
	c.isolate()
	c.expectWaitForRecovery()
}

func TestDamagedAndEmptyDisksAreAMajorityLoss(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	emptied := c.findLeader()
	followers := c.listOthers(emptied)
	damaged, stale := followers[0], followers[1]
	c.isolate(stale)
	c.commit(3)
	c.runFor(100 * time.Millisecond)
	damaged.losePower()
	damaged.start()
	damaged.member.store.state.HasLostData = true // As after damage to its last record.
	emptied.restartWithDisk(vfs.NewMemory(c.random))
	c.isolate()
	c.expectWaitForRecovery()
}
