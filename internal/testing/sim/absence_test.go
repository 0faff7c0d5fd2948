//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

const restartDowntime = 100 * time.Millisecond

func TestPartitionServesAfterRestartsWhileANodeIsAbsent(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]func(s *simulation, owner, absent, other *machine){
		"the owner loses power before the exclusion": func(_ *simulation, owner, absent, _ *machine) {
			absent.cutPower(indefinitely)
			owner.cutPower(restartDowntime)
		},
		"the excluded replica returns without a controller": func(s *simulation, _, excluded, other *machine) {
			s.excludeReplica(excluded)
			s.killControllers(indefinitely)
			s.isolate(&excluded.endpoint, 0)
			s.runFor(absenceDuration)
			other.kill(indefinitely)
		},
		"one member reboots, and the other's disk is empty": func(s *simulation, owner, excluded, other *machine) {
			s.excludeReplica(excluded)
			owner.cutPower(restartDowntime)
			other.replaceDisk(vfs.NewMemory(s.random), restartDowntime)
		},
	} {
		t.Run(name, func(t *testing.T) {
			issue := xfail.Mark(t)
			runWithTwoSeeds(t, func(s *simulation) {
				owner, first, second := s.startThreeNodes()
				if restart(s, owner, first, second); !s.isTargetServed() {
					issue.Errorf("no service within %v, although two members run, and an intact disk has every write", maxOutage)
					if s.findLeader() != nil {
						s.requireProblem("partition_waiting", "epochkv node remove "+first.name+" --lost")
					}
				}
			})
		})
	}
}

// canFailOver reports whether the target partition serves within maxOutage of the death of its owner.
func (s *simulation) canFailOver() bool {
	s.runFor(absenceDuration)
	s.getOwner(s.getTarget()).kill(indefinitely)
	return s.isTargetServed()
}

func TestControllerElectsALeaderAfterRestartsWhileAMemberIsAbsent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		controllerCount int
		restart         func(s *simulation, members []*machine)
	}{
		"power loss": {3, func(s *simulation, members []*machine) {
			members[0].kill(indefinitely)
			s.runFor(absenceDuration)
			members[1].cutPower(restartDowntime)
		}},
		"empty disk": {3, func(s *simulation, members []*machine) {
			members[0].kill(indefinitely)
			s.runFor(absenceDuration)
			members[1].replaceDisk(vfs.NewMemory(s.random), restartDowntime)
		}},
		"reboot just after the failure": {3, func(_ *simulation, members []*machine) {
			members[0].cutPower(indefinitely)
			members[1].reboot()
		}},
		"the witness restarts": {3, func(s *simulation, _ []*machine) {
			stopped, witness, _ := s.stopControllerWithWitness()
			stopped.cutPower(time.Second)
			witness.cutPower(restartDowntime)
		}},
		"two of five are absent": {5, func(s *simulation, members []*machine) {
			members[0].kill(indefinitely)
			members[1].kill(indefinitely)
			s.runFor(absenceDuration)
			members[2].reboot()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			issue := xfail.Mark(t)
			runWithTwoSeeds(t, func(s *simulation) {
				s.config.controllerCount = test.controllerCount
				s.startCluster()
				if test.restart(s, s.controllers); !s.canFailOver() {
					issue.Errorf("no failover within %v, although a majority of the controller runs", maxOutage)
				}
			})
		})
	}
}

func TestControllerElectsALeaderWithoutTheWitnessOfAStoppedMember(t *testing.T) {
	issue := xfail.Mark(t)
	runWithTwoSeeds(t, func(s *simulation) {
		s.startCluster()
		stopped, witness, absent := s.stopControllerWithWitness()
		witness.kill(indefinitely)
		s.isolate(&absent.endpoint, 0)
		if stopped.start(); !s.canFailOver() {
			issue.Errorf("no failover within %v, although %s and %s run with valid markers", maxOutage, stopped.name, absent.name)
		}
	})
}

func TestLostNodeExitsAfterEveryControllerMemberWasReplaced(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.controllerCount = 1
		_, lost, _ := s.startThreeNodes()
		runOperation := func(start func(next func())) {
			isDone := false
			start(func() { isDone = true })
			s.waitUntil(settleTimeout, "the operator's call", func() bool { return isDone })
		}
		s.isolate(&lost.endpoint, indefinitely)
		runOperation(func(next func()) { s.operator.replaceLostNode(lost, next) })
		runOperation(s.operator.addController)
		runOperation(s.operator.addController)
		runOperation(func(next func()) { s.operator.removeController(s.controllers[0], next) })
		s.controllers[0].kill(indefinitely)
		s.waitUntilHealthy()
		s.discardDelayedMessages()
		s.isolate(&lost.endpoint, 0)
		if s.runFor(time.Minute); lost.process != nil {
			t.Errorf("%s still runs a minute after it could reach the cluster that has removed it", lost.name)
			lost.kill(indefinitely)
		}
	})
}
