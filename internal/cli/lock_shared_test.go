package cli_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
)

// startSharingLock holds the lock "k" with flags until it gets SIGTERM.
func (s *shell) startSharingLock(flags string) *lockProcess {
	s.t.Helper()
	arguments := append(strings.Fields("lock k "+flags), "--", "sh", "-c", `echo $EPOCHKV_TOKEN; exec sleep 60`)
	return s.startLockProcess(exec.CommandContext(s.t.Context(), os.Args[0], arguments...))
}

func (p *lockProcess) terminate(t *testing.T) {
	t.Helper()
	p.signal(t, syscall.SIGTERM)
	p.expectExit(t, 128+int(syscall.SIGTERM), "")
}

func TestLockWithPermitsAdmitsThatManyCommands(t *testing.T) {
	s := newShell(t)
	first, second := s.startSharingLock("--permits 2"), s.startSharingLock("--permits 2")
	if first.token == second.token {
		t.Errorf("both commands have token %q", first.token)
	}
	s.expectMatch(3, "lock k --permits 2 --try -- true", "2 holders")
	s.expectMatch(3, "lock k --permits 2 --wait 50ms -- true", "not free within")
	first.terminate(t)
	s.expectMatch(3, "lock k --permits 3 --try -- true", "1 holders")
	third := s.startSharingLock("--permits 2 --try")
	second.terminate(t)
	third.terminate(t)
	s.run(4, "", "lease", "get", "k")
}

func TestSharedLockAdmitsReadersAndNoWriter(t *testing.T) {
	s := newShell(t)
	first, second := s.startSharingLock("--shared"), s.startSharingLock("--shared")
	s.expectMatch(3, "lock k --try -- true", "2 holders")
	first.terminate(t)
	s.expectMatch(3, "lock k --wait 50ms -- true", "not free within")
	second.terminate(t)
	writer := s.startSharingLock("--try --holder writer")
	s.expectMatch(3, "lock k --shared --try -- true", `holder "writer"`)
	writer.terminate(t)
}

func TestRevocationEndsOnlyTheCommandOfThatHolder(t *testing.T) {
	s := newShell(t)
	kept, revoked := s.startSharingLock("--shared --ttl 1m"), s.startSharingLock("--shared --ttl 4s")
	s.expectMatch(0, "lease revoke k --lease-token "+revoked.token, "version")
	revoked.expectExit(t, 3, "")
	kept.terminate(t)
}

func TestLockRejectsInvalidSharing(t *testing.T) {
	s := newShell(t)
	s.expectMatch(2, "lock k --permits 0 -- true", "expected 1 to")
	s.expectMatch(2, "lock k --permits -1 -- true", "expected 1 to")
	s.expectMatch(2, "lock k --permits 2 --shared -- true", "permits.*shared")
}

func TestReleaseEndsTheCommandOfThatHolderWithoutRenewal(t *testing.T) {
	s := newShell(t)
	for _, sharing := range []string{"--shared", "--permits 2"} {
		kept, released := s.startSharingLock(sharing+" --ttl 1h"), s.startSharingLock(sharing+" --ttl 1h")
		s.expectMatch(0, "lease release k --token "+released.token, "version")
		released.expectExit(t, 3, "")
		next := s.startSharingLock(sharing + " --ttl 1h")
		s.expectMatch(0, "lease revoke k --immediate --lease-token "+next.token, "version")
		next.expectExit(t, 3, "")
		kept.terminate(t)
	}
}
