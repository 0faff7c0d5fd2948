//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
)

func TestMemberWhoseDiskCannotStoreItsCopyIsReplaced(t *testing.T) {
	const repairTimeout, recordCount = 15 * time.Second, bulkRecordCount / 3
	runWithTwoSeeds(t, func(s *simulation) {
		c, tuning := &s.config, &s.config.nodeTuning
		c.nodeCount, c.rackCount, c.partitionCount, c.clientCount, c.policy.RepairDelay = 4, 4, 1, 0, time.Second
		tuning.SegmentBytes, tuning.MinLogBytes, tuning.LogMemoryBytes, tuning.ChunkBytes = 8<<10, 16<<10, 4<<10, 16<<10
		tuning.AppendBytes, tuning.LearnerBytesPerSecond = 16<<10, 1<<20
		c.diskLatency = 10 * time.Millisecond
		s.startCluster()
		s.writeBulkRecords(s.addClient(), recordCount)
		_, member, _ := s.getTargetMembers()
		idle, disk := s.findOutsider(), vfs.NewMemory(s.random)
		disk.SetCapacity(recordCount * bulkValueBytes * 8 / 10)
		member.replaceDisk(disk, time.Millisecond)
		member.hasDiskFault = true
		s.runFor(repairTimeout)
		if !slices.Contains(s.getMembers(s.getTarget()), idle) {
			s.require(!member.findCopy(s.getTarget().Partition).IsCurrent, "%s has stored its copy", member.name)
			t.Errorf("the partition has two copies after %v, expected a third on the idle %s", repairTimeout, idle.name)
		}
		disk.SetCapacity(1 << 30)
	})
}
