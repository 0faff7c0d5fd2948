package lockexec

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A process has at most one seccomp listener, so the outermost supervisor also guards the commands of nested locks, and
// kills them when their own supervisor exits. It recognizes their processes, orphans included, by an ID in the soft
// RLIMIT_LOCKS, which children inherit and Linux does not enforce.

const (
	// registrationLength, as the length in a call of set_robust_list, asks for an ID. The kernel would reject it.
	registrationLength = 0x656b766c
	// killRequestLength, as that length, asks for the kill of the processes whose ID is the first argument.
	killRequestLength = registrationLength + 1
	// firstNestedID exceeds any real limit.
	firstNestedID uint64 = 1 << 40
)

// nestedLock is the outermost supervisor's record of another one.
type nestedLock struct {
	descendants *killSwitch
	// pidBlock has the pidfd of that supervisor.
	pidBlock descriptorBlock
}

// registerWithEnclosingLock returns 0 unless an enclosing lock has the listener. The main thread must call it.
func registerWithEnclosingLock() (nestedID uint64) {
	result, _, errorNumber := unix.Syscall(unix.SYS_SET_ROBUST_LIST, 0, registrationLength, 0)
	if errorNumber != 0 {
		return 0
	}
	return uint64(result)
}

// requestNestedKill makes the outermost supervisor kill the processes of nestedID, unless that is 0. It knows those that
// this process's scans have not found yet.
func requestNestedKill(nestedID uint64) {
	if nestedID != 0 {
		_, _, _ = unix.Syscall(unix.SYS_SET_ROBUST_LIST, uintptr(nestedID), killRequestLength, 0) // The kernel rejects it afterward.
	}
}

func (c systemCallData) isNestedRequest(length uint64) bool {
	return c.number == unix.SYS_SET_ROBUST_LIST && c.arguments[1] == length
}

// markNestedProcess gives nestedID to pid and its future descendants, unless it is 0.
func markNestedProcess(pid int, nestedID uint64) error {
	if nestedID == 0 {
		return nil
	}
	return os.NewSyscallError("prlimit", unix.Prlimit(pid, unix.RLIMIT_LOCKS, &unix.Rlimit{Cur: nestedID, Max: unix.RLIM_INFINITY}, nil))
}

// readNestedID returns the soft RLIMIT_LOCKS of pid, or 0 if that is unlimited. prlimit would fail for another user's process.
func readNestedID(pid int) (nestedID uint64) {
	limits, _ := os.ReadFile(fmt.Sprintf("/proc/%d/limits", pid)) // It may have exited.
	_, values, _ := strings.Cut(string(limits), "\nMax file locks")
	_, _ = fmt.Sscan(values, &nestedID) // It fails for "unlimited".
	return nestedID
}

// addNestedLock returns the ID of a new nested lock, which ends with the process supervisorPID.
func (g *exitGuard) addNestedLock(supervisorPID int) (id uint64, err error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.nestedCount == 0 {
		if err := resumePeriodically(maxResumePeriod); err != nil {
			return 0, err
		}
	}
	var nested nestedLock
	if nested.pidBlock, err = g.tables.reserveBlock(1); err != nil {
		return 0, err
	}
	id = firstNestedID + g.nestedCount
	g.nestedCount++
	nested.pidBlock.table.run(func() { err = g.watchExit(supervisorPID, nested.pidBlock.descriptors[0], id) })
	if err == nil {
		nested.descendants, err = newKillSwitch(g.tables)
	}
	if err != nil {
		nested.pidBlock.close()
		return 0, err
	}
	g.nestedLocks[id] = nested
	return id, nil
}

// watchExit replaces descriptor with a pidfd of pid, for which g.nestedExits reports id once.
func (g *exitGuard) watchExit(pid, descriptor int, id uint64) error {
	pidDescriptor, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	if err := moveDescriptor(pidDescriptor, descriptor); err != nil {
		return err
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT, Fd: int32(id), Pad: int32(id >> 32)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(g.nestedExits, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// endExitedLocks ends the nested locks whose supervisors have exited.
func (g *exitGuard) endExitedLocks() {
	for events := make([]unix.EpollEvent, 1); ; {
		if count, _ := unix.EpollWait(g.nestedExits, events, 0); count <= 0 { // After EINTR, g.nestedExits stays readable.
			return
		}
		g.endNestedLock(uint64(events[0].Pad)<<32 | uint64(uint32(events[0].Fd)))
	}
}

// addToNestedLock guards pid for the innermost nested lock that it runs under, if any. It requires g.mutex.
func (g *exitGuard) addToNestedLock(pid int) error {
	if g.nestedCount == 0 {
		return nil
	}
	id := readNestedID(pid)
	if id < firstNestedID || id >= firstNestedID+g.nestedCount {
		return nil
	}
	if nested, isRunning := g.nestedLocks[id]; isRunning {
		return nested.descendants.addProcess(pid)
	}
	temporary, err := newKillSwitch(g.tables)
	if err != nil {
		return err
	}
	defer temporary.close()
	return temporary.addProcess(pid)
}

// endNestedLock kills the processes of the nested lock id, unless it has ended before.
func (g *exitGuard) endNestedLock(id uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if nested, isRunning := g.nestedLocks[id]; isRunning {
		nested.descendants.close()
		nested.pidBlock.close()
		delete(g.nestedLocks, id)
	}
}
