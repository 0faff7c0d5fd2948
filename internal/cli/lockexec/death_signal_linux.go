package lockexec

import (
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// scanInterval is the shortest time between two searches for new descendants.
	scanInterval = 100 * time.Millisecond
	// scanPauseFactor keeps the searches of a large tree to a fiftieth of a core.
	scanPauseFactor = 50
	// maxDeathSignalCount bounds the kernel's memory for sockets.
	maxDeathSignalCount = 1024
	// reservedDescriptorCount descriptors stay free for the traversals.
	reservedDescriptorCount = 64
)

// deathSignal is a socket pair that makes the kernel send SIGKILL to a target when this process exits, however it does.
// The exit closes one socket first, and the other then signals its owner. So the pair is never closed earlier.
type deathSignal [2]int

func newDeathSignal() (deathSignal, error) {
	sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return deathSignal{}, err
	}
	created := deathSignal(sockets)
	if err := errors.Join(created.setOption(unix.F_SETSIG, int(syscall.SIGKILL)), created.setOption(unix.F_SETFL, unix.O_ASYNC)); err != nil {
		return deathSignal{}, errors.Join(err, syscall.Close(sockets[0]), syscall.Close(sockets[1])) // It has no target yet.
	}
	return created, nil
}

func (d deathSignal) setOption(command, argument int) error {
	_, firstErr := unix.FcntlInt(uintptr(d[0]), command, argument)
	_, secondErr := unix.FcntlInt(uintptr(d[1]), command, argument)
	return errors.Join(firstErr, secondErr)
}

// maintainDeathSignals gives each descendant that it finds a deathSignal, and never returns.
// The kernel refers to the process and not to its number, so a reused PID gets no signal.
func maintainDeathSignals(tree processTree) {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // A limit of 0 disables the signals.
	maxCount := (int(min(limit.Cur, 2*maxDeathSignalCount+reservedDescriptorCount)) - reservedDescriptorCount) / 2
	var signals []deathSignal
	for pause := scanInterval; ; {
		time.Sleep(pause)
		startedAt := time.Now()
		pids := tree.signalAll(0, false)
		for len(signals) < min(len(pids), maxCount) {
			added, err := newDeathSignal()
			if err != nil {
				break
			}
			signals = append(signals, added)
		}
		for index, pid := range pids[:min(len(pids), len(signals))] {
			_ = signals[index].setOption(unix.F_SETOWN, pid) // The process may have exited.
		}
		pause = max(scanInterval, scanPauseFactor*time.Since(startedAt))
	}
}
