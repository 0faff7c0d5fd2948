package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/guarded"
)

const lockHelp = `Wait for the lock on KEY, in first-come order, and hold it while COMMAND runs. The exit status is COMMAND's.

COMMAND gets the fencing token in EPOCHKV_TOKEN. It runs in its own process group, which receives the signals
sent to this process, and which is killed when COMMAND exits. If renewals fail, the group gets SIGTERM when a
quarter of the TTL is left, and SIGKILL before the lease can expire. The exit status is then 3. A watchdog process
sends SIGKILL in time even if this process is stopped or killed.

--timeout limits each request, not the wait for the lock; --wait limits that.`

// The shell's exit statuses for a command that cannot start.
const (
	exitCannotExecute   = 126
	exitCommandNotFound = 127
)

type lockFlags struct {
	options client.LeaseOptions
	isTry   bool
	wait    time.Duration
}

func newLockCommand(g *globals) *cobra.Command {
	var flags lockFlags
	command := &cobra.Command{
		Use:   "lock KEY [flags] -- COMMAND...",
		Short: "Run a command while holding a lock",
		Long:  lockHelp,
		Example: `  epochkv lock migrations -- ./migrate.sh
  epochkv lock nightly --try --ttl 1m -- sh -c 'report --fence "$EPOCHKV_TOKEN"'`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected KEY, then --, then COMMAND")
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			return g.runLocked(command, flags, arguments[0], arguments[1:])
		},
	}
	addTTLFlag(command, &flags.options.TTL)
	command.Flags().StringVar(&flags.options.Holder, "holder", "", "name of the holder (default hostname:pid)")
	command.Flags().BoolVar(&flags.isTry, "try", false, "exit with status 3 if the lock is held")
	command.Flags().DurationVar(&flags.wait, "wait", 0, "exit with status 3 if the lock is still held after this time; 0 means never")
	command.MarkFlagsMutuallyExclusive("try", "wait")
	return command
}

// newLockWatchdogCommand returns the command that lock starts as its watchdog process.
func newLockWatchdogCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "lock-watchdog",
		Hidden: true,
		Args:   cobra.NoArgs,
		RunE:   func(command *cobra.Command, _ []string) error { return guarded.RunWatchdog(command.InOrStdin()) },
	}
}

func (g *globals) runLocked(command *cobra.Command, flags lockFlags, key string, arguments []string) error {
	if err := validateTTL(flags.options.TTL); err != nil {
		return err
	}
	if flags.wait < 0 {
		return newUsageError("--wait %v: expected 0 or more", flags.wait)
	}
	if _, err := exec.LookPath(arguments[0]); errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return withExitStatus(exitCommandNotFound, err)
	} else if err != nil {
		return withExitStatus(exitCannotExecute, err)
	}
	store, err := g.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	lease, err := takeLock(command.Context(), store, key, flags)
	if err != nil {
		return err
	}
	status, err := runUnderLease(command, lease, flags.options.TTL, arguments)
	if lease.Err() == nil {
		// A lease expires by itself, so waiting longer than its TTL for the release is useless.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), min(g.timeout, time.Until(lease.Deadline())))
		defer cancel()
		if err := lease.Release(ctx); err != nil && !errors.Is(err, client.ErrLeaseLost) {
			fmt.Fprintf(command.ErrOrStderr(), "epochkv: releasing %q, which will expire instead: %v\n", key, err)
		}
	}
	if err == nil && status != exitSuccess {
		return withExitStatus(status, errAlreadyReported)
	}
	return err
}

func takeLock(ctx context.Context, store *client.Client, key string, flags lockFlags) (*client.Lease, error) {
	if flags.isTry {
		return store.TryLock(ctx, key, flags.options)
	}
	// This read applies --timeout to an unreachable cluster, for which Lock would wait without limit.
	if _, err := store.Get(ctx, key); err != nil && !errors.Is(err, client.ErrNotFound) {
		return nil, err
	}
	if flags.wait > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, flags.wait)
		defer cancel()
	}
	lease, err := store.Lock(ctx, key, flags.options)
	if errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, client.ErrUnknown) {
		return nil, fmt.Errorf("%w: key %q was not free within --wait %v", client.ErrLeaseHeld, key, flags.wait)
	}
	return lease, err
}

// runUnderLease runs arguments, and returns their exit status. No process of their group outlives the call.
func runUnderLease(command *cobra.Command, lease *client.Lease, ttl time.Duration, arguments []string) (int, error) {
	signals := make(chan os.Signal, 8)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGQUIT, syscall.SIGUSR1, syscall.SIGUSR2)
	defer signal.Stop(signals)
	if err := context.Cause(command.Context()); err != nil {
		return 0, err
	}
	executable, err := os.Executable()
	if err != nil {
		return 0, fmt.Errorf("locating the watchdog's executable: %w", err)
	}
	child := exec.Command(arguments[0], arguments[1:]...)
	child.Stdin, child.Stdout, child.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	child.Env = append(os.Environ(), environmentPrefix+"TOKEN="+strconv.FormatUint(lease.Token(), 10))
	status, err := guarded.Run(child, guarded.Config{
		Lease: lease, TTL: ttl, Signals: signals, Watchdog: exec.Command(executable, "lock-watchdog"),
	})
	switch {
	case errors.Is(err, guarded.ErrTerminated):
		return 0, withExitStatus(exitConditionFailed, fmt.Errorf("lock %q: %w", lease.Key(), err))
	case err != nil:
		return 0, withExitStatus(exitCannotExecute, err)
	default:
		return status, nil
	}
}
