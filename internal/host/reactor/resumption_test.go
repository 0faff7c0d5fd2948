package reactor

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/security"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/frame"
	"github.com/epochkv/epochkv/internal/wire"
)

// newMemberSecurity returns the settings of a member, for which every certificate and ticket is a member's.
func newMemberSecurity(t *testing.T) *Security {
	authority, err := security.CreateAuthority(t.TempDir(), time.Hour)
	requireNoError(t, err)
	directory := t.TempDir()
	requireNoError(t, authority.Issue(directory, security.Identity{Name: "m", Role: security.RoleMember}, []string{"127.0.0.1"}, time.Minute*30))
	credentials, err := security.Load(directory, nil)
	requireNoError(t, err)
	member := Identity{IsMember: true, CheckValidity: func() error { return nil }}
	return &Security{
		ServerTLS: credentials.NewServerConfig(), DialTLS: credentials.NewClientConfig(),
		Authenticate: func(tls.ConnectionState) (Identity, error) { return member, nil },
		DecodeClaims: func([]byte) (Identity, error) { return member, nil },
	}
}

// startResumingServer returns a server with keys, and a member's dialer that has a TLS session and a full connection.
func startResumingServer(t *testing.T, keys *ticket.Keyring) (testServer, transport.Dialer, testClient) {
	keys.RotateIfDue(rand.Reader, nil, 0)
	config := Config{ClusterKeys: keys, ValidityCheckInterval: time.Millisecond, Security: newMemberSecurity(t)}
	server := startServerWithDatagrams(t, config)
	dialer := transport.Dialer{TLS: config.Security.DialTLS, Resumption: &transport.Resumption{}}
	full := dialClient(t, dialer, server.address)
	full.expectOpenConnection(t)
	return server, dialer, full
}

func (c testClient) expectOpenConnection(t *testing.T) {
	t.Helper()
	c.send(t, &api.Request{CallId: 1, Operation: api.Operation_OPERATION_GET})
	if response, err := c.receive(); err != nil || response.CallId != 1 {
		t.Fatalf("response %v, error %v, expected call ID 1", response, err)
	}
}

// sessionCache keeps the latest session.
type sessionCache struct{ session *tls.ClientSessionState }

func (c *sessionCache) Get(string) (*tls.ClientSessionState, bool) {
	return c.session, c.session != nil
}
func (c *sessionCache) Put(_ string, session *tls.ClientSessionState) { c.session = session }

func TestResumedConnectionCarriesNoMemberMessages(t *testing.T) {
	server, dialer, _ := startResumingServer(t, &ticket.Keyring{})
	config := dialer.TLS.Clone()
	config.VerifyConnection, config.ClientSessionCache, config.NextProtos = nil, &sessionCache{}, []string{"epochkv-resumption"}
	for _, expectsResumption := range []bool{false, true} {
		connection, err := tls.Dial("tcp", server.address, config)
		member := newTestClient(t, connection, err)
		_, err = member.Write(frame.AppendMessage(nil, transport.Dialer{MemberName: "n2"}.NewHello()))
		requireNoError(t, err)
		response, err := transport.ReadResponseOrGreeting(member.reader)
		requireNoError(t, err)
		didResume, isDenied := connection.ConnectionState().DidResume, response.Status == api.Status_STATUS_PERMISSION_DENIED
		if didResume != expectsResumption || isDenied != expectsResumption {
			t.Errorf("didResume %t and isDenied %t, expected %t for both", didResume, isDenied, expectsResumption)
		}
	}
}

func TestWithdrawalOfKeysClosesOnlyResumedConnections(t *testing.T) {
	keys := &ticket.Keyring{}
	server, dialer, full := startResumingServer(t, keys)
	resumed := dialClient(t, dialer, server.address)
	resumed.expectOpenConnection(t)
	withdrawKeys(keys)
	resumed.expectClosedConnection(t)
	full.expectOpenConnection(t)
}

func TestResumedConnectionOutlivesItsKeyForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys, identity := &ticket.Keyring{}, Identity{CheckValidity: func() error { return nil }}
		keys.RotateIfDue(rand.Reader, nil, 0)
		(&Server{config: Config{ClusterKeys: keys}}).limitResumedIdentity(&identity, keys.GetWithdrawalCount())
		keys.RotateIfDue(rand.Reader, nil, 100*time.Hour)
		time.Sleep(minResumedLifetime)
		requireNoError(t, identity.CheckValidity())
		time.Sleep(minResumedLifetime)
		if err := identity.CheckValidity(); !errors.Is(err, errResumptionExpired) {
			t.Errorf("error %v after %v, expected %v", err, 2*minResumedLifetime, errResumptionExpired)
		}
	})
}

func TestHelloAfterAWithdrawalGetsNoTicketForAResumedSession(t *testing.T) {
	keys := &ticket.Keyring{}
	keys.RotateIfDue(rand.Reader, nil, 0)
	server := &Server{config: Config{ClusterKeys: keys, Security: &Security{}}, datagrams: make([]*datagramServer, 1)}
	identity := Identity{
		CheckValidity: func() error { return nil }, EncodeClaims: func() ([]byte, time.Time) { return nil, time.Now().Add(time.Hour) },
	}
	server.limitResumedIdentity(&identity, keys.GetWithdrawalCount())
	before := server.issueTicket(identity)
	withdrawKeys(keys)
	if after := server.issueTicket(identity); before == nil || after != nil {
		t.Errorf("ticket %v before the withdrawal and %v after it, expected only the first", before, after)
	}
}

func withdrawKeys(keys *ticket.Keyring) {
	keys.Merge(nil, [][]byte{[]byte("removed")}, 0)
	keys.Merge([]*wire.ClusterKey{{Secret: bytes.Repeat([]byte{2}, 32)}}, nil, 0)
}
