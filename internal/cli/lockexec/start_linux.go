package lockexec

import (
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

var suspendSignalSet = func() (set unix.Sigset_t) {
	set.Val[0] = 1 << (syscall.SIGTSTP - 1)
	return set
}()

// startSubprocess starts process with SIGTSTP blocked. If Ctrl-Z stopped it between vfork and exec, this process could
// not stop, and the shell would never take the terminal back. The calls of PthreadSigmask fail only for a wrong operation.
func startSubprocess(process *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var previous unix.Sigset_t
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &suspendSignalSet, &previous)
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) }()
	return process.Start()
}

// unblockSuspendSignal undoes the mask of startSubprocess for the calling thread and its children.
func unblockSuspendSignal() { _ = unix.PthreadSigmask(unix.SIG_UNBLOCK, &suspendSignalSet, nil) }
