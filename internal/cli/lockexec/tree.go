package lockexec

import (
	"errors"
	"fmt"
	"syscall"
	"time"
)

// killTimeout limits the wait for processes that may not be signalled, or that are blocked in the kernel.
const killTimeout = 5 * time.Second

// recipientSet selects descendants by whether they are in the process group in which the command starts.
type recipientSet int

const (
	allDescendants recipientSet = iota
	outsideGroup
	insideGroup
)

// processTree is the set of this process's descendants that belong to the command.
type processTree struct {
	// group is the process group in which the command starts.
	group int
	// newChildLister returns a function for one traversal. Only Linux has one.
	newChildLister func() func(pid int) []int
	// hasPauses applies addPauses to the traversals for signals other than SIGKILL.
	hasPauses bool
	// unrelatedChildren existed before the tree, as a shell's process substitution does.
	unrelatedChildren []int
	// commandPID becomes 0 when that child is reaped, and commandStatus is then set.
	commandPID    int
	commandStatus syscall.WaitStatus
}

// killAll returns nil once no process of the tree exists. It repeats SIGKILL, because a process can fork, or get a
// new parent, during a traversal.
func (t *processTree) killAll() error {
	for start := time.Now(); !t.reapChildren(); {
		survivors := t.signalAll(syscall.SIGKILL, allDescendants)
		elapsed := time.Since(start)
		if elapsed > killTimeout {
			return fmt.Errorf("processes %v of the command are still running: SIGKILL was not permitted or had no effect within %v",
				survivors, killTimeout)
		}
		time.Sleep(elapsed / 16)
	}
	return nil
}

// reapExited reaps the exited children that selector matches in wait4, and reports whether it matches no others.
func (t *processTree) reapExited(selector int) (isEmpty bool) {
	for {
		var status syscall.WaitStatus
		pid, err := syscall.Wait4(selector, &status, syscall.WNOHANG, nil)
		if pid <= 0 {
			return errors.Is(err, syscall.ECHILD)
		}
		if pid == t.commandPID && !status.Stopped() {
			t.commandPID, t.commandStatus = 0, status
		}
	}
}
