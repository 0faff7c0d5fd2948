package mvcc

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/wire"
)

// A compaction or a deletion of a namespace only changes its head. A sweep then removes the records, in steps.
const (
	// sweepDelay lets the watches that are nearly current read the compacted events. Each compaction gets all of it.
	sweepDelay = 500 * time.Millisecond
	// A sweep waits another sweepDelay before a revision that such a watch has read meanwhile, up to maxDeferralCount
	// times, and only while the part of the quota that deferralHeadroomDivisor gives is free.
	maxDeferralCount        = 10
	deferralHeadroomDivisor = 4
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
		n.startSweepTimer(sweepTimer{lastRevision: n.head.CompactRevision})
	}
}

// sweepTimer is the value of the record of kindSweepTimer.
type sweepTimer struct {
	// lastRevision is the last revision that the sweep may examine when the timer expires.
	lastRevision int64
	// deferralCount is the number of restarts of the timer with that revision.
	deferralCount int64
}

func (n *namespace) startSweepTimer(timer sweepTimer) {
	n.Put(n.getKey(kindSweepTimer, nil, 0), binary.AppendVarint(binary.AppendVarint(nil, timer.lastRevision), timer.deferralCount), sweepDelay)
}

func (n *namespace) getSweepTimer() (timer sweepTimer) {
	encoded, _ := n.Get(n.getKey(kindSweepTimer, nil, 0))
	if len(encoded) == 0 { // After a version jump, or from an owner of release 0.4.0.
		return sweepTimer{lastRevision: n.head.CompactRevision}
	}
	var length int
	timer.lastRevision, length = binary.Varint(encoded)
	timer.deferralCount, _ = binary.Varint(encoded[length:])
	return timer
}

// recordWatchedRevision notes that a nearly current watch reads the events from revision on.
func (n *namespace) recordWatchedRevision(revision int64) {
	if n.head.SweepSequence == 0 || revision > n.head.CompactRevision {
		return
	}
	if n.watchedRevisions == nil {
		n.watchedRevisions = map[string]int64{}
	}
	if lowest, exists := n.watchedRevisions[string(n.tag)]; !exists || revision < lowest {
		n.watchedRevisions[string(n.tag)] = revision
	}
}

// planSweep returns the last revision that the sweep may examine now, and the timer for the changes after it.
func (n *namespace) planSweep() (lastRevision int64, next sweepTimer) {
	timer := n.getSweepTimer()
	watchedRevision, isWatched := n.watchedRevisions[string(n.tag)]
	if isWatched && watchedRevision <= timer.lastRevision && timer.deferralCount < maxDeferralCount &&
		n.hasSpace(int(n.head.Settings.QuotaBytes/deferralHeadroomDivisor)) {
		return watchedRevision - 1, sweepTimer{timer.lastRevision, timer.deferralCount + 1}
	}
	return timer.lastRevision, sweepTimer{lastRevision: n.head.CompactRevision}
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
// have maxBytes. It must be called until it reports the end, or that its timer runs again.
// Each step must be committed before the next.
func Sweep(partition *Partition, tag []byte, maxBytes int) (isFinished bool) {
	n := openNamespace(partition, tag)
	if n.head.IsDeleted {
		delete(n.watchedRevisions, string(tag))
		return n.sweepDeletedNamespace(maxBytes)
	}
	lastRevision, nextTimer := n.planSweep()
	isDeferred := false
	for sweptBytes := 0; sweptBytes < maxBytes && n.head.SweepSequence != 0 && !isDeferred; {
		n.removedBytes, n.readBytes = 0, 0
		switch change := n.getChange(n.head.SweepSequence); {
		case change == nil || change.ModRevision > n.head.CompactRevision:
			n.head.SweepSequence = 0
		case change.ModRevision > lastRevision:
			isDeferred = true
		default:
			n.sweepChange(change)
		}
		sweptBytes += max(n.removedBytes, sweptChangeBytes, n.readBytes/readCostDivisor)
	}
	switch n.saveHead(); {
	case isDeferred:
		n.startSweepTimer(nextTimer)
	case n.head.SweepSequence == 0:
		n.Delete(n.getKey(kindSweepTimer, nil, 0))
	default:
		return false
	}
	delete(n.watchedRevisions, string(tag))
	return true
}

// sweepChange removes the predecessor of the next compacted change, and the change itself if it is a deletion.
// The changes of the compact revision stay, because a watch may start there.
func (n *namespace) sweepChange(change *wire.KeyVersion) {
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
