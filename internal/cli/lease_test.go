package cli_test

import (
	"strconv"
	"testing"
	"time"
)

func TestRepeatedAcquisitionFailsOnceItsLeaseHasEnded(t *testing.T) {
	s := newShell(t)
	arguments := []string{"lease", "acquire", "job", "--holder", "a", "--idempotency-key", "once"}
	token := s.runJSON(arguments...)["token"]
	expectText(t, s.runJSON(arguments...)["token"], token)
	s.run(0, "", "lease", "revoke", "job")
	s.run(3, "", arguments...)
}

func TestRevokedKeyIsFreeOnlyAfterAReleaseOrAnImmediateRevocation(t *testing.T) {
	s := newShell(t)
	for _, isAcknowledged := range []bool{true, false} {
		lease, err := s.Client.AcquireLease(t.Context(), "job", "w1", time.Hour, nil)
		if err != nil {
			t.Fatal(err)
		}
		token := strconv.FormatUint(lease.Token, 10)
		s.expectMatch(0, "lease revoke job", "w1")
		s.expectMatch(3, "lease renew job --token "+token, "lease lost")
		s.expectMatch(3, "lease acquire job --holder w2", `"w1" is revoked, and the key is free in (59m|1h)`)
		s.expectMatch(4, "lease get job", `"w1" is revoked`)
		if isAcknowledged {
			s.expectMatch(3, "lease release job --token "+token, "lease lost")
		} else {
			s.expectMatch(0, "lease revoke job --immediate", token)
		}
	}
	s.expectMatch(0, "lease acquire job --holder w2", "w2")
	s.expectMatch(0, "lease revoke --holder w2 --immediate", "revoked 1")
	s.expectMatch(4, "lease revoke job --immediate", "not found")
	s.expectMatch(0, "lease acquire job --holder w3", "w3")
}
