package lockexec

import (
	"runtime"
	"sync"
)

const (
	// maxRunningThreadCount bounds the threads that run Go code at once.
	maxRunningThreadCount = 2
	// baseThreadCount also covers the threads that block in system calls.
	baseThreadCount = 12
)

// reserveThreads starts the threadCount threads that this process will need. The command's processes count toward the same
// limit, and the runtime aborts if it cannot start a thread. An idle thread never exits.
func reserveThreads(threadCount int) {
	runtime.GOMAXPROCS(maxRunningThreadCount)
	var locked, unlocked sync.WaitGroup
	locked.Add(threadCount)
	for range threadCount {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
}
