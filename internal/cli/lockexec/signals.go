package lockexec

import (
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/cli/lockexec/earlysignals"
)

// ListSignals returns the terminating signals that are forwarded to a command. It omits ignored ones, such as SIGHUP
// under nohup, which the command would not inherit as ignored if this process caught them.
func ListSignals() []os.Signal {
	return slices.DeleteFunc([]os.Signal{
		syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGALRM, syscall.SIGTERM,
	}, signal.Ignored)
}

// PrepareSignals must precede any other handling of signals in a program that calls Run or RunSubprocess.
// isLockProcess reports whether this process will. The result is whether it must leave SIGINT ignored.
func PrepareSignals(isLockProcess func() bool) (ignoresInterrupt bool) {
	ignoresInterrupt = signal.Ignored(os.Interrupt)
	if (ignoresInterrupt || earlysignals.HasRemovedHandlers()) && !isLockProcess() {
		earlysignals.RestoreHandlers(ListSignals())
		return false
	}
	if ignoresInterrupt {
		// A script's background job starts with both ignored, but the runtime preserves that only for SIGINT.
		signal.Ignore(syscall.SIGQUIT)
	}
	return ignoresInterrupt
}

// CatchSignals delivers ListSignals until stop is called.
func CatchSignals() (signals <-chan os.Signal, stop func()) {
	received := make(chan os.Signal, len(ListSignals()))
	signal.Notify(received, ListSignals()...)
	earlysignals.RestoreHandlers(ListSignals())
	return received, func() { signal.Stop(received) }
}

// GetSignalStatus returns the exit status that a shell reports for a process that has died of number.
func GetSignalStatus(number syscall.Signal) int { return 128 + int(number) }

// RaiseInterrupt ends the process with SIGINT. After any other exit, a shell assumes that its child has handled
// the Ctrl-C, and continues its script.
// It returns in PID 1, which the kernel protects from its own signals.
func RaiseInterrupt() {
	if os.Getpid() == 1 {
		return
	}
	signal.Reset(syscall.SIGINT)
	_ = syscall.Kill(os.Getpid(), syscall.SIGINT) // A process may always signal itself.
	time.Sleep(time.Second)                       // Another thread may receive the signal.
}
