package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

func runOwnerPause(s *simulation) {
	const burstCount = 2000
	pauseDuration := 8 * time.Second
	// With one entry in flight, the successor can need longer for the burst. Only a longer pause then queues the stale requests.
	mayResumeFirst := s.config.nodeTuning.AppendBytes == 1 && burstCount*(s.config.latency+s.config.diskLatency) > pauseDuration/2
	if mayResumeFirst && s.drawBool(0.5) {
		pauseDuration, mayResumeFirst = 2*pauseDuration, false
	}
	s.config.partitionCount, s.config.tagCount = 1, 50
	s.startCluster()
	owner, _, _ := s.getTargetMembers()
	oldInfo := s.getTarget()
	s.requireAnswer(s.clients[0], s.newPutRequest(probeKey))
	for tag := range s.config.tagCount {
		s.startBurst(tag, burstCount/s.config.tagCount, s.config.latency)
	}
	isHolding := s.runUntil(time.Second, func() bool { return owner.process.node.GetStats().PendingCount >= burstCount/20 })
	s.require(isHolding, "%s never held %d requests", owner.name, burstCount/20)
	// The owner wakes up either to the news of its successor, or cut off from it.
	s.cutLinks([]*endpoint{&owner.endpoint}, getEndpoints(pick(s.random, nil, s.controllers, s.machines, s.machines)), indefinitely)
	s.waitForNextEpoch(func() { owner.pause(pauseDuration, s.drawBool(0.5)) })
	// A client with the old route would leave a pending write on the owner, behind which the stale reads would wait.
	s.requireAnswer(s.addClient(), s.newPutRequest(probeKey))

	failingWrite := s.newPutRequest(probeKey)
	failingWrite.IfVersion = 1
	s.sendStaleRequests(owner, oldInfo, newGetRequest(probeKey), failingWrite, s.newPutRequest(targetKey))
	s.require(owner.process.isPaused || mayResumeFirst, "%s resumed before the stale requests were sent", owner.name)
	s.runFor(pauseDuration + time.Second)
	s.requireNoFailedCall(maxOutage)
}

// sendStaleRequests sends requests to m under the route in info, and fails the run if one gets an answer.
// The writes are not in the history, so that any effect of theirs is a violation too.
func (s *simulation) sendStaleRequests(m *machine, info *wire.PartitionInfo, requests ...*api.Request) {
	c := &connection{simulation: s, client: &s.operator.endpoint, machine: m, onFailure: func(bool, error) {}}
	// An overload rejection precedes the evaluation, and so tests nothing. Only a write behind uncommitted ones may get it.
	view := m.findCopy(info.Partition)
	mayBeOverloaded := view.LastIndex > view.AppliedIndex
	c.onResponse = func(response *api.Response) {
		isOverload := response.Status == api.Status_STATUS_OVERLOADED && mayBeOverloaded && requests[response.CallId].IsWrite()
		s.require(response.Status == api.Status_STATUS_REDIRECT || response.Status == api.Status_STATUS_IN_DOUBT || isOverload,
			"%s answered a request of the old epoch %d with %v", m.name, info.Active.Number, response)
	}
	for index, request := range requests {
		s.addressRequest(request, info)
		request.CallId = uint64(index)
		if request.IsWrite() {
			request.ClientId, request.Sequence, request.SeenVersion = 2, uint64(index)+1, uint64(view.AppliedIndex)
		}
		c.send(request)
	}
}

func runRackLoss(s *simulation) {
	const maxRouteRequestsPerClient = 200
	c := &s.config
	c.nodeCount, c.rackCount, c.partitionCount, c.clientCount, c.tagCount = 48, 8, 512, 8, 64
	c.nodeTuning.SegmentBytes, c.nodeTuning.MinLogBytes, c.nodeTuning.LogMemoryBytes, c.leaseTTL = 64<<10, 1<<20, 1<<20, 6*time.Second
	s.startCluster()
	s.acquireLeases(64)
	isInRack := func(rack string) func(*machine) bool { return func(m *machine) bool { return m.rack == rack } }
	victims, laggingReplicas := filter(s.nodes, isInRack("r1")), filter(s.nodes, isInRack("r2"))
	for _, victim := range victims {
		for _, lagging := range laggingReplicas {
			s.delayLink(&victim.endpoint, &lagging.endpoint, time.Second, indefinitely)
		}
	}
	s.runFor(1500 * time.Millisecond)

	countOwned := func() int {
		return len(filter(s.observer.partitions.List(), func(info *wire.PartitionInfo) bool { return slices.Contains(victims, s.getOwner(info)) }))
	}
	const routeCounter = "client.sent.OPERATION_ROUTES"
	ownedCount, beginCount, routeCount := countOwned(), s.observer.beginCount, s.counters[routeCounter]
	s.require(ownedCount >= 56 && ownedCount <= 72, "the rack owns %d partitions, expected about 64", ownedCount)
	for _, m := range append(victims, s.findLeader()) {
		m.cutPower(indefinitely)
	}
	s.waitUntil(maxOutage, "the failover of the rack's partitions", func() bool { return countOwned() == 0 })
	s.requireLeasesHeld()
	s.requireNoFailedCall(maxOutage)
	beginCount, routeCount = s.observer.beginCount-beginCount, s.counters[routeCounter]-routeCount
	s.require(beginCount <= 2*ownedCount, "%d epochs began for %d partitions", beginCount, ownedCount)
	s.require(routeCount <= uint64(c.clientCount*maxRouteRequestsPerClient), "%d clients asked for routes %d times", c.clientCount, routeCount)
}

