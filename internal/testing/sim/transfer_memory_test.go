//go:build !race

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/snapshot"
)

// measureIncompleteSnapshots returns the size of the snapshots that the machine is writing.
func (m *machine) measureIncompleteSnapshots() (byteCount int64) {
	names, err := m.disk.List()
	m.simulation.require(err == nil, "list the files of %s: %v", m.name, err)
	for _, name := range names {
		if strings.HasSuffix(name, snapshot.TemporarySuffix) {
			file, err := m.disk.Open(name)
			m.simulation.require(err == nil, "open %s: %v", name, err)
			size, _ := file.Size()
			byteCount += size
			file.Close()
		}
	}
	return byteCount
}

// startTransfersAtTheQuota starts a receiver that needs a snapshot of each partition. The records, of liveBytes,
// fill the memory quota of the receiver if isReceiverFull is set, and otherwise those of both other nodes.
func (s *simulation) startTransfersAtTheQuota(partitionCount int, isReceiverFull bool) (receiver *machine, liveBytes int64) {
	c, tuning := &s.config, &s.config.nodeTuning
	c.partitionCount, c.nodeCount, c.workerCount = partitionCount, 3, 0
	tuning.SegmentBytes, tuning.MinLogBytes, tuning.LogMemoryBytes, tuning.ChunkBytes = 32<<10, 256<<10, 16<<10, 4<<10
	s.startCluster()
	receiver, writer := s.nodes[0], s.addClient()
	s.writeBulkRecords(writer, bulkRecordCount)
	receiver.kill(indefinitely)
	s.writeBulkRecords(writer, 3*bulkRecordCount)
	liveBytes = s.nodes[1].process.node.GetStats().LiveBytes
	c.memoryQuotaBytes, receiver.diskBytesPerSecond = liveBytes, 256<<10
	if !isReceiverFull {
		for _, sender := range s.nodes[1:] {
			sender.kill(time.Millisecond)
			s.runFor(3 * time.Second)
		}
		c.memoryQuotaBytes = 0
	}
	tuning.MinLogBytes = 64 << 20 // measureIncompleteSnapshots would also count a snapshot that the receiver saves.
	receiver.start()
	return receiver, liveBytes
}

// removeMemoryQuotas lets the final checks of a simulation write.
func (s *simulation) removeMemoryQuotas() {
	s.config.memoryQuotaBytes = 0
	for _, m := range s.nodes {
		m.kill(time.Millisecond)
	}
}

// checkConcurrentTransfers fails if over a quarter of the records are being transferred at once.
func checkConcurrentTransfers(t *testing.T, partitionCount int, isReceiverFull bool) {
	runWithTwoSeeds(t, func(s *simulation) {
		receiver, liveBytes := s.startTransfersAtTheQuota(partitionCount, isReceiverFull)
		var peakBytes int64
		s.waitUntil(settleTimeout, "the snapshots", func() bool {
			peakBytes = max(peakBytes, receiver.measureIncompleteSnapshots())
			return int(receiver.process.node.GetStats().SnapshotsInstalled) >= partitionCount
		})
		if peakBytes > liveBytes/4 {
			t.Errorf("incomplete snapshots had %d bytes beside %d bytes of records, expected at most a quarter", peakBytes, liveBytes)
		}
		s.removeMemoryQuotas()
	})
}

func TestConcurrentSnapshotsStayWithinTheReceiversMemory(t *testing.T) {
	checkConcurrentTransfers(t, 8, true)
}

func TestConcurrentSnapshotsStayWithinTheSendersMemory(t *testing.T) {
	checkConcurrentTransfers(t, 12, false)
}

func TestSnapshotOfOneLargePartitionStaysWithinTheReceiversMemory(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		receiver, liveBytes := s.startTransfersAtTheQuota(1, true)
		s.waitUntil(maxOutage, "the transfer", func() bool {
			return receiver.measureIncompleteSnapshots() > 0 && receiver.process.node.GetStats().MemoryBytes > 0
		})
		var peakBytes int64
		initialBytes := receiver.process.node.GetStats().MemoryBytes
		s.waitUntil(settleTimeout, "the snapshot", func() bool {
			stats := receiver.process.node.GetStats()
			peakBytes = max(peakBytes, stats.MemoryBytes)
			return stats.SnapshotsInstalled > 0 && !receiver.findCopy(s.getTarget().Partition).IsSplitting && s.areCopiesCurrent()
		})
		excessBytes := peakBytes - initialBytes
		s.require(excessBytes <= liveBytes/4,
			"the transfer took %d bytes of memory beside %d bytes of records, expected at most a quarter", excessBytes, liveBytes)
		s.removeMemoryQuotas()
	})
}

func TestLogForASlowReceiverStaysWithinTheOwnersMemory(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		receiver, liveBytes := s.startTransfersAtTheQuota(1, false)
		s.waitUntil(maxOutage, "the transfer", func() bool { return receiver.measureIncompleteSnapshots() > 0 })
		s.writeBulkRecords(s.addClient(), bulkRecordCount/3)
		s.runFor(500 * time.Millisecond)
		s.require(receiver.process.node.GetStats().SnapshotsInstalled == 0, "the transfer has ended before the writes")
		logBytes := s.getOwner(s.getTarget()).process.node.GetStats().LogMemoryBytes
		s.require(logBytes <= liveBytes/4, "the owner keeps %d bytes of log beside %d bytes of records, expected at most a quarter", logBytes, liveBytes)
		s.waitUntil(settleTimeout, "the catch-up", s.areCopiesCurrent)
		s.removeMemoryQuotas()
	})
}
