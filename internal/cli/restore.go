package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/backup"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

const restoreHelp = `Write a backup into a running, empty cluster of any size.

To replace a cluster, stop it, and create the new one with 'bootstrap --await-restore'. When the restore completes,
the new cluster starts to serve, and the old one's running clients follow it. It grants no lease until
--lease-delay has passed. To change that time while it runs, repeat the command with another --lease-delay.

A restore into any other cluster makes a copy, which no client of the old cluster follows.

A damaged FILE is rejected before anything is written. To continue an interrupted restore, repeat the command.
Every key gets a new version, above any that the old cluster issued; docs/operations/backup.md says when that needs
--above-version. A lease gets a token that nobody holds, and so keeps others out for one TTL.`

// restoreFlags holds the flags of `epochkv restore`.
type restoreFlags struct {
	*globals
	isCheckOnly  bool
	aboveVersion uint64
	leaseDelay   time.Duration
	predecessors []uint64
}

func newRestoreCommand(g *globals) *cobra.Command {
	r := &restoreFlags{globals: g}
	command := &cobra.Command{
		Use:     "restore FILE",
		Short:   "Write a backup into a running, empty cluster",
		Long:    restoreHelp,
		Example: "  epochkv restore /var/backups/epochkv.backup\n  epochkv restore --check /var/backups/epochkv.backup",
		Args:    requireArguments("FILE"),
		RunE:    r.runRestore,
	}
	flags := command.Flags()
	flags.BoolVar(&r.isCheckOnly, "check", false, "only verify FILE; needs no cluster")
	flags.Uint64Var(&r.aboveVersion, "above-version", 0, "also keep every new version and fencing token above this number")
	flags.DurationVar(&r.leaseDelay, "lease-delay", 0,
		"time from the end of the restore until leases are granted (default: the longest TTL in FILE, or 20s if it has no lease)")
	flags.Func("also-replaces", "`ID` of a further stopped cluster whose clients are to follow; may be repeated",
		r.addPredecessor)
	return command
}

func (r *restoreFlags) addPredecessor(text string) error {
	var clusterID clusterIDFlag
	err := clusterID.Set(text)
	r.predecessors = append(r.predecessors, uint64(clusterID))
	return err
}

func (r *restoreFlags) runRestore(command *cobra.Command, arguments []string) error {
	if r.leaseDelay < 0 || r.leaseDelay > api.MaxTTL {
		return newUsageError("--lease-delay %v: expected 0 to %v", r.leaseDelay, api.MaxTTL)
	}
	file, err := backup.Open(arguments[0])
	if err != nil {
		return err
	}
	defer file.Close()
	result := newBackupOutput(file.Summary)
	if r.isCheckOnly {
		return printBackup(command, r.printResult, "verified", result)
	}
	controller, err := r.newAdminClient()
	if err != nil {
		return err
	}
	if err := r.restoreFile(command, controller, file, result); err != nil {
		return err
	}
	if file.OmittedKeyCount > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "warning: servers before release 0.3.0 have rejected %d idempotency keys, so a repetition of those writes applies again\n",
			file.OmittedKeyCount)
	}
	return printBackup(command, r.printWriteResult, "restored", result)
}

func (r *restoreFlags) getLeaseDelayMs() uint64 {
	return uint64((r.leaseDelay + time.Millisecond - 1).Milliseconds())
}

// restoreFile takes the steps that the cluster's restore phase leaves, and adds them to result.
func (r *restoreFlags) restoreFile(command *cobra.Command, controller *admin.Client, file *backup.File, result *backupOutput) error {
	statusContext, cancel := r.withTimeout(command)
	defer cancel()
	status, err := controller.GetStatus(statusContext)
	if err != nil {
		return err
	}
	clusterVersion := ids.ClusterVersion(status.ClusterVersion)
	if err := file.SetTargetVersion(clusterVersion); err != nil {
		return err
	}
	r.clusterID = clusterIDFlag(status.ClusterId) // The records and the declaration must reach the same cluster.
	store, err := r.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	call := func(request *wire.RestoreRequest) error {
		// Earlier controllers reject the field.
		request.KeepsLongerDelay = clusterVersion >= ids.ClusterVersion3 && status.Restore.GetPhase() == wire.RestorePhase_RESTORE_PHASE_AWAITED
		if request.KeepsLongerDelay { // An overlapping restore can complete while this one still writes.
			request.LeaseDelayMs = r.getLeaseDelayMs()
		}
		state, err := controller.AdvanceRestore(command.Context(), request, r.getWait(command))
		result.LeaseDelayMs = new(state.GetLeaseDelayMs())
		return err
	}

	hasLeaseDelay := command.Flags().Changed("lease-delay")
	file.AboveVersion = r.aboveVersion
	versionFloor := max(r.aboveVersion, file.GetVersionFloor(time.Now()))
	commitVersionFloor := func() error {
		err := controller.CommitVersionFloor(command.Context(), versionFloor, r.getWait(command))
		file.IsVersionFloorCommitted = err == nil && clusterVersion >= ids.ClusterVersion3 // Earlier nodes reject the field.
		return err
	}
	switch phase := status.Restore.GetPhase(); {
	case phase == wire.RestorePhase_RESTORE_PHASE_NONE && (hasLeaseDelay || len(r.predecessors) > 0):
		return newUsageError("--lease-delay and --also-replaces need a cluster that was bootstrapped with --await-restore")
	case phase == wire.RestorePhase_RESTORE_PHASE_NONE:
		result.VersionFloor = versionFloor
		if err := file.CheckTarget(command.Context(), store); err != nil {
			return err
		}
		if err := commitVersionFloor(); err != nil {
			return err
		}
		return file.Restore(command.Context(), store, versionFloor)
	case phase == wire.RestorePhase_RESTORE_PHASE_AWAITED:
		result.VersionFloor = versionFloor
		if err := commitVersionFloor(); err != nil {
			return err
		}
		if err := file.WriteAwaited(command.Context(), store, call, versionFloor); err != nil {
			return err
		}
	case phase == wire.RestorePhase_RESTORE_PHASE_COMPLETE || !hasLeaseDelay || r.aboveVersion != 0:
		return fmt.Errorf("%w: its restore has already completed", backup.ErrNotEmpty)
	}
	if !hasLeaseDelay {
		r.leaseDelay = cmp.Or(file.LongestTTL, api.DefaultTTL) // A lock that was free during the backup can be held now.
	}
	err = file.DeclareSuccessor(call, r.predecessors, r.getLeaseDelayMs())
	if err != nil && result.VersionFloor != 0 {
		return fmt.Errorf("%w: %w", backup.ErrIncomplete, err)
	}
	return err
}
