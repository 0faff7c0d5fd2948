package lockexec

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"unsafe"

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
		if !isCrashOfNamespaceInit(threadID, injectedSignal) {
			break
		}
		if injectedSignal == syscall.SIGTRAP || injectedSignal == syscall.SIGSYS {
			_ = syscall.Kill(threadID, syscall.SIGKILL) // The thread would continue after its instruction.
		} else {
			request = unix.PTRACE_DETACH // The instruction faults again, which is fatal without a tracer.
		}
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

// isCrashOfNamespaceInit reports whether number is an uncaught fault of threadID, and its process is PID 1 of a namespace.
// The kernel discards that signal if the thread is traced.
func isCrashOfNamespaceInit(threadID int, number syscall.Signal) bool {
	faults := []syscall.Signal{syscall.SIGSEGV, syscall.SIGBUS, syscall.SIGILL, syscall.SIGFPE, syscall.SIGTRAP, syscall.SIGSYS}
	if !slices.Contains(faults, number) {
		return false
	}
	var info unix.Siginfo
	_, _, errorNumber := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_GETSIGINFO, uintptr(threadID), 0, uintptr(unsafe.Pointer(&info)), 0, 0)
	isFromKernel := errorNumber == 0 && info.Code > 0
	return isFromKernel && strings.HasSuffix(readStatusField(threadID, "NStgid"), "\t1") && !isInSignalSet(threadID, "SigCgt", number)
}

// isAwaitingTracer reports whether pid is the starter of a nested lock, which executes nothing until it is traced again.
func isAwaitingTracer(pid int) bool {
	commandLine, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have been killed.
	return strings.HasPrefix(string(commandLine), strings.Join(getSubprocessArguments(starterRole, ContainmentTrace), "\x00")+"\x00")
}
