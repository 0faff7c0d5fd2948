package sim

import (
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// retransmitInterval is the mean time after which a stream retries a blocked link.
	retransmitInterval = 60 * time.Millisecond
	// linkUserTimeout is the time after which a server aborts a connection whose data is not acknowledged.
	linkUserTimeout     = 2 * time.Second
	maxSmallPacketBytes = 1400
)

// endpoint is anything with a network interface: a machine, a client or the operator.
type endpoint struct {
	name string
	// links holds the links from this endpoint.
	links map[*endpoint]*link
	// packetLimit is nil for an interface without a limit.
	packetLimit *packetLimit
	// site is nil in a network without sites.
	site *site
	// sendDelay is the time from now at which a packet leaves, because its sender has used CPU time in the current event.
	sendDelay time.Duration
}

func newEndpoint(name string) endpoint {
	return endpoint{name: name, links: map[*endpoint]*link{}}
}

func (e *endpoint) getLink(to *endpoint) *link {
	if e.links[to] == nil {
		e.links[to] = &link{sender: e, receiver: to, path: e.site.getPath(to.site)}
	}
	return e.links[to]
}

// link is one direction between two endpoints.
type link struct {
	sender, receiver *endpoint
	// path is nil unless both ends have a site.
	path     *sitePath
	cutUntil time.Duration
	// extraDelay applies until delayedUntil.
	extraDelay, delayedUntil time.Duration
	// Until dropsLargePacketsUntil, a message between members above maxSmallPacketBytes stalls its stream.
	dropsLargePacketsUntil time.Duration
	// streams carry the messages between members, by host.Channel, unless the network is unreliable.
	streams [host.ChannelCount]stream
	// rejectedAt is the time of the last refused dial.
	rejectedAt time.Duration
}

// stream delivers in order, like TCP. A cut delays its items and loses none.
type stream struct {
	lastArrival time.Duration
	backlog     []func()
	// isStalled is set from a dropped large packet until the connection's abort. Its items are lost.
	isStalled bool
}

// isActive reports whether a fault that is due to last until the given time is in effect.
func (s *simulation) isActive(until time.Duration) bool {
	return s.now < until && !s.isHealed
}

func (s *simulation) isCut(l *link) bool {
	return s.isActive(l.cutUntil) || s.getPathFault(l).isCut
}

func (s *simulation) drawLatency(l *link) time.Duration {
	latency := s.config.latency/2 + s.drawDelay(s.config.latency/2) + time.Microsecond + l.sender.sendDelay
	if l.path != nil {
		latency += l.path.delay + s.getPathFault(l).extraDelay
	}
	if s.isActive(l.delayedUntil) {
		latency += l.extraDelay
	}
	if !s.isHealed && s.drawBool(s.config.delayProbability) {
		latency += s.drawDuration(time.Millisecond, s.config.maxDelay)
	}
	return latency
}

// sendOnStream calls deliver after all earlier items of target, once l is not cut.
func (s *simulation) sendOnStream(l *link, target *stream, deliver func()) {
	if limit := l.receiver.packetLimit; limit != nil {
		deliver = limit.wrapDelivery(target, deliver)
	}
	target.lastArrival = max(target.lastArrival, s.now+s.drawLatency(l)+s.drawRecoveryTime(l, target))
	s.schedule(target.lastArrival-s.now, func() {
		if len(target.backlog) == 0 && !s.isCut(l) {
			deliver()
		} else if target.backlog = append(target.backlog, deliver); len(target.backlog) == 1 {
			s.retransmit(l, target)
		}
	})
}

func (s *simulation) retransmit(l *link, target *stream) {
	s.schedule(s.drawDelay(retransmitInterval), func() {
		if s.isCut(l) {
			s.retransmit(l, target)
			return
		}
		backlog := target.backlog
		target.backlog = nil
		for _, deliver := range backlog {
			deliver()
		}
	})
}

// sendDatagram calls deliver any number of times, in any order relative to other datagrams.
func (s *simulation) sendDatagram(l *link, deliver func()) {
	if s.isCut(l) || s.drawBool(s.getPathFault(l).lossProbability) || (!s.isHealed && s.drawBool(s.config.lossProbability)) {
		return
	}
	if limit := l.receiver.packetLimit; limit != nil && limit.datagramSenders[l.sender] {
		deliver = limit.wrapDatagram(deliver)
	}
	s.schedule(s.drawLatency(l), deliver)
	if !s.isHealed && s.drawBool(s.config.duplicateProbability) {
		s.schedule(s.drawLatency(l)+s.drawDuration(time.Microsecond, s.config.maxDelay), deliver)
	}
}

// maxMessageBytes is what a member of release 0.4.0 accepts.
const maxMessageBytes = 64 << 20

