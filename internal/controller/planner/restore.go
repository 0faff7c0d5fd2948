package planner

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// RestoreDriver moves an awaited restore through its phases on the leader.
type RestoreDriver struct {
	*planning
	proposer *Proposer

	isRestoreProposed bool
}

// RecoverLostState proposes a node's state, which can be nil, if it has anything that the controller has lost.
func (d *RestoreDriver) RecoverLostState(reported *wire.RestoreState) {
	if d.Restore == nil || d.isRestoreProposed {
		return
	}
	if next, isChanged := wire.MergeRestoreStates(d.Restore, reported); isChanged {
		d.proposeRestore(next)
	}
}

// isStateUnsettled reports whether a proposal is pending, or the reports can still show a later state from before a rollback.
func (d *RestoreDriver) isStateUnsettled() bool {
	return d.isRestoreProposed || !d.health.HasAwaitedReports()
}

// AdvanceRestore executes an operator's request. It returns ErrNotYet while it waits. versionFloor is 0 for a completion.
func (d *RestoreDriver) AdvanceRestore(request *wire.RestoreRequest) (versionFloor uint64, _ error) {
	if err := d.CheckRecovery(request.Recovery); err != nil {
		return 0, err
	}
	switch {
	case request.IsTestCopy != (d.Restore == nil):
		return 0, errors.New("a cluster takes a test copy exactly if it was bootstrapped without --await-restore")
	case request.IsTestCopy:
		return d.ChooseVersionFloor(request.Recovery, request.HighestVersion)
	case len(request.BackupChecksum) == 0:
		return 0, errors.New("backup_checksum is empty")
	case d.isStateUnsettled():
		return 0, ErrNotYet
	case len(d.Restore.BackupChecksum) > 0 && !bytes.Equal(d.Restore.BackupChecksum, request.BackupChecksum):
		return 0, fmt.Errorf("the cluster holds a restore of another backup, with checksum %x", d.Restore.BackupChecksum)
	case request.IsWritten:
		return 0, d.completeRestore(request.Recovery)
	default:
		return d.beginRestore(request)
	}
}

// beginRestore records what the command states before it writes, so that no overlapping command can complete with less.
func (d *RestoreDriver) beginRestore(request *wire.RestoreRequest) (versionFloor uint64, _ error) {
	if d.Restore.Phase != wire.RestorePhase_RESTORE_PHASE_AWAITED {
		return 0, errors.New("the cluster's restore has already completed")
	}
	next, recovery := d.Restore.CloneVT(), request.Recovery.CloneVT()
	recovery.AboveVersion = max(recovery.AboveVersion, next.AboveVersion)
	versionFloor, err := d.ChooseVersionFloor(recovery, request.HighestVersion)
	if err != nil {
		return 0, err
	}
	next.BackupChecksum, next.AboveVersion = request.BackupChecksum, recovery.AboveVersion
	next.LeaseDelayMs = max(next.LeaseDelayMs, recovery.LeaseDelayMs)
	predecessors := slices.Concat(next.PredecessorClusterIds, request.PredecessorClusterIds)
	slices.Sort(predecessors)
	next.PredecessorClusterIds = slices.Compact(predecessors)
	if count := len(next.PredecessorClusterIds); count > api.MaxPredecessorCount {
		return 0, fmt.Errorf("%d predecessors: expected at most %d", count, api.MaxPredecessorCount)
	}
	if !proto.Equal(next, d.Restore) {
		d.proposeRestore(next)
		return 0, ErrNotYet
	}
	return versionFloor, nil
}

// completeRestore opens the cluster, whose partitions have what written states.
func (d *RestoreDriver) completeRestore(written *wire.Recovery) error {
	switch {
	case d.Restore.Phase != wire.RestorePhase_RESTORE_PHASE_AWAITED:
		return nil
	case len(d.Restore.BackupChecksum) == 0:
		return errors.New("the controller has lost the beginning of the restore")
	case written.LeaseDelayMs < d.Restore.LeaseDelayMs || written.AboveVersion < d.Restore.AboveVersion:
		return fmt.Errorf("an overlapping restore has stated a lease delay of %d ms and above_version %d",
			d.Restore.LeaseDelayMs, d.Restore.AboveVersion)
	}
	d.proposeCompletion()
	return ErrNotYet
}

// advanceLeaseDelay ends the phase in which release 0.3.0 kept a restore's lease delay.
func (d *RestoreDriver) advanceLeaseDelay() {
	if d.Restore.GetPhase() == wire.RestorePhase_RESTORE_PHASE_LEASE_DELAY && !d.isStateUnsettled() && d.GetRemainingLeaseDelay() <= 0 {
		d.proposeCompletion()
	}
}

func (d *RestoreDriver) proposeCompletion() {
	next := d.Restore.CloneVT()
	next.Phase = wire.RestorePhase_RESTORE_PHASE_COMPLETE
	d.proposeRestore(next)
}

func (d *RestoreDriver) proposeRestore(next *wire.RestoreState) {
	d.isRestoreProposed = true
	d.proposer.GetCommand().Restore = next
}
