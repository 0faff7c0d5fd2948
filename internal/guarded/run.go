// Package guarded runs a command whose process group must not outlive a lease.
package guarded

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"
)

// ErrTerminated reports that the command was ended because its lease was lost or about to expire.
var ErrTerminated = errors.New("the command was terminated")

// Fractions of the TTL.
const (
	// terminateFraction before the lease's deadline, the group gets SIGTERM.
	terminateFraction = 4
	// killFraction before the lease's deadline, the group gets SIGKILL.
	killFraction = 20
	// checkFraction is the period at which the lease's deadline is read.
	checkFraction = 40
)

// Lease is the part of a lease handle that Run needs.
type Lease interface {
	// Context ends when the lease does.
	Context() context.Context
	// Deadline is the time at which the lease ends unless it is renewed.
	Deadline() time.Time
}

// Config holds the arguments of Run.
type Config struct {
	Lease Lease
	TTL   time.Duration
	// Signals delivers the signals to forward to the process group.
	Signals <-chan os.Signal
	// Watchdog is a command that is not started yet, and that calls RunWatchdog on its standard input.
	Watchdog *exec.Cmd
}

// Run runs command in a new process group, kills what remains of the group, and returns the status that a shell would.
func Run(command *exec.Cmd, config Config) (status int, err error) {
	dog, err := startWatchdog(config.Watchdog)
	if err != nil {
		return 0, err
	}
	defer dog.stop()
	if time.Until(config.Lease.Deadline()) < config.TTL/terminateFraction || config.Lease.Context().Err() != nil {
		return 0, fmt.Errorf("%w before its start: the lease was not renewed in time", ErrTerminated)
	}
	// The watchdog leads the group, so it knows the group before the command exists, and the ID cannot be reused.
	group := config.Watchdog.Process.Pid
	if err := dog.setDeadline(config.getKillTime()); err != nil {
		return 0, err
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	defer passTerminal(command)()
	command.WaitDelay = time.Second
	if err := command.Start(); err != nil {
		return 0, err
	}
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // ProcessState has the result.
		close(exited)
	}()
	if err := config.supervise(group, dog, exited); err != nil {
		return 0, err
	}
	if wait, isUnix := command.ProcessState.Sys().(syscall.WaitStatus); isUnix && wait.Signaled() {
		return 128 + int(wait.Signal()), nil
	}
	return command.ProcessState.ExitCode(), nil
}

func (c Config) getKillTime() time.Time { return c.Lease.Deadline().Add(-c.TTL / killFraction) }

// supervise returns once exited is closed, with ErrTerminated if it or the watchdog has ended the group.
func (c Config) supervise(group int, dog *watchdog, exited <-chan struct{}) (reason error) {
	ticker := time.NewTicker(c.TTL / checkFraction)
	defer ticker.Stop()
	leaseEnded := c.Lease.Context().Done()
	killTime := c.getKillTime()
	for {
		select {
		case <-exited:
			if reason == nil && !time.Now().Before(killTime) {
				return fmt.Errorf("%w: the lease was not renewed in time", ErrTerminated)
			}
			return reason
		case received := <-c.Signals:
			if number, isUnix := received.(syscall.Signal); isUnix {
				signalGroup(group, number)
			}
		case <-leaseEnded:
			signalGroup(group, syscall.SIGKILL)
			leaseEnded, reason = nil, fmt.Errorf("%w: %w", ErrTerminated, context.Cause(c.Lease.Context()))
		case <-ticker.C:
			switch {
			case !time.Now().Before(killTime):
				signalGroup(group, syscall.SIGKILL)
			case reason != nil:
			case time.Until(c.Lease.Deadline()) < c.TTL/terminateFraction:
				signalGroup(group, syscall.SIGTERM)
				reason = fmt.Errorf("%w: the lease was not renewed in time", ErrTerminated)
			default:
				killTime = c.getKillTime()
				_ = dog.setDeadline(killTime) // If the watchdog has been killed, this loop still enforces killTime.
			}
		}
	}
}

// signalGroup ignores the only possible error, which is that the group is empty.
func signalGroup(group int, number syscall.Signal) { _ = syscall.Kill(-group, number) }
