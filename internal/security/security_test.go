package security

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/api"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectError(t *testing.T, description string, err error, expectedText string) {
	t.Helper()
	if expectedText == "" && err != nil || expectedText != "" && (err == nil || !strings.Contains(err.Error(), expectedText)) {
		t.Errorf("%s: error %v, expected %q", description, err, expectedText)
	}
}

func newAuthority(t *testing.T) *Authority {
	authority, err := CreateAuthority(t.TempDir(), DefaultAuthorityValidity)
	check(t, err)
	return authority
}

func issue(t *testing.T, authority *Authority, identity Identity, validity time.Duration) *Credentials {
	directory := t.TempDir()
	check(t, authority.Issue(directory, identity, []string{"server"}, validity))
	credentials, err := Load(directory, nil)
	check(t, err)
	return credentials
}

// shakeHands returns the server's state, and the errors of both sides.
func shakeHands(server, client *Credentials, serverName string) (tls.ConnectionState, error) {
	serverSocket, clientSocket := net.Pipe()
	// A pipe has no buffer, so an alert can block its sender until the deadline.
	_ = serverSocket.SetDeadline(time.Now().Add(time.Millisecond))
	_ = clientSocket.SetDeadline(time.Now().Add(time.Millisecond))
	config := client.NewClientConfig()
	config.ServerName = serverName
	clientErr := make(chan error)
	go func() { clientErr <- tls.Client(clientSocket, config).Handshake() }()
	accepted := tls.Server(serverSocket, server.NewServerConfig())
	err := errors.Join(accepted.Handshake(), <-clientErr)
	return accepted.ConnectionState(), err
}

func TestConcurrentHandshakesVerifyTheirOwnAddresses(t *testing.T) {
	authority, directory := newAuthority(t), t.TempDir()
	if err := authority.Issue(directory, Identity{Name: "n1", Role: RoleMember}, []string{"127.0.0.2", "::2"}, time.Hour); err != nil {
		t.Fatal(err)
	}
	member, err := Load(directory, nil)
	if err != nil {
		t.Fatal(err)
	}
	shared := member.NewClientConfig()
	var handshakes sync.WaitGroup
	for range 8 {
		for serverName, isValid := range map[string]bool{"127.0.0.2": true, "::2": true, "127.0.0.3": false, "::3": false, "": false} {
			handshakes.Go(func() {
				serverSocket, clientSocket := net.Pipe()
				defer clientSocket.Close()
				go func() {
					_ = tls.Server(serverSocket, member.NewServerConfig()).Handshake() // The client reports the result.
					serverSocket.Close()
				}()
				config := shared.Clone()
				config.ServerName = serverName
				if err := tls.Client(clientSocket, config).Handshake(); (err == nil) != isValid {
					t.Errorf("server name %q: error %v, expected success %t", serverName, err, isValid)
				}
			})
		}
	}
	handshakes.Wait()
}

func TestOnlyAMemberOfTheAuthorityMayServe(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newAuthority(t)
		member, admin := Identity{Name: "n1", Role: RoleMember}, Identity{Name: "alice", Role: RoleAdmin}
		client := issue(t, authority, admin, time.Hour)
		for _, test := range []struct {
			server               *Credentials
			serverName, expected string
		}{
			{issue(t, authority, member, time.Hour), "server", ""},
			{issue(t, authority, member, time.Hour), "other", "not other"},
			{issue(t, newAuthority(t), member, time.Hour), "server", "unknown authority"},
			{client, "server", "incompatible key usage"},
		} {
			_, err := shakeHands(test.server, client, test.serverName)
			expectError(t, "handshake", err, test.expected)
		}

		// Another tool may give a client's certificate the usage of a server.
		certificate, _, err := createCertificate(&x509.Certificate{Subject: client.GetCertificate().Subject, URIs: []*url.URL{admin.encodeURI()}}, time.Hour, authority)
		check(t, err)
		chain, err := parseCertificates(certificate)
		check(t, err)
		expectError(t, "verifyServer", client.verifyServer(tls.ConnectionState{PeerCertificates: chain}), "has role admin, expected member")
	})
}

