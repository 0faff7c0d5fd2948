//go:build !race

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// requireProblem fails unless status comes to list a problem with code, whose remedy contains remedy.
func (s *simulation) requireProblem(code, remedy string) {
	var problems []*wire.Problem
	for deadline := s.now + maxOutage; s.now < deadline; s.runFor(time.Second) {
		problems = s.fetchClusterStatus().Problems
		if slices.ContainsFunc(problems, func(p *wire.Problem) bool { return p.Code == code && strings.Contains(p.Remedy, remedy) }) {
			return
		}
	}
	s.fail("the status has %v, expected %s with the remedy %q", problems, code, remedy)
}

// requireWaitFor fails unless the target partition answers nothing without missing, and status names that node.
func (s *simulation) requireWaitFor(missing *machine) {
	s.requireNoAnswer(s.addClient(), missing)
	s.requireProblem("partition_waiting", "epochkv node remove "+missing.name+" --lost")
}

func (s *simulation) writeProbeKey() (version uint64) {
	return s.requireAnswer(s.addClient(), s.newPutRequest(probeKey)).Response.Version
}

func (s *simulation) waitForEndOfDoubt(previous *wire.EpochInfo) {
	s.waitUntil(maxOutage, "an epoch with a new doubt", func() bool { return s.getTarget().Active.Doubt != previous.Doubt })
}

func cutPowerOfAll(machines []*machine, downtime time.Duration) {
	for _, m := range machines {
		m.cutPower(downtime)
	}
}

// forgetReadmission makes the controller and the owner forget a write, of which only the formerly excluded member knows.
func (s *simulation) forgetReadmission() (excluded *machine, version uint64) {
	restored, excluded, lagging := s.startThreeNodes()
	s.excludeReplica(excluded)
	s.runFor(time.Second)
	s.backUpControllers()
	restored.takeBackup()
	lagging.cutPower(indefinitely)
	s.isolate(&excluded.endpoint, 0)
	version = s.writeProbeKey()

	cutPowerOfAll(s.nodes, indefinitely)
	s.rollBackControllers(s.controllers, false)
	s.loseDisk(restored, true)
	lagging.start()
	return excluded, version
}

func TestOldExclusionDoesNotOutvoteTheMemberWithTheWrites(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		excluded, version := s.forgetReadmission()
		s.requireWaitFor(excluded)
		s.endRollbacks()
		s.requireVersion(s.addClient(), version)
	})
}

func TestFormerOwnerDoesNotCatchUpAnEmptiedMemberAfterRecovery(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		formerOwner, emptied, absent := s.startThreeNodes()
		s.waitForNextEpoch(func() { s.isolate(&formerOwner.endpoint, indefinitely) })
		version := s.writeProbeKey()

		cutPowerOfAll([]*machine{emptied, absent}, indefinitely)
		s.emptyControllers(s.controllers)
		s.loseDisk(emptied, false)
		s.reconnect(formerOwner, s.machines)
		s.runFor(5 * time.Second)
		s.requireWaitFor(absent)
		s.endRollbacks()
		s.requireVersion(s.addClient(), version)
	})
}

func TestNodesWhoseDeclarationOfLossIsUndoneDoNotServe(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		survivor, first, second := s.startThreeNodes()
		s.backUpControllers()
		lost := []*machine{first, second}
		for _, m := range lost {
			m.kill(indefinitely)
		}
		s.declareLost(lost...)
		version := s.writeProbeKey()

		s.undoDeclarationsOfLoss(lost...)
		for _, m := range lost {
			m.start()
		}
		s.requireWaitFor(survivor)
		for _, m := range lost {
			m.isRetired, m.isLeaving = true, true
			m.kill(indefinitely)
		}
		s.endRollbacks()
		s.requireVersion(s.addClient(), version)
	})
}

func TestFormerOwnerDoesNotSealAloneAfterTwoDeclarationsOfLoss(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.startClusterWithSpareNodes()
		formerOwner, first, second := s.getTargetMembers()
		s.isolate(&formerOwner.endpoint, indefinitely)
		s.waitForReplacement(formerOwner)
		s.writeProbeKey()
		s.stopLoad()

		members := s.getMembers(s.getTarget())
		cutPowerOfAll(members, indefinitely)
		s.rollBackControllers(s.controllers, false)
		others := filter(s.nodes, func(m *machine) bool { return m != formerOwner && !slices.Contains(members, m) })
		cutPowerOfAll(others, time.Second)
		s.reconnect(formerOwner, s.machines)
		s.runFor(5 * time.Second)
		for _, m := range []*machine{first, second} {
			m.isRetired, m.isLeaving = true, true
			s.requestChange(&wire.AdminRequest{RemoveNode: &wire.RemoveNodeRequest{Name: m.name, IsLost: true, IsForced: true}})
		}
		s.requireNoAnswer(s.addClient(), first)
		s.requireProblem("partition_waiting", "epochkv partition accept-loss")

		for _, m := range members {
			m.isRetired = true
		}
		s.recorder.check()
		s.acceptLoss(0)
		s.recorder = newRecorder(s) // The history starts again, with a write to every key.
		c := s.addClient()
		for _, key := range s.listDataKeys() {
			s.requireAnswer(c, s.newPutRequest(key))
		}
	})
}

