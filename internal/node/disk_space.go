package node

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/storage/wal"
)

// logPressure tells how far compaction has fallen behind the log. docs/internals/storage.md states the thresholds.
type logPressure uint8

const (
	pressureNone logPressure = iota
	// pressureUnpaced saves snapshots at full speed.
	pressureUnpaced
	// pressureRejecting also rejects the writes that do not keep or free a resource.
	pressureRejecting
	// pressureBlocking rejects all writes, and drops the entries and snapshots of other nodes.
	pressureBlocking
)

// diskSpace keeps the files of a node with a disk quota within its file system.
type diskSpace struct {
	pressure logPressure
	// unblockedAt is the last time at which pressure was below pressureBlocking.
	unblockedAt time.Duration
	// isFull is set from an ENOSPC until the log is compacted and the reserve is whole again.
	isFull bool
	// hasFreedReserve is set from freeReserveForLog until isFull is.
	hasFreedReserve atomic.Bool
	// fullOffset is the log's end at the last ENOSPC. Compaction ends there, since each snapshot logs its uncommitted entries again.
	fullOffset wal.Offset
	// isQuotaTight is set if the quota has no room for getDiskOverhead beside the data and the log. Snapshots then omit
	// the history, and a large one takes the space of the reserve.
	isQuotaTight bool
	reserve      diskReserve
}

// load resumes the handling of a full file system, so that no entry takes the reserve's space before the first tick. It blocks.
func (d *diskSpace) load(e *environment, log *wal.Log) error {
	isEmpty, err := d.reserve.load(e.config.FS)
	if isEmpty && e.config.DiskQuotaBytes > 0 {
		d.isFull, d.fullOffset, d.pressure = true, log.End(), pressureBlocking
		log.SetSpaceLow(true)
	}
	return err
}

// noteDiskError records an ENOSPC for checkDiskSpace. It is safe for concurrent use.
func (e *environment) noteDiskError(err error) {
	if errors.Is(err, vfs.ErrNoSpace) {
		e.hasSpaceError.Store(true)
	}
}

// freeReserveForLog lets a log write that did not fit use the reserve, unless the unwritten records would take the space
// of the snapshots. Only a restart discards those. It blocks, and is safe for concurrent use.
func (n *Node) freeReserveForLog() error {
	const unwrittenSegmentDivisor = 4
	n.resources.disk.hasFreedReserve.Store(true)
	n.noteDiskError(vfs.ErrNoSpace)
	durableOffset := n.log.markedOffset.Load()
	if int64(n.log.endOffset.Load()-durableOffset) > n.tuning.SegmentBytes/unwrittenSegmentDivisor {
		return vfs.ErrNoSpace
	}
	return truncateReserve(n.config.FS)
}

// checkDiskSpace sets the pressure, and maintains the spare segments and the reserve.
func (n *Node) checkDiskSpace(now time.Duration, usage storageUsage) {
	d, quotaBytes := &n.resources.disk, n.config.DiskQuotaBytes
	hasSpaceError := n.hasSpaceError.Swap(false)
	if quotaBytes <= 0 {
		return
	}
	if hasSpaceError {
		if !d.isFull {
			n.logger.Warn("the file system is full; the node takes no writes until it has compacted its log and has room")
		}
		d.isFull, d.fullOffset = true, n.log.End()
		d.hasFreedReserve.Store(false)
		n.log.SetSpaceLow(true)
		d.reserve.release(n.environment)
	}
	logBytes, limitBytes := n.log.DiskBytes(), n.getLogLimit(usage)
	d.isQuotaTight = usage.liveBytes+limitBytes+n.getDiskOverhead(usage) > quotaBytes
	reserveBytes := n.getReserveBytes(usage.largestLiveBytes)
	availableBytes := quotaBytes - usage.snapshotBytes - reserveBytes - usage.largestLiveBytes
	if d.isFull || logBytes+n.log.SpareBytes() > max(availableBytes, limitBytes) {
		n.log.RemoveSpare(n.host)
	}
	_, hasFullSegment := n.log.OldestSegmentEnd()
	switch save := n.partitions.snapshots.save; {
	case d.isFull:
		if !hasFullSegment || n.log.Start() >= d.fullOffset {
			d.isFull = !d.reserve.extend(n.environment, reserveBytes)
			n.log.SetSpaceLow(d.isFull)
		}
	case 2*logBytes >= n.tuning.MinLogBytes && (save == nil || !save.usesReserve) && n.partitions.snapshots.removalCount == 0:
		d.reserve.extend(n.environment, reserveBytes)
	}
	switch {
	case d.isFull:
		d.pressure = pressureBlocking
	case hasFullSegment:
		d.pressure = getLogPressure(logBytes, limitBytes, availableBytes)
	default:
		// Only a further write can end the current segment, and so make it releasable.
		d.pressure = pressureNone
	}
	if d.pressure < pressureBlocking {
		d.unblockedAt = now
	}
}

