//go:build !race

package sim

import (
	"cmp"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const testDiskQuotaBytes = 600 << 10

// startSmallDisks starts three nodes whose quota is 60% of their disks, and overwrites a few keys of each partition.
func (s *simulation) startSmallDisks(partitionCount int) (stopWrites func()) {
	c := &s.config
	c.partitionCount, c.workerCount, c.diskQuotaBytes, c.diskLatency = partitionCount, 0, cmp.Or(c.diskQuotaBytes, testDiskQuotaBytes), 2*time.Millisecond
	t := &c.nodeTuning
	t.SegmentBytes, t.MinLogBytes, t.AppendBytes, t.ChunkBytes, t.LogMemoryBytes = 32<<10, 256<<10, 16<<10, 16<<10, 1<<20
	s.startCluster()
	for _, m := range s.nodes {
		m.disk.SetCapacity(testDiskQuotaBytes * 10 / 6)
	}
	source, isStopped, value := newEndpoint("flood"), false, make([]byte, 1000)
	keys, floods := s.listKeyPerPartition(), map[string]*flood{}
	for _, key := range keys {
		f := &flood{simulation: s, partition: s.locateKey(key), latest: s.requireAnswer(s.clients[0], s.newPutRequest(key)).Response}
		f.connections = []*connection{{
			simulation: s, client: &source, machine: s.getOwner(f.partition), onResponse: f.handleResponse, onFailure: func(bool, error) {},
		}}
		floods[key] = f
	}
	var sendNext func()
	sendNext = func() {
		key := pick(s.random, keys...)
		floods[key].send(&api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("{" + key + "}/flood"), Value: value})
		if !isStopped {
			s.schedule(time.Millisecond/2, sendNext)
		}
	}
	sendNext()
	return func() { isStopped = true }
}

func TestOverwritesThatOutrunCompactionFillNoDisk(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		stopWrites := s.startSmallDisks(48)
		s.runFor(3 * time.Second)
		stopWrites()
		for _, m := range s.nodes {
			s.require(m.process.node.GetStats().SnapshotFailures == 0, "%s could not write a snapshot", m.name)
		}
		s.requireService(s.clients[0])
	})
}

func TestNodesRecoverFromFullDisks(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			runWithTwoSeeds(t, func(s *simulation) {
				stopWrites := s.startSmallDisks(4)
				s.waitUntil(maxOutage, "logs near their limit", func() bool {
					return !slices.ContainsFunc(s.nodes, func(m *machine) bool { return m.process.node.GetStats().DiskBytes < 220<<10 })
				})
				for _, m := range s.nodes {
					if m.hasDiskFault = true; isRestarted {
						m.kill(time.Millisecond)
					}
					m.disk.SetCapacity(m.disk.UsedBytes())
				}
				s.runFor(3 * time.Second)
				stopWrites()
				s.requireService(s.clients[0])
				s.waitUntilHealthy()
			})
		})
	}
}

func TestFullDiskHasRoomForSnapshotsWithALargeHistory(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.nodeTuning.HistoryBytes = 1 << 20
		stopWrites := s.startSmallDisks(4)
		m := s.nodes[0]
		s.waitUntil(maxOutage, "a log near its limit", func() bool { return m.process.node.GetStats().DiskBytes >= 220<<10 })
		m.hasDiskFault = true
		m.disk.SetCapacity(m.disk.UsedBytes())
		s.runFor(200 * time.Millisecond)
		stopWrites()
		s.runFor(2 * maxOutage)
		s.require(m.process != nil && !m.process.node.GetStats().IsDiskStalled, "%s takes no writes %v after its disk was full", m.name, 2*maxOutage)
		for _, other := range s.nodes {
			other.disk.SetCapacity(0)
		}
	})
}

func TestOverwritesOfALargePartitionBelowTheQuotaFillNoDisk(t *testing.T) {
	const keyCount, valueBytes = 220, 1000
	runWithTwoSeeds(t, func(s *simulation) {
		stopWrites := s.startSmallDisks(1)
		stopWrites()
		for index := range 10 * keyCount {
			key := fmt.Appendf(nil, "{large}/%d", index%keyCount)
			s.requireAnswer(s.clients[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, valueBytes)})
			hasFailure := slices.ContainsFunc(s.nodes, func(m *machine) bool { return m.process.node.GetStats().SnapshotFailures > 0 })
			s.require(!hasFailure, "a disk has no space for a snapshot after %d writes to %d keys", index+1, keyCount)
		}
		for _, m := range s.nodes {
			s.require(!m.process.node.GetStats().IsOverQuota, "%s is over its quota of %d bytes", m.name, testDiskQuotaBytes)
			m.disk.SetCapacity(0)
		}
	})
}

func TestRenewalsBesideACopyNearTheQuotaFillNoDisk(t *testing.T) {
	const keyCount, valueBytes = 285, 1000
	runWithTwoSeeds(t, func(s *simulation) {
		stopWrites := s.startSmallDisks(1)
		stopWrites()
		for index := range keyCount {
			key := fmt.Appendf(nil, "{large}/%d", index)
			s.requireAnswer(s.clients[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, valueBytes)})
		}
		f := s.newFlood(1)
		f.startRenewals(valueBytes, 768<<10)
		s.runFor(3 * time.Second)
		f.isStopped = true
		for _, m := range s.nodes {
			stats := m.process.node.GetStats()
			s.require(stats.SnapshotFailures == 0 && !stats.IsOverQuota, "%s failed %d snapshots; IsOverQuota is %t", m.name, stats.SnapshotFailures, stats.IsOverQuota)
		}
		s.requireService(s.clients[0])
	})
}

