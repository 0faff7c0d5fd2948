//go:build !race

package sim

import "testing"

// A node can acknowledge an entry in the step in which it exits, and another may then rightly delete its copy.
func TestObserverSeesTheLastStepOfAnExitingNode(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		s.startCluster()
		exiting := s.nodes[0].process
		exiting.checkedViews = nil
		exiting.Stop(nil)
		if len(exiting.checkedViews) == 0 {
			s.fail("the observer saw no copy of %s at its exit", s.nodes[0].name)
		}
	}}, 1)
}
