package cli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/internal/cli/lockexec/lockexectest"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// pidNamespaceWrapper runs the rest of a command line as PID 1.
const pidNamespaceWrapper = "unshare --map-root-user --pid --fork --mount-proc --kill-child "

// requireCommand skips the test unless script succeeds on this machine.
func requireCommand(t *testing.T, script string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script).CombinedOutput(); err != nil {
		t.Skipf("%s: %v: %s", script, err, output)
	}
}

// forEachContainment runs test with each mechanism that this machine permits.
func forEachContainment(t *testing.T, test func(t *testing.T, containment string)) {
	for _, containment := range []string{"seccomp", "trace", "namespace"} {
		t.Run(containment, func(t *testing.T) {
			requireContainment(t, containment)
			test(t, containment)
		})
	}
}

func requireContainment(t *testing.T, containment string) {
	t.Helper()
	switch containment {
	case "seccomp":
		if !lockexectest.CanFilter() {
			t.Skip("a seccomp listener is denied")
		}
	case "trace":
		requireTracing(t)
	case "namespace":
		requireCommand(t, pidNamespaceWrapper+"true")
	}
}

func requireTracing(t *testing.T) {
	t.Helper()
	if !lockexectest.CanTrace() {
		t.Skip("ptrace is denied")
	}
}

// listChildren returns the PIDs of the children of parent, zombies included.
func listChildren(t *testing.T, parent int) (children []int) {
	t.Helper()
	processes, err := procfs.AllProcs()
	if err != nil {
		t.Fatal(err)
	}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == parent {
			children = append(children, process.PID)
		}
	}
	return children
}

// findChild returns the PID of the child of parent that is named name.
func findChild(t *testing.T, parent int, name string) int {
	t.Helper()
	for _, child := range listChildren(t, parent) {
		if childName, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", child)); string(childName) == name+"\n" {
			return child
		}
	}
	t.Fatalf("process %d has no child named %s", parent, name)
	return 0
}

// expectExited accepts a zombie, because PID 1 can take seconds to reap an orphan. It kills a process that still runs.
func expectExited(t *testing.T, pid int) {
	t.Helper()
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)) // The signal fails too if the process has been reaped.
	if !strings.Contains(string(status), "\nState:\tZ") && syscall.Kill(pid, syscall.SIGKILL) == nil {
		t.Errorf("process %d runs beside the next holder:\n%s", pid, status)
	}
}

// killWithSupervisor kills the lock pid and its supervisor, so that neither can react to the other's death.
func killWithSupervisor(t *testing.T, pid int) {
	t.Helper()
	supervisor := findChild(t, pid, "lock-supervisor")
	sendSignal(t, pid, syscall.SIGSTOP)
	sendSignal(t, supervisor, syscall.SIGKILL)
	sendSignal(t, pid, syscall.SIGKILL)
}

// The output reaches its end only when no descendant is left.
func TestKernelKillsDescendantsThatAreForking(t *testing.T) {
	const script = `for loop in 1 2 3; do setsid sh -c 'for round in $(seq 300); do (sleep 40 &); done' & done; echo ready; sleep 40`
	forEachContainment(t, func(t *testing.T, containment string) {
		process := newShell(t).startScript(`exec "$0" lock k --ttl 1h --containment $1 -- sh -c "$2"`, containment, script)
		killWithSupervisor(t, process.Process.Pid)
		process.expectExit(t, -1, "")
	})
}

// Unlike a shell's, these children execute no program, which would fail without a supervisor.
func TestKernelKillsDescendantsThatOnlyFork(t *testing.T) {
	const script = `$| = 1; for my $round (1 .. 300) { fork or last; print "ready\n" if $round == 20 } sleep 40`
	requireCommand(t, "perl -e 1")
	for _, containment := range []string{"trace", "namespace"} { // The next test has seccomp.
		t.Run(containment, func(t *testing.T) {
			requireContainment(t, containment)
			process := newShell(t).startScript(`exec "$0" lock k --ttl 1h --containment $1 -- perl -e "$2"`, containment, script)
			killWithSupervisor(t, process.Process.Pid)
			process.expectExit(t, -1, "")
		})
	}
}

// stopSupervisorScript sets $supervisor, and stops that process, so that the next child waits for the filter's listener.
const stopSupervisorScript = `$| = 1; my $supervisor = getppid; sub pause { select undef, undef, undef, 0.2 } pause; kill "STOP", $supervisor; pause;`

func TestKernelKillsAChildWhoseReportIsUnanswered(t *testing.T) {
	const script = stopSupervisorScript + `unless (fork) { sleep 1; print "survived\n"; exit } print "ready\n"; sleep 40`
	requireCommand(t, "perl -e 1")
	requireContainment(t, "seccomp")
	process := newShell(t).startScript(`exec "$0" lock k --ttl 1h -- perl -e "$1"`, script)
	killWithSupervisor(t, process.Process.Pid)
	process.expectNoSurvivor(t, xfail.MarkIntermittent(t))
}

