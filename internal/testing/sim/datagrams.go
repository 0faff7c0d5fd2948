package sim

import (
	"bytes"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// WithDatagrams returns the scenario with clients that send reads and renewals in packets, as the Go client does on Linux.
func (s Scenario) WithDatagrams() Scenario {
	return Scenario{s.Name, func(run *simulation) {
		run.clientsUseDatagrams = true
		s.run(run)
	}}
}

// datagramPath runs both sides of a connection's datagram sessions. It checks that they deliver each request exactly
// once, and each response at least once, whatever happens to their packets.
type datagramPath struct {
	*connection
	owner            *client
	sender           datagram.ClientSession
	session          *datagram.ServerSession
	lastSPI          uint32
	isCheckScheduled bool
	// undeliveredRequests and undeliveredResponses hold the call IDs that were sent in packets, and have not arrived.
	undeliveredRequests, undeliveredResponses map[uint64]bool
}

func newDatagramPath(owner *client, c *connection) *datagramPath {
	return &datagramPath{connection: c, owner: owner, undeliveredRequests: map[uint64]bool{}, undeliveredResponses: map[uint64]bool{}}
}

// sendRequest reports whether it has sent request in a packet.
func (p *datagramPath) sendRequest(request *api.Request) (isSent bool) {
	now := p.owner.Now()
	p.sender.Timeout = p.owner.session.GetTimeout(p.machine.address)
	packet := p.sender.SealRequests(frame.AppendMessage(nil, request), now)
	if packet != nil {
		p.undeliveredRequests[request.CallId] = true
		p.sendPacketToServer(packet)
		p.scheduleCheck()
	} else if p.sender.NeedsOpen(now) {
		p.lastSPI++
		p.sendControl(p.sender.Open(p.lastSPI, now))
	}
	return packet != nil
}

func (p *datagramPath) scheduleCheck() {
	if deadline, exists := p.sender.GetDeadline(); exists && !p.isCheckScheduled {
		p.isCheckScheduled = true
		p.owner.runAfter(max(deadline-p.owner.Now(), time.Microsecond), p.checkDeadline)
	}
}

func (p *datagramPath) checkDeadline() {
	control := p.sender.RecoverIfOverdue(p.owner.Now())
	p.isCheckScheduled = false
	p.scheduleCheck()
	if control != nil && !p.isClosed {
		p.simulation.counters.add("datagram.timeouts", 1)
		p.sendControl(control)
	}
}

func (p *datagramPath) isServed() bool { return p.server != nil && !p.server.isDead }

func (p *datagramPath) sendPacketToServer(packet []byte) {
	p.simulation.sendDatagram(p.client.getLink(&p.machine.endpoint), func() {
		if p.session == nil || !p.isServed() {
			return
		}
		frames, probe := p.session.HandlePacket(bytes.Clone(packet), netip.AddrPortFrom(netip.IPv6Loopback(), 1))
		p.deliverRequests(frames, packetUDP, "datagram.requests")
		p.sendPacketsToClient(probe)
	})
}

func (p *datagramPath) deliverRequests(frames []byte, kind packetKind, counterName string) {
	s := p.simulation
	for whole := range frame.Split(frames) {
		var request api.Request
		err := request.UnmarshalVT(whole[frame.HeaderBytes:])
		s.require(err == nil, "%s received an invalid request: %v", p.machine.name, err)
		s.require(p.undeliveredRequests[request.CallId], "%s received call %d of %s twice", p.machine.name, request.CallId, p.client.name)
		delete(p.undeliveredRequests, request.CallId)
		s.counters.add(counterName, 1)
		p.server.receiveRequest(p.connection, kind, whole[frame.HeaderBytes:])
	}
}

func (p *datagramPath) sendControl(control *api.DatagramControl) {
	dueCallIDs := slices.Sorted(maps.Keys(p.undeliveredRequests))
	p.sendToServer(func() {
		if len(control.UnansweredPackets) > 0 {
			p.recoverCalls(control)
		}
		p.requireDelivered("request", dueCallIDs, p.undeliveredRequests)
		if control.ClientSpi != 0 {
			p.openSession(control.ClientSpi)
		}
	})
}

func (p *datagramPath) recoverCalls(control *api.DatagramControl) {
	requests, responses := p.session.Recover(control)
	dueCallIDs := slices.Sorted(maps.Keys(p.undeliveredResponses))
	p.sendToClient(func() {
		p.deliverResponses(responses)
		p.requireDelivered("response", dueCallIDs, p.undeliveredResponses)
	})
	for _, frames := range requests {
		p.deliverRequests(frames, packetTCP, "datagram.recovered_requests")
	}
}

func (p *datagramPath) requireDelivered(kind string, callIDs []uint64, undelivered map[uint64]bool) {
	for _, callID := range callIDs {
		p.simulation.require(!undelivered[callID], "the datagram session of %s with %s lost the %s of call %d",
			p.client.name, p.machine.name, kind, callID)
	}
}

func (p *datagramPath) openSession(spi uint32) {
	s := p.simulation
	offer := &api.DatagramOffer{ClientSpi: spi, ServerSpi: spi, Seed: make([]byte, datagram.SeedBytes)}
	for word := range slices.Chunk(offer.Seed, 8) {
		binary.BigEndian.PutUint64(word, s.random.Uint64())
	}
	ciphers, err := datagram.NewCiphers(offer, nil)
	s.require(err == nil, "deriving keys: %v", err)
	p.session = datagram.NewServerSession(ciphers, s.random.Uint64())
	p.sendToClient(func() { p.sendPacketToServer(p.sender.HandleOffer(offer, nil)) })
}

// sendResponse reports whether it has sent payload in a packet.
func (p *datagramPath) sendResponse(callID uint64, payload []byte) (isSent bool) {
	if p.session != nil {
		_, isSent = p.session.TakeResponses(frame.AppendPayload(nil, payload))
	}
	if isSent {
		p.undeliveredResponses[callID] = true
		packets, _ := p.session.AppendPackets(nil)
		p.sendPacketsToClient(packets)
	}
	return isSent
}

func (p *datagramPath) sendPacketsToClient(packets []byte) {
	for packet := range slices.Chunk(packets, datagram.MaxPacketBytes) {
		p.simulation.sendDatagram(p.machine.getLink(p.client), func() {
			if !p.isClosed {
				p.deliverResponses(p.sender.HandlePacket(bytes.Clone(packet)))
			}
		})
	}
}

func (p *datagramPath) deliverResponses(frames []byte) {
	for whole := range frame.Split(frames) {
		p.deliverResponse(p.decodeResponse(whole[frame.HeaderBytes:]))
	}
}

func (p *datagramPath) markAnswered(callID uint64) {
	delete(p.undeliveredResponses, callID)
	p.sender.MarkAnswered(callID, p.owner.Now())
}
