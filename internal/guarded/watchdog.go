package guarded

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// watchdog is the supervisor's handle of the process that leads the group.
type watchdog struct {
	command *exec.Cmd
	input   io.WriteCloser
}

// startWatchdog returns once the watchdog ignores the signals that the group may receive.
func startWatchdog(command *exec.Cmd) (*watchdog, error) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, fmt.Errorf("creating the watchdog's pipes: %w", err)
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("starting the watchdog: %w", err)
	}
	dog := &watchdog{command, input}
	if _, err := io.ReadFull(output, make([]byte, 1)); err != nil {
		dog.stop()
		return nil, fmt.Errorf("waiting for the watchdog: %w", err)
	}
	return dog, nil
}

// setDeadline sends deadline as a value of the system-wide monotonic clock, so that no delay can extend it.
func (w *watchdog) setDeadline(deadline time.Time) error {
	now := readMonotonicClock()
	return binary.Write(w.input, binary.BigEndian, now+time.Until(deadline))
}

// stop kills the whole group.
func (w *watchdog) stop() {
	signalGroup(w.command.Process.Pid, syscall.SIGKILL)
	_ = w.command.Wait() // It reports the signal.
}

// RunWatchdog kills this process's group when the latest deadline read from input passes, or when input ends.
// The process must lead its group. It reports that it is ready with one byte on its standard output.
func RunWatchdog(input io.Reader) error {
	group := os.Getpid()
	if syscall.Getpgrp() != group {
		return fmt.Errorf("process %d does not lead its process group %d", group, syscall.Getpgrp())
	}
	signal.Ignore()
	go preventSuspension(group)
	if _, err := os.Stdout.WriteString("\n"); err != nil {
		return err
	}
	kill := func() { signalGroup(group, syscall.SIGKILL) }
	timer := time.AfterFunc(math.MaxInt64, kill)
	for {
		var deadline time.Duration
		if err := binary.Read(input, binary.BigEndian, &deadline); err != nil {
			kill()
			return fmt.Errorf("reading a deadline: %w", err)
		}
		timer.Reset(deadline - readMonotonicClock())
	}
}

// preventSuspension undoes each Ctrl-Z. The shell waits for the supervisor, which is outside group and keeps
// running, so it would never take back the terminal from the stopped command.
func preventSuspension(group int) {
	suspensions := make(chan os.Signal, 1)
	signal.Notify(suspensions, syscall.SIGTSTP)
	for range suspensions {
		signalGroup(group, syscall.SIGCONT)
	}
}

func readMonotonicClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &now); err != nil {
		panic(fmt.Sprintf("reading CLOCK_MONOTONIC: %v", err))
	}
	return time.Duration(now.Nano())
}
