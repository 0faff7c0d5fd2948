// Package lockexec runs a command whose descendants must not outlive a lease.
//
// The process that calls Run renews the lease, and starts two others. The supervisor is the command's parent, adopts
// its orphans, and kills all of them at the lease's deadline, even if the caller is stopped or killed. If the
// supervisor is killed, the kernel kills them: see Containment. The signal monitor tells the caller which signals its
// whole process group has received.
package lockexec

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/clock"
)

// ErrLeaseEnded reports that the lease was lost, or about to expire, before the command had exited.
var ErrLeaseEnded = errors.New("the lease ended before the command did")

var errNotRenewed = errors.New("it was not renewed in time")

// Fractions of the TTL.
const (
	// terminateFraction before the lease's deadline, the descendants get SIGTERM.
	terminateFraction = 4
	// killFraction before the lease's deadline, the descendants get SIGKILL.
	killFraction = 20
	// checkFraction is the period at which the lease's deadline is sent to the supervisor.
	checkFraction = 40
	// resumeFraction is the period at which a stopped supervisor is resumed.
	resumeFraction = 100
)

// maxResumePeriod limits the stop of a process for which a lock waits, such as the enclosing supervisor of one with a shorter TTL.
const maxResumePeriod = 20 * time.Millisecond

// Config holds the arguments of Run.
type Config struct {
	// GetDeadline returns the time at which the lease ends unless it is renewed.
	GetDeadline func() time.Time
	TTL         time.Duration
	// Signals delivers the signals that this process receives, from among ListSignals.
	Signals <-chan os.Signal
	// Containment is ContainmentAuto if it is empty.
	Containment Containment
	// PrintWarning tells the user that the containment has restricted the command.
	PrintWarning func(text string)
}

// Result describes the end of a command.
type Result struct {
	// Status is the exit status that a shell would report.
	Status int
	// IsInterrupted is true if this process received SIGINT, and the command died of that signal.
	IsInterrupted bool
	// CleanupErr is nil only if the command and all of its descendants are known to have exited.
	CleanupErr error
}

// NewSignalResult returns the result of a job that has received number before its command could.
func NewSignalResult(number syscall.Signal) Result {
	return Result{Status: GetSignalStatus(number), IsInterrupted: number == syscall.SIGINT}
}

// Run runs command until it exits, ctx ends or the lease is about to expire, and then kills its descendants.
// Result.CleanupErr is also valid if Run fails. The process must start no other child during the call.
func Run(ctx context.Context, command *exec.Cmd, config Config) (Result, error) {
	reserveThreads(baseThreadCount)
	monitor, err := startSignalMonitor()
	if err != nil {
		return Result{}, fmt.Errorf("starting the signal monitor: %w", err)
	}
	defer monitor.stop()
	group := syscall.Getpgrp()
	if hasSeparateGroup {
		group = monitor.Process.Pid
	}
	restoreTerminal := passTerminal(group)
	defer restoreTerminal()
	var denials []string
	for _, mechanism := range config.Containment.listMechanisms() {
		if len(denials) > 0 {
			config.PrintWarning(fmt.Sprintf("trying %s (%s); to omit this message, select --containment %s",
				fallbackEffects[mechanism], denials[len(denials)-1], mechanism))
		}
		result, err := config.runWithMechanism(ctx, command, mechanism, monitor, group)
		denial, isDenied := errors.AsType[deniedError](err)
		if err != nil && !errors.Is(err, ErrLeaseEnded) && len(config.Signals) > 0 {
			// The runtime of a subprocess exits with status 2 if it receives SIGQUIT or SIGABRT before earlysignals is initialized.
			signalResult := NewSignalResult((<-config.Signals).(syscall.Signal))
			signalResult.CleanupErr = result.CleanupErr
			return signalResult, nil
		}
		if !isDenied || result.CleanupErr != nil {
			return result, err
		}
		denials = append(denials, fmt.Sprintf("%s: %s", mechanism, denial))
	}
	return Result{}, newContainmentError(strings.Join(denials, "; "))
}

