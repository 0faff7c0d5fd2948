package zonenet

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const threadNamespacePath = "/proc/thread-self/ns/net"

// Isolate makes command start in a new network namespace, as the root of a new user namespace.
func Isolate(command *exec.Cmd) error {
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	return nil
}

// openSite returns the namespace of site, which is new for a zone, and a new TUN device in it.
func openSite(site Site) (namespace, tunnel *os.File, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	original, err := os.Open(threadNamespacePath)
	if err != nil {
		return nil, nil, err
	}
	defer original.Close()
	settings := map[string]string{
		// A packet can arrive through one device while the route to its sender changes to the other.
		"conf/all/rp_filter": "0", "conf/default/rp_filter": "0",
	}
	if site == Clients {
		settings["ip_local_port_range"] = "1024 65535" // All clients share one address.
	} else {
		if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
			return nil, nil, err
		}
		defer func() { err = errors.Join(err, unix.Setns(int(original.Fd()), unix.CLONE_NEWNET)) }()
		settings["tcp_orphan_retries"] = "1" // The sockets of a zone that lost power must be gone when it returns.
	}
	for name, value := range settings {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return nil, nil, err
		}
	}
	if namespace, err = os.Open(threadNamespacePath); err != nil {
		return nil, nil, err
	}
	tunnel, err = openTunnel()
	return namespace, tunnel, err
}

func openTunnel() (*os.File, error) {
	const path = "/dev/net/tun"
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	// The file stays out of the Go runtime's poller, because it is still blocking.
	tunnel := os.NewFile(uintptr(descriptor), path)
	request, _ := unix.NewIfreq(tunnelName) // It fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	return tunnel, errors.Join(
		unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request),
		unix.IoctlSetInt(descriptor, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4),
		unix.SetNonblock(descriptor, true),
	)
}

// pinThread confines the calling goroutine to core. Its thread ends with it.
func pinThread(core int) {
	runtime.LockOSThread()
	var cores unix.CPUSet
	cores.Set(core)
	_ = unix.SchedSetaffinity(0, &cores) // A relay that shares a core shows as late packets.
}

// sleepThread is more precise than time.Sleep, which can take a millisecond.
func sleepThread(duration time.Duration) {
	_ = unix.Nanosleep(new(unix.NsecToTimespec(duration.Nanoseconds())), nil) // A signal only shortens it.
}
