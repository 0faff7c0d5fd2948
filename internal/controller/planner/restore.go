package planner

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

// RestoreDriver moves an awaited restore through its phases on the leader.
type RestoreDriver struct {
	*planning
	proposer *Proposer

	isRestoreProposed bool
}

// RecoverLostState proposes a node's state, which can be nil, if it has a phase, a checksum or a longer lease delay that the controller has lost.
func (d *RestoreDriver) RecoverLostState(reported *wire.RestoreState) {
	if d.Restore == nil || d.isRestoreProposed || reported.GetPhase() < d.Restore.Phase {
		return
	}
	isStricter := reported.LeaseDelayMs > d.Restore.LeaseDelayMs || len(reported.BackupChecksum) > len(d.Restore.BackupChecksum)
	if reported.Phase > d.Restore.Phase || reported.Revision > d.Restore.Revision && isStricter {
		next := reported.CloneVT()
		next.Revision = d.Restore.Revision
		d.proposeRestore(next)
	}
}

// isStateUnsettled reports whether a proposal is pending, or the reports can still show a later state from before a majority loss.
func (d *RestoreDriver) isStateUnsettled() bool {
	return d.isRestoreProposed || d.UnverifiedRevision != 0 && d.Restore.Revision <= d.UnverifiedRevision &&
		!d.health.HasAwaitedReports()
}

// AdvanceRestore executes an operator's request, as the functions in operations.go do.
func (d *RestoreDriver) AdvanceRestore(request *wire.RestoreRequest) error {
	switch {
	case d.Restore == nil:
		return errors.New("the cluster was bootstrapped without --await-restore")
	case len(request.BackupChecksum) == 0:
		return errors.New("backup_checksum is empty")
	case request.LeaseDelayMs > uint64(api.MaxTTL.Milliseconds()):
		return fmt.Errorf("lease_delay_ms %d exceeds the maximum TTL of %v", request.LeaseDelayMs, api.MaxTTL)
	case d.isStateUnsettled():
		return ErrNotYet
	case len(d.Restore.BackupChecksum) > 0 && !bytes.Equal(d.Restore.BackupChecksum, request.BackupChecksum):
		return fmt.Errorf("the cluster holds a restore of another backup, with checksum %x", d.Restore.BackupChecksum)
	case d.Restore.Phase == wire.RestorePhase_RESTORE_PHASE_COMPLETE && request.LeaseDelayMs > d.Restore.LeaseDelayMs:
		return fmt.Errorf("the lease delay of %d ms has already ended, and leases are granted", d.Restore.LeaseDelayMs)
	}
	next := d.Restore.CloneVT()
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
	if proto.Equal(next, d.Restore) {
		return nil
	}
	d.proposeRestore(next)
	return ErrNotYet
}

// advanceLeaseDelay proposes the end of the lease delay, or a checkpoint of it, if either is due.
func (d *RestoreDriver) advanceLeaseDelay() {
	switch {
	case d.Restore.GetPhase() != wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY || d.isStateUnsettled():
	case d.GetRemainingLeaseDelay() <= 0:
		next := d.Restore.CloneVT()
		next.Phase = wire.RestorePhase_RESTORE_PHASE_COMPLETE
		d.proposeRestore(next)
	case d.clock.Now()-d.RestoreAppliedAt >= leaseDelayCheckpointInterval:
		d.proposeRestore(d.Restore.CloneVT())
	}
}

func (d *RestoreDriver) proposeRestore(next *wire.RestoreState) {
	next.ElapsedMs = uint64(d.GetElapsedLeaseDelay().Milliseconds())
	d.isRestoreProposed = true
	d.proposer.GetCommand().Restore = next
}
