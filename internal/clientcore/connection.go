package clientcore

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

// journal/client-connections.md has the reasons for these values.
const (
	// memberRedialDelay is the time for which a member is suspected before its connection is replaced. For any other
	// address that time is unreachableDelay, because the next dial can reach another node.
	memberRedialDelay = 7 * time.Second
	// A connection that redial has opened is kept for minRedialInterval, which doubles up to maxRedialInterval.
	minRedialInterval = 2 * time.Second
	maxRedialInterval = 16 * time.Second

	// A reset is strong evidence and is followed by a fast failover, so polls start at minResetPollInterval.
	// Silence may be only load, so they start at half the timeout. Both slow down to maxPollInterval.
	minResetPollInterval = 10 * time.Millisecond
	maxPollInterval      = 500 * time.Millisecond
	// maxOutageDialBackoff applies while no node responds, when every client may be dialing every node.
	maxOutageDialBackoff = time.Second
	// maxQueryInterval bounds the time between two queries to a silent node. A full node is always dialed that rarely.
	maxQueryInterval = 2 * time.Second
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
	// greeting is the identity of the server at the other end, or nil if it has sent none.
	greeting *api.Greeting
	// lastError is the reason for which health is not healthGood.
	lastError error

	// isDialCharged is true if the retry budget has paid for the connection.
	isDialCharged bool

	// answeredCallID is the highest call ID of a response.
	answeredCallID uint64
	// queryCallID identifies the last query until it is answered.
	queryCallID                  uint64
	dialedAt, heardAt, queriedAt time.Duration
	// responseDueAt is the earliest due time among the requests since the last response, or 0 if there are none.
	responseDueAt time.Duration
	// suspectedAt is the time since which the address has been needed without being healthGood, or 0.
	suspectedAt time.Duration
	// retryAt is the end of the backoff, before which no query is sent. Calls wait until a response restores healthGood.
	retryAt time.Duration
	// noticesDueAt is the time from which a request must renew the permission for route notices.
	noticesDueAt time.Duration
	// redialInterval is the age below which redial keeps the connection.
	redialInterval time.Duration
}

func (c *connection) isSuspected() bool { return c.health != healthGood }

func (c *connection) isUnsuspected() bool { return c.health == healthGood }

func (c *connection) isDown() bool { return c.health >= healthDown }

func (c *connection) isFull() bool { return c.health == healthFull }

func (c *connection) hasLink() bool { return c.link != linkClosed }

func (c *connection) isResponsive() bool { return c.link == linkOpen && c.health == healthGood }

// hasOnlyGreeted reports whether the server has accepted the connection, and has yet to answer its first request.
func (c *connection) hasOnlyGreeted() bool { return c.link == linkOpening && c.greeting != nil }

func (c *connection) expectResponse(dueAt time.Duration) {
	if c.responseDueAt == 0 || dueAt < c.responseDueAt {
		c.responseDueAt = dueAt
	}
}

func (p *peer) clearSuspicion() {
	p.health, p.lastError, p.relay = healthGood, nil, nil
	p.responseDueAt, p.suspectedAt, p.retryAt = 0, 0, 0
}

func (c *connection) markClosed() {
	c.link, c.greeting, c.responseDueAt, c.isDialCharged = linkClosed, nil, 0, false
}

// getPollInterval grows with the age of a failure, so that a long outage causes little traffic.
func (s *Session) getPollInterval(p *peer, age time.Duration) time.Duration {
	interval := s.latency.getTimeout() / 2
	if p.health == healthDown {
		interval = minResetPollInterval
	}
	return max(interval, min(age/8, maxPollInterval))
}

func (s *Session) getSuspicionAge(p *peer) time.Duration {
	return s.host.Now() - cmp.Or(p.suspectedAt, s.host.Now())
}

// send sends a request that belongs to no call.
func (s *Session) send(target *peer, request *api.Request) {
	now := s.host.Now()
	s.lastCallID++
	request.CallId, target.queryCallID, target.queriedAt = s.lastCallID, s.lastCallID, now
	backoff := max(s.getTimeout(target), min(s.getSuspicionAge(target)/2, maxQueryInterval))
	if target.isSuspected() && target.link == linkOpening {
		backoff = maxQueryInterval // The earlier requests still wait for the handshake.
	}
	if target.isSuspected() {
		target.retryAt = now + backoff
	}
	s.transmit(target, request, now)
}

// transmit passes request, whose response is due at dueAt, to the host, which dials target if it has no connection.
func (s *Session) transmit(target *peer, request *api.Request, dueAt time.Duration) {
	if target.link == linkClosed {
		target.link, target.dialedAt, target.noticesDueAt = linkOpening, s.host.Now(), 0
	}
	request.AcceptsRouteNotices = dueAt >= target.noticesDueAt
	if request.AcceptsRouteNotices {
		target.noticesDueAt = s.host.Now() + api.RouteNoticeLifetime/3
	}
	target.expectResponse(dueAt)
	s.host.Send(target.address, request)
}

// acceptResponse records that the connection to sender has delivered a response.
func (s *Session) acceptResponse(sender *peer, now time.Duration) {
	if sender.isSuspected() {
		if sender.link == linkOpening && s.getSuspicionAge(sender) >= unreachableDelay {
			s.reconnectedAt = now
		}
		if sender.link == linkOpening && s.config.SingleConnection && now-sender.dialedAt >= unreachableDelay {
			// The calls have waited for this late response, and need as long again.
			s.contactSelectedAt, s.budget.slowUntil = now, now+throttleLifetime
		}
		sender.clearSuspicion()
		s.schedulePolls(sender, 0)
		s.endBatchWait(sender, now)
	}
	sender.link, sender.heardAt, sender.responseDueAt = linkOpen, now, 0
}

