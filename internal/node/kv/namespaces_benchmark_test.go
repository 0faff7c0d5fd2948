package kv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/wire"
)

// BenchmarkNamespaceUpdate measures an owner's time for one update of a Kubernetes Lease: its evaluation, its
// application, its share of a feed's poll, and its sweep.
func BenchmarkNamespaceUpdate(b *testing.B) {
	const objectCount, batchLength, retainedCount = 10_000, 50, 200_000
	o := newNamespaceOwner(b)
	o.write(&wire.NamespaceWrite{Update: &wire.NamespaceSettings{QuotaBytes: 1 << 40, RetainedRevisionCount: retainedCount}}, failureNone)
	var requests []*api.Request
	for index := range objectCount {
		write := newPutWrite(fmt.Sprintf("/registry/leases/kube-node-lease/node-%08x", uint32(index)*0x9e3779b1), strings.Repeat("v", 480), 0)
		keys := &wire.KeyRange{Key: write.Transaction.Success[0].Put.Key}
		write.Transaction.Comparisons = []*wire.NamespaceComparison{{Keys: keys, Relation: wire.NamespaceComparison_NOT_EQUAL, Number: -1}}
		write.Transaction.Failure = []*wire.NamespaceOperation{{Scan: &wire.NamespaceScan{Keys: keys, Limit: 1}}}
		requests = append(requests, newNamespaceRequest(b, api.Operation_OPERATION_NAMESPACE_WRITE, write))
	}
	var response api.Response
	var entries [batchLength][]byte
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		request := requests[index%objectCount]
		request.Sequence, request.SeenVersion, response = uint64(index+100), uint64(o.store.CommitVersion()), api.Response{}
		entry := &entries[index%batchLength]
		if *entry = append((*entry)[:0], o.evaluator.Evaluate(request, &response, CallRef{}, o.now, true).Entry...); (index+1)%batchLength != 0 {
			continue
		}
		for _, entry := range entries {
			requireNoError(b, o.store.Apply(o.store.index+1, entry, o.now))
		}
		poll := &wire.NamespaceWatch{Keys: allNamespaceKeys, FirstRevision: int64(index + 3 - batchLength)}
		o.evaluator.Evaluate(newNamespaceRequest(b, api.Operation_OPERATION_NAMESPACE_WATCH, poll), new(api.Response), CallRef{}, o.now, true)
		o.now += 2e6
		if entry := o.evaluator.NextMaintenanceEntry(o.now, 16<<10); entry != nil {
			requireNoError(b, o.store.Apply(o.store.index+1, entry, o.now))
		}
	}
}
