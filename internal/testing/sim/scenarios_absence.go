package sim

import (
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// absenceDuration is the time after which a failed member counts as having been down for a while.
const absenceDuration = 2 * time.Second

// startThreeNodes starts a cluster with one partition, in which no repair can replace an absent member.
func (s *simulation) startThreeNodes() (owner, first, second *machine) {
	s.config.partitionCount, s.config.nodeCount = 1, 3
	s.startCluster()
	return s.getTargetMembers()
}

// excludeReplica isolates m, and waits until the owner has confirmed its exclusion.
func (s *simulation) excludeReplica(m *machine) {
	s.isolate(&m.endpoint, indefinitely)
	s.waitUntil(maxOutage, "the exclusion of "+m.name, func() bool { return s.getTarget().Exclusion.GetIsConfirmed() })
}

func (s *simulation) cutMachine(m *machine, others []*machine, duration time.Duration) {
	s.cutLinks([]*endpoint{&m.endpoint}, getEndpoints(others), duration)
}

func (s *simulation) requireNoAnswer(c *client, missing *machine) {
	result := c.call(newGetRequest(probeKey), 5*time.Second)
	s.require(result.Response == nil, "the partition answered %v without %s", result.Response, missing.name)
}

func (s *simulation) requireVersion(c *client, version uint64) {
	response := s.requireAnswer(c, newGetRequest(probeKey)).Response
	s.require(response.Version == version, "read %v, expected version %d", response, version)
}

// runAbsentNode keeps one member down, while the two others in turn lose power, reboot or lose their data.
func runAbsentNode(s *simulation) {
	s.startThreeNodes()
	absent, c := pick(s.random, s.nodes...), s.addClient()
	pick(s.random, absent.kill, absent.cutPower)(indefinitely)
	running := filter(s.nodes, func(m *machine) bool { return m != absent })
	for round := range 3 {
		s.runFor(absenceDuration)
		victim := s.getOwner(s.getTarget())
		if round > 0 {
			victim = pick(s.random, running...)
		}
		victim.takeBackup()
		version, p := s.requireAnswer(c, s.newPutRequest(probeKey)).Response.Version, victim.process
		pick(s.random, victim.cutPower, victim.restoreBackup, func(time.Duration) { victim.reboot() })(time.Second)
		s.waitUntil(maxOutage, "the exit of "+victim.name, func() bool { return p.isDead })
		s.requireVersion(c, version)
	}
}

// runRemainingPair cuts the power of both members that an exclusion leaves, and returns one of them to an old disk.
func runRemainingPair(s *simulation) {
	owner, absent, other := s.startThreeNodes()
	c := s.addClient()
	s.excludeReplica(absent)
	damaged, intact := owner, other
	if s.drawBool(0.5) {
		damaged, intact = other, owner
	}
	damaged.takeBackup()
	version := s.requireAnswer(c, s.newPutRequest(probeKey)).Response.Version
	intact.cutPower(indefinitely)
	damaged.cutPower(indefinitely)
	damaged.restoreBackup(time.Millisecond)
	if s.drawBool(0.5) {
		s.isolate(&absent.endpoint, 0)
		s.requireNoAnswer(c, intact)
		s.isolate(&absent.endpoint, indefinitely)
	}
	intact.start()
	s.requireVersion(c, version)
}

// runReadmittedNode commits a write on the owner and a formerly excluded replica. The other replica alone then proves nothing.
func runReadmittedNode(s *simulation) {
	owner, returned, lagging := s.startThreeNodes()
	c := s.addClient()
	s.excludeReplica(returned)
	s.isolate(&returned.endpoint, 0)
	s.isolate(&lagging.endpoint, indefinitely)
	s.cutMachine(owner, s.controllers, pick(s.random, 0, indefinitely))
	version := s.requireAnswer(c, s.newPutRequest(probeKey)).Response.Version

	s.isolate(&owner.endpoint, 0)
	s.isolate(&lagging.endpoint, 0)
	s.isolate(&returned.endpoint, indefinitely)
	owner.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
	s.requireNoAnswer(c, returned)
	s.isolate(&returned.endpoint, 0)
	s.requireVersion(c, version)
}

// runOwnerWithExcludedNode leaves an owner, perhaps one that has begun a split, with only the excluded replica.
func runOwnerWithExcludedNode(s *simulation) {
	owner, excluded, counted := s.startThreeNodes()
	c := s.addClient()
	s.excludeReplica(excluded)
	s.requireAnswer(c, s.newPutRequest(probeKey))
	if s.drawBool(0.5) {
		isSealing := false
		s.observer.onStep = func(reached epochtrace.Step, _, _ *machine) { isSealing = isSealing || reached == epochtrace.StepSeal }
		s.requestSplit()
		s.require(s.runUntil(maxOutage, func() bool { return isSealing }), "%s did not begin the split", owner.name)
	}
	s.cutMachine(owner, append([]*machine{counted}, s.controllers...), indefinitely)
	s.cutMachine(owner, []*machine{excluded}, 0)
	s.requireNoAnswer(c, counted)
}

// runSealByExcludedNode leaves the excluded replica with the only current copy that a seal can reach.
func runSealByExcludedNode(s *simulation) {
	owner, excluded, counted := s.startThreeNodes()
	c := s.addClient()
	s.excludeReplica(excluded)
	version := s.requireAnswer(c, s.newPutRequest(probeKey)).Response.Version
	s.isolate(&counted.endpoint, indefinitely)
	owner.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
	s.runFor(time.Second)
	s.cutMachine(excluded, append([]*machine{owner}, s.controllers...), 0)
	s.cutLinks([]*endpoint{&excluded.endpoint}, []*endpoint{&c.endpoint}, 0)
	s.requireNoAnswer(c, counted)
	s.isolate(&counted.endpoint, 0)
	s.requireVersion(c, version)
}

// runUnconfirmedExclusion destroys the owner's disk while the absent replica has a write that the other one lacks.
func runUnconfirmedExclusion(s *simulation) {
	owner, absent, lagging := s.startThreeNodes()
	c := s.addClient()
	lagging.stallDisk(indefinitely)
	version := s.requireAnswer(c, s.newPutRequest(probeKey)).Response.Version
	absent.kill(indefinitely)
	s.waitUntil(maxOutage, "the exclusion of "+absent.name, func() bool { return s.getTarget().Exclusion != nil })
	s.runFor(200 * time.Millisecond)

	owner.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
	lagging.kill(time.Millisecond)
	lagging.stallDisk(0)
	s.requireNoAnswer(c, absent)
	absent.start()
	s.requireVersion(c, version)
}

// stopControllerWithWitness isolates one of three members, and shuts down another once the first counts as absent.
func (s *simulation) stopControllerWithWitness() (stopped, witness, absent *machine) {
	order := s.random.Perm(len(s.controllers))
	stopped, witness, absent = s.controllers[order[0]], s.controllers[order[1]], s.controllers[order[2]]
	s.isolate(&absent.endpoint, indefinitely)
	s.runFor(absenceDuration)
	stopped.shutDown()
	s.require(s.runUntil(maxOutage, func() bool { return stopped.process == nil }), "%s did not exit", stopped.name)
	return stopped, witness, absent
}

// runAbsentController reboots a controller member while another is absent. A failover then needs both running members.
func runAbsentController(s *simulation) {
	s.startCluster()
	stopped, _, _ := s.stopControllerWithWitness()
	stopped.cutPower(s.drawDuration(time.Millisecond, 3*time.Second))
	s.waitForNextEpoch(func() { s.getOwner(s.getTarget()).kill(indefinitely) })
	s.requireService(s.clients[0])
}

// runReusedShutdown returns a controller member to the disk of its shutdown, after it has committed without its witness.
func runReusedShutdown(s *simulation) {
	s.startCluster()
	victim, witness, third := s.stopControllerWithWitness()
	victim.takeBackup()
	pick(s.random, victim.kill, victim.cutPower)(time.Millisecond)
	if s.drawBool(0.5) {
		s.runFor(time.Second)
	}
	s.isolate(&third.endpoint, 0)
	s.isolate(&witness.endpoint, indefinitely)
	s.getOwner(s.getTarget()).kill(time.Second)
	s.runFor(3 * time.Second)

	s.isolate(&witness.endpoint, 0)
	third.kill(indefinitely)
	hasRejoined := victim.process.member.GetStats().WaitingFor == ""
	victim.restoreBackup(time.Millisecond)
	s.getOwner(s.getTarget()).kill(time.Second)
	s.runFor(5 * time.Second)
	s.require(!hasRejoined || s.findLeader() == nil, "the controller went on without %s", third.name)
}
