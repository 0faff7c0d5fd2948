package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestFirstProcessOfANamespaceDiesOfItsCrash(t *testing.T) {
	const crash = pidNamespaceWrapper + `perl -e 'unpack "p", pack "J", 8'`
	requireCommand(t, "ulimit -c 0; "+crash+"; test $? = 139")
	forEachContainment(t, func(t *testing.T, containment string) {
		newShell(t).startScript(`echo ready; ulimit -c 0; exec "$0" lock k --containment $1 -- `+crash, containment).
			expectExit(t, 128+int(syscall.SIGSEGV), "")
	})
}

func TestCommandCanTraceItsChildren(t *testing.T) {
	const tracer = "strace -f -o /dev/null sh -c '/bin/echo ready; exit 7'"
	requireContainment(t, "seccomp")
	requireCommand(t, tracer+"; test $? = 7")
	newShell(t).startScript(`exec "$0" lock k --containment auto -- `+tracer).expectExit(t, 7, "")
}

// The shell handles SIGCHLD without SA_RESTART, so it would fail if a fork or an exec had to wait for the supervisor.
func TestExitsOfChildrenInterruptNoForkOrExec(t *testing.T) {
	const script = `for round in $(seq 300); do sh -c ': & : & exec true' || exit; done; echo done`
	process := newShell(t).startScript(`exec "$0" lock k -- sh -c "$1"`, script)
	expectText(t, process.token, "done\n")
	process.expectExit(t, 0, "")
}

func TestLockRunsAScriptWithoutAnInterpreterLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "script")
	if err := os.WriteFile(path, []byte("echo ready; exit $1\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	newShell(t).startScript(`exec "$0" lock k -- "$1" 7`, path).expectExit(t, 7, "")
}

func TestLockDoesNotRunAnInvalidBinaryAsAScript(t *testing.T) {
	s := newShell(t)
	for _, content := range []string{"\x00\x00\x00\x00", "\x7fELF\n", "exit 0\x00\n"} {
		path := filepath.Join(t.TempDir(), "program")
		if err := os.WriteFile(path, []byte(content), 0o700); err != nil {
			t.Fatal(err)
		}
		s.startScript(`echo ready; exec "$0" lock k -- "$1"`, path).expectExit(t, 126, "")
	}
}

// Without the list, the child's exit does not release its robust mutexes.
func TestChildThatIsSignalledAfterItsForkHasARobustList(t *testing.T) {
	const script = `require "syscall.ph"; $SIG{USR1} = sub {};` + stopSupervisorScript + `
		my $child = open my $pipe, "|-"; # Perl's fork would block the signal.
		unless ($child) {
			my ($head, $length) = (pack("J", 0), pack("J", 0));
			syscall(SYS_get_robust_list(), 0, $head, $length) == 0 or die;
			print unpack("J", $head) ? "present\n" : "missing\n"; exit;
		}
		pause; kill "USR1", $child; pause; kill "CONT", $supervisor; wait`
	requireCommand(t, `perl -e 'require "syscall.ph"'`)
	requireContainment(t, "seccomp")
	process := newShell(t).startScript(`exec "$0" lock k --ttl 1h -- perl -e "$1"`, script)
	process.expectExit(t, 0, "")
	if issue := xfail.MarkIntermittent(t); process.token != "present\n" {
		issue.Errorf("the robust list is %q, expected present", process.token)
	}
}

func TestSignalToEachProcessOfLockReachesTheCommand(t *testing.T) {
	s := newShell(t)
	for _, names := range [][]string{{"lock-supervisor", "lock-signals", ""}, {"lock-signals", "", "lock-supervisor"}} {
		process := s.startLock("20s", "echo ready; sleep 0.5; echo started; exec sleep 40")
		process.readLine(t)
		pids := map[string]int{"": process.Process.Pid}
		for _, name := range []string{"lock-supervisor", "lock-signals"} {
			pids[name] = findChild(t, process.Process.Pid, name)
		}
		for _, name := range names {
			sendSignal(t, pids[name], syscall.SIGTERM)
		}
		process.expectExit(t, 128+int(syscall.SIGTERM), "")
	}
}

func TestQuitSignalInTheFirstMillisecondsGivesItsStatus(t *testing.T) {
	s := newShell(t)
	s.run(0, "", "lease", "acquire", "k", "--holder", "other", "--ttl", "1h")
	issue, directory := xfail.MarkIntermittent(t), t.TempDir()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	for delay := time.Duration(0); delay < 4*time.Millisecond; delay += 200 * time.Microsecond {
		command := exec.CommandContext(t.Context(), executable, "lock", "k", "--wait", "5s", "--", "true")
		command.Env, command.Dir = s.getLockEnvironment(), directory // It receives any core dumps.
		if err := command.Start(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(delay)
		sendSignal(t, command.Process.Pid, syscall.SIGQUIT)
		if err := command.Wait(); command.ProcessState.ExitCode() == 2 {
			issue.Errorf("SIGQUIT after %v: %v, expected status 131", delay, err)
			return
		}
	}
}
