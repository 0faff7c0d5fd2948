package daemon

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// The default quotas leave space for the log, snapshots in progress, and copies taken over from a failed node.
const (
	memoryQuotaPercent = 60
	diskQuotaPercent   = 60
)

// getDefaultMemoryQuota returns a part of the machine's or the container's memory, or 0 if neither is known.
func getDefaultMemoryQuota() int64 {
	capacity := readInteger("/proc/meminfo", "MemTotal:") << 10
	if limit := readInteger("/sys/fs/cgroup/memory.max", ""); limit > 0 && limit < capacity {
		capacity = limit
	}
	return capacity / 100 * memoryQuotaPercent
}

// readInteger returns the number that follows label in the file at path, or 0 if there is none.
func readInteger(path, label string) int64 {
	content, _ := os.ReadFile(path) // A missing file means that the system has no such limit.
	_, rest, _ := strings.Cut(string(content), label)
	for field := range strings.FieldsSeq(rest) {
		value, _ := strconv.ParseInt(field, 10, 64) // "max" means no limit.
		return value
	}
	return 0
}

// getDefaultDiskQuota returns a part of the size of the file system at path, or 0 if it is not known.
func getDefaultDiskQuota(path string) int64 {
	var status unix.Statfs_t
	if unix.Statfs(path, &status) != nil {
		return 0
	}
	return int64(status.Blocks*uint64(status.Bsize)) / 100 * diskQuotaPercent
}
