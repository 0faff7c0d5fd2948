//go:build !race

package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/snapshot"
	"github.com/epochkv/epochkv/internal/testing/xfail"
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

// replaceCopiesAtTheQuota lets a node whose records fill its memory quota receive a snapshot of each of its partitions.
// It passes report the failure if the node loads over a quarter of its records a second time.
func replaceCopiesAtTheQuota(t *testing.T, report func(string, ...any), partitionCount int) {
	runWithTwoSeeds(t, func(s *simulation) {
		c, tuning := &s.config, &s.config.nodeTuning
		c.partitionCount, c.nodeCount, c.workerCount = partitionCount, 3, 0
		tuning.SegmentBytes, tuning.MinLogBytes, tuning.LogMemoryBytes, tuning.ChunkBytes = 32<<10, 256<<10, 16<<10, 4<<10
		s.startCluster()
		m, writer := s.nodes[0], s.addClient()
		s.writeBulkRecords(writer, bulkRecordCount)
		s.runFor(time.Second)
		liveBytes := m.process.node.GetStats().LiveBytes
		m.kill(indefinitely)
		s.writeBulkRecords(writer, 3*bulkRecordCount)
		c.memoryQuotaBytes, m.diskBytesPerSecond = liveBytes, 1<<20
		m.start()
		var peakBytes int64
		s.waitUntil(settleTimeout, "the snapshots", func() bool {
			peakBytes = max(peakBytes, m.measureIncompleteSnapshots())
			return int(m.process.node.GetStats().SnapshotsInstalled) >= partitionCount
		})
		if peakBytes > liveBytes/4 {
			report("%s has loaded %d bytes of snapshots beside %d bytes of records, expected at most a quarter", m.name, peakBytes, liveBytes)
		}
		c.memoryQuotaBytes = 0
		m.kill(time.Millisecond)
	})
}

func TestConcurrentSnapshotsStayWithinTheReceiversMemory(t *testing.T) {
	replaceCopiesAtTheQuota(t, t.Errorf, 8)
}

func TestSnapshotOfOneLargePartitionStaysWithinTheReceiversMemory(t *testing.T) {
	issue := xfail.Mark(t)
	replaceCopiesAtTheQuota(t, issue.Errorf, 1)
}
