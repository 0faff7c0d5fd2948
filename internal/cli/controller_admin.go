package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/controller"
	"github.com/epochkv/epochkv/internal/wire"
)

// groupResult is the output of the commands that change the controller's group.
type groupResult struct {
	ClusterID        string             `json:"cluster_id"`
	ControllerLeader string             `json:"controller_leader"`
	Controllers      []controllerHealth `json:"controllers"`
}

// groupChange changes the controller's group, and returns it.
type groupChange func(ctx context.Context, client *admin.Client, arguments []string, wait admin.Wait) (*wire.GroupStatus, error)

func newBootstrapCommand(g *globals) *cobra.Command {
	var genesis admin.Genesis
	command := newGroupCommand(g, &cobra.Command{
		Use:   "bootstrap --controllers ADDRESSES",
		Short: "Create a cluster on running controller members with empty data directories",
		Long: `Create a cluster on running controller members with empty data directories, and return when they have a leader.

Every member must be running with the same --peers. The partitions are placed once --nodes storage nodes have
registered. Repeating the command is safe: it never replaces a cluster, and fails if one exists with other settings.
It also fails if the controller has no partitions and may have lost them, as with old images of its disks. If that
cluster has never served, add --confirm-new.

Use --await-restore for a cluster that is to replace a lost one from its backup.`,
		Example: "  epochkv bootstrap --controllers 10.0.0.1:7406,10.0.0.2:7406,10.0.0.3:7406 --partitions 64 --nodes 6",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, client *admin.Client, _ []string, wait admin.Wait) (*wire.GroupStatus, error) {
		if g.clusterID != 0 {
			return nil, newUsageError("--cluster-id %v: bootstrap chooses the ID of a new cluster itself", &g.clusterID)
		}
		if err := controller.ValidateBootstrap(genesis.PartitionCount, genesis.NodeCount); err != nil {
			return nil, withExitStatus(exitUsage, err)
		}
		return client.Bootstrap(ctx, genesis, wait)
	})
	command.Flags().Uint32Var(&genesis.PartitionCount, "partitions", 16, "initial number of partitions")
	command.Flags().Uint32Var(&genesis.NodeCount, "nodes", 3, "number of storage nodes to wait for before the first placement")
	command.Flags().BoolVar(&genesis.AwaitsRestore, "await-restore", false, "serve no client until 'restore' completes")
	command.Flags().BoolVar(&genesis.ConfirmsNew, "confirm-new", false, "state that an existing cluster without partitions has never served")
	return command
}

// listControllerAdminCommands returns the subcommands of the controller command.
func listControllerAdminCommands(g *globals) []*cobra.Command {
	return []*cobra.Command{newControllerAddCommand(g), newControllerRemoveCommand(g), newControllerRecoverCommand(g)}
}

func newControllerAddCommand(g *globals) *cobra.Command {
	var address string
	command := newGroupCommand(g, &cobra.Command{
		Use:   "add ID --address HOST:PORT",
		Short: "Add a controller member, and return when it votes",
		Long: `Add a controller member, and return when it votes.

Start the member first, with an empty data directory and --peers that name it and the present members. It counts
in no quorum until it has caught up. The addition goes on after --timeout; 'controller remove' cancels it.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, client *admin.Client, arguments []string, wait admin.Wait) (*wire.GroupStatus, error) {
		if err := (controller.Peer{Name: arguments[0], Address: address}).Validate(); err != nil {
			return nil, withExitStatus(exitUsage, err)
		}
		return client.AddController(ctx, arguments[0], address, wait)
	})
	command.Flags().StringVar(&address, "address", "", "address at which other processes reach the new member")
	cobra.CheckErr(command.MarkFlagRequired("address"))
	return command
}

func newControllerRemoveCommand(g *globals) *cobra.Command {
	var isLost bool
	command := newGroupCommand(g, &cobra.Command{
		Use:   "remove ID",
		Short: "Remove a controller member",
		Long: `Remove a controller member. Its process exits. A removal that would leave no working majority is rejected.

With --lost, first tell each other member that this one never returns. They then stop waiting for its report after
a power loss, and ignore it from then on. If a survivor's disk is also old or empty, this can lose committed changes.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, client *admin.Client, arguments []string, wait admin.Wait) (*wire.GroupStatus, error) {
		return client.RemoveController(ctx, arguments[0], isLost, wait)
	})
	command.Flags().BoolVar(&isLost, "lost", false, "the member is stopped and its data is gone")
	return command
}

func newControllerRecoverCommand(g *globals) *cobra.Command {
	return newGroupCommand(g, &cobra.Command{
		Use:   "recover --controllers ADDRESSES",
		Short: "Form a new controller group after the loss of most of its disks",
		Long: `Form a new controller group for the same cluster after the loss of most or all of its disks, and return when
every partition serves.

First start every member with the same --peers, the lost ones on empty data directories, and leave the nodes running.
The new group starts empty, and takes the partition map and the list of nodes from the nodes. No key is changed.
The command is rejected if the group of the bootstrap still works. Repeating it is safe, also after --timeout.`,
		Example: "  epochkv controller recover --controllers 10.0.0.1:7406,10.0.0.2:7406,10.0.0.3:7406 --timeout 1m",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, client *admin.Client, _ []string, wait admin.Wait) (*wire.GroupStatus, error) {
		return client.RecoverController(ctx, uint64(g.clusterID), wait)
	})
}

// newGroupCommand completes command with the --controllers flag and a RunE that calls change within --timeout.
func newGroupCommand(g *globals, command *cobra.Command, change groupChange) *cobra.Command {
	var controllers []string
	command.Flags().StringSliceVar(&controllers, "controllers", nil, "addresses of controller members, instead of --endpoints")
	cobra.CheckErr(command.Flags().SetAnnotation("controllers", replacesAnnotation, []string{"endpoints"}))
	command.PreRun = func(*cobra.Command, []string) {
		if len(controllers) > 0 {
			g.endpoints = controllers
		}
	}
	command.RunE = g.withAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
		ctx, cancel := g.withTimeout(command)
		defer cancel()
		group, err := change(ctx, client, arguments, g.getWait(command))
		switch {
		case errors.Is(err, admin.ErrUnknownController):
			return withExitStatus(exitNotFound, err)
		case err != nil:
			return err
		}
		return g.printGroup(command, group)
	})
	return command
}

func (g *globals) printGroup(command *cobra.Command, group *wire.GroupStatus) error {
	result := groupResult{ClusterID: fmt.Sprintf("%016x", group.GetClusterId()), ControllerLeader: group.GetLeader()}
	var rows []string
	for _, member := range group.GetMembers() {
		result.Controllers = append(result.Controllers, controllerHealth{member.Name, member.Address, member.State, member.Zone})
		rows = append(rows, member.Name+"\t"+member.Address+"\t"+member.State)
	}
	return g.printWriteResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "cluster %s\n", result.ClusterID)
		printTable(output, "CONTROLLER\tADDRESS\tSTATE", rows)
	})
}
