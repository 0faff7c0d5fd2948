package kv

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// sendAnonymously commits a copy of write, under a new request ID.
func (o *testOwner) sendAnonymously(write *api.Request) *api.Response {
	write = proto.CloneOf(write)
	write.Sequence, write.SeenVersion = api.AnonymousSequenceBit|(uint64(o.baseIndex)<<32+o.callCount), uint64(o.store.CommitVersion())
	response, _ := o.submit(write)
	o.commit()
	return response
}

func newVersion5Owner(t *testing.T) *testOwner {
	owner := newTestOwner(t)
	owner.evaluator.SetClusterVersion(ids.ClusterVersion5)
	return owner
}

func TestEveryRepetitionOfAnAppliedAnonymousWriteSucceedsOrIsMarked(t *testing.T) {
	for stateName, createState := range pairStates {
		for writeName := range listPairWrites(&api.Response{}, "x") {
			owner := newVersion5Owner(t)
			write := listPairWrites(createState(owner), "value")[writeName]
			first := owner.sendAnonymously(write)
			owner = owner.startEpoch(func(store *Store) *Store { return copyStore(t, store, owner.now, allHashes, false) })
			owner.evaluator.SetClusterVersion(ids.ClusterVersion5)
			repetition := owner.sendAnonymously(write)
			isExpected := first.Status == statusOK && repetition.Status != statusOK
			if first.MayRepeatAppliedWrite || repetition.MayRepeatAppliedWrite != isExpected {
				t.Errorf("state %s, %s: %v and then %v, expected may_repeat_applied_write %t in the second", stateName, writeName, first, repetition, isExpected)
			}
		}
	}
}

func TestFormerHolderGetsADefiniteFailureFromTheNextOne(t *testing.T) {
	for _, permitCount := range []uint32{0, 1} {
		owner, own, rival := newVersion5Owner(t), newPairAcquisition(permitCount), newPairAcquisition(permitCount)
		rival.Holder = []byte("rival")
		owner.call(&api.Request{Operation: opRelease, Key: own.Key, Token: owner.sendAnonymously(own).Token}, statusOK)
		owner.sendAnonymously(rival)
		failure := owner.sendAnonymously(own)
		requireEqual(t, "status", failure.Status, statusLeaseHeld)
		requireEqual(t, "may_repeat_applied_write", failure.MayRepeatAppliedWrite, false)
	}
}

func TestSearchesForRepetitionsTakeLinearTime(t *testing.T) {
	const writeCount = 2000
	owner := newVersion5Owner(t)
	var swaps []*api.Request
	for index := range writeCount {
		key := fmt.Sprint("{t}", index)
		swaps = append(swaps, &api.Request{Operation: opPut, Key: []byte(key), IfVersion: owner.put(key, "").Version})
		owner.sendAnonymously(swaps[index])
	}
	for _, swap := range swaps {
		requireEqual(t, "the repetition is marked", owner.sendAnonymously(swap).MayRepeatAppliedWrite, true)
		swap.Value = []byte("other")
		requireEqual(t, "another write is marked", owner.sendAnonymously(swap).MayRepeatAppliedWrite, false)
	}
	scannedCount := owner.store.outcomes.scannedCount
	owner.sendAnonymously(swaps[0])
	if actual := owner.store.outcomes.scannedCount - scannedCount; actual > writeCount/10 {
		t.Errorf("a further search has scanned %d outcomes, expected at most %d", actual, writeCount/10)
	}
}

func TestAnonymousWriteStoresOneOutcomeBeforeClusterVersion5(t *testing.T) {
	owner := newTestOwner(t)
	owner.evaluator.SetClusterVersion(ids.ClusterVersion4)
	owner.sendAnonymously(newPairAcquisition(0))
	requireEqual(t, "outcome count", owner.store.outcomes.outcomes.length, 1)
}

func TestRepetitionIsMarkedAfterItsOutcomeHasExpired(t *testing.T) {
	issue, owner := xfail.Mark(t), newVersion5Owner(t)
	swap := &api.Request{Operation: opPut, Key: []byte("key"), IfVersion: owner.put("key", "").Version}
	owner.sendAnonymously(swap)
	owner.advanceClock(api.OutcomeRetention)
	requireEqual(t, "may_repeat_applied_write", owner.sendAnonymously(swap).MayRepeatAppliedWrite, true)
	owner.advanceClock(api.OutcomeRetention)
	if !owner.sendAnonymously(swap).MayRepeatAppliedWrite {
		issue.Errorf("the repetition of an applied write reports a false condition")
	}
}

func TestRepeatedConditionalRenewalRestartsTheTTLUntilTheLeaseIsLost(t *testing.T) {
	for _, permitCount := range []uint32{0, 1} {
		owner, acquisition := newVersion5Owner(t), newPairAcquisition(permitCount)
		acquisition.TtlMs = 10_000
		renewal := listPairWrites(owner.call(acquisition, statusOK), "value")["conditional renewal"]
		first := owner.sendAnonymously(renewal)
		owner.advanceClock(8 * time.Second)
		repetition := owner.sendAnonymously(renewal)
		requireEqual(t, "status", repetition.Status, statusOK)
		requireEqual(t, "version", repetition.Version, first.Version)
		requireEqual(t, "TTL", repetition.TtlMs, acquisition.TtlMs)
		owner.advanceClock(8 * time.Second)
		owner.call(newPairAcquisition(permitCount), statusLeaseHeld)

		owner.call(&api.Request{Operation: opRenew, Key: renewal.Key, Token: renewal.Token}, statusOK)
		repetition = owner.sendAnonymously(renewal)
		requireEqual(t, "status after a plain renewal", repetition.Status, statusOK)
		requireEqual(t, "version after a plain renewal", repetition.Version, first.Version)

		owner.call(&api.Request{Operation: opRenew, Key: renewal.Key, Token: renewal.Token, HasValue: true}, statusOK)
		owner.advanceClock(4 * time.Second)
		repetition = owner.sendAnonymously(renewal)
		requireEqual(t, "status after another value", repetition.Status, api.Status_STATUS_CONDITION_FAILED)
		requireEqual(t, "may_repeat_applied_write after another value", repetition.MayRepeatAppliedWrite, true)
		owner.advanceClock(8 * time.Second)
		owner.call(&api.Request{Operation: opRelease, Key: renewal.Key, Token: renewal.Token}, statusOK)
		failure := owner.sendAnonymously(renewal)
		requireEqual(t, "status after the release", failure.Status, statusLeaseLost)
		requireEqual(t, "may_repeat_applied_write", failure.MayRepeatAppliedWrite, false)
	}
}
