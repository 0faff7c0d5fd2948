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
}

// startReaper returns once commandPID is traced, if shouldTrace is set.
func startReaper(commandPID int, shouldTrace bool, warnings *warningQueue) (*reaper, error) {
	r := &reaper{stopRequested: make(chan struct{}), done: make(chan struct{})}
	traceResult := make(chan error)
	go func() {
		runtime.LockOSThread() // It is never unlocked.
		defer close(r.done)
		var err error
		if shouldTrace {
			err = traceProcess(commandPID)
		}
		if traceResult <- err; err == nil {
			r.handleEvents(commandPID, warnings)
		}
	}()
	return r, <-traceResult
}

func (r *reaper) handleEvents(commandPID int, warnings *warningQueue) {
	childEvents := make(chan os.Signal, 1)
	signal.Notify(childEvents, syscall.SIGCHLD) // signal.Stop would delay the thread's exit.
	writes := shortWrites{}
	// wait4 reports the newest tracees first. Resuming none until it has reported all keeps them from starving the older ones.
	stops := map[int]syscall.WaitStatus{}
	for {
		select {
		case <-r.stopRequested:
			return
		default:
		}
		var status syscall.WaitStatus
		switch pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG|waitAllOption, nil); {
		case pid <= 0 && len(stops) > 0:
			for threadID, status := range stops {
				warnings.add(privilegeWarning, resumeTracee(threadID, status, writes))
			}
			clear(stops)
		case pid <= 0:
			select {
			case <-childEvents:
			case <-r.stopRequested:
			}
		case status.Stopped():
			stops[pid] = status
		case pid == commandPID:
			r.commandStatus = &status
			return
		default:
			delete(writes, pid) // The ID can be reused.
			delete(stops, pid)
		}
	}
}

func (r *reaper) stop() {
	close(r.stopRequested)
	<-r.done
}
