package eventloop

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestClaimLeavesOthersCores(t *testing.T) {
	allowed := AppendThreadCores(nil)
	for _, freeCore := range []int{allowed[0], allowed[len(allowed)-1]} {
		claim := coreClaim{table: &CoreTable{}}
		for _, core := range allowed {
			claim.table.cores[core].isClaimed.Store(core != freeCore)
		}
		claim.setActive(true)
		for !claim.hasCore {
			claim.maintain()
		}
		if actual := AppendThreadCores(nil); claim.core != freeCore || !slices.Equal(actual, allowed) {
			t.Errorf("claimed core %d with affinity %v, expected %d with %v", claim.core, actual, freeCore, allowed)
		}
		claim.setActive(false)
		if claim.table.cores[freeCore].isClaimed.Load() {
			t.Errorf("core %d is still claimed", freeCore)
		}
	}
}

func TestClaimDoesNotMoveToContendedCore(t *testing.T) {
	claim := coreClaim{table: &CoreTable{}}
	for _, core := range AppendThreadCores(nil) {
		claim.table.cores[core].contendedUntil.Store(math.MaxInt64)
	}
	claim.setActive(true)
	defer claim.setActive(false)
	claim.moveToFreeCore()
	if claim.hasCore {
		t.Errorf("moved to the contended core %d", claim.core)
	}
}

func TestClaimPullsOnlyStarvedThread(t *testing.T) {
	allowed, table := AppendThreadCores(nil), &CoreTable{}
	starvedCore, ownCore := allowed[0], allowed[len(allowed)-1]
	own, starved, proceed := coreClaim{table: table}, coreClaim{table: table}, make(chan struct{})
	own.setActive(true)
	defer own.setActive(false)
	affinities := make(chan []int)
	go func() {
		starved.setActive(true)
		defer starved.setActive(false)
		<-proceed
		<-proceed
		affinities <- AppendThreadCores(nil)
	}()
	proceed <- struct{}{}
	const roundAt = time.Hour
	starved.recordRound(roundAt, starvedCore)
	own.recordRound(0, ownCore) // The calling thread is overdue too, but running.

	own.pullStarvedThread(roundAt+starvationTimeout-1, ownCore)
	if starved.roundAt.Load() != int64(roundAt) || own.roundAt.Load() != 0 {
		t.Fatal("pulled a thread that is running, or within starvationTimeout")
	}
	own.pullStarvedThread(roundAt+starvationTimeout, ownCore)
	if starved.roundAt.Load() != int64(roundAt) {
		t.Fatal("pulled a thread that has had CPU time since its last observation")
	}
	// The thread can still be on its way to block.
	for now := roundAt + 2*starvationTimeout; table.cores[starvedCore].contendedUntil.Load() == 0; now += starvationTimeout {
		own.pullStarvedThread(now, ownCore)
	}
	close(proceed)
	if actual, core := <-affinities, int(starved.expectedCore.Load()); core != ownCore || !slices.Equal(actual, allowed) {
		t.Errorf("pulled to core %d with affinity %v, expected %d with %v", core, actual, ownCore, allowed)
	}
}