// runWithMechanism runs command under a new supervisor, in the process group group.
func (c Config) runWithMechanism(ctx context.Context, command *exec.Cmd, mechanism Containment, monitor *signalMonitor, group int,
) (Result, error) {
	// If the supervisor is killed, this process adopts its descendants.
	tree, err := newProcessTree(group)
	if err != nil {
		return Result{}, err
	}
	supervisor, err := startSupervisor(command, group, mechanism)
	if err != nil && mechanism == ContainmentNamespace {
		return Result{}, deniedError(err.Error())
	} else if err != nil {
		return Result{}, fmt.Errorf("starting the supervisor: %w", err)
	}
	defer supervisor.stop()
	if err := monitor.joinGroup(syscall.Getpgrp()); err != nil {
		monitor.stop()
		if result, isSignalled := getEarlySignalResult(monitor.ProcessState); isSignalled {
			return result, nil
		}
		return Result{}, fmt.Errorf("moving the signal monitor to process group %d: %w", syscall.Getpgrp(), err)
	}
	supervisor.send(startMessage{
		Command: commandMessage{
			Path: command.Path, Arguments: command.Args,
			IgnoresPipeSignal: wasPipeSignalIgnored(), ClearsDeathSignal: mechanism == ContainmentSeccomp,
		},
		HasUserNamespace: supervisor.hasUserNamespace, TTL: c.TTL, Deadline: c.readDeadline(),
	})

	stopReaping := ReapOrphans(monitor.Process.Pid, supervisor.Process.Pid)
	report, hasReceivedInterrupt := c.relayEvents(ctx, supervisor, monitor)
	stopReaping()
	if report == nil {
		supervisor.stop()
		result, isSignalled := getEarlySignalResult(supervisor.ProcessState)
		if result.CleanupErr = tree.killAll(); isSignalled {
			return result, nil
		}
		if state := supervisor.ProcessState; state != nil && state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGSYS {
			return result, newContainmentError("a system call filter has killed the supervisor, which also needs sched_setattr and close_range")
		}
		return result, fmt.Errorf("the supervisor ended before the command did: %v", supervisor.ProcessState)
	}
	return report.convertToResult(ctx, hasReceivedInterrupt)
}

// convertToResult returns the results of Run for the supervisor's last message.
func (report *reportMessage) convertToResult(ctx context.Context, hasReceivedInterrupt bool) (Result, error) {
	result := Result{Status: report.WaitStatus.ExitStatus()}
	if report.WaitStatus.Signaled() {
		result.Status = GetSignalStatus(report.WaitStatus.Signal())
		result.IsInterrupted = hasReceivedInterrupt && report.WaitStatus.Signal() == syscall.SIGINT
	}
	if report.CleanupError != "" {
		result.CleanupErr = errors.New(report.CleanupError)
	}
	switch {
	case report.IsDenied:
		return result, deniedError(report.StartError)
	case report.StartError != "":
		return result, errors.New(report.StartError)
	case report.HasLeaseEnded && ctx.Err() != nil:
		return result, fmt.Errorf("%w: %w", ErrLeaseEnded, context.Cause(ctx))
	case report.HasLeaseEnded:
		return result, fmt.Errorf("%w: %w", ErrLeaseEnded, errNotRenewed)
	default:
		return result, nil
	}
}

// getEarlySignalResult reports whether a subprocess has died of one of ListSignals, which it catches before the command starts.
// It inherits the caller's process group at its fork, so it receives that group's signals.
func getEarlySignalResult(state *os.ProcessState) (result Result, isSignalled bool) {
	if state == nil {
		return Result{}, false
	}
	status := state.Sys().(syscall.WaitStatus)
	if !status.Signaled() || !slices.Contains(ListSignals(), os.Signal(status.Signal())) {
		return Result{}, false
	}
	return NewSignalResult(status.Signal()), true
}

// readDeadline reads the clocks first, so that no delay can extend the result.
func (c Config) readDeadline() clock.Instant {
	now := clock.System.ReadInstant()
	return now.Add(time.Until(c.GetDeadline()))
}

// relayEvents sends deadlines, signals and the end of ctx to supervisor until it reports. report is nil if it has died.
func (c Config) relayEvents(ctx context.Context, supervisor *supervisorProcess, monitor *signalMonitor,
) (report *reportMessage, hasReceivedInterrupt bool) {
	reports := receiveMessages[reportMessage](gob.NewDecoder(supervisor.socket))
	ticker := time.NewTicker(c.TTL / checkFraction)
	defer ticker.Stop()
	leaseEnded := ctx.Done()
	var signals <-chan os.Signal // Signals wait until the command exists.
	for {
		select {
		case report = <-reports:
			if report != nil && report.Warning != "" {
				c.PrintWarning(report.Warning)
				continue
			}
			if report != nil && report.HasStarted {
				// The command may have missed the signals that its group has received so far.
				hasReceivedInterrupt = monitor.takeSignal(syscall.SIGINT)
				clear(monitor.received)
				signals = c.Signals
				continue
			}
			// The command can die of a Ctrl-C before c.Signals delivers it.
			return report, hasReceivedInterrupt || monitor.takeSignal(syscall.SIGINT)
		case received := <-signals:
			number := received.(syscall.Signal)
			hasReceivedInterrupt = hasReceivedInterrupt || number == syscall.SIGINT
			supervisor.send(updateMessage{Signal: number, SkipsGroup: monitor.takeSignal(number)})
		case <-leaseEnded:
			leaseEnded = nil
			supervisor.send(updateMessage{HasLeaseEnded: true})
		case <-ticker.C:
			supervisor.send(updateMessage{Deadline: c.readDeadline()})
		}
	}
}
