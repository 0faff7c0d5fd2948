package clientcore

import (
	"time"

	"github.com/epochkv/epochkv/api"
)

// HandleDialProgress reports that the host at address has accepted the TCP connection, whose handshake goes on.
func (c *Core) HandleDialProgress(address string) { c.router.HandleDialProgress(address) }

// HandleGreeting receives the identity of the server at address, before the connection's first response.
func (c *Core) HandleGreeting(address string, greeting *api.Greeting) {
	c.router.HandleGreeting(address, greeting)
}

// HandleLinkFailure reports that the connection to address has failed, and that no further response comes from it.
// mayHaveSent is false only if no request has left on that connection, as when a dial is rejected.
func (c *Core) HandleLinkFailure(address string, mayHaveSent bool, cause error) {
	c.router.HandleLinkFailure(address, mayHaveSent, cause)
	c.watches.HandleLinkFailure(address)
}

// HandleUndelivered is HandleLinkFailure for only the requests with callIDs: address answers packets, but those have needed
// a connection, which has failed before its greeting. Further ones fail at once for retryDelay.
func (c *Core) HandleUndelivered(address string, callIDs []uint64, mayHaveSent bool, cause error, retryDelay time.Duration) {
	c.router.HandleUndelivered(address, callIDs, mayHaveSent, cause, retryDelay)
}

// CloseUnusedConnections closes the connections that owe no response and have been idle for their timeout.
func (c *Core) CloseUnusedConnections() { c.router.CloseUnusedConnections() }

// GetTimeout returns the time for which the node at address may be silent.
func (c *Core) GetTimeout(address string) time.Duration { return c.router.GetTimeout(address) }
