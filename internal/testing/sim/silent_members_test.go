//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// startWithSpareNode returns the members of the only partition, of which the first two are cut from the controller.
func (s *simulation) startWithSpareNode() (owner, silent, third *machine) {
	c := &s.config
	c.partitionCount, c.nodeCount, c.rackCount, c.policy.RepairDelay = 1, 4, 4, 30*time.Second
	s.startCluster()
	members := s.getMembers(s.getTarget())
	s.cutMachine(members[0], s.controllers, indefinitely)
	s.cutMachine(members[1], s.controllers, indefinitely)
	return members[0], members[1], members[2]
}

func (s *simulation) isTargetMember(m *machine) bool {
	return slices.Contains(s.getMembers(s.getTarget()), m)
}

func TestReplicaThatIsCutFromItsOwnerIsReplacedIfBothAreCutFromTheController(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		owner, cutOff, _ := s.startWithSpareNode()
		s.cutMachine(owner, []*machine{cutOff}, indefinitely)
		s.waitUntil(90*time.Second, "the repair", func() bool { return !s.isTargetMember(owner) || !s.isTargetMember(cutOff) })
	})
}

func TestStalledReplicaIsReplacedIfBothOtherMembersAreCutFromTheController(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		_, _, stalled := s.startWithSpareNode()
		stalled.stallDisk(2 * time.Minute)
		s.runFor(25 * time.Second)
		s.require(s.countServingPartitions() == 1, "status counts no serving partition 25 s after the cut")
		s.waitUntil(65*time.Second, "the repair", func() bool { return !s.isTargetMember(stalled) })
	})
}

func (s *simulation) countServingPartitions() int {
	return int(s.fetchClusterStatus().GetServingPartitionCount())
}

func TestStatusCountsAPartitionThatServesWithoutTheController(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		_, _, stalled := s.startWithSpareNode()
		stalled.stallDisk(time.Minute)
		s.runFor(8 * time.Second)
		s.requireAnswer(s.addClient(), s.newPutRequest(targetKey))
		status := s.fetchClusterStatus()
		s.require(status.ServingPartitionCount == 1, "status counts %d serving partitions after a write, expected 1", status.ServingPartitionCount)
		relayedCount := len(filter(status.Problems, func(problem *wire.Problem) bool { return problem.Code == "node_relayed" }))
		s.require(relayedCount == 2, "status has the problems %v, expected node_relayed twice", status.Problems)
	})
}
