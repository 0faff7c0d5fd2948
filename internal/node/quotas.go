package node

import (
	"math"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// diskStallTimeout is the duration of one write from which the disk is reported as stalled.
	diskStallTimeout = 2 * time.Second
	// maxUsageWithSparePages is below the usage at which deploy/alerts.yml warns.
	maxUsageWithSparePages = 0.75
	// maxUsageWithCatchUps bounds the usage of the memory quota by the records and by what hasCatchUpMemory counts.
	maxUsageWithCatchUps = 1.125
	// exemptExportBytes is the memory that the snapshots of backups may take beyond what the quota leaves.
	exemptExportBytes = 64 << 20
)

// resourceState is the node's use of memory and disk, as of the last call of checkResources.
type resourceState struct {
	memoryBytes, diskBytes           int64
	memoryQuotaUsage, diskQuotaUsage float64
	isDiskStalled                    bool
	isOverQuota, hasPeerOverQuota    bool
	resultLimits                     kv.ResultLimits
	disk                             diskSpace
	probe                            diskProbe
}

// checkResources compares usage with the quotas, and detects a stalled disk.
func (n *Node) checkResources(now time.Duration, usage storageUsage) {
	exemptBytes := getExemptBytes(usage.keyedOutcomes)
	if getQuotaUsage(usage.recordMemoryBytes-exemptBytes, n.config.MemoryQuotaBytes) > maxUsageWithSparePages {
		usage = n.partitions.releaseSparePages()
	}
	r, liveBytes := &n.resources, max(usage.liveBytes-exemptBytes, 0)
	r.resultLimits = n.partitions.getResultLimits(usage)
	r.memoryBytes, r.diskBytes = usage.memoryBytes+n.partitions.receiver.SumLoadedBytes(), n.log.DiskBytes()+usage.snapshotBytes
	startedAt, isWriting := n.log.WriteStartedAt()
	n.checkDiskSpace(now, usage)
	unusedMemoryBytes := getUnusedBytes(max(usage.recordMemoryBytes-exemptBytes, 0), n.config.MemoryQuotaBytes)
	n.partitions.checkExports(now, exemptExportBytes+unusedMemoryBytes, n.getUnusedDiskBytes(usage))
	isStalled := isWriting && now-startedAt >= diskStallTimeout || n.partitions.snapshots.jobs.isStalled(now) ||
		r.disk.isBlocking() && now-r.disk.unblockedAt >= diskStallTimeout
	// The disk quota is compared with the snapshots and the log that the data will come to need,
	// which deletes reduce at once.
	neededDiskBytes := liveBytes + max(n.tuning.MinLogBytes, liveBytes)
	r.memoryQuotaUsage = getQuotaUsage(max(usage.recordMemoryBytes-exemptBytes, 0), n.config.MemoryQuotaBytes)
	r.diskQuotaUsage = getQuotaUsage(neededDiskBytes, n.config.DiskQuotaBytes)
	isOverQuota := max(r.memoryQuotaUsage, r.diskQuotaUsage) > 1
	if isStalled != r.isDiskStalled || isOverQuota != r.isOverQuota {
		r.isDiskStalled, r.isOverQuota = isStalled, isOverQuota
		n.requestReport()
		n.logger.Warn("storage condition changed",
			"is_disk_stalled", isStalled, "is_over_quota", isOverQuota, "live_bytes", liveBytes)
	}
	r.hasPeerOverQuota = slices.ContainsFunc(n.peers.detector.shared, (*peer).blocksGrowth)
	for _, p := range n.partitions.partitionList {
		if p.serving != nil && !p.store.IsSplitting() { // The replicas learn of the reserve from the log.
			p.store.SetMayGrow(n.mayGrow(p.info))
		}
	}
}

// releaseSparePages returns the usage that remains.
func (s *partitionSet) releaseSparePages() storageUsage {
	for _, p := range s.partitionList {
		p.store.ReleaseSparePages()
	}
	return s.measureStorage()
}

// hasCatchUpMemory reports whether the catch-up of a copy may take byteCount more bytes. The store of each transfer counts
// twice: a receiver builds a new one, and a sender saves the records that are overwritten meanwhile.
func (s *partitionSet) hasCatchUpMemory(byteCount int64) bool {
	byteCount += s.receiver.SumStoreBytes() + s.sender.SumStoreBytes()
	return min(s.node.resources.memoryQuotaUsage, 1)+getQuotaUsage(byteCount, s.config.MemoryQuotaBytes) <= maxUsageWithCatchUps
}

// getUnusedBytes is very large without a quota.
func getUnusedBytes(usedBytes, quotaBytes int64) int64 {
	if quotaBytes <= 0 {
		return math.MaxInt64 / 2
	}
	return max(quotaBytes-usedBytes, 0)
}

func getQuotaUsage(usedBytes, quotaBytes int64) float64 {
	if quotaBytes <= 0 {
		return 0
	}
	return float64(usedBytes) / float64(quotaBytes)
}

// blocksGrowth ignores an unreachable peer, which cannot tell that deletes have made room.
func (p *peer) blocksGrowth() bool { return p.isOverQuota && p.isReachable }

// mayGrow reports whether every reachable member of the routed epoch of info is within its quotas.
func (n *Node) mayGrow(info *wire.PartitionInfo) bool {
	if n.resources.isOverQuota {
		return false
	}
	isOverQuota := func(member uint32) bool {
		peer := n.peers.find(ids.Node(member))
		return peer != nil && peer.blocksGrowth()
	}
	return !n.resources.hasPeerOverQuota ||
		!slices.ContainsFunc(n.partitionMap.getRoutedEpoch(info).GetMembers(), isOverQuota)
}
