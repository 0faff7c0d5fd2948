package pool

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore/failure"
)

// journal/client-connections.md has the reasons for these values.
const (
	// UnreachableDelay is the time by which an answer is overdue before another path is tried. A failover ends sooner.
	UnreachableDelay = time.Second
	// memberRedialDelay is the time for which a member is suspected before its connection is replaced. For any other
	// Address that time is UnreachableDelay, because the next dial can reach another node.
	memberRedialDelay = 7 * time.Second
	// A connection that redial has opened is kept for minRedialInterval, which doubles up to maxRedialInterval.
	minRedialInterval = 2 * time.Second
	maxRedialInterval = 16 * time.Second

	// MinResetPollInterval is the first interval of polls after a reset, which is followed by a fast failover.
	// Silence may be only load, so they start at half the timeout. Both slow down to maxPollInterval.
	MinResetPollInterval = 10 * time.Millisecond
	maxPollInterval      = 500 * time.Millisecond
	// maxOutageDialBackoff applies while no node responds, when every client may be dialing every node.
	maxOutageDialBackoff = time.Second
	// MaxQueryInterval bounds the time between two queries to a silent node. A full node is always dialed that rarely.
	MaxQueryInterval = 2 * time.Second
)

// linkState is the state of the host's connection to an address.
type linkState uint8

const (
	linkClosed linkState = iota
	// linkOpening lasts from the first request until the first response.
	linkOpening
	linkOpen
)

// health is the evidence against an address since its last response, weakest first. It outlasts calls and connections.
type health uint8

const (
	healthGood health = iota
	// healthSilent means that a response is overdue.
	healthSilent
	// healthDown means that a connection has failed, or has reached the wrong server.
	healthDown
	// healthFull means that the node has rejected a connection at its connection limit.
	healthFull
)

// connection is the state machine of one address. Only the functions in this file change link and health.
type connection struct {
	link   linkState
	health health
	// Greeting is the identity of the server at the other end, or nil if it has sent none.
	Greeting *api.Greeting
	// LastError is the reason for which health is not healthGood.
	LastError error

	// isConnected is true once the host at the address has accepted the connection.
	isConnected bool
	// IsDialCharged is true if the retry budget has paid for the connection.
	IsDialCharged bool

	// AnsweredCallID is the highest call ID of a response.
	AnsweredCallID uint64
	// QueryCallID identifies the last query until it is answered.
	QueryCallID                  uint64
	DialedAt, HeardAt, QueriedAt time.Duration
	// ResponseDueAt is the earliest due time among the requests since the last response, or 0 if there are none.
	ResponseDueAt time.Duration
	// SuspectedAt is the time since which the address has been needed without being healthGood, or 0.
	SuspectedAt time.Duration
	// RetryAt is the end of the backoff, before which no query is sent. Calls wait until a response restores healthGood.
	RetryAt time.Duration
	// noticesDueAt is the time from which a request must renew the permission for route notices.
	noticesDueAt time.Duration
	// redialInterval is the age below which redial keeps the connection.
	redialInterval time.Duration
}

func (c *connection) IsSuspected() bool { return c.health != healthGood }

func (c *connection) IsUnsuspected() bool { return c.health == healthGood }

func (c *connection) IsDown() bool { return c.health >= healthDown }

func (c *connection) IsFull() bool { return c.health == healthFull }

// IsReset reports whether the connection has failed for another reason than the node's connection limit.
func (c *connection) IsReset() bool { return c.health == healthDown }

func (c *connection) IsOpening() bool { return c.link == linkOpening }

func (c *connection) IsOpen() bool { return c.link == linkOpen }

func (c *connection) HasLink() bool { return c.link != linkClosed }

func (c *connection) IsResponsive() bool { return c.link == linkOpen && c.health == healthGood }

// SpeaksVersion3 reports whether the connection's greeting allows the fields and operations of protocol version 3.
// A node of release 0.3.0 rejects them.
func (c *connection) SpeaksVersion3() bool { return c.Greeting.GetProtocolVersion() >= 3 }

