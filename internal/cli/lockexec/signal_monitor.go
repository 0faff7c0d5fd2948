package lockexec

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
)

// flushSignal is answered after each of ListSignals that the monitor received before it, as its number is higher.
const flushSignal = syscall.SIGVTALRM

// signalMonitor is the handle of a process in the caller's process group, which reports each signal as one byte.
// A signal that reaches both it and the caller was sent to the group, as Ctrl-C is, so its members already have it.
type signalMonitor struct {
	*exec.Cmd
	input  io.Writer
	output io.Reader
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
	return &signalMonitor{Cmd: process, input: input, output: output, received: map[syscall.Signal]bool{}}, startSubprocess(process)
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
	err := errors.Join(m.Process.Signal(syscall.SIGCONT), m.Process.Signal(flushSignal), m.readUntilFlush())
	return err == nil && m.received[number]
}

func (m *signalMonitor) readUntilFlush() error {
	for report := []byte{0}; report[0] != byte(flushSignal); {
		if _, err := io.ReadFull(m.output, report); err != nil {
			return err
		}
		m.received[syscall.Signal(report[0])] = true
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