func TestChildrenCountTheirAncestorsSnapshotOnce(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		t := &s.config.nodeTuning
		t.SegmentBytes, t.MinLogBytes, t.AppendBytes, t.ChunkBytes = 32<<10, 256<<10, 16<<10, 16<<10
		s.config.workerCount = 0
		m, _, _ := s.startThreeNodes()
		s.writeBulkRecords(s.addClient(), 2*bulkRecordCount)
		s.runFor(5 * time.Second)
		s.splitUntil(4)
		for range 2 {
			s.runFor(time.Second)
			stats := m.process.node.GetStats()
			s.require(int(stats.DiskBytes) <= m.disk.UsedBytes(), "%s counts %d bytes, but its files have %d", m.name, stats.DiskBytes, m.disk.UsedBytes())
			m.kill(time.Millisecond)
		}
	})
}

func TestFullDiskHasRoomForUncommittedEntries(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		stopWrites := s.startSmallDisks(1)
		owner, first, second := s.getTargetMembers()
		first.stallDisk(time.Second)
		second.stallDisk(time.Second)
		s.waitUntil(maxOutage, "a log near its limit", func() bool { return owner.process.node.GetStats().DiskBytes >= 220<<10 })
		owner.hasDiskFault = true
		owner.disk.SetCapacity(owner.disk.UsedBytes())
		s.runFor(200 * time.Millisecond)
		stopWrites()
		if s.runFor(2 * maxOutage); owner.process == nil || owner.process.node.GetStats().IsDiskStalled {
			t.Errorf("%s takes no writes %v after its disk was full", owner.name, 2*maxOutage)
		}
		owner.disk.SetCapacity(0)
	})
}

func TestFullDiskEndsNoProcessWithoutAReserve(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		stopWrites := s.startSmallDisks(1)
		_, m, _ := s.getTargetMembers()
		process := m.process
		m.hasDiskFault = true
		m.disk.SetCapacity(m.disk.UsedBytes())
		s.runFor(time.Second)
		if stopWrites(); m.process != process {
			t.Errorf("%s has exited, expected it to wait for space", m.name)
		}
		m.disk.SetCapacity(0)
	})
}

func TestFullDiskEndsNoProcessThatCatchesUp(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		stopWrites := s.startSmallDisks(1)
		_, m, _ := s.getTargetMembers()
		s.waitUntil(maxOutage, "a reserve", func() bool { return m.process.node.GetStats().DiskBytes >= 180<<10 })
		process := m.process
		m.stallDisk(50 * time.Millisecond)
		m.hasDiskFault = true
		m.disk.SetCapacity(m.disk.UsedBytes())
		s.runFor(time.Second)
		if stopWrites(); m.process != process {
			t.Errorf("%s has exited, expected it to wait for space", m.name)
		}
		m.disk.SetCapacity(0)
	})
}

func TestExhaustedVolumeQuotaEndsNoProcess(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		stopWrites := s.startSmallDisks(1)
		_, m, _ := s.getTargetMembers()
		s.waitUntil(maxOutage, "a reserve", func() bool { return m.process.node.GetStats().DiskBytes >= 180<<10 })
		process := m.process
		m.hasDiskFault = true
		m.disk.SetNoSpaceError(syscall.EDQUOT)
		m.disk.SetCapacity(m.disk.UsedBytes())
		s.runFor(time.Second)
		stopWrites()
		s.require(m.process == process, "%s has exited, expected it to wait for space", m.name)
		m.disk.SetCapacity(0)
		s.waitUntilHealthy()
	})
}

func TestReceivedSnapshotTakesTheSpaceOfTheReserve(t *testing.T) {
	const keyCount, valueBytes = 220, 1000
	// The larger quota has room for two snapshots beside the reserve, but the file system has not.
	for _, quotaBytes := range []int64{testDiskQuotaBytes, 100 * testDiskQuotaBytes} {
		t.Run(fmt.Sprint(quotaBytes), func(t *testing.T) {
			runWithTwoSeeds(t, func(s *simulation) {
				s.config.diskQuotaBytes = quotaBytes
				s.startSmallDisks(1)()
				overwriteKeys := func(count int) {
					for index := range count {
						key := fmt.Appendf(nil, "{large}/%d", index%keyCount)
						s.requireAnswer(s.clients[0], &api.Request{Operation: api.Operation_OPERATION_PUT, Key: key, Value: make([]byte, valueBytes)})
					}
				}
				overwriteKeys(1000)
				_, m, _ := s.getTargetMembers()
				m.hasDiskFault = true
				m.disk.SetCapacity(1)
				overwriteKeys(3000)
				s.isolate(&m.endpoint, maxOutage)
				m.disk.SetCapacity(0)
				s.runFor(maxOutage - time.Second)
				// This holds the compacted log, the copy and the reserve, but no second copy.
				m.disk.SetCapacity(m.disk.UsedBytes() + keyCount*valueBytes/4)
				s.waitUntil(3*maxOutage, "a received snapshot", func() bool { return m.process.node.GetStats().SnapshotsInstalled > 0 })
				s.waitUntilHealthy()
				m.disk.SetCapacity(0)
			})
		})
	}
}