func (p *lockProcess) expectNoSurvivor(t *testing.T, issue *xfail.Issue) {
	t.Helper()
	output, err := io.ReadAll(p.output)
	_ = p.Wait() // It reports the signal.
	if err != nil {
		t.Fatal(err)
	} else if len(output) > 0 {
		issue.Errorf("output %q after the kill, expected none", output)
	}
}

func TestKernelKillsMoreDescendantsThanTheLimitOfOpenFiles(t *testing.T) {
	// A child that is still starting at the kill fails with a message of its loader. A survivor keeps the standard output open.
	const script = `for round in $(seq 300); do sleep 40 2>/dev/null & done; echo ready; wait`
	requireCommand(t, "prlimit --nofile=256 true")
	forEachContainment(t, func(t *testing.T, containment string) {
		process := newShell(t).startScript(`exec prlimit --nofile=256 "$0" lock k --ttl 1h --containment $1 -- sh -c "$2" 2>&1`, containment, script)
		expectText(t, process.token, "ready\n")
		killWithSupervisor(t, process.Process.Pid)
		process.expectExit(t, -1, "")
	})
}

func TestNoDescendantReactsToTheDeathOfAnotherIfTheSupervisorIsKilled(t *testing.T) {
	const consumer = `read line; echo ready; while read line; do :; done; echo committed`
	requireCommand(t, "perl -e 1")
	requireContainment(t, "seccomp")
	for name, command := range map[string]string{
		"pipeline":            `sh -c 'sh -c "echo first; sleep 40; echo continued >&3" | sh -c "$0"' "$1"`,
		"command is producer": `perl -e 'open my $pipe, "|-", "sh", "-c", $ARGV[0] or die; syswrite $pipe, "first\n"; sleep 40' "$1"`,
	} {
		t.Run(name, func(t *testing.T) {
			s := newShell(t)
			for range 20 {
				process := s.startScript(`exec "$0" lock k -- `+command+" 3>&1", consumer)
				time.Sleep(20 * time.Millisecond) // The producer starts sleep.
				sendSignal(t, findChild(t, process.Process.Pid, "lock-supervisor"), syscall.SIGKILL)
				process.expectExit(t, 126, "")
			}
		})
	}
}

func TestKernelKillsDescendantsOfANestedLock(t *testing.T) {
	const script = `exec "$0" lock outer --ttl 1h --containment $1 -- sh -c '"$0" lock inner --ttl 1h --containment $1 -- \
		sh -c "(setsid sleep 40 &); echo ready; sleep 40"; :' "$0" $2`
	for _, outer := range []string{"seccomp", "trace"} {
		for _, inner := range []string{"seccomp", "trace", "none"} {
			t.Run(outer+" is killed, inner has "+inner, func(t *testing.T) {
				requireContainment(t, outer)
				requireContainment(t, inner)
				process := newShell(t).startScript(script, outer, inner)
				killWithSupervisor(t, process.Process.Pid)
				process.expectExit(t, -1, "")
			})
		}
		t.Run("inner is killed, both have "+outer, func(t *testing.T) {
			requireContainment(t, outer)
			// The outer command lasts until no descendant of the inner one has the pipe open.
			process := newShell(t).startScript(`export EPOCHKV_CONTAINMENT=$2; exec "$0" lock outer --ttl 1h -- sh -c "$1" "$0"`,
				`sh -c 'echo $$; exec "$0" lock inner --ttl 1h -- sh -c "(setsid sleep 40 &); echo ready; sleep 40"' "$0" | cat`, outer)
			process.readLine(t)
			killWithSupervisor(t, parsePID(t, process.token))
			process.expectExit(t, 0, "")
		})
	}
}

func TestEndOfANestedLockSparesTheCommandOfAnother(t *testing.T) {
	const script = `"$0" lock first -- sh -c 'echo ready; "$0" lock second -- true; sleep 0.2; echo kept' "$0" &
		"$0" lock third -- true; wait`
	newShell(t).startScript(`exec "$0" lock outer -- sh -c "$1" "$0"`, script).expectExit(t, 0, "kept\n")
}

