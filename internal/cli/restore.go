package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/backup"
	"github.com/epochkv/epochkv/internal/wire"
)

const restoreHelp = `Write a backup into a running, empty cluster of any size.

To replace a cluster, stop it, create the new one with 'bootstrap --await-restore', and state --lease-delay. When the
restore completes, the new cluster starts to serve, and the old one's running clients follow it. It grants no lease until
the delay has passed, so that the old cluster's holders reach their deadlines. 'lease shorten-delay' ends it sooner.

Any other cluster takes only a --test-copy, which has no lease delay, and which no client of the old cluster follows.

A damaged FILE is rejected before anything is written. To continue an interrupted restore, repeat the command.
Every key gets a new version, which comes from the clocks of the nodes and is above any that was issued before.
A lease gets a token that nobody holds, and so keeps others out for one TTL.`

// restoreFlags holds the flags of `epochkv restore`.
type restoreFlags struct {
	*globals
	recoveryFlags
	isCheckOnly, isTestCopy bool
	predecessors            []uint64
}

func newRestoreCommand(g *globals) *cobra.Command {
	r := &restoreFlags{globals: g}
	command := &cobra.Command{
		Use:     "restore FILE",
		Short:   "Write a backup into a running, empty cluster",
		Long:    restoreHelp,
		Example: "  epochkv restore /var/backups/epochkv.backup --lease-delay 1m\n  epochkv restore --check /var/backups/epochkv.backup",
		Args:    requireArguments("FILE"),
		RunE:    r.runRestore,
	}
	r.addRecoveryFlags(command)
	flags := command.Flags()
	flags.BoolVar(&r.isCheckOnly, "check", false, "only verify FILE; needs no cluster")
	flags.BoolVar(&r.isTestCopy, "test-copy", false, "restore into a cluster that awaits no restore, and replaces no other")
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
	recovery, err := r.newRecovery()
	if err != nil {
		return err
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
	if err := r.restoreFile(command, file, recovery, result); err != nil {
		return err
	}
	r.warnOfVersionAheadOfClock(command)
	return printBackup(command, r.printWriteResult, "restored", result)
}

// checkPhase returns an error if the flags do not suit a cluster in phase.
func (r *restoreFlags) checkPhase(command *cobra.Command, phase wire.RestorePhase, file *backup.File) error {
	awaitsNoRestore := phase == wire.RestorePhase_RESTORE_PHASE_NONE
	switch {
	case phase > wire.RestorePhase_RESTORE_PHASE_AWAITED:
		return fmt.Errorf("%w: its restore has already completed; `epochkv lease shorten-delay` changes the lease delay", backup.ErrNotEmpty)
	case awaitsNoRestore && (!r.isTestCopy || command.Flags().Changed(leaseDelayFlag) || len(r.predecessors) > 0):
		return newUsageError("this cluster serves already, so it can have issued low tokens: to replace another, bootstrap a new one " +
			"with --await-restore; for a test, pass --test-copy, and neither --lease-delay nor --also-replaces")
	case awaitsNoRestore:
		return nil
	case r.isTestCopy:
		return newUsageError("--test-copy needs a cluster that was bootstrapped without --await-restore")
	default:
		return requireLeaseDelay(command, fmt.Sprintf(
			"after the backup (the longest TTL at its time was %v, without semaphores and read locks if release 0.4.0 has taken or served it)", file.LongestTTL))
	}
}

// restoreFile adds the version floor and the lease delay to result.
func (r *restoreFlags) restoreFile(command *cobra.Command, file *backup.File, recovery *wire.Recovery, result *backupOutput) error {
	controller, err := r.newAdminClient()
	if err != nil {
		return err
	}
	status, err := r.getRecoverableStatus(command, controller)
	if err != nil {
		return err
	}
	if err := r.checkPhase(command, status.Restore.GetPhase(), file); err != nil {
		return err
	}
	if err := file.CheckClock(time.Now()); err != nil && r.aboveVersion == 0 {
		return err
	}
	r.clusterID = clusterIDFlag(status.ClusterId) // The records and the declaration must reach the same cluster.
	store, err := r.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	call := func(request *wire.RestoreRequest) (*wire.AdminReply, error) {
		return controller.AdvanceRestore(command.Context(), request, r.getWait(command))
	}
	if r.isTestCopy {
		result.VersionFloor, err = file.MakeTestCopy(command.Context(), store, call, recovery)
		return err
	}
	result.VersionFloor, err = file.ReplaceCluster(command.Context(), store, call, recovery, r.predecessors)
	result.LeaseDelayMs = &recovery.LeaseDelayMs
	return err
}
