package clientcore

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

// targetSelector decides to which node requests go.
type targetSelector interface {
	// listContacts returns the nodes that may be asked for any route.
	listContacts() []*peer
	// selectTarget returns the node for the next attempt on route. Calls wait while that node is suspected.
	selectTarget(route *route) *peer
	// findPath takes one step in the search for a newer route or a working path. route is overdue by delay.
	findPath(route *route, delay time.Duration)
}

// directSelector addresses the owner, or a relay that has been shown to reach an owner that the session cannot.
type directSelector struct{ *Session }

func (s directSelector) listContacts() []*peer { return s.contacts }

func (s directSelector) selectTarget(route *route) *peer {
	owner := route.members[0]
	s.checkConnection(owner)
	if !owner.isSuspected() {
		return owner
	}
	if owner.isFull() && (owner.relay == nil || owner.relay.isSuspected()) {
		// The owner works, so any node can reach it.
		owner.relay = choosePeer(slices.Concat(route.members, s.contacts), 0, (*peer).isResponsive)
	}
	target := cmp.Or(owner.relay, owner)
	s.checkConnection(target)
	return target
}

func (s directSelector) findPath(route *route, delay time.Duration) {
	owner := route.members[0]
	if s.isReconnecting(owner) {
		return
	}
	isUnreachable := delay >= unreachableDelay
	if owner.isSuspected() || isUnreachable || route.isRedirecting {
		s.sendQuery(s.selectRouteSource(route), route, api.Operation_OPERATION_ROUTES)
	}
	// The nodes that respond may be out of date, and all members may have left the cluster.
	const anyNodePeriod = 5
	if isUnreachable && owner.poll.count%anyNodePeriod == 0 && (owner.isSuspected() || route.isRedirecting) {
		s.sendQuery(slices.MinFunc(s.contacts, compareQueryTimes), route, api.Operation_OPERATION_ROUTES)
	}
	if owner.isSuspected() && (isUnreachable || owner.relay != nil) {
		s.probeRelays(route, delay)
	} else if suspicionAge := s.getSuspicionAge(owner); owner.isSuspected() && suspicionAge >= unreachableDelay {
		// Calls with short timeouts can each use another route, so that none is overdue for long.
		s.probeRelays(route, suspicionAge)
	}
}

// probeRelays tests whether the replicas of route, which is overdue by delay, reach its suspected owner.
func (s directSelector) probeRelays(route *route, delay time.Duration) {
	now, owner := s.host.Now(), route.members[0]
	interval, sendProbe := min(max(delay/2, minTimeout), maxQueryInterval), s.sendQuery
	switch {
	case s.isLoadExcluded(owner):
	case delay >= unreachableDelay && s.isSuspicionConclusive(owner):
		// Under load, the queries to the silent owner take all tokens of the retry budget.
		interval, sendProbe = conclusiveSuspicionAge, s.transmitQuery
	default:
		return
	}
	if now-owner.poll.relayProbedAt < interval {
		return
	}
	owner.poll.relayProbedAt = now
	for _, replica := range route.members[1:] {
		sendProbe(replica, route, api.Operation_OPERATION_PROBE)
	}
}

// isReconnecting reports whether owner is being dialed, and a node that was unreachable with it has just returned.
// The cause was then the session's own network, whose clients all return together and must not add to the handshakes.
func (s directSelector) isReconnecting(owner *peer) bool {
	return owner.isSuspected() && owner.link == linkOpening && owner.relay == nil &&
		owner.suspectedAt+unreachableDelay < s.reconnectedAt && s.host.Now() < s.reconnectedAt+unreachableDelay
}

// selectRouteSource returns the node to ask for route, if possible one that responds and that is a replica.
func (s directSelector) selectRouteSource(route *route) *peer {
	owner, replicas := route.members[0], slices.SortedStableFunc(slices.Values(route.members[1:]), compareQueryTimes)
	// The other node is kept for two polls, because without the shared map it has the new route only when it is asked again.
	source := cmp.Or(
		choosePeer(replicas, 0, (*peer).isResponsive),
		choosePeer(s.contacts, owner.poll.count/2, func(p *peer) bool { return p != owner && p.isResponsive() }),
		choosePeer(replicas, 0, (*peer).isUnsuspected),
		// A suspicion from before the owner's may stem only from a restart.
		choosePeer(replicas, 0, func(p *peer) bool { return p.queriedAt < owner.suspectedAt }))
	if source == nil {
		return slices.MinFunc(s.contacts, compareQueryTimes)
	}
	return source
}

