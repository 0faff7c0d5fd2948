package fsm

import (
	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
)

// describeMismatchRemedy tells how to find and rebuild the copy of p that is wrong.
func (s *statusReporter) describeMismatchRemedy(p *state.Partition) string {
	if s.planner.AssessHealth(p).CurrentCount < placement.CopyCount {
		return "get three current copies first, by starting the absent member: only its copy can identify the one that differs"
	}
	outliers := s.health.ListOutliers(p)
	if member := s.planner.FindDependentVoter(p, outliers); member != nil {
		return "the copy on " + member.Info.Name + " was copied from another since all three last agreed, so no majority shows which is wrong: " +
			"take a backup with each member as the owner, and compare the data; move the partition to a correct member, " +
			"and only then empty the wrong nodes one at a time, waiting for three current copies after each"
	}
	return "if this lasts 15 s, stop " + s.GetNode(outliers[0]).Info.Name +
		", set its data directory aside for a bug report, and start it with an empty one"
}
