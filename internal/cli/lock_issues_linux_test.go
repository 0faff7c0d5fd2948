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

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// Each test in this file reproduces the bug of an intermittent expected failure. It waits for the state that the other
// reaches only by its timing, so its mark is strict.

// awaitStateScript defines await_state, which waits until the process $_[0] is in one of the states $_[1].
const awaitStateScript = `$| = 1; my $supervisor = getppid;
	sub await_state {
		while (1) {
			my @tasks = glob "/proc/$_[0]/task/*/stat";
			my @matches = grep { open my $file, "<", $_; (<$file> // "") =~ /\) [$_[1]] / } @tasks;
			return if @matches == @tasks;
			select undef, undef, undef, 0.01;
		}
	}
	sub stop_supervisor { kill "STOP", $supervisor; await_state($supervisor, "T") }`

func TestKernelKillsADescendantThatAStoppedSupervisorCannotHaveSeen(t *testing.T) {
	for name, createChild := range map[string]string{
		"unanswered report": "fork",
		"no report":         "syscall(SYS_clone(), 0x11, 0, 0, 0, 0)",
	} {
		t.Run(name, func(t *testing.T) {
			requireCommand(t, `perl -e 'require "syscall.ph"'`)
			requireContainment(t, "seccomp")
			// lock is stopped too, so that neither process can scan for the child.
			script := `require "syscall.ph"; my $lock = shift;` + awaitStateScript + `
				print "ready\n"; kill "STOP", $lock; await_state($lock, "T"); stop_supervisor();
				my $child = ` + createChild + `;
				unless ($child) { sleep 1; print "survived\n"; exit }
				await_state($child, "SD"); kill "KILL", $lock, $supervisor; sleep 40`
			process := newShell(t).startScript(`exec "$0" lock k --ttl 1h -- perl -e "$1" $$`, script)
			process.expectNoSurvivor(t, xfail.Mark(t))
		})
	}
}

func TestChildThatIsSignalledWhileItsReportWaitsHasARobustList(t *testing.T) {
	const script = `require "syscall.ph"; $SIG{USR1} = sub {};` + awaitStateScript + `
		print "ready\n"; stop_supervisor();
		my $child = open my $pipe, "|-"; # Perl's fork would block the signal.
		unless ($child) {
			my ($head, $length) = (pack("J", 0), pack("J", 0));
			syscall(SYS_get_robust_list(), 0, $head, $length) == 0 or die;
			print unpack("J", $head) ? "present\n" : "missing\n"; exit;
		}
		await_state($child, "S"); kill "USR1", $child; await_state($child, "SZ"); kill "CONT", $supervisor; wait`
	requireCommand(t, `perl -e 'require "syscall.ph"'`)
	requireContainment(t, "seccomp")
	process := newShell(t).startScript(`exec "$0" lock k --ttl 1h -- perl -e "$1"`, script)
	output, err := io.ReadAll(process.output)
	if err != nil {
		t.Fatal(err)
	}
	process.expectExit(t, 0, "")
	if issue := xfail.Mark(t); string(output) == "missing\n" {
		issue.Errorf("the robust list is missing, expected present")
	} else {
		expectText(t, string(output), "present\n")
	}
}

// The runtime's first line for GODEBUG=inittrace=1 waits for a full pipe, and so keeps lock from replacing the runtime's handler.
func TestQuitSignalBeforeLockCatchesItGivesItsStatus(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	capacity, capacityErr := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	_, writeErr := writer.Write(make([]byte, max(capacity, 0)))
	command := exec.CommandContext(t.Context(), os.Args[0], "lock", "k", "--", "true")
	command.Env, command.Stderr = append(newShell(t).getLockEnvironment(), "GODEBUG=inittrace=1"), writer
	if err := errors.Join(capacityErr, writeErr, command.Start(), writer.Close()); err != nil {
		t.Fatal(err)
	}
	// The system call's first argument is the descriptor.
	for blockedCall := fmt.Sprint(unix.SYS_WRITE, " 0x2 "); ; time.Sleep(time.Millisecond) {
		call, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", command.Process.Pid))
		if err != nil {
			t.Skipf("the system call of lock cannot be read: %v", err)
		}
		if strings.HasPrefix(string(call), blockedCall) {
			break
		}
	}
	sendSignal(t, command.Process.Pid, syscall.SIGQUIT)
	_, _ = io.Copy(io.Discard, reader) // It ends with the process.
	if issue, err := xfail.Mark(t), command.Wait(); command.ProcessState.ExitCode() == 2 {
		issue.Errorf("SIGQUIT before the initialization of the packages: %v, expected status 131", err)
	}
}
