package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/client"
)

func newLeaseCommand(g *globals) *cobra.Command {
	command := &cobra.Command{
		Use:   "lease",
		Short: "Acquire, renew, release and inspect leases",
		Long: `A lease is a key with a holder, a TTL and a fencing token. It ends when it is released, or one TTL after
its last renewal. Each holder of a key has a higher token than the one before.

To hold a lease while a program runs, use 'epochkv lock'.`,
	}
	command.AddCommand(newLeaseAcquireCommand(g), newLeaseRenewCommand(g), newLeaseReleaseCommand(g),
		newLeaseGetCommand(g), g.withHeapHeadroom(newLeaseListCommand(g)), newLeaseHistoryCommand(g), newLeaseRevokeCommand(g),
		newLeaseTransferCommand(g), newLeaseClaimCommand(g), newLeaseShortenDelayCommand(g))
	return command
}

func newLeaseAcquireCommand(g *globals) *cobra.Command {
	var session sessionFlags
	var sharing client.LeaseOptions
	command := newAcquisitionCommand(g, func(command *cobra.Command) ([]client.Option, error) {
		if err := validateSharing(command, sharing); err != nil {
			return nil, err
		}
		var permits client.Option
		if sharing.Shared {
			permits = client.WithPermits(api.SharedPermitCount)
		} else if sharing.Permits != 0 {
			permits = client.WithPermits(uint32(sharing.Permits))
		}
		attachment, err := g.findSession(command, session)
		return []client.Option{attachment, permits}, err
	})
	command.Use, command.Short = "acquire KEY --holder ID", "Acquire a free lease, and print its token"
	command.Example = `  token=$(epochkv lease acquire jobs/7 --holder worker-1 --ttl 30s -o json | jq -r .token)`
	session.add(command)
	addSharingFlags(command, &sharing)
	return command
}

func addSharingFlags(command *cobra.Command, options *client.LeaseOptions) {
	command.Flags().BoolVar(&options.Shared, "shared", false, "take a read lock, which excludes only holders without --shared")
	command.Flags().IntVar(&options.Permits, "permits", 0, "share the key with other holders that state the same number, up to that many in all")
	command.MarkFlagsMutuallyExclusive("shared", "permits")
	cobra.CheckErr(command.Flags().SetAnnotation("shared", replacesAnnotation, []string{"permits"}))
	cobra.CheckErr(command.Flags().SetAnnotation("permits", replacesAnnotation, []string{"shared"}))
}

func validateSharing(command *cobra.Command, options client.LeaseOptions) error {
	if command.Flags().Changed("permits") && (options.Permits < 1 || options.Permits > math.MaxInt32) {
		return newUsageError("--permits %d: expected 1 to %d", options.Permits, math.MaxInt32)
	}
	return nil
}

// newAcquisitionCommand returns a command without a name, which acquires its KEY with the result of getOptions.
func newAcquisitionCommand(g *globals, getOptions func(*cobra.Command) ([]client.Option, error)) *cobra.Command {
	var holder, value, idempotencyKey string
	var ttl time.Duration
	command := &cobra.Command{
		Args: requireArguments("KEY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := validateTTL(ttl); err != nil {
				return err
			}
			if holder == "" {
				return newUsageError("--holder is empty")
			}
			options, err := getOptions(command)
			if err != nil {
				return err
			}
			key := arguments[0]
			return g.startTTL(command, key, client.OpAcquire(key, holder, ttl, []byte(value), append(options, newIdempotencyOption(idempotencyKey))...))
		},
	}
	command.Flags().StringVar(&holder, "holder", "", "name of the holder")
	command.Flags().StringVar(&value, "value", "", "value to store with the lease")
	addTTLFlag(command, &ttl)
	addIdempotencyFlag(command, &idempotencyKey)
	cobra.CheckErr(command.MarkFlagRequired("holder"))
	return command
}

