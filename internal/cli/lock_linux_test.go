package cli_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/client"
	"github.com/epochkv/epochkv/epochkvtest"
)

// escapingScript prints the supervisor's PID, and then those of an orphan in another session and of a process in
// another group. Both ignore SIGTERM.
const escapingScript = `echo $PPID; trap '' TERM; job='trap "" TERM; echo $$; exec sleep 40'
	(setsid sh -c "$job" &); timeout 40 sh -c "$job"`

// startScript runs script in a new session, with epochkv as $0, and returns once it has printed a line.
func (s *shell) startScript(script string, arguments ...string) *lockProcess {
	s.t.Helper()
	command := exec.CommandContext(s.t.Context(), "sh", append([]string{"-c", script, os.Args[0]}, arguments...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return s.startLockProcess(command)
}

func parsePID(t *testing.T, line string) int {
	t.Helper()
	pid, err := strconv.Atoi(strings.TrimSpace(line))
	if err != nil {
		t.Fatal(err)
	}
	return pid
}

func sendSignal(t *testing.T, pid int, number syscall.Signal) {
	t.Helper()
	if err := syscall.Kill(pid, number); err != nil {
		t.Fatalf("kill(%d, %v): %v", pid, number, err)
	}
}

func (p *lockProcess) readLine(t *testing.T) string {
	t.Helper()
	line, err := p.output.ReadString('\n')
	if err != nil {
		t.Fatal(err)
	}
	return line
}

// startEscapingLock returns lock, which leads its process group, and a check that the escaped processes have exited.
func (s *shell) startEscapingLock(ttl string) (process *lockProcess, expectNoDescendants func()) {
	process = s.startScript(`exec "$0" lock k --ttl "$1" -- sh -c "$2"`, ttl, escapingScript)
	pids := []int{parsePID(s.t, process.readLine(s.t)), parsePID(s.t, process.readLine(s.t))}
	return process, func() {
		s.t.Helper()
		for _, pid := range pids {
			if err := syscall.Kill(pid, 0); !errors.Is(err, syscall.ESRCH) {
				s.t.Fatalf("descendant %d still exists", pid)
			}
		}
	}
}

func TestLockKillsEscapedDescendantsBeforeNextHolder(t *testing.T) {
	for _, number := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for target, sign := range map[string]int{"process": 1, "group": -1} {
			t.Run(fmt.Sprint(target, " ", number), func(t *testing.T) {
				s := newShell(t)
				process, expectNoDescendants := s.startEscapingLock("5s")
				sendSignal(t, sign*process.Process.Pid, number)
				if _, err := s.Client.Lock(t.Context(), "k", client.LeaseOptions{}); err != nil {
					t.Fatal(err)
				}
				expectNoDescendants()
				if number == syscall.SIGKILL {
					process.expectExit(t, -1, "")
					return
				}
				process.signal(t, syscall.SIGCONT)
				process.expectExit(t, 3, "")
			})
		}
	}
}

func TestLockKillsEscapedDescendantsAfterRevocationWithoutRenewal(t *testing.T) {
	s := newShell(t)
	process, expectNoDescendants := s.startEscapingLock("1h")
	s.run(0, "", "lease", "revoke", "k")
	process.expectExit(t, 3, "")
	expectNoDescendants()
}

func TestLockResumesStoppedSupervisor(t *testing.T) {
	s := newShell(t)
	process, expectNoDescendants := s.startEscapingLock("20s")
	sendSignal(t, parsePID(t, process.token), syscall.SIGSTOP)
	s.run(0, "", "lease", "revoke", "k")
	process.expectExit(t, 3, "")
	expectNoDescendants()
}

func TestLockKillsEscapedDescendantsOfKilledSupervisor(t *testing.T) {
	s := newShell(t)
	process, expectNoDescendants := s.startEscapingLock("1h")
	sendSignal(t, parsePID(t, process.token), syscall.SIGKILL)
	process.expectExit(t, 126, "")
	expectNoDescendants()
	s.run(4, "", "lease", "get", "k")
}

func TestLockKillsDescendantThatKeepsChangingItsPID(t *testing.T) {
	const respawn = `test $1 = 20000 && echo survived || setsid sh -c "$0" "$0" $(($1 + 1)) &`
	newShell(t).startScript(`"$0" lock k -- sh -c 'echo ready; sh -c "$0" "$0" 0; sleep 0.1' "$1"`, respawn).expectExit(t, 0, "")
}

func TestLockKeepsChildrenThatPrecedeIt(t *testing.T) {
	s, flag := newShell(t), filepath.Join(t.TempDir(), "flag")
	process := s.startScript(`touch "$1"; (while test -e "$1"; do sleep 0.01; done; echo kept) &
		exec "$0" lock k -- sh -c 'echo ready; kill -KILL $PPID; sleep 40'`, flag)
	_ = process.Wait() // expectExit checks the status.
	if err := os.Remove(flag); err != nil {
		t.Fatal(err)
	}
	process.expectExit(t, 126, "kept\n")
}

func TestStoppedLockCausesNoHangupOfCallingScript(t *testing.T) {
	s := newShell(t)
	process := s.startScript(`sh -c 'echo $$; exec "$0" lock k --ttl 2s -- sh -c "echo ready; exec sleep 40"' "$0"; echo status $?`)
	process.readLine(t)
	sendSignal(t, parsePID(t, process.token), syscall.SIGSTOP)
	s.startLock("20s", "echo $EPOCHKV_TOKEN").expectExit(t, 0, "")
	sendSignal(t, parsePID(t, process.token), syscall.SIGCONT)
	process.expectExit(t, 0, "status 3\n")
}

func TestLockPassesInheritedDescriptors(t *testing.T) {
	newShell(t).startScript(`"$0" lock k -- sh -c 'echo ready; echo three >&3' 3>&1`).expectExit(t, 0, "three\n")
}

func TestLockAndItsCommandIgnoreHangupUnderNohup(t *testing.T) {
	process := newShell(t).startScript(`exec nohup "$0" lock k -- sh -c 'echo ready; exec sleep 40' </dev/null`)
	for _, number := range []syscall.Signal{syscall.SIGHUP, syscall.SIGTERM} {
		sendSignal(t, -process.Process.Pid, number)
	}
	process.expectExit(t, 128+int(syscall.SIGTERM), "")
}

func TestSignalledWaiterLeavesTheQueue(t *testing.T) {
	s := newShell(t)
	for number, expectedState := range map[syscall.Signal]string{
		syscall.SIGHUP: "exit status 129", syscall.SIGINT: "signal: interrupt", syscall.SIGQUIT: "exit status 131",
		syscall.SIGALRM: "exit status 142", syscall.SIGTERM: "exit status 143",
	} {
		key := fmt.Sprintf("{%d}", number)
		holder, err := s.Client.TryLock(t.Context(), key, client.LeaseOptions{TTL: time.Hour})
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		t.Cleanup(cancel)
		waiter := exec.CommandContext(ctx, os.Args[0],
			"lock", key, "--ttl", "1h", "--endpoints", s.environment["EPOCHKV_ENDPOINTS"], "--", "true")
		if err := errors.Join(err, waiter.Start()); err != nil {
			t.Fatal(err)
		}
		// The waiter's log entry leaves a gap in the versions of its partition.
		for previous, version := holder.Token()-1, holder.Token(); version == previous+1; {
			result, err := s.Client.Put(ctx, key+"/probe", nil)
			if err != nil {
				t.Fatal(err)
			}
			previous, version = version, result.Version
		}
		sendSignal(t, waiter.Process.Pid, number)
		_ = waiter.Wait() // ProcessState has the result.
		if err := holder.Release(ctx); err != nil {
			t.Fatal(err)
		}
		s.run(4, "", "lease", "get", key)
		expectText(t, waiter.ProcessState.String(), expectedState)
	}
}

func TestLockTokenAppliesOnlyToItsOwnKey(t *testing.T) {
	s := newShell(t)
	token := s.runJSON("lease", "acquire", "other", "--holder", "w1", "--ttl", "1h")["token"]
	// The assignment stands for two keys whose tokens are equal.
	const script = `echo ready; exec 3>&1 >/dev/null
		EPOCHKV_TOKEN=$1 "$0" lease renew other; echo $? >&3
		EPOCHKV_TOKEN=$1 "$0" lease release other; echo $? >&3
		"$0" lease renew other --token $1; echo $? >&3
		"$0" lease renew k; echo $? >&3`
	s.startScript(`"$0" lock k -- sh -c "$1" "$0" "$2"`, script, token).expectExit(t, 0, "2\n2\n0\n0\n")
	expectText(t, s.runJSON("lease", "get", "other")["token"], token)
}

func TestLockTokenAppliesOnlyToItsOwnCluster(t *testing.T) {
	s, other := newShell(t), epochkvtest.Start(t)
	lease, err := other.Client.TryLock(t.Context(), "k", client.LeaseOptions{TTL: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	script := fmt.Sprintf(`echo ready; EPOCHKV_TOKEN=%d "$0" lease release k --endpoints %s`, lease.Token(), other.ListEndpoints()[0])
	s.startScript(`"$0" lock k -- sh -c "$1" "$0"`, script).expectExit(t, 1, "")
	if _, err := other.Client.Get(t.Context(), "k"); err != nil {
		t.Errorf("the other cluster's lease: %v", err)
	}
}

func TestLockKillsDescendantsAlthoughItAndItsSupervisorAreStopped(t *testing.T) {
	s := newShell(t)
	process, expectNoDescendants := s.startEscapingLock("5s")
	sendSignal(t, process.Process.Pid, syscall.SIGSTOP)
	sendSignal(t, parsePID(t, process.token), syscall.SIGSTOP)
	defer process.signal(t, syscall.SIGCONT)
	if _, err := s.Client.Lock(t.Context(), "k", client.LeaseOptions{}); err != nil {
		t.Fatal(err)
	}
	expectNoDescendants()
}

func TestEstablishedDescendantsEndIfLockAndItsSupervisorAreKilled(t *testing.T) {
	requireTracing(t)
	process := newShell(t).startScript(`exec "$0" lock k --ttl 1h -- sh -c 'sleep 40 & (setsid sleep 40 &); echo $PPID; wait'`)
	supervisor := parsePID(t, process.token)
	sendSignal(t, process.Process.Pid, syscall.SIGSTOP)
	sendSignal(t, supervisor, syscall.SIGKILL)
	sendSignal(t, process.Process.Pid, syscall.SIGKILL)
	process.expectExit(t, -1, "")
}

func TestNestedLockDeliversASignalOnce(t *testing.T) {
	// The command goes on for 10 rounds after the first signal, in which a duplicate can arrive.
	const script = `trap 'echo terminated; step=1' TERM; step=0 round=0; echo ready
		while [ $round -lt 10 ]; do sleep 0.05 & wait; round=$((round + step)); done`
	process := newShell(t).startScript(`exec "$0" lock outer -- "$0" lock inner -- setsid sh -c "$1"`, script)
	sendSignal(t, process.Process.Pid, syscall.SIGTERM)
	process.expectExit(t, 0, "terminated\n")
}

func TestSignalThatANestedLockIgnoresReachesItsCommand(t *testing.T) {
	// A shell cannot trap a signal that it has inherited as ignored.
	const script = `"$0" lock outer -- nohup "$0" lock inner -- env --default-signal=HUP sh -c 'echo ready; exec sleep 40'`
	process := newShell(t).startScript("exec " + script)
	sendSignal(t, process.Process.Pid, syscall.SIGHUP)
	process.expectExit(t, 128+int(syscall.SIGHUP), "")
}

// The descendant starts just before the supervisor's death.
func TestDescendantsEndIfLockAndItsSupervisorAreKilled(t *testing.T) {
	requireTracing(t)
	s := newShell(t)
	process := s.startScript(`exec "$0" lock k --ttl 2s -- sh -c 'sleep 40 & echo $PPID; echo $!; wait'`)
	descendant := parsePID(t, process.readLine(t))
	sendSignal(t, process.Process.Pid, syscall.SIGSTOP)
	sendSignal(t, parsePID(t, process.token), syscall.SIGKILL)
	sendSignal(t, process.Process.Pid, syscall.SIGKILL)
	if _, err := s.Client.Lock(t.Context(), "k", client.LeaseOptions{}); err != nil {
		t.Fatal(err)
	}
	expectExited(t, descendant)
}

func TestLockGivesGracePeriodAfterRevocation(t *testing.T) {
	s := newShell(t)
	process := s.startLock("1h", "echo ready; exec sleep 40")
	start := time.Now()
	if _, err := s.Client.RevokeLease(t.Context(), "k"); err != nil {
		t.Fatal(err)
	}
	process.expectExit(t, 3, "")
	if elapsed := time.Since(start); elapsed < 250*time.Millisecond {
		t.Errorf("the command was killed after %v, expected at least 250ms", elapsed)
	}
}

func TestBackgroundLockAndItsCommandIgnoreTerminalSignals(t *testing.T) {
	const script = `echo ready; kill -INT 0; kill -QUIT 0; sleep 0.2; echo survived`
	newShell(t).startScript(`trap '' INT QUIT; exec "$0" lock k -- sh -c "$1"`, script).expectExit(t, 0, "survived\n")
}

func TestShortWaitTakesAFreeLock(t *testing.T) {
	newShell(t).startScript(`"$0" lock k --wait 1ns -- echo ready`).expectExit(t, 0, "")
}

func TestSharingVariableDoesNotApplyToANestedLock(t *testing.T) {
	const script = `EPOCHKV_PERMITS=2 exec "$0" lock outer -- "$0" lock inner -- sh -c 'echo ready; exec sleep 40'`
	s := newShell(t)
	process := s.startScript(script)
	s.run(0, "", "lease", "acquire", "outer", "--holder", "second", "--permits", "2")
	s.run(3, "", "lease", "acquire", "inner", "--holder", "second", "--permits", "2")
	process.terminate(t)
}