// sendMessage carries envelope to whichever process runs at the end of the link to intended when it arrives.
func (s *simulation) sendMessage(sender *process, intended *machine, channel host.Channel, envelope *wire.Envelope) {
	payload, entryCount := encodeMessage(envelope), sender.getMeter().chargeSentMessage(envelope)
	if len(payload) > maxMessageBytes {
		s.fail("%s sent a message of %d bytes, expected at most %d", sender.machine.name, len(payload), maxMessageBytes)
	}
	sender.processor.chargeFrame(payload)
	to := s.routeMessage(sender, intended, channel)
	if to == nil {
		return
	}
	l := sender.machine.getLink(&to.endpoint)
	deliver := func() {
		if receiver := to.process; receiver != nil {
			receiver.run(receiver.newFrameInput(payload, func(payload []byte) error {
				receiver.getMeter().chargeReceivedMessage(entryCount)
				return receiver.program.HandleMessage(payload)
			}))
		} else if !to.isPoweredOff {
			s.rejectDial(sender, intended, channel)
		}
	}
	switch target := &l.streams[channel]; {
	case target.isStalled:
	case len(payload) > maxSmallPacketBytes && s.isActive(l.dropsLargePacketsUntil):
		target.isStalled = true
		s.schedule(linkUserTimeout, func() {
			if target.isStalled = false; channel == host.ChannelMain {
				sender.run(func() { sender.program.HandleLinkFailure(intended.address) })
			}
		})
	case s.config.usesDatagrams && !s.isHealed:
		s.sendDatagram(l, deliver)
	default:
		s.sendOnStream(l, target, deliver)
	}
}

// sendHeartbeat carries a datagram of host.ChannelHeartbeat through the receiver's packet queue.
func (s *simulation) sendHeartbeat(l *link, to *machine, payload []byte) {
	deliver := func() {
		if receiver := to.process; receiver != nil {
			receiver.run(func() { receiver.program.(host.HeartbeatHandler).HandleHeartbeat(payload) })
		}
	}
	s.sendDatagram(l, func() {
		var flow packetFlow
		if to.packetLimit == nil {
			deliver()
		} else if to.packetLimit.enqueuePacket(&flow) {
			s.schedule(flow.leavesAt-s.now, deliver)
		}
	})
}

// rejectDial fails the link from sender to the address of m, at most once in a tick.
func (s *simulation) rejectDial(sender *process, m *machine, channel host.Channel) {
	if l := sender.machine.getLink(&m.endpoint); channel == host.ChannelMain && s.now-l.rejectedAt >= host.TickInterval {
		l.rejectedAt = s.now
		s.reportLinkFailure(sender, m)
	}
}

// reportLinkFailure sends a reset from the machine failed to observer.
func (s *simulation) reportLinkFailure(observer *process, failed *machine) {
	s.sendDatagram(failed.getLink(&observer.machine.endpoint), func() {
		observer.run(func() { observer.program.HandleLinkFailure(failed.address) })
	})
}

func (p *process) receiveRequest(c *connection, kind packetKind, payload []byte) {
	startsPacket := c.receivedPackets.addFrame(p.simulation.now)
	readCost := p.getMeter().getReadCost(kind, startsPacket)
	input := p.newFrameInput(payload, func(payload []byte) error {
		p.getMeter().chargeRequest(0)
		return p.program.HandleRequest(c.id, nil, payload)
	})
	queueRequest := func() {
		if p.processor != nil {
			p.processor.addRequest(c.id, payload, readCost, input)
		} else {
			p.run(input)
		}
	}
	if p.node != nil && host.IsPing(payload) {
		p.readPing(c, payload, func() { p.getMeter().chargeRequest(readCost) }, queueRequest)
	} else {
		queueRequest()
	}
}

// newFrameInput returns an input that passes a copy of payload to handle, and then erases it, so that a retained reference shows.
func (p *process) newFrameInput(payload []byte, handle func([]byte) error) func() {
	return func() {
		p.processor.chargeFrame(payload)
		s := p.simulation
		s.traceHash = xxh3.HashSeed(payload, s.traceHash+uint64(s.now))
		s.receiveBuffer = append(s.receiveBuffer[:0], payload...)
		if err := handle(s.receiveBuffer); err != nil {
			s.fail("%s rejected a message: %v", p.machine.name, err)
		}
		clear(s.receiveBuffer)
	}
}

// cutLink drops or delays everything from one endpoint to another for duration.
func (s *simulation) cutLink(from, to *endpoint, duration time.Duration) {
	s.log("cut %s -> %s for %v", from.name, to.name, duration)
	from.getLink(to).cutUntil = s.now + duration
}

// cutLinks cuts both directions between each endpoint of one group and each of the other.
func (s *simulation) cutLinks(first, second []*endpoint, duration time.Duration) {
	for _, a := range first {
		for _, b := range second {
			s.cutLink(a, b, duration)
			s.cutLink(b, a, duration)
		}
	}
}

// isolate cuts target off from all machines and clients. A duration of 0 ends its cuts.
func (s *simulation) isolate(target *endpoint, duration time.Duration) {
	others := slices.DeleteFunc(s.listEndpoints(), func(other *endpoint) bool { return other == target })
	s.cutLinks([]*endpoint{target}, others, duration)
}

func (s *simulation) delayLink(from, to *endpoint, delay, duration time.Duration) {
	s.log("delay %s -> %s by %v for %v", from.name, to.name, delay, duration)
	l := from.getLink(to)
	l.extraDelay, l.delayedUntil = delay, s.now+duration
}

func (s *simulation) listEndpoints() []*endpoint {
	endpoints := getEndpoints(s.machines)
	for _, c := range s.clients {
		endpoints = append(endpoints, &c.endpoint)
	}
	return endpoints
}

func getEndpoints(machines []*machine) []*endpoint {
	endpoints := make([]*endpoint, len(machines))
	for index, m := range machines {
		endpoints[index] = &m.endpoint
	}
	return endpoints
}