// IsAwaitingFirstResponse reports whether the server has accepted the connection, and has yet to answer its first request.
func (c *connection) IsAwaitingFirstResponse() bool {
	return c.link == linkOpening && c.Greeting != nil
}

// IsHealthy reports whether the address is not suspected, and CheckConnection would not change that.
func (c *connection) IsHealthy(now time.Duration) bool {
	return c.health == healthGood && (c.ResponseDueAt == 0 || now-c.ResponseDueAt < MinTimeout)
}

func (c *connection) ExpectResponse(dueAt time.Duration) {
	if c.ResponseDueAt == 0 || dueAt < c.ResponseDueAt {
		c.ResponseDueAt = dueAt
	}
}

// ClearSuspicion discards the evidence against p.
func (p *Peer) ClearSuspicion() {
	p.health, p.LastError, p.Relay = healthGood, nil, nil
	p.ResponseDueAt, p.SuspectedAt, p.RetryAt = 0, 0, 0
}

// HandleDialProgress reports that the host at address has accepted the connection.
func (p *Pool) HandleDialProgress(address string) {
	if peer := p.FindPeer(address); peer != nil {
		peer.isConnected = true
	}
}

func (c *connection) markClosed() {
	c.isConnected = false
	c.link, c.Greeting, c.ResponseDueAt, c.IsDialCharged = linkClosed, nil, 0, false
}

// GetPollInterval grows with the age of a failure, so that a long outage causes little traffic.
func (p *Pool) GetPollInterval(peer *Peer, age time.Duration) time.Duration {
	interval := p.Latency.GetTimeout() / 2
	if peer.health == healthDown {
		interval = MinResetPollInterval
	}
	return max(interval, min(age/8, maxPollInterval))
}

// GetSuspicionAge returns the time for which peer has been needed and suspected, or 0.
func (p *Pool) GetSuspicionAge(peer *Peer) time.Duration {
	return p.scheduler.Now() - cmp.Or(peer.SuspectedAt, p.scheduler.Now())
}

// SendQuery sends a request that belongs to no call.
func (p *Pool) SendQuery(target *Peer, request *api.Request) {
	now := p.scheduler.Now()
	p.LastCallID++
	request.CallId, target.QueryCallID, target.QueriedAt = p.LastCallID, p.LastCallID, now
	backoff := max(p.GetTimeout(target), min(p.GetSuspicionAge(target)/2, MaxQueryInterval))
	if target.IsSuspected() && target.link == linkOpening {
		backoff = MaxQueryInterval // The earlier requests still wait for the handshake.
	}
	if target.IsSuspected() {
		target.RetryAt = now + backoff
	}
	p.Transmit(target, request, now)
}

// Transmit passes request, whose response is due at dueAt, to the network, which dials target if it has no connection.
func (p *Pool) Transmit(target *Peer, request *api.Request, dueAt time.Duration) {
	if target.link == linkClosed {
		target.link, target.DialedAt, target.noticesDueAt = linkOpening, p.scheduler.Now(), 0
	}
	request.AcceptsRouteNotices = dueAt >= target.noticesDueAt
	if request.AcceptsRouteNotices {
		target.noticesDueAt = p.scheduler.Now() + api.RouteNoticeLifetime/3
	}
	target.ExpectResponse(dueAt)
	p.network.Send(target.Address, request)
}

// AcceptResponse records that the connection to sender has delivered a response.
func (p *Pool) AcceptResponse(sender *Peer, now time.Duration) (hasRecovered bool) {
	if hasRecovered = sender.IsSuspected(); hasRecovered {
		if sender.link == linkOpening && p.GetSuspicionAge(sender) >= UnreachableDelay {
			p.ReconnectedAt = now
		}
		if sender.link == linkOpening && p.config.SingleConnection && now-sender.DialedAt >= UnreachableDelay {
			// The handshake was slow, so the answers to the waiting calls will be slow too. Keep this seed for them.
			p.seedSelectedAt, p.slowUntil = now, now+LoadSignLifetime
		}
		sender.ClearSuspicion()
	}
	sender.link, sender.HeardAt, sender.ResponseDueAt = linkOpen, now, 0
	return hasRecovered
}

