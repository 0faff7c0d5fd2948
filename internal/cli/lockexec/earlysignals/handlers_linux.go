//go:build amd64 || arm64

package earlysignals

import (
	"os"
	"slices"
	"syscall"
	"unsafe"
)

const (
	signalSetBytes  = 8
	ignoringHandler = 1
)

// signalAction is the kernel's struct sigaction. Its zero value is the default action.
type signalAction struct {
	handler uintptr
	_       [3]uint64
}

// removedActions holds the runtime's handlers.
var removedActions = map[syscall.Signal]signalAction{}

// The command line is not parsed yet, so another command can have these arguments too.
func init() {
	if !slices.Contains(os.Args, "lock") && !slices.Contains(os.Args, "lock-subprocess") {
		return
	}
	for _, number := range []syscall.Signal{syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM} {
		var action signalAction
		if number == syscall.SIGQUIT && swapAction(syscall.SIGINT, nil).handler == ignoringHandler {
			action.handler = ignoringHandler // A script's background job starts with both ignored.
		}
		removedActions[number] = swapAction(number, &action)
	}
}

// HasRemovedHandlers reports whether os/signal needs RestoreHandlers in this process.
func HasRemovedHandlers() bool { return len(removedActions) > 0 }

// RestoreHandlers returns signals to the runtime. A call after signal.Notify loses none.
func RestoreHandlers(signals []os.Signal) {
	for number, action := range removedActions {
		if slices.Contains(signals, os.Signal(number)) {
			swapAction(number, &action)
		}
	}
}

// swapAction sets action unless it is nil. That fails only for SIGKILL and SIGSTOP.
func swapAction(number syscall.Signal, action *signalAction) (previous signalAction) {
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(number),
		uintptr(unsafe.Pointer(action)), uintptr(unsafe.Pointer(&previous)), signalSetBytes, 0, 0)
	return previous
}
