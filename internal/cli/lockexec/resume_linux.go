package lockexec

import (
	"os"
	"os/signal"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// signalEvent is the kernel's struct sigevent. A zero notify field selects SIGEV_SIGNAL.
type signalEvent struct {
	_      uintptr
	number int32
	_      [60 - unsafe.Sizeof(uintptr(0))]byte
}

// resumePeriodically makes the kernel send SIGCONT to this process in each period, so that no SIGSTOP lasts longer.
// Children do not inherit the timer.
func resumePeriodically(period time.Duration) error {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGCONT) // The timer of an ignored signal may not repeat.
	event := signalEvent{number: int32(syscall.SIGCONT)}
	var timerID int32
	_, _, errorNumber := unix.Syscall(unix.SYS_TIMER_CREATE, unix.CLOCK_MONOTONIC,
		uintptr(unsafe.Pointer(&event)), uintptr(unsafe.Pointer(&timerID)))
	if errorNumber != 0 {
		return os.NewSyscallError("timer_create", errorNumber)
	}
	interval := unix.NsecToTimespec(period.Nanoseconds())
	setting := unix.ItimerSpec{Interval: interval, Value: interval}
	_, _, errorNumber = unix.Syscall6(unix.SYS_TIMER_SETTIME, uintptr(timerID), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	if errorNumber != 0 {
		return os.NewSyscallError("timer_settime", errorNumber)
	}
	return nil
}
