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

func TestTransactionResultsAreBoundedForTheWholeNode(t *testing.T) {
	const partitionCount, quotaBytes = 4, 32 << 20
	for _, test := range []struct {
		hasIdempotencyKey bool
		clusterVersion    ids.ClusterVersion
	}{{false, ids.ClusterVersion2}, {false, ids.ClusterVersion3}, {true, ids.ClusterVersion3}} {
		e := &environment{nodeIdentity: &nodeIdentity{config: Config{MemoryQuotaBytes: quotaBytes}}}
		set := &partitionSet{environment: e}
		var evaluators []*kv.Evaluator
		for range partitionCount {
			store := kv.New(routing.Range{Last: math.MaxUint64})
			set.partitionList, evaluators = append(set.partitionList, &partition{store: store}), append(evaluators, store.NewEvaluator(0))
		}
		var usage storageUsage
		var detailBytes int
		for index := range 30 * partitionCount {
			store, evaluator := set.partitionList[index%partitionCount].store, evaluators[index%partitionCount]
			apply := func(entry []byte) {
				if entry == nil {
					return
				}
				if err := store.Apply(store.AppliedIndex()+1, entry, 0); err != nil {
					t.Fatal(err)
				}
			}
			request := &api.Request{
				Operation: api.Operation_OPERATION_TRANSACTION, Sequence: uint64(index), SeenVersion: uint64(store.CommitVersion()),
				Transaction: &api.Transaction{Operations: []*api.TransactionOperation{
					{Operation: api.Operation_OPERATION_PUT, Key: []byte("key"), Value: make([]byte, api.MaxValueBytes)},
					{Operation: api.Operation_OPERATION_GET, Key: []byte("key")},
				}},
			}
			if test.hasIdempotencyKey {
				request.IdempotencyKey = fmt.Append(nil, index)
			}
			evaluator.SetClusterVersion(test.clusterVersion)
			evaluator.SetResultLimits(set.getResultLimits(usage))
			apply(evaluator.Evaluate(request, new(api.Response), kv.CallRef{}, 0, true).Entry)
			apply(evaluator.NextMaintenanceEntry(0, maintenanceBytes))
			usage, detailBytes = storageUsage{}, 0
			for _, p := range set.partitionList {
				usage.keyedOutcomeBytes += p.store.KeyedOutcomeBytes()
				for _, classBytes := range p.store.GetDetailSizes() {
					detailBytes += classBytes
				}
			}
		}
		if detailBytes > maxOutcomeDetailBytes*9/8 || usage.keyedOutcomeBytes > exemptKeyedOutcomeBytes+quotaBytes*3/4 {
			t.Errorf("results take %d bytes for request IDs and %d for idempotency keys, expected about %d and %d at most",
				detailBytes, usage.keyedOutcomeBytes, maxOutcomeDetailBytes, exemptKeyedOutcomeBytes+quotaBytes/2)
		}
	}
}
