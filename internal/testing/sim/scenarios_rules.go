package sim

import (
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/clientcore"
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// Each scenario in this file forms a sequence of faults in which one rule is all that prevents a wrong answer,
// and which random faults did not form. journal/mutation-testing.md names the rules.

// cutBetween cuts m off from others in both directions. A duration of 0 ends those cuts.
func (s *simulation) cutBetween(m *machine, others []*machine, duration time.Duration) {
	s.cutLinks([]*endpoint{&m.endpoint}, getEndpoints(others), duration)
}

// requireNoLoss fails at once if read misses write, both having been answered. The history check would too,
// but a copy that has committed a lost write never catches up, which would end the run first.
func (s *simulation) requireNoLoss(write, read clientcore.Result) {
	s.require(read.Response == nil || read.Response.Version >= write.Response.GetVersion(), "the partition answered %v after %v", read.Response, write.Response)
}

// runIdleOwner replaces an owner that has no request pending, so that no earlier response holds a stale one back.
func runIdleOwner(s *simulation) {
	s.config.partitionCount = 1
	s.startCluster()
	s.stopLoad()
	oldInfo := s.getTarget()
	owner := s.getOwner(oldInfo)
	s.waitForNextEpoch(func() { s.isolate(&owner.endpoint, indefinitely) })
	swap := s.newPutRequest(probeKey)
	swap.IfVersion = s.requireAnswer(s.clients[0], s.newPutRequest(probeKey)).Response.Version
	s.sendStaleRequests(owner, oldInfo, swap, newGetRequest(probeKey))
	s.runFor(time.Second)
	s.require(owner.findCopy(oldInfo.Partition).IsServing, "%s learned of its successor", owner.name)
}

// runForgottenSeal makes a member forget its promise to an epoch that is prepared but not active, and gives it back to the old owner.
func runForgottenSeal(s *simulation) {
	s.config.partitionCount, s.config.thinkTime = 1, 20*time.Millisecond
	s.startCluster()
	owner, successor, victim := s.getTargetMembers()
	disks := map[*machine]*vfs.Memory{successor: successor.disk.Clone(), victim: victim.disk.Clone()}
	isPrepared := false
	s.observer.onStep = func(reached epochtrace.Step, from, _ *machine) {
		if reached == epochtrace.StepPrepared && !isPrepared {
			if isPrepared = true; from == victim {
				successor, victim = victim, successor
			}
		}
	}
	s.cutBetween(owner, s.machines, indefinitely)
	s.require(s.runUntil(maxOutage, func() bool { return isPrepared }), "no successor of %s prepared an epoch", owner.name)
	s.isolate(&successor.endpoint, indefinitely)
	victim.replaceDisk(pick(s.random, disks[victim], vfs.NewMemory(s.random)), time.Millisecond)
	s.cutBetween(owner, []*machine{victim}, 0)
	write := s.addClient().call(s.newPutRequest(probeKey), 1500*time.Millisecond)
	s.require(s.getOwner(s.getTarget()) != successor, "the epoch of %s became active", successor.name)

	// If the owner has made the victim current, the two others now seal without the writes that it has committed since.
	// Otherwise the partition may have to wait for the owner.
	s.isolate(&successor.endpoint, 0)
	s.cutBetween(owner, s.machines, indefinitely)
	s.requireNoLoss(write, s.addClient().call(newGetRequest(probeKey), 5*time.Second))
}

// runFormerMember gives an owner that has missed several epochs a member of its own epoch that has since deleted its copy.
func runFormerMember(s *simulation) { s.meetFormerMember(func(*machine) {}) }

// runErasedFormerMember is runFormerMember with a member that has also lost its disk, and so its promise.
func runErasedFormerMember(s *simulation) {
	s.meetFormerMember(func(former *machine) {
		former.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
		s.runFor(time.Second)
	})
}

// meetFormerMember calls afterDeletion between the member's deletion of its copy and its meeting with the stale owner.
func (s *simulation) meetFormerMember(afterDeletion func(former *machine)) {
	s.config.partitionCount, s.config.nodeCount, s.config.rackCount, s.config.policy.RepairDelay = 1, 5, 5, 200*time.Millisecond
	// A stream would deliver the later epochs' messages to the owner when the cut ends.
	s.config.usesDatagrams = true
	s.startCluster()
	oldInfo := s.getTarget()
	owner, former, _ := s.getTargetMembers()
	s.waitForNextEpoch(func() { s.isolate(&owner.endpoint, indefinitely) })
	s.requestChange(wire.NewDrainRequest(former.name, true))
	s.waitUntil(settleTimeout, former.name+" to delete its copy", func() bool { return len(former.process.checkedViews) == 0 })
	afterDeletion(former)
	s.require(owner.findCopy(oldInfo.Partition).IsServing, "%s learned of its successor", owner.name)
	s.cutBetween(former, s.controllers, indefinitely)
	s.cutBetween(owner, []*machine{former}, 0)
	s.sendStaleRequests(owner, oldInfo, newGetRequest(probeKey))
	s.runFor(3 * time.Second)
}

// runLowMarker starts a member on an empty disk, which leaves a marker with a low offset, and then on an old disk that reaches it.
func runLowMarker(s *simulation) {
	s.runDataLoss(func(victim *machine) func() {
		disk := victim.disk.Clone()
		return func() {
			victim.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
			s.runFor(300 * time.Millisecond)
			victim.replaceDisk(disk, time.Millisecond)
		}
	})
}

// runDoubleRestart starts a member on an old disk, and again as soon as that start has written a valid marker.
func runDoubleRestart(s *simulation) {
	s.runDataLoss(func(victim *machine) func() {
		disk := victim.disk.Clone()
		return func() {
			victim.replaceDisk(disk, time.Millisecond)
			s.require(s.runUntil(maxOutage, func() bool { return victim.process != nil && victim.process.node.GetStats().LogSyncs > 0 }),
				"%s wrote no marker", victim.name)
			victim.kill(time.Millisecond)
		}
	})
}

// recordMessages keeps the messages between nodes that isKept accepts, until the result is called with a receiver.
// That returns a function which delivers the receiver's messages again, interval apart.
func (s *simulation) recordMessages(interval time.Duration, isKept func(*wire.PeerMessage) bool) func(*machine) (deliver func()) {
	payloads := map[*machine][][]byte{}
	s.observer.onMessage = func(to *machine, envelope *wire.Envelope) {
		if envelope.Peer != nil && isKept(envelope.Peer) {
			payloads[to] = append(payloads[to], encodeMessage(envelope))
		}
	}
	return func(receiver *machine) func() {
		s.observer.onMessage = nil
		return func() {
			for _, payload := range payloads[receiver] {
				receiver.process.run(receiver.process.newFrameInput(payload, receiver.process.program.HandleMessage))
				s.runFor(interval)
			}
			s.counters.add("messages.redelivered", uint64(len(payloads[receiver])))
		}
	}
}

// runDelayedAppends delivers the appends of a member's earlier incarnation to its next, which has an empty disk.
func runDelayedAppends(s *simulation) {
	stopRecording := s.recordMessages(0, func(message *wire.PeerMessage) bool { return len(message.Appends) > 0 })
	s.runDataLoss(func(victim *machine) func() {
		deliver := stopRecording(victim)
		return func() {
			victim.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
			s.runFor(300 * time.Millisecond)
			deliver()
		}
	})
}

// runDuplicateSnapshot repeats a snapshot's transfer after its receiver has acknowledged later entries.
func runDuplicateSnapshot(s *simulation) {
	s.config.partitionCount = 1
	s.startCluster()
	owner, victim, lagging := s.getTargetMembers()
	stopRecording := s.recordMessages(10*s.config.diskLatency, func(message *wire.PeerMessage) bool { return message.SnapshotChunk != nil })
	victim.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
	s.waitUntilHealthy()
	s.require(victim.process.node.GetStats().SnapshotsInstalled > 0, "%s caught up without a snapshot", victim.name)
	deliver, c := stopRecording(victim), s.addClient()

	s.isolate(&lagging.endpoint, indefinitely)
	write := s.requireAnswer(c, s.newPutRequest(probeKey))
	s.isolate(&owner.endpoint, indefinitely)
	deliver()
	s.isolate(&lagging.endpoint, 0)
	s.isolate(&owner.endpoint, indefinitely)
	s.requireNoLoss(write, s.requireAnswer(c, newGetRequest(probeKey)))
}

// runExpiredTicket releases a lock whose only waiter has been paused for longer than its TTL.
func runExpiredTicket(s *simulation) {
	const key, ttl = "lease/0", time.Second
	s.config.leaseTTL = ttl
	s.startCluster()
	first, c := s.acquireLease(s.clients[0], key), s.addClient()
	c.startHolder(key, true, func(*holder) {})
	s.waitUntil(ttl, "the waiter to join the queue", func() bool { return s.counters["client.sent.OPERATION_LOCK_WAIT"] > 0 })
	c.pause(indefinitely, false)
	s.runFor(2 * ttl)
	first.release()
	s.runFor(ttl / 4)
	response := s.requireAnswer(s.clients[1], newGetRequest(key)).Response
	s.require(response.Status == api.Status_STATUS_NOT_FOUND, "%q was granted to an expired ticket: %v", key, response)
}

// runDelayedDeletionOrder delays the order to delete a copy until its node has become a member again.
func runDelayedDeletionOrder(s *simulation) {
	const delay = 4 * time.Second
	s.config.nodeCount, s.config.partitionCount, s.config.policy.DisablesBalancing = 4, 1, true
	s.startCluster()
	_, returning, leaving := s.getTargetMembers()
	for _, controller := range s.controllers {
		s.delayLink(&controller.endpoint, &returning.endpoint, delay, 2*delay)
	}
	s.requestChange(wire.NewDrainRequest(returning.name, true))
	s.waitForReplacement(returning)
	s.runFor(300 * time.Millisecond)
	s.requestChange(wire.NewDrainRequest(returning.name, false))
	s.requestChange(wire.NewDrainRequest(leaving.name, true))
	s.waitForReplacement(leaving)
	s.runFor(2 * delay)
}
