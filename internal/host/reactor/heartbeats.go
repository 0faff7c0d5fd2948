package reactor

import (
	"bytes"
	"net"
	"net/netip"
	"sync"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

// maxHeartbeatsPerTick bounds the work that unauthenticated packets cause the process. A peer sends one in a tick.
const maxHeartbeatsPerTick = 256

// heartbeatSocket carries host.ChannelHeartbeat. Packets arrive at the server's UDP port, and wait for the next tick.
type heartbeatSocket struct {
	// sender is nil in a server without datagrams.
	sender *net.UDPConn

	mutex    sync.Mutex
	received [][]byte
}

// sendHeartbeat sends message to the IP address that the link to address has reached last, so that it needs no lookup.
func (s *Server) sendHeartbeat(pending *effects, address string, message host.Message) {
	destination := s.getLink(linkKey{address, host.ChannelMain}).remoteAddress.Load()
	if s.heartbeats.sender == nil || destination == nil {
		return
	}
	packet := datagram.EncodeHeartbeat(message)
	pending.tasks = append(pending.tasks, func() { _, _ = s.heartbeats.sender.WriteToUDPAddrPort(packet, *destination) })
}

// setRemoteAddress records the IP address of connection, with the port that the member advertises.
func (l *link) setRemoteAddress(connection net.Conn) {
	remote, _ := netip.ParseAddrPort(connection.RemoteAddr().String())
	_, port, _ := net.SplitHostPort(l.address)
	if address, err := netip.ParseAddrPort(net.JoinHostPort(remote.Addr().String(), port)); err == nil {
		l.remoteAddress.Store(&address)
	}
}

func (h *heartbeatSocket) addReceived(payload []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.received) < maxHeartbeatsPerTick {
		h.received = append(h.received, bytes.Clone(payload))
	}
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
