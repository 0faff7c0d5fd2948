package controller

import (
	"testing"
	"time"
)

// restoreDirectory takes a member back to before three commits, which only holder then has. holder is cut off.
func restoreDirectory(t *testing.T, seed uint64, restoresMarker bool) (c *testCluster, holder *testHost) {
	c = newRunningCluster(t, seed, 3)
	restored, holder, lagging := c.hosts[0], c.hosts[1], c.hosts[2]
	restored.kill()
	backupDisk, backupMarker := restored.disk.Clone(), restored.marker
	restored.start()
	c.waitForConvergence()
	lagging.kill()
	c.commit(3)

	c.isolate(holder)
	restored.kill()
	// The holder's messages that are in flight must not reach the next process.
	c.runFor(2 * time.Second)
	if restoresMarker {
		restored.marker = backupMarker
	}
	restored.restartWithDisk(backupDisk)
	lagging.start()
	return c, holder
}

func TestDirectoryThatIsRestoredWithoutItsMarkerLosesNoCommit(t *testing.T) {
	c, holder := restoreDirectory(t, 1, false)
	if c.runUntil(20*time.Second, func() bool { return c.findLeader() != nil }) {
		t.Fatalf("%s leads, expected no leader while %s is cut off", c.findLeader().Name, holder.Name)
	}
	c.isolate()
	c.waitForConvergence()
}

// No member can tell this restore from a crash, so the commits are lost. The simulator's restored-controller-marker
// shows that clients lose nothing.
func TestMemberWithCommitsThatTheGroupHasLostDiscardsThem(t *testing.T) {
	for seed := range uint64(10) {
		c, holder := restoreDirectory(t, seed, true)
		commandCount := c.history.commandCount
		c.history = newHistory()
		c.history.commandCount = commandCount
		c.commit(1 + int(seed))
		holder.member.machine.(*recordingMachine).isForked = true
		c.isolate()
		c.commit(5)
		c.waitUntil("the holder to discard its log", func() bool { return holder.member.GetStats().DiscardedLogCount == 1 })
		c.waitForConvergence()
		// The directory no longer has the lost commits, which recordingMachine would report.
		holder.kill()
		holder.start()
		c.waitForConvergence()
	}
}
