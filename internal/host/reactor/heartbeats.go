package reactor

import (
	"bytes"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

const (
	// maxHeartbeatsPerTick bounds the work that a backlog causes the process. A peer sends one in a tick.
	maxHeartbeatsPerTick = 256
	// heartbeatKeyGracePeriod is the time for which a key outlasts its connection, whose ends notice its failure at different times.
	heartbeatKeyGracePeriod = 10 * time.Second
	// heartbeatExporterLabel is for private use (RFC 5705, section 4).
	heartbeatExporterLabel = "EXPERIMENTAL epochkv heartbeats"
)

// heartbeatSocket carries host.ChannelHeartbeat. Packets arrive at the server's UDP port, and wait for the next tick.
// Their keys come from the TLS connection of the link, so both ends have them from its greeting on.
type heartbeatSocket struct {
	// sender is nil in a server without datagrams.
	sender *net.UDPConn

	mutex sync.Mutex
	// keys holds the keys of the members that send to this server, by their IDs.
	keys     map[uint64]*datagram.HeartbeatKey
	received [][]byte
}

// heartbeatKeys are those of one member's connection. Both are nil without TLS.
type heartbeatKeys struct{ sending, receiving *datagram.HeartbeatKey }

// heartbeatRoute is where a link's heartbeats go.
type heartbeatRoute struct {
	destination netip.AddrPort
	key         *datagram.HeartbeatKey
}

// addKeys makes the server accept heartbeats from the other end of connection, until removeKeys.
func (h *heartbeatSocket) addKeys(connection *transport.Conn, isDialer bool) (keys heartbeatKeys) {
	if connection.GetTLS() == nil {
		return keys
	}
	state := connection.GetTLS().ConnectionState()
	material, err := state.ExportKeyingMaterial(heartbeatExporterLabel, nil, 2*datagram.HeartbeatKeyBytes)
	if err != nil {
		return keys // TLS 1.3 always has an exporter.
	}
	keys.sending = datagram.NewHeartbeatKey(material[:datagram.HeartbeatKeyBytes])
	keys.receiving = datagram.NewHeartbeatKey(material[datagram.HeartbeatKeyBytes:])
	if !isDialer {
		keys.sending, keys.receiving = keys.receiving, keys.sending
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.keys[keys.receiving.ID] = keys.receiving
	return keys
}

func (h *heartbeatSocket) removeKeys(keys heartbeatKeys) {
	if keys.receiving != nil {
		time.AfterFunc(heartbeatKeyGracePeriod, func() {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			delete(h.keys, keys.receiving.ID)
		})
	}
}

// sendHeartbeat sends message to the IP address that the link to address has reached last, so that it needs no lookup.
func (s *Server) sendHeartbeat(pending *effects, address string, message host.Message) {
	route := s.getLink(linkKey{address, host.ChannelMain}).heartbeatRoute.Load()
	if s.heartbeats.sender == nil || route == nil {
		return
	}
	packet := route.key.Seal(message)
	pending.tasks = append(pending.tasks, func() { _, _ = s.heartbeats.sender.WriteToUDPAddrPort(packet, route.destination) })
}

// routeHeartbeats selects the IP address of connection, with the port that the member advertises. The member must have keys.
func (l *link) routeHeartbeats(connection net.Conn, keys heartbeatKeys) {
	remote, _ := netip.ParseAddrPort(connection.RemoteAddr().String())
	_, port, _ := net.SplitHostPort(l.address)
	if address, err := netip.ParseAddrPort(net.JoinHostPort(remote.Addr().String(), port)); err == nil {
		l.heartbeatRoute.Store(&heartbeatRoute{address, keys.sending})
	}
}

// receiveHeartbeat takes a packet that names the key with keyID, and reports whether it is authentic and new.
func (s *Server) receiveHeartbeat(packet []byte, keyID uint64) (isValid bool) {
	h := &s.heartbeats
	h.mutex.Lock()
	defer h.mutex.Unlock()
	key := h.keys[keyID]
	if key == nil && s.config.Security != nil {
		return false
	}
	payload, isValid := key.Open(packet)
	if isValid && len(h.received) < maxHeartbeatsPerTick {
		h.received = append(h.received, bytes.Clone(payload))
	}
	return isValid
}

// tickProcess is a call of the process.
func (s *Server) tickProcess() {
	s.heartbeats.mutex.Lock()
	received := s.heartbeats.received
	s.heartbeats.received = nil
	s.heartbeats.mutex.Unlock()
	if handler, isHandler := s.process.(host.HeartbeatHandler); isHandler {
		for _, payload := range received {
			handler.HandleHeartbeat(payload)
		}
	}
	s.process.Tick()
}
