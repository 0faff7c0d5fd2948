package cli_test

import (
	"bufio"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/cli/lockexec/lockexectest"
)

// lockProcess is a running `epochkv lock` whose script has started.
type lockProcess struct {
	*exec.Cmd
	token string
	// output reaches its end when the process and every descendant have exited or closed it.
	output *bufio.Reader
}

func (s *shell) getLockEnvironment() []string {
	return append(os.Environ(), "EPOCHKV_ENDPOINTS="+s.environment["EPOCHKV_ENDPOINTS"], "EPOCHKV_CONTAINMENT="+lockexectest.GetContainment(s.t))
}

// startLock runs script under the lock "k". The script must print the token first.
func (s *shell) startLock(ttl, script string) *lockProcess {
	s.t.Helper()
	return s.startLockProcess(exec.CommandContext(s.t.Context(), os.Args[0], "lock", "k", "--ttl", ttl, "--", "sh", "-c", script))
}

// newErrorLog returns a file that becomes part of the output of t. Some tests provoke errors, which would otherwise
// appear beside the failure of another test. With a pipe, Cmd.Wait would wait for all descendants.
func newErrorLog(t *testing.T) *os.File {
	t.Helper()
	file, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		file.Close()
		if content, _ := os.ReadFile(file.Name()); len(content) > 0 {
			t.Logf("standard error: %s", content)
		}
	})
	return file
}

// startLockProcess returns once command has printed a line.
func (s *shell) startLockProcess(command *exec.Cmd) *lockProcess {
	s.t.Helper()
	reader, writer, err := os.Pipe()
	if err != nil {
		s.t.Fatal(err)
	}
	defer writer.Close()
	s.t.Cleanup(func() { reader.Close() })
	command.Env = s.getLockEnvironment()
	command.Stdout, command.Stderr = writer, newErrorLog(s.t)
	if err := errors.Join(command.Start(), reader.SetDeadline(time.Now().Add(30*time.Second))); err != nil {
		s.t.Fatal(err)
	}
	process := &lockProcess{Cmd: command, output: bufio.NewReader(reader)}
	if process.token, err = process.output.ReadString('\n'); err != nil {
		s.t.Fatal(err)
	}
	return process
}

func (p *lockProcess) signal(t *testing.T, number syscall.Signal) {
	t.Helper()
	if err := p.Process.Signal(number); err != nil {
		t.Fatal(err)
	}
}

func (p *lockProcess) expectExit(t *testing.T, expectedStatus int, expectedOutput string) {
	t.Helper()
	output, err := io.ReadAll(p.output)
	if err != nil {
		t.Fatalf("a process of the group is still running: %v", err)
	}
	_ = p.Wait() // ProcessState has the result.
	expectText(t, strconv.Itoa(p.ProcessState.ExitCode())+" "+string(output), strconv.Itoa(expectedStatus)+" "+expectedOutput)
}

func TestLockForwardsSignalsReturnsStatusAndReleases(t *testing.T) {
	s := newShell(t)
	process := s.startLock("20s", `trap 'echo trapped; exit 7' TERM; (trap '' TERM; exec sleep 60) & echo $EPOCHKV_TOKEN; wait`)
	expectText(t, process.token, s.runJSON("lease", "get", "k")["token"]+"\n")
	process.signal(t, syscall.SIGTERM)
	process.expectExit(t, 7, "trapped\n")
	s.run(4, "", "lease", "get", "k")
}

func TestLockRejectsAnUnknownContainment(t *testing.T) {
	newShell(t).run(2, "", "lock", "k", "--containment", "cgroup", "--", "true")
}

func TestLockTerminatesAndThenKillsGroupInOutage(t *testing.T) {
	s := newShell(t)
	process := s.startLock("2s", `trap 'echo trapped' TERM; (trap '' TERM; exec sleep 60) & echo $EPOCHKV_TOKEN; wait; wait`)
	for _, name := range s.ListNodes() {
		s.KillNode(name)
	}
	process.expectExit(t, 3, "trapped\n")
}

func TestLockGroupEndsBeforeNextHolderIfSupervisorIsStoppedOrKilled(t *testing.T) {
	for _, number := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		t.Run(number.String(), func(t *testing.T) {
			s := newShell(t)
			// The script reports an overlap once the next holder has created the file.
			flag := filepath.Join(t.TempDir(), "next-holder")
			first := s.startLock("2s", `echo $EPOCHKV_TOKEN; while ! test -e '`+flag+`'; do sleep 0.01; done; echo overlap`)
			first.signal(t, number)
			s.startLock("20s", `echo $EPOCHKV_TOKEN; touch '`+flag+`'`).expectExit(t, 0, "")
			if number == syscall.SIGKILL {
				first.expectExit(t, -1, "")
				return
			}
			first.signal(t, syscall.SIGCONT)
			first.expectExit(t, 3, "")
		})
	}
}

// The delay converges on the time at which lock starts to catch signals.
func TestSignalDuringTheStartOfLockGivesItsStatus(t *testing.T) {
	s := newShell(t)
	s.run(0, "", "lease", "acquire", "k", "--holder", "other", "--ttl", "1h")
	delay := 5 * time.Millisecond
	for range 100 {
		command := exec.CommandContext(t.Context(), os.Args[0], "lock", "k", "--", "true")
		command.Env = append(s.getLockEnvironment(), "GORACE=atexit_sleep_ms=0")
		command.Stderr = t.Output()
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(delay)
		(&lockProcess{Cmd: command}).signal(t, syscall.SIGTERM)
		switch err := command.Wait(); command.ProcessState.ExitCode() {
		case -1:
			delay += delay / 10
		case 128 + int(syscall.SIGTERM):
			delay -= delay / 10
		default:
			t.Fatalf("SIGTERM after %v: %v, expected status 143", delay, err)
		}
	}
}

func TestLockAcknowledgesARevocation(t *testing.T) {
	s := newShell(t)
	process := s.startLock("1h", "echo ready; exec sleep 40")
	s.run(0, "", "lease", "revoke", "k")
	process.expectExit(t, 3, "")
	s.run(0, "", "lease", "acquire", "k", "--holder", "next")
}
