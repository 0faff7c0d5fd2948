package sim

import (
	"os"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

const (
	// connectTimeout and dialTimeout are those of the Go client.
	connectTimeout = 3 * time.Second
	dialTimeout    = 30 * time.Second
	// synInterval is the time between the first retransmissions of a SYN in Linux.
	synInterval = time.Second
)

// handshake is the TCP and TLS setup of a connection, or its join. The server pays half of its cost for the ClientHello, even if
// the client has given up by then, and half for the client's certificate and Hello.
type handshake struct {
	*connection
	// delay is the time between the SYN-ACK and the ClientHello.
	delay time.Duration
	// ticket is nil unless the client joins. The server's first step clears it if it needs TLS.
	ticket     *api.Ticket
	onConnect  func()
	onGreeting func(*api.Ticket)
	// isConnected is set by the SYN-ACK, isDialed by the server's first flight, and isAccepted by its last step.
	isConnected, isDialed, isAccepted bool
	// unsentRequests wait in the client for isDialed, and unreadRequests in the server's socket for isAccepted.
	unsentRequests, unreadRequests [][]byte
	stepCost                       time.Duration
}

// startHandshake is free at a server without a meter.
func startHandshake(h *handshake) {
	s := h.simulation
	h.handshake = h
	s.counters.add("handshake.dials", 1)
	failUnless := func(isDone *bool) func() {
		return func() {
			if !*isDone && !h.isClosed {
				s.counters.add("handshake.timeouts", 1)
				h.fail(false, os.ErrDeadlineExceeded)
			}
		}
	}
	s.schedule(connectTimeout, failUnless(&h.isConnected))
	s.schedule(dialTimeout, failUnless(&h.isDialed))
	h.sendSYN()
}

// isDialing reports whether no request has left the client. h can be nil.
func (h *handshake) isDialing() bool { return h != nil && !h.isDialed }

func (h *handshake) sendSYN() {
	if h.isConnected || h.isClosed {
		return
	}
	s, m := h.simulation, h.machine
	s.schedule(synInterval, h.sendSYN)
	s.sendDatagram(h.client.getLink(&m.endpoint), func() {
		switch server := m.process; {
		case m.isPoweredOff:
		case server == nil:
			s.sendDatagram(m.getLink(h.client), func() { h.fail(false, syscall.ECONNREFUSED) })
		case server.getMeter() == nil || server.getMeter().listenQueue.Len() < m.costs.maxListenQueueCount:
			s.sendDatagram(m.getLink(h.client), h.finishConnect)
		}
	})
}

func (h *handshake) finishConnect() {
	if !h.isConnected && !h.isClosed {
		h.isConnected = true
		h.onConnect()
		h.simulation.schedule(h.delay, h.sendClientHello)
	}
}

// runStep runs one half of the server's work, and then calls onDone.
func (h *handshake) runStep(isFirst bool, onDone func()) {
	meter := h.server.getMeter()
	if meter == nil {
		h.server.run(onDone)
		return
	}
	queue := &meter.acceptedSteps
	if isFirst {
		queue, h.stepCost = &meter.listenQueue, meter.costs.fullHandshake/2
		if h.ticket != nil {
			h.stepCost = meter.costs.joinedConnection / 2
		}
	}
	meter.addHandshakeStep(queue, h.stepCost, onDone)
}

func (h *handshake) sendClientHello() {
	if h.isClosed {
		return
	}
	h.sendToServer(func() {
		if h.ticket != nil && h.server.sessions != nil {
			switch _, refusal := h.server.sessions.OpenTicket(h.ticket.Sealed); refusal {
			case datagram.RefusalNone:
			case datagram.RefusalUnavailable:
				h.sendToClient(func() { h.fail(false, transport.ErrNodeUnavailable) })
				return
			default:
				h.ticket = nil
			}
		}
		h.runStep(true, func() {
			if h.ticket == nil {
				h.simulation.counters.add("handshake.begun", 1)
			}
			h.sendToClient(h.finishDial)
		})
	})
}

func (h *handshake) finishDial() {
	h.isDialed = true
	h.sendToServer(func() { h.runStep(false, h.accept) })
	for _, payload := range h.unsentRequests {
		h.sendRequest(payload)
	}
	h.unsentRequests = nil
}

func (h *handshake) accept() {
	var issued *api.Ticket
	if h.isAccepted = true; h.ticket == nil {
		h.simulation.counters.add("handshake.completed", 1)
		issued = h.server.sessions.issueTicket()
	} else {
		h.simulation.counters.add("handshake.joined", 1)
	}
	h.sendToClient(func() {
		h.handshake = nil
		h.onGreeting(issued)
	})
	for _, payload := range h.unreadRequests {
		h.server.receiveRequest(h.connection, packetTCP, payload)
	}
	h.unreadRequests = nil
}

// sendRequest takes the requests that precede the greeting.
func (h *handshake) sendRequest(payload []byte) {
	if !h.isDialed {
		h.unsentRequests = append(h.unsentRequests, payload)
		return
	}
	h.sendToServer(func() {
		if h.isAccepted {
			h.server.receiveRequest(h.connection, packetTCP, payload)
		} else {
			h.unreadRequests = append(h.unreadRequests, payload)
		}
	})
}
