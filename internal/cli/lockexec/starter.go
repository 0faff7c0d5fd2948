package lockexec

import (
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"strconv"
	"syscall"
)

// starterProcess is the supervisor's handle of the process that becomes the command. Until then it waits, so the
// supervisor can leave the job's process group, which a child can only inherit, and trace it before the command runs.
type starterProcess struct {
	pid    int
	socket *os.File
}

// startStarter starts a child in this process's group, with its environment and its files.
func startStarter(mechanism Containment) (*starterProcess, error) {
	path, err := getExecutablePath()
	if err != nil {
		return nil, err
	}
	socket, childDescriptor, err := newSocketPair()
	if err != nil {
		return nil, err
	}
	defer syscall.Close(childDescriptor)
	pid, err := syscall.ForkExec(path, append(getSubprocessArguments(starterRole, mechanism), strconv.Itoa(childDescriptor)),
		&syscall.ProcAttr{Env: os.Environ(), Files: []uintptr{0, 1, 2}, Sys: prepareCommandStart()})
	if err != nil {
		socket.Close()
		return nil, fmt.Errorf("starting %s: %w", starterRole, err)
	}
	return &starterProcess{pid, socket}, nil
}

// waitUntilReady returns false if the starter has died. Otherwise an enclosing lock no longer traces it.
func (p *starterProcess) waitUntilReady() bool {
	_, err := p.socket.Read([]byte{0})
	return err == nil
}

// execute replaces the starter with command. The result delivers the reason for a failure, or "".
func (p *starterProcess) execute(command commandMessage) <-chan string {
	result := make(chan string, 1)
	go func() {
		defer p.socket.Close()
		// Both calls fail only if the starter has died, which its wait status shows.
		_ = gob.NewEncoder(p.socket).Encode(command)
		failure, _ := io.ReadAll(p.socket)
		result <- string(failure)
	}()
	return result
}

// runStarter executes the command that it reads from socket. It must run on the main thread, the only one that is traced.
func runStarter(socket io.ReadWriter) error {
	CatchSignals() // They are discarded. Run forwards them again once the command exists.
	var command commandMessage
	if _, err := socket.Write([]byte{0}); err != nil || gob.NewDecoder(socket).Decode(&command) != nil {
		return nil //nolint:nilerr // The supervisor has cancelled the start, or has died. Run reports either.
	}
	err := syscall.Exec(command.Path, command.Arguments, os.Environ())
	_, err = fmt.Fprintf(socket, "starting %q: %v", command.Path, err)
	return err
}
