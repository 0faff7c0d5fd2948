package lockexec

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The supervisor competes with each busy descendant for the CPU. After it has run for some time, the scheduler makes it
// wait for that time multiplied by their number per core, which must not happen just before the deadline.

// timeSlice is the shortest that Linux grants.
const timeSlice = 100 * time.Microsecond

// requestShortTimeSlices lets this process's threads run sooner after they wake, without a larger share of the CPU.
// It needs no privilege. Kernels before 6.12 ignore it. Children inherit it, so the starter must exist already.
func requestShortTimeSlices() {
	for _, threadID := range listThreads(os.Getpid()) {
		if attributes, err := unix.SchedGetAttr(threadID, 0); err == nil && attributes.Policy != unix.SCHED_DEADLINE {
			attributes.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(threadID, attributes, 0) // waitForCommand measures the delay that remains.
		}
	}
}

// addPauses makes a traversal give up the CPU after each timeSlice. The kernel would let it run until the next timer tick.
func addPauses(listChildren func(pid int) []int) func(pid int) []int {
	resumedAt := time.Now()
	return func(pid int) []int {
		if time.Since(resumedAt) > 2*timeSlice {
			_ = unix.Nanosleep(&unix.Timespec{Nsec: 1}, nil) // A signal only shortens the pause.
			resumedAt = time.Now()
		}
		return listChildren(pid)
	}
}
