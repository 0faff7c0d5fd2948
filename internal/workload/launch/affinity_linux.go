package launch

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// startOnOwnCores starts command on part index of count of this process's cores, or on all if they are fewer than count.
// The kernel would otherwise leave two busy threads on one core for milliseconds, while another core is idle.
func startOnOwnCores(command *exec.Cmd, index, count int) error {
	result := make(chan error)
	go func() {
		// The child inherits this thread's affinity. The thread stays locked, and so ends with the goroutine.
		runtime.LockOSThread()
		var allowed unix.CPUSet
		if unix.SchedGetaffinity(0, &allowed) == nil && allowed.Count() >= count {
			part := selectCores(&allowed, index, count)
			_ = unix.SchedSetaffinity(0, &part) // The child also works without it.
		}
		result <- command.Start()
	}()
	return <-result
}

// selectCores returns part index of count consecutive, disjoint parts of allowed.
func selectCores(allowed *unix.CPUSet, index, count int) (part unix.CPUSet) {
	coreCount := allowed.Count()
	for core, rank := 0, 0; rank < coreCount; core++ {
		if !allowed.IsSet(core) {
			continue
		}
		if rank*count/coreCount == index {
			part.Set(core)
		}
		rank++
	}
	return part
}
