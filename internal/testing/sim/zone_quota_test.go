//go:build !race

package sim

import (
	"testing"
	"time"
)

func TestRepairOfAZoneTakesNoSurvivorOverItsQuota(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		c, tuning := &s.config, &s.config.nodeTuning
		c.nodeCount, c.zoneCount, c.partitionCount, c.clientCount, c.workerCount = 6, 3, 24, 0, 0
		c.policy.RepairDelay = 3 * time.Second
		tuning.SegmentBytes, tuning.MinLogBytes, tuning.ChunkBytes, tuning.LearnerBytesPerSecond = 32<<10, 256<<10, 16<<10, 64<<20
		s.startCluster()
		s.writeBulkRecords(s.addClient(), bulkRecordCount)
		s.runFor(time.Second)
		// The fullest node then uses about 60%. A complete repair would add half of that.
		for _, m := range s.nodes {
			c.memoryQuotaBytes = max(c.memoryQuotaBytes, m.process.node.GetStats().MemoryBytes*100/60)
		}
		survivors, lost := filter(s.nodes, func(m *machine) bool { return m.zone != "z1" }), s.nodes[0]
		for _, m := range s.nodes {
			m.kill(time.Millisecond)
			s.runFor(time.Second)
			s.waitUntilHealthy()
		}
		getUsage := func() (highest, sum float64) {
			for _, m := range survivors {
				usage := m.process.node.GetStats().MemoryQuotaUsage
				highest, sum = max(highest, usage), sum+usage
			}
			return highest, sum
		}
		_, initialSum := getUsage()
		for _, m := range filter(s.nodes, func(m *machine) bool { return m.zone == lost.zone }) {
			m.cutPower(20 * time.Second)
		}
		for range 150 {
			s.runFor(100 * time.Millisecond)
			highest, _ := getUsage()
			s.require(highest <= 0.8, "a survivor uses %.2f of its memory quota, expected about 0.75 at most", highest)
		}
		_, sum := getUsage()
		t.Logf("usage %.2f -> %.2f", initialSum/4, sum/4)
		s.require(sum > 1.1*initialSum && !s.areCopiesCurrent(), "the usage rose from %.2f to %.2f, expected a partial repair", initialSum, sum)
	})
}
