package lockexec

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// capabilitySets is the argument of capget and capset. The first element holds the capabilities below 32.
type capabilitySets [2]unix.CapUserData

func newCapabilityHeader() *unix.CapUserHeader {
	return &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
}

func hasAdminCapability() bool {
	var sets capabilitySets
	return unix.Capget(newCapabilityHeader(), &sets[0]) == nil && sets[0].Effective&(1<<unix.CAP_SYS_ADMIN) != 0
}

// requestNamespaces makes attributes start PID 1 of a new PID namespace, which may mount its own /proc.
// Without CAP_SYS_ADMIN, that needs a user namespace, in which the user and the group keep their IDs.
func requestNamespaces(attributes *syscall.SysProcAttr) (hasUserNamespace bool) {
	attributes.Cloneflags = syscall.CLONE_NEWPID | syscall.CLONE_NEWNS
	if hasAdminCapability() {
		return false
	}
	attributes.Cloneflags |= syscall.CLONE_NEWUSER
	attributes.UidMappings = []syscall.SysProcIDMap{{ContainerID: os.Geteuid(), HostID: os.Geteuid(), Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{ContainerID: os.Getegid(), HostID: os.Getegid(), Size: 1}}
	attributes.AmbientCaps = []uintptr{unix.CAP_SYS_ADMIN}
	return true
}

// enterNamespaces mounts the /proc of this PID namespace. All other mounts keep their propagation.
// With hasUserNamespace, the children of the calling thread do not inherit the capability for that.
func enterNamespaces(hasUserNamespace bool) error {
	if err := unix.Mount("", "/proc", "", unix.MS_REC|unix.MS_SLAVE, ""); err != nil {
		return fmt.Errorf("ending the propagation of /proc: %w", err)
	}
	if err := unix.Mount("proc", "/proc", "proc", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mounting /proc: %w", err)
	}
	if !hasUserNamespace {
		return nil
	}
	return os.NewSyscallError("capset", unix.Capset(newCapabilityHeader(), &new(capabilitySets)[0]))
}

// killNamespace kills all other processes of the namespace whose PID 1 this process is, as far as it may signal them.
// Its exit does so only after each of its threads has run.
func killNamespace() {
	if os.Getpid() == 1 {
		_ = syscall.Kill(-1, syscall.SIGKILL) // There may be none.
	}
}
