//go:build !race

package sim

import "testing"

func TestPartitionServesAfterBothRemainingNodesLosePower(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		owner, absent, other := s.startThreeNodes()
		s.excludeReplica(absent)
		owner.cutPower(restartDowntime)
		other.cutPower(restartDowntime)
		s.require(s.isTargetServed(), "no service within %v, although two members run with their disks intact", maxOutage)
	})
}
