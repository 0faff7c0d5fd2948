package transport

import (
	"context"
	"crypto/tls"
	"net"
)

// flightBuffer lets the last flight of a client's TLS handshake share a segment with its first frames.
// While isHolding, its socket captures all writes, and a read first sends them.
type flightBuffer struct {
	*socket
	isHolding bool
}

// newClient has the signature of tls.Client. under is a *socket.
func (b *flightBuffer) newClient(under net.Conn, config *tls.Config) *tls.Conn {
	b.socket = under.(*socket)
	return tls.Client(b, config)
}

// shakeHands runs the handshake of secure, and ends isHolding. A held last flight is left to Conn.encrypt.
func (b *flightBuffer) shakeHands(ctx context.Context, secure *tls.Conn) error {
	DelayAcknowledgements(b.Conn)
	b.isCapturing = b.isHolding
	err := secure.HandshakeContext(ctx)
	if b.isHolding = false; err != nil {
		_ = b.sendCaptured() // It is the alert for err.
	}
	return err
}

func (b *flightBuffer) Read(buffer []byte) (int, error) {
	if b.isHolding {
		if err := b.sendCaptured(); err != nil {
			return 0, err
		}
	}
	return b.socket.Read(buffer)
}

func (b *flightBuffer) sendCaptured() (err error) {
	if len(b.captured) > 0 {
		_, err = b.Conn.Write(b.captured)
		b.captured = nil
	}
	return err
}