func TestFilesReloadAndEndEstablishedTrust(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member, admin := Identity{Name: "n1", Role: RoleMember}, Identity{Name: "alice", Role: RoleAdmin}
		first, second := newAuthority(t), newAuthority(t)
		server, client := issue(t, first, member, time.Hour), issue(t, first, admin, time.Hour)
		state, err := shakeHands(server, client, "server")
		check(t, err)
		replace := func(target, source *Credentials, names ...string) {
			for _, name := range names {
				check(t, os.Rename(filepath.Join(source.directory, name), filepath.Join(target.directory, name)))
			}
			time.Sleep(reloadInterval)
		}

		nextServer := issue(t, second, member, time.Hour)
		replace(server, nextServer, KeyFile)
		_, err = shakeHands(server, client, "server")
		expectError(t, "with a key that does not match yet", err, "")

		replace(server, nextServer, CertificateFile, AuthorityFile)
		_, err = server.Authenticate(state)
		expectError(t, "the earlier connection", err, "no longer in ca.crt")
		for _, expectedCount := range []int{2, 1} {
			if count := len(server.ListAuthorities()); count != expectedCount {
				t.Errorf("%d authorities are listed, expected %d: the removed one only for %v", count, expectedCount, removalDelay)
			}
			time.Sleep(removalDelay)
		}

		replace(client, issue(t, second, admin, time.Minute), KeyFile, CertificateFile, AuthorityFile)
		state, err = shakeHands(server, client, "server")
		expectError(t, "after both have reloaded", err, "")

		time.Sleep(time.Minute)
		expectError(t, "the connection after the expiry", server.CheckChains(state.VerifiedChains), "expired at")
		_, err = Load(client.directory, nil)
		expectError(t, "Load", err, `"alice" expired at`)
	})
}

func TestIssueKeepsRightsAndOverwritesNothing(t *testing.T) {
	authority := newAuthority(t)
	identity := Identity{Name: "a", Role: RoleClient, ReadPrefixes: []string{"", "a&write=b c"}, WritePrefixes: []string{"{x}/\xff#"}}
	credentials := issue(t, authority, identity, time.Hour)
	if actual := credentials.GetIdentity(); !reflect.DeepEqual(actual, identity) {
		t.Errorf("identity %q, expected %q", actual, identity)
	}
	keyPath := filepath.Join(credentials.directory, KeyFile)
	if info, err := os.Stat(keyPath); err != nil || info.Mode() != 0o600 {
		t.Errorf("key file %v, error %v, expected mode 0600", info, err)
	}
	check(t, os.Remove(keyPath))
	if err := authority.Issue(credentials.directory, identity, nil, time.Hour); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Issue: error %v, expected %v", err, fs.ErrExist)
	}
	if _, err := os.Stat(keyPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("key of the failed Issue: error %v, expected %v", err, fs.ErrNotExist)
	}
}

func TestAmbiguousRightsAreRejected(t *testing.T) {
	for uris, expected := range map[string]string{
		"spiffe://example/a":               "has 0 URIs",
		"epochkv:admin epochkv:member":     "has 2 URIs",
		"epochkv:root":                     `role "root"`,
		"epochkv:admin?read=a":             "takes no prefix",
		"epochkv:client?read=a&except=a/b": "unknown parameters",
	} {
		certificate := &x509.Certificate{}
		certificate.Subject.CommonName = "a"
		for text := range strings.FieldsSeq(uris) {
			uri, err := url.Parse(text)
			check(t, err)
			certificate.URIs = append(certificate.URIs, uri)
		}
		_, err := ParseIdentity(certificate)
		expectError(t, uris, err, expected)
	}
}

func TestClientRightsCoverEveryOperation(t *testing.T) {
	caller := NewCaller(Identity{Name: "a", Role: RoleClient, ReadPrefixes: []string{"read/"}, WritePrefixes: []string{"write/"}})
	const anyKey, readable, writable = "write/k read/k other/k write", "write/k read/k", "write/k"
	allowedKeys := map[string]string{
		"ROUTES": anyKey, "PING": anyKey, "PROBE": readable, "STREAM": readable,
		"GET": readable, "LIST": readable, "WATCH": readable, "LOCK_WAIT": readable, "RESOLVE": readable,
		"PUT": writable, "DELETE": writable, "LEASE_ACQUIRE": writable, "LEASE_RENEW": writable, "LEASE_RELEASE": writable,
		"LOCK_ENQUEUE": writable, "LOCK_REFRESH": writable, "LOCK_CANCEL": writable, "TRANSACTION": writable,
		"LEASE_HISTORY": readable, "FENCE_RESET": writable, "MARK_PREFIX": writable, "LEASE_TRANSFER": writable, "LEASE_CLAIM": writable,
	}
	for name, operation := range api.Operation_value {
		var allowed []string
		for key := range strings.FieldsSeq(anyKey) {
			request := &api.Request{Operation: api.Operation(operation), Key: []byte(key), Scope: 2, Transaction: &api.Transaction{
				Conditions: []*api.Condition{{Key: []byte("read/k")}},
				Operations: []*api.TransactionOperation{{Operation: api.Operation_OPERATION_DELETE, Key: []byte(key)}},
			}}
			request.Stream = &api.StreamChange{Watches: []*api.StreamWatch{{Key: []byte("read/")}, {Key: []byte(key)}}}
			if caller.Authorize(request) != nil {
				continue
			}
			allowed = append(allowed, key)
			if count := testing.AllocsPerRun(10, func() { _ = caller.Authorize(request) }); count != 0 || request.Scope != caller.scope {
				t.Errorf("%s: %v allocations and scope %d, expected 0 and %d", name, count, request.Scope, caller.scope)
			}
		}
		if actual, expected := strings.Join(allowed, " "), allowedKeys[strings.TrimPrefix(name, "OPERATION_")]; actual != expected {
			t.Errorf("%s is allowed on %q, expected %q", name, actual, expected)
		}
	}
}

