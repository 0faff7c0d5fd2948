package session

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	// silenceThreshold is the time without any response after which a node that owes one is suspected.
	silenceThreshold = 250 * time.Millisecond
	// unreachableThreshold is the time for which an owner is suspected before a replica forwards its requests.
	unreachableThreshold = time.Second

	// The intervals at which replicas are asked for a suspected owner's routes, and at which it is dialed.
	// A reset is strong evidence and is followed by a fast failover. Silence may be only overload.
	minResetPollInterval   = 10 * time.Millisecond
	minSilencePollInterval = 125 * time.Millisecond
	maxPollInterval        = 500 * time.Millisecond
	// maxQueryInterval bounds the time between two queries to a suspected node, and between two checks of a slow route.
	maxQueryInterval = 2 * time.Second
	// latencyFactor is the least multiple of the mean latency that silence, and the time between two polls, must last.
	latencyFactor = 3
	// peerLatencyFactor is that multiple of the lower of a node's last two latencies.
	peerLatencyFactor = 2
)

// peer is the state of one node's address.
type peer struct {
	address string
	heardAt time.Duration
	// answeredCallID is the highest call ID that the node has answered.
	answeredCallID uint64
	// hasLink is true from a request until the connection fails or is closed.
	hasLink bool
	// ownedRoute is the route of the last attempt for a partition that the node owned.
	ownedRoute *route
	// busyAt is the last time at which TakeUnusedAddresses found that the node owes a response.
	busyAt        time.Duration
	idleDoublings int
	// isSuspected is true from a link failure or silence, at suspectedAt, until the next response, at recoveredAt.
	isSuspected              bool
	suspectedAt, recoveredAt time.Duration
	obstacle                 error
	// isDown is true from a link failure until the next response. Nothing is sent before redialAt.
	// isFull is true if that failure was a refusal at the node's connection limit.
	isDown, isFull bool
	redialAt       time.Duration
	// closedAt is the time at which the connection failed while it was idle, or 0 after any later failure or response.
	closedAt time.Duration
	// latencies holds those of the last two attempts that the node has answered.
	latencies [2]time.Duration
	// queriedAt is the time of the last route query. unansweredSince is that of the first since the last response, or 0.
	queriedAt, unansweredSince time.Duration
	// stalledRoutes lists the routes that name this owner and whose calls may need a newer epoch.
	stalledRoutes []*route
	pollTimer     timer
	pollCount     int
}

func (s *Session) getPeer(address string) *peer {
	known := s.peers[address]
	if known == nil {
		known = &peer{address: address}
		known.pollTimer.handler = timerFunc(func() { s.pollRoutes(known) })
		s.peers[address] = known
		s.contacts = append(s.contacts, known)
	}
	return known
}

func (s *Session) markResponsive(p *peer) {
	s.trackReconnection(p)
	if p.isSuspected {
		p.recoveredAt = s.host.Now()
	}
	p.heardAt, p.unansweredSince, p.closedAt = s.host.Now(), 0, 0
	p.isSuspected, p.isDown, p.isFull, p.redialAt, p.obstacle = false, false, false, 0, nil
}

func (s *Session) suspect(p *peer, obstacle error) {
	if !p.isSuspected {
		p.isSuspected, p.suspectedAt = true, s.host.Now()
		if !s.config.ForwardsAll && p.closedAt == 0 {
			s.outage.countSuspicion(p.suspectedAt)
		}
	}
	p.obstacle = obstacle
}

func (s *Session) suspectSilent(p *peer) {
	if !p.isSuspected {
		s.suspect(p, fmt.Errorf("%s is silent", p.address))
	}
}

func (s *Session) isUnreachable(p *peer) bool {
	return p.isSuspected && s.host.Now()-p.suspectedAt >= unreachableThreshold
}

// getPollInterval grows with the age of the suspicion, so that a long outage causes little traffic.
func (s *Session) getPollInterval(p *peer) time.Duration {
	if p.isFull {
		return maxQueryInterval
	}
	interval := minSilencePollInterval
	if p.isDown {
		interval = minResetPollInterval
	}
	if p.isSuspected {
		interval = max(interval, min((s.host.Now()-p.suspectedAt)/8, maxPollInterval))
	}
	return interval
}

