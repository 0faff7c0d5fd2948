package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/latency"
	"github.com/epochkv/epochkv/internal/transport"
	"github.com/epochkv/epochkv/internal/transport/datagram"
)

const (
	// maxUnsentBytes is the output from which a connection is congested. It takes 0.4 s at 10 Mbit/s.
	maxUnsentBytes = 512 << 10
	// unbatchedRequestGap is the time since a link's last write after which a request counts as unbatched.
	unbatchedRequestGap = 20 * time.Microsecond
)

// link carries the requests for one address, in packets or on a connection. The driver's mutex guards its fields.
type link struct {
	path   datagram.Path
	driver *driver
	// connection is nil unless path has one.
	connection *connection
	// lastWriteAt is the time, on the driver's clock, at which the last write of an unbatched request returned.
	// It needs no mutex.
	lastWriteAt atomic.Int64
	// countedPeriod is for eventloop.Reading.CountCallers.
	countedPeriod int64

	window writeWindow
	// isHolding is set from heldAt on, while queued requests wait for window. isListed is set while the link is in
	// the driver's holding.
	isHolding, isListed bool
	heldAt              time.Duration
	// hasPackets and hasFrames are set while requests wait for the link to seal them, or to transmit its connection.
	hasPackets, hasFrames bool
}

// IsCongested implements clientcore.SendBuffer.
func (h coreHost) IsCongested(address string) bool {
	target := h.links[address]
	return target != nil && target.connection != nil && target.connection.output.GetUnsentBytes() >= maxUnsentBytes
}

// queueRequest encodes request for the next write.
func (l *link) queueRequest(request *api.Request) {
	d, wasWaiting := l.driver, l.hasPackets || l.hasFrames
	if d.paths.QueueRequest(&l.path, request, d.now) {
		l.hasPackets = true
	} else if l.connection.queueRequest(request) {
		l.hasFrames = true
	}
	l.window.observeRequest(request)
	if !wasWaiting && (l.hasPackets || l.hasFrames) {
		l.isHolding, l.heldAt = true, d.now
	}
	l.releaseIfDue()
}

// getHoldDelay returns the time for which the queued requests still wait for others.
func (l *link) getHoldDelay() time.Duration {
	d := l.driver
	delay := l.window.getDelay(d.now)
	if d.getWriteInterval == nil || l.window.queuedCount >= maxHeldCount {
		return delay
	}
	return max(delay, l.heldAt+d.getWriteInterval()-d.now)
}

// releaseIfDue makes the driver write the held requests when it unlocks its mutex, now or once they are due.
func (l *link) releaseIfDue() {
	if !l.isHolding {
		return
	}
	d, delay := l.driver, l.getHoldDelay()
	if delay == 0 {
		l.isHolding, d.unflushed = false, append(d.unflushed, l)
		return
	}
	if !l.isListed {
		l.isListed, d.holding = true, append(d.holding, l)
	}
	if d.releaseAt == 0 || d.now+delay < d.releaseAt {
		d.releaseAt = d.now + delay
	}
}

// releaseDueLinks precedes each unlock, because the timers of a busy process can be milliseconds late.
func (d *driver) releaseDueLinks() {
	if d.releaseAt == 0 || d.now < d.releaseAt {
		return
	}
	d.releaseAt = 0
	d.holding = slices.DeleteFunc(d.holding, func(l *link) bool {
		l.releaseIfDue()
		l.isListed = l.isHolding
		return !l.isListed
	})
}

// linkWrite is the part of a link's write that follows the release of the driver's mutex.
type linkWrite struct {
	link *link
	// output is nil unless the connection has frames to transmit.
	output    *transport.Outbox
	isBatched bool
}

// prepareWrite seals the queued packets. An unbatched request is written by the caller, which saves a wake-up. Requests
// in quick succession go to another goroutine, and form batches until it has written them.
func (l *link) prepareWrite() linkWrite {
	d := l.driver
	l.window.observeWrite(d.now)
	write := linkWrite{link: l, isBatched: d.now-time.Duration(l.lastWriteAt.Load()) < unbatchedRequestGap}
	if l.hasFrames && l.connection != nil {
		write.output = &l.connection.output
	}
	if l.hasPackets && latency.ShouldSample() {
		latency.ClientSend.Add(d.now - l.heldAt)
	}
	if l.hasPackets && write.isBatched {
		d.sealLater(l)
	} else if l.hasPackets {
		d.paths.SealRequests(&l.path)
	}
	l.hasPackets, l.hasFrames = false, false
	return write
}

// finish starts writing the connection's frames without blocking.
func (w linkWrite) finish() {
	switch {
	case w.isBatched && w.output != nil:
		transport.TransmitLater([]*transport.Outbox{w.output})
	case w.output != nil:
		w.output.Transmit()
	}
	if !w.isBatched {
		w.link.lastWriteAt.Store(int64(w.link.driver.readClock()))
	}
}

// deliverResponse passes a response to the core.
func (l *link) deliverResponse(response *api.Response) {
	d := l.driver
	l.window.observeResponse(response, d.now)
	isReusable := isReusableResponse(d.core, response)
	d.core.HandleResponse(l.path.Address, response)
	if isReusable {
		recycleResponse(response)
	}
}
