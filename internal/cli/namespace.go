package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/daemon"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/namespace"
	"github.com/epochkv/epochkv/internal/wire"
)

const namespaceHelp = `Manage the namespaces that serve etcd's API.

To its clients a namespace is an etcd cluster, with its own keys, revisions and leases. They reach it through a node's
--etcd-listen. It lives in one partition, which 'epochkv partition locate {NAME}' shows.`

const (
	quotaFlag     = "quota"
	retentionFlag = "retain-revisions"
)

type namespaceResult struct {
	Name                  string `json:"name"`
	Revision              int64  `json:"revision,string"`
	CompactRevision       int64  `json:"compact_revision,string"`
	KeyCount              int64  `json:"key_count"`
	LeaseCount            int64  `json:"lease_count"`
	UsedBytes             int64  `json:"used_bytes"`
	QuotaBytes            int64  `json:"quota_bytes"`
	RetainedRevisionCount int64  `json:"retained_revision_count"`
	IsDeleted             bool   `json:"deleted"`
}

func addEtcdFlags(flags *pflag.FlagSet, settings *daemon.EtcdSettings) {
	flags.StringVar(&settings.ListenAddress, "etcd-listen", "", "address for etcd's gRPC and JSON API (default: none)")
	flags.StringVar(&settings.AdvertisedAddress, "etcd-advertise", "", "address at which clients reach --etcd-listen (default: the same)")
	flags.StringVar(&settings.Namespace, "etcd-namespace", namespace.DefaultName, "namespace of the etcd clients whose certificate names none")
	flags.StringSliceVar(&settings.MemberAddresses, "etcd-members", nil,
		"addresses of other etcd listeners with the same --etcd-namespace, which the member list tells to clients")
}

func newNamespaceCommand(g *globals) *cobra.Command {
	command := &cobra.Command{Use: "namespace", Short: "Manage the namespaces that serve etcd's API", Long: namespaceHelp}
	command.AddCommand(newNamespaceCreateCommand(g), newNamespaceUpdateCommand(g), newNamespaceListCommand(g), newNamespaceDeleteCommand(g))
	return command
}

func addNamespaceFlags(command *cobra.Command, settings *wire.NamespaceSettings) {
	command.Flags().Var((*byteSize)(&settings.QuotaBytes), quotaFlag, "size of the keys, their history and the leases, above which puts and grants are rejected")
	command.Flags().Int64Var(&settings.RetainedRevisionCount, retentionFlag, 0, "compact all but this many revisions; 0 leaves compaction to the clients")
}

func newNamespaceCreateCommand(g *globals) *cobra.Command {
	settings := &wire.NamespaceSettings{QuotaBytes: namespace.DefaultQuotaBytes}
	command := &cobra.Command{
		Use: "create NAME", Short: "Create an empty namespace", Args: requireArguments("NAME"),
		Example: "  epochkv namespace create patroni --quota 64MiB --retain-revisions 10000",
		RunE: g.withNamespace(func(ctx context.Context, _ *cobra.Command, handle *namespace.Handle) (*namespace.Result, error) {
			return handle.Write(ctx, &wire.NamespaceWrite{Creation: settings})
		}),
	}
	addNamespaceFlags(command, settings)
	return command
}

func newNamespaceUpdateCommand(g *globals) *cobra.Command {
	var settings wire.NamespaceSettings
	command := &cobra.Command{
		Use: "update NAME", Short: "Change the quota or the retention of a namespace", Args: requireArguments("NAME"),
		Example: "  epochkv namespace update kubernetes --quota 1GiB",
		RunE: g.withNamespace(func(ctx context.Context, command *cobra.Command, handle *namespace.Handle) (*namespace.Result, error) {
			hasQuota, hasRetention := command.Flags().Changed(quotaFlag), command.Flags().Changed(retentionFlag)
			if !hasQuota && !hasRetention {
				return nil, newUsageError("expected --%s or --%s", quotaFlag, retentionFlag)
			}
			current, err := handle.ReadHead(ctx)
			if err != nil {
				return nil, err
			}
			if !hasQuota {
				settings.QuotaBytes = current.Head.Settings.QuotaBytes
			}
			if !hasRetention {
				settings.RetainedRevisionCount = current.Head.Settings.RetainedRevisionCount
			}
			return handle.Write(ctx, &wire.NamespaceWrite{Update: &settings})
		}),
	}
	addNamespaceFlags(command, &settings)
	return command
}

func newNamespaceDeleteCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "delete NAME", Short: "Delete a namespace with all its keys and leases", Args: requireArguments("NAME"),
		RunE: g.withNamespace(func(ctx context.Context, command *cobra.Command, handle *namespace.Handle) (*namespace.Result, error) {
			result, err := handle.Write(ctx, &wire.NamespaceWrite{IsDeletion: true})
			if err != nil {
				return nil, err
			}
			if err := handle.WaitForRemoval(ctx, result.Head.Id); err != nil {
				fmt.Fprintf(command.ErrOrStderr(), "the namespace is deleted, but its name is not free yet: %v\n", err)
			}
			return result, nil
		}),
	}
}

// orderingRequester applies client.Config.OrdersWrites to the requests of a namespace, which Do would leave unordered.
type orderingRequester struct {
	*client.Client
	ordersWrites bool
}

func (r orderingRequester) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	request.IsOrdered = r.ordersWrites && request.CanUndoWrite()
	return r.Client.Do(ctx, request)
}

// withNamespace adapts write to the RunE of a command whose argument is a namespace, and prints the head in its result.
func (g *globals) withNamespace(write func(context.Context, *cobra.Command, *namespace.Handle) (*namespace.Result, error),
) func(*cobra.Command, []string) error {
	return g.withClient(func(command *cobra.Command, store *client.Client, name string) error {
		if !ids.IsValidName(name) {
			return newUsageError("namespace %.100q: expected %s", name, ids.NameRule)
		}
		ctx, cancel := g.withTimeout(command)
		defer cancel()
		result, err := write(ctx, command, namespace.NewHandle(orderingRequester{store, !g.isUnordered}, name))
		switch namespace.GetFailure(err) {
		case wire.NamespaceFailure_NAMESPACE_FAILURE_NO_NAMESPACE:
			return withExitStatus(exitNotFound, err)
		case wire.NamespaceFailure_NAMESPACE_FAILURE_NAMESPACE_EXISTS:
			return withExitStatus(exitConditionFailed, err)
		case wire.NamespaceFailure_NAMESPACE_FAILURE_INVALID:
			return withExitStatus(exitUsage, err)
		}
		if err != nil {
			return err
		}
		printed := newNamespaceResult(namespace.Description{Name: name, Head: result.Head})
		return g.printWriteResult(command, printed, func(output io.Writer) { printNamespaceTable(output, printed) })
	})
}

func newNamespaceListCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use: "list", Short: "List the namespaces", Args: cobra.NoArgs,
		RunE: g.withClient(func(command *cobra.Command, store *client.Client, _ string) error {
			ctx, cancel := g.withTimeout(command)
			defer cancel()
			descriptions, err := namespace.List(ctx, store)
			if err != nil {
				return err
			}
			results := make([]namespaceResult, len(descriptions))
			for index, description := range descriptions {
				results[index] = newNamespaceResult(description)
			}
			return g.printResult(command, results, func(output io.Writer) { printNamespaceTable(output, results...) })
		}),
	}
}

func newNamespaceResult(description namespace.Description) namespaceResult {
	head := description.Head
	return namespaceResult{
		Name: description.Name, Revision: head.Revision, CompactRevision: max(head.CompactRevision, 0),
		KeyCount: head.KeyCount, LeaseCount: head.LeaseCount, UsedBytes: head.UsedBytes, QuotaBytes: head.Settings.QuotaBytes,
		RetainedRevisionCount: head.Settings.RetainedRevisionCount, IsDeleted: head.IsDeleted,
	}
}

func printNamespaceTable(output io.Writer, results ...namespaceResult) {
	var rows []string
	for _, result := range results {
		state := "active"
		if result.IsDeleted {
			state = "deleted"
		}
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%d\t%d\t%s\t%s\t%d\t%s", result.Name, result.Revision, result.CompactRevision,
			result.KeyCount, result.LeaseCount, formatMegabytes(uint64(result.UsedBytes)), formatMegabytes(uint64(result.QuotaBytes)),
			result.RetainedRevisionCount, state))
	}
	printTable(output, "NAME\tREVISION\tCOMPACTED\tKEYS\tLEASES\tSIZE\tQUOTA\tRETAINED\tSTATE", rows)
}