func (s *Session) suspect(p *peer, evidence health, cause error) {
	p.health, p.lastError, p.suspectedAt = evidence, cause, cmp.Or(p.suspectedAt, s.host.Now())
}

func (s *Session) suspectSilent(p *peer) {
	if !p.isSuspected() {
		s.suspect(p, healthSilent, fmt.Errorf("%s is silent", p.address))
	}
}

// checkConnection precedes each use of p. It suspects p if a response is overdue, even one whose call has ended,
// and replaces a connection that stays silent.
func (s *Session) checkConnection(p *peer) {
	now := s.host.Now()
	if p.isSuspected() && p.suspectedAt == 0 {
		// The connection failed while it was idle. The node has probably restarted and handed its partitions over,
		// so another node gets one poll in which to say so.
		p.suspectedAt, p.retryAt = now, max(p.retryAt, now+minResetPollInterval)
	}
	if p.responseDueAt == 0 || now-p.responseDueAt < minTimeout || now-p.responseDueAt < s.getTimeout(p) {
		return
	}
	s.suspectSilent(p)
	delay := s.extendIfSlow(p, unreachableDelay)
	if p.isMember {
		delay = memberRedialDelay
	}
	if now-max(p.suspectedAt, p.dialedAt) >= delay {
		s.redial(p)
	}
}

// redial closes the connection to p unless it is younger than p.redialInterval, so that the next request resolves and
// dials the address again. The interval grows so that a slow handshake or a slow node still gets to answer.
func (s *Session) redial(p *peer) {
	age := s.host.Now() - p.dialedAt
	if !p.hasLink() || age < p.redialInterval {
		return
	}
	if age >= 2*maxRedialInterval {
		p.redialInterval = 0
	}
	p.redialInterval = min(max(2*p.redialInterval, minRedialInterval), maxRedialInterval)
	s.disconnect(p)
	s.endRequests(p, true, fmt.Errorf("%s has not served the request", p.address))
}

// disconnect closes the connection to p. The caller ends the requests that are in flight on it.
func (s *Session) disconnect(p *peer) {
	s.host.Disconnect(p.address)
	p.markClosed()
}

// HandleGreeting receives the identity of the server at address, before the connection's first response.
func (s *Session) HandleGreeting(address string, greeting *api.Greeting) {
	if sender := s.peers[address]; sender != nil {
		sender.greeting = greeting
	}
}

// HandleLinkFailure reports that the connection to address has failed, and that no further response comes from it.
// mayHaveSent is false only if no request has left on that connection, as when a dial is rejected.
func (s *Session) HandleLinkFailure(address string, mayHaveSent bool, cause error) {
	failed := s.peers[address]
	if failed == nil {
		return
	}
	if failed.isDialCharged && !mayHaveSent && s.host.Now()-failed.dialedAt < minTimeout {
		s.addTokens(&s.budget.dials, s.scaleCost(dialTokenCount)) // A rejected dial has loaded neither a network nor a node.
	}
	if !failed.isDown() {
		s.schedulePolls(failed, minResetPollInterval)
	}
	wasIdle := failed.isResponsive() && len(s.listAttempts(failed)) == 0
	s.suspect(failed, healthDown, cause)
	backoff := s.getDialBackoff(failed, mayHaveSent)
	if errors.Is(cause, ErrConnectionLimit) {
		failed.health, backoff = healthFull, s.addJitter(maxQueryInterval)
	}
	if wasIdle {
		failed.suspectedAt = 0
	}
	failed.retryAt = s.host.Now() + backoff
	failed.markClosed()
	s.endRequests(failed, mayHaveSent, cause)
	s.failDeniedCalls()
	if denial := findDenial(s.contacts); denial != nil {
		s.failLookups(denial)
	} else if s.config.FailsFast && s.routes == nil && areAllDown(s.contacts) {
		s.failLookups(fmt.Errorf("%w: %w", ErrUnavailable, cause))
	}
}

// getDialBackoff follows the failure of the connection to p, and doubles with each dial.
func (s *Session) getDialBackoff(p *peer, wasAccepted bool) time.Duration {
	backoff := max(s.getSuspicionAge(p), minResetPollInterval/2)
	if wasAccepted && p.link == linkOpening {
		backoff = max(2*backoff, minTimeout) // Such a dial costs both sides a handshake.
	}
	if slices.ContainsFunc(s.contacts, (*peer).isResponsive) {
		return min(backoff, maxPollInterval/2)
	}
	return min(backoff, maxOutageDialBackoff)
}

// failDeniedCalls ends the waiting calls whose partition has only members that reject the session or are down.
func (s *Session) failDeniedCalls() {
	for _, owner := range s.contacts {
		for _, route := range owner.poll.routes {
			denial := findDenial(route.members)
			if denial == nil {
				continue
			}
			route.blocked.visit(func(call *Call) {
				if !call.mayHaveUnknownOutcome() {
					s.fail(call, denial)
				}
			})
		}
	}
}

func (s *Session) listAttempts(target *peer) []attemptSlot {
	return slices.DeleteFunc(s.attempts.list(), func(attempt attemptSlot) bool { return attempt.call.target != target })
}

// endRequests ends the attempts and the lookup that were in flight on the closed connection to p, and schedules their retries.
func (s *Session) endRequests(p *peer, mayHaveSent bool, cause error) {
	for _, attempt := range s.listAttempts(p) {
		s.endAttempt(attempt.call, mayHaveSent)
		s.waitForTarget(attempt.call, cause)
	}
	if s.lookup.callID != 0 && s.lookup.target == p {
		s.delayLookup(cause)
	}
}
