package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
)

// maxInterruptedWait bounds a request's wait when only the controller fails, during a planned change.
const maxInterruptedWait = 3 * time.Second

// runUntilStep calls request, and runs the simulation until a machine has sent a message of target.
func (s *simulation) runUntilStep(target epochtrace.Step, request func()) {
	isReached := false
	s.observer.onStep = func(reached epochtrace.Step, _, _ *machine) { isReached = isReached || reached == target }
	request()
	s.require(s.runUntil(settleTimeout, func() bool { return isReached }), "the change never reached step %q", target)
}

func (s *simulation) killControllers(duration time.Duration) {
	for _, m := range s.controllers {
		m.kill(duration)
	}
}

// runOutageInChange stops the controller at one step of a planned change. Its last messages reach only some nodes.
func runOutageInChange(s *simulation) {
	const outage = 15 * time.Second
	c := &s.config
	c.partitionCount, c.nodeCount, c.rackCount, c.leaseTTL = 1, 5, 5, 8*time.Second
	c.usesReadLeases, c.forwardingProbability = s.drawBool(0.2), 0.5
	c.policy.MaxSharedPartitions = pick(s.random, 0, 1)
	s.startCluster()
	s.acquireLeases(3)
	request := s.requestRandomChange
	if _, replica, _ := s.getTargetMembers(); s.drawBool(0.25) {
		request = func() { replica.cutPower(indefinitely) } // The change is a repair.
	}
	s.runUntilStep(pick(s.random, epochtrace.StepBegin, epochtrace.StepSeal, epochtrace.StepPrepared, epochtrace.StepActivate, epochtrace.StepActivate), request)
	s.longestWait = 0
	uninformed := filter(s.nodes, func(*machine) bool { return s.drawBool(0.5) })
	s.cutLinks(getEndpoints(s.controllers), getEndpoints(uninformed), outage)
	s.killControllers(outage)
	s.runFor(outage)
	s.requireLeasesHeld()
	s.requireNoFailedCall(maxInterruptedWait)
}

// runSupersededProvisionalOwner lets an owner serve provisionally, with some nodes and clients, while the controller replaces it.
func runSupersededProvisionalOwner(s *simulation) {
	const duration, readInterval = 6 * time.Second, 200 * time.Millisecond
	c := &s.config
	c.partitionCount, c.nodeCount, c.rackCount, c.thinkTime = 1, 4, 4, 20*time.Millisecond
	c.usesDatagrams, c.usesReadLeases = true, s.drawBool(0.2)
	s.startCluster()
	_, replica, _ := s.getTargetMembers()
	s.runUntilStep(epochtrace.StepSeal, pick(s.random, s.requestRandomChange, func() { s.operator.drainNode(replica, 2*duration) }))
	owner := s.observer.nodes[s.getTarget().Target.Owner]
	s.cutLinks(getEndpoints(s.controllers), []*endpoint{&owner.endpoint}, duration)
	s.runFor(1500 * time.Millisecond)
	s.require(owner.process.node.GetStats().ProvisionalEpochs == 1, "%s has not served provisionally", owner.name)
	others := filter(s.nodes, func(m *machine) bool { return m != owner && s.drawBool(0.6) })
	remaining := filter(s.nodes, func(m *machine) bool { return !slices.Contains(others, m) })
	s.cutLinks(getEndpoints(slices.Concat(others, s.controllers)), append(getEndpoints(remaining), &s.clients[0].endpoint), duration)
	for range duration / readInterval {
		// The client's workers wait for writes.
		s.clients[0].startCall(newGetRequest(probeKey), readInterval)
		s.runFor(readInterval)
	}
	s.requireService(s.clients[0])
}

// runProvisionalWithoutQuorum pauses the previous owner for longer than a TTL, while its successor serves provisionally.
// No renewal can commit meanwhile, so that time must not count against a lease.
func runProvisionalWithoutQuorum(s *simulation) {
	const outage, key = 15 * time.Second, "lease"
	s.config.partitionCount, s.config.leaseTTL = 1, 8*time.Second
	s.startCluster()
	h := s.acquireLease(s.addClient(), key)
	owner, replica, _ := s.getTargetMembers()
	s.runUntilStep(epochtrace.StepSeal, func() { s.requestMove(replica) })
	s.killControllers(2 * outage)
	s.runFor(time.Second)
	// The holder can neither renew nor release, so only an expiry removes its record.
	s.cutLinks([]*endpoint{&h.client.endpoint}, getEndpoints(s.nodes), 2*outage)
	owner.pause(outage, false)
	s.runFor(outage)
	err := s.requireAnswer(s.clients[0], newGetRequest(key)).Err
	s.require(err == nil, "%q expired while the partition could commit no renewal: %v", key, err)
}

// runSplitKnownToOutsider lets only a node without a copy learn of a split's activation, by a query, before the controller stops.
func runSplitKnownToOutsider(s *simulation) {
	const outage = 20 * time.Second
	c := &s.config
	c.partitionCount, c.nodeCount, c.rackCount, c.tagCount, c.policy.MaxSharedPartitions = s.drawInt(2, 4), 8, 8, 16, 1
	s.startCluster()
	members, forwarded := s.getMembers(s.getTarget()), s.addClientWith([]string{s.findOutsider().address}, true)
	s.requireAnswer(forwarded, newGetRequest(probeKey))
	s.runUntilStep(epochtrace.StepPrepared, s.requestSplit)
	for _, from := range s.controllers {
		for _, to := range members {
			s.cutLink(&from.endpoint, &to.endpoint, outage)
		}
	}
	for range 5 {
		forwarded.startCall(newGetRequest(probeKey), time.Second)
		s.runFor(100 * time.Millisecond)
	}
	s.killControllers(outage)
	s.runFor(outage + 3*time.Second)
	s.requireNoFailedCall(maxOutage)
}
