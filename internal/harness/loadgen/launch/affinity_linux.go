package launch

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/internal/transport/eventloop"
)

// startOnOwnCores starts command on part index of count of this process's cores, or on all if they are fewer than count.
// The kernel would otherwise leave two busy threads on one core for milliseconds, while another core is idle.
func startOnOwnCores(command *exec.Cmd, index, count int) error {
	result := make(chan error)
	go func() {
		// The child inherits this thread's affinity. The thread stays locked, and so ends with the goroutine.
		runtime.LockOSThread()
		if cores := eventloop.AppendThreadCores(nil); len(cores) >= count {
			var part unix.CPUSet
			for _, core := range cores[len(cores)*index/count : len(cores)*(index+1)/count] {
				part.Set(core)
			}
			_ = unix.SchedSetaffinity(0, &part) // The child also works without it.
		}
		result <- command.Start()
	}()
	return <-result
}