// loseFirstPlacement returns the controller to its state just after the bootstrap, and lets three new nodes register.
func (s *simulation) loseFirstPlacement() (oldNodes, newNodes []*machine, version uint64) {
	s.config.nodeCount, s.config.partitionCount, s.config.policy.DisablesBalancing = 3, 1, true
	s.launchCluster()
	oldNodes = slices.Clone(s.nodes)
	s.runFor(5 * time.Millisecond)
	cutPowerOfAll(oldNodes, 4*time.Second)
	s.runFor(3 * time.Second)
	s.require(s.operator.activeCount == 0, "the bootstrap has not completed")
	s.backUpControllers()
	s.waitUntilHealthy()
	version = s.writeProbeKey()

	cutPowerOfAll(oldNodes, indefinitely)
	s.rollBackControllers(s.controllers, false)
	for range oldNodes {
		newNodes = append(newNodes, s.addMachine(false))
		newNodes[len(newNodes)-1].start()
	}
	s.runFor(5 * time.Second)
	return oldNodes, newNodes, version
}

func TestPartitionsAreNotPlacedAgainAfterARollbackToTheBootstrap(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		_, _, version := s.loseFirstPlacement()
		s.requireProblem("not_placed", "epochkv bootstrap --partitions 1 --nodes 3 --confirm-new")
		s.endRollbacks()
		s.requireVersion(s.addClient(), version)
	})
}

// forgetObservedEpochs precedes a change of the placement, since each has its own epoch 1.
func (s *simulation) forgetObservedEpochs() {
	s.observer.skipsInvariants, s.observer.tracker = true, epochtrace.NewTracker(s.config.partitionCount)
	s.observer.noteRollback()
}

func TestRepeatedBootstrapAfterARollbackServesNoEmptyPartition(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		_, _, version := s.loseFirstPlacement()
		earlierRelease := s.operator.newBootstrapRequest(false)
		earlierRelease.MemberId = 0
		for _, request := range []*wire.GroupRequest{s.operator.newBootstrapRequest(false), earlierRelease} {
			isRejected := false
			s.operator.start(adminCall{request: &wire.AdminRequest{Group: request}, handle: func(reply *wire.AdminReply) bool {
				isRejected = reply == nil
				return true
			}})
			s.runFor(5 * time.Second)
			s.require(isRejected, "{%v} was not rejected", request)
		}
		s.requireProblem("not_placed", "--confirm-new")
		s.endRollbacks()
		s.requireVersion(s.addClient(), version)
	})
}

func TestCopiesOutlastASecondPlacement(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		oldNodes, newNodes, version := s.loseFirstPlacement()
		s.forgetObservedEpochs()
		s.operator.changeGroup(nil, s.operator.newBootstrapRequest(true), func() {})
		s.waitUntil(maxOutage, "the second placement", func() bool { return s.fetchClusterStatus().IsHealthy })
		for _, m := range oldNodes {
			m.start()
		}
		s.runFor(5 * time.Second)
		s.requireProblem("foreign_placement", "epochkv controller recover")

		for _, m := range newNodes {
			m.isRetired = true
			m.replaceDisk(vfs.NewMemory(s.random), indefinitely)
		}
		s.emptyControllers(s.controllers)
		s.runFor(time.Second)
		s.forgetObservedEpochs()
		s.endRollbacks()
		s.requireVersion(s.addClient(), version)
	})
}

func TestPowerLossOfAllMachinesServesOnceAllMembersReturn(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		_, absent, _ := s.startThreeNodes()
		s.excludeReplica(absent)
		version := s.writeProbeKey()
		cutPowerOfAll(s.machines, time.Second)
		s.requireWaitFor(absent)
		s.isolate(&absent.endpoint, 0)
		s.requireVersion(s.addClient(), version)
	})
}

func TestPowerLossOfAllMachinesServesOnceAnAbsentMemberIsDeclaredLost(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		_, absent, _ := s.startThreeNodes()
		version := s.writeProbeKey()
		cutPowerOfAll(s.machines, time.Second)
		absent.cutPower(indefinitely)
		s.requireWaitFor(absent)
		s.operator.replaceLostNode(absent, func() {})
		s.requireVersion(s.addClient(), version)
	})
}

func TestRebootBesideAnAbsentMemberServesOnceTheDoubtHasEnded(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		owner, absent, _ := s.startThreeNodes()
		s.excludeReplica(absent)
		previous := s.getTarget().Active
		cutPowerOfAll(s.controllers, time.Second)
		s.waitForEndOfDoubt(previous)
		s.require(s.getOwner(s.getTarget()) == owner, "%v is active, expected that %s remains the owner", s.getTarget(), owner.name)
		s.runFor(absenceDuration)
		version := s.writeProbeKey()
		owner.cutPower(time.Second)
		s.requireVersion(s.addClient(), version)
	})
}
