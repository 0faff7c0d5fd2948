package lockexec

import (
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ancestryCache has the start times of verified descendants by PID, for one traversal. A listed process can exit before
// the traversal reaches it, and an unrelated process can reuse its PID.
type ancestryCache map[int]uint64

// isDescendant reports whether pid names a descendant of this process now.
func (c ancestryCache) isDescendant(pid int) bool {
	stat, err := readProcessStat(pid)
	if err != nil {
		// The mount option hidepid can hide a process that exists. It becomes a child if its parent exits during the search.
		return isChild(pid) || unix.Kill(pid, 0) == nil && (c.hasVerifiedParent(pid) || isChild(pid))
	}
	if startTime, isKnown := c[pid]; isKnown && startTime == stat.Starttime {
		return true
	}
	if stat.PPID == os.Getpid() || stat.PPID > 0 && c.isDescendant(stat.PPID) {
		c[pid] = stat.Starttime
		return true
	}
	// If the parent has exited meanwhile, pid has another one.
	current, err := readProcessStat(pid)
	return err == nil && current.PPID != stat.PPID && c.isDescendant(pid)
}

// isChild reports whether pid names a child of this process. WNOWAIT leaves its status pending.
func isChild(pid int) bool {
	return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil) == nil
}

// hasVerifiedParent reports whether a descendant lists pid as its child now. It needs no file of pid.
func (c ancestryCache) hasVerifiedParent(pid int) bool {
	for parents := readChildren(os.Getpid()); len(parents) > 0; parents = parents[1:] {
		children := readChildren(parents[0])
		if slices.Contains(children, pid) && c.isDescendant(parents[0]) {
			return true
		}
		parents = append(parents, children...)
	}
	return false
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
