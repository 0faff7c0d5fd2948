package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/fanout"
	"github.com/epochkv/epochkv/internal/sessions"
	"github.com/epochkv/epochkv/internal/wire"
)

// sessionRevocationConcurrency is the number of partitions whose sessions are revoked at a time.
const sessionRevocationConcurrency = 64

func newSessionCommand(g *globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "session",
		Short: "Open and inspect sessions, which keep many keys alive with one renewal",
		Long: `A session is a lease to which other leases and plain keys are attached, with --session and --session-token.
They need no renewal, and end when the session does. Renew, close and revoke it with 'epochkv lease renew', 'release' and 'revoke'.`,
	}
	open := newAcquisitionCommand(g, func(*cobra.Command) ([]client.Option, error) { return []client.Option{client.AsSession()}, nil })
	open.Use, open.Short = "open KEY --holder ID", "Open a session, and print its token"
	open.Example = `  token=$(epochkv session open hosts/web-17 --holder web-17 -o json | jq -r .token)`
	command.AddCommand(open, newSessionListCommand(g), newSessionKeysCommand(g), newSessionRevokeAllCommand(g))
	return command
}

// sessionFlags attach the key of a command to a session.
type sessionFlags struct {
	key   string
	token uint64
}

func (f *sessionFlags) add(command *cobra.Command) {
	command.Flags().StringVar(&f.key, "session", "", "key of the session with which KEY ends")
	command.Flags().Uint64Var(&f.token, "session-token", 0, "token of that session")
	command.MarkFlagsRequiredTogether("session", "session-token")
}

// findSession returns the option for the session of flags, or an empty one without those flags.
func (g *globals) findSession(command *cobra.Command, flags sessionFlags) (option client.Option, _ error) {
	if flags.key == "" {
		return option, nil
	}
	err := g.withClient(func(command *cobra.Command, store *client.Client, _ string) (err error) {
		option, err = store.FindSession(command.Context(), flags.key, flags.token)
		if errors.Is(err, client.ErrLeaseLost) && command.Flags().Changed("idempotency-key") {
			return nil // The write tells whether an earlier command has applied it.
		}
		return err
	})(command, nil)
	return option, err
}

func newSessionListCommand(g *globals) *cobra.Command {
	return &cobra.Command{
		Use:     "list [PREFIX]",
		Short:   "Print the sessions, as 'lease list' does",
		Example: `  epochkv session list hosts/`,
		Args:    cobra.MaximumNArgs(1),
		RunE: g.withClient(func(command *cobra.Command, store *client.Client, prefix string) error {
			sessions := store.ListSessions(command.Context(), prefix, client.ListOptions{KeysOnly: g.output == outputText})
			return printSequence(g, command, sessions, newLeaseInfoOutput, formatLeaseLine)
		}),
	}
}

func newSessionKeysCommand(g *globals) *cobra.Command {
	var prefix string
	command := &cobra.Command{
		Use:     "keys KEY",
		Short:   "Print the keys that are attached to a session, as 'list' does",
		Long:    "Print the keys that are attached to a session. The cluster examines every key with --prefix, so give one if it is large.",
		Example: `  epochkv session keys hosts/web-17 --prefix jobs/`,
		Args:    requireArguments("KEY"),
		RunE: g.withClient(func(command *cobra.Command, store *client.Client, key string) error {
			records := store.ListAttached(command.Context(), key, prefix, client.ListOptions{})
			newOutput := func(record client.Record) recordOutput { return newRecordOutput(record, 0) }
			return printSequence(g, command, records, newOutput, formatRecord)
		}),
	}
	command.Flags().StringVar(&prefix, "prefix", "", "print only the keys that start with this")
	ignoreEnvironment(command, "prefix")
	return command
}

func newSessionRevokeAllCommand(g *globals) *cobra.Command {
	var skipped []uint
	command := &cobra.Command{
		Use:   "revoke-all",
		Short: "Revoke every session, and start the lease delay of each accepted loss",
		Long: `Revoke every session, and then start the lease delay of each accepted loss. Every partition must serve.

Use --skip-partitions only if those partitions hold no session. Otherwise a lost lease can get two holders.`,
		Example: `  epochkv session revoke-all`,
		Args:    cobra.NoArgs,
		RunE: g.withAdminClient(func(command *cobra.Command, controller *admin.Client, _ []string) error {
			count, err := g.revokeAllSessions(command, controller, skipped)
			if err != nil {
				return err
			}
			return g.printBulkResult(command, "revoked", client.BulkResult{RemovedCount: count})
		}),
	}
	command.Flags().UintSliceVar(&skipped, "skip-partitions", nil, "`IDs` of unavailable partitions that hold no session")
	ignoreEnvironment(command, "skip-partitions")
	return command
}

func (g *globals) revokeAllSessions(command *cobra.Command, controller *admin.Client, skipped []uint) (count int, _ error) {
	store, err := g.newClientOfListedNodes(command, controller)
	if err != nil {
		return 0, err
	}
	defer store.Close()
	return sessions.RevokeAll(skippingClient{command.Context(), store, skipped})
}

// newClientOfListedNodes also works if --endpoints names only members of the controller.
func (g *globals) newClientOfListedNodes(command *cobra.Command, controller *admin.Client) (*client.Client, error) {
	ctx, cancel := g.withTimeout(command)
	defer cancel()
	nodes, listErr := controller.ListNodes(ctx)
	config, err := g.getClientConfig()
	if err := cmp.Or(err, listErr); err != nil {
		return nil, err
	}
	if !config.SingleConnection {
		config.Endpoints = nil
		for _, node := range nodes {
			if !node.IsRemoved {
				config.Endpoints = append(config.Endpoints, node.Address)
			}
		}
	}
	return client.New(config)
}

// skippingClient implements sessions.Cluster. It answers the requests for some partitions with an empty response.
type skippingClient struct {
	ctx     context.Context
	store   *client.Client
	skipped []uint
}

func (c skippingClient) VisitPartitions(visit fanout.Visitor) error {
	_, err := fanout.VisitPartitions(c.ctx, c, sessionRevocationConcurrency, visit)
	return err
}

func (c skippingClient) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	if slices.Contains(c.skipped, uint(request.Partition)) && request.Partition != 0 {
		return &api.Response{}, nil
	}
	return c.store.Do(ctx, request)
}

func (c skippingClient) RevokeLeases(leases []*api.Record) (errs []error) {
	var revocations []client.Operation
	for _, lease := range leases {
		revocations = append(revocations, client.OpRevoke(string(lease.Key), client.WithToken(lease.Token)))
	}
	for _, result := range c.store.Batch(c.ctx, revocations...) {
		errs = append(errs, result.Err)
	}
	return errs
}

// revokeSessionsAfterLoss starts the lease delay of each accepted loss. It fails at once while a partition is lost.
func (g *globals) revokeSessionsAfterLoss(command *cobra.Command, controller *admin.Client) error {
	ctx, cancel := g.withTimeout(command)
	defer cancel()
	partitions, err := controller.ListPartitions(ctx)
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(partitions, (*wire.PartitionStatus).GetIsLost); index >= 0 {
		return fmt.Errorf("partition %d is lost too", partitions[index].Partition)
	}
	count, err := g.revokeAllSessions(command, controller, nil)
	if count > 0 {
		fmt.Fprintf(command.ErrOrStderr(), "revoked %d sessions, whose leases may have been lost\n", count)
	}
	return err
}
