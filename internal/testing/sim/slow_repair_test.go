//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// repairOnASlowLearner kills a replica, and passes report the failure if its copy is not rebuilt.
func repairOnASlowLearner(t *testing.T, report func(string, ...any), slowDown func(f *flood, learner *machine)) {
	const repairTimeout = 2 * time.Minute
	runWithTwoSeeds(t, func(s *simulation) {
		s.configureFlood()
		s.config.nodeTuning.LogMemoryBytes, s.config.policy.RepairDelay = 64<<20, time.Second
		s.startCluster()
		_, lost, _ := s.getTargetMembers()
		s.writeBulkRecords(s.addClient(), bulkRecordCount/3)
		f, learner := s.newFlood(1), s.findOutsider()
		slowDown(f, learner)
		lost.kill(indefinitely)
		s.waitUntil(maxOutage, "the learner", func() bool { return len(s.getTarget().Learners) > 0 })
		if !s.runUntil(repairTimeout, func() bool { return slices.Contains(s.getMembers(s.getTarget()), learner) }) {
			report("the copy of %s is not rebuilt on %s after %v", lost.name, learner.name, repairTimeout)
		}
		f.isStopped = true
	})
}

func TestRepairEndsOnASlowLearner(t *testing.T) {
	repairOnASlowLearner(t, t.Errorf, func(f *flood, learner *machine) {
		learner.diskBytesPerSecond = slowDiskBytesPerSecond / 4
		f.startRenewals(4<<10, slowDiskBytesPerSecond*3/8)
	})
}

func TestRepairEndsOnALearnerWhoseWritesTakeASecond(t *testing.T) {
	repairOnASlowLearner(t, t.Errorf, func(f *flood, learner *machine) {
		learner.slowDisk(500*time.Millisecond, indefinitely)
		f.startRenewals(128, 200*128)
	})
}

func TestRepairEndsOnALearnerWhoseWritesTakeSeveralSeconds(t *testing.T) {
	issue := xfail.Mark(t)
	repairOnASlowLearner(t, issue.Errorf, func(f *flood, learner *machine) {
		learner.slowDisk(1500*time.Millisecond, indefinitely)
		f.startRenewals(128, 200*128)
	})
}
