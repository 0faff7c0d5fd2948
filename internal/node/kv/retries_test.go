package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

func TestDelayedFirstAttemptFindsTheOutcomeOfARetryOrResolve(t *testing.T) {
	for operation, expected := range map[api.Operation]api.Status{opPut: statusOK, opResolve: statusNeverApplied} {
		owner := newTestOwner(t)
		earlier := owner.call(&api.Request{Operation: operation, Key: []byte("key"), Sequence: 7, IsRetry: operation == opPut}, expected)
		owner.put("key", "other client")
		delayed := owner.call(&api.Request{Operation: opPut, Key: []byte("key"), Sequence: 7}, expected)
		requireEqual(t, "version", delayed.Version, earlier.Version)
		requireEqual(t, "value", string(owner.get("key", statusOK).Value), "other client")
	}
}

func TestRetryAfterSplitReturnsTheFirstOutcome(t *testing.T) {
	owner := newTestOwner(t)
	requests := make([]*api.Request, 20)
	for index := range requests {
		requests[index] = &api.Request{Operation: opPut, Key: fmt.Append(nil, index), IfAbsent: true}
		owner.call(requests[index], statusOK)
	}
	owner.resign()
	left, right := owner.store.Split(childRanges[0], childRanges[1])
	children := map[bool]*testOwner{true: takeOver(t, left, 0), false: takeOver(t, right, 0)}
	for index, request := range requests {
		request.IsRetry = true
		child := children[childRanges[0].Contains(routing.HashKey(request.Key))]
		requireEqual(t, "version", child.call(request, statusOK).Version, uint64(index+1))
	}
}

func TestOutcomesAreEvictedAfterRetentionAndIdlePartitionsRejectNothing(t *testing.T) {
	owner := newTestOwner(t)
	request := &api.Request{Operation: opPut, Key: []byte("key"), IfAbsent: true}
	written := owner.call(request, statusOK)
	request.IsRetry = true
	owner.advanceClock(api.OutcomeRetention + api.MaxSeenVersionAge)
	owner.call(request, statusOK)
	owner.advanceClock(outcomeMarkPeriod)
	owner.call(request, statusOutcomeExpired)
	owner.now += time.Hour
	requireEqual(t, "maintenance entry count", owner.appendMaintenance(), 0)
	owner.call(&api.Request{Operation: opPut, Key: []byte("key"), Sequence: 99, SeenVersion: written.CommitVersion}, statusOK)
}

func TestSeenVersionFromAnotherPartitionAppliesNothing(t *testing.T) {
	newTestOwner(t).call(&api.Request{Operation: opPut, Key: []byte("key"), Sequence: 1, SeenVersion: 50}, statusOutcomeExpired)
}

func TestOutcomeMemoryIsBoundedWithoutTheClock(t *testing.T) {
	var table outcomeTable
	for index := range maxOutcomeCount + 1 {
		table.add(outcome{version: ids.Version(index + 1)}, nil)
	}
	table.evict(table.chooseEviction(0))
	if count := table.outcomes.length; count > maxOutcomeCount || count < maxOutcomeCount/2 {
		t.Errorf("%d outcomes remain, expected slightly fewer than %d", count, maxOutcomeCount)
	}

	owner := newTestOwner(t)
	owner.put("key", string(make([]byte, api.MaxValueBytes)))
	for range 2 * maxOutcomeDetailBytes / api.MaxValueBytes {
		owner.call(newTransaction(
			&api.TransactionOperation{Operation: opGet, Key: []byte("key")},
			&api.TransactionOperation{Operation: opPut, Key: []byte("{key}other")}), statusOK)
		owner.advanceClock(0)
	}
	if detailBytes := owner.store.GetDetailSizes().sumFrom(0); detailBytes > maxOutcomeDetailBytes {
		t.Errorf("outcomes hold %d bytes of results, expected at most %d", detailBytes, maxOutcomeDetailBytes)
	}
}

func TestIdempotencyKeyReplaysForItsRetention(t *testing.T) {
	owner := newTestOwner(t)
	newRequest := func(operation api.Operation, idempotencyKey, value string) *api.Request {
		return &api.Request{Operation: operation, Key: []byte("{t}key"), Value: []byte(value), IdempotencyKey: []byte(idempotencyKey)}
	}
	owner.call(newRequest(opDelete, "failure", ""), statusNotFound)
	owner.call(newRequest(opResolve, "abandoned", ""), statusNeverApplied)
	first := owner.call(newRequest(opPut, "success", "a"), statusOK)

	owner = takeOver(t, copyStore(t, owner.store, 0, allHashes, true), 0)
	owner.advanceClock(api.IdempotencyRetention - 1)
	owner.call(newRequest(opDelete, "failure", ""), statusNotFound)
	owner.call(newRequest(opPut, "abandoned", "a"), statusNeverApplied)
	owner.call(newRequest(opPut, "success", "b"), statusInvalid)
	requireEqual(t, "replayed version", owner.call(newRequest(opPut, "success", "a"), statusOK).Version, first.Version)
	requireEqual(t, "resolved version", owner.call(newRequest(opResolve, "success", ""), statusOK).Version, first.Version)
	requireEqual(t, "listed count", len(owner.call(&api.Request{Operation: opList}, statusOK).Records), 1)

	owner.advanceClock(1)
	owner.advanceClock(api.IdempotencyGracePeriod - 1)
	owner.call(newRequest(opDelete, "failure", ""), statusNotFound)
	owner.advanceClock(1)
	owner.call(newRequest(opDelete, "failure", ""), statusOK)
}

func TestRaiseVersionAppliesOnceAndInvalidatesOlderCursors(t *testing.T) {
	owner := newTestOwner(t)
	seen := owner.put("key", "").Version
	watch := owner.park(&api.Request{Operation: opWatch, IsPrefix: true, AfterVersion: seen, WaitMs: 1000})
	owner.submit(&api.Request{Operation: opRaise, AfterVersion: 1000, LeaseDelayMs: new(uint64)})
	written, _ := owner.submit(&api.Request{Operation: opPut, Key: []byte("key")})
	requireEqual(t, "version after the raise", written.Version, 1002)
	_, decision := owner.submit(&api.Request{Operation: opGet, Key: []byte("key")})
	requireEqual(t, "wait index", decision.WaitIndex, 3)

	owner.call(&api.Request{Operation: opRaise, AfterVersion: 1000, LeaseDelayMs: new(uint64)}, statusOK)
	requireEqual(t, "commit version", owner.store.CommitVersion(), 1002)
	requireEqual(t, "parked watch's status", owner.takeReady()[watch].Status, statusHistoryLost)
	owner.call(&api.Request{Operation: opPut, Key: []byte("key"), Sequence: 99, SeenVersion: seen}, statusOutcomeExpired)

	replica := copyStore(t, owner.store, 0, childRanges[0], false)
	requireNoError(t, replica.Apply(4, EncodeVersionJump(0, 500), 0))
	requireEqual(t, "commit version after a jump", replica.CommitVersion(), 1503)
}

func TestWriteWithTheOldestSeenVersionResolvesForTheWholeRetention(t *testing.T) {
	owner := newTestOwner(t)
	resolution := &api.Request{Operation: opResolve, Key: []byte("key"), Sequence: 99, SeenVersion: owner.put("other", "").Version}
	owner.put("other", "")
	owner.advanceClock(api.MaxSeenVersionAge)
	owner.advanceClock(api.OutcomeRetention)
	owner.call(resolution, statusNeverApplied)
}
