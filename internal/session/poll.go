package session

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
)

// markStalled makes the owner's poll ask for route until it changes or has no call.
func (s *Session) markStalled(route *route) {
	owner := route.members[0]
	if route.stalledAt == owner {
		return
	}
	route.stalledAt = owner
	if !slices.Contains(owner.stalledRoutes, route) {
		owner.stalledRoutes = append(owner.stalledRoutes, route)
	}
	if !owner.pollTimer.isSet() {
		s.schedulePoll(owner)
	}
}

// schedulePoll starts polling soon, at a random time, because many clients see the same failure at once.
func (s *Session) schedulePoll(owner *peer) {
	s.timers.set(&owner.pollTimer, s.host.Now()+time.Duration(s.config.Random.Int64N(int64(minResetPollInterval))))
}

// pollRoutes asks other nodes for the stalled routes of owner.
func (s *Session) pollRoutes(owner *peer) {
	if s.isUnreachable(owner) && !s.config.ForwardsAll && len(owner.stalledRoutes) > 0 {
		// Any answer shows that the owner can be addressed directly again.
		s.queryRoute(owner, owner.stalledRoutes[0])
	}
	owner.pollCount++
	routes := owner.stalledRoutes
	owner.stalledRoutes = nil
	for _, route := range routes {
		if route.stalledAt != owner {
			continue
		}
		if route.calls.count > 0 {
			s.queryRoute(s.chooseInformant(route, owner.pollCount), route)
			s.probeReplica(route, owner.pollCount)
		}
		if route.calls.count > 0 && owner.isSuspected {
			owner.stalledRoutes = append(owner.stalledRoutes, route)
		} else {
			route.stalledAt = nil
		}
	}
	s.timers.stop(&owner.pollTimer)
	if len(owner.stalledRoutes) > 0 {
		s.timers.set(&owner.pollTimer, s.host.Now()+s.getPollInterval(owner))
	}
}

// probeReplica asks the suspected replicas of route in turn, because nothing else is sent to them, and so nothing else
// ends a suspicion. One of them may be the only node that can forward to the owner.
func (s *Session) probeReplica(route *route, rotation int) {
	replicas := route.members[1:]
	if s.config.ForwardsAll || len(replicas) == 0 {
		return
	}
	if replica := replicas[rotation%len(replicas)]; replica.isSuspected {
		s.queryRoute(replica, route)
	}
}

// chooseInformant returns the node to ask for route: at first a connected one, then its replicas in turn and,
// because all of them may have left the cluster, sometimes any node.
func (s *Session) chooseInformant(route *route, rotation int) *peer {
	const anyNodePeriod = 5
	if s.config.ForwardsAll {
		contact := s.chooseContact()
		if s.host.Now()-contact.heardAt >= silenceThreshold {
			s.suspectSilent(contact) // The answer to this query clears the suspicion.
		}
		return contact
	}
	replica, isUnreachable := chooseUnsuspected(route.members[1:], rotation), s.isUnreachable(route.members[0])
	if !isUnreachable && (replica == nil || !replica.isConnected()) {
		// If each client of a slow owner dialed its replicas, the handshakes would slow those too.
		if connected := s.chooseConnected(route.members[0], rotation); connected != nil {
			return connected
		}
	}
	if replica == nil || rotation%anyNodePeriod == 0 && isUnreachable {
		return s.contacts[s.config.Random.IntN(len(s.contacts))]
	}
	return replica
}

// isConnected reports whether the connection to p has brought a response, and has not failed since.
func (p *peer) isConnected() bool { return p.heardAt != 0 && !p.isDown }

// chooseConnected returns a connected node other than owner, or nil. It keeps its choice for two rotations, because
// a node without the shared map has the new route only when it is asked again.
func (s *Session) chooseConnected(owner *peer, rotation int) *peer {
	connected := slices.DeleteFunc(slices.Clone(s.contacts), func(p *peer) bool { return p == owner || !p.isConnected() })
	return chooseUnsuspected(connected, rotation/2)
}

// queryRoute sends a suspected node one query at a time, however many routes wait. When every node seems silent,
// the cause is more likely load, which queries would add to.
func (s *Session) queryRoute(target *peer, route *route) {
	now := s.host.Now()
	if now < target.redialAt || target.isSuspected && now < target.queryAt {
		return
	}
	target.queryAt = now + minSilencePollInterval
	s.send(target, &api.Request{
		Operation: api.Operation_OPERATION_ROUTES,
		ClusterId: s.clusterID,
		Partition: uint64(route.partition),
		Epoch:     route.epoch,
		RouteHash: s.layout.Range(route.partition).First,
		Limit:     1,
	})
}
