package kv

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/wire"
)

// newRestoreWrite returns a part with leaseCount leases of keysPerLease short keys.
func newRestoreWrite(leaseCount, keysPerLease int) *wire.NamespaceWrite {
	part := &wire.NamespaceRestore{Settings: &wire.NamespaceSettings{QuotaBytes: 1 << 30}, KeyCount: uint64(leaseCount * keysPerLease)}
	for id := range int64(leaseCount) {
		part.Leases = append(part.Leases, &wire.NamespaceLease{Id: id + 1, TtlSeconds: mvcc.MinTTLSeconds})
		for range keysPerLease {
			sequence := uint64(len(part.Keys) + 1)
			part.Keys = append(part.Keys, &wire.KeyVersion{Key: fmt.Append(nil, sequence), Version: 1, Lease: id + 1, Sequence: sequence})
		}
	}
	return &wire.NamespaceWrite{Restore: part}
}

func TestOversizedWriteIsRejectedAndKeepsThePendingEntries(t *testing.T) {
	o := newNamespaceOwner(t)
	o.submitCall(api.Operation_OPERATION_NAMESPACE_WRITE, newPutWrite("key", "first", 0))
	request := newNamespaceRequest(t, api.Operation_OPERATION_NAMESPACE_WRITE, newRestoreWrite(12, mvcc.MaxBulkKeyCount))
	request.Key = []byte("{" + strings.Repeat("n", 63) + "}")
	response, decision := o.submit(request)
	requireEqual(t, "status", response.Status, statusTooLarge)
	requireEqual(t, "entry size", len(decision.Entry), 0)

	o.write(newPutWrite("key", "second", 0), failureNone)
	requireEqual(t, "version of the key", o.scan(0).Transaction.Results[0].Keys[0].Version, 2)
	requireEqual(t, "pending record count", o.evaluator.pending.writes.Len(), 0)
	creation := newNamespaceRequest(t, api.Operation_OPERATION_NAMESPACE_WRITE, &wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: 1}})
	creation.Key = request.Key
	requireEqual(t, "failure of a creation", decodeNamespaceResult(t, o.call(creation, statusOK)).Failure, failureNone)
}

func TestRestoreKeepsTheLimitOfALease(t *testing.T) {
	o := namespaceOwner{newTestOwner(t)}
	o.write(newRestoreWrite(1, mvcc.MaxBulkKeyCount+1), failureInvalid)
	for range 2 {
		o.write(newRestoreWrite(1, mvcc.MaxBulkKeyCount), failureNone)
	}
}

func TestWatchOfAVersionThatNoPageHoldsLosesItsHistory(t *testing.T) {
	o := newTestOwner(t)
	o.resign()
	var entry []byte // An owner of release 0.4.0 wrote such entries.
	for index := range 2 * api.MaxClientFrameBytes / api.MaxKeyBytes {
		removal := records.Record{Key: records.Key{Name: fmt.Appendf(nil, "%0*d", api.MaxKeyBytes, index)}, Version: 1, IsRemoved: true}
		entry = appendWriteEffect(entry, effectWrite, api.EventType_EVENT_TYPE_EXPIRE, removal.Encode(nil))
	}
	requireNoError(t, o.store.Apply(1, entry, 0))
	o = takeOver(t, o.store, 0)
	o.put("later", "")
	o.call(&api.Request{Operation: opWatch, IsPrefix: true}, statusHistoryLost)
	for key, after := range map[string]ids.Version{"later": 0, "": 1} {
		page := o.call(&api.Request{Operation: opWatch, Key: []byte(key), IsPrefix: true, AfterVersion: uint64(after)}, statusOK)
		requireEqual(t, "event count", len(page.Events), 1)
	}
}

func TestEndOfASessionMakesItsNoticesWhenTheyAreTaken(t *testing.T) {
	const askerCount = 100_000
	o := newTestOwner(t)
	token := o.call(&api.Request{Operation: opAcquire, Key: []byte("host"), IsSession: true}, statusOK).Token
	for slot := range records.Slot(askerCount) {
		o.evaluator.AnswerSessionCheck(&SessionCheck{SessionKey: []byte("host"), SessionToken: token, Asker: SessionAsker{Slot: slot}}, o.now)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	o.call(&api.Request{Operation: opRelease, Key: []byte("host"), Token: token}, statusOK)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > askerCount {
		t.Errorf("the end of a session with %d askers allocated %d bytes, expected under one for each", askerCount, allocatedBytes)
	}
	var nextSlot records.Slot
	checkNotice := func(notice SessionCheck) {
		requireEqual(t, "the next asker is told of the end", notice.HasEnded && notice.Asker.Slot == nextSlot, true)
		nextSlot++
	}
	requireEqual(t, "first notice count", o.evaluator.TakeSessionChecks(10, checkNotice), 10)
	requireEqual(t, "remaining notice count", o.evaluator.TakeSessionChecks(math.MaxInt, checkNotice), askerCount-10)
}

func TestOnlyATransactionWithoutWritesOmitsLargeResults(t *testing.T) {
	o := newTestOwner(t)
	o.put("key", strings.Repeat("v", 997))
	get, put := &api.TransactionOperation{Operation: opGet, Key: []byte("key")}, &api.TransactionOperation{Operation: opPut, Key: []byte("{key}")}
	for _, test := range []struct {
		second                 *api.TransactionOperation
		maxBytes, omittedBytes uint32
		recordCount            int
	}{{get, 1999, 2000, 0}, {get, 2000, 0, 2}, {put, 1, 0, 2}} {
		request := newTransaction(get, test.second)
		request.MaxValueBytes = test.maxBytes
		response := o.call(request, statusOK)
		requireEqual(t, "omitted_value_bytes", response.OmittedValueBytes, test.omittedBytes)
		requireEqual(t, "record count", len(response.Records), test.recordCount)
	}
}

func TestNestingAndElementsOfACallAreBoundedBeforeItIsDecoded(t *testing.T) {
	o := newNamespaceOwner(t)
	comparison := &wire.NamespaceComparison{Keys: &wire.KeyRange{Key: make([]byte, 8<<10)}}
	nest := func(depth int) *wire.NamespaceTransaction {
		transaction := &wire.NamespaceTransaction{Comparisons: []*wire.NamespaceComparison{comparison}}
		for range depth - 1 {
			transaction = newNamespaceTransaction(&wire.NamespaceOperation{Transaction: transaction})
		}
		return transaction
	}
	for transaction, expected := range map[*wire.NamespaceTransaction]wire.NamespaceFailure{
		nest(256): failureNone,
		nest(257): failureInvalid,
		{Failure: []*wire.NamespaceOperation{{Transaction: nest(256)}}}:        failureInvalid,
		{Comparisons: slices.Repeat([]*wire.NamespaceComparison{{}}, 1<<17+1)}: failureInvalid,
	} {
		o.write(&wire.NamespaceWrite{Transaction: transaction}, expected)
		requireEqual(t, "failure of a read", o.submitCall(api.Operation_OPERATION_NAMESPACE_READ, &wire.NamespaceRead{Transaction: transaction}).Failure, expected)
	}
}
