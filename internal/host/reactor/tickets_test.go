package reactor

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/limiter"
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

// A resumed session would show neither side's certificate. Release 0.4.0 sealed sessions with the cluster key.
func TestServerResumesNoTLSSession(t *testing.T) {
	server, dialer := startJoinableServer(t, &ticket.Keyring{})
	config, sessions := dialer.TLS.Clone(), &sessionCache{}
	config.VerifyConnection, config.ClientSessionCache, config.NextProtos = nil, sessions, []string{"epochkv-resumption"}
	connection, err := tls.Dial("tcp", server.address, config)
	dialed := newTestClient(t, connection, err)
	_, err = dialed.Write(frame.AppendMessage(nil, dialer.NewHello()))
	requireNoError(t, err)
	if dialed.expectOpenConnection(t); sessions.session != nil {
		t.Error("the server has sent a resumable session to a client of release 0.4.0, expected none")
	}
}

func TestLifetimeOfATicketIsThatOfItsKey(t *testing.T) {
	for isShortLived, expected := range map[bool]time.Duration{false: 12 * time.Hour, true: 10 * time.Minute} {
		keys := &ticket.Keyring{}
		keys.RotateIfDue(rand.Reader, isShortLived, nil, 0)
		server := &Server{config: Config{ClusterKeys: keys, Security: &Security{}}, datagrams: make([]*datagramServer, 1)}
		issued := server.issueTicket(Identity{EncodeClaims: func() ([]byte, time.Time) { return nil, time.Now().Add(100 * time.Hour) }})
		if actual := time.Duration(issued.LifetimeMs) * time.Millisecond; actual != expected {
			t.Errorf("the lifetime is %v with isShortLived %t, expected %v", actual, isShortLived, expected)
		}
	}
}

func TestRejectionAtTheConnectionLimitHasATicket(t *testing.T) {
	if eventLoopCount == 0 {
		t.Skip("a server without event loops has no datagram sockets, and issues no ticket")
	}
	keys := &ticket.Keyring{}
	keys.RotateIfDue(rand.Reader, true, nil, 0)
	config := Config{ClusterKeys: keys, Security: newMemberSecurity(t), Connections: &limiter.Pool{MaxTotal: 1}}
	config.Security.Authenticate = func(tls.ConnectionState) (Identity, error) {
		return Identity{
			Name: "tenant", CheckValidity: func() error { return nil },
			EncodeClaims: func() ([]byte, time.Time) { return nil, time.Now().Add(time.Hour) },
		}, nil
	}
	server, dialer := startServerWithDatagrams(t, config), transport.Dialer{TLS: config.Security.DialTLS, WantsTicket: true}
	dialClient(t, dialer, server.address).expectOpenConnection(t)
	rejected := dialClient(t, dialer, server.address)
	response, err := transport.ReadResponseOrGreeting(rejected.reader)
	requireNoError(t, err)
	if _, isValid := keys.Open(response.GetGreeting().GetTicket().GetSealed()); !isValid || response.Status != api.Status_STATUS_OVERLOADED {
		t.Errorf("the response is %v, expected STATUS_OVERLOADED with a valid ticket", response)
	}
	rejected.expectClosedConnection(t)
}

func withdrawKeys(keys *ticket.Keyring) {
	keys.Merge(nil, [][]byte{[]byte("removed")}, 0)
	keys.Merge([]*wire.ClusterKey{{Secret: bytes.Repeat([]byte{2}, 32)}}, nil, 0)
}
