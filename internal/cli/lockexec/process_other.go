//go:build !linux

package lockexec

import (
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"
)

// Scope names the processes whose exit Run verifies. Without a subreaper, only a process group includes orphans.
const Scope = "the command and its process group"

func getExecutablePath() (string, error) { return os.Executable() }

func setProcessName(string) {}

// resumePeriodically does nothing, because only Linux has timers that can send SIGCONT.
func resumePeriodically(time.Duration) error { return nil }

var errUnsupportedPlatform = errors.New("only Linux has a mechanism for that")

func startSubprocess(process *exec.Cmd) error { return process.Start() }

func unblockSuspendSignal() {}

func installStartFilter() (listener int, _ error) { return noListener, errUnsupportedPlatform }

func registerWithEnclosingLock() (nestedID uint64) { return 0 }

func markNestedProcess(int, uint64) error { return nil }

func requestNestedKill(uint64) {}

type exitGuard struct{}

func startExitGuard(int, int, bool, *warningQueue) (*exitGuard, error) {
	return nil, errUnsupportedPlatform
}

func (*exitGuard) killAll() {}

func (*exitGuard) close() {}

func killNamespace() {}

func clearDeathSignal() {}

func requestShortTimeSlices() {}

// listThreads returns pid, which signalThread takes for any thread.
func listThreads(pid int) []int { return []int{pid} }

func signalThread(pid, _ int, number syscall.Signal) error { return syscall.Kill(pid, number) }

func wasPipeSignalIgnored() bool { return false }

func traceProcess(int) error { return errUnsupportedPlatform }

func resumeTracee(int, syscall.WaitStatus, shortWrites) (warning string) { return "" }

func requestNamespaces(*syscall.SysProcAttr) (hasUserNamespace bool) { return false }

func enterNamespaces(bool) error { return errUnsupportedPlatform }

// ReapOrphans does nothing, because only Linux runs a container's program as PID 1.
func ReapOrphans(...int) (stop func()) { return func() {} }

const waitAllOption = 0

// hasSeparateGroup is true, because all members of the command's process group are killed.
const hasSeparateGroup = true

// prepareCommandStart makes the command ignore Ctrl-Z. The shell waits for the caller, which is outside its group and
// keeps running, so it would never take back the terminal from a stopped command.
func prepareCommandStart() *syscall.SysProcAttr {
	signal.Ignore(syscall.SIGTSTP)
	return nil
}

func newProcessTree(group int) (*processTree, error) { return &processTree{group: group}, nil }

// reapChildren reaps the exited processes of the group, and reports whether none is left.
func (t *processTree) reapChildren() (isEmpty bool) {
	if t.commandPID != 0 {
		t.reapExited(t.commandPID)
	}
	t.reapExited(-t.group)
	return t.commandPID == 0 && isGroupEmpty(t.group)
}

// signalAll sends number to the group, and to the command if it has left that. It returns the arguments of kill.
func (t *processTree) signalAll(number syscall.Signal, recipients recipientSet) []int {
	if recipients == insideGroup {
		return nil // The caller's group is another one, so outsideGroup has included all.
	}
	targets := []int{-t.group}
	if group, _ := syscall.Getpgid(t.commandPID); t.commandPID != 0 && group != t.group {
		targets = append(targets, t.commandPID)
	}
	for _, target := range targets {
		_ = syscall.Kill(target, number) // killAll verifies the effect.
	}
	return targets
}
