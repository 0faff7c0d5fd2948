//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/wire"
)

// restartWithoutMembers cuts the power of all nodes, rolls the controller back, and starts the nodes that are no members
// of the target partition.
func (s *simulation) restartWithoutMembers() {
	members := s.getMembers(s.getTarget())
	cutPowerOfAll(s.nodes, indefinitely)
	if s.drawBool(0.5) {
		s.emptyControllers(s.controllers)
	} else {
		s.rollBackControllers(s.controllers, false)
	}
	for _, m := range filter(s.nodes, func(m *machine) bool { return !slices.Contains(members, m) && !m.isRetired }) {
		m.start()
	}
}

func TestAdoptedRemovalDoesNotLetTwoStaleCopiesSeal(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.startClusterWithSpareNodes()
		restored, failed, removed := s.getTargetMembers()
		restored.takeBackup()
		failed.cutPower(indefinitely)
		s.waitForReplacement(failed)
		s.removeInTurn(removed)
		version := s.writeProbeKey()

		s.restartWithoutMembers()
		s.loseDisk(restored, true)
		s.runFor(5 * time.Second)
		s.requireNoAnswer(s.addClient(), removed)
		s.requireProblem("partition_waiting", "start every node that is down")
		s.endRollbacks()
		s.requireVersion(s.addClient(), version)
	})
}

// The member that stays misses the activation of a move. Its new member is then removed, and its owner's disk is old.
func TestAdoptedRemovalDoesNotCompleteTheSealOfAPendingMove(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.startClusterWithSpareNodes()
		restored, staying, replaced := s.getTargetMembers()
		restored.takeBackup()
		s.runUntilStep(epochtrace.StepPrepared, func() { replaced.cutPower(indefinitely) })
		staying.cutPower(indefinitely)
		removedIndex := slices.IndexFunc(s.getTarget().Target.Members, func(id uint32) bool {
			return s.observer.nodes[id] != restored && s.observer.nodes[id] != staying
		})
		removed := s.observer.nodes[s.getTarget().Target.Members[removedIndex]]
		s.waitForReplacement(staying, replaced)
		s.removeInTurn(removed)
		version := s.writeProbeKey()

		s.restartWithoutMembers()
		s.loseDisk(restored, true)
		s.runFor(5 * time.Second)
		s.requireNoAnswer(s.addClient(), removed)
		s.endRollbacks()
		s.requireVersion(s.addClient(), version)
	})
}

func TestPartitionServesOnceAnAdoptedRemovalIsDeclaredAgain(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		_, lost, _ := s.startThreeNodes()
		s.backUpControllers()
		lost.cutPower(indefinitely)
		isRemoved := false
		s.operator.removeNode(lost, true, func() { isRemoved = true })
		s.waitUntil(maxOutage, "the removal", func() bool { return isRemoved })
		s.runFor(2 * time.Second)
		version := s.writeProbeKey()

		cutPowerOfAll(listMembers(s.nodes), time.Second)
		s.rollBackControllers(s.controllers, false)
		s.runFor(5 * time.Second)
		s.requireWaitFor(lost)
		s.requestChange(&wire.AdminRequest{RemoveNode: &wire.RemoveNodeRequest{Name: lost.name, IsLost: true}})
		s.requireVersion(s.addClient(), version)
		s.addMachine(false).start()
		s.endRollbacks()
	})
}
