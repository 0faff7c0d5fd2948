package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

func newClusterAwaitingRestore(t *testing.T) *modelCluster {
	c := newSinglePartitionCluster(t, 3)
	for _, m := range []*Machine{c.leader, c.follower} {
		m.Restore = c.newMachine(state.Identity{RootCount: 1, AwaitsRestore: true}, policy.Policy{}).Restore
	}
	return c
}

func newRestoreCall(recovery *wire.Recovery, isWritten bool, predecessors ...uint64) *wire.AdminRequest {
	return &wire.AdminRequest{Restore: &wire.RestoreRequest{
		BackupChecksum: []byte("a"), Recovery: recovery, IsWritten: isWritten, PredecessorClusterIds: predecessors,
	}}
}

func TestRestoreCompletesOnceAndForOneBackup(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	c.expectRejection(c.newTestCopy(0), "--await-restore")
	c.expectRejection(newRestoreCall(c.newRecovery(0), true), "lost the beginning")
	c.mustCall(newRestoreCall(c.newRecovery(0), false, 7))
	c.changeLeader()
	c.expectProblem("awaiting_restore", "epochkv restore")
	other := newRestoreCall(c.newRecovery(0), false)
	other.Restore.BackupChecksum = []byte("b")
	c.expectRejection(other, "another backup")
	for range 2 {
		state := c.mustCall(newRestoreCall(c.newRecovery(0), true)).Status.Restore
		if state.Phase != wire.RestorePhase_RESTORE_PHASE_COMPLETE || !slices.Equal(state.PredecessorClusterIds, []uint64{7}) {
			t.Errorf("state %v, expected a complete restore with predecessor 7", state)
		}
	}
	c.expectRejection(newRestoreCall(c.newRecovery(time.Hour), false), "already completed")
}

func TestLeaseDelayOfRelease030EndsNoSooner(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	for _, m := range []*Machine{c.leader, c.follower} {
		m.Restore = &wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY, LeaseDelayMs: 60_000, ElapsedMs: 20_000}
	}
	c.changeLeader()
	c.run(39 * time.Second)
	c.expectProblem("lease_delay", "wait")
	c.waitUntil(2*time.Second, "the end of the lease delay", func() bool {
		return c.leader.Restore.Phase == wire.RestorePhase_RESTORE_PHASE_COMPLETE
	})
}

func TestQuotaRemedyOfAnAwaitedRestoreNeedsNoDelete(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	n := c.nodes[0]
	n.sequence++
	report := n.buildReport()
	report.Sequence, report.IsOverQuota = n.sequence, true
	n.send(&wire.Envelope{ClusterId: testClusterID, Report: report})
	c.expectProblem("over_quota", "repeat the restore")
}

func TestLostRestoreStateIsRecoveredFromAReport(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	rollBack := c.takeSnapshotForMajorityLoss()
	c.mustCall(newRestoreCall(c.newRecovery(time.Hour), false, 7))
	expected := c.mustCall(newRestoreCall(c.newRecovery(time.Hour), true)).Status.Restore
	rollBack()
	c.run(1500 * time.Millisecond)
	c.nodes[0].restore, c.nodes[0].reportedAt = expected, -time.Hour
	c.run(time.Minute)
	state := c.leader.Restore.CloneVT()
	if state.Revision = expected.Revision; !state.EqualVT(expected) {
		t.Errorf("state {%v}, expected {%v}", state, expected)
	}
}

// The command with the longer delay and a further predecessor begins second, and never completes.
func TestOverlappingRestoreKeepsTheLongerLeaseDelay(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	short, long := c.newRecovery(3*time.Second), c.newRecovery(10*time.Minute)
	c.mustCall(newRestoreCall(short, false, 7))
	c.mustCall(newRestoreCall(long, false, 7, 8))
	c.expectRejection(newRestoreCall(short, true), "overlapping")
	if state := c.mustCall(newRestoreCall(short, false, 7)).Status.Restore; state.LeaseDelayMs != long.LeaseDelayMs {
		t.Errorf("state {%v} at the repetition, expected lease_delay_ms %d", state, long.LeaseDelayMs)
	}
	if state := c.mustCall(newRestoreCall(long, true)).Status.Restore; !slices.Equal(state.PredecessorClusterIds, []uint64{7, 8}) {
		t.Errorf("state {%v}, expected the predecessors 7 and 8", state)
	}
}

// A command of an earlier release states no wire.Recovery, so its completion cannot replace the stated delay.
func TestOverlappingRestoreOfAnEarlierReleaseKeepsTheLongerLeaseDelay(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	c.mustCall(newRestoreCall(c.newRecovery(10*time.Minute), false))
	c.expectRejection(newRestoreCall(nil, false), "upgrade")
	c.expectRejection(newRestoreCall(nil, true), "upgrade")
	if state := c.leader.Restore; state.Phase != wire.RestorePhase_RESTORE_PHASE_AWAITED || state.LeaseDelayMs != 600_000 {
		t.Errorf("state {%v}, expected an awaited restore with lease_delay_ms 600000", state)
	}
}

func TestLostLeaseDelayOfABegunRestoreIsRecoveredFromAReport(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	c.mustCall(newRestoreCall(c.newRecovery(time.Second), false, 7))
	rollBack := c.takeSnapshot()
	expected := c.mustCall(newRestoreCall(c.newRecovery(time.Hour), false, 8)).Status.Restore
	rollBack()
	c.nodes[0].restore = expected
	c.run(time.Minute)
	if state := c.leader.Restore; state.LeaseDelayMs != expected.LeaseDelayMs || !slices.Equal(state.PredecessorClusterIds, []uint64{7, 8}) {
		t.Errorf("state {%v}, expected {%v}", state, expected)
	}
}