func TestNestedCommandEndsBeforeNextHolderIfTheOuterSupervisorIsStopped(t *testing.T) {
	for _, containment := range []string{"seccomp", "trace"} {
		t.Run(containment, func(t *testing.T) {
			requireContainment(t, containment)
			s := newShell(t)
			process := s.startScript(`export EPOCHKV_CONTAINMENT=$1
				exec "$0" lock outer --ttl 1h -- "$0" lock inner --ttl 2s -- sh -c 'echo $$; exec sleep 40'`, containment)
			supervisor := findChild(t, process.Process.Pid, "lock-supervisor")
			sendSignal(t, listChildren(t, supervisor)[0], syscall.SIGSTOP)
			time.Sleep(200 * time.Millisecond) // A traced process stops only once its tracer has passed the signal on.
			sendSignal(t, supervisor, syscall.SIGSTOP)
			if _, err := s.Client.Lock(t.Context(), "inner", client.LeaseOptions{}); err != nil {
				t.Fatal(err)
			}
			expectExited(t, parsePID(t, process.token))
			sendSignal(t, supervisor, syscall.SIGCONT)
		})
	}
}

// cloneScript creates a process with the flags $1 and without the C library, so that no filter reports it. It prints
// a line after $2 seconds. If $3 is set, it then kills lock, whose PID is $3, and the supervisor.
const cloneScript = `require "syscall.ph"; my ($flags, $delay, $lock) = @ARGV; my $supervisor = getppid; $| = 1;
	if (syscall(SYS_clone(), hex $flags, 0, 0, 0, 0) == 0) {
		select undef, undef, undef, $delay;
		print "$$\n";
		if ($lock) { kill "STOP", $lock; kill "KILL", $supervisor, $lock; sleep 1; print "survived\n"; exit }
	}
	sleep 40`

func TestKernelKillsADescendantThatWasCreatedUntraced(t *testing.T) {
	requireCommand(t, `perl -e 'require "syscall.ph"'`)
	forEachContainment(t, func(t *testing.T, containment string) {
		const untracedFlags = "0x800011" // CLONE_UNTRACED | SIGCHLD
		process := newShell(t).startScript(`exec "$0" lock k --ttl 1h --containment $1 -- perl -e "$2" $3 2`, containment, cloneScript, untracedFlags)
		killWithSupervisor(t, process.Process.Pid)
		process.expectExit(t, -1, "")
	})
}

func TestKernelKillsADescendantThatTheSupervisorHasNotSeen(t *testing.T) {
	requireCommand(t, `perl -e 'require "syscall.ph"'`)
	requireContainment(t, "seccomp")
	process := newShell(t).startScript(`exec "$0" lock k --ttl 1h -- perl -e "$1" 0x11 0 $$`, cloneScript)
	process.expectNoSurvivor(t, xfail.MarkIntermittent(t))
}

func TestDescendantThatLockMayNotSignalEndsBeforeNextHolder(t *testing.T) {
	const withoutKill, asOtherUser = "setpriv --bounding-set -kill ", "setpriv --reuid $(($(id -u) + 1)) "
	forEachContainment(t, func(t *testing.T, containment string) {
		requireCommand(t, withoutKill+asOtherUser+"true")
		s := newShell(t)
		process := s.startScript("exec "+withoutKill+`"$0" lock k --ttl 2s --containment $1 -- `+asOtherUser+
			`sh -c 'echo ready; exec sleep 40'`, containment)
		command := listChildren(t, findChild(t, process.Process.Pid, "lock-supervisor"))[0]
		process.signal(t, syscall.SIGSTOP)
		if _, err := s.Client.Lock(t.Context(), "k", client.LeaseOptions{}); err != nil {
			t.Fatal(err)
		}
		expectExited(t, command)
		process.signal(t, syscall.SIGCONT)
		process.expectExit(t, 3, "")
	})
}

func TestCommandSeesOtherProcessesAndCanBeStopped(t *testing.T) {
	const script = `echo ready; test /proc/self/ns/pid -ef /proc/$1/ns/pid && test /proc/self/ns/mnt -ef /proc/$1/ns/mnt && echo shared
		sh -c 'kill -STOP $$; echo resumed' & sleep 0.2; echo stopped; while kill -CONT $! 2>/dev/null; do sleep 0.01; done`
	for _, containment := range []string{"seccomp", "trace"} {
		t.Run(containment, func(t *testing.T) {
			requireContainment(t, containment)
			newShell(t).startScript(`"$0" lock k --containment $2 -- sh -c "$1" sh $$`, script, containment).expectExit(t, 0, "shared\nstopped\nresumed\n")
		})
	}
}

func TestCommandInANamespaceKeepsItsIDsAndGainsNoCapability(t *testing.T) {
	requireCommand(t, pidNamespaceWrapper+"true")
	const script = `query='id -u; id -g; grep -E "^Cap(Eff|Amb|Inh)" /proc/$$/status'; echo ready
		test "$(sh -c "$query")" = "$("$0" lock k --containment namespace -- sh -c "$query")"`
	newShell(t).startScript(script).expectExit(t, 0, "")
}

