package kv

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// sweepFor advances the clock by duration, and commits the steps of the sweeps that are then due.
func (o namespaceOwner) sweepFor(duration time.Duration) {
	for o.now += duration; o.appendMaintenance() > 0; {
		o.commit()
	}
}

// putAndCompact writes the key k three times, compacts the last revision, and returns the first.
func (o namespaceOwner) putAndCompact() (firstRevision int64) {
	for range 3 {
		o.write(newPutWrite("k", "v", 0), failureNone)
	}
	revision := o.readHead().Revision
	o.write(&wire.NamespaceWrite{CompactRevision: &revision}, failureNone)
	return revision - 2
}

// isReadable reports whether a current watch gets the event of revision, and requires its previous state if so.
func (o namespaceOwner) isReadable(revision int64) bool {
	o.t.Helper()
	watch := &wire.NamespaceWatch{Keys: allNamespaceKeys, FirstRevision: revision, AcceptsCompacted: true}
	result := o.submitCall(api.Operation_OPERATION_NAMESPACE_WATCH, watch)
	if result.Failure == failureNone {
		requireEqual(o.t, "revision of the previous state", result.Events[0].Previous.GetModRevision(), revision-1)
	}
	return result.Failure == failureNone
}

func TestEachCompactionHasTheWholeSweepDelay(t *testing.T) {
	o := newNamespaceOwner(t)
	o.putAndCompact()
	o.sweepFor(490 * time.Millisecond)
	revision := o.putAndCompact()
	o.sweepFor(20 * time.Millisecond)
	requireEqual(t, "floor after the first timer", o.readHead().FloorRevision, revision)
	o.sweepFor(510 * time.Millisecond)
	requireEqual(t, "floor after the second timer", o.readHead().FloorRevision, revision+2)
	requireEqual(t, "sweep sequence", o.readHead().SweepSequence, 0)
}

func TestSweepWaitsForTheReadsOfCurrentWatchesWithinBounds(t *testing.T) {
	for name, test := range map[string]struct {
		isNearQuota                  bool
		readCount, expectedReadCount int
	}{
		"until the reads end": {readCount: 3, expectedReadCount: 3},
		"for 5 s":             {readCount: 20, expectedReadCount: 11},
		"not near the quota":  {isNearQuota: true, readCount: 3, expectedReadCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			o := newNamespaceOwner(t)
			revision := o.putAndCompact() + 1
			if test.isNearQuota {
				o.write(&wire.NamespaceWrite{Update: &wire.NamespaceSettings{QuotaBytes: o.readHead().UsedBytes + 1}}, failureNone)
			}
			readCount := 0
			for ; readCount < test.readCount && o.isReadable(revision); readCount++ {
				o.sweepFor(510 * time.Millisecond)
			}
			requireEqual(t, "successful reads", readCount, test.expectedReadCount)
			o.sweepFor(510 * time.Millisecond)
			requireEqual(t, "sweep sequence", o.readHead().SweepSequence, 0)
			requireEqual(t, "readable after the sweep", o.isReadable(revision), false)
		})
	}
}
