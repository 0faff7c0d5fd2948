package node

import (
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// logBytesPerLiveByte is the ratio that the log may reach while it is small and the disk has room.
	logBytesPerLiveByte = 4
	// DiskQuotaPercent is the largest part of its file system that Config.DiskQuotaBytes should be.
	DiskQuotaPercent = 60
	// maxLogReduction bounds the factor by which a lack of space shortens the log, and so makes snapshots more frequent.
	maxLogReduction = 4
)

// compactLog keeps the log on disk within getLogLimit. It frees the segments that no copy needs, and otherwise
// requests a snapshot of the copy that pins the oldest one.
func (n *Node) compactLog(now time.Duration, usage storageUsage) {
	segmentEnd, hasFullSegment := n.log.OldestSegmentEnd()
	disk := &n.resources.disk
	isOverLimit := n.log.DiskBytes() > n.getLogLimit(usage) || disk.isFull && n.log.Start() < disk.fullOffset
	switch {
	case !hasFullSegment || n.log.isReleasing:
	case usage.pinnedOffset >= segmentEnd:
		// Within its limit, the log also keeps the records that a lagging follower may need.
		retainedOffset := min(usage.pinnedOffset, n.partitions.getCatchUpOffset())
		if retainedOffset >= segmentEnd || isOverLimit {
			n.writeCheckpoint()
			n.log.releaseWhenDurable(max(retainedOffset, segmentEnd))
		}
	case isOverLimit:
		n.partitions.unpinOffset(now, usage.pinnedOffset)
	}
}

// writeCheckpoint logs the node's identity and the state of every copy, so that no earlier state record is needed.
func (n *Node) writeCheckpoint() {
	state := &wire.NodeState{
		ClusterId: n.clusterID, Name: n.config.Name, Incarnation: uint64(n.incarnation), RootCount: uint32(n.layout), Restore: n.restore,
	}
	copies := n.partitions.prepareCheckpoint()
	n.log.appendRecord(&wire.LogRecord{Node: state, Copies: copies, Registry: n.encodeRegistry()})
}

// getLogLimit returns the size of the log on disk from which snapshots shorten it. See journal/storage-layout.md.
func (n *Node) getLogLimit(usage storageUsage) int64 {
	liveBytes, quotaBytes := usage.liveBytes, n.config.DiskQuotaBytes
	baseBytes, extendedBytes := max(n.tuning.MinLogBytes, liveBytes), min(logBytesPerLiveByte*liveBytes, n.tuning.MaxExtendedLogBytes)
	if quotaBytes <= 0 {
		return max(baseBytes, extendedBytes)
	}
	limitBytes := max(baseBytes, min(extendedBytes, quotaBytes-liveBytes-n.getDiskOverhead(usage)))
	// The log takes writes up to 1.5 times its limit. The largest copy's next snapshot must then still fit into the file system,
	// beside five segments: the current one, a spare one, what remains of the reserve, and two for the writes in flight.
	snapshotBytes := max(usage.snapshotBytes, usage.contentBytes) + usage.largestSnapshotBytes
	freeBytes := quotaBytes/DiskQuotaPercent*100 - snapshotBytes - 5*n.tuning.SegmentBytes
	return min(limitBytes, max(freeBytes/3*2, baseBytes/maxLogReduction))
}
