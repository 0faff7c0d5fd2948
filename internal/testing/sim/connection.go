package sim

import (
	"syscall"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/host"
)

// silentPeerTimeout is the time after which a connection to a machine without power fails.
const silentPeerTimeout = 3 * time.Second

// connection is a client's TCP connection: ordered, never duplicating, and bound to one process.
type connection struct {
	simulation *simulation
	client     *endpoint
	machine    *machine
	// server is nil until the first request arrives.
	server              *process
	id                  host.Connection
	requests, responses stream
	// handshake is nil once the client has the greeting, or if connecting costs nothing.
	handshake                    *handshake
	receivedPackets, sentPackets packetWindow
	// After isClosed is set the client receives nothing, but requests in flight still arrive.
	isClosed   bool
	onResponse func(*api.Response)
	onFailure  func(mayHaveSent bool, cause error)
}

func (c *connection) send(request *api.Request) { c.sendPayload(encodeMessage(request)) }

func (c *connection) sendPayload(payload []byte) {
	if c.handshake != nil {
		c.handshake.sendRequest(payload)
	} else {
		c.sendToServer(func() { c.server.receiveRequest(c, packetTCP, payload) })
	}
}

func (c *connection) sendToServer(deliver func()) {
	c.simulation.sendOnStream(c.client.getLink(&c.machine.endpoint), &c.requests, func() { c.deliverToServer(deliver) })
}

func (c *connection) deliverToServer(deliver func()) {
	if c.server == nil && c.machine.process != nil && c.id == 0 {
		c.server = c.machine.process
		c.server.connections = append(c.server.connections, c)
		c.id = host.Connection(len(c.server.connections))
	}
	switch {
	case c.server != nil && !c.server.isDead:
		deliver()
	case c.machine.isPoweredOff:
		c.simulation.schedule(silentPeerTimeout, func() { c.fail(true, syscall.ETIMEDOUT) })
	case c.server == nil:
		// The dial is rejected, so no later request of this connection may be accepted either.
		c.id = 1
		c.sendToClient(func() { c.fail(false, syscall.ECONNREFUSED) })
	default:
		c.sendReset()
	}
}

func (c *connection) sendToClient(deliver func()) {
	c.simulation.sendOnStream(c.machine.getLink(c.client), &c.responses, func() {
		if !c.isClosed {
			deliver()
		}
	})
}

func (s *simulation) decodeResponse(sender *machine, payload []byte) *api.Response {
	if len(payload) > api.MaxClientFrameBytes {
		s.fail("%s sent a response of %d bytes, expected at most %d", sender.name, len(payload), api.MaxClientFrameBytes)
	}
	response := &api.Response{}
	if err := response.UnmarshalVT(payload); err != nil {
		s.fail("%s sent an invalid response: %v", sender.name, err)
	}
	return response
}

func (c *connection) sendResponse(payload []byte) {
	response := c.simulation.decodeResponse(c.machine, payload)
	c.sendToClient(func() { c.onResponse(response) })
	c.server.getMeter().chargeResponse(packetTCP, c.sentPackets.addFrame(c.simulation.now))
}

func (c *connection) sendReset() {
	c.sendToClient(func() { c.fail(true, syscall.ECONNRESET) })
}

func (c *connection) fail(mayHaveSent bool, cause error) {
	if !c.isClosed {
		c.isClosed = true
		c.onFailure(mayHaveSent, cause)
	}
}

func encodeMessage(message host.Message) []byte {
	payload := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(payload); err != nil {
		panic(err)
	}
	return payload
}
