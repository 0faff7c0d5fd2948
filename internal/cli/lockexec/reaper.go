package lockexec

import (
	"os"
	"os/signal"
	"runtime"
	"syscall"
)

// reaper reaps the supervisor's children, and resumes its tracees, until the command exits or stop is called.
// It has a thread of its own, which exits then. So the kernel kills all tracees, and the supervisor can still reap them.
type reaper struct {
	stopRequested chan struct{}
	// done is closed when the reaper has ended. commandStatus is then nil unless it has reaped the command.
	done          chan struct{}
	commandStatus *syscall.WaitStatus
	// firstWarning receives at most one text for the user.
	firstWarning chan string
}

// startReaper returns once commandPID is traced, if shouldTrace is set.
func startReaper(commandPID int, shouldTrace bool) (*reaper, error) {
	r := &reaper{stopRequested: make(chan struct{}), done: make(chan struct{}), firstWarning: make(chan string, 1)}
	traceResult := make(chan error)
	go func() {
		runtime.LockOSThread() // It is never unlocked.
		defer close(r.done)
		var err error
		if shouldTrace {
			err = traceProcess(commandPID)
		}
		if traceResult <- err; err == nil {
			r.handleEvents(commandPID)
		}
	}()
	return r, <-traceResult
}

func (r *reaper) handleEvents(commandPID int) {
	childEvents := make(chan os.Signal, 1)
	signal.Notify(childEvents, syscall.SIGCHLD) // signal.Stop would delay the thread's exit.
	warnings, writes := r.firstWarning, shortWrites{}
	for {
		select {
		case <-r.stopRequested:
			return
		default:
		}
		var status syscall.WaitStatus
		switch pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG|waitAllOption, nil); {
		case pid <= 0:
			select {
			case <-childEvents:
			case <-r.stopRequested:
			}
		case status.Stopped():
			if warning := resumeTracee(pid, status, writes); warning != "" && warnings != nil {
				warnings <- warning
				warnings = nil
			}
		case pid == commandPID:
			r.commandStatus = &status
			return
		default:
			delete(writes, pid) // The ID can be reused.
		}
	}
}

func (r *reaper) stop() {
	close(r.stopRequested)
	<-r.done
}
