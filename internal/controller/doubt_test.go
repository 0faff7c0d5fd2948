package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

func (c *testCluster) getLeaderDoubt() uint64 {
	c.t.Helper()
	c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
	return c.findLeader().member.machine.GetDoubt()
}

// expectDoubtBeforeLoss permits the members to fork, and fails the test unless the next command of one of hosts follows a new doubt.
func (c *testCluster) expectDoubtBeforeLoss(previousDoubt uint64, hosts ...*testHost) {
	c.t.Helper()
	c.history = newHistory()
	var leader *testHost
	c.waitUntil("a leader without the last commits", func() bool {
		for _, h := range hosts {
			if h.member != nil && h.member.view.isLeader {
				leader = h
			}
		}
		return leader != nil
	})
	if doubt := leader.member.machine.GetDoubt(); doubt == previousDoubt {
		c.t.Errorf("%s leads with the doubt %d of the lost commits, expected a new one", leader.Name, doubt)
	}
}

func TestTwoOldDisksOfFiveRaiseADoubt(t *testing.T) {
	c := newRunningCluster(t, 1, 5)
	leader, doubt := c.findLeader(), c.getLeaderDoubt()
	others := c.listOthers(leader)
	oldDisks := []*vfs.Memory{others[0].disk.Clone(), others[1].disk.Clone()}
	c.isolate(others[2], others[3])
	c.commit(3)
	c.isolate(leader)
	for index, disk := range oldDisks {
		others[index].losePower()
		others[index].restartWithDisk(disk)
	}
	c.expectDoubtBeforeLoss(doubt, others...)
}

func TestSecondOldDiskBeforeTheFirstHasCaughtUpRaisesADoubt(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	leaderDisk, doubt := c.findLeader().disk.Clone(), c.getLeaderDoubt()
	leader, first, _, oldDisk := commitOnTwoMembers(c)
	c.isDropped = func(from, _ *testHost, message *wire.ConsensusMessage) bool {
		return from == leader && message.Raft != nil
	}
	first.losePower()
	first.restartWithDisk(oldDisk)
	c.waitUntil("the recovery", func() bool { return first.member.node != nil })
	c.runFor(100 * time.Millisecond)
	first.kill()
	first.start()
	c.waitUntil("the restart with a marker", func() bool { return first.member.node != nil })
	leader.losePower()
	c.isolate()
	leader.restartWithDisk(leaderDisk)
	c.expectDoubtBeforeLoss(doubt, c.hosts...)
}

func TestOldDiskBesideALostMemberRaisesADoubt(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	doubt := c.getLeaderDoubt()
	leader, first, stale, oldDisk := commitOnTwoMembers(c)
	leader.losePower()
	first.losePower()
	c.isolate()
	first.restartWithDisk(oldDisk)
	c.runFor(2 * lostSilence)
	stale.declareLost(leader)
	first.declareLost(leader)
	c.expectDoubtBeforeLoss(doubt, first, stale)
}

func TestEachPowerLossOfAllMembersRaisesADoubt(t *testing.T) {
	for _, memberCount := range []int{1, 3, 5} {
		c := newRunningCluster(t, 1, memberCount)
		for range 2 {
			doubt := c.getLeaderDoubt()
			for _, h := range c.hosts {
				h.losePower()
				h.start()
			}
			c.expectDoubtBeforeLoss(doubt, c.hosts...)
			c.waitForConvergence()
		}
	}
}

func TestFaultsOfOneMemberAtATimeRaiseNoDoubt(t *testing.T) {
	for seed := range uint64(10) {
		memberCount := 3 + 2*int(seed%2)
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			c := newRunningCluster(t, seed, memberCount)
			c.runFor(time.Second)
			doubt := c.getLeaderDoubt()
			for round := range 12 {
				h := c.hosts[c.random.IntN(memberCount)]
				h.losePower()
				c.commit(2)
				if round%3 == 0 {
					h.disk = vfs.NewMemory(c.random)
				}
				h.start()
				c.waitForConvergence()
			}
			for _, h := range c.hosts {
				h.kill()
				h.start()
			}
			if actual := c.getLeaderDoubt(); actual != doubt {
				t.Errorf("the doubt is %d, expected %d", actual, doubt)
			}
		})
	}
}
