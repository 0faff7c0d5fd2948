package sim

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// WithDatagrams returns the scenario with clients that use tickets and packets, as the Go client does on Linux.
func (s Scenario) WithDatagrams() Scenario {
	return Scenario{s.Name, func(run *simulation) {
		run.clientsUseDatagrams = true
		run.ticketLifetime = pick(run.random, 2*time.Second, 20*time.Second, ticket.MaxLifetime)
		run.evictionProbability = pick(run.random, 0, 0.002, 0.02)
		s.run(run)
	}}
}

// datagramConfig holds the settings of the clients' packets.
type datagramConfig struct {
	clientsUseDatagrams bool
	ticketLifetime      time.Duration
	// evictionProbability is that with which a node ends a session after a packet. The network then repeats the
	// client's last join and that packet.
	evictionProbability float64
	// blocksPackets makes a firewall drop the clients' packets, in both directions.
	blocksPackets bool
}

// newRandomBytes returns a source of keys and nonces.
func (s *simulation) newRandomBytes() *rand.ChaCha8 {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], s.random.Uint64())
	return rand.NewChaCha8(seed)
}

// encodeAddress returns the UDP address of the machine or client with index.
func encodeAddress(index int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(index)))), 1)
}

func decodeAddress(address netip.AddrPort) int {
	return int(binary.BigEndian.Uint32(address.Addr().AsSlice()))
}

// sendPackets calls deliver with a copy of each packet of run that arrives over l.
func (s *simulation) sendPackets(l *link, run datagram.Run, deliver func(packet []byte)) {
	if s.blocksPackets {
		return
	}
	for packet := range run.Split() {
		packet = bytes.Clone(packet)
		s.sendDatagram(l, func() {
			if !s.isCut(l) {
				deliver(bytes.Clone(packet))
			}
		})
	}
}

// sessionServer holds a node's cluster keys and datagram sessions, and implements datagram.Gate.
type sessionServer struct {
	process *process
	keys    ticket.Keyring
	random  *rand.ChaCha8
	table   *datagram.Table[ticket.Reference]
	output  datagram.Batch
	// connections stand for the sessions where the process expects a connection.
	connections map[host.Connection]*connection
}

func newSessionServer(p *process) *sessionServer {
	server := &sessionServer{process: p, random: p.simulation.newRandomBytes(), connections: map[host.Connection]*connection{}}
	server.table = datagram.NewTable(server, server.random, 0, 1)
	return server
}

// issueTicket returns nil if the node has no key yet. n can be nil.
func (n *sessionServer) issueTicket() *api.Ticket {
	if n == nil || n.keys.IsEmpty() {
		return nil
	}
	s := n.process.simulation
	sealed, secret := n.keys.Issue(n.random, nil, s.readWallClock().Add(s.ticketLifetime))
	return &api.Ticket{Sealed: sealed, Secret: secret, LifetimeMs: uint64(min(s.ticketLifetime, n.keys.GetTicketLifetime()).Milliseconds())}
}

func (n *sessionServer) OpenTicket(sealed []byte) (datagram.Grant[ticket.Reference], datagram.Refusal) {
	content, isValid := n.keys.Open(sealed)
	grant := datagram.Grant[ticket.Reference]{Identity: content.Reference, Secret: content.Secret, Lifetime: content.ExpiresAt.Sub(n.process.simulation.readWallClock())}
	switch {
	case n.keys.IsEmpty():
		return grant, datagram.RefusalUnavailable
	case !isValid || grant.Lifetime <= 0:
		return grant, datagram.RefusalTicket
	default:
		return grant, datagram.RefusalNone
	}
}

func (n *sessionServer) GetGreeting() *api.Greeting {
	p := n.process
	greeting := p.machine.newGreeting()
	greeting.ClusterId = p.program.GetClusterID()
	p.node.AddRecentVersions(greeting, datagram.MaxGreetingBytes, p.Now())
	return greeting
}

func (n *sessionServer) Acquire(ticket.Reference) bool             { return true }
func (n *sessionServer) Release(ticket.Reference)                  {}
func (n *sessionServer) IsTrusted(reference ticket.Reference) bool { return n.keys.IsValid(reference) }

// receivePacket takes a packet that has arrived at m from c.
func (m *machine) receivePacket(c *client, packet []byte) {
	s, p := m.simulation, m.process
	switch {
	case m.isPoweredOff:
	case p == nil || p.sessions == nil:
		s.sendDatagram(m.getLink(&c.endpoint), func() { c.run(func() { c.paths.HandleClosedPort(packet, c.getPathTime()) }) })
	case p.isPaused || datagram.IsJoin(packet):
		p.run(func() { p.sessions.handlePacket(c, packet) })
	default:
		p.sessions.handlePacket(c, packet)
	}
}

// handlePacket checks that no request arrives twice, whatever happens to packets, sessions and processes.
func (n *sessionServer) handlePacket(c *client, packet []byte) {
	p, s, original := n.process, n.process.simulation, bytes.Clone(packet)
	if datagram.IsJoin(packet) {
		c.paths.lastJoins[p.machine] = original
		s.counters.add("datagram.joins", 1)
		p.getMeter().chargeJoin()
	}
	n.table.Sweep(p.Now())
	session, frames := n.table.HandlePacket(packet, encodeAddress(int(c.id)), p.Now(), &n.output)
	n.sendOutput(&n.output)
	if len(frames) == 0 {
		return
	}
	if n.connections[session.ID] == nil {
		n.connections[session.ID] = &connection{simulation: s, client: &c.endpoint, machine: p.machine, server: p, id: session.ID}
	}
	for whole := range frame.Split(frames) {
		callID, _ := binary.Uvarint(whole[frame.HeaderBytes+1:])
		s.require(c.paths.undelivered[callID], "%s received call %d of %s twice", p.machine.name, callID, c.name)
		delete(c.paths.undelivered, callID)
		s.counters.add("datagram.requests", 1)
		p.receiveRequest(n.connections[session.ID], packetUDP, whole[frame.HeaderBytes:])
	}
	if !s.isHealed && s.evictionProbability > 0 && s.drawBool(s.evictionProbability) {
		s.counters.add("datagram.evictions", 1)
		n.table.Remove(session.ID)
		m, join := p.machine, c.paths.lastJoins[p.machine]
		s.schedule(s.drawDelay(s.config.maxFaultDuration)>>s.random.IntN(16), func() {
			m.receivePacket(c, bytes.Clone(join))
			s.schedule(s.config.latency, func() { m.receivePacket(c, original) })
		})
	}
}

func (n *sessionServer) sendOutput(output *datagram.Batch) {
	s, m := n.process.simulation, n.process.machine
	for run := range output.TakeRuns() {
		c := s.clients[decodeAddress(run.Destination)]
		s.sendPackets(m.getLink(&c.endpoint), run, func(packet []byte) { c.run(func() { c.paths.handlePacket(m, packet) }) })
	}
}

func (n *sessionServer) sendResponse(id host.Connection, payload []byte) {
	n.table.QueueResponses(id, frame.AppendPayload(nil, payload))
	n.table.AppendResponses(0, 0, &n.output, n.sendOutput)
	n.sendOutput(&n.output)
	n.process.getMeter().chargeResponse(packetUDP, n.connections[id].sentPackets.addFrame(n.process.simulation.now))
}

// endSessions ends the sessions of c.
func (n *sessionServer) endSessions(c *client) {
	var ids []host.Connection
	for id, session := range n.connections {
		if session.client == &c.endpoint {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	for _, id := range ids {
		n.table.Remove(id)
	}
}