// runOneWayCut cuts random subsets of the 8 directed links between one member and
// the two others, the controller and the clients. The two others remain a quorum.
func runOneWayCut(s *simulation) {
	const roundCount, maxBeginCount = 4, 4
	s.config.partitionCount, s.config.thinkTime = 1, 300*time.Millisecond
	s.startCluster()
	for range roundCount {
		members, index := s.getMembers(s.getTarget()), pick(s.random, 0, 0, 1, 2)
		victim, subset := &members[index].endpoint, s.drawInt(1, 255)
		groups := [][]*endpoint{
			{&members[(index+1)%3].endpoint}, {&members[(index+2)%3].endpoint}, getEndpoints(s.controllers), s.listEndpoints()[len(s.machines):],
		}
		cut := func(duration time.Duration) { s.cutSubset(victim, groups, subset, duration) }
		for range pick(s.random, 0, 0, 5) {
			duration := s.drawDuration(100*time.Millisecond, time.Second)
			cut(duration)
			s.runFor(2 * duration)
		}
		beginCount := s.observer.beginCount
		cut(indefinitely)
		s.runFor(maxOutage)
		s.requireService(pick(s.random, s.clients...))
		s.require(s.observer.beginCount-beginCount <= maxBeginCount, "%d epochs began during one cut", s.observer.beginCount-beginCount)
		cut(0)
		s.waitUntilHealthy()
		s.requireNoFailedCall(maxOutage)
	}
}

// cutSubset cuts the link to group i if subset has bit 2i, and the link from it if subset has bit 2i+1.
func (s *simulation) cutSubset(victim *endpoint, groups [][]*endpoint, subset int, duration time.Duration) {
	for index, group := range groups {
		for _, other := range group {
			if subset>>(2*index)&1 != 0 {
				s.cutLink(victim, other, duration)
			}
			if subset>>(2*index)&2 != 0 {
				s.cutLink(other, victim, duration)
			}
		}
	}
}

func runControllerOutage(s *simulation) {
	s.config.leaseTTL, s.config.thinkTime = 2*time.Second, 500*time.Millisecond
	s.startCluster()
	s.acquireLeases(2)
	survivor := pick(s.random, s.controllers...)
	for _, m := range filter(s.controllers, func(m *machine) bool { return m != survivor }) {
		m.cutPower(indefinitely)
	}
	s.runFor(30 * time.Second)
	abandoned := s.clients[0].abandonLease("lease/abandoned")
	s.runFor(30 * time.Second)
	s.require(s.findLeader() == nil, "the controller has a leader without a majority")
	status := s.requireAnswer(s.clients[0], newGetRequest("lease/abandoned")).Response.Status
	s.require(abandoned.isDone && abandoned.Err == nil && status == api.Status_STATUS_NOT_FOUND,
		"the abandoned lease has acquisition error %v and status %v, expected none and NOT_FOUND", abandoned.Err, status)
	s.requireLeasesHeld()
	s.requireNoFailedCall(maxPlannedWait)
}

// runOverload limits the owner to a few hundred operations a second, with slow disks and a short queue, and offers 2,000.
func runOverload(s *simulation) {
	const maxPendingCount, period, burstCount, duration = 64, 10 * time.Millisecond, 20, 5 * time.Second
	c := &s.config
	c.partitionCount, c.tagCount, c.callTimeout, c.nodeTuning.MaxPendingCount = 1, 50, time.Second, maxPendingCount
	c.nodeTuning.LogMemoryBytes = 1 << 20
	s.startCluster()
	owner, _, _ := s.getTargetMembers()
	beginCount := s.observer.beginCount
	for _, m := range s.nodes {
		m.slowDisk(25*time.Millisecond, duration)
	}
	for range duration / period {
		for range burstCount {
			s.startBurst(s.drawTag(), 1, period)
		}
		s.runFor(period)
		pendingCount := owner.process.node.GetStats().PendingCount
		s.require(pendingCount <= maxPendingCount, "%s holds %d requests, expected at most %d", owner.name, pendingCount, maxPendingCount)
	}
	s.require(s.counters["client.received.STATUS_OVERLOADED"] > 0 && s.failedCallCount > 0, "the load was no overload")
	s.runFor(3 * c.callTimeout)
	s.failedCallCount, s.longestWait = 0, 0
	s.runFor(time.Second)
	s.requireNoFailedCall(maxPlannedWait)
	s.require(s.observer.beginCount == beginCount, "overload began %d epochs", s.observer.beginCount-beginCount)
}
