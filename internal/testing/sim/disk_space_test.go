//go:build !race

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const testDiskQuotaBytes = 600 << 10

// startSmallDisks starts three nodes whose quota is 60% of their disks, and overwrites a few keys of each partition.
func (s *simulation) startSmallDisks(partitionCount int) (stopWrites func()) {
	c := &s.config
	c.partitionCount, c.workerCount, c.diskQuotaBytes, c.diskLatency = partitionCount, 0, testDiskQuotaBytes, 2*time.Millisecond
	t := &c.nodeTuning
	t.SegmentBytes, t.MinLogBytes, t.AppendBytes, t.ChunkBytes, t.LogMemoryBytes = 32<<10, 256<<10, 16<<10, 16<<10, 1<<20
	s.startCluster()
	for _, m := range s.nodes {
		m.disk.SetCapacity(testDiskQuotaBytes * 10 / 6)
	}
	f, keys, value := s.newFlood(1), s.listKeyPerPartition(), make([]byte, 1000)
	floods := map[*machine]*flood{}
	var sendNext func()
	sendNext = func() {
		key := keys[s.random.IntN(len(keys))]
		info := s.locateKey(key)
		owner := s.getOwner(info)
		if floods[owner] == nil {
			floods[owner] = &flood{simulation: s, latest: f.latest}
			floods[owner].connections = []*connection{{
				simulation: s, client: f.connections[0].client, machine: owner, onResponse: floods[owner].handleResponse,
				onFailure: func(bool, error) { delete(floods, owner) },
			}}
		}
		floods[owner].partition = info
		floods[owner].send(&api.Request{Operation: api.Operation_OPERATION_PUT, Key: []byte("{" + key + "}/flood"), Value: value})
		if !f.isStopped {
			s.schedule(time.Millisecond/2, sendNext)
		}
	}
	sendNext()
	return func() { f.isStopped = true }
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
