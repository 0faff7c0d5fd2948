package reactor

import (
	"crypto/tls"
	"net"

	"github.com/epochkv/epochkv/api"
)

// sharedPortConn is a connection that another listener has accepted, and whose TLS handshake is complete.
type sharedPortConn struct {
	net.Conn
	security *Security
}

// ServeShared serves a client that speaks the native protocol on the HTTP port. With TLS,
// socket is a *tls.Conn whose handshake is complete. removePending is called once the connection is admitted or closed.
func (s *Server) ServeShared(socket net.Conn, removePending func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped.Load() {
		socket.Close()
		removePending()
	} else {
		s.networkTasks.Go(func() { s.serveConnection(sharedPortConn{socket, s.config.Security}, removePending) })
	}
}

// authenticate permits no member's messages, whatever the certificate.
func (c sharedPortConn) authenticate(accepted *connection) (err error) {
	if c.security == nil {
		return nil
	}
	if accepted.identity, err = c.security.Authenticate(c.Conn.(*tls.Conn).ConnectionState()); err != nil {
		return rejection{api.Status_STATUS_PERMISSION_DENIED, err}
	}
	accepted.identity.IsMember = false
	return nil
}
