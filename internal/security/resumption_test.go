package security

import (
	"crypto/rand"
	"crypto/tls"
	"net"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/transport"
)

// resumingNode is a server whose certificate names only its host.
type resumingNode struct {
	*Credentials
	host string
	keys *ticket.Keyring
}

func newResumingNodes(t *testing.T, authority *Authority) (first, second resumingNode) {
	keys := &ticket.Keyring{}
	keys.RotateIfDue(rand.Reader, nil, 0)
	newNode := func(host string) resumingNode {
		directory := t.TempDir()
		check(t, authority.Issue(directory, Identity{Name: host, Role: RoleMember}, []string{host}, 48*time.Hour))
		credentials, err := Load(directory, nil)
		check(t, err)
		return resumingNode{credentials, host, keys}
	}
	return newNode("first"), newNode("second")
}

// accept returns the name that the node has authenticated, or "", and whether the handshake was a resumption.
func (n resumingNode) accept(t *testing.T, dialer transport.Dialer) (name string, didResume bool) {
	local, remote := transport.NewPipe(&net.TCPAddr{})
	defer local.Close()
	dialer.SkipsReverification, dialer.ConnectLocally = true, func(string) net.Conn { return remote }
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer remote.Close()
		if connection, err := dialer.Dial(t.Context(), n.host+":1"); err == nil {
			if _, err = connection.Read(make([]byte, 1)); err == nil && connection.ReverifyServer() != nil {
				t.Errorf("%s fails the periodic verification", n.host)
			}
		}
	}()
	server := tls.Server(local, transport.AllowResumption(n.NewServerConfig(), n.keys))
	if _, err := server.Read(make([]byte, transport.MaxHelloBytes)); err == nil {
		caller, err := n.Authenticate(server.ConnectionState())
		check(t, err)
		name, didResume = caller.Name, server.ConnectionState().DidResume
		_, _ = server.Write([]byte{0})
	}
	local.Close()
	<-done
	return name, didResume
}

func TestSessionResumesAtAnotherNodeOnlyWhileItsCertificatesHold(t *testing.T) {
	replaceFiles := func(t *testing.T, target, source *Credentials, names ...string) {
		for _, name := range names {
			check(t, os.Rename(filepath.Join(source.directory, name), filepath.Join(target.directory, name)))
		}
		time.Sleep(reloadInterval)
	}
	type setup struct {
		client, renewed, foreign *Credentials
		node                     *resumingNode
	}
	tests := []struct {
		name, expectedName string
		expectsResumption  bool
		change             func(*testing.T, setup)
	}{
		{"no change", "a", true, func(*testing.T, setup) {}},
		{"another cluster", "a", false, func(_ *testing.T, s setup) { s.node.keys = &ticket.Keyring{} }},
		{"an old session", "a", false, func(*testing.T, setup) { time.Sleep(13 * time.Hour) }},
		{"a renewed certificate", "b", false, func(t *testing.T, s setup) { replaceFiles(t, s.client, s.renewed, CertificateFile, KeyFile) }},
		{"the node drops the authority", "", false, func(t *testing.T, s setup) { replaceFiles(t, s.node.Credentials, s.foreign, AuthorityFile) }},
		{"the client drops the authority", "", false, func(t *testing.T, s setup) { replaceFiles(t, s.client, s.foreign, AuthorityFile) }},
	}
	for _, test := range tests {
		synctest.Test(t, func(t *testing.T) {
			authority := newAuthority(t)
			first, second := newResumingNodes(t, authority)
			s := setup{
				client:  issue(t, authority, Identity{Name: "a", Role: RoleAdmin}, 20*time.Hour),
				renewed: issue(t, authority, Identity{Name: "b", Role: RoleAdmin}, time.Hour),
				foreign: issue(t, newAuthority(t), Identity{Name: "c", Role: RoleAdmin}, time.Hour), node: &second,
			}
			dialer := transport.Dialer{TLS: s.client.NewClientConfig(), Resumption: &transport.Resumption{}}
			first.accept(t, dialer)
			second.accept(t, dialer)
			test.change(t, s)
			if name, didResume := second.accept(t, dialer); name != test.expectedName || didResume != test.expectsResumption {
				t.Errorf("%s: name %q and didResume %t, expected %q and %t", test.name, name, didResume, test.expectedName, test.expectsResumption)
			}
		})
	}
}

// Whoever has a cluster key can forge a session under it, and must not exchange that for one under a later key.
func TestResumptionsEndWithTheKeyOfTheFirstSession(t *testing.T) {
	authority := newAuthority(t)
	node, _ := newResumingNodes(t, authority)
	client := issue(t, authority, Identity{Name: "a", Role: RoleAdmin}, time.Hour)
	dialer := transport.Dialer{TLS: client.NewClientConfig(), Resumption: &transport.Resumption{}}
	node.accept(t, dialer)
	// Only the keyring's clock advances, so the dialer's own limit does not apply.
	for hourCount := 1; hourCount <= 26; hourCount++ {
		now := time.Duration(hourCount) * time.Hour
		node.keys.RotateIfDue(rand.Reader, nil, now)
		node.keys.Merge(node.keys.Export(now), nil, now)
		if _, didResume := node.accept(t, dialer); didResume != (hourCount != 25) {
			t.Errorf("didResume %t after %d hours, expected a full handshake only after 25", didResume, hourCount)
		}
	}
}
