package sim

import "time"

const (
	// maxPacketQueueDelay is the length of a network interface's queue, in time. A packet beyond it is dropped.
	maxPacketQueueDelay = 250 * time.Millisecond
	// minRetransmissionTimeout is that of TCP in Linux. It doubles with each further drop.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// packetLimit is the receive queue of a network interface with a limited packet rate. Members and clients share it.
type packetLimit struct {
	simulation *simulation
	// packetTime is the inverse of the rate. emptyAt is the time at which the last queued packet leaves.
	packetTime, emptyAt time.Duration
	flows               map[*stream]*packetFlow
	// datagramSenders holds the clients whose datagrams count too.
	datagramSenders map[*endpoint]bool
}

// packetFlow is the state of one stream at a packetLimit.
type packetFlow struct {
	// sentAt and leavesAt describe the latest packet.
	sentAt, leavesAt time.Duration
	// blocked holds the items of a dropped packet, and all later ones.
	blocked []func()
}

// limitPackets limits the packets that each node receives on streams.
func (s *simulation) limitPackets(packetsPerSecond int) {
	for _, m := range s.nodes {
		m.packetLimit = &packetLimit{simulation: s, packetTime: time.Second / time.Duration(packetsPerSecond), flows: map[*stream]*packetFlow{}}
	}
}

// limitAllPackets is limitPackets for the clients' datagrams too.
func (s *simulation) limitAllPackets(packetsPerSecond int) {
	s.limitPackets(packetsPerSecond)
	senders := map[*endpoint]bool{}
	for _, c := range s.clients {
		senders[&c.endpoint] = true
	}
	for _, m := range s.nodes {
		m.packetLimit.datagramSenders = senders
	}
}

// wrapDatagram returns the function to call at the arrival of a client's datagram.
func (l *packetLimit) wrapDatagram(deliver func()) func() {
	return func() {
		var flow packetFlow
		if l.enqueuePacket(&flow) {
			l.simulation.schedule(flow.leavesAt-l.simulation.now, deliver)
		}
	}
}

// wrapDelivery is called when an item is sent. It returns the function to call at the item's arrival.
func (l *packetLimit) wrapDelivery(target *stream, deliver func()) func() {
	s, flow := l.simulation, loadOrStore(l.flows, target, &packetFlow{})
	// Items within a third of the queue's delay share a packet, which approximates transport.Pacer.
	startsPacket := s.now-flow.sentAt > max(0, l.emptyAt-s.now)/3
	if startsPacket {
		flow.sentAt = s.now
	}
	return func() {
		switch {
		case len(flow.blocked) > 0:
			flow.blocked = append(flow.blocked, deliver)
		case !startsPacket || l.enqueuePacket(flow):
			s.schedule(flow.leavesAt-s.now, deliver)
		default:
			flow.blocked = []func(){deliver}
			l.scheduleRetransmission(flow, minRetransmissionTimeout)
		}
	}
}

func (l *packetLimit) enqueuePacket(flow *packetFlow) (isAccepted bool) {
	s := l.simulation
	if l.emptyAt-s.now > maxPacketQueueDelay {
		s.counters.add("network.dropped_packets", 1)
		return false
	}
	l.emptyAt = max(l.emptyAt, s.now) + l.packetTime
	flow.leavesAt = l.emptyAt
	return true
}

func (l *packetLimit) scheduleRetransmission(flow *packetFlow, timeout time.Duration) {
	s := l.simulation
	s.schedule(timeout, func() {
		isAccepted := l.enqueuePacket(flow)
		if !isAccepted {
			l.scheduleRetransmission(flow, 2*timeout)
			return
		}
		for _, deliver := range flow.blocked {
			s.schedule(flow.leavesAt-s.now, deliver)
		}
		flow.blocked = nil
	})
}
