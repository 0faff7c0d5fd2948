package lockexec

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The start filter is a seccomp filter that reports the calls with which a C library or Go sets up a new process:
// set_robust_list and set_tid_address after a fork or an exec, and arch_prctl(ARCH_SET_FS) after an exec on amd64.
// The call waits until the supervisor has guarded the process. Once the supervisor has exited it fails, and without
// arch_prctl no program starts.
//
// The filter must not report fork or execve: a handled signal would make them fail with EINTR while they wait.

const (
	archPrctlNumberOnAMD64 = 158
	archSetFSOperation     = 0x1002
)

// auditArchitectures holds the values of seccomp_data.arch by GOARCH.
var auditArchitectures = map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}

// systemCallData is the kernel's struct seccomp_data.
type systemCallData struct {
	number       int32
	architecture uint32
	_            uint64
	arguments    [6]uint64
}

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id       uint64
	threadID int32
	_        uint32
	call     systemCallData
}

// notificationResponse is the kernel's struct seccomp_notif_resp.
type notificationResponse struct {
	id           uint64
	value        int64
	negatedErrno int32
	flags        uint32
}

func newStartFilter(architecture uint32) []unix.SockFilter {
	const load, jumpIfEqual, finish = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	var call systemCallData
	archPrctlNumber := ^uint32(0)
	if runtime.GOARCH == "amd64" {
		archPrctlNumber = archPrctlNumberOnAMD64
	}
	// Jt and Jf count the skipped instructions. Each jump leads to one of the last two.
	return []unix.SockFilter{
		{Code: load, K: uint32(unsafe.Offsetof(call.architecture))},
		{Code: jumpIfEqual, K: architecture, Jf: 6},
		{Code: load, K: uint32(unsafe.Offsetof(call.number))},
		{Code: jumpIfEqual, K: unix.SYS_SET_ROBUST_LIST, Jt: 5},
		{Code: jumpIfEqual, K: unix.SYS_SET_TID_ADDRESS, Jt: 4},
		{Code: jumpIfEqual, K: archPrctlNumber, Jf: 2},
		{Code: load, K: uint32(unsafe.Offsetof(call.arguments))},
		{Code: jumpIfEqual, K: archSetFSOperation, Jt: 1},
		{Code: finish, K: unix.SECCOMP_RET_ALLOW},
		{Code: finish, K: unix.SECCOMP_RET_USER_NOTIF},
	}
}

// installStartFilter applies the start filter to the calling thread and all that it creates. listener closes at an exec.
// Except for root with CAP_SYS_ADMIN, it sets no_new_privs, so that no descendant becomes a user that cannot be killed.
func installStartFilter() (listener int, _ error) {
	architecture, isSupported := auditArchitectures[runtime.GOARCH]
	if !isSupported {
		return noListener, fmt.Errorf("no filter for the architecture %s", runtime.GOARCH)
	}
	if os.Geteuid() != 0 || !hasAdminCapability() {
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			return noListener, os.NewSyscallError("prctl(PR_SET_NO_NEW_PRIVS)", err)
		}
	}
	filter := newStartFilter(architecture)
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	// SPEC_ALLOW keeps the kernel from slowing the command with mitigations. TSYNC_ESRCH only makes kernels before 5.7
	// fail, some of which have listeners that cannot continue a call.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	// With WAIT_KILLABLE_RECV, which kernels before 5.19 reject, no handled signal ends a wait that the supervisor has noticed.
	descriptor, _, errorNumber := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		flags|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, uintptr(unsafe.Pointer(&program)))
	if errorNumber == syscall.EINVAL {
		descriptor, _, errorNumber = unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	}
	if errorNumber != 0 {
		return noListener, os.NewSyscallError("seccomp", errorNumber)
	}
	return int(descriptor), nil
}

// serveNotifications answers listener, and watches the supervisors of nested locks, until no process has the filter.
// It never closes listener, so the reported calls fail only after this process's exit.
func (g *exitGuard) serveNotifications(listener int) {
	// This only shortens the wait, on kernels that have it.
	_ = unix.IoctlSetInt(listener, unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	for {
		events := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}, {Fd: int32(g.nestedExits), Events: unix.POLLIN}}
		_, _ = unix.Poll(events, -1) // After EINTR, no event is set.
		if events[1].Revents != 0 {
			g.endExitedLocks()
		}
		if events[0].Revents&unix.POLLHUP != 0 {
			return
		}
		var request notification
		// The listener's calls fail if a signal has ended the wait. The thread then repeats its call, or exits.
		if events[0].Revents&unix.POLLIN == 0 || !callListener(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&request)) {
			continue
		}
		response := notificationResponse{id: request.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		switch {
		case request.call.isNestedRequest(registrationLength):
			if id, err := g.addNestedLock(int(request.threadID)); err == nil {
				response.value, response.flags = int64(id), 0
			}
		case request.call.isNestedRequest(killRequestLength):
			g.endNestedLock(request.call.arguments[0])
		default:
			g.handleStart(int(request.threadID), request.call)
		}
		callListener(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response))
	}
}

// handleStart guards the process of threadID, unless that is only a new thread.
func (g *exitGuard) handleStart(threadID int, call systemCallData) {
	if errors.Is(unix.Tgkill(threadID, threadID, 0), syscall.ESRCH) {
		return
	}
	g.addProcess(threadID)
	if call.number == unix.SYS_SET_TID_ADDRESS {
		g.warnings.add(privilegeWarning, describeLostPrivilege(threadID))
	}
}

func callListener(listener int, request uintptr, argument unsafe.Pointer) (hasSucceeded bool) {
	for {
		_, _, errorNumber := unix.Syscall(unix.SYS_IOCTL, uintptr(listener), request, uintptr(argument))
		if errorNumber != syscall.EINTR {
			return errorNumber == 0
		}
	}
}
