package cli_test

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// requireDescriptorTables skips the test unless a thread can get its own descriptor table.
func requireDescriptorTables(t *testing.T) {
	t.Helper()
	requireContainment(t, "seccomp")
	if err := unix.CloseRange(^uint(0), ^uint(0), 0); err != nil {
		t.Skipf("close_range: %v", err)
	}
}

// At a process limit, the start of a thread would abort the supervisor. Each descriptor table needs one.
func TestSupervisorStartsNoThreadForManyDescendants(t *testing.T) {
	const script = `count_threads() { ls /proc/$PPID/task | wc -l; }; echo ready; initial_count=$(count_threads)
		for round in $(seq 600); do sleep 40 2>/dev/null & done; echo $(($(count_threads) - initial_count))`
	requireDescriptorTables(t)
	requireCommand(t, "prlimit --nofile=128 true")
	newShell(t).startScript(`exec prlimit --nofile=128 "$0" lock k -- sh -c "$1" 2>&1`, script).expectExit(t, 0, "0\n")
}

// Each lock runs the next one, so the innermost command runs while all of them do.
func TestManyNestedLocksShareTheListenerAtALowDescriptorLimit(t *testing.T) {
	requireDescriptorTables(t)
	requireCommand(t, "prlimit --nofile=80 true")
	var nestedLocks strings.Builder
	for index := range 16 {
		fmt.Fprintf(&nestedLocks, `"$0" lock k%d --ttl 1h -- `, index)
	}
	process := newShell(t).startScript(`exec prlimit --nofile=80 ` + nestedLocks.String() + `sh -c 'echo $PPID; (setsid sleep 40 &); echo ready; sleep 40' 2>&1`)
	supervisor := parsePID(t, process.token)
	expectText(t, process.readLine(t), "ready\n")
	stat, err := readProcessStat(supervisor)
	if err != nil {
		t.Fatal(err)
	}
	killWithSupervisor(t, stat.PPID)
	process.expectExit(t, 128+int(syscall.SIGKILL), "")
}

func TestLockRunsAlthoughNoFullBlockOfDescriptorsFits(t *testing.T) {
	requireContainment(t, "seccomp")
	requireCommand(t, "prlimit --nofile=40 true")
	newShell(t).startScript(`exec prlimit --nofile=40 "$0" lock k -- echo ready`).expectExit(t, 0, "")
}

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// openSupervisorFiles opens and closes the files that match pattern below the supervisor's directory in /proc.
// It returns the exit status of lock after a later SIGTERM.
func openSupervisorFiles(t *testing.T, pattern string) (exitStatus int) {
	t.Helper()
	requireDescriptorTables(t)
	process := newShell(t).startLock("20s", "echo $PPID; exec sleep 40")
	paths, err := filepath.Glob(fmt.Sprintf("/proc/%d/%s", parsePID(t, process.token), pattern))
	if err != nil || len(paths) == 0 {
		t.Fatalf("paths %v and error %v, expected a match of %s", paths, err, pattern)
	}
	for _, path := range paths {
		if file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0); err == nil { // A socket cannot be opened.
			file.Close()
		}
	}
	_ = process.Process.Signal(syscall.SIGTERM) // It may have exited.
	_, _ = io.Copy(io.Discard, process.output)
	_ = process.Wait() // ProcessState has the result.
	return process.ProcessState.ExitCode()
}

func TestOpeningTheDescriptorsOfTheSupervisorSparesTheCommand(t *testing.T) {
	if status := openSupervisorFiles(t, "fd/*"); status != 128+int(syscall.SIGTERM) {
		t.Errorf("status %d, expected that of SIGTERM", status)
	}
}

func TestOpeningTheDescriptorsOfTheSupervisorsThreadsSparesTheCommand(t *testing.T) {
	status := openSupervisorFiles(t, "task/*/fd/*")
	if issue := xfail.Mark(t); status != 128+int(syscall.SIGTERM) {
		issue.Errorf("status %d, expected that of SIGTERM", status)
	}
}

// A ptrace stop keeps the supervisor from running as an overload does, and SIGCONT does not end it.
func TestCommandEndsBeforeNextHolderIfTheSupervisorGetsNoCPU(t *testing.T) {
	requireContainment(t, "seccomp")
	requireTracing(t)
	s := newShell(t)
	process := s.startLock("2s", "echo $$; exec sleep 40")
	supervisor := findChild(t, process.Process.Pid, "lock-supervisor")
	stopResult, isMeasured := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // The thread's exit resumes its tracees.
		stopResult <- interruptThreads(supervisor)
		<-isMeasured
	}()
	defer func() {
		close(isMeasured)
		_ = process.Process.Kill() // It may have exited.
		_ = process.Wait()         // It reports the signal.
	}()
	if err := <-stopResult; err != nil {
		t.Skipf("tracing process %d: %v", supervisor, err)
	}
	process.signal(t, syscall.SIGSTOP)
	if _, err := s.Client.Lock(t.Context(), "k", client.LeaseOptions{}); err != nil {
		t.Fatal(err)
	}
	stat, err := readProcessStat(parsePID(t, process.token))
	if issue := xfail.Mark(t); err == nil && stat.State != "Z" {
		issue.Errorf("the command has the state %s beside the next holder, expected its exit", stat.State)
	}
}

// interruptThreads stops each thread of pid until the calling thread exits.
func interruptThreads(pid int) error {
	threads, err := procfs.AllThreads(pid)
	for index := 0; err == nil && index < len(threads); index++ {
		if err = unix.PtraceSeize(threads[index].PID); err == nil {
			err = unix.PtraceInterrupt(threads[index].PID)
		}
	}
	return err
}
