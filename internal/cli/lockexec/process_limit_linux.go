package lockexec

import (
	"fmt"
	"os"
	"path"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// maxPIDCount is the kernel's PID_MAX_LIMIT.
const maxPIDCount = 1 << 22

// readProcessLimit returns the lowest limit on the number of this process's descendants.
func readProcessLimit() uint64 {
	var userLimit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NPROC, &userLimit) // It fails only for a wrong resource.
	lowest := min(userLimit.Cur, maxPIDCount)
	for _, limitPath := range append(listCgroupLimitPaths(), "/proc/sys/kernel/pid_max", "/proc/sys/kernel/threads-max") {
		content, _ := os.ReadFile(limitPath) // A missing file, like "max", sets no limit.
		var limit uint64
		if _, err := fmt.Sscan(string(content), &limit); err == nil {
			lowest = min(lowest, limit)
		}
	}
	return lowest
}

// listCgroupLimitPaths returns the files pids.max of this process's cgroup and its ancestors, at the usual mount points.
func listCgroupLimitPaths() (limitPaths []string) {
	self, _ := procfs.Self()
	cgroups, _ := self.Cgroups() // A kernel without cgroups has no such limit.
	for _, cgroup := range cgroups {
		mountPoint := "/sys/fs/cgroup"
		if slices.Contains(cgroup.Controllers, "pids") {
			mountPoint += "/pids"
		} else if cgroup.HierarchyID != 0 {
			continue
		}
		for directory := path.Join("/", cgroup.Path); ; directory = path.Dir(directory) {
			limitPaths = append(limitPaths, path.Join(mountPoint, directory, "pids.max"))
			if directory == "/" {
				break
			}
		}
	}
	return limitPaths
}