func (p *Pool) suspect(peer *Peer, evidence health, cause error) {
	peer.health, peer.LastError, peer.SuspectedAt = evidence, cause, cmp.Or(peer.SuspectedAt, p.scheduler.Now())
}

// SuspectSilent records that a response of peer is overdue.
func (p *Pool) SuspectSilent(peer *Peer) {
	if !peer.IsSuspected() {
		p.suspect(peer, healthSilent, fmt.Errorf("%s is silent", peer.Address))
	}
}

// CheckConnection precedes each use of peer. It suspects peer if a response is overdue, even one whose call has ended,
// and replaces a connection that stays silent.
func (p *Pool) CheckConnection(peer *Peer) {
	now := p.scheduler.Now()
	if peer.IsSuspected() && peer.SuspectedAt == 0 {
		// The connection failed while it was idle. The node has probably restarted and handed its partitions over,
		// so another node gets one poll in which to say so.
		peer.SuspectedAt, peer.RetryAt = now, max(peer.RetryAt, now+MinResetPollInterval)
	}
	if peer.ResponseDueAt == 0 || now-peer.ResponseDueAt < MinTimeout || now-peer.ResponseDueAt < p.GetTimeout(peer) {
		return
	}
	p.SuspectSilent(peer)
	delay := p.ExtendIfSlow(peer, UnreachableDelay)
	if peer.IsMember {
		delay = memberRedialDelay
	}
	if now-max(peer.SuspectedAt, peer.DialedAt) >= delay {
		p.redial(peer)
	}
}

// redial closes the connection to peer unless it is younger than peer.redialInterval, so that the next request resolves and
// dials the address again. The interval grows so that a slow handshake or a slow node still gets to answer.
func (p *Pool) redial(peer *Peer) {
	age := p.scheduler.Now() - peer.DialedAt
	if !peer.HasLink() || age < peer.redialInterval {
		return
	}
	if age >= 2*maxRedialInterval {
		peer.redialInterval = 0
	}
	peer.redialInterval = min(max(2*peer.redialInterval, minRedialInterval), maxRedialInterval)
	p.Disconnect(peer)
	p.OnRedial(peer, fmt.Errorf("%s has not served the request", peer.Address))
}

// Disconnect closes the connection to peer. The caller ends the requests that are in flight on it.
func (p *Pool) Disconnect(peer *Peer) {
	p.network.Disconnect(peer.Address)
	peer.markClosed()
}

// SendUntracked sends a request that belongs to no call, and whose missing answer is no evidence against target.
func (p *Pool) SendUntracked(target *Peer, request *api.Request) {
	p.LastCallID++
	request.CallId = p.LastCallID
	p.network.Send(target.Address, request)
}

// MarkFailed records the failure of the connection to failed. The caller ends the requests that were in flight on it.
// hasAttempts tells whether there are any, and mayHaveSent whether any request can have left.
func (p *Pool) MarkFailed(failed *Peer, hasAttempts, mayHaveSent bool, cause error) {
	wasIdle := failed.IsResponsive() && !hasAttempts
	p.suspect(failed, healthDown, cause)
	backoff := p.getDialBackoff(failed, mayHaveSent)
	if errors.Is(cause, failure.ErrConnectionLimit) {
		failed.health, backoff = healthFull, p.scheduler.AddJitter(MaxQueryInterval)
	}
	if wasIdle {
		failed.SuspectedAt = 0
	}
	failed.RetryAt = p.scheduler.Now() + backoff
	failed.markClosed()
}

// getDialBackoff follows the failure of the connection to peer, and doubles with each dial.
func (p *Pool) getDialBackoff(peer *Peer, wasAccepted bool) time.Duration {
	backoff := max(p.GetSuspicionAge(peer), MinResetPollInterval/2)
	if wasAccepted && peer.link == linkOpening {
		backoff = max(2*backoff, MinTimeout) // Such a dial costs both sides a handshake.
	}
	if slices.ContainsFunc(p.Peers, (*Peer).IsResponsive) {
		return min(backoff, maxPollInterval/2)
	}
	return min(backoff, maxOutageDialBackoff)
}
