package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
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
