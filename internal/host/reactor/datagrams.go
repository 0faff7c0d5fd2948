package reactor

import (
	"cmp"
	"crypto/rand"
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// receiveBytesPerSession is the part of the socket's receive buffer that each session needs. With more sessions, a
// short stall of the event loop would lose packets, whereas each TCP connection has a buffer of its own.
const receiveBytesPerSession = 1024

// maxReceivesPerRound bounds the system calls that empty the socket. A backlog must wait in its connections' streams, where
// renewals have priority and the requests of one client share a response packet.
const maxReceivesPerRound = 8

// defaultMaxDatagramOpenDelay is a queue delay which shows that the node has no spare CPU time. Opening a session costs two
// further writes, so thousands of clients that start together would turn saturation into overload. They retry with a backoff.
const defaultMaxDatagramOpenDelay = 20 * time.Millisecond

// DatagramStats counts the use of the datagram path.
type DatagramStats struct {
	SessionCount int
	// RequestCount counts the requests from packets, and DiscardedCount the invalid, duplicate and excess packets.
	RequestCount, DiscardedCount uint64
	// TimeoutCount counts the times that a client has repeated packets on its stream.
	TimeoutCount uint64
}

// datagramServer maps the packets of one event loop's UDP socket to the connections of their sessions.
type datagramServer struct {
	*datagram.Socket
	server          *Server
	maxSessionCount int

	requestCount, discardedCount, timeoutCount atomic.Uint64

	mutex sync.Mutex
	// sessions is indexed by the security parameters index of the client's packets.
	sessions map[uint32]*datagramSession
	// countByIdentity counts the sessions of each identity that has any.
	countByIdentity map[string]int
}

// datagramSession is the current session of a connection.
type datagramSession struct {
	*datagram.ServerSession
	spi uint32
	// client gives the session's requests their identity, rights and limits.
	client *connection
	// stream schedules those requests together with the connection's own.
	stream *eventloop.Stream[*connection]
}

func (s *Server) startDatagramServers() {
	for loopIndex, socket := range s.config.DatagramSockets {
		d := &datagramServer{
			Socket: socket, server: s, sessions: map[uint32]*datagramSession{}, countByIdentity: map[string]int{},
			maxSessionCount: socket.GetReceiveBufferBytes() / receiveBytesPerSession,
		}
		s.datagrams, s.replyQueues[loopIndex].datagrams.socket = append(s.datagrams, d), socket
		s.clientPoller.AddSource(loopIndex, d)
	}
}

func (s *Server) getDatagramStats() (stats DatagramStats) {
	for _, d := range s.datagrams {
		d.mutex.Lock()
		stats.SessionCount += len(d.sessions)
		d.mutex.Unlock()
		stats.RequestCount += d.requestCount.Load()
		stats.DiscardedCount += d.discardedCount.Load()
		stats.TimeoutCount += d.timeoutCount.Load()
	}
	return stats
}

// ReadInput implements eventloop.Source.
func (d *datagramServer) ReadInput(*eventloop.Reading) (hasMoreInput bool) {
	for range maxReceivesPerRound {
		hasMoreInput = d.Receive(d.handlePacket)
		if !hasMoreInput {
			break
		}
	}
	return hasMoreInput
}

func (d *datagramServer) handlePacket(packet []byte, source netip.AddrPort) {
	if payload, isHeartbeat := datagram.CutHeartbeat(packet); isHeartbeat {
		d.server.heartbeats.addReceived(payload)
		return
	}
	d.mutex.Lock()
	session := d.sessions[datagram.GetSPI(packet)]
	d.mutex.Unlock()
	var frames, probe []byte
	if session != nil && session.stream.CanInjectFrames() {
		frames, probe = session.HandlePacket(packet, source)
	}
	switch {
	case frames != nil:
		frameCount := session.stream.InjectFrames(frames)
		d.requestCount.Add(uint64(frameCount))
	case probe != nil:
		d.Send(probe, source)
	default:
		d.discardedCount.Add(1)
	}
}

// addPacketFrames copies the requests of packets.
func (in *input) addPacketFrames(source inputFrame, frames []byte) {
	start, isBacklogged := len(in.copies), source.connection.isBacklogged.Load()
	in.copies = append(in.copies, frames...)
	for whole := range frame.Split(in.copies[start:]) {
		source.payload = whole[frame.HeaderBytes:]
		in.frames = append(in.frames, source)
		source.connection.priority.ObserveRequest(source.payload)
		if isBacklogged {
			in.rejectLastFrame(backlogRejection)
		}
	}
}

// handleControl takes an encoded api.DatagramControl from a stream, and adds its new requests as copies of source.
func (d *datagramServer) handleControl(source inputFrame, payload []byte) error {
	client := source.connection
	var control api.DatagramControl
	if err := datagram.DecodeControl(payload, &control); err != nil {
		return err
	}
	if session := client.datagramSession.Load(); session != nil && len(control.UnansweredPackets) > 0 {
		d.timeoutCount.Add(1)
		for _, frames := range session.recoverCalls(&control) {
			source.input.addPacketFrames(source, frames)
		}
		client.output.Transmit()
		d.server.backlog.measure(client)
	}
	source.input.requestedSPI = cmp.Or(control.ClientSpi, source.input.requestedSPI)
	return nil
}

// openRequestedSession follows a read of stream. It answers only the last request for a session, because a frame of
// 8 bytes costs a key derivation, and no limit of the process applies to it.
func (in *input) openRequestedSession(stream *eventloop.Stream[*connection]) {
	client, clientSPI := stream.Value, in.requestedSPI
	in.requestedSPI = 0
	if clientSPI != 0 && stream.ArrivedAt.GetAge() <= client.datagrams.server.config.MaxDatagramOpenDelay {
		client.datagrams.openSession(stream, clientSPI)
		client.output.Transmit()
		client.datagrams.server.backlog.measure(client)
	}
}

// openSession replaces the session of stream, and queues the offer. Without room or keys the client gets neither.
func (d *datagramServer) openSession(stream *eventloop.Stream[*connection], clientSPI uint32) {
	client, random := stream.Value, make([]byte, 12+datagram.SeedBytes)
	_, _ = rand.Read(random) // It never returns an error.
	spi, challenge := binary.BigEndian.Uint32(random)>>2|1<<30, binary.BigEndian.Uint64(random[4:])
	spi += uint32(d.server.getLoopIndex(client.id)) - spi%uint32(len(d.server.datagrams)) // The remainder selects this socket.
	offer := &api.DatagramOffer{ClientSpi: clientSPI, ServerSpi: spi, Seed: random[12:]}
	ciphers, err := datagram.NewCiphers(offer, client.conn.GetTLS())
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.closeSessionLocked(client)
	if err != nil || client.hasEndedDatagrams || !d.hasCapacityLocked(client.identity.Name) || d.sessions[spi] != nil {
		return
	}
	session := &datagramSession{
		ServerSession: datagram.NewServerSession(ciphers, challenge), spi: spi, client: client, stream: stream,
	}
	d.sessions[spi] = session
	d.countByIdentity[client.identity.Name]++
	client.datagramSession.Store(session)
	client.output.AddMessage(&api.Response{Greeting: &api.Greeting{DatagramOffer: offer}})
}

// hasCapacityLocked gives one identity three quarters of the sessions. identity is empty for plaintext, which has all.
func (d *datagramServer) hasCapacityLocked(identity string) bool {
	return len(d.sessions) < d.maxSessionCount && (identity == "" || d.countByIdentity[identity] < d.maxSessionCount-d.maxSessionCount/4)
}

// recoverCalls queues the unacknowledged responses on the stream, and returns the frames in control that had not arrived.
func (s *datagramSession) recoverCalls(control *api.DatagramControl) (requests [][]byte) {
	requests, responses := s.Recover(control)
	if len(responses) > 0 {
		s.client.output.AddFrames(responses)
	}
	return requests
}

// closeSessionLocked closes the session of client, if it has one.
func (d *datagramServer) closeSessionLocked(client *connection) {
	session := client.datagramSession.Swap(nil)
	if session == nil {
		return
	}
	delete(d.sessions, session.spi)
	if d.countByIdentity[client.identity.Name]--; d.countByIdentity[client.identity.Name] == 0 {
		delete(d.countByIdentity, client.identity.Name)
	}
}

// endDatagramSessions closes the session of a connection that is ending, and prevents another.
func (client *connection) endDatagramSessions() {
	if d := client.datagrams; d != nil {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		client.hasEndedDatagrams = true
		d.closeSessionLocked(client)
	}
}

// datagramReplies collects the sessions that have responses to send.
type datagramReplies struct {
	socket *datagram.Socket
	due    []*datagram.ServerSession
}

// takeResponses returns those of frames that the stream of client must carry.
func (r *datagramReplies) takeResponses(client *connection, frames []byte) []byte {
	session := client.datagramSession.Load()
	if session == nil {
		return frames
	}
	rest, needsFlush := session.TakeResponses(frames)
	if needsFlush {
		r.due = append(r.due, session.ServerSession)
	}
	return rest
}

func (r *datagramReplies) sendPackets() {
	if len(r.due) > 0 {
		r.socket.SendResponses(r.due)
		clear(r.due)
		r.due = r.due[:0]
	}
}
