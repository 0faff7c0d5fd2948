package lockexec

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Scope names the processes whose exit Run verifies.
const Scope = "the command and its descendants"

// getExecutablePath returns a path that names the running program even after an upgrade has replaced its file.
func getExecutablePath() (string, error) { return "/proc/self/exe", nil }

// setProcessName ignores errors, because the name only replaces "exe" in process lists.
func setProcessName(name string) { _ = os.WriteFile("/proc/self/comm", []byte(name), 0) }

// errUnsupportedPlatform is nil, because Linux has every Containment.
var errUnsupportedPlatform error

// waitAllOption makes wait4 report traced threads too.
const waitAllOption = syscall.WALL

// hasSeparateGroup is false: the command inherits the caller's process group, so that a shell and its terminal see one job.
const hasSeparateGroup = false

func prepareCommandStart() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
}

// clearDeathSignal undoes prepareCommandStart for the calling thread. The call fails only for a wrong signal.
func clearDeathSignal() { _ = unix.Prctl(unix.PR_SET_PDEATHSIG, 0, 0, 0, 0) }

// newProcessTree makes this process a subreaper, so that no future descendant can leave the tree.
func newProcessTree(group int) (*processTree, error) {
	self, err := os.Readlink("/proc/self")
	if err != nil || self != strconv.Itoa(os.Getpid()) {
		return nil, fmt.Errorf("/proc/self is %q, expected %d: mount /proc for this PID namespace", self, os.Getpid())
	}
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return nil, fmt.Errorf("prctl(PR_SET_CHILD_SUBREAPER): %w", err)
	}
	return &processTree{group: group, newChildLister: newChildLister, unrelatedChildren: newChildLister()(os.Getpid())}, nil
}

// reapChildren reaps the exited processes of the tree, and reports whether none is left.
func (t *processTree) reapChildren() (isEmpty bool) {
	if len(t.unrelatedChildren) == 0 {
		return t.reapExited(-1)
	}
	roots := t.listRoots(t.newChildLister())
	for _, pid := range roots {
		t.reapExited(pid)
	}
	return len(roots) == 0
}

func (t *processTree) listRoots(listChildren func(pid int) []int) []int {
	return slices.DeleteFunc(listChildren(os.Getpid()), func(pid int) bool { return slices.Contains(t.unrelatedChildren, pid) })
}

// signalAll sends number to recipients, and returns the PIDs of the tree.
// Parents come first, so that a killed script cannot react to the death of its child.
func (t *processTree) signalAll(number syscall.Signal, recipients recipientSet) []int {
	listChildren := t.newChildLister()
	if t.hasPauses && number != syscall.SIGKILL {
		listChildren = addPauses(listChildren)
	}
	pids, ancestry := t.listRoots(listChildren), ancestryCache{}
	for index, signalledCount := 0, 0; index < len(pids); index++ {
		// Listing the children of many threads is slow, so SIGKILL precedes it, and killAll finds those that it misses.
		// Any other signal follows it, because it is sent once, and the children of an exited process move.
		if number == syscall.SIGKILL {
			t.signalEach(pids[signalledCount:], number, recipients, ancestry)
			signalledCount = len(pids)
		}
		children := listChildren(pids[index])
		if number != syscall.SIGKILL {
			// A nested lock forwards the signal itself, unless it ignores it.
			children = slices.DeleteFunc(children, func(child int) bool { return isSubprocess(child) && !isIgnored(pids[index], number) })
			t.signalEach(pids[index:index+1], number, recipients, ancestry)
		}
		pids = append(pids, children...)
	}
	return pids
}

// isIgnored reports whether pid ignores number.
func isIgnored(pid int, number syscall.Signal) bool { return isInSignalSet(pid, "SigIgn", number) }

// isInSignalSet reports whether the field name of the status file of pid has number.
func isInSignalSet(pid int, name string, number syscall.Signal) bool {
	var mask uint64
	_, _ = fmt.Sscanf(readStatusField(pid, name), "%x", &mask) // A missing field is an empty set.
	return number > 0 && mask>>(number-1)&1 != 0
}

// readStatusField returns the text after the colon in the line name of the status file of pid, or "" if pid has exited.
func readStatusField(pid int, name string) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, remainder, _ := strings.Cut(string(status), "\n"+name+":")
	field, _, _ := strings.Cut(remainder, "\n")
	return field
}

// isSubprocess reports whether pid runs RunSubprocess.
func isSubprocess(pid int) bool {
	name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid)) // It may have exited.
	return string(name) == supervisorRole+"\n" || string(name) == monitorRole+"\n"
}

func (t *processTree) signalEach(pids []int, number syscall.Signal, recipients recipientSet, ancestry ancestryCache) {
	for _, pid := range pids {
		if group, _ := syscall.Getpgid(pid); recipients == allDescendants || (group == t.group) == (recipients == insideGroup) {
			// The pidfd of process precedes the check, so a later reuse of pid cannot redirect the signal.
			process, _ := os.FindProcess(pid) // It never fails on Unix.
			if ancestry.isDescendant(pid) {
				_ = process.Signal(number) // killAll verifies the effect.
			}
			_ = process.Release() // It never fails on Unix.
		}
	}
}

// newChildLister returns a function for one traversal of the tree.
func newChildLister() func(pid int) []int {
	if _, err := os.Stat("/proc/thread-self/children"); err == nil {
		return readChildren
	}
	return scanChildren()
}

// listThreads returns the thread IDs of pid, oldest first, or none if it has exited.
func listThreads(pid int) (threadIDs []int) {
	directory, err := os.Open(fmt.Sprintf("/proc/%d/task", pid))
	if err != nil {
		return nil
	}
	defer directory.Close()
	names, _ := directory.Readdirnames(-1)
	for _, name := range names {
		if threadID, err := strconv.Atoi(name); err == nil {
			threadIDs = append(threadIDs, threadID)
		}
	}
	return threadIDs
}

func signalThread(pid, threadID int, number syscall.Signal) error {
	return unix.Tgkill(pid, threadID, number)
}

// readChildren returns the children of pid, or none if it has exited.
func readChildren(pid int) (children []int) {
	for _, threadID := range listThreads(pid) {
		content, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, threadID))
		for field := range strings.FieldsSeq(string(content)) {
			if child, err := strconv.Atoi(field); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
}

// scanChildren reads the parent of every process, for kernels without CONFIG_PROC_CHILDREN.
func scanChildren() func(pid int) []int {
	children := map[int][]int{}
	processes, _ := procfs.AllProcs() // newProcessTree has checked /proc.
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			children[stat.PPID] = append(children[stat.PPID], process.PID)
		}
	}
	return func(pid int) []int { return children[pid] }
}
