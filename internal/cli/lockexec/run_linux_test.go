package lockexec

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/cli/lockexec/lockexectest"
	"github.com/epochkv/epochkv/internal/clock"
	"github.com/epochkv/epochkv/internal/clock/clocktest"
)

// terminatedRoleVariable names the subprocess that receives SIGTERM before it handles signals.
const terminatedRoleVariable = "LOCKEXEC_TEST_TERMINATED_ROLE"

// quitRoleVariable names the subprocess that receives SIGQUIT then.
const quitRoleVariable = "LOCKEXEC_TEST_QUIT_ROLE"

// exitingRoleVariable names the subprocess that exits as the runtime does after an even earlier SIGQUIT.
const exitingRoleVariable = "LOCKEXEC_TEST_EXITING_ROLE"

// TestMain runs the subprocesses, in which SIGWINCH simulates a suspend of an hour.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != SubprocessArgument {
		os.Exit(m.Run())
	}
	if os.Getenv(exitingRoleVariable) == os.Args[2] {
		os.Exit(2)
	}
	for variable, number := range map[string]syscall.Signal{terminatedRoleVariable: syscall.SIGTERM, quitRoleVariable: syscall.SIGQUIT} {
		if os.Getenv(variable) == os.Args[2] {
			_ = syscall.Kill(os.Getpid(), number) // A process may always signal itself.
			time.Sleep(time.Minute)
		}
	}
	source, suspends := &clocktest.Source{}, make(chan os.Signal, 1)
	signal.Notify(suspends, syscall.SIGWINCH)
	go func() {
		<-suspends
		source.SimulateSuspend(time.Hour)
	}()
	if err := RunSubprocess(os.Args[2:], &clock.Machine{Source: source}); err != nil {
		panic(err)
	}
}

func newTestConfig(t *testing.T, getDeadline func() time.Time) Config {
	return Config{GetDeadline: getDeadline, TTL: time.Hour, Containment: Containment(lockexectest.GetContainment(t))}
}

func TestRunWithTracing(t *testing.T) {
	lockexectest.RunWithTracing(t,
		TestSupervisorKillsCommandAfterSuspend,
		TestCommandDoesNotStartNearTheDeadline,
		TestGroupSignalBeforeTheCommandExistsIsForwarded,
		TestGroupSignalThatKillsAStartingSubprocessSetsTheStatus,
		TestSupervisorHasItsThreadsBeforeTheCommandStarts,
		TestQuitSignalThatKillsAStartingSubprocessSetsTheStatus,
		TestQuitSignalThatEndsTheRuntimeOfASubprocessSetsTheStatus,
		TestSuspendSignalIsBlockedInAStartingSubprocessButNotInTheCommand,
	)
}

func TestSupervisorKillsCommandAfterSuspend(t *testing.T) {
	deadline := time.Now().Add(time.Hour)
	config := newTestConfig(t, func() time.Time { return deadline })
	result, err := Run(t.Context(), exec.Command("sh", "-c", "kill -WINCH $PPID; exec sleep 20"), config)
	if expected := (Result{Status: GetSignalStatus(syscall.SIGKILL)}); !errors.Is(err, ErrLeaseEnded) || result != expected {
		t.Errorf("result %+v and error %v, expected %+v and %v", result, err, expected, ErrLeaseEnded)
	}
}

func TestCommandDoesNotStartNearTheDeadline(t *testing.T) {
	command, output := exec.Command("echo", "started"), &strings.Builder{}
	command.Stdout = output
	config := newTestConfig(t, func() time.Time { return time.Now().Add(10 * time.Minute) })
	if _, err := Run(t.Context(), command, config); !errors.Is(err, ErrLeaseEnded) || output.Len() > 0 {
		t.Errorf("output %q and error %v, expected none and %v", output, err, ErrLeaseEnded)
	}
}

func TestSignalMonitorReportsGroupSignalOnce(t *testing.T) {
	monitor, err := startSignalMonitor()
	if err != nil {
		t.Fatal(err)
	}
	defer monitor.stop()
	if err := monitor.joinGroup(monitor.Process.Pid); err != nil { // It creates this group.
		t.Fatal(err)
	}
	for round := range 1000 {
		if err := syscall.Kill(-monitor.Process.Pid, syscall.SIGINT); err != nil {
			t.Fatal(err)
		}
		if first, second := monitor.takeSignal(syscall.SIGINT), monitor.takeSignal(syscall.SIGINT); !first || second {
			t.Fatalf("round %d: takeSignal returned %t and %t, expected true and false", round, first, second)
		}
	}
	if monitor.takeSignal(syscall.SIGTERM) {
		t.Error("SIGTERM was reported, expected only SIGINT")
	}
}

func TestBothChildListersFindChild(t *testing.T) {
	child := exec.Command("true")
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = child.Wait() }()
	for name, listChildren := range map[string]func(int) []int{"readChildren": readChildren, "scanChildren": scanChildren()} {
		if children := listChildren(os.Getpid()); !slices.Equal(children, []int{child.Process.Pid}) {
			t.Errorf("%s: %v, expected only %d", name, children, child.Process.Pid)
		}
	}
}

