package lockexec

import (
	"os"
	"os/signal"
	"slices"
	"sync"
	"syscall"
)

// ReapOrphans reaps all children except ownChildren until stop is called, if this process is PID 1.
// That process adopts the orphans of the whole container, such as those of its health checks.
func ReapOrphans(ownChildren ...int) (stop func()) {
	if os.Getpid() != 1 {
		return func() {}
	}
	childExits := make(chan os.Signal, 1)
	signal.Notify(childExits, syscall.SIGCHLD)
	var running sync.WaitGroup
	running.Go(func() {
		for isOpen := true; isOpen; _, isOpen = <-childExits {
			for _, pid := range newChildLister()(1) {
				if !slices.Contains(ownChildren, pid) {
					_, _ = syscall.Wait4(pid, nil, syscall.WNOHANG, nil) // It may still be running.
				}
			}
		}
	})
	return func() {
		signal.Stop(childExits)
		close(childExits)
		running.Wait()
	}
}
