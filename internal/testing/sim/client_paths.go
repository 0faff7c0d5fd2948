package sim

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// clientPaths drives a datagram.Client as the Go client does, and implements datagram.ClientHost.
type clientPaths struct {
	*datagram.Client
	owner *client
	paths map[string]*datagram.Path
	// undelivered holds the call IDs that were queued for packets, and have not arrived in one.
	undelivered map[uint64]bool
	// lastJoins holds the last join that has reached each machine.
	lastJoins map[*machine][]byte
}

func newClientPaths(owner *client) *clientPaths {
	h := &clientPaths{owner: owner, paths: map[string]*datagram.Path{}, undelivered: map[uint64]bool{}, lastJoins: map[*machine][]byte{}}
	h.Client = datagram.NewClient(h, owner.simulation.newRandomBytes())
	return h
}

// getPathTime returns the client's time, which a datagram.Client needs to be positive.
func (c *client) getPathTime() time.Duration { return max(c.Now(), 1) }

func (h *clientPaths) getPath(address string) *datagram.Path {
	if h.paths[address] == nil {
		h.paths[address] = &datagram.Path{Address: address}
		h.AddPath(h.paths[address])
	}
	return h.paths[address]
}

func (h *clientPaths) sendRequest(address string, request *api.Request) {
	c, p := h.owner, h.getPath(address)
	if h.QueueRequest(p, request, c.getPathTime()) {
		h.undelivered[request.CallId] = true
		h.SealRequests(p)
		h.sendOutput()
	} else {
		c.connections[address].send(request)
	}
}

func (h *clientPaths) sendOutput() {
	c, s := h.owner, h.owner.simulation
	datagram.SendOutput(h.TakeOutput(), func(run datagram.Run) {
		m := s.machines[decodeAddress(run.Destination)]
		s.sendPackets(c.getLink(&m.endpoint), run, func(packet []byte) { m.receivePacket(c, packet) })
	})
}

func (h *clientPaths) handlePacket(sender *machine, packet []byte) {
	c := h.owner
	p, frames := h.HandlePacket(packet, c.getPathTime())
	isAccept := false
	for whole := range frame.Split(frames) {
		response := c.simulation.decodeResponse(sender, whole[frame.HeaderBytes:])
		if isAccept {
			h.exemptSeenVersionProbe(response)
		}
		switch p.ObserveResponse(response, c.getPathTime()); {
		case !p.HasSession():
		case transport.IsGreeting(response):
			isAccept = true
			c.session.HandleGreeting(p.Address, response.Greeting)
		case response.NeedsConnection:
			if call := c.session.FindCall(response.CallId); call != nil && datagram.IsRepeatable(call.Request) {
				h.sendRequest(p.Address, call.Request)
			}
		case c.observeResponse(p.Address, sender, response):
			c.session.HandleResponse(p.Address, response)
		}
	}
}

// exemptSeenVersionProbe takes a response from an accept, whose epoch no replica has confirmed. It may answer only the client's
// own probe for a seen version, and never a call of the application.
func (h *clientPaths) exemptSeenVersionProbe(response *api.Response) {
	c := h.owner
	call := c.session.FindCall(response.CallId)
	c.simulation.require(call.IsSeenVersionProbe() && call.Request.Operation == api.Operation_OPERATION_PROBE,
		"an accept gives %s the response %v, expected only answers to its probes for a seen version", c.name, response)
	c.simulation.counters.add("datagram.omitted_probes", 1)
	delete(c.lowestEpochs, response.CallId)
}

func (h *clientPaths) Resolve(p *datagram.Path) []netip.AddrPort {
	return []netip.AddrPort{encodeAddress(slices.Index(h.owner.simulation.machines, h.owner.resolveAddress(p.Address)))}
}

func (h *clientPaths) Connect(p *datagram.Path, ticket *api.Ticket, handshakeDelay time.Duration) {
	dialed := h.owner.dial(p.Address)
	h.owner.connections[p.Address], dialed.handshake.ticket, dialed.handshake.delay = dialed, ticket, handshakeDelay
}

func (h *clientPaths) FetchTicket(p *datagram.Path) {
	c, dialedAt := h.owner, h.owner.getPathTime()
	dialed := &connection{simulation: c.simulation, client: &c.endpoint, machine: c.resolveAddress(p.Address), onFailure: func(bool, error) {}}
	startHandshake(&handshake{connection: dialed, onConnect: func() {}, onGreeting: func(issued *api.Ticket) {
		dialed.isClosed = true
		c.run(func() { h.HandleTicket(&api.Greeting{Ticket: issued}, dialedAt, c.getPathTime()) })
	}})
}

func (h *clientPaths) SendFrames(p *datagram.Path, frames []byte) {
	for whole := range frame.Split(bytes.Clone(frames)) {
		h.owner.connections[p.Address].sendPayload(whole[frame.HeaderBytes:])
	}
}

func (h *clientPaths) CloseConnection(p *datagram.Path) { h.owner.closeConnection(p.Address) }

func (h *clientPaths) ReportFailure(p *datagram.Path, mayHaveSent bool, cause error) {
	h.owner.session.HandleLinkFailure(p.Address, mayHaveSent, cause)
}

func (h *clientPaths) ReportUndelivered(p *datagram.Path, callIDs []uint64, mayHaveSent bool, cause error, retryDelay time.Duration) {
	h.owner.session.HandleUndelivered(p.Address, callIDs, mayHaveSent, cause, retryDelay)
}

// IsSeenVersionProbe implements datagram.ProbeHost.
func (h *clientPaths) IsSeenVersionProbe(callID uint64) bool {
	return h.owner.session.FindCall(callID).IsSeenVersionProbe()
}
