package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

const leaseDelayFlag = "lease-delay"

// recoveryFlags holds what an operator states about the writes that `restore` or `partition accept-loss` leaves out.
type recoveryFlags struct {
	leaseDelay   time.Duration
	aboveVersion uint64
}

func (r *recoveryFlags) addRecoveryFlags(command *cobra.Command) {
	command.Flags().DurationVar(&r.leaseDelay, leaseDelayFlag, 0,
		"time for which no lease is granted: the longest TTL or Kubernetes lease duration that any client uses")
	command.Flags().Uint64Var(&r.aboveVersion, "above-version", 0,
		"a number above every version and fencing token issued so far; needed only if the command asks for it")
}

// requireLeaseDelay rejects a command without --lease-delay. No default is both safe and practical.
func requireLeaseDelay(command *cobra.Command, missingWrites string) error {
	if command.Flags().Changed(leaseDelayFlag) {
		return nil
	}
	return newUsageError("--lease-delay is required, because nothing records how long a lease from %s lasts: state the longest TTL or "+
		"Kubernetes lease duration that any client uses (no TTL exceeds %v), or 0 if every holder has stopped", missingWrites, api.MaxLeaseDelay)
}

// convertLeaseDelay returns delay in whole milliseconds, rounded up.
func convertLeaseDelay(delay time.Duration) (uint64, error) {
	if delay < 0 || delay > api.MaxLeaseDelay {
		return 0, newUsageError("lease delay %v: expected 0 to %v", delay, api.MaxLeaseDelay)
	}
	return uint64((delay + time.Millisecond - 1).Milliseconds()), nil
}

func (r *recoveryFlags) newRecovery() (*wire.Recovery, error) {
	leaseDelayMs, err := convertLeaseDelay(r.leaseDelay)
	return &wire.Recovery{LeaseDelayMs: leaseDelayMs, AboveVersion: r.aboveVersion}, err
}

// warnOfVersionAheadOfClock tells the operator of a duty that follows from a high --above-version.
func (r *recoveryFlags) warnOfVersionAheadOfClock(command *cobra.Command) {
	if r.aboveVersion > ids.GetVersionFloor(time.Now()) {
		fmt.Fprintln(command.ErrOrStderr(), "warning: the versions are now ahead of the clock, which earlier backups do not show: "+
			"pass --above-version to every later restore")
	}
}

// getRecoverableStatus returns the cluster's status, or an error if its version permits no restore or accepted loss.
func (g *globals) getRecoverableStatus(command *cobra.Command, controller *admin.Client) (*wire.ClusterStatus, error) {
	ctx, cancel := g.withTimeout(command)
	defer cancel()
	status, err := controller.GetStatus(ctx)
	if err == nil && ids.ClusterVersion(status.ClusterVersion) < ids.ClusterVersion4 {
		err = fmt.Errorf("the cluster version is %d, expected %d: upgrade every server to release 0.4.0 or later",
			status.ClusterVersion, ids.ClusterVersion4)
	}
	return status, err
}

// acceptLoss extends the lease delay if another command has accepted the loss with a shorter one, which has not ended.
func (g *globals) acceptLoss(command *cobra.Command, controller *admin.Client, id uint64, recovery *wire.Recovery) (*wire.PartitionStatus, error) {
	status, err := g.getRecoverableStatus(command, controller)
	if err != nil {
		return nil, err
	}
	partition, rejection := controller.AcceptLoss(command.Context(), id, recovery, g.getWait(command))
	// An extension cannot recall the versions below --above-version, and an earlier owner accepts it after the delay's end.
	if !admin.IsWeakerRecovery(rejection) || recovery.AboveVersion != 0 || ids.ClusterVersion(status.ClusterVersion) < ids.ClusterVersion5 {
		return partition, rejection
	}
	if partition, err = controller.WaitForPartition(command.Context(), id, g.getWait(command)); err != nil {
		return nil, err
	}
	store, err := g.newClientOfListedNodes(command, controller)
	if err == nil {
		defer store.Close()
		_, err = store.Do(command.Context(), &api.Request{
			Operation: api.Operation_OPERATION_RAISE_VERSION, Partition: id, LeaseDelayMs: &recovery.LeaseDelayMs,
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%w; extend that delay: %s", rejection, err.Error())
	}
	return partition, nil
}

// leaseDelayOutput is the JSON form of the result of `lease shorten-delay`.
type leaseDelayOutput struct {
	LeaseDelayMs uint64 `json:"lease_delay_ms"`
}

func newLeaseShortenDelayCommand(g *globals) *cobra.Command {
	var partition uint64
	command := &cobra.Command{
		Use:   "shorten-delay DURATION",
		Short: "End the lease delay of a restore or an accepted loss within DURATION",
		Long: `End the lease delay of a restore or an accepted loss within DURATION. It never lengthens a delay.

Use it only if every holder and leader from before that recovery will have stopped by then.`,
		Example: "  epochkv lease shorten-delay 0",
		Args:    requireArguments("DURATION"),
		RunE: func(command *cobra.Command, arguments []string) error {
			delay, err := time.ParseDuration(arguments[0])
			if err != nil {
				return newUsageError("DURATION %q: expected a time such as 30s", arguments[0])
			}
			delayMs, err := convertLeaseDelay(delay)
			if err != nil {
				return err
			}
			if err := g.shortenLeaseDelay(command, partition, delayMs); err != nil {
				return err
			}
			return g.printWriteResult(command, leaseDelayOutput{delayMs}, func(output io.Writer) {
				fmt.Fprintf(output, "the lease delay ends within %v\n", delay)
			})
		},
	}
	command.Flags().Uint64Var(&partition, "partition", 0, "`ID` of the only partition to change (default: all)")
	return command
}

func (g *globals) shortenLeaseDelay(command *cobra.Command, partition, delayMs uint64) error {
	store, err := g.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	return sendLeaseDelay(command.Context(), store, partition, delayMs)
}

// sendLeaseDelay shortens the lease delay of partition, or of all partitions if that is 0.
func sendLeaseDelay(ctx context.Context, store fanout.Requester, partition, delayMs uint64) error {
	newRequest := func() *api.Request {
		return &api.Request{Operation: api.Operation_OPERATION_SHORTEN_LEASE_DELAY, Partition: partition, LeaseDelayMs: &delayMs}
	}
	if partition != 0 {
		_, err := store.Do(ctx, newRequest())
		return err
	}
	var writes fanout.WriteTracker
	_, err := fanout.VisitPartitions(ctx, store, 1, func(send fanout.Sender) error {
		_, err := send(newRequest())
		writes.RecordResult(err)
		return err
	})
	return writes.ClassifyError(err)
}
