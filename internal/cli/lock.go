package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/cli/lockexec"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/clock"
)

const lockHelp = `Wait for the lock on KEY, in first-come order, and hold it while COMMAND runs. The exit status is COMMAND's.

COMMAND gets the fencing token in EPOCHKV_TOKEN, and KEY in EPOCHKV_LOCK_KEY. It and its descendants receive the
signals sent to this process, and the descendants are killed when COMMAND exits. If renewals fail, all get SIGTERM
when a quarter of the TTL is left, and SIGKILL before the lease can expire, even if this process is stopped or
killed. A revocation also causes SIGKILL. The exit status is then 3.

The kernel kills the descendants even if all of lock's own processes are killed. For that, a seccomp filter reports
each new process. Where that is denied, they are traced with ptrace, or run in a PID namespace. Only these two also
cover a process that is being forked at that moment, and PID 1 of a namespace. Setuid programs such as sudo work only
if lock runs as root. Systems other than Linux need --containment none, under which a descendant can outlive the lease.

--timeout limits each request, not the wait for the lock; --wait limits that.`

// The shell's exit statuses for a command that cannot start.
const (
	exitCannotExecute   = 126
	exitCommandNotFound = 127
)

// releaseGracePeriod lets a command whose last step releases its own lease exit with its own status.
const releaseGracePeriod = 250 * time.Millisecond

// acknowledgementTimeout limits the release of a lost lease, whose handle no longer has a deadline.
const acknowledgementTimeout = time.Second

// maxWithdrawalTimeout limits the wait to leave the queue, which the process's exit would abort. It covers a failover or a slow
// fsync, and is below the 10 s after which a container runtime sends SIGKILL.
const maxWithdrawalTimeout = 5 * time.Second

// minFreeLockWait leaves time to acquire a free lock if --wait is shorter than a round trip.
const minFreeLockWait = time.Second

type lockFlags struct {
	options     client.LeaseOptions
	isTry       bool
	wait        time.Duration
	containment lockexec.Containment
}

