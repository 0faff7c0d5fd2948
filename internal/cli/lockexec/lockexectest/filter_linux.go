package lockexectest

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// CanFilter reports whether this machine permits a seccomp listener, and lock has a filter for its architecture.
func CanFilter() bool {
	// The kernel checks the flags before it reads the filter from address 0. It has had TSYNC_ESRCH since 5.7.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	_, _, errorNumber := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, 0)
	return errorNumber == unix.EFAULT && (runtime.GOARCH == "amd64" || runtime.GOARCH == "arm64")
}
