package kv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// newSampleOwner returns an owner whose log has every kind of effect, and whose state has every kind of item.
func newSampleOwner(t reporter) *testOwner {
	owner := newTestOwner(t)
	owner.put("evicted", "value")
	owner.advanceClock(time.Minute)
	token := owner.acquire(opEnqueue, "lock").Token
	owner.acquire(opEnqueue, "lock")
	owner.call(&api.Request{Operation: opRenew, Key: []byte("lock"), Token: token}, statusOK)
	owner.call(&api.Request{Operation: opDelete, Key: []byte("evicted"), IdempotencyKey: []byte("once")}, statusOK)
	owner.call(&api.Request{Operation: opDelete, Key: []byte("lock"), IsRetry: true}, statusLeaseHeld)
	owner.call(&api.Request{Operation: opRaise, AfterVersion: 300, LeaseDelayMs: new(uint64)}, statusOK)
	return owner
}

// addMutations adds original, its prefixes and some copies with a changed byte to a fuzz corpus.
func addMutations(original []byte, add func([]byte)) {
	random := rand.New(rand.NewPCG(1, 1))
	add(original)
	for index := range original {
		add(original[:index])
		changed := bytes.Clone(original)
		changed[index] ^= byte(1 + random.IntN(255))
		add(changed)
	}
}

func FuzzApplyRejectsOrAppliesWholeEntry(f *testing.F) {
	owner := newSampleOwner(f)
	for index, entry := range owner.log {
		addMutations(entry, func(mutated []byte) { f.Add(uint8(index), mutated) })
	}
	f.Fuzz(func(t *testing.T, appliedCount uint8, entry []byte) {
		store := New(allHashes)
		for index, earlier := range owner.log[:min(int(appliedCount), len(owner.log))] {
			requireNoError(t, store.Apply(ids.LogIndex(index+1), earlier, 0))
		}
		before := store.StateHash()
		if err := store.Apply(store.AppliedIndex()+1, entry, 0); err != nil {
			requireEqual(t, "state hash after an error", store.StateHash(), before)
		}
		requireEqual(t, "state hash of a snapshot", copyStore(t, store, 0, allHashes, true).StateHash(), store.StateHash())
	})
}

func FuzzLoaderRejectsDamagedContent(f *testing.F) {
	source := newSampleOwner(f).store
	chunk, _ := source.NewCursor().Next(nil, 1<<20, 0)
	addMutations(chunk, func(mutated []byte) { f.Add(mutated) })
	f.Fuzz(func(t *testing.T, chunk []byte) {
		loader := NewLoader(allHashes, true)
		addErr := loader.Add(chunk, 0)
		store, err := loader.Finish()
		if err != nil {
			return
		}
		requireNoError(t, addErr)
		if store.LiveBytes() > 0 {
			requireEqual(t, "content hash", store.getContentHash(), source.getContentHash())
		}
	})
}

func TestApplyRejectsAGap(t *testing.T) {
	if err := New(allHashes).Apply(2, nil, 0); err == nil {
		t.Error("Apply(2) on an empty store succeeded, expected an error")
	}
}

func TestLoaderRejectsAnotherRangeAndANewerFormat(t *testing.T) {
	sibling, _ := New(childRanges[1]).NewCursor().Next(nil, 1000, 0)
	for expected, chunk := range map[string][]byte{"does not include": sibling, "format 3": {byte(itemHeader), snapshotFormat + 1}} {
		if err := NewLoader(childRanges[0], false).Add(chunk, 0); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Add(%x): error %v, expected one with %q", chunk, err, expected)
		}
	}
}

func TestSplitAbortsCursors(t *testing.T) {
	store := New(allHashes)
	first, second := store.NewCursor(), store.NewCursor()
	store.Split(childRanges[0], childRanges[1])
	requireEqual(t, "cursors are closed", first.IsClosed() && second.IsClosed(), true)
}

func TestStateHashReflectsValuesAndOutcomes(t *testing.T) {
	hashes := map[uint64]bool{}
	for _, request := range []*api.Request{{Sequence: 1}, {Sequence: 2}, {Sequence: 1, Value: []byte("x")}} {
		owner := newTestOwner(t)
		request.Operation, request.Key = opPut, []byte("key")
		owner.call(request, statusOK)
		hashes[owner.store.StateHash()] = true
	}
	requireEqual(t, "distinct hash count", len(hashes), 3)
}

func TestOneTagOrHotKeyIsNotSplittable(t *testing.T) {
	owner := newTestOwner(t)
	for index := range 1000 {
		owner.put(fmt.Sprint("{tag}", index), "")
	}
	requireEqual(t, "split of one tag", fmt.Sprint(owner.store.AssessSplit()), "false false")
	for index := range 3000 {
		owner.put(fmt.Sprint(index), "")
	}
	requireEqual(t, "split under uniform load", fmt.Sprint(owner.store.AssessSplit()), "true true")
	for range 3000 {
		owner.get("7", statusOK)
	}
	requireEqual(t, "split with a hot key", fmt.Sprint(owner.store.AssessSplit()), "true false")
}

func TestSteadyGetsAndRenewalsDoNotAllocate(t *testing.T) {
	fleet := newFleet(t, 1, 500)
	runSecond := func() {
		for range 5000 {
			fleet.now += time.Second/5000 - fleetRenewalPeriod
			fleet.renewRandom()
			fleet.getRandom()
		}
	}
	for fleet.now < 2*api.OutcomeRetention { // fills the history and the outcomes, whose blocks are then recycled
		runSecond()
	}
	if count := testing.AllocsPerRun(20, runSecond); count > 0 {
		t.Errorf("%v allocations for 5,000 gets and renewals, expected 0", count)
	}
}

func TestReplayKeepsHistoryWithinItsLimit(t *testing.T) {
	const limitBytes = 64 << 10
	owner := newTestOwner(t)
	owner.store.SetHistoryLimit(limitBytes)
	owner.store.SetReplaying(true)
	for range 1000 {
		owner.put("key", strings.Repeat("x", 1000))
	}
	if historyBytes := owner.store.history.changes.totalBytes; historyBytes > limitBytes {
		t.Errorf("the history has %d bytes, expected at most %d", historyBytes, limitBytes)
	}
}

func TestOneEvictionTakesABoundedNumberOfOutcomes(t *testing.T) {
	var table outcomeTable
	for index := range 3 * maxEvictionCount {
		table.add(outcome{version: ids.Version(index + 1)}, nil)
		table.markAge(ids.Version(index+1), 0)
	}
	for _, expected := range []ids.Version{maxEvictionCount, 2 * maxEvictionCount, 3 * maxEvictionCount, 0} {
		point := table.chooseEviction(time.Hour)
		requireEqual(t, "eviction point", point, expected)
		table.evict(point)
	}
}
