package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/wire"
)

type partitionResult struct {
	Partition uint64 `json:"partition,string"`
	Epoch     uint64 `json:"epoch,string"`
	Owner     string `json:"owner"`
	// Members starts with the owner.
	Members           []string `json:"members"`
	CurrentMembers    []string `json:"current_members"`
	ExcludedMember    string   `json:"excluded_member,omitempty"`
	Serving           bool     `json:"serving"`
	Change            string   `json:"change,omitempty"`
	FirstHash         string   `json:"first_hash"`
	LastHash          string   `json:"last_hash"`
	RecordCount       uint64   `json:"record_count"`
	LiveBytes         uint64   `json:"live_bytes"`
	RequestsPerSecond uint64   `json:"requests_per_second"`
}

func newPartitionCommand(g *globals) *cobra.Command {
	command := &cobra.Command{Use: "partition", Short: "Inspect, move and split partitions"}
	command.AddCommand(newPartitionListCommand(g), newPartitionLocateCommand(g), newPartitionMoveCommand(g),
		newPartitionSplitCommand(g), newPartitionAcceptLossCommand(g))
	return command
}

func newPartitionListCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the partitions in hash order",
		Args:  cobra.NoArgs,
		RunE: g.withAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			ctx, cancel := g.withTimeout(command)
			defer cancel()
			partitions, err := client.ListPartitions(ctx)
			return printPartitions(command, g.printResult, partitions, err)
		}),
	}
}

func newPartitionLocateCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "locate KEY",
		Short: "Show the partition that holds a key",
		Args:  cobra.ExactArgs(1),
		RunE: g.withAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			ctx, cancel := g.withTimeout(command)
			defer cancel()
			partition, err := client.LocatePartition(ctx, []byte(arguments[0]))
			return printPartition(command, g.printResult, partition, err)
		}),
	}
}

func newPartitionMoveCommand(g *globals) *cobra.Command {
	var destination string
	command := &cobra.Command{
		Use:   "move ID --to NODE",
		Short: "Make a node the owner of a partition, and return when it serves",
		Long: `Make a node the owner of a partition, and return when it serves.

A node without a copy gets one first, in place of a member. Balancing leaves the partition there for 10 minutes.`,
		Args: cobra.ExactArgs(1),
		RunE: g.withPartitionID(func(command *cobra.Command, client *admin.Client, id uint64) error {
			if destination == "" {
				return newUsageError("--to is missing: expected a node ID")
			}
			partition, err := client.MovePartition(command.Context(), id, destination, g.getWait(command))
			return printPartition(command, g.printWriteResult, partition, err)
		}),
	}
	command.Flags().StringVar(&destination, "to", "", "ID of the new owner")
	return command
}

func newPartitionSplitCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "split ID",
		Short: "Split a partition in two, and return when both serve",
		Args:  cobra.ExactArgs(1),
		RunE: g.withPartitionID(func(command *cobra.Command, client *admin.Client, id uint64) error {
			children, err := client.SplitPartition(command.Context(), id, g.getWait(command))
			return printPartitions(command, g.printWriteResult, children, err)
		}),
	}
}

