package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func getCurrentCore() int {
	var core uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&core)), 0, 0)
	return int(core % maxCoreCount)
}

// AppendThreadCores appends the cores that the calling thread may use, unless they are unknown.
func AppendThreadCores(cores []int) []int {
	var allowed unix.CPUSet
	_ = unix.SchedGetaffinity(0, &allowed)
	for core, end := 0, len(cores)+allowed.Count(); len(cores) < end; core++ {
		if allowed.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

func getThreadID() int { return unix.Gettid() }

// moveThread puts a running or runnable thread on core, unless the kernel rejects that. Its affinity is then allowedCores.
func moveThread(threadID, core int, allowedCores []int) {
	setThreadCores(threadID, core)
	setThreadCores(threadID, allowedCores...)
}

func setThreadCores(threadID int, cores ...int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(threadID, &set)
}

// readThreadCPUTime returns the CPU time of a thread of this process.
func readThreadCPUTime(threadID int) time.Duration {
	const threadSchedulerClock = 6 // CPUCLOCK_PERTHREAD_MASK | CPUCLOCK_SCHED, as in pthread_getcpuclockid
	var now unix.Timespec
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, uintptr(^threadID<<3|threadSchedulerClock), uintptr(unsafe.Pointer(&now)), 0)
	return time.Duration(now.Nano())
}

func yieldCore() { _, _, _ = unix.RawSyscall(unix.SYS_SCHED_YIELD, 0, 0, 0) }
