package conformance

import (
	"encoding/json"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	repositoryRoot = "../../.."
	// replyGracePeriod is the time by which a reply may follow its command's timeout. It includes the adapter's start.
	replyGracePeriod = 10 * time.Second
)

// adapter is the process that holds the clients under test. It is safe for concurrent use.
type adapter struct {
	run       *run
	processID int

	// inputMutex is separate, because a write to stdin can block until stdout has been read.
	inputMutex sync.Mutex
	input      *json.Encoder

	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]chan reply
	events  map[string][]reply
}

func (r *run) startAdapter(commandLine string) *adapter {
	process := exec.Command("sh", "-c", commandLine)
	process.Dir, process.Stderr, process.SysProcAttr = repositoryRoot, r.t.Output(), &syscall.SysProcAttr{Setpgid: true}
	stdin, err := process.StdinPipe()
	r.requireNoError(err)
	stdout, err := process.StdoutPipe()
	r.requireNoError(err)
	r.requireNoError(process.Start())
	a := &adapter{
		run: r, processID: process.Process.Pid, input: json.NewEncoder(stdin),
		pending: map[uint64]chan reply{}, events: map[string][]reply{},
	}
	r.tasks.Go(func() { a.readOutput(json.NewDecoder(stdout)) })
	r.tasks.Go(func() {
		<-r.ctx.Done()
		_ = a.sendSignal(syscall.SIGKILL) // It fails if the adapter has exited, which readOutput has reported.
		_ = process.Wait()
	})
	return a
}

// sendSignal reaches the shell and all its descendants.
func (a *adapter) sendSignal(signal syscall.Signal) error { return syscall.Kill(-a.processID, signal) }

func (a *adapter) readOutput(output *json.Decoder) {
	for {
		var line reply
		err := output.Decode(&line)
		a.run.require(err == nil, "reading the adapter's stdout: %v", err)
		a.run.require(a.deliverLine(line), "the adapter's line %+v is no event, and answers no pending command", line)
	}
}

func (a *adapter) deliverLine(line reply) (isExpected bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if line.Event != "" {
		a.events[line.Handle] = append(a.events[line.Handle], line)
		return true
	}
	receiver, isPending := a.pending[line.ID]
	if isPending {
		delete(a.pending, line.ID)
		receiver <- line
	}
	return isPending
}

// sendCommand returns the channel of the reply.
func (a *adapter) sendCommand(c command) <-chan reply {
	receiver := make(chan reply, 1)
	a.mutex.Lock()
	a.lastID++
	c.ID, a.pending[a.lastID] = a.lastID, receiver
	a.mutex.Unlock()
	a.inputMutex.Lock()
	defer a.inputMutex.Unlock()
	a.run.requireNoError(a.input.Encode(c))
	return receiver
}

// listEvents returns the events of handle whose Event is name.
func (a *adapter) listEvents(handle, name string) []reply {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(a.events[handle]), func(event reply) bool { return event.Event != name })
}