func newPartitionAcceptLossCommand(g *globals) *cobra.Command {
	var flags recoveryFlags
	command := &cobra.Command{
		Use:   "accept-loss ID --lease-delay DURATION",
		Short: "Restart a partition that has lost two copies from what remains",
		Long: `Restart a partition that has lost two copies from what remains. Acknowledged writes may be missing afterwards.

Each member must be up or declared lost. The command is rejected if the partition can recover without loss.
Versions jump to a number that comes from the clocks of the nodes, so no version or fencing token is issued again.
The partition grants and renews no lease for --lease-delay, so that the holders of lost leases reach their deadlines.
A lease in a session has no deadline of its own, so that delay starts only after 'epochkv session revoke-all'.
The command runs that too, unless another partition is still lost.`,
		Example: "  epochkv partition accept-loss 6 --lease-delay 1m",
		Args:    cobra.ExactArgs(1),
		RunE: g.withPartitionID(func(command *cobra.Command, client *admin.Client, id uint64) error {
			recovery, err := flags.newRecovery()
			if err = cmp.Or(err, requireLeaseDelay(command, "the lost writes")); err != nil {
				return err
			}
			partition, err := g.acceptLoss(command, client, id, recovery)
			if err == nil {
				flags.warnOfVersionAheadOfClock(command)
				if err := g.revokeSessionsAfterLoss(command, client); err != nil {
					fmt.Fprintf(command.ErrOrStderr(), "warning: the loss is accepted, but its lease delay has not started: %v. "+
						"Accept the loss of each other lost partition, or run `epochkv session revoke-all` once all serve\n", err)
				}
			}
			return printPartition(command, g.printWriteResult, partition, err)
		}),
	}
	flags.addRecoveryFlags(command)
	return command
}

// withPartitionID adapts run to the RunE of a command whose first argument is a partition ID.
func (g *globals) withPartitionID(run func(*cobra.Command, *admin.Client, uint64) error) func(*cobra.Command, []string) error {
	return g.withAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		id, err := strconv.ParseUint(arguments[0], 10, 64)
		if err != nil {
			return newUsageError("partition ID %q: expected a number from `epochkv partition list`", arguments[0])
		}
		return run(command, client, id)
	})
}

// printPartition prints partition, or returns err if it is not nil.
func printPartition(command *cobra.Command, printResult resultPrinter, partition *wire.PartitionStatus, err error) error {
	if err != nil {
		return err
	}
	result := newPartitionResult(partition)
	return printResult(command, result, func(output io.Writer) { printPartitionTable(output, result) })
}

// printPartitions prints partitions, or returns err if it is not nil.
func printPartitions(command *cobra.Command, printResult resultPrinter, partitions []*wire.PartitionStatus, err error) error {
	if err != nil {
		return err
	}
	results := make([]partitionResult, len(partitions))
	for index, partition := range partitions {
		results[index] = newPartitionResult(partition)
	}
	return printResult(command, results, func(output io.Writer) { printPartitionTable(output, results...) })
}

func newPartitionResult(partition *wire.PartitionStatus) partitionResult {
	result := partitionResult{
		Partition: partition.Partition, Epoch: partition.Epoch, Owner: partition.Owner, CurrentMembers: []string{},
		Serving: partition.IsServing, Change: partition.Change, ExcludedMember: partition.ExcludedMember,
		FirstHash: fmt.Sprintf("%016x", partition.FirstHash), LastHash: fmt.Sprintf("%016x", partition.LastHash),
		RecordCount: partition.RecordCount, LiveBytes: partition.LiveBytes, RequestsPerSecond: partition.RequestsPerSecond,
	}
	for _, member := range partition.Members {
		result.Members = append(result.Members, member.Name)
		if member.IsCurrent {
			result.CurrentMembers = append(result.CurrentMembers, member.Name)
		}
	}
	return result
}

func printPartitionTable(output io.Writer, results ...partitionResult) {
	var rows []string
	for _, result := range results {
		state := "serving"
		if !result.Serving {
			state = "NOT SERVING"
		} else if len(result.CurrentMembers) < len(result.Members) {
			state = "degraded"
		}
		if result.Change != "" {
			state += " (" + result.Change + ")"
		}
		rows = append(rows, fmt.Sprintf("%d\t%d\t%s\t%s\t%d\t%s\t%d\t%s", result.Partition, result.Epoch, cmp.Or(result.Owner, "-"),
			strings.Join(result.Members, ","), result.RecordCount, formatMegabytes(result.LiveBytes), result.RequestsPerSecond, state))
	}
	printTable(output, "PARTITION\tEPOCH\tOWNER\tMEMBERS\tRECORDS\tSIZE\tREQUESTS/S\tSTATE", rows)
}
