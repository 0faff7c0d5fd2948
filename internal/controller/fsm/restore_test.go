package fsm

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

func newClusterAwaitingRestore(t *testing.T) *modelCluster {
	c := newSinglePartitionCluster(t, 3)
	for _, m := range []*Machine{c.leader, c.follower} {
		m.Restore = New(c, state.Identity{RootCount: 1, AwaitsRestore: true}, policy.Policy{}, nil).Restore
	}
	return c
}

func TestLeaseDelayEndsNoSoonerAndDespiteLeaderRestarts(t *testing.T) {
	const leaseDelay, restartInterval = time.Minute, 7 * time.Second
	c := newClusterAwaitingRestore(t)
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
		return c.leader.Restore.Phase == wire.RestorePhase_RESTORE_PHASE_COMPLETE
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
	c := newClusterAwaitingRestore(t)
	n := c.nodes[0]
	n.sequence++
	report := n.buildReport()
	report.Sequence, report.IsOverQuota = n.sequence, true
	n.send(&wire.Envelope{ClusterId: testClusterID, Report: report})
	c.expectProblem("over_quota", "repeat the restore")
}

func TestLostRestoreStateIsRecoveredFromAReport(t *testing.T) {
	newCompletion := func(leaseDelay time.Duration) *wire.AdminRequest {
		return &wire.AdminRequest{Restore: &wire.RestoreRequest{
			BackupChecksum: []byte("a"), IsWritten: true, PredecessorClusterIds: []uint64{7}, LeaseDelayMs: uint64(leaseDelay.Milliseconds()),
		}}
	}
	for name, isCompletionLost := range map[string]bool{"completion": true, "longer lease delay": false} {
		t.Run(name, func(t *testing.T) {
			c := newClusterAwaitingRestore(t)
			if !isCompletionLost {
				c.mustCall(newCompletion(time.Second))
			}
			rollBack := c.takeSnapshotForMajorityLoss()
			expected := c.mustCall(newCompletion(time.Hour)).Status.Restore
			rollBack()
			c.run(1500 * time.Millisecond)
			c.nodes[0].restore, c.nodes[0].reportedAt = expected, -time.Hour
			c.run(time.Minute)
			state := c.leader.Restore.CloneVT()
			if state.Revision, state.ElapsedMs = expected.Revision, expected.ElapsedMs; !state.EqualVT(expected) {
				t.Errorf("state {%v}, expected {%v}", state, expected)
			}
		})
	}
}

func TestOverlappingRestoreKeepsTheLongerLeaseDelay(t *testing.T) {
	c := newClusterAwaitingRestore(t)
	for _, step := range []struct {
		keepsLongerDelay        bool
		requestedMs, expectedMs uint64
	}{{true, 3000, 3000}, {true, 600000, 600000}, {true, 3000, 600000}, {false, 5000, 5000}} {
		request := &wire.RestoreRequest{BackupChecksum: []byte("a"), IsWritten: true, LeaseDelayMs: step.requestedMs, KeepsLongerDelay: step.keepsLongerDelay}
		if delayMs := c.mustCall(&wire.AdminRequest{Restore: request}).Status.Restore.LeaseDelayMs; delayMs != step.expectedMs {
			t.Errorf("lease_delay_ms %d after {%v}, expected %d", delayMs, request, step.expectedMs)
		}
	}
}

// These are the calls of two commands of 0.2.0, or of any two below cluster version 3.
func TestOverlappingRestoreOfAnEarlierReleaseKeepsTheLongerLeaseDelay(t *testing.T) {
	const statedMs, defaultMs = 600000, 3000
	issue := xfail.Mark(t)
	c := newClusterAwaitingRestore(t)
	for _, request := range []*wire.RestoreRequest{{}, {}, {IsWritten: true, LeaseDelayMs: statedMs}, {IsWritten: true, LeaseDelayMs: defaultMs}} {
		request.BackupChecksum = []byte("a")
		c.mustCall(&wire.AdminRequest{Restore: request})
	}
	if c.run(2 * defaultMs * time.Millisecond); c.leader.Restore.Phase == wire.RestorePhase_RESTORE_PHASE_COMPLETE {
		issue.Errorf("the lease delay has ended within %d ms, expected %d ms", 2*defaultMs, statedMs)
	}
}
