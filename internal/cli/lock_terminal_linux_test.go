package cli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// pseudoterminal is the controlling terminal of a bash script.
type pseudoterminal struct {
	t      *testing.T
	master *os.File
	script *exec.Cmd
}

// startInTerminal runs script in an empty directory, with epochkv as $0.
func (s *shell) startInTerminal(script string) *pseudoterminal {
	descriptor, err := unix.Open("/dev/ptmx", unix.O_RDWR|unix.O_NOCTTY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		s.t.Fatal(err)
	}
	master := os.NewFile(uintptr(descriptor), "/dev/ptmx")
	s.t.Cleanup(func() { master.Close() })
	index, indexErr := unix.IoctlGetInt(descriptor, unix.TIOCGPTN)
	unlockErr := unix.IoctlSetPointerInt(descriptor, unix.TIOCSPTLCK, 0)
	executable, executableErr := os.Executable()
	if err := errors.Join(indexErr, unlockErr, executableErr, master.SetDeadline(time.Now().Add(30*time.Second))); err != nil {
		s.t.Fatal(err)
	}
	device, err := os.OpenFile(fmt.Sprint("/dev/pts/", index), os.O_RDWR|unix.O_NOCTTY, 0)
	if err != nil {
		s.t.Fatal(err)
	}
	defer device.Close()
	command := exec.CommandContext(s.t.Context(), "bash", "-c", script, executable)
	command.Env = s.getLockEnvironment()
	command.Dir, command.Stdin, command.Stdout, command.Stderr = s.t.TempDir(), device, device, device
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
	if err := command.Start(); err != nil {
		s.t.Fatal(err)
	}
	return &pseudoterminal{s.t, master, command}
}

// answerPrompt waits for the output prompt, and then types input.
func (p *pseudoterminal) answerPrompt(prompt, input string) {
	p.t.Helper()
	for output, next := "", make([]byte, 1); !strings.HasSuffix(output, prompt); output += string(next) {
		if _, err := p.master.Read(next); err != nil {
			p.t.Fatalf("output %q, expected %q: %v", output, prompt, err)
		}
	}
	if _, err := p.master.WriteString(input); err != nil {
		p.t.Fatal(err)
	}
}

func (p *pseudoterminal) expectState(expected string) {
	p.t.Helper()
	output, err := io.ReadAll(p.master)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		p.t.Fatalf("the script is still running after the output %q", output)
	}
	_ = p.script.Wait() // ProcessState has the result.
	if state := p.script.ProcessState.String(); state != expected {
		p.t.Fatalf("%s after the output %q, expected %s", state, output, expected)
	}
}

func TestLockSharesTerminalWithItsJob(t *testing.T) {
	for name, script := range map[string]string{
		"standard input":                   `"$0" lock k -- sh -c 'echo ready; read status; exit $status'`,
		"prompt on /dev/tty":               `"$0" lock k -- sh -c 'echo ready; read status </dev/tty; exit $status' </dev/null`,
		"after a killed interactive shell": `("$0" lock k -- bash --norc -ic 'kill -KILL $$'; echo ready; read status; exit $status)`,
		"pager": `"$0" lock k -- sh -c 'while echo ready; do sleep 0.05; done' |
			{ read line; echo $line; read status </dev/tty; exit $status; }`,
	} {
		t.Run(name, func(t *testing.T) {
			terminal := newShell(t).startInTerminal("set -m; " + script + "; exit $?")
			terminal.answerPrompt("ready", "7\n")
			terminal.expectState("exit status 7")
		})
	}
}

func TestControlCEndsScriptAndReleasesLock(t *testing.T) {
	for _, wrapper := range []string{"env", "timeout 40"} {
		t.Run(wrapper, func(t *testing.T) {
			s := newShell(t)
			terminal := s.startInTerminal(`"$0" lock k -- ` + wrapper + ` sh -c 'echo ready; exec sleep 40'; exit 7`)
			terminal.answerPrompt("ready", "\x03")
			terminal.expectState("signal: interrupt")
			s.run(4, "", "lease", "get", "k")
		})
	}
}

func TestControlZSuspendsLockAndItsCommand(t *testing.T) {
	forEachContainment(t, func(t *testing.T, containment string) {
		terminal := newShell(t).startInTerminal(`set -m; "$0" lock k --containment ` + containment +
			` -- sh -c 'echo ready; read status; exit $status'; echo suspended; fg`)
		terminal.answerPrompt("ready", "\x1a")
		terminal.answerPrompt("suspended", "7\n")
		terminal.expectState("exit status 7")
	})
}

func TestLockInAPIDNamespaceSharesTerminalWithItsJob(t *testing.T) {
	requireCommand(t, pidNamespaceWrapper+"true")
	// With SIGTTIN ignored, the read of a background job fails instead of stopping it.
	const prompt = `sh -c 'trap "" TTIN; echo ready; read status || exit 8; exit $status'`
	s := newShell(t)
	control := s.startInTerminal("set -m; " + pidNamespaceWrapper + prompt + "; exit $?")
	control.answerPrompt("ready", "7\n")
	control.expectState("exit status 7")

	terminal := s.startInTerminal("set -m; " + pidNamespaceWrapper + `"$0" lock k -- ` + prompt + "; exit $?")
	terminal.answerPrompt("", "7\n")
	switch err := terminal.script.Wait(); terminal.script.ProcessState.ExitCode() {
	case 7:
	case 8:
		t.Errorf("the command's read from the terminal failed, expected the line 7")
	default:
		t.Errorf("script error %v, expected exit status 7", err)
	}
}
