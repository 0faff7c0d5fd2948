package reactor

import (
	"net"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

// GetRemoteHost implements host.ConnectionDescriber.
func (t *strand) GetRemoteHost(id host.Connection) string {
	if datagram.IsSession(id) {
		var address string
		t.server.visitSession(id, func(_ *datagramServer, session *datagram.NodeSession[Identity]) {
			address = session.Address.Addr().Unmap().String()
		})
		return address
	}
	t.server.mutex.RLock()
	client := t.server.connections[id]
	t.server.mutex.RUnlock()
	if client == nil {
		return ""
	}
	if address, isTCP := client.conn.RemoteAddr().(*net.TCPAddr); isTCP {
		return address.IP.String()
	}
	return ""
}
