package reactor

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/transport"
)

// startJoinableServer returns a server with keys, and a dialer with a ticket.
func startJoinableServer(t *testing.T, keys *ticket.Keyring) (testServer, transport.Dialer) {
	keys.RotateIfDue(rand.Reader, true, nil, 0)
	config := Config{ClusterKeys: keys, ValidityCheckInterval: time.Millisecond, Security: newMemberSecurity(t)}
	server, dialer := startServerWithDatagrams(t, config), transport.Dialer{TLS: config.Security.DialTLS}
	dialClient(t, dialer, server.address).expectOpenConnection(t)
	sealed, secret := keys.Issue(rand.Reader, nil, time.Now().Add(time.Hour))
	dialer.Ticket = &api.Ticket{Sealed: sealed, Secret: secret}
	return server, dialer
}

func (c testClient) isJoined() bool { return c.Conn.(*transport.Conn).IsJoined() }

func (c testClient) expectClosedConnection(t *testing.T) {
	t.Helper()
	if response, err := c.receive(); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("response %v, error %v, expected a closed connection", response, err)
	}
}

func TestJoinedConnectionCarriesFramesOfAnySizeWithoutAHandshake(t *testing.T) {
	server, dialer := startJoinableServer(t, &ticket.Keyring{})
	joined := dialClient(t, dialer, server.address)
	for valueBytes := 1; valueBytes < api.MaxClientFrameBytes; valueBytes = 3*valueBytes + 1 {
		value := make([]byte, valueBytes)
		_, _ = rand.Read(value)
		joined.send(t, &api.Request{CallId: 1, Value: value})
		if response, err := joined.receive(); !bytes.Equal(response.GetValue(), value) {
			t.Fatalf("a value of %d bytes returned with %d, and the error %v", valueBytes, len(response.GetValue()), err)
		}
	}
	if stats := server.GetStats(); stats.JoinedConnectionCount != 1 || stats.HandshakeCount != 1 {
		t.Errorf("%d joined connections and %d handshakes, expected 1 and only that of the set-up", stats.JoinedConnectionCount, stats.HandshakeCount)
	}
}

func TestJoinedConnectionGetsNeitherATicketNorAMembersRights(t *testing.T) {
	server, dialer := startJoinableServer(t, &ticket.Keyring{})
	dialer.WantsTicket = true
	if response, err := transport.ReadResponseOrGreeting(dialClient(t, dialer, server.address).reader); err != nil || response.Greeting.Ticket != nil {
		t.Errorf("the greeting is %v with the error %v, expected one without a ticket", response, err)
	}
	dialer.MemberName = "n2"
	dialClient(t, dialer, server.address).expectRejection(t, api.Status_STATUS_PERMISSION_DENIED, "a ticket")
}

func TestJoinedConnectionEndsWithItsTicket(t *testing.T) {
	keys := &ticket.Keyring{}
	server, dialer := startJoinableServer(t, keys)
	withdrawn := dialClient(t, dialer, server.address)
	dialer.Ticket.Sealed, dialer.Ticket.Secret = keys.Issue(rand.Reader, nil, time.Now().Add(300*time.Millisecond))
	if expiring := dialClient(t, dialer, server.address); expiring.isJoined() { // A slow machine misses the lifetime.
		expiring.expectClosedConnection(t)
	}
	withdrawn.expectOpenConnection(t)
	withdrawKeys(keys)
	withdrawn.expectClosedConnection(t)
}

func TestDialWithAnUnusableTicketMakesAHandshake(t *testing.T) {
	server, dialer := startJoinableServer(t, &ticket.Keyring{})
	valid := dialer.Ticket
	for name, unusable := range map[string]*api.Ticket{
		"forged": {Sealed: valid.Sealed[1:], Secret: valid.Secret}, "stolen": {Sealed: valid.Sealed, Secret: make([]byte, 32)},
	} {
		dialer.Ticket = unusable
		dialed := dialClient(t, dialer, server.address)
		if dialed.expectOpenConnection(t); dialed.isJoined() {
			t.Errorf("a %s ticket has opened a connection", name)
		}
	}
	server.SetClientOutage(true)
	dialer.Ticket = valid
	if _, err := dialer.Dial(context.Background(), server.address); !errors.Is(err, transport.ErrNodeUnavailable) {
		t.Errorf("a dial in an outage has the error %v, expected %v", err, transport.ErrNodeUnavailable)
	}
}

// recordingConn keeps what is written.
type recordingConn struct {
	net.Conn
	written bytes.Buffer
}

func (r *recordingConn) Write(data []byte) (int, error) {
	r.written.Write(data)
	return r.Conn.Write(data)
}

func TestReplayedConnectionDeliversNoRequest(t *testing.T) {
	server, dialer := startJoinableServer(t, &ticket.Keyring{})
	dialSocket := func() net.Conn {
		socket, err := net.Dial("tcp", server.address)
		return newTestClient(t, socket, err).Conn
	}
	recording := &recordingConn{Conn: dialSocket()}
	dialer.ConnectLocally = func(string) net.Conn { return recording }
	original := dialClient(t, dialer, server.address)
	original.expectOpenConnection(t)
	replay := dialSocket()
	_, err := replay.Write(recording.written.Bytes())
	requireNoError(t, err)
	answer, _ := io.ReadAll(replay)
	server.Call(func() {
		if !original.isJoined() || server.totalRequestCount != 2 || len(answer) > len(dialer.Ticket.Sealed) {
			t.Errorf("%d requests and an answer of %d bytes, expected 2 with that of the set-up, and only the accept", server.totalRequestCount, len(answer))
		}
	})
}
