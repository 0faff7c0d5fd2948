package lockexec

import (
	"os"
	"os/signal"
	"syscall"

	"golang.org/x/sys/unix"
)

// wasPipeSignalIgnored reports whether this process was started with SIGPIPE ignored, as a systemd service is.
//
// The runtime has replaced that action, and has no API for it. But it applies the inherited action, if that is not the
// default, to a SIGPIPE on a thread without a goroutine. Its monitor thread, the first that it starts, never has one.
func wasPipeSignalIgnored() bool {
	const endSignal = syscall.SIGVTALRM // It is delivered after SIGPIPE, as its number is higher.
	var blocked unix.Sigset_t
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, nil, &blocked) // It fails only for a wrong operation.
	threadIDs := listThreads(os.Getpid())
	if len(threadIDs) < 2 || blocked.Val[0]&(1<<(syscall.SIGPIPE-1)|1<<(endSignal-1)) != 0 {
		return false
	}
	received := make(chan os.Signal, 2)
	signal.Notify(received, syscall.SIGPIPE, endSignal)
	defer signal.Stop(received)
	return signalThread(os.Getpid(), threadIDs[1], syscall.SIGPIPE) == nil && signalThread(os.Getpid(), threadIDs[1], endSignal) == nil &&
		<-received == endSignal
}