// observeLatency adds the time for which the current attempt of call was outstanding to the session's mean.
func (s *Session) observeLatency(call *Call) {
	const weight = 4
	if call.Request.WaitMs == 0 {
		latency := s.host.Now() - call.dueAt
		s.meanLatency += (min(latency, maxQueryInterval) - s.meanLatency) / weight
		call.target.latencies = [2]time.Duration{latency, call.target.latencies[0]}
		s.measureLoad(call.route, latency)
	}
}

// scaleTimeout lengthens a timeout while answers are slow. Otherwise delay would cause queries, and queries more delay.
func (s *Session) scaleTimeout(timeout time.Duration) time.Duration {
	return max(timeout, min(latencyFactor*s.meanLatency, maxQueryInterval))
}

// scalePeerTimeout is scaleTimeout for a timeout that concerns p. One congested node among many hardly changes the mean.
func (s *Session) scalePeerTimeout(p *peer, timeout time.Duration) time.Duration {
	return max(s.scaleTimeout(timeout), min(peerLatencyFactor*min(p.latencies[0], p.latencies[1]), maxQueryInterval))
}

// HandleLinkFailure reports that the connection to address has failed, and that no further response comes from it.
// mayHaveSent is false only if no request has left since the previous failure, as when a dial is refused.
func (s *Session) HandleLinkFailure(address string, mayHaveSent bool, cause error) {
	failed := s.peers[address]
	if failed == nil {
		return
	}
	attempts, isFull := s.attempts.list(), errors.Is(cause, ErrConnectionLimit)
	isIdle := !slices.ContainsFunc(attempts, func(attempt attemptSlot) bool { return attempt.call.target == failed })
	if failed.closedAt = 0; isIdle && !isFull && failed.isResponsive() && !s.config.ForwardsAll {
		failed.closedAt = s.host.Now()
	}
	if !mayHaveSent {
		s.handleFailedDial(failed)
	}
	s.suspect(failed, cause)
	failed.isDown, failed.isFull, failed.hasLink = true, isFull, false
	failed.redialAt = s.host.Now() + s.addJitter(s.getPollInterval(failed))
	s.timers.stop(&failed.pollTimer)
	if len(failed.stalledRoutes) > 0 {
		s.schedulePoll(failed)
	}
	for _, attempt := range attempts {
		if call := s.attempts.find(attempt.callID); call != nil && call.target == failed {
			s.endAttempt(call, mayHaveSent)
			call.obstacle = cause
			if denial := findDenial(call.route.members); denial != nil && !call.mayHaveUnknownOutcome() {
				s.fail(call, denial)
			} else {
				s.sleep(call, s.host.Now())
			}
		}
	}
	if s.lookup.callID != 0 && s.lookup.target == failed {
		s.delayLookup(cause)
	}
	if denial := findDenial(s.contacts); denial != nil {
		s.failLookups(denial)
	} else if s.config.FailsFast && s.routes == nil && areAllDown(s.contacts) {
		s.failLookups(fmt.Errorf("%w: %w", ErrUnavailable, cause))
	}
}

func areAllDown(peers []*peer) bool {
	return !slices.ContainsFunc(peers, func(p *peer) bool { return !p.isDown })
}

// mayHaveUnknownOutcome reports whether giving call up would leave a write unresolved.
func (c *Call) mayHaveUnknownOutcome() bool {
	return c.isWrite && c.isInDoubt || c.Request.Operation == api.Operation_OPERATION_RESOLVE
}

// findDenial returns a failure to authenticate, which retries will not repair, if one of peers has had it and none is up.
// One node's bad certificate is thus handled like that node's failure.
func findDenial(peers []*peer) error {
	if !areAllDown(peers) {
		return nil
	}
	for _, p := range peers {
		if errors.Is(p.obstacle, ErrPermissionDenied) {
			return p.obstacle
		}
	}
	return nil
}

