package lockexec

import (
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// userCodeSegment is that of a 64-bit program. Others have other system call numbers.
	userCodeSegment = 0x33
	// systemCallInstructionBytes is the length of the instruction that the kernel, too, repeats to restart a call.
	systemCallInstructionBytes = 2
)

// shortWrites holds, by thread ID, the writes whose remainder a tracee is executing.
//
// The kernel delivers even an ignored signal to a tracee, so a child's exit ends a blocked write after a part of its
// bytes. Programs without signal handlers, such as `python -u`, then lose the rest. See journal/lock-containment.md.
type shortWrites map[int]*shortWrite

type shortWrite struct {
	// registers are those with which the program's own call has returned.
	registers  unix.PtraceRegs
	hasEntered bool
}

// continueWrite is called at each stop of threadID. If it returns true, the thread must be resumed with PTRACE_SYSCALL
// and no signal, and executes the remainder of a write. Otherwise it has the registers that the program expects.
func (w shortWrites) continueWrite(threadID int, status syscall.WaitStatus) bool {
	if write := w[threadID]; write != nil {
		isSystemCall := status.StopSignal() == systemCallStopSignal
		if isSystemCall && !write.hasEntered {
			write.hasEntered = true
			return true
		}
		delete(w, threadID)
		if status>>16 == unix.PTRACE_EVENT_EXEC {
			return false // Another thread has taken over the ID.
		}
		var result unix.PtraceRegs
		if isSystemCall && unix.PtraceGetRegs(threadID, &result) == nil && int64(result.Rax) > 0 {
			write.registers.Rax += result.Rax
		}
		_ = unix.PtraceSetRegs(threadID, &write.registers) // It may have been killed.
	}
	return status>>16 == 0 && status.StopSignal() != systemCallStopSignal && w.startRemainder(threadID, status.StopSignal())
}

// startRemainder repeats the call of threadID for the bytes that it has not written, if it ignores the signal number.
func (w shortWrites) startRemainder(threadID int, number syscall.Signal) (isStarted bool) {
	if number == syscall.SIGPIPE || number == syscall.SIGXFSZ {
		return false // The write itself raises these, so each remainder would raise another.
	}
	var registers unix.PtraceRegs
	if unix.PtraceGetRegs(threadID, &registers) != nil || registers.Cs != userCodeSegment {
		return false
	}
	// Both calls have the buffer in rsi and its length in rdx.
	isWrite := registers.Orig_rax == unix.SYS_WRITE || registers.Orig_rax == unix.SYS_SENDTO
	if !isWrite || int64(registers.Rax) <= 0 || registers.Rax >= registers.Rdx || !hasNoEffect(threadID, number) {
		return false
	}
	w[threadID] = &shortWrite{registers: registers}
	registers.Rsi, registers.Rdx = registers.Rsi+registers.Rax, registers.Rdx-registers.Rax
	registers.Rax, registers.Rip = registers.Orig_rax, registers.Rip-systemCallInstructionBytes
	_ = unix.PtraceSetRegs(threadID, &registers) // It may have been killed.
	return true
}

// hasNoEffect reports whether the kernel would discard the signal number if threadID had no tracer.
func hasNoEffect(threadID int, number syscall.Signal) bool {
	isIgnoredByDefault := number == syscall.SIGCHLD || number == syscall.SIGWINCH || number == syscall.SIGURG || number == syscall.SIGCONT
	return isIgnored(threadID, number) || isIgnoredByDefault && !isInSignalSet(threadID, "SigCgt", number)
}
