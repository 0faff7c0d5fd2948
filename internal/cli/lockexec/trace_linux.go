package lockexec

import (
	"fmt"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// traceOptions make the kernel attach each new process and thread before it runs, and kill all of them when the tracing
// thread exits, whatever their users are. No system call is traced, except the remainder of a short write.
const traceOptions = unix.PTRACE_O_EXITKILL | unix.PTRACE_O_TRACEFORK | unix.PTRACE_O_TRACEVFORK | unix.PTRACE_O_TRACECLONE |
	unix.PTRACE_O_TRACEEXEC | unix.PTRACE_O_TRACESYSGOOD

// systemCallStopSignal marks a stop at the entry or the exit of a system call.
const systemCallStopSignal = syscall.SIGTRAP | 0x80

// traceProcess makes the calling thread the tracer of the main thread of pid, and of all that it creates.
func traceProcess(pid int) error {
	return os.NewSyscallError("ptrace", callPtrace(unix.PTRACE_SEIZE, pid, traceOptions))
}

func callPtrace(request, threadID int, data uintptr) error {
	if _, _, errorNumber := unix.Syscall6(unix.SYS_PTRACE, uintptr(request), uintptr(threadID), 0, data, 0, 0); errorNumber != 0 {
		return errorNumber
	}
	return nil
}

// resumeTracee lets threadID, which has stopped with status, proceed as it would without a tracer.
// It returns a warning for the user, or "".
func resumeTracee(threadID int, status syscall.WaitStatus, writes shortWrites) (warning string) {
	request, injectedSignal := unix.PTRACE_CONT, syscall.Signal(0)
	switch event := status >> 16; {
	case writes.continueWrite(threadID, status):
		request = unix.PTRACE_SYSCALL
	case event == 0 && status.StopSignal() != systemCallStopSignal:
		injectedSignal = status.StopSignal()
	case event == unix.PTRACE_EVENT_STOP && status.StopSignal() != syscall.SIGTRAP:
		request = unix.PTRACE_LISTEN // Job control has stopped it, until SIGCONT.
	case event == unix.PTRACE_EVENT_EXEC && isAwaitingTracer(threadID):
		// A thread has only one tracer. The nested supervisor stays traced, so its tracees still end with this tracer.
		request = unix.PTRACE_DETACH
	case event == unix.PTRACE_EVENT_EXEC:
		warning = describeLostPrivilege(threadID)
	}
	_ = callPtrace(request, threadID, uintptr(injectedSignal)) // It may have been killed.
	return warning
}

// isAwaitingTracer reports whether pid is the starter of a nested lock, which executes nothing until it is traced again.
func isAwaitingTracer(pid int) bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have been killed.
	return strings.HasPrefix(string(commandLine), strings.Join(getSubprocessArguments(starterRole, ContainmentTrace), "\x00")+"\x00")
}

// describeLostPrivilege returns a warning if the kernel has ignored the setuid or setgid bit of the program of pid, as
// it does under a tracer without CAP_SYS_PTRACE.
func describeLostPrivilege(pid int) string {
	link := fmt.Sprintf("/proc/%d/exe", pid)
	file, err := os.Stat(link)
	if err != nil || file.Mode()&(fs.ModeSetuid|fs.ModeSetgid) == 0 {
		return ""
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	const effectiveIndex = 1
	owner := file.Sys().(*syscall.Stat_t)
	status, err := process.NewStatus()
	hasLostUser := file.Mode()&fs.ModeSetuid != 0 && status.UIDs[effectiveIndex] != uint64(owner.Uid)
	hasLostGroup := file.Mode()&fs.ModeSetgid != 0 && status.GIDs[effectiveIndex] != uint64(owner.Gid)
	if err != nil || !hasLostUser && !hasLostGroup {
		return ""
	}
	path, _ := os.Readlink(link) // It may have been killed.
	return fmt.Sprintf("%q runs without its setuid or setgid privilege; if it needs that, "+
		"run lock as root with CAP_SYS_PTRACE (sudo epochkv lock), or use --containment none", path)
}
