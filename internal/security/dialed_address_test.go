package security

import (
	"crypto/tls"
	"net"
	"net/netip"
	"testing"
	"time"
)

// addressedConnection is a connection that reports remoteAddress as its peer.
type addressedConnection struct {
	net.Conn
	remoteAddress netip.AddrPort
}

func (c addressedConnection) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(c.remoteAddress) }

func TestHandshakeWithoutAServerNameVerifiesTheRemoteAddress(t *testing.T) {
	directory := t.TempDir()
	if err := newAuthority(t).Issue(directory, Identity{Name: "n1", Role: RoleMember}, []string{"127.0.0.2", "::2"}, time.Hour); err != nil {
		t.Fatal(err)
	}
	member, err := Load(directory, nil)
	if err != nil {
		t.Fatal(err)
	}
	for address, isValid := range map[string]bool{"127.0.0.2:7400": true, "[::2]:7400": true, "127.0.0.3:7400": false, "[::3]:7400": false} {
		serverSocket, clientSocket := net.Pipe()
		go func() {
			_ = tls.Server(serverSocket, member.NewServerConfig()).Handshake() // The client reports the result.
			serverSocket.Close()
		}()
		connection := addressedConnection{clientSocket, netip.MustParseAddrPort(address)}
		if err := tls.Client(connection, member.NewClientConfig()).Handshake(); (err == nil) != isValid {
			t.Errorf("remote address %s: error %v, expected success %t", address, err, isValid)
		}
		clientSocket.Close()
	}
}
