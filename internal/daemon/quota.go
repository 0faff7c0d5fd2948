package daemon

import (
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/internal/node"
)

// The default quotas leave space for the log, snapshots in progress, and copies taken over from a failed node.
const (
	memoryQuotaPercent = 60
	diskQuotaPercent   = node.DiskQuotaPercent
)

// getDefaultMemoryQuota returns a part of the memory that the process may use, or 0 if that is not known.
func getDefaultMemoryQuota() int64 {
	return readMemoryCapacity(os.DirFS("/")) / 100 * memoryQuotaPercent
}

// readMemoryCapacity returns the least of the machine's memory and the limits of the process's cgroup and its ancestors.
// A container usually has its limit at the root of the hierarchy, and a systemd service further down.
func readMemoryCapacity(root fs.FS) int64 {
	capacity := readInteger(root, "proc/meminfo", "MemTotal:") << 10
	memberships, _ := fs.ReadFile(root, "proc/self/cgroup") // A missing file means that the system has no cgroups.
	for line := range strings.Lines(string(memberships)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controllers, group, _ := strings.Cut(rest, ":")
		directory, names := "sys/fs/cgroup", []string{"memory.max", "memory.high"} // Above the latter, a process stalls.
		if controllers == "memory" {
			directory, names = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"} // cgroup v1
		} else if controllers != "" {
			continue
		}
		for element := range strings.SplitSeq(group, "/") {
			directory = path.Join(directory, element)
			for _, name := range names {
				if limit := readInteger(root, path.Join(directory, name), ""); limit > 0 {
					capacity = min(capacity, limit)
				}
			}
		}
	}
	return capacity
}

// readInteger returns the number that follows label in the file name, or 0 if there is none.
func readInteger(root fs.FS, name, label string) int64 {
	content, _ := fs.ReadFile(root, name) // A missing file means that the system has no such limit.
	_, rest, _ := strings.Cut(string(content), label)
	for field := range strings.FieldsSeq(rest) {
		value, _ := strconv.ParseInt(field, 10, 64) // "max" means no limit.
		return value
	}
	return 0
}

// getDefaultDiskQuota returns a part of the size of the file system of directory, or 0 if it is not known.
func getDefaultDiskQuota(directory string) int64 {
	var status unix.Statfs_t
	if unix.Statfs(directory, &status) != nil {
		return 0
	}
	return int64(status.Blocks) * getBlockBytes(&status) / 100 * diskQuotaPercent
}
