package lockexec

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strconv"
	"syscall"
)

const (
	// readyText is the starter's first message. Any other text is the reason for which the system denies its mechanism.
	readyText      = "ready"
	maxDenialBytes = 1024
	// noListener replaces the descriptor of a seccomp listener.
	noListener = -1
)

// starterProcess is the supervisor's handle of the process that becomes the command. Until then it waits, so the
// supervisor can leave the job's process group, which a child can only inherit, and contain it before the command runs.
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

// waitUntilReady returns the descriptor of the starter's seccomp listener, or noListener, and io.EOF if the starter has died.
// After it succeeds, an enclosing lock no longer traces a starter with ContainmentTrace.
func (p *starterProcess) waitUntilReady() (listener int, _ error) {
	text, control := make([]byte, maxDenialBytes), make([]byte, syscall.CmsgSpace(4))
	textLength, controlLength, _, _, err := syscall.Recvmsg(int(p.socket.Fd()), text, control, 0)
	switch {
	case err != nil:
		return noListener, os.NewSyscallError("recvmsg", err)
	case textLength == 0:
		return noListener, io.EOF
	case string(text[:textLength]) != readyText:
		return noListener, deniedError(text[:textLength])
	case controlLength == 0:
		return noListener, nil
	}
	messages, err := syscall.ParseSocketControlMessage(control[:controlLength])
	if err != nil {
		return noListener, err
	}
	descriptors, err := syscall.ParseUnixRights(&messages[0])
	if err != nil {
		return noListener, err
	}
	return descriptors[0], nil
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

// runStarter executes the command that it reads from socket. It must run on the main thread, the only one that is traced or filtered.
func runStarter(socket *os.File, mechanism Containment) error {
	CatchSignals() // They are discarded. Run forwards them again once the command exists.
	var rights []byte
	if mechanism == ContainmentSeccomp {
		listener, err := installStartFilter()
		if err != nil {
			_, err = fmt.Fprint(socket, err)
			return err
		}
		rights = syscall.UnixRights(listener)
	}
	var command commandMessage
	if syscall.Sendmsg(int(socket.Fd()), []byte(readyText), rights, nil, 0) != nil || gob.NewDecoder(socket).Decode(&command) != nil {
		return nil //nolint:nilerr // The supervisor has cancelled the start, or has died. Run reports either.
	}
	if command.IgnoresPipeSignal {
		signal.Ignore(syscall.SIGPIPE)
	}
	if command.ClearsDeathSignal {
		clearDeathSignal()
	}
	err := syscall.Exec(command.Path, command.Arguments, os.Environ())
	if errors.Is(err, syscall.ENOEXEC) && isText(command.Path) { // Like a shell, it takes the file for a script without "#!".
		err = syscall.Exec("/bin/sh", append([]string{"sh", "--", command.Path}, command.Arguments[1:]...), os.Environ())
	}
	_, err = fmt.Fprintf(socket, "starting %q: %v", command.Path, err)
	return err
}

// isText reports whether path is readable, and is no binary by the rule of shells: it has no ELF header, and no NUL at
// the start of its first line.
func isText(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	const sampleBytes = 128
	sample, err := io.ReadAll(io.LimitReader(file, sampleBytes))
	firstLine, _, _ := bytes.Cut(sample, []byte("\n"))
	return err == nil && !bytes.HasPrefix(firstLine, []byte("\x7fELF")) && !bytes.Contains(firstLine, []byte{0})
}
