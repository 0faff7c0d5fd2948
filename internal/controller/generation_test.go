package controller

import (
	"fmt"
	"testing"

	"github.com/epochkv/epochkv/internal/storage/restartmarker"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// runElsewhere starts the stopped member h on disk without a marker, and returns a function that brings it back to its own.
func (h *testHost) runElsewhere(disk *vfs.Memory) (returnToOwnDisk func()) {
	ownDisk, ownMarker := h.disk, h.marker
	h.marker = restartmarker.Memory{}
	h.restartWithDisk(disk)
	return func() {
		h.kill()
		h.marker = ownMarker
		h.restartWithDisk(ownDisk)
	}
}

func TestMemberThatRanElsewhereRecoversDespiteItsMarker(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("memberCount=%d", memberCount), func(t *testing.T) {
			c := newRunningCluster(t, 1, memberCount)
			moved := c.hosts[0]
			holders, lagging := c.hosts[1:1+memberCount/2], c.hosts[1+memberCount/2:]
			moved.kill()
			returnToOwnDisk := moved.runElsewhere(vfs.NewMemory(c.random))
			c.waitForConvergence()
			for _, h := range lagging {
				h.kill()
			}
			c.commit(3)
			c.isolate(holders...)
			returnToOwnDisk()
			for _, h := range lagging {
				h.start()
			}
			c.expectNoCommit("no reachable member has the last commits")
			c.isolate()
			c.waitForConvergence()
		})
	}
}

func TestMemberThatResumedElsewhereWithAWitnessRecoversDespiteItsMarker(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	moved, attestor, _ := shutDownWithAttestor(c, false)
	returnToOwnDisk := moved.runElsewhere(moved.disk.Clone())
	c.commit(3)
	attestor.kill()
	attestor.start()
	returnToOwnDisk()
	c.expectNoCommit("the directory lacks acknowledged entries, and a voter is absent")
	c.isolate()
	c.waitForConvergence()
}

func TestTwoEmptyMembersOfFiveWaitForTheLastCopy(t *testing.T) {
	c := newRunningCluster(t, 1, 5)
	leader := c.findLeader()
	followers := c.listOthers(leader)
	c.isolate(followers[2:]...)
	c.commit(3)
	c.isolate(leader)
	for _, h := range followers[:2] {
		h.restartWithDisk(vfs.NewMemory(c.random))
	}
	c.expectNoCommit("the only copy of a commit is cut off")
	c.isolate()
	c.waitForConvergence()
}
