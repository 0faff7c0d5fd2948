package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// diskStallTimeout is the duration of one write from which the disk is reported as stalled.
const diskStallTimeout = 2 * time.Second

// resourceState is the node's use of memory and disk, as of the last call of checkResources.
type resourceState struct {
	memoryBytes, diskBytes           int64
	memoryQuotaUsage, diskQuotaUsage float64
	isDiskStalled                    bool
	isOverQuota, hasPeerOverQuota    bool
}

// checkResources compares usage with the quotas, and detects a stalled disk.
func (n *Node) checkResources(now time.Duration, usage storageUsage) {
	r, liveBytes := &n.resources, usage.liveBytes
	r.memoryBytes, r.diskBytes = usage.memoryBytes, n.log.DiskBytes()+usage.snapshotBytes
	startedAt, isWriting := n.log.WriteStartedAt()
	isStalled := isWriting && now-startedAt >= diskStallTimeout
	// The disk quota is compared with the snapshots and the log that the data will come to need,
	// which deletes reduce at once.
	neededDiskBytes := liveBytes + max(n.tuning.MinLogBytes, liveBytes)
	r.memoryQuotaUsage = getQuotaUsage(usage.recordMemoryBytes, n.config.MemoryQuotaBytes)
	r.diskQuotaUsage = getQuotaUsage(neededDiskBytes, n.config.DiskQuotaBytes)
	isOverQuota := max(r.memoryQuotaUsage, r.diskQuotaUsage) > 1
	if isStalled != r.isDiskStalled || isOverQuota != r.isOverQuota {
		r.isDiskStalled, r.isOverQuota = isStalled, isOverQuota
		n.requestReport()
		n.logger.Warn("storage condition changed",
			"is_disk_stalled", isStalled, "is_over_quota", isOverQuota, "live_bytes", liveBytes)
	}
	r.hasPeerOverQuota = slices.ContainsFunc(n.peers.detector.shared, (*peer).blocksGrowth)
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
