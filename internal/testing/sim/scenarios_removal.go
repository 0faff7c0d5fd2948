package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

func (s *simulation) startClusterWithSpareNodes() {
	s.config.nodeCount, s.config.partitionCount, s.config.policy.RepairDelay = 8, 1, 200*time.Millisecond
	s.config.policy.DisablesBalancing = true
	s.startCluster()
	s.backUpControllers()
}

func (s *simulation) waitForReplacement(replaced ...*machine) {
	s.waitUntil(settleTimeout, "the replacement of a member", func() bool {
		return s.areCopiesCurrent() &&
			!slices.ContainsFunc(replaced, func(m *machine) bool { return slices.Contains(s.getMembers(s.getTarget()), m) })
	})
}

// removeInTurn drains and removes each of machines, or declares it lost, and waits for three copies after each.
func (s *simulation) removeInTurn(machines ...*machine) {
	for _, m := range machines {
		isLost, isRemoved := s.drawBool(0.5), false
		if isLost {
			m.cutPower(indefinitely)
		}
		s.operator.removeNode(m, isLost, func() { isRemoved = true })
		s.waitUntil(settleTimeout, "the removal of "+m.name, func() bool { return isRemoved })
		s.waitForReplacement(m)
	}
	s.runFor(2 * time.Second)
}

// reconnect ends the cuts between m and others. The connections have timed out, so m gets no queued message.
func (s *simulation) reconnect(m *machine, others []*machine) {
	s.cutLinks([]*endpoint{&m.endpoint}, getEndpoints(others), 0)
	for _, from := range others {
		streams := &from.getLink(&m.endpoint).streams
		for index := range streams {
			streams[index].backlog = nil
		}
	}
}

// isolateMembers cuts the present members off, and returns the other machines that run.
func (s *simulation) isolateMembers() (others []*machine) {
	members := s.getMembers(s.getTarget())
	others = filter(s.machines, func(m *machine) bool { return !slices.Contains(members, m) && !m.isRetired })
	s.cutLinks(getEndpoints(members), getEndpoints(others), indefinitely)
	return others
}

// requireNoSecondOwner lets the controller lose every change. Only the present members may serve a later epoch than the first.
func (s *simulation) requireNoSecondOwner() {
	members, partition := s.getMembers(s.getTarget()), s.getTarget().Partition
	if s.drawBool(0.5) {
		s.emptyControllers(s.controllers)
	} else {
		s.rollBackControllers(s.controllers, s.drawBool(0.5))
	}
	isSecondOwner := func(m *machine) bool {
		view := m.findCopy(partition)
		return view.IsServing && view.Promised > 1 && !slices.Contains(members, m)
	}
	s.require(!s.runUntil(15*time.Second, func() bool { return slices.ContainsFunc(s.nodes, isSecondOwner) }),
		"a second owner serves beside %s", members[0].name)
	s.endRollbacks()
}

// runRemovedReplicas removes both replicas of an owner that is cut off. It returns to a controller that adopts their
// removals from other nodes, and has lost their replacement.
func runRemovedReplicas(s *simulation) {
	s.startClusterWithSpareNodes()
	owner, first, second := s.getTargetMembers()
	s.isolate(&owner.endpoint, indefinitely)
	s.waitForReplacement(owner)
	s.removeInTurn(first, second)
	s.reconnect(owner, s.isolateMembers())
	s.requireNoSecondOwner()
}

// runRemovedPendingMembers does the same to two members of a move, whose third member has missed its activation.
func runRemovedPendingMembers(s *simulation) {
	s.startClusterWithSpareNodes()
	owner, staying, replaced := s.getTargetMembers()
	s.runUntilStep(epochtrace.StepPrepared, func() { s.isolate(&replaced.endpoint, indefinitely) })
	s.isolate(&staying.endpoint, indefinitely)
	removed := []*machine{owner}
	for _, id := range s.getTarget().Target.Members {
		if m := s.observer.nodes[id]; m != owner && m != staying {
			removed = append(removed, m)
		}
	}
	s.waitForReplacement(staying, replaced)
	s.removeInTurn(removed...)
	// Without the report of staying, only the seal finds the pending move.
	others, isReported := s.isolateMembers(), s.drawBool(0.3)
	s.reconnect(replaced, others)
	s.reconnect(staying, filter(others, func(m *machine) bool { return isReported || !slices.Contains(s.controllers, m) }))
	s.requireNoSecondOwner()
}

// runEmptiedFormerMember drains both replicas of an owner that is cut off, and gives one of them an empty disk. These
// two meet under a controller that has lost their replacement.
func runEmptiedFormerMember(s *simulation) { s.emptyFormerMember(func() {}) }

// runEmptiedBetweenLosses adds an earlier loss of the controller, so that only the former member itself can restore its departure.
func runEmptiedBetweenLosses(s *simulation) {
	s.emptyFormerMember(func() {
		s.emptyControllers(s.controllers)
		s.runFor(10 * time.Second)
		s.reloadMap()
	})
}

func (s *simulation) emptyFormerMember(beforeEmptying func()) {
	s.startClusterWithSpareNodes()
	owner, emptied, stopped := s.getTargetMembers()
	s.isolate(&owner.endpoint, indefinitely)
	s.waitForReplacement(owner)
	for _, m := range []*machine{emptied, stopped} {
		s.requestChange(wire.NewDrainRequest(m.name, true))
		s.waitForReplacement(m)
	}
	s.runFor(time.Second)
	beforeEmptying()
	emptied.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
	s.runFor(5 * time.Second)
	stopped.kill(indefinitely)
	s.reconnect(owner, s.isolateMembers())
	s.requireNoSecondOwner()
}

// runUnreportedActivation lets a replaced owner seal with a staying member, which knows of the move but cannot report it.
func runUnreportedActivation(s *simulation) {
	s.startClusterWithSpareNodes()
	replaced, _, _ := s.getTargetMembers()
	replaced.kill(indefinitely)
	s.runUntilStep(epochtrace.StepLearner, func() {})
	s.runUntilStep(epochtrace.StepPrepared, func() {})
	// The staying member must not learn that the move is complete, or it would trim the log that the replaced one needs.
	active := s.getMembers(s.getTarget())
	staying := filter(active[1:], func(m *machine) bool { return m != replaced })[0]
	s.cutLink(&active[0].endpoint, &staying.endpoint, indefinitely)
	s.waitUntil(settleTimeout, "the activation", func() bool { return !slices.Contains(s.getMembers(s.getTarget()), replaced) })
	s.runFor(time.Millisecond)
	s.isolateMembers()
	s.reconnect(replaced, []*machine{staying})
	s.reconnect(staying, []*machine{replaced})
	s.schedule(2*time.Second, replaced.start)
	s.requireNoSecondOwner()
}
