//go:build !race

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

// runUnsafeRollback expects a stale read after injectFaults, which returns the last acknowledged version of probeKey.
func runUnsafeRollback(t *testing.T, issue *xfail.Issue, injectFaults func(*simulation) (version uint64)) {
	const symptom = "stale read"
	t.Parallel()
	err := Run(Scenario{run: func(s *simulation) {
		s.config.clientCount, s.observer.skipsInvariants = 0, true
		version := injectFaults(s)
		// The client must return the stale value, and not fail the run for its epoch.
		clear(s.observer.activeEpochs)
		clear(s.observer.servedEpochs)
		response := s.addClient().call(newGetRequest(probeKey), maxOutage).Response
		s.require(response == nil || response.Version == version, "%s {%v}, expected version %d or no answer", symptom, response, version)
	}}, 1, nil).Err
	if err != nil && strings.Contains(err.Error(), symptom) {
		issue.Errorf("%v", err)
	} else if err != nil {
		t.Error(err)
	}
}

// declareLost adds a node for each of lost, and then forces the declarations.
func (s *simulation) declareLost(lost ...*machine) {
	for range lost {
		s.addMachine(false).start()
	}
	s.runFor(3 * time.Second)
	for _, m := range lost {
		s.requestChange(&wire.AdminRequest{RemoveNode: &wire.RemoveNodeRequest{Name: m.name, IsLost: true, IsForced: true}})
	}
}

// undoDeclarationsOfLoss stops all nodes but lost, and rolls back the controller.
func (s *simulation) undoDeclarationsOfLoss(lost ...*machine) {
	cutPowerOfAll(filter(s.nodes, func(m *machine) bool { return !slices.Contains(lost, m) }), indefinitely)
	s.rollBackControllers(s.controllers, false)
}

func TestLostNodesThatNeverStoppedDoNotServeAfterARollback(t *testing.T) {
	runUnsafeRollback(t, xfail.Mark(t), func(s *simulation) uint64 {
		_, first, second := s.startThreeNodes()
		s.writeProbeKey()
		s.backUpControllers()
		lost := []*machine{first, second}
		for _, m := range lost {
			s.isolate(&m.endpoint, indefinitely)
		}
		s.declareLost(lost...)
		version := s.writeProbeKey()
		s.undoDeclarationsOfLoss(lost...)
		for _, m := range lost {
			s.reconnect(m, s.machines)
			s.isolate(&m.endpoint, 0)
		}
		return version
	})
}

func TestThreeLostMembersDoNotServeAfterARollback(t *testing.T) {
	runUnsafeRollback(t, xfail.Mark(t), func(s *simulation) uint64 {
		s.startThreeNodes()
		s.writeProbeKey()
		s.backUpControllers()
		lost := slices.Clone(s.nodes)
		cutPowerOfAll(lost, indefinitely)
		s.declareLost(lost...)
		s.acceptLoss(0)
		version := s.writeProbeKey()
		s.undoDeclarationsOfLoss(lost...)
		for _, m := range lost {
			m.start()
		}
		return version
	})
}

func TestDeclarationOfLossInDoubtBesideAnOldDiskLosesNoWrite(t *testing.T) {
	runUnsafeRollback(t, xfail.Mark(t), func(s *simulation) uint64 {
		witness, version := s.forgetReadmission()
		s.requireWaitFor(witness)
		s.declareLost(witness)
		return version
	})
}
