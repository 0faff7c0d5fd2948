package client

import (
	"net/netip"
	"sync/atomic"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/eventloop"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// datagramSocket is a Client's UDP socket for all nodes of one address family. One for each node would exhaust
// a machine's ports, which UDP sockets cannot share as TCP connections do.
type datagramSocket struct {
	driver *driver
	// socket is nil until a node has an address of the family. The driver's mutex guards its change, and stopReading.
	socket      atomic.Pointer[datagram.Socket]
	stopReading func()
}

func (d *driver) getDatagramSocket(destination netip.AddrPort) (_ *datagramSocket, network string) {
	if destination.Addr().Is6() {
		return &d.datagramSockets[1], "udp6"
	}
	return &d.datagramSockets[0], "udp4"
}

// openDatagramSockets opens the sockets for targets. Without one, packets are lost, and the paths change to TCP.
// The caller holds the driver's mutex.
func (d *driver) openDatagramSockets(targets []netip.AddrPort) {
	for _, target := range targets {
		s, network := d.getDatagramSocket(target)
		if s.socket.Load() != nil || d.ctx.Err() != nil {
			continue
		}
		s.driver = d
		config := datagram.SocketConfig{Network: network, IsDetached: d.poller != nil, HandleClosedPort: s.handleClosedPort}
		if d.dialer.SourceIP.IsValid() {
			config.Address = netip.AddrPortFrom(d.dialer.SourceIP, 0).String()
		}
		socket, err := datagram.Listen(config)
		if err != nil {
			continue
		}
		s.socket.Store(socket)
		if d.poller != nil {
			s.stopReading = d.poller.loops.AddSource(d.loopIndex, s)
		} else {
			s.stopReading = func() { _ = socket.Close() }
			go socket.ReceiveUntilClosed(func(packet []byte, _ netip.AddrPort, _ netip.Addr) { s.handlePacket(packet, nil) })
		}
	}
}

// closeDatagramSockets follows the end of the driver's context. The caller holds the driver's mutex.
func (d *driver) closeDatagramSockets() {
	for index := range d.datagramSockets {
		if s := &d.datagramSockets[index]; s.stopReading != nil {
			s.stopReading()
			s.stopReading = nil
		}
	}
}

// receiveWaitingPackets keeps a busy process from taking its own unread packets for silence.
func (d *driver) receiveWaitingPackets() {
	for index := range d.datagramSockets {
		if s := &d.datagramSockets[index]; s.socket.Load() != nil {
			s.ReadInput(nil)
		}
	}
}

func (d *driver) sendPackets(run datagram.Run) {
	s, _ := d.getDatagramSocket(run.Destination)
	if socket := s.socket.Load(); socket != nil {
		socket.SendRun(run)
	}
}

// sealLater leaves the queued packets of target to another goroutine, or to the end of an event loop's round.
// The caller holds the driver's mutex.
func (d *driver) sealLater(target *link) {
	if d.unsealed = append(d.unsealed, target); len(d.unsealed) > 1 {
		return
	}
	if d.poller != nil {
		d.poller.loops.Post(d.loopIndex, (*sealingTask)(d))
	} else {
		go (*sealingTask)(d).Run(nil)
	}
}

type sealingTask driver

// Run implements eventloop.Task.
func (t *sealingTask) Run(*[]*transport.Outbox) (hasMoreWork bool) {
	d := (*driver)(t)
	d.lock()
	defer d.unlock()
	for _, target := range d.unsealed {
		d.paths.SealRequests(&target.path)
	}
	d.unsealed = d.unsealed[:0]
	return false
}

// GetDescriptor implements eventloop.Source.
func (s *datagramSocket) GetDescriptor() int { return s.socket.Load().GetDescriptor() }

// ReadInput implements eventloop.Source.
func (s *datagramSocket) ReadInput(reading *eventloop.Reading) (hasMoreInput bool) {
	return s.socket.Load().Receive(func(packet []byte, _ netip.AddrPort, _ netip.Addr) { s.handlePacket(packet, reading) })
}

// Close implements eventloop.Source.
func (s *datagramSocket) Close() error { return s.socket.Load().Close() }

func (s *datagramSocket) handleClosedPort(quoted []byte) {
	s.driver.lock()
	defer s.driver.unlock()
	s.driver.paths.HandleClosedPort(quoted, s.driver.now)
}

// handlePacket passes the frames in packet to the core. reading is nil without a Poller.
func (s *datagramSocket) handlePacket(packet []byte, reading *eventloop.Reading) {
	d := s.driver
	d.lock()
	defer d.unlock()
	path, frames := d.paths.HandlePacket(packet, d.now)
	if path == nil {
		return
	}
	sender, frameCount := path.Value.(*link), 0
	for whole := range frame.Split(frames) {
		response := responsePool.Get().(*api.Response)
		if !path.HasSession() || response.UnmarshalVT(whole[frame.HeaderBytes:]) != nil {
			break // The core has disconnected, or the rest counts as lost.
		}
		frameCount++
		path.ObserveResponse(response, d.now)
		switch {
		case transport.IsGreeting(response):
			d.core.HandleGreeting(path.Address, response.Greeting)
		case !response.NeedsConnection:
			sender.deliverResponse(response)
		default:
			if call := d.core.FindCall(response.CallId); call != nil && datagram.IsRepeatable(call.Request) {
				sender.queueRequest(call.Request)
			}
		}
	}
	if reading != nil {
		reading.CountCallers(&sender.countedPeriod, frameCount)
	}
	sender.releaseIfDue()
}
