package sim

import (
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/routing"
)

// maxPlannedWait bounds a request's wait when no process has failed.
const maxPlannedWait = 100 * time.Millisecond

func runSplitMove(s *simulation) {
	c := &s.config
	c.nodeCount, c.rackCount, c.partitionCount, c.tagCount = 4, 4, 1, 16
	c.nodeTuning.LogMemoryBytes, c.nodeTuning.AppendBytes, c.nodeTuning.LearnerBytesPerSecond = 1<<20, 4096, 64<<20
	s.startCluster()
	s.runUnderHeavyLoad(s.splitTarget)
	s.runUnderHeavyLoad(func() { s.waitForNextEpoch(func() { s.requestMove(s.findOutsider()) }) })
	s.requireNoFailedCall(maxPlannedWait)

	epochSteps := []epochtrace.Step{epochtrace.StepBegin, epochtrace.StepSeal, epochtrace.StepSealReply, epochtrace.StepPrepared, epochtrace.StepActivate}
	for _, target := range epochSteps {
		s.interruptChange(target, s.requestSplit)
	}
	for _, target := range append(epochSteps, epochtrace.StepLearner, epochtrace.StepSnapshot) {
		s.interruptChange(target, func() { s.requestMove(s.findOutsider()) })
	}
	s.requireNoFailedCall(maxOutage)
}

// runUnderHeavyLoad adds 10,000 operations a second while change runs.
func (s *simulation) runUnderHeavyLoad(change func()) {
	const period = 100 * time.Microsecond
	isRunning := true
	var startOperation func()
	startOperation = func() {
		if s.startBurst(s.drawTag(), 1, period); isRunning {
			s.schedule(period, startOperation)
		}
	}
	startOperation()
	s.runFor(10 * time.Millisecond)
	change()
	isRunning = false
	s.waitUntilSettled()
}

// waitUntilSettled waits until every requested change has completed or aborted, and the cluster is healthy.
func (s *simulation) waitUntilSettled() {
	s.waitUntil(settleTimeout, "the end of all changes", func() bool {
		info := s.getTarget()
		return s.operator.activeCount == 0 && info.GetIsComplete() && len(info.Learners) == 0 && s.areCopiesInSync() &&
			s.areCopiesCurrent() && s.areControllersInSync()
	})
}

// interruptChange starts a change, and kills or pauses a participant when the change reaches target.
func (s *simulation) interruptChange(target epochtrace.Step, request func()) {
	owner, replica, _ := s.getTargetMembers()
	victim := pick(s.random, owner, replica, s.findOutsider(), s.findLeader())
	s.runUntilStep(target, request)
	s.startBurst(0, 10, s.config.latency)
	if duration := s.drawDuration(100*time.Millisecond, 3*time.Second); s.drawBool(0.5) {
		victim.kill(duration)
	} else {
		victim.pause(duration, false)
	}
	s.waitUntil(maxOutage, victim.name+" to run again", func() bool { return victim.process != nil && !victim.process.isPaused })
	s.waitUntilSettled()
}

func runDoubleChange(s *simulation) {
	s.config.nodeCount, s.config.rackCount, s.config.partitionCount, s.config.tagCount = 4, 4, 1, 8
	s.startCluster()
	root := s.getTarget().Partition
	_, lagging, _ := s.getTargetMembers()
	s.isolate(&lagging.endpoint, indefinitely)
	detectedAt := s.now + 600*time.Millisecond
	s.splitTarget()
	s.requireService(s.clients[0])
	if s.drawBool(0.5) {
		s.splitTarget()
	} else {
		_, first, second := s.getTargetMembers()
		if first == lagging {
			first = second
		}
		destination := pick(s.random, first, s.findOutsider())
		requestedAt := s.now
		s.waitForNextEpoch(func() {
			epoch := s.getTarget().Active.Number
			s.requestMove(destination)
			// A move that is planned before the controller detects the isolation replaces a working member, and is abandoned after 2 s.
			if !s.runUntil(3*time.Second, func() bool { return s.getTarget().Active.Number > epoch }) && destination != first && requestedAt < detectedAt {
				s.requestMove(destination)
			}
		})
		s.require(s.now-requestedAt <= maxOutage, "the move took %v, expected at most %v", s.now-requestedAt, maxOutage)
	}
	s.requireService(s.clients[0])
	s.require(lagging.findCopy(root).Partition == routing.Partition(root), "%s learned of the split", lagging.name)
	s.getOwner(s.getTarget()).cutPower(indefinitely)
	s.isolate(&lagging.endpoint, 0)
	s.requireService(s.clients[0])
	s.requireNoFailedCall(maxOutage)
}

func runRollingRestart(s *simulation) {
	s.config.nodeCount, s.config.partitionCount, s.config.thinkTime = s.drawInt(3, 4), 4, 20*time.Millisecond
	s.config.nodeTuning.LogMemoryBytes = 1 << 20
	s.startCluster()
	for _, index := range s.random.Perm(len(s.machines)) {
		m := s.machines[index]
		old := m.process
		m.shutDown()
		s.waitUntil(maxOutage, "the restart of "+m.name, func() bool { return m.process != nil && m.process != old })
		s.waitUntilHealthy()
	}
	s.requireNoFailedCall(maxPlannedWait)
}