// checkSilence handles an attempt that has had no response for at least silenceThreshold.
func (s *Session) checkSilence(call *Call) {
	now, owner, threshold := s.host.Now(), call.route.members[0], s.scalePeerTimeout(call.target, silenceThreshold)
	if now-call.dueAt < threshold {
		// A few fast answers lower threshold again.
		s.setCallTimer(call, min(call.dueAt+threshold, now+silenceThreshold))
		return
	}
	// A node that answers other requests is slow, not gone, and would redirect this one by itself.
	if now-owner.heardAt >= threshold {
		s.suspectSilent(owner)
		s.markStalled(call.route)
	}
	if now-call.target.heardAt >= threshold && !s.config.ForwardsAll {
		s.suspectSilent(call.target)
	}
	s.checkProgress(call)
	if s.shouldResend(call, threshold) {
		s.resend(call)
	} else {
		s.setCallTimer(call, now+silenceThreshold)
	}
}

// checkProgress handles a call that stays unanswered although its target may be responsive: an owner can be cut off
// from the news that it has been replaced, and a forwarding node from the owner.
func (s *Session) checkProgress(call *Call) {
	now, route := s.host.Now(), call.route
	age := call.getAge(now)
	if age < unreachableThreshold {
		return
	}
	if now >= route.recheckAt {
		route.recheckAt = now + s.scaleTimeout(min(age/2, maxQueryInterval))
		s.markStalled(route)
		s.probeEndpoints(route)
	}
	if s.config.ForwardsAll && age >= 2*unreachableThreshold && now >= s.contactKeptUntil {
		s.contactIndex, s.contactKeptUntil = (s.contactIndex+1)%len(s.config.Endpoints), now+2*unreachableThreshold
	}
}

// probeEndpoints asks the suspected endpoints of a session with ForwardsAll for route. Nothing else ends their
// suspicion, so chooseContact would always return to a node that answers but cannot forward.
func (s *Session) probeEndpoints(route *route) {
	if !s.config.ForwardsAll {
		return
	}
	for _, endpoint := range s.contacts[:len(s.config.Endpoints)] {
		if endpoint.isSuspected {
			s.queryRoute(endpoint, route)
		}
	}
}

// chooseTarget returns the node to which the next attempt of call goes.
func (s *Session) chooseTarget(call *Call) *peer {
	if s.config.ForwardsAll {
		return s.chooseContact()
	}
	route := call.route
	owner, replicas := route.members[0], route.members[1:]
	if !owner.isFull && (!s.isUnreachable(owner) || s.isReconnecting()) {
		return owner
	}
	// A replica that responds may be cut off from the owner. Prefer the last one that has delivered an outcome,
	// unless call has tried a replica since.
	rotation := slices.Index(replicas, call.target) + 1
	if rotation == 0 || route.answeredCallID > call.Request.CallId {
		rotation = max(slices.Index(replicas, route.responder), 0)
	}
	forwarder := choosePeer(replicas, rotation, (*peer).isResponsive)
	if forwarder == nil && owner.isFull {
		// The owner works, so any node can reach it.
		forwarder = choosePeer(s.contacts, call.attemptCount+int(s.clientID>>33), (*peer).isResponsive)
	}
	return cmp.Or(forwarder, owner)
}

func (p *peer) isUnsuspected() bool { return !p.isSuspected }

// isConnected reports whether the connection to p has brought a response, and has not failed since.
func (p *peer) isConnected() bool { return p.heardAt != 0 && !p.isDown }

func (p *peer) isResponsive() bool { return p.isConnected() && !p.isSuspected }

// choosePeer returns the first accepted peer, starting at index rotation, or nil.
func choosePeer(peers []*peer, rotation int, isAccepted func(*peer) bool) *peer {
	for offset := range peers {
		if candidate := peers[(rotation+offset)%len(peers)]; isAccepted(candidate) {
			return candidate
		}
	}
	return nil
}

// chooseContact returns a node to ask for any route, and with ForwardsAll the node that receives everything.
// It keeps its choice while that node works, to avoid opening connections.
func (s *Session) chooseContact() *peer {
	contacts, current := s.contacts, s.contacts[s.contactIndex]
	if s.config.ForwardsAll {
		contacts = contacts[:len(s.config.Endpoints)]
		if !current.isDown && !s.isUnreachable(current) {
			return current
		}
	}
	if next := choosePeer(contacts, s.contactIndex, (*peer).isUnsuspected); next != nil {
		if next != current {
			s.contactIndex = slices.Index(contacts, next)
		}
		return next
	}
	s.contactIndex = (s.contactIndex + 1) % len(contacts)
	return contacts[s.contactIndex]
}