func newLockCommand(g *globals) *cobra.Command {
	flags := lockFlags{containment: lockexec.ContainmentAuto}
	command := &cobra.Command{
		Use:   "lock KEY [flags] -- COMMAND...",
		Short: "Run a command while holding a lock",
		Long:  lockHelp,
		Example: `  epochkv lock migrations -- ./migrate.sh
  epochkv lock uploads --permits 4 -- ./upload.sh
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
	addSharingFlags(command, &flags.options)
	command.Flags().StringVar(&flags.options.Holder, "holder", "", "name of the holder (default hostname:pid)")
	command.Flags().BoolVar(&flags.isTry, "try", false, "exit with status 3 if the lock is held")
	command.Flags().DurationVar(&flags.wait, "wait", 0, "exit with status 3 if the lock is still held after this time; 0 means never")
	command.Flags().Var(&flags.containment, "containment", "how the kernel ends the descendants: auto, seccomp, trace, namespace or none")
	command.MarkFlagsMutuallyExclusive("try", "wait")
	return command
}

// newLockSubprocessCommand returns the command of the processes that lock starts besides COMMAND.
func newLockSubprocessCommand() *cobra.Command {
	return &cobra.Command{
		Use:    lockexec.SubprocessArgument,
		Hidden: true,
		// The environment is COMMAND's, so it sets no flags.
		PersistentPreRun: func(*cobra.Command, []string) {},
		RunE: func(_ *cobra.Command, arguments []string) error {
			return lockexec.RunSubprocess(arguments, clock.System)
		},
	}
}

// isLockProcess reports whether arguments select lock or one of its subprocesses.
func isLockProcess(arguments []string) bool {
	if len(arguments) > 0 && (arguments[0] == "lock" || arguments[0] == lockexec.SubprocessArgument) {
		return true
	}
	command, _, err := newRootCommand(&globals{}, os.LookupEnv).Find(arguments)
	return err == nil && command.Name() == "lock"
}

func (g *globals) runLocked(command *cobra.Command, flags lockFlags, key string, arguments []string) error {
	if err := cmp.Or(validateTTL(flags.options.TTL), validateSharing(command, flags.options)); err != nil {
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
	if err := flags.containment.CheckPlatform(); err != nil {
		return withExitStatus(exitCannotExecute, err)
	}
	store, err := g.newClient()
	if err != nil {
		return err
	}
	defer store.Close()
	signals, stopSignals := lockexec.CatchSignals()
	defer stopSignals()
	waitCtx, stopWait := signal.NotifyContext(command.Context(), lockexec.ListSignals()...)
	flags.options.WithdrawalTimeout = min(g.timeout, maxWithdrawalTimeout)
	stopReaping := lockexec.ReapOrphans()
	stopAborting := abortWithdrawalAtSignal(waitCtx, store)
	lease, err := takeLock(waitCtx, store, key, flags)
	stopAborting()
	stopReaping()
	stopWait()

	// Only the context has a signal that precedes CatchSignals.
	cause, _ := errors.AsType[signalError](context.Cause(command.Context()))
	received := cause.signal
	select {
	case received = <-signals:
	default:
	}
	var result lockexec.Result
	if received != nil {
		result = lockexec.NewSignalResult(received.(syscall.Signal))
		if !mayHoldLock(err) {
			err = nil
		}
	} else if err == nil {
		config := lockexec.Config{
			GetDeadline: lease.Deadline, TTL: flags.options.TTL, Signals: signals, Containment: flags.containment,
			PrintWarning: func(text string) { fmt.Fprintf(command.ErrOrStderr(), "epochkv: %s\n", text) },
		}
		result, err = runUnderLease(command, store, lease, config, arguments)
	}
	if result.CleanupErr != nil {
		fmt.Fprintf(command.ErrOrStderr(), "epochkv: not releasing %q: %v\n", key, result.CleanupErr)
	} else if lease != nil && (lease.Err() == nil || errors.Is(lease.Err(), client.ErrLeaseLost)) {
		g.releaseLock(command, lease)
	}
	if result.IsInterrupted {
		if err != nil {
			fmt.Fprintf(command.ErrOrStderr(), "epochkv: %v\n", err)
		}
		lockexec.RaiseInterrupt()
	}
	if err == nil && result.Status != exitSuccess {
		return withExitStatus(result.Status, errAlreadyReported)
	}
	return err
}

// abortWithdrawalAtSignal closes store at a signal after the one that has ended waitCtx, until stop is called. It ignores
// the signals of the first moment, because a wrapper such as timeout sends one to the process and one to its group.
func abortWithdrawalAtSignal(waitCtx context.Context, store *client.Client) (stop func()) {
	const duplicateSignalPeriod = 500 * time.Millisecond
	stopped := make(chan struct{})
	stopWatching := context.AfterFunc(waitCtx, func() {
		time.Sleep(duplicateSignalPeriod)
		signals := make(chan os.Signal, 1)
		select {
		case <-stopped:
			return
		default:
			signal.Notify(signals, lockexec.ListSignals()...)
			defer signal.Stop(signals)
		}
		select {
		case <-stopped:
		case <-signals:
			store.Close()
		}
	})
	return func() {
		stopWatching()
		close(stopped)
	}
}

// releaseLock frees lease, or acknowledges its revocation, so that the next holder need not wait for its deadline.
func (g *globals) releaseLock(command *cobra.Command, lease *client.Lease) {
	timeout := time.Until(lease.Deadline()) // A lease expires by itself, so waiting longer is useless.
	if errors.Is(lease.Err(), client.ErrLeaseLost) {
		timeout = acknowledgementTimeout
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(command.Context()), min(g.timeout, timeout))
	defer cancel()
	if err := lease.Release(ctx); err != nil && !errors.Is(err, client.ErrLeaseLost) {
		fmt.Fprintf(command.ErrOrStderr(), "epochkv: releasing %q, which will expire instead: %v\n", lease.Key(), err)
	}
}

func takeLock(ctx context.Context, store *client.Client, key string, flags lockFlags) (*client.Lease, error) {
	if flags.isTry {
		return store.TryLock(ctx, key, flags.options)
	}
	// This read applies --timeout to an unreachable cluster, for which Lock would wait without limit.
	current, err := store.Get(ctx, key)
	isFree := errors.Is(err, client.ErrNotFound) || current.Sharing.HolderCount < current.Sharing.Permits
	if err != nil && !isFree {
		return nil, err
	}
	if timeout := flags.wait; timeout > 0 {
		if isFree {
			timeout = max(timeout, minFreeLockWait)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	lease, err := store.Lock(ctx, key, flags.options)
	return lease, convertWaitError(err, key, flags.wait)
}

func convertWaitError(err error, key string, wait time.Duration) error {
	if errors.Is(err, context.DeadlineExceeded) && !mayHoldLock(err) {
		return fmt.Errorf("%w: key %q was not free within --wait %v", client.ErrLeaseHeld, key, wait)
	}
	return err
}

// mayHoldLock reports whether an acquisition that has failed with err can have left a lease or a waiter.
func mayHoldLock(err error) bool {
	return errors.Is(err, client.ErrUnknown) && !errors.Is(err, clientcore.ErrGrantEnded)
}

// runUnderLease runs arguments until they exit or lease ends.
func runUnderLease(command *cobra.Command, store *client.Client, lease *client.Lease, config lockexec.Config, arguments []string,
) (lockexec.Result, error) {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(lease.Context()))
	defer cancel(nil)
	handleLoss := func(cause error) {
		if errors.Is(cause, client.ErrLeaseLost) {
			time.AfterFunc(releaseGracePeriod, func() { cancel(cause) })
		} else {
			cancel(cause)
		}
	}
	defer context.AfterFunc(lease.Context(), func() { handleLoss(context.Cause(lease.Context())) })()
	go watchForRevocation(ctx, store, lease, handleLoss)
	child := exec.Command(arguments[0], arguments[1:]...)
	child.Stdin, child.Stdout, child.Stderr = command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr()
	child.Env = getLockEnvironment(lease)
	result, err := lockexec.Run(ctx, child, config)
	switch {
	case err == nil:
		return result, nil
	case !errors.Is(err, lockexec.ErrLeaseEnded):
		return result, withExitStatus(exitCannotExecute, err)
	case result.CleanupErr == nil:
		err = fmt.Errorf("%w; %s are terminated", err, lockexec.Scope)
	}
	return result, withExitStatus(exitConditionFailed, fmt.Errorf("lock %q: %w", lease.Key(), err))
}
