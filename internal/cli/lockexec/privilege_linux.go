package lockexec

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// describeLostPrivilege returns a warning if the kernel has ignored the setuid or setgid bit of the program of pid, as
// it does with no_new_privs, or under a tracer without CAP_SYS_PTRACE.
func describeLostPrivilege(pid int) string {
	link := fmt.Sprintf("/proc/%d/exe", pid)
	// The exec has cached the attributes. Asking a stalled FUSE or NFS server would block every new process and thread.
	var file unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, link, unix.AT_STATX_DONT_SYNC, unix.STATX_MODE|unix.STATX_UID|unix.STATX_GID, &file)
	if err != nil || file.Mode&(unix.S_ISUID|unix.S_ISGID) == 0 {
		return ""
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	const effectiveIndex = 1
	status, err := process.NewStatus()
	hasLostUser := file.Mode&unix.S_ISUID != 0 && status.UIDs[effectiveIndex] != uint64(file.Uid)
	hasLostGroup := file.Mode&unix.S_ISGID != 0 && status.GIDs[effectiveIndex] != uint64(file.Gid)
	if err != nil || !hasLostUser && !hasLostGroup {
		return ""
	}
	path, _ := os.Readlink(link) // It may have been killed.
	return fmt.Sprintf("%q runs without its setuid or setgid privilege; if it needs that, "+
		"run lock as root with all capabilities (sudo epochkv lock), or use --containment none", path)
}