func newLeaseRenewCommand(g *globals) *cobra.Command {
	var token uint64
	var value string
	command := &cobra.Command{
		Use:     "renew KEY --token N",
		Short:   "Restart the TTL of a lease",
		Example: `  epochkv lease renew jobs/7 --token 41 --value step-2`,
		Args:    requireArguments("KEY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			var newValue []byte
			if command.Flags().Changed("value") {
				newValue = []byte(value)
			}
			return g.startTTL(command, arguments[0], client.OpRenew(arguments[0], token, newValue))
		},
	}
	addTokenFlag(command, &token)
	command.Flags().StringVar(&value, "value", "", "new value; by default the value is kept")
	return command
}

func newLeaseReleaseCommand(g *globals) *cobra.Command {
	var token uint64
	command := &cobra.Command{
		Use:     "release KEY --token N",
		Short:   "End a lease",
		Example: `  epochkv lease release jobs/7 --token 41`,
		Args:    requireArguments("KEY"),
		RunE: func(command *cobra.Command, arguments []string) error {
			return g.releaseLease(command, arguments[0], token)
		},
	}
	addTokenFlag(command, &token)
	return command
}

func newLeaseRevokeCommand(g *globals) *cobra.Command {
	var holder string
	var isImmediate bool
	var token uint64
	revokeByHolder := g.withClient(func(command *cobra.Command, store *client.Client, prefix string) error {
		result, err := store.RevokeLeases(command.Context(), prefix, holder, client.BulkOptions{Immediately: isImmediate})
		if err != nil {
			return err
		}
		if result.SkippedLeaseCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "%d leases remain until their sessions end\n", result.SkippedLeaseCount)
		}
		return g.printBulkResult(command, "revoked", result)
	})
	command := &cobra.Command{
		Use:   "revoke KEY | --holder ID [PREFIX]",
		Short: "End a lease, or all leases of a holder, without the token",
		Long: `End a lease without its token. It needs the administrator role.
With --holder, end each lease, permit and read lock of that holder whose key starts with PREFIX, and print their number.

The token stops working at once, but the holder may learn of that only at its next renewal. So the key is free when
the lease would have expired, or earlier if the holder releases it. If you know that the holder is dead, use --immediate.
'lease revoke KEY --immediate' also frees a key whose lease is already revoked.`,
		Example: `  epochkv lease revoke jobs/7
  epochkv lease revoke --holder worker-1 --immediate`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			switch {
			case holder != "":
				return revokeByHolder(command, arguments)
			case command.Flags().Changed("holder"):
				return newUsageError("--holder is empty")
			case len(arguments) == 0:
				return newUsageError("missing KEY or --holder")
			case command.Flags().Changed("lease-token"):
				return g.write(command, arguments[0], client.OpRevoke(arguments[0], client.WithToken(token), newRevocationOption(isImmediate)))
			default:
				return g.withClient(func(command *cobra.Command, store *client.Client, key string) error {
					return g.revokeLease(command, store, key, isImmediate)
				})(command, arguments)
			}
		},
	}
	command.Flags().StringVar(&holder, "holder", "", "end all leases of this holder")
	command.Flags().BoolVar(&isImmediate, "immediate", false, "free the key at once, because the holder is dead")
	command.Flags().Uint64Var(&token, "lease-token", 0, "end only the lease with this token, as a shared key requires")
	command.MarkFlagsMutuallyExclusive("holder", "lease-token")
	ignoreEnvironment(command, "holder", "immediate")
	return command
}

func addTokenFlag(command *cobra.Command, token *uint64) {
	command.Flags().Uint64Var(token, "token", 0, "fencing token that acquire printed")
	cobra.CheckErr(command.MarkFlagRequired("token"))
}

func addTTLFlag(command *cobra.Command, ttl *time.Duration) {
	command.Flags().DurationVar(ttl, "ttl", api.DefaultTTL, "time for which the lease outlives its last renewal")
}

func validateTTL(ttl time.Duration) error {
	if ttl < api.MinTTL || ttl > api.MaxTTL {
		return newUsageError("--ttl %v: expected %v to %v", ttl, api.MinTTL, api.MaxTTL)
	}
	return nil
}

