package node

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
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

// The reserve has one segment beyond the largest snapshot. These give the parts of it that accepted entries can need.
const (
	// unallocatedSegmentDivisor is for the records that no segment has room for.
	unallocatedSegmentDivisor = 4
	// uncommittedSegmentDivisor is for a node's uncommitted entries, which a snapshot logs again.
	uncommittedSegmentDivisor = 2
	// smallSegmentDivisor is for those that each partition may have in any case.
	smallSegmentDivisor = 32
)

// shortageDuration lets the repetition of a snapshot that did not fit take the space of the reserve.
const shortageDuration = 10 * time.Minute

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
	// Until shortageExpiresAt, a recent ENOSPC shows that the file system has less room than the quota.
	shortageExpiresAt time.Duration
	// reserveReceiptCount is the number of snapshots from peers for which the reserve has shrunk.
	reserveReceiptCount int
	// uncommittedBytes is the sum over the partitions that the node serves.
	uncommittedBytes int64
	reserve          diskReserve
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
	if vfs.IsNoSpace(err) {
		e.hasSpaceError.Store(true)
	}
}

// freeReserveForLog lets a log write that did not fit use the reserve. It blocks, and is safe for concurrent use.
func (n *Node) freeReserveForLog() error {
	n.resources.disk.hasFreedReserve.Store(true)
	n.noteDiskError(vfs.ErrNoSpace)
	return truncateReserve(n.config.FS)
}

// acceptsEntries reports whether byteCount further bytes have space on the disk: in a segment, or in a small part of the
// reserve. An idle log takes any number.
func (s *shard) acceptsEntries(byteCount int) bool {
	maxOffset := s.node.log.allocatedOffset.Load() + uint64(s.tuning.SegmentBytes/unallocatedSegmentDivisor)
	return !s.node.resources.disk.isBlocking() &&
		(s.config.DiskQuotaBytes <= 0 || uint64(s.log.End())+uint64(byteCount) <= maxOffset || s.log.PendingBytes() == 0)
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
		d.isFull, d.fullOffset, d.shortageExpiresAt = true, n.log.End(), now+shortageDuration
		d.hasFreedReserve.Store(false)
		n.log.SetSpaceLow(true)
		d.reserve.release(n.environment)
	}
	if d.uncommittedBytes = usage.uncommittedBytes; d.isFull {
		n.log.host.RequestFlush() // It repeats a write that did not fit.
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
	case 2*logBytes >= n.tuning.MinLogBytes && (save == nil || !save.usesReserve) && d.reserveReceiptCount == 0 &&
		n.partitions.snapshots.removalCount == 0:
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

// getUnusedDiskBytes returns the part of the quota that neither the copies nor the log can come to need.
func (n *Node) getUnusedDiskBytes(usage storageUsage) int64 {
	if n.resources.disk.pressure != pressureNone {
		return 0
	}
	return getUnusedBytes(usage.liveBytes+n.getLogLimit(usage)+n.getDiskOverhead(usage), n.config.DiskQuotaBytes)
}

// shrinkReserve makes room for a snapshot that replaces one of liveBytes if space is tight, and reports whether it has done so.
func (n *Node) shrinkReserve(liveBytes int64) bool {
	d := &n.resources.disk
	if !d.isQuotaTight && n.host.Now() >= d.shortageExpiresAt || liveBytes <= n.tuning.SegmentBytes {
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

// isFreeingOrRenewing reports whether the write request is admitted for as long as any write is.
func isFreeingOrRenewing(request *api.Request) bool {
	switch request.Operation {
	case api.Operation_OPERATION_DELETE, api.Operation_OPERATION_LEASE_RELEASE, api.Operation_OPERATION_LEASE_REVOKE,
		api.Operation_OPERATION_LOCK_CANCEL, api.Operation_OPERATION_RESOLVE:
		return true
	case api.Operation_OPERATION_TRANSACTION:
		return !slices.ContainsFunc(request.Transaction.GetOperations(), func(operation *api.TransactionOperation) bool {
			return operation.Operation == api.Operation_OPERATION_PUT || operation.IsGrant()
		}) && !slices.ContainsFunc(request.Transaction.GetConditions(), func(condition *api.Condition) bool { return condition.Fence != nil })
	case api.Operation_OPERATION_NAMESPACE_WRITE:
		return mvcc.IsFreeing(request.Value)
	default:
		return request.IsRenewal()
	}
}

// lacksLogSpace reports whether a serving owner must reject request, because no disk space is reserved for its entry.
func (p *partition) lacksLogSpace(request *api.Request) bool {
	if !request.IsWrite() {
		return false
	}
	s := p.shard
	d, segmentBytes, uncommittedBytes := &s.node.resources.disk, s.tuning.SegmentBytes, int64(p.copy.GetUncommittedBytes())
	isLarge := uncommittedBytes > segmentBytes/smallSegmentDivisor && s.config.DiskQuotaBytes > 0
	if !s.acceptsEntries(len(request.Value)) || isLarge && p.lacksDiskSpace() {
		return true
	}
	isCrowded := isLarge && max(d.uncommittedBytes, uncommittedBytes) > segmentBytes/uncommittedSegmentDivisor
	return (d.pressure >= pressureRejecting || isCrowded) && !isFreeingOrRenewing(request)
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
