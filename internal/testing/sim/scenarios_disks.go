package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/storage/snapshot"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func runEmptyDisk(s *simulation) {
	s.runDiskLoss(func(*machine) *vfs.Memory { return vfs.NewMemory(s.random) })
}

func runOldDisk(s *simulation) {
	s.runDiskLoss(func(m *machine) *vfs.Memory { return m.disk.Clone() })
}

// runDiskLoss is runDataLoss with the disk that createDisk made before the write.
func (s *simulation) runDiskLoss(createDisk func(*machine) *vfs.Memory) {
	s.runDataLoss(func(victim *machine) func() {
		disk := createDisk(victim)
		return func() { victim.replaceDisk(disk, 10*time.Millisecond) }
	})
}

// runDataLoss calls prepare, puts a write on two members, makes one of them lose it, and cuts off the other.
func (s *simulation) runDataLoss(prepare func(victim *machine) (loseData func())) {
	s.config.partitionCount = 1
	s.startCluster()
	witness, victim, lagging := s.getTargetMembers()
	if s.drawBool(0.5) {
		witness, victim = victim, witness
	}
	loseData, c := prepare(victim), s.addClient()
	s.isolate(&lagging.endpoint, indefinitely)
	version := s.requireAnswer(c, s.newPutRequest(probeKey)).Response.Version
	s.require(uint64(lagging.findCopy(s.getTarget().Partition).LastIndex) < version, "%s has the write", lagging.name)

	s.isolate(&lagging.endpoint, 0)
	s.isolate(&witness.endpoint, indefinitely)
	loseData()
	result := c.call(newGetRequest(probeKey), 5*time.Second)
	s.require(result.Response == nil, "the partition answered %v without %s", result.Response, witness.name)
	s.require(victim.process.node.GetStats().IsRegistered, "%s has not rejoined", victim.name)

	s.isolate(&witness.endpoint, 0)
	response := s.requireAnswer(c, newGetRequest(probeKey)).Response
	s.require(response.Version == version, "read %v, expected version %d", response, version)
}

// runAcceptedLoss destroys two copies, which is beyond the promises. The partition must reject until an operator
// accepts the loss, and then keep every promise again, with versions above all earlier ones.
func runAcceptedLoss(s *simulation) {
	s.config.partitionCount, s.config.nodeCount = 1, 5
	s.startCluster()
	owner, replica, survivor := s.getTargetMembers()
	s.isolate(&survivor.endpoint, indefinitely)
	s.runFor(s.drawDuration(time.Millisecond, time.Second))
	s.stopLoad()
	c := s.addClient()
	version := s.requireAnswer(c, s.newPutRequest(targetKey)).Response.Version
	s.isolate(&survivor.endpoint, 0)
	for _, m := range []*machine{owner, replica} {
		s.isolate(&m.endpoint, s.drawDuration(time.Second, 2*time.Second))
		m.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
	}
	result := c.call(newGetRequest(targetKey), 5*time.Second)
	s.require(result.Response == nil, "the partition answered %v with one copy", result.Response)

	s.recorder.check()
	s.acceptLoss(0)
	// The history starts again, with a write to every key.
	s.recorder, c = newRecorder(s), s.addClient()
	for _, key := range s.listDataKeys() {
		response := s.requireAnswer(c, s.newPutRequest(key)).Response
		s.require(response.Version > version, "%q got version %d after the loss, expected more than %d", key, response.Version, version)
	}
	s.isLoadStopped = false
	s.startLoad()
	s.waitUntilHealthy()
	s.waitForNextEpoch(func() { s.getOwner(s.getTarget()).cutPower(time.Second) })
}

func runControllerDisk(s *simulation) {
	s.startCluster()
	leader := s.findLeader()
	followers := filter(s.controllers, func(m *machine) bool { return m != leader })
	victim, lagging := followers[0], followers[1]
	disk := pick(s.random, victim.disk.Clone(), vfs.NewMemory(s.random))
	lagging.kill(indefinitely)
	_, successor, _ := s.getTargetMembers()
	s.waitForNextEpoch(func() { s.requestMove(successor) })

	// The new epoch is on the leader and the victim only. A leader elected by the two others would issue it again.
	leader.pause(indefinitely, false)
	victim.replaceDisk(disk, 0)
	lagging.start()
	successor.kill(time.Second)
	beginCount := s.observer.beginCount
	s.runFor(5 * time.Second)
	s.require(s.findLeader() == leader && s.observer.beginCount == beginCount, "the controller went on without %s", leader.name)

	// The leader returns just long enough to report its position. The victim must then support no candidate below it.
	s.cutLinks([]*endpoint{&leader.endpoint}, []*endpoint{&lagging.endpoint}, indefinitely)
	leader.process.resume()
	s.require(s.runUntil(maxOutage, func() bool { return victim.process.member.GetStats().WaitingFor == "" }), "%s did not recover", victim.name)
	s.waitForNextEpoch(func() {
		leader.kill(3 * time.Second)
		s.require(!s.runUntil(2*time.Second, func() bool { return s.findLeader() == lagging }), "%s leads without the new epoch", lagging.name)
	})
}

