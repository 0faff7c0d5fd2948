package transport

import (
	"errors"

	"github.com/epochkv/epochkv/internal/memory/prefetch"
	"github.com/epochkv/epochkv/internal/transport/frame"
)

// This file holds the methods by which an event loop reads a Conn.

// Detach takes the socket from the Go runtime's poller, and returns its descriptor, which is valid until Release.
func (c *Conn) Detach() (descriptor int, _ error) {
	err := c.socket.detach()
	return c.socket.descriptor, err
}

// PreferEarlyReset makes Detach select a descriptor above those of other connections. Linux closes the sockets of a dead
// process from the highest descriptor down, which takes about 12 µs for each. See journal/failover-time.md.
func (c *Conn) PreferEarlyReset() { c.socket.prefersEarlyReset = true }

// Release closes the descriptor of a detached connection.
func (c *Conn) Release() { c.socket.release() }

// MarkReadable reports an edge-triggered event of a detached connection.
func (c *Conn) MarkReadable(hasHungUp bool) {
	c.socket.isReadable, c.socket.hasHungUp = true, c.socket.hasHungUp || hasHungUp
}

// PrefetchTLS prepares ReadAvailable.
func (c *Conn) PrefetchTLS() {
	if c.secure != nil {
		prefetch.Object(c.secure)
	} else if c.joined != nil {
		prefetch.Object(c.joined)
	}
}

// ReadAvailable reads a detached connection once. It returns frame.ErrWouldBlock if there is no input.
func (c *Conn) ReadAvailable(buffer []byte) (int, error) {
	if c.joined != nil && (c.socket.isReadable || c.joined.hasBufferedInput()) {
		return c.joined.Read(buffer)
	}
	if c.secure == nil {
		return c.socket.readRaw(buffer)
	}
	records := &c.socket.records
	if records.unreadCount == 0 && !c.socket.isReadable {
		return 0, frame.ErrWouldBlock
	}
	count, err := c.secure.Read(buffer)
	if errors.Is(err, frame.ErrWouldBlock) {
		records.unreadCount = 0
	} else if count > 0 && count < len(buffer) {
		records.unreadCount--
	}
	return count, err
}
