package lockexec

import (
	"encoding/gob"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/internal/clock"
)

// SubprocessArgument is the first argument with which Run starts this executable.
// The program must pass the remaining arguments to RunSubprocess.
const SubprocessArgument = "lock-subprocess"

// The subprocesses are named after their roles, so that killing the caller by its name does not kill them too.
const (
	supervisorRole = "lock-supervisor"
	monitorRole    = "lock-signals"
	starterRole    = "lock-starter"
)

// Only an init function can keep the main goroutine on the main thread. The starter must execute the command there.
// In the supervisor, the reaper must not get that thread, because the runtime never ends it.
func init() {
	if len(os.Args) > 1 && os.Args[1] == SubprocessArgument {
		runtime.LockOSThread()
	}
}

// RunSubprocess is the main function of the processes that Run starts. The main goroutine must call it.
func RunSubprocess(arguments []string, machine *clock.Machine) error {
	unblockSuspendSignal()
	switch {
	case len(arguments) == 2 && arguments[0] == monitorRole:
		setProcessName(monitorRole)
		return runSignalMonitor()
	case len(arguments) == 3 && (arguments[0] == supervisorRole || arguments[0] == starterRole):
		descriptor, err := strconv.Atoi(arguments[2])
		if err != nil {
			return err
		}
		setProcessName(arguments[0])
		syscall.CloseOnExec(descriptor)
		socket := os.NewFile(uintptr(descriptor), "socket")
		if arguments[0] == starterRole {
			return runStarter(socket, Containment(arguments[1]))
		}
		return runSupervisor(socket, Containment(arguments[1]), machine)
	default:
		return fmt.Errorf("arguments %q: expected a role, a containment and, except for %s, a file descriptor", arguments, monitorRole)
	}
}

// getSubprocessArguments returns the start of a subprocess's command line.
// An enclosing lock, which may be of another release, recognizes a starter by it.
func getSubprocessArguments(role string, mechanism Containment) []string {
	return []string{role, SubprocessArgument, role, string(mechanism)}
}

// newSubprocess returns a command that calls RunSubprocess. With hasSeparateGroup, it joins the process group group,
// or a new one if that is 0.
func newSubprocess(group int, arguments []string) *exec.Cmd {
	path, err := getExecutablePath()
	return &exec.Cmd{
		Path: path, Err: err, Args: arguments,
		SysProcAttr: &syscall.SysProcAttr{Setpgid: hasSeparateGroup, Pgid: group}, WaitDelay: time.Second,
	}
}

// newSocketPair returns this process's end, and a descriptor that the next child inherits under the same number.
// ExtraFiles would replace the user's descriptor 3.
func newSocketPair() (socket *os.File, childDescriptor int, err error) {
	sockets, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, 0, os.NewSyscallError("socketpair", err)
	}
	syscall.CloseOnExec(sockets[0])
	return os.NewFile(uintptr(sockets[0]), "socket"), sockets[1], nil
}

// supervisorProcess is the caller's handle of the supervisor.
type supervisorProcess struct {
	*exec.Cmd
	socket           *os.File
	encoder          *gob.Encoder
	hasUserNamespace bool
}

// startSupervisor starts the supervisor with the environment and the files of command, in the command's process group.
func startSupervisor(command *exec.Cmd, group int, mechanism Containment) (*supervisorProcess, error) {
	socket, childDescriptor, err := newSocketPair()
	if err != nil {
		return nil, err
	}
	defer syscall.Close(childDescriptor)
	process := newSubprocess(group, append(getSubprocessArguments(supervisorRole, mechanism), strconv.Itoa(childDescriptor)))
	process.Env, process.Stdin, process.Stdout, process.Stderr = command.Env, command.Stdin, command.Stdout, command.Stderr
	hasUserNamespace := mechanism == ContainmentNamespace && requestNamespaces(process.SysProcAttr)
	if err := startSubprocess(process); err != nil {
		socket.Close()
		return nil, err
	}
	return &supervisorProcess{process, socket, gob.NewEncoder(socket), hasUserNamespace}, nil
}

// send also resumes a supervisor that has been stopped. It fails only after the supervisor's exit, which ends its socket.
func (p *supervisorProcess) send(message any) {
	_ = p.Process.Signal(syscall.SIGCONT)
	_ = p.encoder.Encode(message)
}

// stop waits for the supervisor's exit. It may be called again.
func (p *supervisorProcess) stop() {
	p.socket.Close()
	_ = p.Wait() // ProcessState has the result.
}
