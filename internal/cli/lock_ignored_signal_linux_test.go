package cli_test

import (
	"runtime"
	"strings"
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

// runTracedPerl returns the first line that program prints under a lock.
func (s *shell) runTracedPerl(program string) string {
	s.t.Helper()
	requireTracing(s.t)
	requireCommand(s.t, "perl -MSocket -e 1")
	process := s.startScript(`exec "$0" lock k -- perl -e "$1"`, perlPrelude+program)
	if err := process.Wait(); err != nil {
		s.t.Errorf("lock: %v", err)
	}
	return strings.TrimSpace(process.token)
}

func TestOnlyAHandledSignalShortensATracedWrite(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("only a tracer on amd64 continues a write")
	}
	s := newShell(t)
	for _, test := range []struct{ setup, call, signals, expected string }{
		{`pipe $far, $near`, `syswrite $near, $data`, "CHLD WINCH URG", "complete"},
		{`$SIG{HUP} = "IGNORE"`, `send $near, $data, 0`, "HUP CHLD", "complete"},
		{`$SIG{CHLD} = sub {}`, `syswrite $near, $data`, "WINCH CHLD", "short"},
	} {
		// The reader's exit status shows whether it has received as many bytes of $data as the call has returned.
		actual := s.runTracedPerl(test.setup + `;
			$data = join ",", 1 .. 300000;
			unless (fork) {
				close $near; vec($bits, fileno $far, 1) = 1; select $bits, undef, undef, undef;
				signal_when_blocked qw(` + test.signals + `);
				undef $/; ($received, $count) = split " ", <$far>;
				exit($received ne substr $data, 0, $count);
			}
			$count = ` + test.call + `;
			print $near " $count"; close $near; wait;
			print $? ? "corrupt" : $count == length $data ? "complete" : "short", "\n"`)
		if actual != test.expected {
			t.Errorf("%s; %s with signals %s: the write is %s, expected %s", test.setup, test.call, test.signals, actual, test.expected)
		}
	}
}

func TestIgnoredSignalDoesNotInterruptATracedReadWithATimeout(t *testing.T) {
	actual := newShell(t).runTracedPerl(`
		setsockopt $near, SOL_SOCKET, SO_RCVTIMEO, pack "l!l!", 20, 0 or die;
		unless (fork) { signal_when_blocked "WINCH"; syswrite $far, "data"; exit }
		print sysread($near, $received, 4) ? $received : $!, "\n"; wait`)
	if issue := xfail.Mark(t); actual != "data" {
		issue.Errorf("the read returned %q, expected data", actual)
	}
}
