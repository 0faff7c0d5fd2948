package sim

import (
	"os"
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// dialTimeout and slowDialTimeout are those of the Go client.
	dialTimeout     = 3 * time.Second
	slowDialTimeout = 10 * time.Second
	// synInterval is the time between the first retransmissions of a SYN in Linux.
	synInterval = time.Second
)

// dialer is the state that the Go client's driver keeps between dials. Its servers must have meters.
type dialer struct {
	client *client
	// resumesSessions models TLS resumption across nodes, which the product lacks: each handshake after the client's
	// first costs costs.resumedHandshake.
	resumesSessions         bool
	hasSession, hasTimedOut bool
}

// handshake is the TCP and TLS setup of a connection. The server pays half of its cost for the ClientHello, even if
// the client has given up by then, and half for the client's certificate and Hello.
type handshake struct {
	*connection
	dialer     *dialer
	onGreeting func()
	// isConnected is set by the SYN-ACK, isDialed by the server's first flight, and isAccepted by its last step.
	isConnected, isDialed, isAccepted bool
	// unsentRequests wait in the client for isDialed, and unreadRequests in the server's socket for isAccepted.
	unsentRequests, unreadRequests [][]byte
	stepCost                       time.Duration
}

func (d *dialer) startHandshake(c *connection, onGreeting func()) {
	h, timeout := &handshake{connection: c, dialer: d, onGreeting: onGreeting}, dialTimeout
	if d.hasTimedOut {
		timeout = slowDialTimeout
	}
	c.handshake = h
	c.simulation.counters.add("handshake.dials", 1)
	c.simulation.schedule(timeout, func() {
		if !h.isDialed && !h.isClosed {
			c.simulation.counters.add("handshake.timeouts", 1)
			d.hasTimedOut = true
			c.fail(false, os.ErrDeadlineExceeded)
		}
	})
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
		case server.getMeter().listenQueue.Len() < m.costs.maxListenQueueCount:
			s.sendDatagram(m.getLink(h.client), h.sendClientHello)
		}
	})
}

func (h *handshake) sendClientHello() {
	if h.isConnected || h.isClosed {
		return
	}
	h.isConnected = true
	h.sendToServer(func() {
		meter := h.server.getMeter()
		if h.stepCost = meter.costs.fullHandshake / 2; h.dialer.resumesSessions && h.dialer.hasSession {
			h.stepCost = meter.costs.resumedHandshake / 2
		}
		meter.addHandshakeStep(&meter.listenQueue, h.stepCost, func() {
			h.simulation.counters.add("handshake.begun", 1)
			h.sendToClient(h.finishDial)
		})
	})
}

func (h *handshake) finishDial() {
	h.isDialed, h.dialer.hasTimedOut = true, false
	hello := &api.Hello{HasRenewals: h.dialer.client.session.HasRenewals()}
	h.sendToServer(func() {
		meter := h.server.getMeter()
		meter.addHandshakeStep(&meter.acceptedSteps, h.stepCost, func() { h.accept(hello) })
	})
	for _, payload := range h.unsentRequests {
		h.sendRequest(payload)
	}
	h.unsentRequests = nil
}

func (h *handshake) accept(hello *api.Hello) {
	h.simulation.counters.add("handshake.completed", 1)
	h.isAccepted = true
	h.server.processor.getPriority(h.id).ObserveHello(hello)
	h.sendToClient(func() {
		h.handshake, h.dialer.hasSession = nil, true
		h.onGreeting()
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