func TestSlowTraversalDoesNotDelayTheKill(t *testing.T) {
	command := exec.Command("sleep", "20")
	output, err := command.StdoutPipe()
	if err := errors.Join(err, command.Start()); err != nil {
		t.Fatal(err)
	}
	listChildren := func(pid int) []int {
		if pid == command.Process.Pid {
			_, _ = io.Copy(io.Discard, output) // Listing the command's children lasts until it exits.
		}
		return readChildren(pid)
	}
	tree := &processTree{commandPID: command.Process.Pid, newChildLister: func() func(int) []int { return listChildren }}
	s := &supervisor{machine: clock.System, tree: tree, warnings: newWarningQueue()}
	s.TTL, s.Deadline = time.Second, clock.System.ReadInstant().Add(time.Second/terminateFraction)
	s.waitForCommand(nil)
	if err := tree.killAll(); err != nil || tree.commandStatus.Signal() != syscall.SIGKILL {
		t.Errorf("wait status %#x and error %v, expected SIGKILL", tree.commandStatus, err)
	}
}

func TestGroupSignalBeforeTheCommandExistsIsForwarded(t *testing.T) {
	signals := make(chan os.Signal, 1)
	// Run first reads the deadline when the monitor is in this process's group, and the command is not.
	signalGroup := sync.OnceFunc(func() {
		for _, child := range readChildren(os.Getpid()) {
			if group, _ := syscall.Getpgid(child); group == syscall.Getpgrp() {
				_ = syscall.Kill(child, syscall.SIGTERM) // The result shows its effect.
			}
		}
		time.Sleep(200 * time.Millisecond) // A preempted handler would report after the start.
		signals <- syscall.SIGTERM
	})
	config := newTestConfig(t, func() time.Time { signalGroup(); return time.Now().Add(time.Hour) })
	config.Signals = signals
	if result, err := Run(t.Context(), exec.Command("sleep", "5"), config); err != nil || result.Status != GetSignalStatus(syscall.SIGTERM) {
		t.Errorf("result %+v and error %v, expected the status of SIGTERM", result, err)
	}
}

func TestGroupSignalThatKillsAStartingSubprocessSetsTheStatus(t *testing.T) {
	for _, role := range []string{monitorRole, supervisorRole, starterRole} {
		t.Setenv(terminatedRoleVariable, role)
		config := newTestConfig(t, func() time.Time { return time.Now().Add(time.Hour) })
		result, err := Run(t.Context(), exec.Command("true"), config)
		if expected := (Result{Status: GetSignalStatus(syscall.SIGTERM)}); err != nil || result != expected {
			t.Errorf("%s: result %+v and error %v, expected %+v", role, result, err, expected)
		}
	}
}

func TestSupervisorHasItsThreadsBeforeTheCommandStarts(t *testing.T) {
	command, output := exec.Command("sh", "-c", "ls /proc/$PPID/task"), &strings.Builder{}
	command.Stdout = output
	config := newTestConfig(t, func() time.Time { return time.Now().Add(time.Hour) })
	_, err := Run(t.Context(), command, config)
	if count := len(strings.Fields(output.String())); err != nil || count <= baseThreadCount {
		t.Errorf("%d threads and error %v, expected over %d", count, err, baseThreadCount)
	}
}

func TestQuitSignalThatKillsAStartingSubprocessSetsTheStatus(t *testing.T) {
	config := newTestConfig(t, func() time.Time { return time.Now().Add(time.Hour) })
	t.Chdir(t.TempDir()) // It receives any core dumps.
	for _, role := range []string{monitorRole, supervisorRole, starterRole} {
		t.Setenv(quitRoleVariable, role)
		if result, err := Run(t.Context(), exec.Command("true"), config); err != nil || result.Status != GetSignalStatus(syscall.SIGQUIT) {
			t.Errorf("%s: result %+v and error %v, expected the status of SIGQUIT", role, result, err)
		}
	}
}

func TestQuitSignalThatEndsTheRuntimeOfASubprocessSetsTheStatus(t *testing.T) {
	config := newTestConfig(t, func() time.Time { return time.Now().Add(time.Hour) })
	for _, role := range []string{monitorRole, supervisorRole, starterRole} {
		t.Setenv(exitingRoleVariable, role)
		signals := make(chan os.Signal, 1)
		signals <- syscall.SIGQUIT
		config.Signals = signals
		if result, err := Run(t.Context(), exec.Command("true"), config); err != nil || result.Status != GetSignalStatus(syscall.SIGQUIT) {
			t.Errorf("%s: result %+v and error %v, expected the status of SIGQUIT", role, result, err)
		}
	}
}

func TestSuspendSignalIsBlockedInAStartingSubprocessButNotInTheCommand(t *testing.T) {
	config := newTestConfig(t, func() time.Time { return time.Now().Add(time.Hour) })
	for expected, run := range map[string]func(*exec.Cmd) error{
		"0000000000080000": func(command *exec.Cmd) error { return errors.Join(startSubprocess(command), command.Wait()) },
		"0000000000000000": func(command *exec.Cmd) error { _, err := Run(t.Context(), command, config); return err },
	} {
		command, output := exec.Command("grep", "SigBlk", "/proc/self/status"), &strings.Builder{}
		command.Stdout = output
		if err := run(command); err != nil || !strings.Contains(output.String(), expected) {
			t.Errorf("output %q and error %v, expected the mask %s", output, err, expected)
		}
	}
}