func (n *Node) getReserveBytes(largestLiveBytes int64) int64 {
	return min(largestLiveBytes, n.tuning.MinLogBytes) + n.tuning.SegmentBytes
}

// getDiskOverhead returns the space for the reserve, for a snapshot beside its predecessor, and for the history in both.
func (n *Node) getDiskOverhead(usage storageUsage) int64 {
	historyBytes := int64(n.tuning.HistoryBytes + n.tuning.HistoryBytes/4)
	return n.getReserveBytes(usage.largestLiveBytes) + usage.largestLiveBytes + 2*historyBytes
}

// shrinkReserve makes room for a snapshot of liveBytes if the quota is tight, and reports whether it has done so.
func (n *Node) shrinkReserve(liveBytes int64) bool {
	d := &n.resources.disk
	if !d.isQuotaTight || liveBytes <= n.tuning.SegmentBytes {
		return false
	}
	d.reserve.shrink(n.environment, max(d.reserve.byteCount-liveBytes, n.tuning.SegmentBytes))
	return true
}

// getLogPressure takes the log's size, the size from which it is compacted, and the part of the quota that it may use.
func getLogPressure(logBytes, limitBytes, availableBytes int64) logPressure {
	maxBytes := max(availableBytes, limitBytes+limitBytes/4)
	switch {
	case logBytes > maxBytes+limitBytes/4:
		return pressureBlocking
	case logBytes > maxBytes:
		return pressureRejecting
	case logBytes > limitBytes+min(limitBytes, maxBytes-limitBytes)/2:
		return pressureUnpaced
	default:
		return pressureNone
	}
}

func (d *diskSpace) isBlocking() bool {
	return d.pressure == pressureBlocking || d.hasFreedReserve.Load()
}

func (d *diskSpace) shouldReject(request *api.Request) bool {
	if d.pressure < pressureRejecting && !d.isBlocking() || !request.IsWrite() {
		return false
	}
	switch request.Operation {
	case api.Operation_OPERATION_DELETE, api.Operation_OPERATION_LEASE_RELEASE, api.Operation_OPERATION_LEASE_REVOKE,
		api.Operation_OPERATION_LOCK_CANCEL, api.Operation_OPERATION_RESOLVE:
		return d.isBlocking()
	default:
		return d.isBlocking() || !request.IsRenewal()
	}
}

// lacksLogSpace reports whether a serving owner must reject request. It also bounds the entries that cannot commit,
// since a snapshot logs them again, which must fit into the reserve.
func (p *partition) lacksLogSpace(request *api.Request) bool {
	const uncommittedSegmentDivisor = 8
	return p.shard.node.resources.disk.shouldReject(request) ||
		int64(p.copy.GetUncommittedBytes()) > p.shard.tuning.SegmentBytes/uncommittedSegmentDivisor && request.IsWrite() && p.lacksDiskSpace()
}

// lacksDiskSpace reports whether a serving owner commits nothing, because it or a replica that its quorum needs takes no entries.
func (p *partition) lacksDiskSpace() bool {
	peers := p.shard.peers
	isBlocking := func(member uint32) bool {
		replica := peers.find(ids.Node(member))
		return replica != nil && replica.isReachable && replica.lacksDiskSpace
	}
	isAvailable := func(member ids.Node) bool { return peers.IsReachable(member) && !isBlocking(uint32(member)) }
	return p.shard.node.resources.disk.isBlocking() ||
		slices.ContainsFunc(p.copy.GetMembers(), isBlocking) && !p.copy.HasQuorumAmong(isAvailable)
}
