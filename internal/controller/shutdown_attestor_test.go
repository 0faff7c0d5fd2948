package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

// shutDown ends the process as SIGTERM does.
func (h *testHost) shutDown() {
	h.cluster.t.Helper()
	h.scheduleCall(h.cluster.now, (*Member).Shutdown)
	h.cluster.waitUntil("the exit of "+h.Name, func() bool { return h.member == nil })
}

// shutDownWithAttestor isolates a follower, commits without it, and shuts down the leader or the other follower.
func shutDownWithAttestor(c *testCluster, stopsLeader bool) (stopped, attestor, absent *testHost) {
	c.t.Helper()
	attestor, stopped, absent, _ = commitOnTwoMembers(c)
	if stopsLeader {
		attestor, stopped = stopped, attestor
	}
	c.runFor(absenceTimeout)
	stopped.shutDown()
	return stopped, attestor, absent
}

func TestMemberRebootsWhileAnotherIsAbsent(t *testing.T) {
	for _, stopsLeader := range []bool{false, true} {
		t.Run(fmt.Sprintf("stopsLeader=%t", stopsLeader), func(t *testing.T) {
			c := newRunningCluster(t, 1, 3)
			stopped, attestor, _ := shutDownWithAttestor(c, stopsLeader)
			for _, h := range []*testHost{stopped, attestor, attestor, stopped} {
				h.shutDown()
				h.losePower()
				h.start()
				c.commit(3)
			}
			c.isolate()
			c.waitForConvergence()
		})
	}
}

func TestShutdownInACompleteGroupNeedsNoWitness(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.runFor(2 * absenceTimeout)
	leader := c.findLeader()
	follower := c.listOthers(leader)[0]
	follower.shutDown()
	leader.kill()
	follower.start()
	c.commit(1)
}

func TestWitnessRejectsTheDiskOfAnEarlierShutdown(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	stopped, _, _ := shutDownWithAttestor(c, false)
	oldDisk := stopped.disk.Clone()
	stopped.start()
	c.commit(1)
	stopped.shutDown()
	stopped.restartWithDisk(oldDisk)
	c.expectNoCommit("the disk ends with another shutdown ID")
}

func TestWitnessDoesNotVouchForADamagedDisk(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	c.commit(2 * c.tuning.SnapshotEntryCount)
	stopped, _, _ := shutDownWithAttestor(c, false)
	assertSuccess(stopped.disk.Remove(snapshotFileName))
	stopped.start()
	c.expectNoCommit("the snapshot is missing")
}

func TestShutdownIDIsClaimedOnce(t *testing.T) {
	for _, repeatsProbe := range []bool{false, true} {
		t.Run(fmt.Sprintf("repeatsProbe=%t", repeatsProbe), func(t *testing.T) {
			c := newRunningCluster(t, 1, 3)
			members := map[*testHost]*Member{}
			for _, h := range c.hosts {
				members[h] = h.member
			}
			stopped, attestor, absent := shutDownWithAttestor(c, false)
			oldDisk := stopped.disk.Clone()
			stopped.start()
			c.commit(1)
			if first := members[stopped]; repeatsProbe {
				first.isStopped, first.handshake.isFinished = false, false
				first.sendShutdownProbe()
			}
			c.isolate(attestor)
			c.commit(3)

			c.isolate(absent)
			stopped.restartWithDisk(oldDisk)
			c.expectNoCommit("the only copy of a commit is cut off")
			c.isolate()
			c.waitForConvergence()
		})
	}
}

func TestMemberWithAValidMarkerWaitsForItsWitness(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	stopped, attestor, _ := shutDownWithAttestor(c, false)
	attestor.kill()
	c.isolate()
	stopped.start()
	c.expectNoCommit("the witness may still hold the shutdown ID")
	stats := stopped.member.GetStats()
	if !stats.IsRecovering || !strings.Contains(stats.WaitingFor, attestor.Name+", because it shut down") {
		t.Errorf("stats %+v, expected a wait for the witness %s", stats, attestor.Name)
	}
	attestor.start()
	c.waitForConvergence()
}

func TestWitnessDoesNotVouchAfterAChangeOfTheGroup(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	stopped, attestor, _ := shutDownWithAttestor(c, false)
	c.isolate()
	added := c.addHost(newTestPeer(4))
	added.start()
	c.completeOperation(newAddRequest(added))
	c.isolate(c.listOthers(stopped, attestor)...)
	stopped.losePower()
	stopped.start()
	if c.runUntil(5*time.Second, func() bool { return stopped.member.node != nil }) {
		t.Error("the member rejoined, expected it to wait for the reports of the changed group")
	}
}

func TestMemberRebootsDuringAGroupChangeWhileAnotherIsAbsent(t *testing.T) {
	issue := xfail.Mark(t)
	for _, changesGroup := range []bool{false, true} {
		c := newRunningCluster(t, 1, 3)
		leader, follower, absent, _ := commitOnTwoMembers(c)
		c.runFor(absenceTimeout)
		// Without the follower's acknowledgement, the change is uncommitted at its shutdown.
		c.isDropped = func(from, to *testHost, message *wire.ConsensusMessage) bool {
			return from == absent || to == absent || getRaftType(message) == raftpb.MsgAppResp
		}
		if changesGroup {
			leader.callGroup(newAddRequest(c.addHost(newTestPeer(4))))
		}
		c.runFor(20 * time.Millisecond)
		follower.shutDown()
		follower.losePower()
		c.isolate(absent)
		follower.start()
		if !c.runUntil(20*time.Second, func() bool { return follower.member.node != nil && c.findLeader() != nil }) {
			if !changesGroup {
				t.Fatal("no leader after a reboot without a change of the group")
			}
			issue.Errorf("no leader, although two of three voters run with their disks: waiting for %s", follower.member.GetStats().WaitingFor)
		}
	}
}

// Most shutdowns have an attestor here, and the victim returns to the disks that they left.
func TestMembersAgreeUnderRandomShutdowns(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f := newFaultInjector(t, 2*seed)
		for range 12 {
			f.isolate(f.hosts[f.random.IntN(len(f.hosts))])
			f.runLoad(absenceTimeout + f.drawDelay(time.Second))
			if f.random.IntN(3) == 0 {
				f.victim.member, f.victim.disk = nil, f.backups[max(0, len(f.backups)-1-f.random.IntN(2))].Clone()
			} else {
				f.shutDownAnyMember()
			}
			if f.random.IntN(2) == 0 {
				f.injectFault()
			}
			f.restartStopped(0.9)
			f.runLoad(f.drawDelay(800 * time.Millisecond))
		}
		f.heal()
	})
}

func (f *faultInjector) shutDownAnyMember() {
	h := []*testHost{f.victim, f.hosts[f.random.IntN(len(f.hosts))]}[f.random.IntN(2)]
	h.shutDown()
	if f.random.IntN(2) == 0 {
		h.losePower()
	}
	if h == f.victim {
		f.backups = append(f.backups, h.disk.Clone())
	}
}
