package reactor

import (
	"net"

	"github.com/epochkv/epochkv/internal/transport"
)

// ConnectLocally returns a connection to the server that bypasses the kernel. Its handshake and the queue
// of its requests are those of every client.
func (s *Server) ConnectLocally() net.Conn {
	dialed, accepted := transport.NewPipe(s.config.Listener.Addr())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped.Load() {
		accepted.Close()
	} else {
		s.networkTasks.Go(func() { s.serveConnection(accepted, func() {}) })
	}
	return dialed
}
