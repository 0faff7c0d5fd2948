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
	// signals delivers those that this process receives.
	signals  <-chan os.Signal
	warnings *warningQueue
	// guard is nil unless the mechanism is ContainmentSeccomp or ContainmentTrace.
	guard *exitGuard
	// These channels are nil until the starter has been told to execute the command.
	executionResult <-chan string
	commandExited   <-chan struct{}
}

// runSupervisor runs the command that socket describes, and reports there. Its descendants are killed before it exits.
func runSupervisor(socket io.ReadWriter, mechanism Containment, machine *clock.Machine) error {
	signals, _ := CatchSignals()
	reserveThreads(baseThreadCount)
	s := &supervisor{mechanism: mechanism, machine: machine, encoder: gob.NewEncoder(socket), warnings: newWarningQueue()}
	s.signals = signals
	decoder := gob.NewDecoder(socket)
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
	if s.guard != nil && cleanupErr == nil {
		s.guard.close()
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

// runCommand returns when the descendants are due for SIGKILL, which the guarded and the traced ones then get from the kernel.
func (s *supervisor) runCommand(updates <-chan *updateMessage) error {
	if s.mechanism == ContainmentNamespace {
		if err := enterNamespaces(s.HasUserNamespace); err != nil {
			return deniedError(err.Error())
		}
	}
	starterMechanism, nestedID := s.mechanism, uint64(0)
	if s.mechanism == ContainmentSeccomp {
		if nestedID = registerWithEnclosingLock(); nestedID != 0 {
			starterMechanism = ContainmentNone // It inherits the filter of the enclosing lock.
		}
	}
	starter, err := s.prepareStarter(starterMechanism)
	if err != nil {
		return err
	}
	listener, err := starter.waitUntilReady()
	if errors.Is(err, io.EOF) {
		return s.reapStarter()
	} else if err != nil {
		return err
	}
	if err := markNestedProcess(starter.pid, nestedID); err != nil {
		return deniedError(err.Error())
	}
	reaper, err := startReaper(starter.pid, s.mechanism == ContainmentTrace, s.warnings)
	if err != nil {
		return deniedError(err.Error())
	}
	if s.mechanism == ContainmentSeccomp || s.mechanism == ContainmentTrace {
		if s.guard, err = startExitGuard(starter.pid, listener, nestedID != 0, s.warnings); err != nil {
			reaper.stop()
			return deniedError(err.Error())
		}
	}
	// With ContainmentNone the kill is a traversal, which short turns on the CPU would prolong.
	if s.tree.hasPauses = s.mechanism != ContainmentNone; s.tree.hasPauses {
		requestShortTimeSlices()
	}
	if s.report.HasLeaseEnded = s.machine.GetTimeUntil(s.Deadline) <= s.TTL/terminateFraction; !s.report.HasLeaseEnded {
		s.executionResult, s.commandExited = starter.execute(s.Command), reaper.done
		s.report.HasLeaseEnded = s.waitForCommand(updates)
	}
	// The kill that covers all descendants comes first, because this process may soon lose the CPU.
	switch s.mechanism {
	case ContainmentSeccomp:
		s.guard.killAll()
		go requestNestedKill(nestedID) // It waits while the enclosing supervisor is stopped.
		reaper.stop()
	case ContainmentTrace:
		reaper.stop()
		s.guard.killAll()
	case ContainmentNamespace:
		killNamespace()
		reaper.stop()
	default:
		reaper.stop()
	}
	if reaper.commandStatus != nil {
		s.tree.commandPID, s.tree.commandStatus = 0, *reaper.commandStatus
		if s.executionResult != nil {
			s.report.StartError = <-s.executionResult
		}
	}
	for len(s.warnings.texts) > 0 {
		s.sendReport(reportMessage{Warning: <-s.warnings.texts})
	}
	return nil
}

// reapStarter makes the status of a starter that a signal has killed the command's.
func (s *supervisor) reapStarter() error {
	_, err := syscall.Wait4(s.tree.commandPID, &s.tree.commandStatus, 0, nil)
	s.tree.commandPID = 0
	switch status := s.tree.commandStatus; {
	case err != nil:
		return os.NewSyscallError("wait4", err)
	case status.Exited():
		return fmt.Errorf("%s exited with status %d", starterRole, status.ExitStatus())
	case status.Signal() == syscall.SIGSYS:
		return deniedError("a system call filter has killed " + starterRole)
	default:
		return nil
	}
}

// prepareStarter starts the starter, and then leaves its process group, so that job control does not signal this process.
func (s *supervisor) prepareStarter(mechanism Containment) (starter *starterProcess, err error) {
	if s.tree, err = newProcessTree(syscall.Getpgrp()); err != nil {
		return nil, err
	}
	resumePeriod := s.TTL / resumeFraction
	if s.mechanism == ContainmentTrace { // A tracer cannot recognize every nested lock.
		resumePeriod = min(resumePeriod, maxResumePeriod)
	}
	if err := resumePeriodically(resumePeriod); err != nil {
		return nil, err
	}
	if starter, err = startStarter(mechanism); err != nil {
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
	for len(s.signals) > 0 {
		<-s.signals // It has arrived while this process was in the command's group.
	}
	// schedulingDelay is the longest time by which this goroutine has run late since the lease's last renewal.
	var schedulingDelay time.Duration
	for wakeTime := time.Now(); ; {
		schedulingDelay = max(schedulingDelay, time.Since(wakeTime))
		remaining := s.machine.GetTimeUntil(s.Deadline)
		untilTerminate, untilKill := remaining-s.TTL/terminateFraction, remaining-s.TTL/killFraction
		if hasLeaseEnded || untilTerminate <= 0 {
			untilKill -= 2 * max(sender.getTraversalDuration(), schedulingDelay) // SIGKILL must reach the last descendant in time.
		}
		switch {
		case untilKill <= 0:
			return true
		case untilTerminate <= 0 && !hasLeaseEnded:
			sender.send(syscall.SIGTERM, allDescendants)
			hasLeaseEnded = true
			continue
		}
		delay := untilTerminate
		if hasLeaseEnded {
			delay = min(untilKill, s.TTL/resumeFraction) // A traversal in progress shortens untilKill.
		}
		delay = min(delay, clock.CheckInterval)
		wakeTime = time.Now().Add(delay)
		select {
		case <-s.commandExited:
			return hasLeaseEnded || s.machine.GetTimeUntil(s.Deadline) <= s.TTL/killFraction
		case s.report.StartError = <-s.executionResult:
			s.executionResult = nil
			s.sendReport(reportMessage{HasStarted: true})
		case received := <-s.signals:
			sender.completeGroupSignal(received.(syscall.Signal), true)
		case warning := <-s.warnings.texts:
			s.sendReport(reportMessage{Warning: warning})
		case <-time.After(delay):
		case update := <-updates:
			if update == nil || update.HasLeaseEnded {
				return true
			}
			sender.forward(*update)
			if extension := s.machine.GetTimeUntil(update.Deadline) - s.machine.GetTimeUntil(s.Deadline); !hasLeaseEnded && extension > 0 {
				s.Deadline = update.Deadline
				if extension > s.TTL/killFraction { // Two readings of one deadline also differ slightly.
					schedulingDelay = 0
				}
			}
		}
	}
}
