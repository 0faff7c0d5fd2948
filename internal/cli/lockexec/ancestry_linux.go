package lockexec

import (
	"os"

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
		// The mount option hidepid can hide a child. WNOWAIT leaves its status pending.
		return unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOHANG|unix.WNOWAIT|unix.WALL, nil) == nil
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

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}
