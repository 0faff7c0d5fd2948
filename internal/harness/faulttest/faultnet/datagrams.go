package faultnet

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// Every link loses, duplicates and reorders packets. A loss moves its connection to TCP for a while, so a higher
// lossProbability would leave fewer requests in packets.
const (
	lossProbability      = 0.002
	duplicateProbability = 0.05
	reorderProbability   = 0.05
	maxReorderDelay      = 3 * time.Millisecond
	// maxDuplicateDelay lets a duplicate arrive after the end of its session.
	maxDuplicateDelay = 500 * time.Millisecond
)

// DatagramCounts counts the packets that the proxies have received outside of cuts, and those that they have lost.
type DatagramCounts struct{ Received, Lost atomic.Int64 }

// datagramSession joins a client's packets to the process behind the proxy. The stream is plaintext, so the proxy has
// the keys, and treats the frames in packets like all others.
type datagramSession struct {
	connection *connection
	upstream   net.Conn
	close      context.CancelFunc

	mutex   sync.Mutex
	ciphers datagram.Ciphers
	// filteredPackets holds the latest request packets by sequence number, so that a repetition passes no filter again.
	filteredPackets map[uint32][]byte
	// sendToClient is set by the client's first packet.
	sendToClient func(packet []byte)
}

// listenOnBothProtocols opens a TCP and a UDP port with the same number.
func listenOnBothProtocols() (listener net.Listener, socket net.PacketConn, err error) {
	const maxAttemptCount = 100
	for range maxAttemptCount {
		listener, err = net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			break
		}
		socket, err = net.ListenPacket("udp", listener.Addr().String())
		if err == nil {
			return listener, socket, nil
		}
		listener.Close()
	}
	return nil, nil, err
}

// forwardRequestPackets serves the UDP port of one proxy until it is closed.
func (n *Network) forwardRequestPackets(socket net.PacketConn) {
	buffer := make([]byte, datagram.MaxPacketBytes)
	for {
		count, source, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		value, exists := n.datagramSessions.Load(datagram.GetSPI(buffer[:count]))
		if !exists {
			continue
		}
		s := value.(*datagramSession)
		s.mutex.Lock()
		if s.sendToClient == nil {
			s.sendToClient = func(packet []byte) { _, _ = socket.WriteTo(packet, source) }
			n.tasks.Go(s.forwardResponsePackets)
		}
		s.mutex.Unlock()
		s.carryPacket(s.connection.forward.link, buffer[:count], s.filterRequests, func(packet []byte) { _, _ = s.upstream.Write(packet) })
	}
}

func (s *datagramSession) forwardResponsePackets() {
	buffer := make([]byte, datagram.MaxPacketBytes)
	for count, err := s.upstream.Read(buffer); err == nil; count, err = s.upstream.Read(buffer) {
		s.carryPacket(s.connection.backward.link, buffer[:count], s.filterResponses, s.sendToClient)
	}
}

// carryPacket applies filter and the faults of link to packet, and calls send up to twice.
func (s *datagramSession) carryPacket(link Link, packet []byte, filter func([]byte) []byte, send func([]byte)) {
	n := s.connection.network
	fault, _ := n.getFault(link)
	if fault.IsCut {
		return
	}
	packet = filter(packet)
	sendAfter := func(delay time.Duration) {
		time.AfterFunc(fault.Delay+delay, func() {
			if fault, _ := n.getFault(link); !fault.IsCut {
				send(packet)
			}
		})
	}
	n.Datagrams.Received.Add(1)
	switch {
	case rand.Float64() < lossProbability:
		n.Datagrams.Lost.Add(1)
		return
	case rand.Float64() < reorderProbability || fault.Delay > 0:
		sendAfter(rand.N(maxReorderDelay))
	default:
		send(packet)
	}
	if rand.Float64() < duplicateProbability {
		sendAfter(rand.N(maxDuplicateDelay) >> rand.N(16))
	}
}

func (s *datagramSession) filterRequests(packet []byte) []byte {
	const keptPacketCount = 64
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record, isValid := s.ciphers.Requests.OpenPacket(packet)
	if isValid && s.filteredPackets[record.Sequence] == nil {
		s.filteredPackets[record.Sequence] = filterRecord(&s.ciphers.Requests, record, s.connection.appendRequest)
		delete(s.filteredPackets, record.Sequence-keptPacketCount)
	}
	return s.filteredPackets[record.Sequence]
}

func (s *datagramSession) filterResponses(packet []byte) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	record, isValid := s.ciphers.Responses.OpenPacket(packet)
	if !isValid {
		return nil
	}
	return filterRecord(&s.ciphers.Responses, record, s.connection.appendResponse)
}

// filterRecord returns a packet with what appendFrame makes of each frame of record.
func filterRecord(cipher *datagram.Cipher, record datagram.Record, appendFrame func(frames, payload []byte) []byte) []byte {
	frames, isProbe := record.Frames, len(record.Frames) == 0
	record.Frames = nil
	for whole := range frame.Split(frames) {
		record.Frames = appendFrame(record.Frames, whole[frame.HeaderBytes:])
	}
	return cipher.AppendPacket(nil, record, isProbe)
}

// openDatagramSession replaces the connection's session by the one that offer describes.
func (c *connection) openDatagramSession(offer *api.DatagramOffer) error {
	ciphers, err := datagram.NewCiphers(offer, nil)
	if err != nil {
		return err
	}
	upstream, err := net.Dial("udp", c.forward.sink.RemoteAddr().String())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(c.ctx)
	s := &datagramSession{connection: c, upstream: upstream, close: cancel, ciphers: ciphers, filteredPackets: map[uint32][]byte{}}
	c.network.datagramSessions.Store(offer.ServerSpi, s)
	context.AfterFunc(ctx, func() {
		upstream.Close()
		c.network.datagramSessions.CompareAndDelete(offer.ServerSpi, s)
	})
	previous := c.datagramSession.Swap(s)
	if previous != nil {
		previous.close()
	}
	return nil
}

// appendControl filters the packets that a client repeats on its stream.
func (c *connection) appendControl(frames, payload []byte) []byte {
	var control api.DatagramControl
	s, err := c.datagramSession.Load(), control.UnmarshalVT(payload)
	if s == nil || err != nil {
		return frame.AppendPayload(frames, payload)
	}
	for index, packet := range control.UnansweredPackets {
		control.UnansweredPackets[index] = s.filterRequests(packet)
	}
	return frame.AppendMessage(frames, &control)
}