// A process has at most one tracer and one seccomp listener. Under a lock whose hard RLIMIT_LOCKS is finite, a nested
// one cannot share that listener.
func TestLockReportsDeniedMechanisms(t *testing.T) {
	const tracer, denyingTracer = "strace -f -o /dev/null -e trace=none ", "strace -f -o /dev/null -e trace=seccomp -e inject=seccomp:error=EPERM "
	limiter := "prlimit --locks=100 "
	if os.Geteuid() == 0 {
		limiter = "setpriv --bounding-set -sys_resource " + limiter
	}
	listener := `"$0" lock outer -- ` + limiter
	for name, test := range map[string]struct{ wrapper, requirement, containment, expectedOutput string }{
		"trace":         {tracer, tracer + "true", "trace", "--containment none.*\nstatus 126\n"},
		"seccomp":       {listener, limiter + "true", "seccomp", "--containment none.*\nstatus 126\n"},
		"auto to trace": {listener, limiter + "true", "auto", "--containment trace\nparent \\d\\d+\nstatus 0\n"},
		"auto to namespace": {denyingTracer, denyingTracer + pidNamespaceWrapper + "true", "auto",
			"--containment trace\n.*--containment namespace\nparent 1\nstatus 0\n"},
	} {
		t.Run(name, func(t *testing.T) {
			requireCommand(t, test.requirement)
			if test.wrapper == listener {
				requireContainment(t, "seccomp")
				requireTracing(t)
			}
			s := newShell(t)
			process := s.startScript(test.wrapper+`"$0" lock k --containment $1 -- sh -c 'echo parent $PPID' 2>&1; echo status $?`, test.containment)
			remainder, err := io.ReadAll(process.output)
			output := process.token + string(remainder)
			if err := errors.Join(err, process.Wait()); err != nil || !regexp.MustCompile("^.*"+test.expectedOutput+"$").MatchString(output) {
				t.Errorf("output %q and error %v, expected %q", output, err, test.expectedOutput)
			}
			s.run(4, "", "lease", "get", "k")
		})
	}
}

func TestLockWarnsThatASetuidProgramHasNoPrivilege(t *testing.T) {
	const withoutPrivilege = "setpriv --bounding-set -sys_admin,-sys_ptrace,-setuid "
	program := filepath.Join(t.TempDir(), "id")
	requireCommand(t, fmt.Sprintf(`install -m 4755 -o %[3]d "$(command -v id)" %[1]s && test $(%[2]s %[1]s -u) = %[3]d`,
		program, withoutPrivilege, os.Getuid()+1))
	for _, containment := range []string{"seccomp", "trace"} {
		t.Run(containment, func(t *testing.T) {
			requireContainment(t, containment)
			process := newShell(t).startScript(withoutPrivilege+`"$0" lock k --containment $2 -- "$1" 2>&1 >/dev/null`, program, containment)
			if expected := fmt.Sprintf("%q runs without its setuid", program); !strings.Contains(process.token, expected) {
				t.Errorf("output %q, expected %q", process.token, expected)
			}
			process.expectExit(t, 0, "")
		})
	}
}

func TestLockAsPID1ReapsOtherOrphans(t *testing.T) {
	requireCommand(t, pidNamespaceWrapper+"true")
	s := newShell(t)
	holder, err := s.Client.TryLock(t.Context(), "k", client.LeaseOptions{TTL: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	// The loop precedes lock. Like a health check, it leaves 20 orphans for each SIGUSR1.
	const script = `sh -c 'trap "for round in \$(seq 20); do (true &); done; echo orphaned" USR1; echo ready; while :; do sleep 0.01; done' &
		exec "$0" lock k -- sh -c 'echo running; exec sleep 40'`
	process := s.startScript("exec "+pidNamespaceWrapper+`sh -c "$1" "$0"`, script)
	lock := listChildren(t, process.Process.Pid)[0]
	loop := findChild(t, lock, "sh")
	expectReaping := func(expectedChildCount int) {
		t.Helper()
		sendSignal(t, loop, syscall.SIGUSR1)
		expectText(t, process.readLine(t), "orphaned\n")
		for start := time.Now(); len(listChildren(t, lock)) != expectedChildCount; time.Sleep(10 * time.Millisecond) {
			if time.Since(start) > 10*time.Second {
				t.Fatalf("children %v, expected %d", listChildren(t, lock), expectedChildCount)
			}
		}
	}
	expectReaping(1)
	if err := holder.Release(t.Context()); err != nil {
		t.Fatal(err)
	}
	expectText(t, process.readLine(t), "running\n")
	expectReaping(3) // The supervisor and the signal monitor are children too.
	sendSignal(t, lock, syscall.SIGINT)
	process.expectExit(t, 128+int(syscall.SIGINT), "")
}
