package lockexec

import (
	"runtime"
	"sync"
)

const (
	// maxRunningThreadCount bounds the threads that run Go code at once.
	maxRunningThreadCount = 2
	// reservedThreadCount also covers the threads that block in system calls.
	reservedThreadCount = 12
)

// reserveThreads starts the threads that this process will need. The command's processes count toward the same
// limit, and the runtime aborts if it cannot start a thread. An idle thread never exits.
func reserveThreads() {
	runtime.GOMAXPROCS(maxRunningThreadCount)
	var locked, unlocked sync.WaitGroup
	locked.Add(reservedThreadCount)
	for range reservedThreadCount {
		unlocked.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			locked.Done()
			locked.Wait()
		})
	}
	unlocked.Wait()
}
