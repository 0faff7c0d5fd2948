package node

import (
	"fmt"
	"math"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv"
	"github.com/epochkv/epochkv/internal/routing"
)

// resultOwner owns partitions that store transaction results, with a node's limits and a clock that does not advance.
type resultOwner struct {
	t          *testing.T
	set        *partitionSet
	evaluators []*kv.Evaluator
}

func newResultOwner(t *testing.T, partitionCount int, quotaBytes int64) *resultOwner {
	e := &environment{nodeIdentity: &nodeIdentity{config: Config{MemoryQuotaBytes: quotaBytes}}}
	o := &resultOwner{t: t, set: &partitionSet{environment: e}}
	for index := range partitionCount {
		store := kv.New(routing.Range{Last: math.MaxUint64})
		o.set.partitionList, o.evaluators = append(o.set.partitionList, &partition{store: store}), append(o.evaluators, store.NewEvaluator(0))
		o.evaluators[index].SetClusterVersion(ids.MaxClusterVersion)
	}
	return o
}

func (o *resultOwner) measureResults() (usage storageUsage, detailBytes int) {
	for _, p := range o.set.partitionList {
		usage.keyedOutcomes = usage.keyedOutcomes.Add(p.store.GetKeyedOutcomeSizes())
		for _, classBytes := range p.store.GetDetailSizes() {
			detailBytes += classBytes
		}
	}
	return usage, detailBytes
}

// commitLargeRead commits a transaction with api.MaxValueBytes of results, and any eviction that is then due.
// sequence selects the partition.
func (o *resultOwner) commitLargeRead(sequence int, idempotencyKey []byte) *api.Request {
	store, evaluator := o.set.partitionList[sequence%len(o.evaluators)].store, o.evaluators[sequence%len(o.evaluators)]
	apply := func(entry []byte) {
		if entry == nil {
			return
		}
		if err := store.Apply(store.AppliedIndex()+1, entry, 0); err != nil {
			o.t.Fatal(err)
		}
	}
	request := &api.Request{
		Operation: api.Operation_OPERATION_TRANSACTION, Sequence: uint64(sequence), SeenVersion: uint64(store.CommitVersion()),
		IdempotencyKey: idempotencyKey,
		Transaction: &api.Transaction{Operations: []*api.TransactionOperation{
			{Operation: api.Operation_OPERATION_PUT, Key: []byte("key"), Value: make([]byte, api.MaxValueBytes)},
			{Operation: api.Operation_OPERATION_GET, Key: []byte("key")},
		}},
	}
	usage, _ := o.measureResults()
	evaluator.SetResultLimits(o.set.getResultLimits(usage))
	apply(evaluator.Evaluate(request, new(api.Response), kv.CallRef{}, 0, true).Entry)
	apply(evaluator.NextMaintenanceEntry(0, maintenanceBytes))
	return request
}

func TestTransactionResultsAreBoundedForTheWholeNode(t *testing.T) {
	const partitionCount, quotaBytes = 4, 32 << 20
	for _, hasIdempotencyKey := range []bool{false, true} {
		owner := newResultOwner(t, partitionCount, quotaBytes)
		for sequence := range 30 * partitionCount {
			var idempotencyKey []byte
			if hasIdempotencyKey {
				idempotencyKey = fmt.Append(nil, sequence)
			}
			owner.commitLargeRead(sequence, idempotencyKey)
		}
		usage, detailBytes := owner.measureResults()
		keyedBytes := usage.keyedOutcomes.SmallBytes + usage.keyedOutcomes.ResultBytes
		if detailBytes > resultBudgetBytes*9/8 || keyedBytes > resultBudgetBytes+quotaBytes*3/4 {
			t.Errorf("results take %d bytes for request IDs and %d for idempotency keys, expected about %d and %d at most",
				detailBytes, keyedBytes, resultBudgetBytes, resultBudgetBytes+quotaBytes/2)
		}
	}
}

func TestRetryOfALargeTransactionIsUnknownOnlyAboveTheNodeLimit(t *testing.T) {
	// Each partition stores 20 MiB of results, which is within its own limit. The node's limit depends on its unused quota.
	const partitionCount, transactionCount = 4, 80
	for quotaBytes, expected := range map[int64]api.Status{1 << 30: api.Status_STATUS_OK, 32 << 20: api.Status_STATUS_OUTCOME_EXPIRED} {
		owner := newResultOwner(t, partitionCount, quotaBytes)
		retry := owner.commitLargeRead(0, nil)
		for sequence := 1; sequence < transactionCount; sequence++ {
			owner.commitLargeRead(sequence, nil)
		}
		retry.IsRetry = true
		var response api.Response
		if owner.evaluators[0].Evaluate(retry, &response, kv.CallRef{}, 0, true).Entry != nil {
			t.Fatalf("quotaBytes %d: the retry has an entry, expected it to apply nothing", quotaBytes)
		}
		if response.Status != expected {
			t.Errorf("quotaBytes %d: an immediate retry has status %v, expected %v", quotaBytes, response.Status, expected)
		}
	}
}

// A client starts a write again after any other failure, and would apply it twice.
func TestOversizedResponseLeavesAWriteInDoubt(t *testing.T) {
	for isWrite, expected := range map[bool]api.Status{false: api.Status_STATUS_TOO_LARGE, true: api.Status_STATUS_IN_DOUBT} {
		pending := pendingResponse{size: api.MaxClientFrameBytes + 1, isWrite: isWrite}
		if response := new(ownerState).replaceOversizedResponse(&pending); response.Status != expected || pending.size != response.SizeVT() {
			t.Errorf("isWrite %t: response {%v} with size %d, expected status %v", isWrite, response, pending.size, expected)
		}
	}
}
