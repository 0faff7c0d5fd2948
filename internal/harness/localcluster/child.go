package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"syscall"

	"github.com/epochkv/epochkv/internal/storage/restartmarker"
)

// logTailLineCount is the number of log lines in the error for a process that has failed.
const logTailLineCount = 5

// child is one run of a process.
type child struct {
	handle *os.Process
	// exited is closed once err is set.
	exited chan struct{}
	err    error
}

// startChild runs process with its output appended to its log file. onExit is called before exited is closed.
func startChild(process Process, onExit func(error)) (*child, error) {
	log, err := os.OpenFile(process.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(process.Command[0], process.Command[1:]...)
	command.Env = append(os.Environ(), process.Environment...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, newProcessAttributes()

	result := &child{exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		// The kernel kills the child when the thread that started it exits.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		result.handle = command.Process
		if started <- err; err != nil {
			return
		}
		if err := command.Wait(); err != nil {
			result.err = describeFailure(process, err)
		}
		onExit(result.err)
		close(result.exited)
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("starting %s: %w", process.ID, err)
	}
	return result, nil
}

// describeFailure adds the end of the process's log to err, unless a signal caused it.
func describeFailure(process Process, err error) error {
	log, readErr := os.ReadFile(process.LogFile)
	if exitErr, isExit := errors.AsType[*exec.ExitError](err); readErr != nil || isExit && !exitErr.Exited() {
		return fmt.Errorf("%s: %w", process.ID, err)
	}
	lines := strings.Split(strings.TrimSpace(string(log)), "\n")
	return fmt.Errorf("%s: %w; its log ends with:\n%s", process.ID, err, strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n"))
}

func (c *child) hasExited() bool {
	select {
	case <-c.exited:
		return true
	default:
		return false
	}
}

// Restart starts the process id again, after it has exited.
func (c *Cluster) Restart(id string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	process := c.getProcessLocked(id)
	if previous := c.children[id]; c.isStopped || previous != nil && !previous.hasExited() {
		return fmt.Errorf("cannot start %s: it is running, or the cluster has stopped", id)
	}
	started, err := startChild(*process, func(err error) { c.reportExit(id, err) })
	if err != nil {
		return err
	}
	c.children[id], process.PID = started, started.handle.Pid
	return nil
}

func (c *Cluster) reportExit(id string, err error) {
	c.mutex.Lock()
	isStopped := c.isStopped
	c.mutex.Unlock()
	if !isStopped && c.config.OnExit != nil {
		c.config.OnExit(id, err)
	}
}

func (c *Cluster) getChild(id string) *child {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.children[c.getProcessLocked(id).ID]
}

// Signal sends signal to the process id. It returns os.ErrProcessDone if the process has exited.
func (c *Cluster) Signal(id string, signal syscall.Signal) error {
	return c.getChild(id).handle.Signal(signal)
}

// Kill sends SIGKILL to each of the processes that is running, and then waits for their exits.
func (c *Cluster) Kill(ids ...string) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return c.getChild(id) == nil })
	for _, id := range ids {
		_ = c.Signal(id, syscall.SIGKILL) // It fails only for a process that has exited.
	}
	for _, id := range ids {
		<-c.getChild(id).exited
	}
}

// WaitForExit blocks until the process id has exited. It returns nil for exit status 0.
func (c *Cluster) WaitForExit(ctx context.Context, id string) error {
	running := c.getChild(id)
	select {
	case <-running.exited:
		return running.err
	case <-ctx.Done():
		return fmt.Errorf("waiting for the exit of %s: %w", id, ctx.Err())
	}
}

// DeleteMarker deletes the marker of the exited process id, as a restart of its machine would.
func (c *Cluster) DeleteMarker(id string) error {
	file, err := c.openMarker(c.GetProcess(id))
	if err != nil {
		return err
	}
	file.Delete()
	return file.Close()
}

func (c *Cluster) openMarker(process Process) (*restartmarker.File, error) {
	if process.Role == RoleController {
		return restartmarker.OpenForController(c.markerDirectory, process.ID, process.Address)
	}
	return restartmarker.OpenForNode(c.markerDirectory, process.DataDirectory)
}
