package lockexec

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/cli/lockexec/earlysignals"
)

// flushSignal is answered after each of ListSignals whose handler has returned before its own, as its number is higher on Linux.
// The runtime blocks it in no thread.
const flushSignal = syscall.SIGCHLD

// signalMonitor is the handle of a process in the caller's process group, which reports each signal as one byte.
// A signal that reaches both it and the caller was sent to the group, as Ctrl-C is, so its members already have it.
type signalMonitor struct {
	*exec.Cmd
	input  io.Writer
	output *os.File
	// received holds the signals that have been reported and not taken.
	received  map[syscall.Signal]bool
	hasJoined bool
}

// startSignalMonitor starts the monitor in the process group for the command, which is new if hasSeparateGroup is set.
func startSignalMonitor() (*signalMonitor, error) {
	process := newSubprocess(0, getSubprocessArguments(monitorRole, ContainmentNone))
	input, inputErr := process.StdinPipe()
	output, outputErr := process.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	return &signalMonitor{Cmd: process, input: input, output: output.(*os.File), received: map[syscall.Signal]bool{}}, startSubprocess(process)
}

// joinGroup returns once the monitor reports the signals of group. A second call does nothing.
func (m *signalMonitor) joinGroup(group int) error {
	if m.hasJoined {
		return nil
	}
	m.hasJoined = true
	if _, err := fmt.Fprintln(m.input, group); err != nil {
		return err
	}
	return m.readUntilFlush()
}

// takeSignal reports whether the monitor has received number since the last such call. A killed monitor has not.
func (m *signalMonitor) takeSignal(number syscall.Signal) bool {
	defer delete(m.received, number)
	return m.flushSignals() == nil && m.received[number]
}

// flushSignals reads each signal that was sent to the monitor before the call.
//
// Any thread may handle such a signal, and be preempted meanwhile, so each one must answer. A thread takes its own signals
// before those of its process, so the first round only ensures that the signal is no longer pending.
func (m *signalMonitor) flushSignals() error {
	for range 2 {
		for _, threadID := range listThreads(m.Process.Pid) {
			if err := signalThread(m.Process.Pid, threadID, flushSignal); err != nil {
				return err
			}
			if err := m.readUntilFlush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// readUntilFlush resumes a monitor that does not answer, because it can be stopped at any time without the caller.
func (m *signalMonitor) readUntilFlush() error {
	for report := []byte{0}; report[0] != byte(flushSignal); {
		_ = m.output.SetReadDeadline(time.Now().Add(maxResumePeriod)) // A pipe supports deadlines.
		switch _, err := m.output.Read(report); {
		case errors.Is(err, os.ErrDeadlineExceeded):
			_ = m.Process.Signal(syscall.SIGCONT) // If it has exited, the next read fails.
		case err != nil:
			return err
		default:
			m.received[syscall.Signal(report[0])] = true
		}
	}
	return nil
}

// stop waits for the monitor's exit. It may be called again.
func (m *signalMonitor) stop() {
	_ = m.Process.Kill() // It may have exited.
	_ = m.Wait()         // It reports the signal.
}

// runSignalMonitor joins the process group that its standard input names, and reports signals until that input ends.
func runSignalMonitor() error {
	signals := make(chan os.Signal, 64)
	signal.Notify(signals, append(ListSignals(), flushSignal)...)
	earlysignals.RestoreHandlers(ListSignals())
	var group int
	if _, err := fmt.Scanln(&group); err != nil {
		return fmt.Errorf("reading the process group: %w", err)
	}
	if group != syscall.Getpgrp() { // Both are 0 if the group's leader is outside this PID namespace.
		if err := syscall.Setpgid(0, group); err != nil {
			return fmt.Errorf("joining process group %d: %w", group, err)
		}
	}
	signals <- flushSignal
	go func() {
		for received := range signals {
			_, _ = os.Stdout.Write([]byte{byte(received.(syscall.Signal))}) // It fails only if the input has ended too.
		}
	}()
	_, err := io.Copy(io.Discard, os.Stdin)
	return err
}
