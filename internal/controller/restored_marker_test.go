package controller

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestDirectoryThatIsRestoredWithItsMarkerLosesNoCommit(t *testing.T) {
	testRestoredDirectory(t, true, xfail.Mark(t).Errorf)
}

func TestDirectoryThatIsRestoredWithoutItsMarkerLosesNoCommit(t *testing.T) {
	testRestoredDirectory(t, false, t.Errorf)
}

func testRestoredDirectory(t *testing.T, restoresMarker bool, reportLoss func(string, ...any)) {
	c := newRunningCluster(t, 1, 3)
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
	c.runFor(time.Second)
	if restoresMarker {
		restored.marker = backupMarker
	}
	restored.restartWithDisk(backupDisk)
	lagging.start()
	// The run stops at the election, because recordingMachine fails the test once the new leader overwrites a commit.
	isElected := func(h *testHost) bool {
		return h.member.node != nil && h.member.node.BasicStatus().RaftState == raft.StateLeader
	}
	if c.runUntil(20*time.Second, func() bool { return isElected(restored) || isElected(lagging) }) {
		reportLoss("%s and %s have elected a leader without the commit at index %d, expected none while %s is cut off",
			restored.Name, lagging.Name, c.history.lastCommandIndex, holder.Name)
		return
	}
	c.isolate()
	c.waitForConvergence()
}
