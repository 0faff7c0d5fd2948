package mvcc

import (
	"bytes"
	"time"

	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/wire"
)

// A compaction or a deletion of a namespace only changes its head. A sweep then removes the records, in steps.
const (
	// sweepDelay lets the watches that are nearly current read the compacted events.
	sweepDelay = 500 * time.Millisecond
	// retentionSlackDivisor makes one automatic compaction cover that part of the retained revisions.
	retentionSlackDivisor = 10
	// sweptChangeBytes is the charge for examining a change, so that a step which removes nothing is short too.
	sweptChangeBytes = 32
	// readCostDivisor converts the bytes whose checksum a step verifies to those of an entry that takes about as long.
	readCostDivisor = 1 << 10
	// removalOverheadBytes is the encoding of a record's removal without its name, at versions below 2^35.
	removalOverheadBytes = 20
)

func (n *namespace) compact(revision int64) *failure {
	switch {
	case revision <= n.head.CompactRevision:
		return failureCompacted
	case revision > n.head.Revision:
		return failureFutureRevision
	}
	n.setCompactRevision(revision)
	return nil
}

func (n *namespace) setCompactRevision(revision int64) {
	n.head.CompactRevision, n.head.SweepSequence = revision, n.head.FloorSequence
	n.scheduleSweep()
}

func (n *namespace) compactRetainedRevisions() {
	count := n.head.Settings.RetainedRevisionCount
	if revision := n.head.Revision - count; count > 0 && revision-max(n.head.CompactRevision, 0) > count/retentionSlackDivisor {
		n.setCompactRevision(revision)
	}
}

func (n *namespace) scheduleSweep() {
	if _, version := n.Get(n.getKey(kindSweepTimer, nil, 0)); version == 0 {
		n.Put(n.getKey(kindSweepTimer, nil, 0), nil, sweepDelay)
	}
}

// Expire handles the end of the TTL of the record with key. If that starts a sweep, it returns the tag for Sweep.
// It takes at most one revision.
func Expire(partition *Partition, key records.Key) (sweptTag []byte) {
	n := openNamespace(partition, getTag(key.Name))
	switch {
	case kind(key.Name[0]) == kindSweepTimer:
		return bytes.Clone(n.tag)
	case n.exists():
		n.revokeLease(int64(key.Number))
		n.finishWrite()
	}
	return nil
}

// Sweep removes records that a compaction or a deletion of the namespace with tag has made obsolete, until the removals
// have maxBytes. It must be called until it reports the end. Each step must be committed before the next.
func Sweep(partition *Partition, tag []byte, maxBytes int) (isFinished bool) {
	n := openNamespace(partition, tag)
	if n.head.IsDeleted {
		return n.sweepDeletedNamespace(maxBytes)
	}
	for sweptBytes := 0; sweptBytes < maxBytes && n.head.SweepSequence != 0; {
		n.removedBytes, n.readBytes = 0, 0
		n.sweepNextChange()
		sweptBytes += max(n.removedBytes, sweptChangeBytes, n.readBytes/readCostDivisor)
	}
	if n.saveHead(); n.head.SweepSequence != 0 {
		return false
	}
	n.Delete(n.getKey(kindSweepTimer, nil, 0))
	return true
}

// sweepNextChange removes the predecessor of a compacted change, and the change itself if it is a deletion.
// The changes of the compact revision stay, because a watch may start there.
func (n *namespace) sweepNextChange() {
	change := n.getChange(n.head.SweepSequence)
	if change == nil || change.ModRevision > n.head.CompactRevision {
		n.head.SweepSequence = 0
		return
	}
	n.head.SweepSequence++
	if previous := n.getPredecessor(change); previous != nil && previous.ModRevision < n.head.CompactRevision {
		n.removeChange(previous)
	}
	if change.ModRevision == n.head.CompactRevision {
		n.head.FloorRevision = max(n.head.FloorRevision, change.ModRevision)
		return
	}
	n.head.FloorRevision, n.head.FloorSequence = max(n.head.FloorRevision, change.ModRevision+1), change.Sequence+1
	if isLive(change) {
		return
	}
	if n.removeChange(change); n.getLastChange(change.Key).Sequence == change.Sequence {
		n.removeSwept(n.getKey(kindTombstone, change.Key, 0))
		n.chargeRecord(len(change.Key), -1)
	}
}

func (n *namespace) removeChange(change *wire.KeyVersion) {
	n.removeSwept(n.getKey(kindChange, nil, change.Sequence))
	n.chargeRecord(len(change.Key)+len(change.Value), -1)
}

func (n *namespace) removeSwept(key records.Key) {
	n.Delete(key)
	n.removedBytes += getRemovalBytes(key)
}

func getRemovalBytes(key records.Key) int { return removalOverheadBytes + len(key.Name) }

// sweepDeletedNamespace removes the timer and the head last, so that a new owner continues the sweep.
func (n *namespace) sweepDeletedNamespace(maxBytes int) (isFinished bool) {
	var keys []records.Key
	for _, recordKind := range []kind{kindChange, kindKey, kindTombstone, kindLease, kindLeaseSize, kindAttachment} {
		for key, value := range n.ascend(n.getKey(recordKind, nil, 0), nil) {
			if maxBytes <= 0 {
				break
			}
			key = n.getKey(recordKind, key.Name, key.Number)
			keys, maxBytes = append(keys, key), maxBytes-max(getRemovalBytes(key), len(value)/readCostDivisor)
		}
	}
	// A pending change is invisible to ascend, so the head must have been committed since the deletion.
	if _, headVersion := n.Get(n.getKey(kindHead, nil, 0)); len(keys) == 0 && headVersion <= n.CommitVersion {
		keys, isFinished = []records.Key{n.getKey(kindSweepTimer, nil, 0), n.getKey(kindHead, nil, 0)}, true
		n.Put(n.getKey(kindDeletionMark, nil, 0), nil, 0)
	}
	for _, key := range keys {
		n.Delete(key)
	}
	return isFinished
}