func TestClientMayNotMarkARequestAsARestore(t *testing.T) {
	caller := NewCaller(Identity{Name: "a", Role: RoleClient, WritePrefixes: []string{""}})
	request := &api.Request{Operation: api.Operation_OPERATION_LEASE_ACQUIRE, Key: []byte("key"), IsRestore: true}
	expectError(t, "Authorize", caller.Authorize(request), "does not permit a restore")
}

func BenchmarkAuthorize(b *testing.B) {
	caller := NewCaller(Identity{Name: "a", Role: RoleClient, ReadPrefixes: []string{"config/"}, WritePrefixes: []string{"jobs/", "leases/"}})
	request := &api.Request{Operation: api.Operation_OPERATION_LEASE_RENEW, Key: []byte("leases/worker-17")}
	for b.Loop() {
		if err := caller.Authorize(request); err != nil {
			b.Fatal(err)
		}
	}
}

func TestPEMFilesAreReadWholeOrRejected(t *testing.T) {
	directory, second := issue(t, newAuthority(t), Identity{Name: "alice", Role: RoleAdmin}, time.Hour).directory, string(newAuthority(t).bundle)
	for _, name := range []string{AuthorityFile, CertificateFile, KeyFile} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		check(t, err)
		check(t, os.WriteFile(filepath.Join(directory, name), []byte("\uFEFF"+strings.ReplaceAll(string(content), "\n", "\r\n")), 0o600))
	}
	_, err := Load(directory, nil)
	expectError(t, "byte order marks and CRLF", err, "")

	for description, test := range map[string]struct{ appended, expected string }{
		"byte order mark":  {"\uFEFF" + second, ""},
		"commented out":    {"# " + strings.ReplaceAll(second, "\n", "\n# ") + "\n" + second, ""},
		"truncated":        {second[:len(second)/2], "1 of 2 PEM blocks are malformed"},
		"no final newline": {strings.TrimSpace(second) + second, "2 of 3 PEM blocks are malformed"},
	} {
		check(t, os.WriteFile(filepath.Join(directory, AuthorityFile), []byte(second+test.appended), 0o600))
		credentials, err := Load(directory, nil)
		if expectError(t, description, err, test.expected); err == nil && len(credentials.current.Load().roots) != 2 {
			t.Errorf("%s: %d authorities, expected 2", description, len(credentials.current.Load().roots))
		}
	}
}

func TestMemberDoesNotReloadAnotherRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := newAuthority(t)
		server := issue(t, authority, Identity{Name: "n1", Role: RoleMember}, time.Hour)
		check(t, os.RemoveAll(server.directory))
		check(t, authority.Issue(server.directory, Identity{Name: "alice", Role: RoleAdmin}, nil, time.Hour))
		time.Sleep(reloadInterval)
		if identity := server.GetIdentity(); identity.Role != RoleMember {
			t.Errorf("identity %q after the reload, expected the member's", identity)
		}
	})
}

func TestConnectionEndsWithAnyCertificateOfItsChain(t *testing.T) {
	authority := newAuthority(t)
	server := issue(t, authority, Identity{Name: "n1", Role: RoleMember}, time.Hour)
	intermediate := &x509.Certificate{NotAfter: time.Now().Add(-time.Second)}
	intermediate.Subject.CommonName = "intermediate"
	chains := [][]*x509.Certificate{{server.GetCertificate(), intermediate, authority.pair.Leaf}}
	expectError(t, "expired chain", server.CheckChains(chains), `"intermediate" expired at`)
	expectError(t, "with a second chain", server.CheckChains(append(chains, []*x509.Certificate{server.GetCertificate(), authority.pair.Leaf})), "")
}

func TestUnusableKeyIsNamed(t *testing.T) {
	directory := issue(t, newAuthority(t), Identity{Name: "alice", Role: RoleAdmin}, time.Hour).directory
	check(t, os.WriteFile(filepath.Join(directory, KeyFile), pem.EncodeToMemory(&pem.Block{Type: "ENCRYPTED PRIVATE KEY"}), 0o600))
	_, err := Load(directory, nil)
	expectError(t, "Load", err, "unencrypted key in tls.key")
}
