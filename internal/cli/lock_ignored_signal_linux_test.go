package cli_test

import (
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// perlPrelude defines signal_when_blocked, which sends signals to the parent from a child, each once the parent sleeps.
const perlPrelude = `
use Socket;
sub signal_when_blocked {
	for my $name (@_) {
		my $stat = "";
		until ($stat =~ /\) S /) { open my $file, "/proc/" . getppid() . "/stat" or die; $stat = <$file> }
		kill $name, getppid;
		select undef, undef, undef, 0.02;
	}
}
socketpair $near, $far, AF_UNIX, SOCK_STREAM, 0 or die;
`

// runLockedPerl returns the first line that program prints under a lock.
func (s *shell) runLockedPerl(containment, program string) string {
	s.t.Helper()
	requireCommand(s.t, "perl -MSocket -e 1")
	process := s.startScript(`exec "$0" lock k --containment $2 -- perl -e "$1"`, perlPrelude+program, containment)
	if err := process.Wait(); err != nil {
		s.t.Errorf("lock: %v", err)
	}
	return strings.TrimSpace(process.token)
}

func TestOnlyAHandledSignalShortensAWrite(t *testing.T) { forEachContainment(t, checkShortWrites) }

func checkShortWrites(t *testing.T, containment string) {
	if containment == "trace" && runtime.GOARCH != "amd64" {
		t.Skip("only a tracer on amd64 continues a write")
	}
	s := newShell(t)
	for _, test := range []struct{ setup, call, signals, expected string }{
		{`pipe $far, $near`, `syswrite $near, $data`, "CHLD WINCH URG", "complete"},
		{`$SIG{HUP} = "IGNORE"`, `send $near, $data, 0`, "HUP CHLD", "complete"},
		{`$SIG{CHLD} = sub {}`, `syswrite $near, $data`, "WINCH CHLD", "short"},
	} {
		// The reader's exit status shows whether it has received as many bytes of $data as the call has returned.
		actual := s.runLockedPerl(containment, test.setup+`;
			$data = join ",", 1 .. 300000;
			unless (fork) {
				close $near; vec($bits, fileno $far, 1) = 1; select $bits, undef, undef, undef;
				signal_when_blocked qw(`+test.signals+`);
				undef $/; ($received, $count) = split " ", <$far>;
				exit($received ne substr $data, 0, $count);
			}
			$count = `+test.call+`;
			print $near " $count"; close $near; wait;
			print $? ? "corrupt" : $count == length $data ? "complete" : "short", "\n"`)
		if actual != test.expected {
			t.Errorf("%s; %s with signals %s: the write is %s, expected %s", test.setup, test.call, test.signals, actual, test.expected)
		}
	}
}

// readWithTimeout prints "data", unless SIGWINCH interrupts its read.
const readWithTimeout = `
	setsockopt $near, SOL_SOCKET, SO_RCVTIMEO, pack "l!l!", 20, 0 or die;
	unless (fork) { signal_when_blocked "WINCH"; syswrite $far, "data"; exit }
	print sysread($near, $received, 4) ? $received : $!, "\n"; wait`

func TestIgnoredSignalDoesNotInterruptAReadWithATimeout(t *testing.T) {
	requireContainment(t, "seccomp")
	expectText(t, newShell(t).runLockedPerl("auto", readWithTimeout), "data")
}

func TestIgnoredSignalDoesNotInterruptATracedReadWithATimeout(t *testing.T) {
	requireTracing(t)
	actual := newShell(t).runLockedPerl("trace", readWithTimeout)
	if issue := xfail.Mark(t); actual != "data" {
		issue.Errorf("the read returned %q, expected data", actual)
	}
}

func TestWriteFailsOnceItsReaderHasExited(t *testing.T) {
	forEachContainment(t, func(t *testing.T, containment string) {
		const script = `echo ready; trap '' PIPE; dd if=/dev/zero bs=1M 2>/dev/null | head -c 1 >/dev/null`
		newShell(t).startScript(`exec "$0" lock k --containment $1 -- sh -c "$2"`, containment, script).expectExit(t, 0, "")
	})
}

func TestCommandInheritsAnIgnoredSignal(t *testing.T) {
	s := newShell(t)
	const script = `echo ready; kill -s $0 $$; echo survived`
	s.startScript(`exec "$0" lock k -- sh -c "$1" PIPE`, script).expectExit(t, 128+int(syscall.SIGPIPE), "")
	s.startScript(`trap '' PIPE; exec "$0" lock k -- sh -c "$1" PIPE`, script).expectExit(t, 0, "survived\n")
	s.startScript(`trap '' PIPE; exec "$0" lock outer -- "$0" lock k -- sh -c "$1" PIPE`, script).expectExit(t, 0, "survived\n")
}

func TestCommandInheritsAnIgnoredUserSignal(t *testing.T) {
	process := newShell(t).startScript(`trap '' USR1; exec "$0" lock k -- sh -c 'echo ready; kill -USR1 $$'`)
	if issue, err := xfail.Mark(t), process.Wait(); err != nil {
		issue.Errorf("lock: %v, expected status 0", err)
	}
}
