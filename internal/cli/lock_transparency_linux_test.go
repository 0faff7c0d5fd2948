package cli_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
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
