//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestDiskThatStallsInACatchUpBlocksNoRepair(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		c := &s.config
		c.nodeCount, c.rackCount, c.partitionCount, c.workerCount, c.policy.RepairDelay = 4, 4, 24, 0, time.Second
		c.nodeTuning.SegmentBytes, c.nodeTuning.ChunkBytes, c.nodeTuning.LearnerBytesPerSecond = 8<<10, 1<<10, 64<<20
		s.startCluster()
		s.writeBulkRecords(s.addClient(), bulkRecordCount/3)
		keys, faulty := s.listKeyPerPartition(), s.nodes[0]
		s.observer.onMessage = func(to *machine, envelope *wire.Envelope) {
			if to == faulty && envelope.Peer.GetSnapshotChunk() != nil {
				s.observer.onMessage = nil
				faulty.stallDisk(time.Hour)
			}
		}
		faulty.replaceDisk(vfs.NewMemory(s.random), time.Millisecond)
		s.waitUntil(time.Minute, "the repair of all copies of "+faulty.name, func() bool {
			return !slices.ContainsFunc(keys, func(key string) bool { return slices.Contains(s.getMembers(s.locateKey(key)), faulty) })
		})
	})
}
