package fsm

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// leaseDelayCheckpointInterval bounds the part of the lease delay that a restart of the controller repeats.
	leaseDelayCheckpointInterval = 5 * time.Second
)

// restoreDriver moves an awaited restore through its phases on the leader.
type restoreDriver struct {
	*core
	health   *healthTracker
	proposer *proposer

	isRestoreProposed bool
}

// recoverLostState proposes a node's state, which can be nil, if it has a phase, a checksum or a longer lease delay that the controller has lost.
func (d *restoreDriver) recoverLostState(reported *wire.RestoreState) {
	if d.restore == nil || d.isRestoreProposed || reported.GetPhase() < d.restore.Phase {
		return
	}
	isStricter := reported.LeaseDelayMs > d.restore.LeaseDelayMs || len(reported.BackupChecksum) > len(d.restore.BackupChecksum)
	if reported.Phase > d.restore.Phase || reported.Revision > d.restore.Revision && isStricter {
		next := reported.CloneVT()
		next.Revision = d.restore.Revision
		d.proposeRestore(next)
	}
}

// isStateUnsettled reports whether a proposal is pending, or the reports can still show a later state from before a majority loss.
func (d *restoreDriver) isStateUnsettled() bool {
	return d.isRestoreProposed || d.unverifiedRevision != 0 && d.restore.Revision <= d.unverifiedRevision && !d.health.hasAwaitedReports()
}

// advanceRestore executes an operator's request, as the functions in operations.go do.
func (d *restoreDriver) advanceRestore(request *wire.RestoreRequest) error {
	switch {
	case d.restore == nil:
		return errors.New("the cluster was bootstrapped without --await-restore")
	case len(request.BackupChecksum) == 0:
		return errors.New("backup_checksum is empty")
	case request.LeaseDelayMs > uint64(api.MaxTTL.Milliseconds()):
		return fmt.Errorf("lease_delay_ms %d exceeds the maximum TTL of %v", request.LeaseDelayMs, api.MaxTTL)
	case d.isStateUnsettled():
		return errNotYet
	case len(d.restore.BackupChecksum) > 0 && !bytes.Equal(d.restore.BackupChecksum, request.BackupChecksum):
		return fmt.Errorf("the cluster holds a restore of another backup, with checksum %x", d.restore.BackupChecksum)
	case d.restore.Phase == wire.RestorePhase_RESTORE_PHASE_COMPLETE && request.LeaseDelayMs > d.restore.LeaseDelayMs:
		return fmt.Errorf("the lease delay of %d ms has already ended, and leases are granted", d.restore.LeaseDelayMs)
	}
	next := d.restore.CloneVT()
	next.BackupChecksum = request.BackupChecksum
	if request.KeepsLongerDelay {
		next.LeaseDelayMs = max(next.LeaseDelayMs, request.LeaseDelayMs)
	}
	if request.IsWritten {
		next.Phase = max(next.Phase, wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY)
		if !request.KeepsLongerDelay {
			next.LeaseDelayMs = request.LeaseDelayMs
		}
		predecessors := slices.Concat(next.PredecessorClusterIds, request.PredecessorClusterIds)
		slices.Sort(predecessors)
		next.PredecessorClusterIds = slices.Compact(predecessors)
	}
	if count := len(next.PredecessorClusterIds); count > api.MaxPredecessorCount {
		return fmt.Errorf("%d predecessors: expected at most %d", count, api.MaxPredecessorCount)
	}
	if proto.Equal(next, d.restore) {
		return nil
	}
	d.proposeRestore(next)
	return errNotYet
}

// getElapsedLeaseDelay returns a lower bound of the time since the restore completed, or 0 outside the lease delay.
// It adds the time since this member applied the last checkpoint, so it compares no two clocks.
func (c *core) getElapsedLeaseDelay() time.Duration {
	if c.restore.GetPhase() != wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY {
		return 0
	}
	return time.Duration(c.restore.ElapsedMs)*time.Millisecond + c.clock.Now() - c.restoreAppliedAt
}

func (c *core) getRemainingLeaseDelay() time.Duration {
	return time.Duration(c.restore.LeaseDelayMs)*time.Millisecond - c.getElapsedLeaseDelay()
}

// advanceLeaseDelay proposes the end of the lease delay, or a checkpoint of it, if either is due.
func (d *restoreDriver) advanceLeaseDelay() {
	switch {
	case d.restore.GetPhase() != wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY || d.isStateUnsettled():
	case d.getRemainingLeaseDelay() <= 0:
		next := d.restore.CloneVT()
		next.Phase = wire.RestorePhase_RESTORE_PHASE_COMPLETE
		d.proposeRestore(next)
	case d.clock.Now()-d.restoreAppliedAt >= leaseDelayCheckpointInterval:
		d.proposeRestore(d.restore.CloneVT())
	}
}

func (d *restoreDriver) proposeRestore(next *wire.RestoreState) {
	next.ElapsedMs = uint64(d.getElapsedLeaseDelay().Milliseconds())
	d.isRestoreProposed = true
	d.proposer.getCommand().Restore = next
}

func (m *Machine) applyRestore(next *wire.RestoreState) {
	if m.leader != nil {
		m.leader.restorer.isRestoreProposed = false
	}
	previous := m.restore
	if previous == nil || next.Revision != previous.Revision {
		return
	}
	next.Revision = m.revision
	m.restore, m.restoreAppliedAt = next, m.clock.Now()
	if next.Phase == previous.Phase {
		return
	}
	m.logger.Info("the restore entered a new phase", "phase", next.Phase)
	if m.leader != nil {
		m.publisher.isEveryNodeOutdated, m.publisher.hasNewRestorePhase = true, true
	}
}
