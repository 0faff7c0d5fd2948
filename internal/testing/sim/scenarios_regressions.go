package sim

import (
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/wire"
)

// runSlowCatchUp makes a snapshot transfer take longer than the owner's memory limit lets it keep the log.
func runSlowCatchUp(s *simulation) {
	c := &s.config
	c.partitionCount, c.thinkTime, c.diskLatency = 1, 20*time.Millisecond, 2*time.Millisecond
	c.nodeTuning.LogMemoryBytes, c.nodeTuning.ChunkBytes, c.nodeTuning.AppendBytes = 1, 64, 4096
	s.startCluster()
	_, replica, _ := s.getTargetMembers()
	replica.cutPower(time.Second)
	s.waitUntil(maxOutage, "the catch-up of "+replica.name, s.areCopiesCurrent)
	s.require(replica.process.node.GetStats().SnapshotsInstalled > 0, "%s caught up without a snapshot", replica.name)
}

// runRelayWithoutCopies sends requests through a node that is in no partition, and so in no other node's map.
func runRelayWithoutCopies(s *simulation) {
	s.config.partitionCount, s.config.nodeCount, s.config.rackCount = 1, 4, 4
	s.startCluster()
	outsider := s.findOutsider()
	s.requireAnswer(s.addClientWith([]string{outsider.address}, true), s.newPutRequest(targetKey))
	s.require(outsider.process.node.GetStats().RelayedRequests > 0, "%s relayed no request", outsider.name)
}

// runOwnerWithoutQuorum lets a learner reach the owner through an outage longer than a TTL, and then take over.
func runOwnerWithoutQuorum(s *simulation) {
	const key, ttl = "lease/{0}", 6 * time.Second
	s.config.partitionCount, s.config.nodeCount, s.config.rackCount, s.config.leaseTTL = 1, 4, 4, ttl
	// A stream would deliver the reports from the outage afterwards, and the controller would abandon the move.
	s.config.usesDatagrams = true
	s.startCluster()
	s.stopLoad()
	c, learner, partition := s.addClient(), s.findOutsider(), s.getTarget().Partition
	_, first, second := s.getTargetMembers()
	acquisition := c.abandonLease(key)
	s.require(s.runUntil(maxOutage, func() bool { return acquisition.isDone }), "%s did not acquire %q", c.name, key)

	s.requestMove(learner)
	s.require(s.runUntil(maxOutage, func() bool { return learner.findCopy(partition).LastIndex > 0 }), "%s got no copy", learner.name)
	first.pause(ttl+time.Second, false)
	second.pause(ttl+time.Second, false)
	for _, m := range s.controllers {
		s.cutLinks([]*endpoint{&m.endpoint}, getEndpoints(s.nodes), ttl+2*time.Second)
		m.pause(ttl+2*time.Second, false)
	}
	s.runFor(ttl)
	s.require(s.getOwner(s.getTarget()) != learner, "%s took over before the outage", learner.name)
	s.waitUntil(maxOutage, "the takeover", func() bool { return s.getOwner(s.getTarget()) == learner })
	s.runFor(100 * time.Millisecond)
	response := s.requireAnswer(c, newGetRequest(key)).Response
	s.require(response.Token != 0, "the lease is %v, expected that the outage did not count toward its TTL", response)
}

// runSaturatedMove moves a partition whose commits are limited by a window of one entry, so that a learner
// with the same window would stay as far behind as its snapshot left it.
func runSaturatedMove(s *simulation) {
	c := &s.config
	c.partitionCount, c.nodeCount, c.rackCount, c.thinkTime = 1, 4, 4, 20*time.Millisecond
	c.latency, c.diskLatency, c.usesDatagrams = 5*time.Millisecond, 10*time.Millisecond, false
	c.nodeTuning.AppendBytes, c.nodeTuning.ChunkBytes, c.nodeTuning.LogMemoryBytes = 1, 64, 1<<20
	c.nodeTuning.LearnerBytesPerSecond = 1 << 20
	s.startCluster()
	s.runFor(2 * time.Second)
	learner := s.findOutsider()
	s.requestMove(learner)
	s.waitUntil(maxOutage, "the move to "+learner.name, func() bool { return s.getOwner(s.getTarget()) == learner })
}

// runStaggeredOutage requests a change between the failures of two controller members.
// The second fails as soon as the partition is sealed, and otherwise after a second.
func runStaggeredOutage(s *simulation) {
	s.config.partitionCount, s.config.nodeCount, s.config.rackCount = 1, 4, 4
	s.startCluster()
	s.runFor(2 * time.Second)
	first, isSealed := pick(s.random, s.controllers...), false
	s.observer.onStep = func(reached epochtrace.Step, _, _ *machine) { isSealed = isSealed || reached == epochtrace.StepSeal }
	first.kill(indefinitely)
	s.runFor(300 * time.Millisecond)
	epoch := s.getTarget().Active.Number
	s.requestRandomChange()
	s.runUntil(time.Second, func() bool { return isSealed })
	s.require(s.operator.activeCount == 0, "the controller has not accepted the change")
	pick(s.random, filter(s.controllers, func(m *machine) bool { return m != first })...).kill(3 * time.Second)
	s.waitUntil(maxOutage, "the change", func() bool { return s.getTarget().GetActive().GetNumber() > epoch })
	s.runFor(time.Second)
	s.requireNoFailedCall(maxPlannedWait)
}

