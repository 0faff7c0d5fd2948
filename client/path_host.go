package client

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// pathHost implements datagram.ClientHost without exporting its methods from Client.
type pathHost struct{ *driver }

func (h pathHost) Resolve(p *datagram.Path) []netip.AddrPort {
	if target, err := netip.ParseAddrPort(p.Address); err == nil {
		targets := []netip.AddrPort{netip.AddrPortFrom(target.Addr().Unmap(), target.Port())}
		h.openDatagramSockets(targets)
		return targets
	}
	go func() {
		ctx, cancel := context.WithTimeout(h.ctx, connectTimeout)
		defer cancel()
		targets, err := h.dialer.ResolveAddress(ctx, p.Address)
		h.lock()
		defer h.unlock()
		h.openDatagramSockets(targets)
		h.paths.HandleResolution(p, targets, err, h.now)
	}()
	return nil
}

func (h pathHost) Connect(p *datagram.Path, ticket *api.Ticket, handshakeDelay time.Duration) {
	ctx, cancel := context.WithCancel(h.ctx)
	c := &connection{link: p.Value.(*link), cancel: cancel, ticket: ticket}
	c.output.Pacer, c.output.SendDelay = &c.pacer, &latency.ClientSend
	c.output.AddMessage(h.dialer.NewHello())
	c.link.connection = c
	go c.run(ctx, handshakeDelay)
}

func (h pathHost) FetchTicket(p *datagram.Path) {
	go func(dialer transport.Dialer, dialedAt time.Duration) {
		ctx, cancel := context.WithTimeout(h.ctx, dialTimeout)
		defer cancel()
		socket, err := dialer.Dial(ctx, p.Address)
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		// A rejection at the connection limit has a greeting too.
		response, _ := transport.ReadResponseOrGreeting(frame.NewReader(socket, api.MaxClientFrameBytes))
		h.lock()
		defer h.unlock()
		if ctx.Err() == nil && h.paths.HandleTicket(response.GetGreeting(), dialedAt, h.now) {
			h.watchIssuer(socket.GetServerVerifier())
		}
	}(h.dialer, h.now)
}

func (h pathHost) SendFrames(p *datagram.Path, frames []byte) {
	if output := &p.Value.(*link).connection.output; output.AddFrames(frames) {
		transport.TransmitLater([]*transport.Outbox{output})
	}
}

func (h pathHost) CloseConnection(p *datagram.Path) {
	closed := p.Value.(*link)
	closed.connection.cancel()
	closed.connection = nil
}

func (h pathHost) ReportFailure(p *datagram.Path, mayHaveSent bool, cause error) {
	h.core.HandleLinkFailure(p.Address, mayHaveSent, cause)
}

func (h pathHost) ReportUndelivered(p *datagram.Path, callIDs []uint64, mayHaveSent bool, cause error, retryDelay time.Duration) {
	h.core.HandleUndelivered(p.Address, callIDs, mayHaveSent, cause, retryDelay)
}

// IsSeenVersionProbe implements datagram.ProbeHost.
func (h pathHost) IsSeenVersionProbe(callID uint64) bool {
	return h.core.FindCall(callID).IsSeenVersionProbe()
}

// issuerCheck drops the ticket once the node that has issued it fails verification, as its connection would be closed.
type issuerCheck struct {
	driver    *driver
	verify    func() error
	timer     *time.Timer
	isStopped atomic.Bool
}

// watchIssuer replaces the check of the ticket's issuer. verify can be nil. The caller holds the driver's mutex.
func (d *driver) watchIssuer(verify func() error) {
	if d.issuer != nil {
		d.issuer.isStopped.Store(true)
		d.issuer.timer.Stop()
		d.issuer = nil
	}
	if verify != nil {
		d.issuer = &issuerCheck{driver: d, verify: verify}
		d.issuer.timer = time.AfterFunc(time.Hour, d.issuer.run)
		d.issuer.timer.Reset(transport.ReverifyInterval) // This orders the assignment before run.
	}
}

func (c *issuerCheck) run() {
	if c.verify() == nil {
		if !c.isStopped.Load() {
			c.timer.Reset(transport.ReverifyInterval)
		}
		return
	}
	d := c.driver
	d.lock()
	defer d.unlock()
	if d.issuer == c {
		d.issuer = nil
		d.paths.DropTicket()
	}
}
