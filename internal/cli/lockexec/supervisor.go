package lockexec

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/clock"
)

// supervisor is the state of the command's parent process.
type supervisor struct {
	startMessage
	mechanism Containment
	machine   *clock.Machine
	encoder   *gob.Encoder
	report    reportMessage
	tree      *processTree
	// These channels are nil until the starter has been told to execute the command.
	executionResult <-chan string
	warnings        <-chan string
	commandExited   <-chan struct{}
}

// runSupervisor runs the command that socket describes, and reports there. Its descendants are killed before it exits.
func runSupervisor(socket io.ReadWriter, mechanism Containment, machine *clock.Machine) error {
	reserveThreads()
	CatchSignals() // They are discarded, because the command would inherit ignored ones.
	s, decoder := &supervisor{mechanism: mechanism, machine: machine, encoder: gob.NewEncoder(socket)}, gob.NewDecoder(socket)
	if err := decoder.Decode(&s.startMessage); errors.Is(err, io.EOF) {
		return nil // The caller has been signalled.
	} else if err != nil {
		return fmt.Errorf("reading the command: %w", err)
	}
	if err := s.runCommand(receiveMessages[updateMessage](decoder)); err != nil {
		_, s.report.IsDenied = errors.AsType[deniedError](err)
		s.report.StartError = err.Error()
	}
	var cleanupErr error
	if s.tree != nil {
		if mechanism != ContainmentNamespace { // The exit of PID 1 kills all descendants, and waits for them.
			cleanupErr = s.tree.killAll()
		}
		s.report.WaitStatus = s.tree.commandStatus
	}
	if cleanupErr != nil {
		s.report.CleanupError = cleanupErr.Error()
	}
	err := s.encoder.Encode(s.report)
	if errors.Is(err, syscall.EPIPE) {
		return cleanupErr // The caller has been killed, and cannot print it.
	}
	return err
}

// runCommand returns when the descendants are due for SIGKILL, which the traced ones then get from the kernel.
func (s *supervisor) runCommand(updates <-chan *updateMessage) error {
	if s.mechanism == ContainmentNamespace {
		if err := enterNamespaces(s.HasUserNamespace); err != nil {
			return deniedError(err.Error())
		}
	}
	starter, err := s.prepareStarter()
	if err != nil {
		return err
	}
	if !starter.waitUntilReady() { // A signal has killed it, and its status is the command's.
		_, err := syscall.Wait4(starter.pid, &s.tree.commandStatus, 0, nil)
		s.tree.commandPID = 0
		return os.NewSyscallError("wait4", err)
	}
	reaper, err := startReaper(starter.pid, s.mechanism == ContainmentTrace)
	if err != nil {
		return deniedError(err.Error())
	}
	if s.report.HasLeaseEnded = s.machine.GetTimeUntil(s.Deadline) <= s.TTL/terminateFraction; !s.report.HasLeaseEnded {
		s.executionResult, s.warnings, s.commandExited = starter.execute(s.Command), reaper.firstWarning, reaper.done
		s.report.HasLeaseEnded = s.waitForCommand(updates)
	}
	reaper.stop()
	if reaper.commandStatus != nil {
		s.tree.commandPID, s.tree.commandStatus = 0, *reaper.commandStatus
		if s.executionResult != nil {
			s.report.StartError = <-s.executionResult
		}
	}
	if len(s.warnings) > 0 {
		s.sendReport(reportMessage{Warning: <-s.warnings})
	}
	return nil
}

// prepareStarter starts the starter, and then leaves its process group, so that job control does not signal this process.
func (s *supervisor) prepareStarter() (starter *starterProcess, err error) {
	if s.tree, err = newProcessTree(syscall.Getpgrp()); err != nil {
		return nil, err
	}
	if err := resumePeriodically(s.TTL / resumeFraction); err != nil {
		return nil, err
	}
	if starter, err = startStarter(s.mechanism); err != nil {
		return nil, err
	}
	s.tree.commandPID = starter.pid
	s.tree.commandStatus = syscall.WaitStatus(syscall.SIGKILL) // It stays if this process's exit kills the command.
	// With its parent in the same session, the command's exit could orphan its process group. If a member were
	// stopped, the kernel would then send SIGHUP to all of them, the calling script included.
	_, err = syscall.Setsid()
	return starter, os.NewSyscallError("setsid", err)
}

// sendReport ignores errors: if the caller has died, the updates end.
func (s *supervisor) sendReport(report reportMessage) { _ = s.encoder.Encode(report) }

// waitForCommand returns when the descendants are due for SIGKILL.
func (s *supervisor) waitForCommand(updates <-chan *updateMessage) (hasLeaseEnded bool) {
	sender := startSignalSender(*s.tree)
	defer sender.stop()
	for {
		remaining := s.machine.GetTimeUntil(s.Deadline)
		untilTerminate, untilKill := remaining-s.TTL/terminateFraction, remaining-s.TTL/killFraction
		if hasLeaseEnded {
			untilKill -= 2 * sender.getTraversalDuration() // SIGKILL must reach the last descendant in time.
		}
		switch {
		case untilKill <= 0:
			return true
		case untilTerminate <= 0 && !hasLeaseEnded:
			sender.send(syscall.SIGTERM, false)
			hasLeaseEnded = true
			continue
		}
		delay := untilTerminate
		if hasLeaseEnded {
			delay = min(untilKill, s.TTL/resumeFraction) // A traversal in progress shortens untilKill.
		}
		select {
		case <-s.commandExited:
			return hasLeaseEnded || s.machine.GetTimeUntil(s.Deadline) <= s.TTL/killFraction
		case s.report.StartError = <-s.executionResult:
			s.executionResult = nil
			s.sendReport(reportMessage{HasStarted: true})
		case warning := <-s.warnings:
			s.sendReport(reportMessage{Warning: warning})
		case <-time.After(min(delay, clock.CheckInterval)):
		case update := <-updates:
			if update == nil || update.HasLeaseEnded {
				return true
			}
			if update.Signal != 0 {
				sender.send(update.Signal, update.SkipsGroup)
			}
			if !hasLeaseEnded && s.machine.GetTimeUntil(update.Deadline) > s.machine.GetTimeUntil(s.Deadline) {
				s.Deadline = update.Deadline
			}
		}
	}
}
