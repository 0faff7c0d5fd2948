package node

import (
	"errors"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/storage/vfs"
)

// logPressure tells how far compaction has fallen behind the log. docs/storage.md states the thresholds.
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
	isFull  bool
	reserve diskReserve
}

// load resumes the handling of a full file system, so that no entry takes the reserve's space before the first tick. It blocks.
func (d *diskSpace) load(e *environment) error {
	isEmpty, err := d.reserve.load(e.config.FS)
	if isEmpty && e.config.DiskQuotaBytes > 0 {
		d.isFull, d.pressure = true, pressureBlocking
	}
	return err
}

// noteDiskError records an ENOSPC for checkDiskSpace. It is safe for concurrent use.
func (e *environment) noteDiskError(err error) {
	if errors.Is(err, vfs.ErrNoSpace) {
		e.hasSpaceError.Store(true)
	}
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
		d.isFull = true
		d.reserve.release(n.environment)
	}
	logBytes, limitBytes := n.log.DiskBytes(), n.getLogLimit(usage.liveBytes)
	if d.isFull || logBytes+n.log.SpareBytes()+usage.snapshotBytes > quotaBytes {
		n.log.RemoveSpare(n.host)
	}
	_, hasFullSegment := n.log.OldestSegmentEnd()
	if d.isFull && !hasFullSegment || !d.isFull && 2*logBytes >= n.tuning.MinLogBytes {
		isWhole := d.reserve.extend(n.environment, min(usage.largestLiveBytes, n.tuning.MinLogBytes)+n.tuning.SegmentBytes)
		d.isFull = d.isFull && !isWhole
	}
	switch {
	case d.isFull:
		d.pressure = pressureBlocking
	case hasFullSegment:
		d.pressure = getLogPressure(logBytes, limitBytes, quotaBytes-usage.snapshotBytes)
	default:
		// Only a further write can end the current segment, and so make it releasable.
		d.pressure = pressureNone
	}
	if d.pressure < pressureBlocking {
		d.unblockedAt = now
	}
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

func (d *diskSpace) isBlocking() bool { return d.pressure == pressureBlocking }

func (d *diskSpace) shouldReject(request *api.Request) bool {
	if d.pressure < pressureRejecting || !request.IsWrite() {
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

// lacksDiskSpace reports whether a serving owner commits nothing, because it or every reachable replica takes no entries.
func (p *partition) lacksDiskSpace() bool {
	var hasBlockingReplica, hasAcceptingReplica bool
	for _, member := range p.copy.GetMembers() {
		if replica := p.shard.peers.find(ids.Node(member)); replica != nil && replica.isReachable {
			hasBlockingReplica = hasBlockingReplica || replica.lacksDiskSpace
			hasAcceptingReplica = hasAcceptingReplica || !replica.lacksDiskSpace
		}
	}
	return p.shard.node.resources.disk.isBlocking() || hasBlockingReplica && !hasAcceptingReplica
}
