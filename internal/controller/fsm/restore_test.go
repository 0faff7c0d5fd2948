package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestLeaseDelayEndsNoSoonerAndDespiteLeaderRestarts(t *testing.T) {
	const leaseDelay, restartInterval = time.Minute, 7 * time.Second
	c := newSinglePartitionCluster(t, 3)
	for _, m := range []*Machine{c.leader, c.follower} {
		m.restore = New(c, Identity{RootCount: 1, AwaitsRestore: true}, Policy{}, nil).restore
	}
	c.mustCall(&wire.AdminRequest{Restore: &wire.RestoreRequest{BackupChecksum: []byte("a")}})
	c.changeLeader()
	c.run(2 * leaseDelay)
	c.expectProblem("awaiting_restore", "epochkv restore")
	c.expectRejection(&wire.AdminRequest{Restore: &wire.RestoreRequest{BackupChecksum: []byte("b")}}, "another backup")

	completion := &wire.AdminRequest{Restore: &wire.RestoreRequest{
		BackupChecksum: []byte("a"), IsWritten: true,
		PredecessorClusterIds: []uint64{7}, LeaseDelayMs: uint64(leaseDelay.Milliseconds()),
	}}
	c.mustCall(completion)
	c.expectProblem("lease_delay", "--lease-delay")
	completedAt, restartedAt := c.now, c.now
	c.waitUntil(2*leaseDelay, "the end of the lease delay", func() bool {
		if c.now-restartedAt >= restartInterval {
			restartedAt = c.now
			c.changeLeader()
		}
		return c.leader.restore.Phase == wire.RestorePhase_RESTORE_PHASE_COMPLETE
	})
	if elapsed := c.now - completedAt; elapsed < leaseDelay {
		t.Errorf("the lease delay ended after %v, expected at least %v", elapsed, leaseDelay)
	}
	state := c.mustCall(completion).Status.Restore
	if state.Phase != wire.RestorePhase_RESTORE_PHASE_COMPLETE || !slices.Equal(state.PredecessorClusterIds, []uint64{7}) {
		t.Errorf("state %v after a repeated call, expected a complete restore with predecessor 7", state)
	}
	completion.Restore.LeaseDelayMs++
	c.expectRejection(completion, "already ended")
}

func TestQuotaRemedyOfAnAwaitedRestoreNeedsNoDelete(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	for _, m := range []*Machine{c.leader, c.follower} {
		m.restore = New(c, Identity{RootCount: 1, AwaitsRestore: true}, Policy{}, nil).restore
	}
	n := c.nodes[0]
	n.sequence++
	report := n.buildReport()
	report.Sequence, report.IsOverQuota = n.sequence, true
	n.send(&wire.Envelope{ClusterId: testClusterID, Report: report})
	c.expectProblem("over_quota", "repeat the restore")
}