// runUnreachableLeader needs a failover and a registration from nodes that reach only the controller's followers.
func runUnreachableLeader(s *simulation) {
	s.config.controllerCount, s.config.usesDatagrams = pick(s.random, 3, 5), s.drawBool(0.5)
	s.startCluster()
	leader := s.findLeader()
	for _, m := range s.nodes {
		directions := s.drawInt(1, 3)
		if directions&1 != 0 {
			s.cutLink(&leader.endpoint, &m.endpoint, indefinitely)
		}
		if directions&2 != 0 {
			s.cutLink(&m.endpoint, &leader.endpoint, indefinitely)
		}
	}
	s.runFor(s.drawDuration(time.Millisecond, 5*time.Second))
	owner, _, _ := s.getTargetMembers()
	s.waitForNextEpoch(func() { owner.kill(maxOutage) })
	s.waitUntil(2*maxOutage, "the return of "+owner.name, func() bool { return owner.process != nil && owner.process.node.GetStats().IsRegistered })
	s.require(s.findLeader() == leader, "%s is no longer the leader", leader.name)
	s.requireNoFailedCall(maxOutage)
}

// runLeaderWithoutCommits leaves the leader of five members two followers, of which one has a stalled disk.
func runLeaderWithoutCommits(s *simulation) {
	s.config.controllerCount = 5
	s.startCluster()
	s.waitUntil(maxOutage, "all members to catch up", s.areControllersInSync)
	leader := s.findLeader()
	followers := filter(s.controllers, func(m *machine) bool { return m != leader })
	s.random.Shuffle(len(followers), func(a, b int) { followers[a], followers[b] = followers[b], followers[a] })
	s.cutLinks([]*endpoint{&leader.endpoint}, getEndpoints(followers[:2]), indefinitely)
	followers[2].stallDisk(2 * maxOutage)
	owner, _, _ := s.getTargetMembers()
	s.waitForNextEpoch(func() { owner.kill(indefinitely) })
	s.requireService(s.clients[0])
	s.requireNoFailedCall(maxOutage)
}

// runFaultyMinority gives a minority of the controller, with the leader, random cuts and stalled disks, and then needs a failover.
func runFaultyMinority(s *simulation) {
	s.config.controllerCount, s.config.usesDatagrams = pick(s.random, 3, 5, 5), s.drawBool(0.5)
	s.startCluster()
	s.waitUntil(maxOutage, "all members to catch up", s.areControllersInSync)
	leader := s.findLeader()
	minority := []*machine{leader, pick(s.random, filter(s.controllers, func(m *machine) bool { return m != leader })...)}
	for _, m := range minority[:len(s.controllers)/2] {
		(&injector{simulation: s}).cutRandomLinks(m, indefinitely)
		if s.drawBool(0.3) {
			m.stallDisk(3 * maxOutage)
		}
	}
	s.runFor(s.drawDuration(time.Millisecond, 5*time.Second))
	owner, _, _ := s.getTargetMembers()
	s.waitForNextEpoch(func() { owner.cutPower(indefinitely) })
	s.requireService(s.clients[0])
	s.requireNoFailedCall(maxOutage)
}

// runDrainBeforePlacement drains a node while the first placement waits for the last one.
func runDrainBeforePlacement(s *simulation) {
	s.config.nodeCount = 5
	s.launchCluster()
	drained, last := s.nodes[0], s.nodes[4]
	s.isolate(&last.endpoint, indefinitely)
	s.requestChange(wire.NewDrainRequest(drained.name, true))
	s.waitUntil(maxOutage, "the drain", func() bool { return s.operator.activeCount == 0 })
	s.isolate(&last.endpoint, 0)
	s.waitUntil(maxOutage, "the first placement", func() bool { return len(s.observer.servers) >= s.config.partitionCount })
	s.require(drained.process.node.GetStats().CopyCount == 0, "the drained node %s has a copy", drained.name)
	s.startLoad()
}

// runLateAdminAttempt delivers every attempt of a drain and of a move again, after later commands have reversed both.
func runLateAdminAttempt(s *simulation) {
	s.config.nodeCount, s.config.rackCount, s.config.partitionCount, s.config.policy.PinDuration = 4, 4, 1, indefinitely
	s.startCluster()
	owner, replica, _ := s.getTargetMembers()
	outsider := s.findOutsider()
	apply := func(destination *machine, isDraining bool) {
		s.requestMove(destination)
		s.requestChange(wire.NewDrainRequest(outsider.name, isDraining))
		s.waitUntil(maxOutage, "the changes", func() bool { return s.operator.activeCount == 0 && s.getOwner(s.getTarget()) == destination })
	}
	var attempts []*wire.AdminRequest
	s.operator.onAttempt = func(request *wire.AdminRequest) { attempts = append(attempts, request.CloneVT()) }
	apply(replica, true)
	s.operator.onAttempt = nil
	apply(owner, false)
	if s.drawBool(0.5) {
		s.killControllers(time.Millisecond)
	}
	s.waitUntilHealthy()
	for _, request := range attempts {
		for _, m := range s.controllers {
			(&connection{simulation: s, client: &s.operator.endpoint, machine: m, isClosed: true}).send(newAdminRequest(request))
		}
	}
	s.runFor(time.Second)
	s.require(s.getOwner(s.getTarget()) == owner, "a late attempt has moved the partition from %s", owner.name)
	s.operator.repeatUntil(nil, &wire.AdminRequest{ListNodes: &wire.ListNodesRequest{Name: outsider.name}}, func(reply *wire.AdminReply) bool {
		s.require(!reply.Nodes[0].IsDraining, "a late attempt has drained %s", outsider.name)
		return true
	}, func() {})
}
