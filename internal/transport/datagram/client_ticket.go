package datagram

import (
	"errors"
	"time"

	"github.com/epochkv/epochkv/api"
)

const minRenewalInterval = time.Second

// ErrTicketRevoked is the cause of the link failures that follow DropTicket.
var ErrTicketRevoked = errors.New("the certificate of the node that issued the ticket is no longer trusted")

var errTicketExpired = errors.New("the ticket of the connection has expired")

type heldTicket struct {
	*api.Ticket
	clusterID                     uint64
	adoptedAt, renewAt, expiresAt time.Duration
}

// checkTicket precedes each request. It drops what has expired, and renews the ticket through a node that has answered.
func (c *Client) checkTicket(p *Path, now time.Duration) {
	if s := p.session; s != nil && (now >= s.ticket.expiresAt || now-p.usedAt >= maxIdleDuration) {
		c.retireSession(p, now)
	}
	switch held := c.ticket; {
	case held == nil || now < held.renewAt && now < held.expiresAt:
	case now >= held.expiresAt:
		c.ticket = nil
	case p.session != nil || p.connection.isGreeted:
		held.renewAt = now + max(c.drawBetween(0, (held.expiresAt-now)/4), minRenewalInterval)
		c.host.FetchTicket(p)
	}
}

// checkJoinedConnection ends the connection of p with its ticket. Whoever once had the cluster key would not.
func (c *Client) checkJoinedConnection(p *Path, now time.Duration) {
	if held := p.connection.ticket; held != nil && c.isDue(held.expiresAt, now) {
		if p.connection.isGreeted && p.session == nil && p.join != nil { // TCP works, and a join has had no answer.
			p.needsConnection = true
		}
		c.closeConnection(p)
		c.fail(p, errTicketExpired)
	}
}

// HandleTicket takes the outcome of a ClientHost.FetchTicket at dialedAt, and reports whether the Client now uses it.
func (c *Client) HandleTicket(greeting *api.Greeting, dialedAt, now time.Duration) (isAdopted bool) {
	return c.adoptTicket(greeting, true, dialedAt, now)
}

// adoptTicket takes the ticket of greeting, unless the present one is as good: a change costs a join with each node.
func (c *Client) adoptTicket(greeting *api.Greeting, isNeeded bool, dialedAt, now time.Duration) (isAdopted bool) {
	offered := greeting.GetTicket()
	if offered == nil || len(offered.Sealed) > MaxTicketBytes {
		return false
	}
	if held := c.ticket; held != nil {
		if isSameCluster := greeting.ClusterId == held.clusterID; isSameCluster && !isNeeded && now < held.renewAt ||
			!isSameCluster && c.clusterID != 0 && c.clusterID != greeting.ClusterId {
			return false
		}
	}
	// The node has measured the lifetime after the dial. The margin is for the difference between nodes' clocks,
	// and is random so that the connections of a fleet do not end together.
	lifetime := time.Duration(offered.LifetimeMs) * time.Millisecond
	c.ticket = &heldTicket{
		Ticket: offered, clusterID: greeting.ClusterId, adoptedAt: now,
		renewAt:   now + max(c.drawBetween(lifetime/2, lifetime*3/4), minRenewalInterval),
		expiresAt: dialedAt + lifetime - c.drawBetween(lifetime/16, lifetime/8),
	}
	c.handshakeDuration, c.blockPermille = now-dialedAt, c.drawBetween(time.Second/3, time.Second/2)/time.Millisecond
	for _, p := range c.paths {
		// A join is sooner than the rest of a TLS handshake. The core repeats the requests, which count as lost.
		if s := &p.connection; s.purpose == purposeRequests && s.ticket == nil && !s.isGreeted && !s.isLasting {
			c.closeConnection(p)
		}
	}
	return true
}

// DropTicket discards the ticket, and fails every link that depends on one.
func (c *Client) DropTicket() {
	c.ticket = nil
	for _, p := range c.paths {
		if p.connection.ticket != nil {
			c.closeConnection(p)
		} else if !p.HasSession() && p.join == nil {
			continue
		}
		c.fail(p, ErrTicketRevoked)
	}
}
