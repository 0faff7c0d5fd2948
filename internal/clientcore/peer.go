package clientcore

import (
	"errors"
	"slices"
	"time"
)

// peer is the state of one node's address.
type peer struct {
	address string
	connection
	// latency covers the answers that come from the address, and writeLatency the writes that the node owns.
	latency, writeLatency timeoutEstimator
	// baseLatency is the lowest latency of the node as an owner, and at most overloadLatency.
	baseLatency time.Duration
	// readsFastUntil is the time until which slow writes are attributed to the disk, and not to a queue.
	readsFastUntil time.Duration
	// readsRejectedUntil is the time until which the node gets no read as a replica.
	readsRejectedUntil time.Duration
	// isMember is true once a route has named the address. Any other address may stand for several nodes.
	isMember bool
	// ownedRoute is the route of the last attempt for a partition that the node owned.
	ownedRoute *route
	throttles  [classCount]throttle
	window     window
	// congestedTarget is the node to which the calls for this owner go, if that connection is congested, and otherwise nil.
	congestedTarget *peer
	// releaseTimer runs releaseHeldCalls.
	releaseTimer timer
	// relay is the node through which this one has answered while it was suspected, last at relayedAt, or nil.
	relay     *peer
	relayedAt time.Duration
	poll      poll
	// busyAt is the last time at which CloseUnusedConnections found that the node owes a response.
	busyAt        time.Duration
	idleDoublings int
	renewalGroups renewalGroups
}

func (s *Session) getPeer(address string) *peer {
	known := s.peers[address]
	if known == nil {
		known = &peer{address: address, baseLatency: overloadLatency}
		known.latency.minimum, known.writeLatency.minimum = minTimeout, minWriteTimeout
		known.poll.timer.handler = timerFunc(func() { s.pollRoutes(known) })
		known.releaseTimer.handler = timerFunc(func() { s.releaseHeldCalls(known) })
		s.peers[address] = known
		s.contacts = append(s.contacts, known)
	}
	return known
}

func areAllDown(peers []*peer) bool {
	return !slices.ContainsFunc(peers, func(p *peer) bool { return !p.isDown() })
}

// findDenial returns a failure to authenticate, which retries will not repair, if one of peers has had it and none is up.
// One node's bad certificate is thus handled like that node's failure.
func findDenial(peers []*peer) error {
	if !areAllDown(peers) {
		return nil
	}
	for _, p := range peers {
		if errors.Is(p.lastError, ErrPermissionDenied) {
			return p.lastError
		}
	}
	return nil
}

// choosePeer returns the first accepted peer, starting at index rotation, or nil.
func choosePeer(peers []*peer, rotation int, isAccepted func(*peer) bool) *peer {
	for offset := range peers {
		if candidate := peers[(rotation+offset)%len(peers)]; isAccepted(candidate) {
			return candidate
		}
	}
	return nil
}
