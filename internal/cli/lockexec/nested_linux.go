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
	id uint64
	// pidDescriptor becomes readable when that supervisor exits.
	pidDescriptor int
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

func (g *exitGuard) addNestedLock(supervisorPID int) (nestedLock, error) {
	pidDescriptor, err := unix.PidfdOpen(supervisorPID, 0)
	if err != nil {
		return nestedLock{}, err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.nestedCount == 0 {
		err = resumePeriodically(maxResumePeriod)
	}
	var nested *killSwitch
	if err == nil {
		nested, err = newKillSwitch(g.tables)
	}
	if err != nil {
		unix.Close(pidDescriptor)
		return nestedLock{}, err
	}
	id := firstNestedID + g.nestedCount
	g.nestedSwitches[id] = nested
	g.nestedCount++
	return nestedLock{id, pidDescriptor}, nil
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
	nested, isRunning := g.nestedSwitches[id]
	if !isRunning {
		var err error
		if nested, err = newKillSwitch(g.tables); err != nil {
			return err
		}
		defer nested.close()
	}
	return nested.addProcess(pid)
}

// endNestedLock kills the processes of the nested lock id, unless it has ended before.
func (g *exitGuard) endNestedLock(id uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if nested := g.nestedSwitches[id]; nested != nil {
		nested.close()
		delete(g.nestedSwitches, id)
	}
}
