package workload

import (
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd in the runtime's poller. time.Sleep rounds up to a millisecond in an idle process.
type preciseTimer struct {
	file *os.File
	raw  syscall.RawConn
	// duration is not 0 while the timer is still to be set.
	duration time.Duration
	err      error
	poll     func(descriptor uintptr) bool
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create a timerfd: %w", err)
	}
	t := &preciseTimer{file: os.NewFile(uintptr(descriptor), "timerfd")}
	// Setting the timer clears its previous expiry, so it is never read.
	t.poll = func(descriptor uintptr) bool {
		if t.duration == 0 {
			return true
		}
		t.err = unix.TimerfdSettime(int(descriptor), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(t.duration))}, nil)
		t.duration = 0
		return t.err != nil
	}
	t.raw, err = t.file.SyscallConn()
	return t, err
}

// sleep blocks for about duration, which must be positive.
func (t *preciseTimer) sleep(duration time.Duration) error {
	t.duration = duration
	if err := t.raw.Read(t.poll); err != nil {
		return err
	}
	return t.err
}

func (t *preciseTimer) close() { t.file.Close() }
