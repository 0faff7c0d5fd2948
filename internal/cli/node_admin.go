package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/wire"
)

type nodeResult struct {
	ID               string   `json:"id"`
	State            string   `json:"state"`
	Draining         bool     `json:"draining"`
	Zone             string   `json:"zone"`
	Rack             string   `json:"rack"`
	Machine          string   `json:"machine"`
	Address          string   `json:"address"`
	HTTPAddress      string   `json:"http_address"`
	Incarnation      uint64   `json:"incarnation,string"`
	OwnerCount       uint32   `json:"owner_count"`
	CopyCount        uint32   `json:"copy_count"`
	MemoryBytes      uint64   `json:"memory_bytes"`
	DiskBytes        uint64   `json:"disk_bytes"`
	OverQuota        bool     `json:"over_quota"`
	Slow             bool     `json:"slow"`
	UnreachablePeers []string `json:"unreachable_peers"`
}

// listNodeAdminCommands returns the subcommands of `epochkv node`.
func listNodeAdminCommands(g *globals) []*cobra.Command {
	return []*cobra.Command{newNodeListCommand(g), newNodeDrainCommand(g), newNodeUndrainCommand(g), newNodeRemoveCommand(g)}
}

func newNodeListCommand(g *globals) *cobra.Command {
	var includesRemoved bool
	command := &cobra.Command{
		Use:   "list",
		Short: "List the storage nodes",
		Args:  cobra.NoArgs,
		RunE: g.withAdminClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
			ctx, cancel := g.withTimeout(command)
			defer cancel()
			nodes, err := client.ListNodes(ctx)
			if err != nil {
				return err
			}
			results := []nodeResult{}
			for _, node := range nodes {
				if includesRemoved || !node.IsRemoved {
					results = append(results, newNodeResult(node))
				}
			}
			slices.SortFunc(results, func(a, b nodeResult) int { return cmp.Or(cmp.Compare(len(a.ID), len(b.ID)), cmp.Compare(a.ID, b.ID)) })
			return g.printResult(command, results, func(output io.Writer) { printNodeTable(output, results...) })
		}),
	}
	command.Flags().BoolVar(&includesRemoved, "all", false, "include removed and lost nodes")
	return command
}

func newNodeDrainCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "drain ID",
		Short: "Move every copy off a node, and return when it holds none",
		Long: `Move every copy off a node, and return when it holds none.

The drain goes on if this command is interrupted, and lasts until 'node undrain'. A restart needs no drain:
a node hands over its partitions on SIGTERM.`,
		Args: cobra.ExactArgs(1),
		RunE: g.withAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			node, err := client.DrainNode(command.Context(), arguments[0], g.getWait(command))
			return g.printNode(command, node, err)
		}),
	}
}

func newNodeUndrainCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:   "undrain ID",
		Short: "Let a drained node receive copies again",
		Args:  cobra.ExactArgs(1),
		RunE: g.withAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			ctx, cancel := g.withTimeout(command)
			defer cancel()
			node, err := client.UndrainNode(ctx, arguments[0])
			return g.printNode(command, node, err)
		}),
	}
}

func newNodeRemoveCommand(g *globals) *cobra.Command {
	request := &wire.RemoveNodeRequest{}
	command := &cobra.Command{
		Use:   "remove ID",
		Short: "Drain a node and remove it for good",
		Long: `Drain a node and remove it for good. Its process exits, and its ID can never be used again.

With --lost, declare that a stopped node's data never returns. Partitions stop waiting for it, and its copies
are rebuilt elsewhere at once.`,
		Args: cobra.ExactArgs(1),
		RunE: g.withAdminClient(func(command *cobra.Command, client *admin.Client, arguments []string) error {
			if request.IsForced && !request.IsLost {
				return newUsageError("--force needs --lost")
			}
			request.Name = arguments[0]
			node, err := client.RemoveNode(command.Context(), request, g.getWait(command))
			return g.printNode(command, node, err)
		}),
	}
	command.Flags().BoolVar(&request.IsLost, "lost", false, "the node is stopped and its data is gone")
	command.Flags().BoolVar(&request.IsForced, "force", false, "with --lost: proceed although a partition loses its second copy")
	return command
}

// printNode prints node, or returns err if it is not nil.
func (g *globals) printNode(command *cobra.Command, node *wire.NodeStatus, err error) error {
	if err != nil {
		return err
	}
	result := newNodeResult(node)
	return g.printWriteResult(command, result, func(output io.Writer) { printNodeTable(output, result) })
}

func newNodeResult(node *wire.NodeStatus) nodeResult {
	return nodeResult{
		ID: node.Name, State: node.State, Draining: node.IsDraining, Zone: node.Zone, Rack: node.Rack, Machine: node.Machine,
		Address: node.Address, HTTPAddress: node.HttpAddress, Incarnation: node.Incarnation,
		OwnerCount: node.OwnerCount, CopyCount: node.CopyCount, MemoryBytes: node.MemoryBytes, DiskBytes: node.DiskBytes,
		OverQuota: node.IsOverQuota, Slow: node.IsSlow, UnreachablePeers: append([]string{}, node.UnreachablePeers...),
	}
}

func printNodeTable(output io.Writer, results ...nodeResult) {
	var rows []string
	for _, result := range results {
		state := result.State
		if result.Draining {
			state += ", draining"
		}
		if result.Slow {
			state += ", slow"
		}
		if result.OverQuota {
			state += ", over quota"
		}
		if len(result.UnreachablePeers) > 0 {
			state += ", cannot reach " + strings.Join(result.UnreachablePeers, ",")
		}
		location := cmp.Or(result.Rack, "-")
		if result.Zone != "" {
			location = result.Zone + "/" + location
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%d\t%d\t%s\t%s\t%s", result.ID, location, result.Address,
			result.OwnerCount, result.CopyCount, formatMegabytes(result.MemoryBytes), formatMegabytes(result.DiskBytes), state))
	}
	printTable(output, "NODE\tRACK\tADDRESS\tOWNS\tCOPIES\tMEMORY\tDISK\tSTATE", rows)
}
