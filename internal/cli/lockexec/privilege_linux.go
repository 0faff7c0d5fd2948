package lockexec

import (
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/prometheus/procfs"
)

// describeLostPrivilege returns a warning if the kernel has ignored the setuid or setgid bit of the program of pid, as
// it does with no_new_privs, or under a tracer without CAP_SYS_PTRACE.
func describeLostPrivilege(pid int) string {
	link := fmt.Sprintf("/proc/%d/exe", pid)
	file, err := os.Stat(link)
	if err != nil || file.Mode()&(fs.ModeSetuid|fs.ModeSetgid) == 0 {
		return ""
	}
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	const effectiveIndex = 1
	owner := file.Sys().(*syscall.Stat_t)
	status, err := process.NewStatus()
	hasLostUser := file.Mode()&fs.ModeSetuid != 0 && status.UIDs[effectiveIndex] != uint64(owner.Uid)
	hasLostGroup := file.Mode()&fs.ModeSetgid != 0 && status.GIDs[effectiveIndex] != uint64(owner.Gid)
	if err != nil || !hasLostUser && !hasLostGroup {
		return ""
	}
	path, _ := os.Readlink(link) // It may have been killed.
	return fmt.Sprintf("%q runs without its setuid or setgid privilege; if it needs that, "+
		"run lock as root with all capabilities (sudo epochkv lock), or use --containment none", path)
}
