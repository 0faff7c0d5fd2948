package cli_test

import (
	"testing"

	"github.com/epochkv/epochkv/client"
)

func TestSessionCommandsAttachListAndEndKeys(t *testing.T) {
	s := newShell(t)
	token := s.runJSON("session", "open", "host", "--holder", "h", "--ttl", "1h")["token"]
	attachment := " --session host --session-token " + token
	s.expectMatch(0, "lease acquire job --holder h"+attachment, "\nttl 0s\n.*\nsession host\n")
	s.expectMatch(0, "lease get job", "\nremaining -\n")
	s.expectMatch(0, "put member up"+attachment, "version")
	s.expectMatch(3, "put other up --session job --session-token 1", `"job" has no session`)
	s.expectMatch(0, "session list", "^host\th\t[^\n]*\n$")
	s.expectMatch(0, "session keys host", "^job\t.*\nmember\t\\d+\tup\n$")
	s.expectMatch(3, "lease revoke job", `attached to session "host"`)
	s.expectMatch(0, "session revoke-all", "revoked 1")
	s.expectMatch(3, "lease acquire job --holder next", "held")
	s.expectMatch(3, "lease release host --token "+token, "lease lost")
	if _, err := s.Client.Lock(t.Context(), "job", client.LeaseOptions{}); err != nil {
		t.Fatal(err)
	}
}

func TestSharedKeyCommandsNameEachHolder(t *testing.T) {
	s := newShell(t)
	token := s.runJSON("lease", "acquire", "pool", "--holder", "a", "--permits", "2")["token"]
	s.expectMatch(0, "lease acquire pool --holder b --permits 2", "holder b")
	s.expectMatch(3, "lease acquire pool --holder c --permits 2", "2 holders")
	s.expectMatch(2, "lease acquire pool --holder c --permits 0", "expected 1 to")
	s.expectMatch(0, "lease get pool", "^holders 2\n")
	s.expectMatch(0, "lease history pool", `\na .*held\nb .*held\n$`)
	s.expectMatch(3, "lease revoke pool", "--lease-token")
	s.expectMatch(0, "lease revoke pool --immediate --lease-token "+token, "version")
	s.expectMatch(0, "lease acquire pool --holder c --permits 2", "holder c")
}

func TestTransferCommandsPassALeaseOn(t *testing.T) {
	s := newShell(t)
	token := s.runJSON("txn", "acquire", "{j}a", "w1", "1m", "acquire", "{j}b", "w1", "1m")["version"]
	s.expectMatch(0, "txn release {j}a "+token+" transfer {j}b "+token+" w2", "version")
	s.expectMatch(3, "lease claim {j}b --holder w3", `holder "w2"`)
	token = s.runJSON("lease", "claim", "{j}b", "--holder", "w2")["token"]
	s.expectMatch(0, "lease transfer {j}b --to w3 --token "+token, "version")
	s.expectMatch(3, "lease renew {j}b --token "+token, "lease lost")
	s.expectMatch(0, "lease claim {j}b --holder w3", "ttl 1m")
}
