package security

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/transport"
)

func TestResumedSessionRequiresTheDialedName(t *testing.T) {
	knownIssue := xfail.Mark(t)
	authority := newAuthority(t)
	first, second := newResumingNodes(t, authority)
	client := issue(t, authority, Identity{Name: "a", Role: RoleAdmin}, time.Hour)
	dialer := transport.Dialer{TLS: client.NewClientConfig(), Resumption: &transport.Resumption{}}
	second.host = first.host
	if name, _ := second.accept(t, dialer); name != "" {
		t.Fatal("a full handshake has accepted the certificate of another host")
	}
	first.accept(t, dialer)
	if name, didResume := second.accept(t, dialer); name != "" && didResume {
		knownIssue.Errorf("the client has accepted the node second under the name %s, expected a rejection", first.host)
	}
}
