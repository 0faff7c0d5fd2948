package client

import (
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/memory/bufferpool"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// datagramPath runs the datagram sessions of one connection on a real socket and the driver's clock.
type datagramPath struct {
	connection *connection
	// socket is nil until the node has accepted datagrams. The driver's mutex guards that change.
	socket  *datagramSocket
	address netip.AddrPort
	// countedPeriod belongs to the Poller's event loop that reads the socket.
	countedPeriod int64

	// mutex guards the fields below. It may be taken under that of the driver or the outbox.
	mutex   sync.Mutex
	session datagram.ClientSession
	// timer is set while the session has a deadline.
	timer      *time.Timer
	isTimerSet bool
	// recovery, if not nil, is a frame that must start the next write.
	recovery []byte
}

// handleGreeting enables the path, or takes the offer of a session. The caller holds the driver's mutex.
func (p *datagramPath) handleGreeting(c *connection, greeting *api.Greeting) {
	remote, isTCP := c.socket.RemoteAddr().(*net.TCPAddr)
	switch {
	case greeting.DatagramOffer != nil && p.socket != nil:
		p.mutex.Lock()
		probe := p.session.HandleOffer(greeting.DatagramOffer, c.socket.GetTLS())
		p.mutex.Unlock()
		if probe != nil && p.socket.open() == nil {
			p.socket.send(probe, p.address)
		}
	case greeting.AcceptsDatagrams && p.socket == nil && isTCP && !c.driver.isTCPOnly:
		p.connection, p.address = c, netip.AddrPortFrom(remote.AddrPort().Addr().Unmap(), remote.AddrPort().Port())
		p.socket = c.driver.getDatagramSocket(p.address.Addr())
		p.session.Timeout = c.driver.core.GetTimeout(c.address)
		p.socket.addPath(p)
		c.output.SetBypass(p)
	}
}

// Divert implements transport.Bypass.
func (p *datagramPath) Divert(frames []byte) (streamFrames []byte) {
	now := p.connection.driver.readClock()
	p.mutex.Lock()
	var packet *[]byte
	if len(p.recovery) > 0 || len(frames) == 0 {
		frames, p.recovery = append(p.recovery, frames...), nil
	} else {
		packet, frames = p.sealLocked(frames, now)
	}
	p.mutex.Unlock()
	if packet != nil {
		p.socket.send(*packet, p.address)
		bufferpool.Release(packet)
	}
	return frames
}

// sealLocked returns either a packet, which bufferpool lends, or frames for the stream.
func (p *datagramPath) sealLocked(frames []byte, now time.Duration) (packet *[]byte, streamFrames []byte) {
	sealed := p.session.SealRequests(frames, now)
	switch {
	case sealed != nil:
		packet = bufferpool.Take(len(sealed))
		*packet = append(*packet, sealed...)
		p.updateTimerLocked(now)
		return packet, frames[:0]
	case p.session.NeedsOpen(now):
		return nil, frame.AppendMessage(frames, p.session.Open(p.socket.assignSPI(p), now))
	default:
		return nil, frames
	}
}

// MeasurePath implements transport.Bypass.
func (p *datagramPath) MeasurePath() (queueDelay time.Duration, packetCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session.MeasurePath()
}

// markAnswered takes all responses of the connection. The caller holds the driver's mutex.
func (p *datagramPath) markAnswered(responses []*api.Response, now time.Duration) {
	if p.socket == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.session.Timeout = p.connection.driver.core.GetTimeout(p.connection.address)
	for _, response := range responses {
		p.session.MarkAnswered(response.CallId, now)
	}
	p.updateTimerLocked(now)
}

func (p *datagramPath) updateTimerLocked(now time.Duration) {
	deadline, hasDeadline := p.session.GetDeadline()
	switch {
	case hasDeadline == p.isTimerSet:
	case !hasDeadline:
		p.timer.Stop()
	case p.timer == nil:
		p.timer = time.AfterFunc(deadline-now, p.handleTimer)
	default:
		p.timer.Reset(deadline - now)
	}
	p.isTimerSet = hasDeadline
}

func (p *datagramPath) handleTimer() {
	now := p.connection.driver.readClock()
	p.mutex.Lock()
	control := p.session.RecoverIfOverdue(now)
	if control != nil {
		p.recovery = frame.AppendMessage(nil, control)
	}
	p.isTimerSet = false
	p.updateTimerLocked(now)
	p.mutex.Unlock()
	if control != nil {
		p.connection.output.AddFrames(nil) // An empty write reaches Divert too.
		p.connection.output.Transmit()
	}
}

// openPacket returns the response frames of packet.
func (p *datagramPath) openPacket(packet []byte) []byte {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.session.HandlePacket(packet)
}

// close makes the socket ignore further packets for the path. The caller holds the driver's mutex.
func (p *datagramPath) close() {
	if p.socket != nil {
		p.socket.removePath(p)
	}
}
