package client

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/transport"
)

// maxUnsentBytes is the output from which a connection is congested. It takes 0.4 s at 10 Mbit/s.
const maxUnsentBytes = 512 << 10

// IsCongested implements clientcore.SendBuffer.
func (h coreHost) IsCongested(address string) bool {
	target := h.connections[address]
	return target != nil && target.output.GetUnsentBytes() >= maxUnsentBytes
}

// queueRequest encodes request for the next write. The caller holds the driver's mutex.
func (c *connection) queueRequest(request *api.Request) {
	if request.Operation == api.Operation_OPERATION_GET {
		c.unsentReads.add(request.CallId, c.output.GetBatchNumber())
	}
	_, needsTransmit := c.output.AddMessage(request)
	c.window.observeRequest(request)
	if needsTransmit {
		c.isHolding, c.heldAt = true, c.driver.now
	}
	c.releaseIfDue()
	if !needsTransmit || !c.isHolding {
		return
	}
	if delay := c.getHoldDelay(); c.holdTimer == nil {
		c.holdTimer = time.AfterFunc(delay, c.handleHoldTimer)
	} else {
		c.holdTimer.Reset(delay)
	}
}

// getHoldDelay returns the time for which the queued requests still wait for others.
func (c *connection) getHoldDelay() time.Duration {
	d := c.driver
	delay := c.window.getDelay(d.now)
	if d.getWriteInterval == nil || c.window.queuedCount >= maxHeldCount {
		return delay
	}
	return max(delay, c.heldAt+d.getWriteInterval()-d.now)
}

func (c *connection) handleHoldTimer() {
	c.driver.lock()
	defer c.driver.unlock()
	if c.isHolding {
		c.releaseRequests()
	}
}

func (c *connection) releaseIfDue() {
	if c.isHolding && c.getHoldDelay() == 0 {
		c.releaseRequests()
	}
}

// releaseRequests makes the driver write the queued requests when it unlocks its mutex.
func (c *connection) releaseRequests() {
	if c.holdTimer != nil {
		c.holdTimer.Stop()
	}
	c.isHolding = false
	c.driver.unflushed = append(c.driver.unflushed, c)
}

// flush starts writing the queued frames without blocking. An unbatched request is written by the caller, which saves a
// wake-up. Requests in quick succession go to another goroutine, and form batches until it has written them.
func (c *connection) flush(now time.Duration) {
	if now-time.Duration(c.lastWriteAt.Load()) < unbatchedRequestGap {
		transport.TransmitLater([]*transport.Outbox{&c.output})
		return
	}
	c.output.Transmit()
	c.lastWriteAt.Store(int64(c.driver.readClock()))
}