func (m *machine) listFiles(prefix string) []string {
	names, _ := m.disk.List()
	return filter(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
}

func runPowerLoss(s *simulation) {
	s.config.thinkTime, s.config.nodeTuning.MinLogBytes, s.config.nodeTuning.ChunkBytes = 20*time.Millisecond, 1024, 64
	s.startCluster()
	isWritingSnapshot := func(m *machine) bool {
		return slices.ContainsFunc(m.listFiles("snapshot-"), func(name string) bool { return strings.HasSuffix(name, snapshot.TemporarySuffix) })
	}
	for _, isDuringSnapshot := range []bool{true, false, false} {
		first := pick(s.random, s.nodes...)
		isDue := func() bool { return isWritingSnapshot(first) }
		if !isDuringSnapshot {
			first.crashAtDiskOperation(s.drawInt(1, 200), true)
			isDue = func() bool { return first.process == nil }
		}
		s.require(s.runUntil(time.Minute, isDue), "%s never reached the point of its power loss", first.name)
		share := pick(s.random, 0.3, 1, 1)
		for _, m := range s.machines {
			if m == first || s.drawBool(share) {
				m.cutPower(s.drawDuration(time.Millisecond, time.Second))
			}
		}
		s.requireService(s.clients[0])
		s.waitUntilHealthy()
	}
}

func runBadDisk(s *simulation) {
	s.config.thinkTime, s.config.nodeTuning.MinLogBytes, s.config.nodeTuning.SegmentBytes = 20*time.Millisecond, 2048, 512
	s.startCluster()
	hasFailure := func(p *process) bool { return p.isDead || p.node.GetStats().SnapshotFailures > 0 }
	for _, inject := range []func(*machine){
		func(m *machine) { m.fillDisk(3 * time.Second) },
		func(m *machine) { m.failDiskOperation(s.drawInt(1, 4)) },
	} {
		m := pick(s.random, s.nodes...)
		p := m.process
		inject(m)
		s.waitUntil(maxOutage, "the disk fault to hit "+m.name, func() bool { return hasFailure(p) || p.mayFail })
		s.requireService(s.clients[0])
		s.runFor(max(0, m.fullUntil-s.now))
		s.waitUntilHealthy()
	}
	s.damageFiles("wal-", func(p *process) uint64 { return p.node.GetStats().DamagedLogs })
	s.damageFiles("snapshot-", func(p *process) uint64 { return p.node.GetStats().DamagedCopies })
	s.requireNoFailedCall(maxOutage)
}

// damageFiles flips a bit in each file with prefix on one node, and fails unless the node notices and repairs it.
func (s *simulation) damageFiles(prefix string, countDamage func(*process) uint64) {
	m := pick(s.random, s.nodes...)
	s.waitUntil(time.Minute, "two snapshots", func() bool { return m.process.node.GetStats().SnapshotsSaved >= 2 && len(m.listFiles("snapshot-")) > 1 })
	m.kill(indefinitely)
	for _, name := range m.listFiles(prefix) {
		m.flipBit(name, s.drawInt(0, 19))
	}
	m.start()
	s.require(countDamage(m.process) > 0, "%s did not notice the damage to its %s files", m.name, prefix)
	s.waitUntilHealthy()
}

func runSilentStalledOwner(s *simulation) {
	s.config.partitionCount = 1
	s.startCluster()
	owner, _, _ := s.getTargetMembers()
	s.cutLinks([]*endpoint{&owner.endpoint}, getEndpoints(s.controllers), indefinitely)
	s.waitForNextEpoch(func() { owner.stallDisk(2 * maxOutage) })
	s.requireService(s.clients[0])
}

func runStalledDisk(s *simulation) {
	s.config.partitionCount, s.config.leaseTTL = 1, 3*time.Second
	s.startCluster()
	s.acquireLeases(4)
	owner, _, _ := s.getTargetMembers()
	owner.stallDisk(2 * s.config.leaseTTL)
	s.runFor(2*s.config.leaseTTL - time.Millisecond)
	s.require(owner.process.node.GetStats().IsDiskStalled, "%s reports no stalled disk", owner.name)
	s.requireLeasesHeld()
	s.requireNoFailedCall(time.Second)
}
