package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// Dialer opens connections to a node or a controller member. The zero value dials as a plaintext client.
type Dialer struct {
	// TLS enables TLS if it is not nil. An empty ServerName stands for the host of the dialed address.
	// Its VerifyConnection runs again every 2 seconds, and an error closes the connection.
	TLS *tls.Config
	// SkipsReverification leaves that to the caller, who calls Conn.ReverifyServer.
	SkipsReverification bool
	// Ticket, if not nil, replaces the TLS handshake by a join. If that fails at a node that runs, Dial connects again for TLS.
	Ticket *api.Ticket
	// MemberName is the ID of the dialing member. It is empty for a client.
	MemberName string
	// ExpectedMemberName, ExpectedAddress and ExpectedClusterID, if set, make any other server reject the connection
	// with STATUS_WRONG_SERVER.
	ExpectedMemberName string
	ExpectedAddress    string
	ExpectedClusterID  uint64
	// ReturnAddress, if set, asks the server to send its messages for that address on the connection.
	ReturnAddress string
	// UserTimeout, if positive, fails a connection whose sent data stays unacknowledged for that long. It needs Linux.
	UserTimeout time.Duration
	// Rotation, if not nil, selects among the IP addresses of a name. Otherwise each dial starts with the resolver's first.
	Rotation *Rotation
	// IsRelay declares that a node dials for its own callers, so that a server at its connection limit admits it.
	IsRelay bool
	// SourceIP, if valid, is the local address.
	SourceIP netip.Addr
	// WantsTicket asks for a ticket in the greeting.
	WantsTicket bool
	// OmitsHello leaves Hello to the caller, who must write only through an Outbox whose first frame is NewHello.
	// The end of the TLS handshake, Hello and the first requests then share a segment.
	OmitsHello bool
	// ConnectTimeout, if positive, bounds the lookup and TCP's handshake. OnConnect, if set, is called after them.
	ConnectTimeout time.Duration
	OnConnect      func()
	// ConnectLocally, if set, returns a connection to the server at address if that is in this process, and otherwise nil.
	ConnectLocally func(address string) net.Conn

	// resolver replaces systemResolver in tests.
	resolver *resolver
}

// Dial connects to address and sends Hello, without waiting for the greeting.
// ctx bounds only the dial and the TLS handshake.
func (d Dialer) Dial(ctx context.Context, address string) (*Conn, error) {
	var plain net.Conn
	if d.ConnectLocally != nil {
		plain = d.ConnectLocally(address)
	}
	if plain == nil {
		var err error
		if plain, err = d.connect(ctx, address); err != nil {
			return nil, err
		}
		if d.OnConnect != nil {
			d.OnConnect()
		}
	}
	if d.Ticket == nil {
		return d.shakeHands(ctx, plain, address)
	}
	connection, err := joinNode(ctx, plain, d.Ticket)
	switch {
	case err == nil:
		return d.sendHello(connection, address)
	case errors.Is(err, ErrNodeUnavailable) || ctx.Err() != nil:
		return nil, fmt.Errorf("joining %s: %w", address, err)
	default:
		d.Ticket, d.OnConnect = nil, nil
		return d.Dial(ctx, address)
	}
}

func (d Dialer) shakeHands(ctx context.Context, plain net.Conn, address string) (*Conn, error) {
	var config *tls.Config
	certificates := &certificateRecord{}
	if d.TLS != nil {
		config = newDialConfig(d.TLS, address, certificates)
		if d.MemberName != "" {
			config.NextProtos = []string{linkProtocol}
		}
	}
	buffer := &flightBuffer{isHolding: d.OmitsHello}
	connection := newConn(plain, config, buffer.newClient)
	connection.certificates = certificates
	if config != nil {
		if err := buffer.shakeHands(ctx, connection.secure); err != nil {
			connection.Close()
			return nil, err
		}
	}
	if certificates.verifyServer != nil && !d.SkipsReverification {
		connection.scheduleReverification()
	}
	return d.sendHello(connection, address)
}

func (d Dialer) sendHello(connection *Conn, address string) (*Conn, error) {
	if d.OmitsHello {
		return connection, nil
	}
	if _, err := connection.Write(frame.AppendMessage(nil, d.NewHello())); err != nil {
		connection.Close()
		return nil, fmt.Errorf("sending Hello to %s: %w", address, err)
	}
	return connection, nil
}