// startTTL executes an acquisition or a renewal. It fails if a retry has found that the lease ended after the write.
func (g *globals) startTTL(command *cobra.Command, key string, operation client.Operation) error {
	result, err := g.execute(command, key, operation)
	if err != nil {
		return err
	}
	if result.TTL == 0 && result.Session == "" {
		return fmt.Errorf("key %.100q: %w: token %d ended before the answer arrived", key, client.ErrLeaseLost, result.Token)
	}
	return g.printLease(command, result)
}

// revokeLease revokes the lease that it has read and prints, and starts again if that lease has ended meanwhile.
// An immediate revocation fails instead, because the next holder is not the dead one.
func (g *globals) revokeLease(command *cobra.Command, store *client.Client, key string, isImmediate bool) error {
	ctx, cancel := g.withTimeout(command)
	defer cancel()
	for {
		lease, err := store.Get(ctx, key)
		if isImmediate && errors.Is(err, client.ErrNotFound) {
			lease.Record, err = findRevokedLease(ctx, store, key)
		}
		if err != nil {
			return fmt.Errorf("key %.100q: %w", key, err)
		}
		if count := lease.Sharing.HolderCount; count != 0 {
			return fmt.Errorf("key %.100q: %w: it has %d holders: name one with --lease-token, from 'epochkv lease history'",
				key, client.ErrConditionFailed, count)
		}
		if lease.Token == 0 {
			return fmt.Errorf("key %.100q: %w: it is no lease (version %d)", key, client.ErrConditionFailed, lease.Version)
		}
		result, err := store.RevokeLease(ctx, key, client.WithToken(lease.Token), newRevocationOption(isImmediate))
		if err == nil {
			lease.Version, lease.Epoch = result.Version, result.Epoch
			return g.printLease(command, lease)
		}
		if isImmediate || !errors.Is(err, client.ErrLeaseLost) {
			return fmt.Errorf("key %.100q: %w", key, err)
		}
	}
}

func newRevocationOption(isImmediate bool) (option client.Option) {
	if isImmediate {
		option = client.Immediately()
	}
	return option
}

// findRevokedLease returns the revoked lease that keeps key from being free, or ErrNotFound.
func findRevokedLease(ctx context.Context, store *client.Client, key string) (client.Record, error) {
	response, err := store.Do(ctx, &api.Request{Operation: api.Operation_OPERATION_GET, Key: []byte(key), WithLeaseTimes: true})
	if !errors.Is(err, client.ErrNotFound) || response.GetToken() == 0 {
		return client.Record{}, cmp.Or(err, client.ErrNotFound)
	}
	return client.Record{Key: key, Token: response.Token, Holder: string(response.Holder)}, nil
}

// releaseLease reads the lease first, because the answer to a release does not describe it.
func (g *globals) releaseLease(command *cobra.Command, key string, token uint64) error {
	lease, err := g.execute(command, key, client.OpGet(key))
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	result, err := g.execute(command, key, client.OpRelease(key, token))
	if err != nil {
		return err
	}
	lease.Token = token // A shared key has none of its own.
	lease.Version, lease.Epoch = result.Version, result.Epoch
	return g.printLease(command, lease)
}

// leaseOutput is the JSON form of the result of a write to a lease.
type leaseOutput struct {
	Holder string `json:"holder"`
	Token  uint64 `json:"token,string"`
	TTLMs  int64  `json:"ttl_ms"`
	writeOutput
}

func (g *globals) printLease(command *cobra.Command, result client.Result) error {
	jsonOutput := leaseOutput{result.Holder, result.Token, result.TTL.Milliseconds(), writeOutput{result.Version, result.Epoch}}
	return g.printWriteResult(command, jsonOutput, func(output io.Writer) { printLeaseText(output, result.Record) })
}

func printLeaseText(output io.Writer, lease client.Record) {
	if lease.Session != "" {
		defer fmt.Fprintf(output, "session %s\n", quoteIfNeeded(lease.Session))
	}
	if lease.Token == 0 && lease.Sharing.HolderCount != 0 {
		fmt.Fprintf(output, "holders %d\nversion %d\n", lease.Sharing.HolderCount, lease.Version)
		return
	}
	fmt.Fprintf(output, "holder %s\ntoken %d\nttl %v\nversion %d\n",
		quoteIfNeeded(lease.Holder), lease.Token, lease.TTL, lease.Version)
}
