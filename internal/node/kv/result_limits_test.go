package kv

import (
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

// commitReadOf commits a transaction that reads key, with the node's budgetBytes for results, and returns its retry.
func (o *testOwner) commitReadOf(key string, budgetBytes int) *api.Request {
	request := newTransaction(
		&api.TransactionOperation{Operation: opGet, Key: []byte(key)},
		&api.TransactionOperation{Operation: opPut, Key: []byte("{t}state")})
	o.call(request, statusOK)
	o.evaluator.SetResultLimits(ResultLimits{Details: GetDetailLimit([]DetailSizes{o.store.GetDetailSizes()}, budgetBytes)})
	o.advanceClock(0)
	request.IsRetry = true
	return request
}

func TestLargeResultsEvictNoOtherOutcome(t *testing.T) {
	for name, budgetBytes := range map[string]int{"node": 4 << 20, "partition": 2 * maxOutcomeDetailBytes} {
		t.Run(name, func(t *testing.T) {
			owner := newTestOwner(t)
			owner.put("{t}large", strings.Repeat("x", api.MaxValueBytes))
			owner.put("{t}medium", strings.Repeat("x", 10_000))
			put := &api.Request{Operation: opPut, Key: []byte("key")}
			putVersion := owner.call(put, statusOK).Version
			put.IsRetry = true
			medium, large := owner.commitReadOf("{t}medium", budgetBytes), owner.commitReadOf("{t}large", budgetBytes)

			// A snapshot from before the evictions, and the later entries, must give the same state as one from after them.
			cursor, loader := owner.store.NewCursor(), NewLoader(allHashes, true)
			var latest *api.Request
			for range maxOutcomeDetailBytes/api.MaxValueBytes + 1 {
				latest = owner.commitReadOf("{t}large", budgetBytes)
			}
			for !cursor.IsClosed() {
				chunk, _ := cursor.Next(nil, 64<<10, 0)
				requireNoError(t, loader.Add(chunk, 0))
			}
			replica, err := loader.Finish()
			requireNoError(t, err)
			owner.applyThrough(replica, owner.getTailIndex())
			loaded := copyStore(t, owner.store, 0, allHashes, true)
			stateHash := owner.store.StateHash()

			for _, successor := range []*testOwner{owner, takeOver(t, replica, 0), takeOver(t, loaded, 0)} {
				requireEqual(t, "results are within the limit", successor.store.GetDetailSizes().sumFrom(0) <= min(budgetBytes, maxOutcomeDetailBytes), true)
				requireEqual(t, "version of the retried put", successor.call(put, statusOK).Version, putVersion)
				requireEqual(t, "medium result's length", len(successor.call(medium, statusOK).Records[0].Value), 10_000)
				successor.call(latest, statusOK)
				successor.call(large, statusOutcomeExpired)
				requireEqual(t, "state hash after the retries", successor.store.StateHash(), stateHash)
				successor.call(&api.Request{Operation: opResolve, Key: []byte("key"), Sequence: 1 << 60, SeenVersion: putVersion}, statusNeverApplied)
				successor.advanceClock(2 * api.OutcomeRetention)
				requireEqual(t, "hash of no outcomes", successor.store.outcomes.hash, 0)
				requireEqual(t, "sizes of no outcomes", successor.store.GetDetailSizes(), DetailSizes{})
			}
		})
	}
}

func TestDetailLimitSparesTheSmallResultsOfABusyPartition(t *testing.T) {
	busy, large := DetailSizes{600, 0, 0, 0}, DetailSizes{0, 0, 0, 500}
	limit := GetDetailLimit([]DetailSizes{busy, large, large}, 1000)
	requireEqual(t, "limit", limit, DetailLimit{firstClass: 3, maxBytes: 200})
	requireEqual(t, "the busy partition exceeds the limit", limit.isExceededBy(busy), false)
}

// A stored cluster in internal/testing/formatcompat would need over 32 MiB of results for such an entry.
func TestStoredDetailEvictionKeepsItsMeaning(t *testing.T) {
	store := New(allHashes)
	for index, detailBytes := range []int{256, 257, 4096, 4097, 65536, 65537, 4097} {
		requireNoError(t, store.Apply(ids.LogIndex(index+1), nil, 0))
		store.outcomes.add(outcome{tag: outcomeHasDetail, version: store.CommitVersion()}, make([]byte, detailBytes))
	}
	const kind, version, class = 9, 6, 2
	requireNoError(t, store.Apply(store.AppliedIndex()+1, []byte{kind, version, class}, 0))
	requireEqual(t, "sizes", store.GetDetailSizes(), DetailSizes{256, 257 + 4096, 4097, 65537})
	requireEqual(t, "outcome count", store.outcomes.outcomes.length, 7)
}
