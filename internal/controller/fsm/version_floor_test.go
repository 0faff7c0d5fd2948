package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

func (c *modelCluster) newTestCopy(highestVersion uint64) *wire.AdminRequest {
	return &wire.AdminRequest{Restore: &wire.RestoreRequest{IsTestCopy: true, HighestVersion: highestVersion, Recovery: c.newRecovery(0)}}
}

// expectFloorAbove checks floor against a partition that has written 999,999 versions a second since earlierFloor.
func (c *modelCluster) expectFloorAbove(floor, earlierFloor uint64, earlierAt time.Duration) {
	c.t.Helper()
	if issued := earlierFloor + uint64((c.now-earlierAt).Seconds()*999_999); floor <= issued || floor >= 1<<53 {
		c.t.Errorf("floor %d, expected one between %d and 2^53", floor, issued)
	}
}

func TestRestoreOfAnAncestorsBackupHasAHigherFloor(t *testing.T) {
	const ancestorVersion = 7
	c := newSinglePartitionCluster(t, 3)
	// This is beyond 15 successive restores and 100 accepted losses under release 0.3.0.
	floor, chosenAt := uint64(15<<48+115<<40), c.now
	for _, isAncestor := range []bool{true, false, false, true, false, true} {
		request := c.newTestCopy(floor)
		if c.run(time.Second); isAncestor {
			request.Restore.HighestVersion = ancestorVersion
		}
		next := c.mustCall(request).VersionFloor
		c.expectFloorAbove(next, floor, chosenAt)
		floor, chosenAt = next, c.now
	}
	floor = c.acceptLossOfAllCopies(c.getPartition(1))
	c.run(time.Second)
	c.expectFloorAbove(c.mustCall(c.newTestCopy(ancestorVersion)).VersionFloor, floor, c.now-time.Second)
}

func TestAcceptedLossPassesAnUnreportedEarlierOne(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		c := newSinglePartitionCluster(t, 3)
		rollBack := c.takeSnapshot()
		firstFloor, firstAt := c.acceptLossOfAllCopies(c.getPartition(1)), c.now
		if isRolledBack {
			for _, n := range c.nodes {
				n.kill()
			}
			rollBack()
		}
		secondFloor := c.acceptLossOfAllCopies(c.getPartition(1))
		c.expectFloorAbove(secondFloor, firstFloor, firstAt+time.Second)
	}
}

// The controller returns to the moment at which the loss was begun, and every copy that has served since is lost.
func TestAcceptedLossThatARollbackResumesHasANewFloor(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	for _, n := range c.nodes {
		n.restartEmpty()
	}
	c.run(3 * time.Second)
	c.activationDelay = 100 * time.Millisecond
	c.mustCall(c.newAcceptLoss(c.getPartition(1)))
	firstFloor, rollBack := c.getPartition(1).Info.Target.VersionFloor, c.takeSnapshot()
	c.run(10 * time.Second)
	for _, n := range c.nodes {
		n.kill()
	}
	rollBack()
	for _, n := range c.nodes {
		n.restartEmpty()
	}
	c.waitUntilHealthy(10 * time.Second)
	active := c.getPartition(1).Info.Active
	if c.expectFloorAbove(active.VersionFloor, firstFloor, c.now-9*time.Second); active.LeaseDelayMs != 60_000 {
		t.Errorf("lease_delay_ms %d, expected the first attempt's 60000", active.LeaseDelayMs)
	}
}

func TestVersionFloorNeedsClocksThatAgree(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for name, test := range map[string]struct {
		nodeErrors   [3]time.Duration
		commandError time.Duration
		versionLead  time.Duration
		reason       string
	}{
		"one node in the future":     {nodeErrors: [3]time.Duration{year, 0, 0}},
		"one node in the past":       {nodeErrors: [3]time.Duration{-year, 0, 0}},
		"two nodes slightly behind":  {nodeErrors: [3]time.Duration{-4 * time.Second, -4 * time.Second, 0}},
		"no majority":                {nodeErrors: [3]time.Duration{-year, 0, year}, reason: "no majority"},
		"every node in the future":   {nodeErrors: [3]time.Duration{year, year, year}, reason: "this command's shows"},
		"every node in the past":     {nodeErrors: [3]time.Duration{-time.Hour, -time.Hour, -time.Hour}, reason: "this command's shows"},
		"beyond 2^53":                {[3]time.Duration{90 * year, 90 * year, 90 * year}, 90 * year, 0, "2^53"},
		"version ahead of the clock": {versionLead: time.Hour, reason: "already ahead"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 3)
			for index, n := range c.nodes {
				n.clockError = test.nodeErrors[index]
			}
			c.run(2 * time.Second)
			trueFloor := ids.GetVersionFloor(c.getWallTime())
			request := c.newTestCopy(ids.GetVersionFloor(c.getWallTime().Add(test.versionLead - time.Second)))
			request.Restore.Recovery.WallTimeUs += test.commandError.Microseconds()
			if test.reason == "" {
				if floor := c.mustCall(request).VersionFloor; floor != trueFloor {
					t.Errorf("floor %d, expected %d", floor, trueFloor)
				}
				return
			}
			c.expectRejection(request, test.reason)
			request.Restore.Recovery.AboveVersion = request.Restore.HighestVersion - 1
			c.expectRejection(request, "--above-version")
			request.Restore.Recovery.AboveVersion = request.Restore.HighestVersion
			if floor := c.mustCall(request).VersionFloor; floor != request.Restore.HighestVersion {
				t.Errorf("floor %d, expected the stated %d", floor, request.Restore.HighestVersion)
			}
		})
	}
}

func TestAcceptedLossPassesTheUnreportedFloorOfARestore(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	recovery := c.newRecovery(0)
	recovery.AboveVersion = 1 << 60
	c.mustCall(newRestoreCall(recovery, false))
	c.mustCall(newRestoreCall(recovery, true))
	for _, n := range c.nodes {
		n.restartEmpty()
	}
	c.run(3 * time.Second)
	c.expectRejection(c.newAcceptLoss(c.getPartition(1)), "--above-version")
}

func TestAcceptedLossRejectsALongerDelayThatItWouldIgnore(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.acceptLossOfAllCopies(c.getPartition(1))
	request := c.newAcceptLoss(c.getPartition(1))
	request.AcceptLoss.Recovery.LeaseDelayMs++
	c.expectRejection(request, wire.WeakerRecoveryReason)
}

func TestRecoveryCallsOfEarlierCommandsNameTheUpgrade(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	for _, request := range []*wire.AdminRequest{
		{CommitVersionFloor: &wire.CommitVersionFloorRequest{VersionFloor: 1 << 48}},
		{AcceptLoss: &wire.AcceptLossRequest{Partition: 1}},
		newRestoreCall(nil, false), newRestoreCall(nil, true),
	} {
		c.expectRejection(request, "upgrade the epochkv command")
	}
}

func TestVersionFloorPassesAnEarlierOneIfAllClocksAreWrongAlike(t *testing.T) {
	issue := xfail.Mark(t)
	c := newSinglePartitionCluster(t, 3)
	earlierFloor := c.mustCall(c.newTestCopy(0)).VersionFloor
	c = newSinglePartitionCluster(t, 3)
	for _, n := range c.nodes {
		n.clockError = -time.Hour
	}
	c.run(2 * time.Second)
	request := c.newTestCopy(0)
	request.Restore.Recovery.WallTimeUs -= time.Hour.Microseconds()
	if floor := c.mustCall(request).VersionFloor; floor <= earlierFloor {
		issue.Errorf("floor %d, expected one above %d", floor, earlierFloor)
	}
}