func compareQueryTimes(a, b *peer) int { return cmp.Compare(a.queriedAt, b.queriedAt) }

// singleSelector sends everything to one endpoint, which relays it.
type singleSelector struct{ *Session }

func (s singleSelector) listContacts() []*peer { return s.contacts[:len(s.config.Endpoints)] }

func (s singleSelector) selectTarget(*route) *peer { return s.selectContact() }

func (s singleSelector) findPath(route *route, delay time.Duration) {
	// An endpoint that responds can be cut from the owner, or from the news that the owner has been replaced.
	now, timeout := s.host.Now(), s.extendIfSlow(s.contacts[s.contactIndex], 2*unreachableDelay)
	if min(delay+minTimeout, now-s.contactSelectedAt) >= timeout {
		s.leaveContact()
	}
	if delay >= 0 || route.isRedirecting {
		s.sendQuery(s.selectContact(), route, api.Operation_OPERATION_ROUTES)
	}
	// An outcome shows that the endpoint reaches the owner, and that the calls only wait for their commits.
	if contact := s.selectContact(); delay >= unreachableDelay && now-route.probedAt >= unreachableDelay && contact.isResponsive() {
		route.probedAt = now
		s.sendQuery(contact, route, api.Operation_OPERATION_PROBE)
	}
}

// extendIfSlow returns the time after which the connection to p is replaced: timeout, unless it is the only one and load can
// explain its delay. Replacing it would discard the answers that are due, and repeat their requests at a node that is as slow.
func (s *Session) extendIfSlow(p *peer, timeout time.Duration) time.Duration {
	const slowContactTimeout = 6 * time.Second
	wasLastAnswerSlow := s.budget.slowUntil != 0 && s.host.Now() < s.budget.slowUntil+slowContactTimeout-throttleLifetime
	if s.config.SingleConnection && (wasLastAnswerSlow || p.hasOnlyGreeted()) {
		return slowContactTimeout
	}
	return timeout
}

// orderEndpoints returns the distinct endpoints in the order in which they are tried. Neighbors by name often share a rack,
// whose loss would cost a timeout for each. Stepping by the golden ratio separates them, also if the racks alternate.
func orderEndpoints(endpoints []string) []string {
	const goldenRatioStep = 0x61c88647
	sorted := slices.Compact(slices.Sorted(slices.Values(endpoints)))
	ranks := make(map[string]uint32, len(sorted))
	for index, address := range sorted {
		ranks[address] = uint32(index) * goldenRatioStep
	}
	slices.SortFunc(sorted, func(a, b string) int { return cmp.Compare(ranks[a], ranks[b]) })
	return sorted
}

// selectContact returns a node to ask for any route. It keeps its choice while that node may work, to avoid opening connections.
func (s *Session) selectContact() *peer {
	now, current := s.host.Now(), s.contacts[s.contactIndex]
	s.checkConnection(current)
	hasFailed := current.isDown() && !current.hasLink() && now < current.retryAt
	if hasFailed || current.isSuspected() && now-max(current.suspectedAt, s.contactSelectedAt) >= s.extendIfSlow(current, unreachableDelay) {
		s.advanceContact()
	}
	return s.contacts[s.contactIndex]
}

// advanceContact selects the next contact. After one that is suspected, it prefers one that is not.
func (s *Session) advanceContact() {
	contacts := s.selector.listContacts()
	next := contacts[(s.contactIndex+1)%len(contacts)]
	if contacts[s.contactIndex].isSuspected() {
		next = cmp.Or(choosePeer(contacts, s.contactIndex, func(p *peer) bool { return !p.isSuspected() && p != s.leftContact }), next)
	}
	s.contactIndex, s.contactSelectedAt = slices.Index(contacts, next), s.host.Now()
}

// leaveContact moves on from a contact that does not serve: to the next address, and to the next node behind its own.
func (s *Session) leaveContact() {
	s.leftContact = s.contacts[s.contactIndex]
	s.advanceContact()
	if !s.leftContact.isMember {
		s.redial(s.leftContact)
	}
}
