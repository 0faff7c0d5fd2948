package transport

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

// A client with a ticket opens a connection by a join, which needs no public-key operation, in place of a TLS handshake.
// docs/internals/protocol.md has the formats, and journal/joined-connections.md the reasons.
//
// A join is: joinMarker, the ticket's size in 2 bytes, the client's nonce, and the ticket.
// Its answer is a JoinAnswer. JoinAccepted is followed by the node's nonce and an empty record.
const (
	// joinMarker starts neither a TLS record nor a Hello's frame.
	joinMarker      = 1
	joinNonceBytes  = 16
	joinHeaderBytes = 1 + 2 + joinNonceBytes
	maxTicketBytes  = 2 << 10
	// joinTimeout bounds the wait for the answer. A firewall may drop what is not TLS.
	joinTimeout = 5 * time.Second
)

// JoinAnswer is the first byte that a node sends on a connection that has started with a join.
type JoinAnswer byte

const (
	// JoinUnavailable comes from a node that is starting or stopping. It is like a refused connection.
	JoinUnavailable JoinAnswer = iota + 1
	// JoinNeedsTLS refuses the ticket.
	JoinNeedsTLS
	// JoinAccepted opens the connection.
	JoinAccepted
)

// ErrNodeUnavailable is the cause of a dial or a session that a node has refused for now.
var ErrNodeUnavailable = errors.New("the node is starting or stopping")

// Join is the start of a connection, which anyone can have sent or replayed. Only the client's first record shows that
// it has the ticket's secret.
type Join struct {
	Ticket      []byte
	clientNonce []byte
}

// ReadJoin precedes the TLS handshake of an accepted connection. It returns nil if the client starts such a handshake.
func (c *Conn) ReadJoin() (*Join, error) {
	s := &c.socket
	start := make([]byte, joinHeaderBytes)
	count, err := io.ReadAtLeast(s.Conn, start, 1)
	if err != nil || start[0] != joinMarker {
		s.unread = start[:count]
		return nil, err
	}
	if _, err := io.ReadFull(s.Conn, start[count:]); err != nil {
		return nil, err
	}
	ticketBytes := int(binary.BigEndian.Uint16(start[1:]))
	if ticketBytes > maxTicketBytes {
		return nil, fmt.Errorf("a join has a ticket of %d bytes, expected at most %d", ticketBytes, maxTicketBytes)
	}
	join := &Join{Ticket: make([]byte, ticketBytes), clientNonce: start[joinHeaderBytes-joinNonceBytes:]}
	if _, err := io.ReadFull(s.Conn, join.Ticket); err != nil {
		return nil, err
	}
	return join, nil
}

// RefuseJoin sends answer. The caller then closes the connection.
func (c *Conn) RefuseJoin(answer JoinAnswer) { _, _ = c.socket.Write([]byte{byte(answer)}) }

// AcceptJoin protects the connection with keys from secret. Each join, a replayed one too, gets a new nonce and so new keys.
func (c *Conn) AcceptJoin(join *Join, secret []byte) error {
	nodeNonce := drawNonce()
	c.setRecordLayer(newRecordLayer(&c.socket, secret, slices.Concat(join.clientNonce, nodeNonce), false))
	_, err := c.socket.Write(c.joined.appendRecord(append([]byte{byte(JoinAccepted)}, nodeNonce...), nil))
	return err
}

// IsJoined reports whether a join has opened the connection.
func (c *Conn) IsJoined() bool { return c.joined != nil }

func (c *Conn) setRecordLayer(layer *recordLayer) {
	c.Conn, c.joined, c.secure, c.socket.isSecure = layer, layer, nil, false
}

func drawNonce() []byte {
	nonce := make([]byte, joinNonceBytes)
	_, _ = rand.Read(nonce) // It never returns an error.
	return nonce
}

// joinNode returns a connection whose node has shown that it can open ticket. It closes plain after an error.
func joinNode(ctx context.Context, plain net.Conn, ticket *api.Ticket) (*Conn, error) {
	connection := newConn(plain, nil, nil)
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	stopClosing := context.AfterFunc(ctx, func() { connection.Close() })
	err := connection.exchangeJoin(ticket)
	if !stopClosing() {
		err = ctx.Err()
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}

func (c *Conn) exchangeJoin(ticket *api.Ticket) error {
	clientNonce := drawNonce()
	header := binary.BigEndian.AppendUint16([]byte{joinMarker}, uint16(len(ticket.Sealed)))
	if _, err := c.Write(slices.Concat(header, clientNonce, ticket.Sealed)); err != nil {
		return err
	}
	answer := make([]byte, 1+joinNonceBytes+joinedOverheadBytes)
	count, err := io.ReadFull(c, answer)
	switch {
	case count == 1 && JoinAnswer(answer[0]) == JoinUnavailable:
		return ErrNodeUnavailable
	case err != nil:
		return err
	case JoinAnswer(answer[0]) != JoinAccepted:
		return fmt.Errorf("the answer to a join starts with byte %d, expected %d", answer[0], JoinAccepted)
	}
	nodeNonce, record := answer[1:1+joinNonceBytes], answer[1+joinNonceBytes:]
	c.setRecordLayer(newRecordLayer(&c.socket, ticket.Secret, slices.Concat(clientNonce, nodeNonce), true))
	_, err = c.joined.openRecord(record)
	return err
}
