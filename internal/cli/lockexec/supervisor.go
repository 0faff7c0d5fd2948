package lockexec

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/clock"
)

// supervisor is the state of the command's parent process.
type supervisor struct {
	startMessage
	machine *clock.Machine
	tree    *processTree
}

// runSupervisor runs the command that socket describes, and kills its descendants before it reports there.
func runSupervisor(socket io.ReadWriter, machine *clock.Machine) error {
	runtime.LockOSThread() // The command's parent-death signal is tied to the thread that starts it.
	reserveThreads()
	// The signals are caught and discarded, because the command would inherit ignored ones.
	_, stopSignals := CatchSignals()
	defer stopSignals()
	s, decoder := &supervisor{machine: machine}, gob.NewDecoder(socket)
	if err := decoder.Decode(&s.startMessage); err != nil {
		return fmt.Errorf("reading the command: %w", err)
	}
	var report reportMessage
	encoder := gob.NewEncoder(socket)
	if machine.GetTimeUntil(s.Deadline) <= s.TTL/terminateFraction {
		report.HasLeaseEnded = true
	} else if err := s.startCommand(); err != nil {
		report.StartError = err.Error()
	} else {
		_ = encoder.Encode(reportMessage{HasStarted: true}) // If the caller has died, the updates end.
		report.HasLeaseEnded = s.waitForCommand(receiveMessages[updateMessage](decoder))
	}
	var cleanupErr error
	if s.tree != nil {
		cleanupErr = s.tree.killAll()
		report.WaitStatus = s.tree.commandStatus
	}
	if cleanupErr != nil {
		report.CleanupError = cleanupErr.Error()
	}
	err := encoder.Encode(report)
	if errors.Is(err, syscall.EPIPE) {
		return cleanupErr // The caller has been killed, and cannot print it.
	}
	return err
}

func (s *supervisor) startCommand() (err error) {
	s.tree, err = newProcessTree(s.Group)
	if err != nil {
		return err
	}
	if err := resumePeriodically(s.TTL / resumeFraction); err != nil {
		return err
	}
	s.tree.commandPID, err = syscall.ForkExec(s.Path, s.Arguments,
		&syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: prepareCommandStart(s.Group)})
	if err != nil {
		return fmt.Errorf("starting %q: %w", s.Path, err)
	}
	// With its parent in the same session, the command's exit could orphan its process group. If a member were
	// stopped, the kernel would then send SIGHUP to all of them, the calling script included.
	_, err = syscall.Setsid()
	return os.NewSyscallError("setsid", err)
}

// waitForCommand returns when the descendants are due for SIGKILL.
func (s *supervisor) waitForCommand(updates <-chan *updateMessage) (hasLeaseEnded bool) {
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, syscall.SIGCHLD)
	defer signal.Stop(childExits)
	sender := startSignalSender(*s.tree)
	defer sender.stop()
	go maintainDeathSignals(*s.tree)
	for {
		remaining := s.machine.GetTimeUntil(s.Deadline)
		untilTerminate, untilKill := remaining-s.TTL/terminateFraction, remaining-s.TTL/killFraction
		if hasLeaseEnded {
			untilKill -= 2 * sender.getTraversalDuration() // SIGKILL must reach the last descendant in time.
		}
		s.tree.reapChildren()
		switch {
		case untilKill <= 0:
			return true
		case s.tree.commandPID == 0:
			return hasLeaseEnded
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
		case <-childExits:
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
