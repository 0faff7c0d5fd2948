package node

import (
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/node/transfer"
	"github.com/epochkv/epochkv/internal/routing"
)

// maxSpareBytes is the unused memory that the logs and response queues of all partitions may keep for their next peak.
const maxSpareBytes = 64 << 20

// partitionSet holds the partitions of all shards, with the held requests, streams, snapshots and transfers that
// they share. Its methods are for Node's calls.
type partitionSet struct {
	*environment
	node         *Node
	log          *nodeLog
	peers        *outboxSet
	partitionMap *partitionMap
	router       *router

	// table holds the ranges for which the node has a copy or a promise. partitionList has a stable order.
	table         *routing.Table[*partition]
	partitionList []*partition
	// unavailablePartitions are those whose active epoch the node owns but could not serve at the last tick.
	unavailablePartitions []uint64

	held           heldSet
	snapshots      snapshotSet
	sender         *transfer.Sender
	receiver       *transfer.Receiver
	archiveScan    archiveScan
	scrubber       scrubber
	splits         splitQueue
	historyLimiter kv.HistoryLimiter
	// detailSizes is a buffer for getResultLimits.
	detailSizes []kv.DetailSizes

	// Shards change feed through their evaluators, and maintenanceCount directly.
	feed kv.Feed
	// maintenanceCount is the number of partitions that have an unapplied entry of expiries or evictions.
	maintenanceCount atomic.Int64
}

func newPartitionSet(n *Node) *partitionSet {
	s := &partitionSet{
		environment: n.environment, node: n, log: n.log, peers: n.peers.outboxes, partitionMap: &n.partitionMap, router: &n.router,
		snapshots: snapshotSet{saveFailedAt: -housekeepingInterval}, feed: kv.Feed{Charge: n.chargeStream},
	}
	s.sender = transfer.NewSender(transferNode{s}, s.tuning.ChunkBytes, s.tuning.LearnerBytesPerSecond)
	s.receiver = transfer.NewReceiver(transferNode{s})
	return s
}

// markRecovering withdraws each copy that the marker does not prove from its quorums, until an owner has caught it up.
func (s *partitionSet) markRecovering(isMarkerValid bool, doubt uint64) {
	for _, p := range s.partitionList {
		if isMarkerValid && p.copy.HasSeenDoubt(doubt) {
			continue
		}
		p.copy.MarkRecovering()
		if s.log.hasLostRecords {
			p.copy.MarkPartial()
		}
	}
}

func (s *partitionSet) countPartitions() int { return len(s.partitionList) }

func (s *partitionSet) hasCopy(id routing.Partition) bool {
	p, _ := s.table.Get(id)
	return p != nil && p.copy.GetState().HasCopy
}

// tickPartitions advances the timers of every partition, and keeps their logs within Tuning.LogMemoryBytes.
func (s *partitionSet) tickPartitions(now time.Duration) {
	s.unavailablePartitions = s.unavailablePartitions[:0]
	s.feed.Tick(now, s.router.sendStreamUpdate)
	logBytes, spareBytes := 0, 0
	for _, p := range s.partitionList {
		p.tick(now)
		s.historyLimiter.AddStore(p.store, p.clock.read(now))
		logBytes += p.copy.Log().Bytes()
		spareBytes += p.getSpareBytes()
	}
	s.historyLimiter.Trim(s.tuning.RecentHistoryBytes)
	if spareBytes > maxSpareBytes {
		for _, p := range s.partitionList {
			p.compactBuffers()
		}
	}
	if logBytes > s.tuning.LogMemoryBytes {
		hasMemory := s.hasCatchUpMemory(int64(logBytes - s.tuning.LogMemoryBytes))
		for _, p := range s.partitionList {
			p.trimLog(s.tuning.LogMemoryBytes/len(s.partitionList), hasMemory)
		}
	}
}

func (s *partitionSet) runHousekeeping(elapsed time.Duration) {
	for _, p := range s.partitionList {
		p.runHousekeeping(elapsed)
	}
}

// beginHandover records the entries that the other members should hold before the node exits.
func (s *partitionSet) beginHandover() {
	for _, p := range s.partitionList {
		p.commitIndexAtShutdown = p.copy.CommitIndex()
	}
}

// isHandoverComplete reports whether no partition and no held request would gain from a later exit.
func (s *partitionSet) isHandoverComplete() bool {
	for _, p := range s.partitionList {
		if p.isDesignatedOwner() && p.hasSuccessor() || p.hasLaggingMember() {
			return false
		}
	}
	return len(s.held.requests) == 0
}

func (s *partitionSet) closePartitions() {
	for _, p := range s.partitionList {
		p.abortSnapshots()
		p.store.Close()
	}
	s.partitionList = nil
}
