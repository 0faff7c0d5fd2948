package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/fanout"
)

const (
	// sessionRevocationConcurrency is the number of partitions whose sessions are revoked at a time.
	sessionRevocationConcurrency = 64
	// partitionPollInterval applies while a partition with sessions to revoke is unavailable.
	partitionPollInterval = 200 * time.Millisecond
)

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
	ignoreEnvironment(command, "session", "session-token")
}

// findSession returns the option for the session of flags, or an empty one without those flags.
func (g *globals) findSession(command *cobra.Command, flags sessionFlags) (option client.Option, _ error) {
	if flags.key == "" {
		return option, nil
	}
	err := g.withClient(func(command *cobra.Command, store *client.Client, _ string) (err error) {
		option, err = store.FindSession(command.Context(), flags.key, flags.token)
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
	return &cobra.Command{
		Use:     "revoke-all",
		Short:   "Revoke every session, as accept-loss does",
		Example: `  epochkv session revoke-all`,
		Args:    cobra.NoArgs,
		RunE: g.withClient(func(command *cobra.Command, store *client.Client, _ string) error {
			count, err := revokeAllSessions(command.Context(), store, nil)
			if err != nil {
				return err
			}
			return g.printBulkResult(command, "revoked", client.BulkResult{RemovedCount: count})
		}),
	}
}

// revokeAllSessions revokes the sessions of every partition but those in skipped, and returns their number.
func revokeAllSessions(ctx context.Context, store *client.Client, skipped map[uint64]bool) (int, error) {
	var count atomic.Int64
	_, err := fanout.VisitPartitions(ctx, skippingRequester{store, skipped}, sessionRevocationConcurrency, func(send fanout.Sender) error {
		for page := (&api.Response{HasMore: true}); page.HasMore; {
			var err error
			page, err = send(&api.Request{
				Operation: api.Operation_OPERATION_LIST, ListKind: api.ListKind_LIST_KIND_SESSIONS, KeysOnly: true, StartAfter: page.NextStartAfter,
			})
			if err != nil {
				return err
			}
			var revocations []client.Operation
			for _, session := range page.Records {
				revocations = append(revocations, client.OpRevoke(string(session.Key), client.WithToken(session.Token)))
			}
			for _, result := range store.Batch(ctx, revocations...) {
				if result.Err == nil {
					count.Add(1)
				} else if !errors.Is(result.Err, client.ErrLeaseLost) && !errors.Is(result.Err, client.ErrNotFound) {
					return result.Err
				}
			}
		}
		return nil
	})
	return int(count.Load()), err
}

// skippingRequester answers the requests for some partitions with an empty response.
type skippingRequester struct {
	store   *client.Client
	skipped map[uint64]bool
}

func (r skippingRequester) Do(ctx context.Context, request *api.Request) (*api.Response, error) {
	if r.skipped[request.Partition] {
		return &api.Response{}, nil
	}
	return r.store.Do(ctx, request)
}

// endSessionsBeforeLoss precedes an accepted loss in partition. That may lose attached leases, whose holders would
// rely on them for as long as their sessions last. A later session has none there, since partition does not serve.
func (g *globals) endSessionsBeforeLoss(command *cobra.Command, controller *admin.Client, partition uint64) error {
	err := g.withClient(func(command *cobra.Command, store *client.Client, _ string) error {
		visited := map[uint64]bool{}
		for deadline := time.Now().Add(g.timeout); ; time.Sleep(partitionPollInterval) {
			ctx, cancel := g.withTimeout(command)
			partitions, err := controller.ListPartitions(ctx)
			if cancel(); err != nil {
				return err
			}
			skipped, unavailableCount := maps.Clone(visited), 0
			for _, other := range partitions {
				if visited[other.Partition] || other.IsServing {
					visited[other.Partition] = true
					continue
				}
				// A lost partition never renews its sessions again. Any other can return within a TTL.
				if skipped[other.Partition] = true; !other.IsLost && other.Partition != partition {
					unavailableCount++
				}
			}
			count, err := revokeAllSessions(command.Context(), store, skipped)
			if count > 0 {
				fmt.Fprintf(command.ErrOrStderr(), "revoked %d sessions, whose leases may have been lost\n", count)
			}
			if err != nil || unavailableCount == 0 {
				return err
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("%d other partitions did not serve within --timeout %v", unavailableCount, g.timeout)
			}
		}
	})(command, nil)
	if err != nil {
		return fmt.Errorf("the loss is not accepted, because not all sessions were revoked: %w. "+
			"Repeat the command once every other partition serves or is lost", err)
	}
	return nil
}
