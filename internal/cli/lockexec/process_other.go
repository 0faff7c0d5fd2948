//go:build !linux

package lockexec

import (
	"os"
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

// maintainDeathSignals does nothing, because only Linux can select the signal of a socket.
func maintainDeathSignals(processTree) {}

// chooseGroup puts the command in newGroup.
func chooseGroup(newGroup int) int { return newGroup }

// prepareCommandStart makes the command ignore Ctrl-Z. The shell waits for the caller, which is outside group and
// keeps running, so it would never take back the terminal from a stopped command.
func prepareCommandStart(group int) *syscall.SysProcAttr {
	signal.Ignore(syscall.SIGTSTP)
	return &syscall.SysProcAttr{Setpgid: true, Pgid: group}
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
func (t *processTree) signalAll(number syscall.Signal, _ bool) []int {
	targets := []int{-t.group}
	if group, _ := syscall.Getpgid(t.commandPID); t.commandPID != 0 && group != t.group {
		targets = append(targets, t.commandPID)
	}
	for _, target := range targets {
		_ = syscall.Kill(target, number) // killAll verifies the effect.
	}
	return targets
}
