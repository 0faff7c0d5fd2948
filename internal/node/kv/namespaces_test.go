package kv

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	testTag = "{test}"

	failureNone      = wire.NamespaceFailure_NAMESPACE_FAILURE_NONE
	failureCompacted = wire.NamespaceFailure_NAMESPACE_FAILURE_COMPACTED
	failureInvalid   = wire.NamespaceFailure_NAMESPACE_FAILURE_INVALID
)

var allNamespaceKeys = &wire.KeyRange{End: []byte{0}}

// namespaceOwner is a testOwner whose store has the namespace with testTag.
type namespaceOwner struct{ *testOwner }

func newNamespaceOwner(t reporter) namespaceOwner {
	o := namespaceOwner{newTestOwner(t)}
	o.write(&wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: 1 << 30}}, failureNone)
	return o
}

func newNamespaceRequest(t reporter, operation api.Operation, call proto.Message) *api.Request {
	value, err := proto.Marshal(call)
	requireNoError(t, err)
	return &api.Request{Operation: operation, Key: []byte(testTag), Value: value}
}

func decodeNamespaceResult(t reporter, response *api.Response) *wire.NamespaceResult {
	result := new(wire.NamespaceResult)
	requireNoError(t, result.UnmarshalVT(response.Value))
	return result
}

// submitCall leaves the call's entry pending.
func (o namespaceOwner) submitCall(operation api.Operation, call proto.Message) *wire.NamespaceResult {
	response, _ := o.submit(newNamespaceRequest(o.t, operation, call))
	requireEqual(o.t, "status", response.Status, statusOK)
	return decodeNamespaceResult(o.t, response)
}

func (o namespaceOwner) write(write *wire.NamespaceWrite, expected wire.NamespaceFailure) *wire.NamespaceResult {
	o.t.Helper()
	result := o.submitCall(api.Operation_OPERATION_NAMESPACE_WRITE, write)
	requireEqual(o.t, "failure", result.Failure, expected)
	o.commit()
	return result
}

func newNamespaceTransaction(operations ...*wire.NamespaceOperation) *wire.NamespaceTransaction {
	return &wire.NamespaceTransaction{Success: operations}
}

func newPutWrite(key, value string, lease int64) *wire.NamespaceWrite {
	put := &wire.NamespacePut{Key: []byte(key), Value: []byte(value), Lease: lease}
	return &wire.NamespaceWrite{Transaction: newNamespaceTransaction(&wire.NamespaceOperation{Put: put})}
}

func (o namespaceOwner) readHead() *wire.NamespaceHead {
	return o.submitCall(api.Operation_OPERATION_NAMESPACE_READ, &wire.NamespaceRead{}).Head
}

func (o namespaceOwner) scan(revision int64) *wire.NamespaceResult {
	scan := &wire.NamespaceScan{Keys: allNamespaceKeys, Revision: revision, Limit: math.MaxInt64}
	return o.submitCall(api.Operation_OPERATION_NAMESPACE_READ, &wire.NamespaceRead{Transaction: newNamespaceTransaction(&wire.NamespaceOperation{Scan: scan})})
}

// finishSweeps sweeps the first pending compaction, and then the later ones, which have a timer of their own.
func (o namespaceOwner) finishSweeps() {
	o.sweepFor(500 * time.Millisecond)
	o.sweepFor(500 * time.Millisecond)
}

func drawNamespaceWrite(random *rand.Rand, revision int64) *wire.NamespaceWrite {
	drawKey := func() []byte { return []byte{'a' + byte(random.IntN(6))} }
	lease, keys := random.Int64N(3), &wire.KeyRange{Key: drawKey(), End: [][]byte{nil, {0}, drawKey()}[random.IntN(3)]}
	scan := &wire.NamespaceOperation{Scan: &wire.NamespaceScan{Keys: allNamespaceKeys, Revision: max(revision-random.Int64N(8), 0), Limit: 10}}
	switch choice := random.IntN(20); {
	case choice < 2:
		return &wire.NamespaceWrite{Grant: &wire.NamespaceLease{Id: lease, TtlSeconds: 1e6}}
	case choice < 3:
		return &wire.NamespaceWrite{RevokedLease: &lease}
	case choice < 4:
		return &wire.NamespaceWrite{CompactRevision: new(revision - random.Int64N(10))}
	case choice < 8:
		deletion := &wire.NamespaceOperation{Deletion: &wire.NamespaceDeletion{Keys: keys, ReturnsPrevious: true}}
		return &wire.NamespaceWrite{Transaction: newNamespaceTransaction(deletion, scan)}
	default:
		write := newPutWrite(string(drawKey()), fmt.Sprint(revision), lease)
		write.Transaction.Success = append(write.Transaction.Success, scan)
		write.Transaction.Comparisons = []*wire.NamespaceComparison{{Keys: keys, Relation: wire.NamespaceComparison_LESS, Number: 4}}
		return write
	}
}

// The comparison with etcd commits each call before the next. This one extends it to the calls that follow pending entries.
func TestPendingEntriesChangeNoResultOfANamespace(t *testing.T) {
	for seed := range uint64(20) {
		random, eager, lazy := rand.New(rand.NewPCG(seed, 0)), newNamespaceOwner(t), newNamespaceOwner(t)
		for revision, step := int64(1), 0; step < 1000; step++ {
			write := drawNamespaceWrite(random, revision)
			expected := eager.submitCall(api.Operation_OPERATION_NAMESPACE_WRITE, write)
			if actual := lazy.submitCall(api.Operation_OPERATION_NAMESPACE_WRITE, write); !proto.Equal(actual, expected) {
				t.Fatalf("seed %d, write {%v}:\nresult   {%v}\nexpected {%v}", seed, write, actual, expected)
			}
			eager.commit()
			if revision = expected.Revision; random.IntN(4) == 0 {
				lazy.now += 300 * time.Millisecond
				lazy.appendMaintenance()
				lazy.applyThrough(lazy.store, min(lazy.store.AppliedIndex()+ids.LogIndex(random.IntN(9)), lazy.getTailIndex()))
			}
		}
		for _, o := range []namespaceOwner{eager, lazy} {
			o.commit()
			o.finishSweeps()
		}
		if actual, expected := lazy.readHead(), eager.readHead(); !proto.Equal(actual, expected) {
			t.Fatalf("seed %d: head {%v}, expected {%v}", seed, actual, expected)
		}
		requireEqual(t, "record count", lazy.store.table.Len(), eager.store.table.Len())
	}
}

func TestSweepsFreeAllRecordsOfANamespace(t *testing.T) {
	o, random := newNamespaceOwner(t), rand.New(rand.NewPCG(1, 0))
	fill := func() {
		for range 3000 {
			o.submitCall(api.Operation_OPERATION_NAMESPACE_WRITE, drawNamespaceWrite(random, 0))
		}
		o.commit()
	}
	fill()
	deletion := &wire.NamespaceWrite{Transaction: newNamespaceTransaction(&wire.NamespaceOperation{Deletion: &wire.NamespaceDeletion{Keys: allNamespaceKeys}})}
	o.write(deletion, failureNone)
	for lease := range int64(3) {
		o.submitCall(api.Operation_OPERATION_NAMESPACE_WRITE, &wire.NamespaceWrite{RevokedLease: &lease})
	}
	o.write(&wire.NamespaceWrite{CompactRevision: &o.write(newPutWrite("last", "", 0), failureNone).Revision}, failureNone)
	o.finishSweeps()
	requireEqual(t, "records of the head, one key and its change", o.store.table.Len(), 3)
	single := newNamespaceOwner(t)
	single.write(newPutWrite("last", "", 0), failureNone)
	requireEqual(t, "used bytes", o.readHead().UsedBytes, single.readHead().UsedBytes)

	fill()
	o.write(&wire.NamespaceWrite{IsDeletion: true}, failureNone)
	o.write(newPutWrite("k", "", 0), wire.NamespaceFailure_NAMESPACE_FAILURE_NO_NAMESPACE)
	o.advanceClock(time.Second)
	if o.store.table.Len() < 1000 {
		t.Fatalf("%d records remain after one step, expected a bounded step", o.store.table.Len())
	}
	o.resign()
	o = namespaceOwner{takeOver(t, copyStore(t, o.store, o.now, allHashes, true), 0)}
	o.finishSweeps()
	requireEqual(t, "records after the next owner's sweep, which leaves the mark of the deletion", o.store.table.Len(), 1)
}

func TestReadAtAnEarlyRevisionSkipsTheChangesOfAHotKey(t *testing.T) {
	o := newNamespaceOwner(t)
	const lastRevision = 40_000
	for revision := 2; revision <= lastRevision; revision++ {
		o.write(newPutWrite("hot", fmt.Sprint(revision), 0), failureNone)
	}
	o.write(newPutWrite("next", "", 0), failureNone)
	for _, revision := range []int64{2, 33, 34, 1026, 1027, 20_000, 32_770, lastRevision} {
		result := o.scan(revision).Transaction.Results[0]
		if len(result.Keys) != 1 || string(result.Keys[0].Value) != fmt.Sprint(revision) || result.Remainder != nil {
			t.Errorf("revision %d: result {%v}, expected its value within one call's budget", revision, result)
		}
	}
}

func TestVersionJumpRaisesAndCompactsTheRevisionsOfANamespace(t *testing.T) {
	o := newNamespaceOwner(t)
	lastRevision := o.write(newPutWrite("k", "v", 0), failureNone).Revision
	const floor = 1 << 50
	o.call(&api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: floor, LeaseDelayMs: new(uint64(0))}, statusOK)
	requireEqual(t, "a read at the old revision", o.scan(lastRevision).Failure, failureCompacted)
	watch := &wire.NamespaceWatch{Keys: allNamespaceKeys, FirstRevision: lastRevision + 1, AcceptsCompacted: true}
	requireEqual(t, "a watch from a lost revision", o.submitCall(api.Operation_OPERATION_NAMESPACE_WATCH, watch).Failure, failureCompacted)
	current := o.scan(0)
	if current.Revision <= floor || len(current.Transaction.Results[0].Keys) != 1 {
		t.Fatalf("result {%v}, expected the key at a revision above %d", current, floor)
	}
	requireEqual(t, "next revision", o.write(newPutWrite("k", "w", 0), failureNone).Revision, current.Revision+1)
	watch.FirstRevision = current.Revision + 1
	requireEqual(t, "previous value", string(o.submitCall(api.Operation_OPERATION_NAMESPACE_WATCH, watch).Events[0].Previous.Value), "v")
}

func TestEachExpiryOfAnEntryTakesItsOwnVersion(t *testing.T) {
	o := newNamespaceOwner(t)
	for lease := int64(1); lease <= 3; lease++ {
		o.write(&wire.NamespaceWrite{Grant: &wire.NamespaceLease{Id: lease, TtlSeconds: 5}}, failureNone)
		o.write(newPutWrite(fmt.Sprint(lease), "", lease), failureNone)
	}
	revision, version := o.readHead().Revision, o.store.CommitVersion()
	o.advanceClock(4 * time.Second)
	o.submitCall(api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE, &wire.NamespaceLease{Id: 3})
	o.advanceClock(2 * time.Second) // The keep-alive is still pending when its lease is due.
	requireEqual(t, "revisions", o.readHead().Revision-revision, 2)
	requireEqual(t, "versions, with the keep-alive's", o.store.CommitVersion()-version, 3)
	requireEqual(t, "remaining key", string(o.scan(0).Transaction.Results[0].Keys[0].Key), "3")
}

func TestNamespaceWatchWaitsForACommit(t *testing.T) {
	o := newNamespaceOwner(t)
	park := func(key string) uint64 {
		request := newNamespaceRequest(t, api.Operation_OPERATION_NAMESPACE_WATCH, &wire.NamespaceWatch{Keys: &wire.KeyRange{Key: []byte(key)}, FirstRevision: 2})
		request.WaitMs = 1000
		return o.park(request)
	}
	o.submitCall(api.Operation_OPERATION_NAMESPACE_WRITE, newPutWrite("k", "v", 0))
	matching, other := park("k"), park("other")
	requireEqual(t, "keys before the commit", len(o.scan(0).Transaction.Results[0].Keys), 0)
	o.commit()
	responses := o.takeReady()
	requireEqual(t, "events", len(decodeNamespaceResult(t, responses[matching]).Events), 1)
	if result := decodeNamespaceResult(t, responses[other]); len(result.Events) != 0 || result.NextRevision != 3 {
		t.Fatalf("result {%v} for another key, expected only progress", result)
	}
}

func TestRetryOfANamespaceWriteGetsTheFirstResultAfterASplit(t *testing.T) {
	o := newNamespaceOwner(t)
	request := newNamespaceRequest(t, api.Operation_OPERATION_NAMESPACE_WRITE, newPutWrite("{other}", "v", 0))
	first := o.call(request, statusOK)
	o.write(newPutWrite("k", "v", 0), failureNone)
	o.resign()
	left, right := o.store.Split(childRanges[0], childRanges[1])
	if !left.Range().Contains(routing.HashKey([]byte(testTag))) {
		left, right = right, left
	}
	requireEqual(t, "records of the other child", right.table.Len(), 0)
	o, request.IsRetry = namespaceOwner{takeOver(t, left, 0)}, true
	if retry := o.call(request, statusOK); !slices.Equal(retry.Value, first.Value) || o.readHead().Revision != 3 {
		t.Fatalf("the retry has result {%v} and leaves head {%v}", decodeNamespaceResult(t, retry), o.readHead())
	}
}

func TestNamespaceRejectsCallsBeyondItsLimits(t *testing.T) {
	o := newNamespaceOwner(t)
	o.write(&wire.NamespaceWrite{Grant: &wire.NamespaceLease{Id: 1, TtlSeconds: 60}}, failureNone)
	for index := range mvcc.MaxBulkKeyCount {
		o.write(newPutWrite(fmt.Sprint(index), "", 1), failureNone)
	}
	o.write(newPutWrite("0", "again", 1), failureNone)
	o.write(newPutWrite("one more", "", 1), failureInvalid)
	revision := o.write(newPutWrite("one more", "", 0), failureNone).Revision
	o.write(newPutWrite(string(make([]byte, mvcc.MaxKeyBytes+1)), "", 0), failureInvalid)
	comparisons := []*wire.NamespaceComparison{{Keys: allNamespaceKeys, Relation: wire.NamespaceComparison_GREATER}}
	o.write(&wire.NamespaceWrite{Transaction: &wire.NamespaceTransaction{Comparisons: comparisons}}, failureInvalid)
	o.write(&wire.NamespaceWrite{Grant: &wire.NamespaceLease{Id: 2, TtlSeconds: mvcc.MaxTTLSeconds + 1}}, wire.NamespaceFailure_NAMESPACE_FAILURE_TTL_TOO_LARGE)
	read := &wire.NamespaceRead{Transaction: newPutWrite("k", "", 0).Transaction}
	requireEqual(t, "a put in a read", o.submitCall(api.Operation_OPERATION_NAMESPACE_READ, read).Failure, failureInvalid)

	o.isAtQuota = true
	o.write(newPutWrite("k", "", 0), wire.NamespaceFailure_NAMESPACE_FAILURE_NO_SPACE)
	requireEqual(t, "a keep-alive at the node's quota", o.submitCall(api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE, &wire.NamespaceLease{Id: 1}).Failure, failureNone)
	requireEqual(t, "revision of the revocation", o.write(&wire.NamespaceWrite{RevokedLease: new(int64(1))}, failureNone).Revision, revision+1)
}

func FuzzNamespaceAcceptsAnyCall(f *testing.F) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 20 {
		f.Add(newNamespaceRequest(f, 0, drawNamespaceWrite(random, 3)).Value)
	}
	f.Add(newNamespaceRequest(f, 0, &wire.NamespaceWatch{Keys: allNamespaceKeys, FirstRevision: 2, FirstSequence: 2}).Value)
	f.Add(newNamespaceRequest(f, 0, &wire.NamespaceWrite{Restore: &wire.NamespaceRestore{
		Settings: &wire.NamespaceSettings{QuotaBytes: 1}, KeyCount: 1, Keys: []*wire.KeyVersion{{Key: []byte("a"), Version: 1, Sequence: 1}},
	}}).Value)
	f.Fuzz(func(t *testing.T, call []byte) {
		o, random := newNamespaceOwner(t), rand.New(rand.NewPCG(2, 0))
		for range 2 {
			for range 20 {
				o.submitCall(api.Operation_OPERATION_NAMESPACE_WRITE, drawNamespaceWrite(random, 5))
			}
			for _, operation := range []api.Operation{
				api.Operation_OPERATION_NAMESPACE_WRITE, api.Operation_OPERATION_NAMESPACE_READ, api.Operation_OPERATION_NAMESPACE_WATCH,
			} {
				o.call(&api.Request{Operation: operation, Key: []byte(testTag), Value: call}, statusOK)
			}
			o.finishSweeps()
		}
	})
}

func TestNamespaceWithAFewLargeValuesIsNotSplittable(t *testing.T) {
	o := newNamespaceOwner(t)
	for index := range 3000 {
		o.write(newPutWrite(fmt.Sprint(index), "", 0), failureNone)
	}
	for range 10 {
		o.write(newPutWrite("large", string(make([]byte, 1<<20)), 0), failureNone)
	}
	dividesData, _ := o.store.AssessSplit()
	requireEqual(t, "a split divides one namespace", dividesData, false)
	for index := range 10_000 {
		o.put(fmt.Sprint(index), string(make([]byte, 1000)))
	}
	dividesData, _ = o.store.AssessSplit()
	requireEqual(t, "a split divides as many bytes of other keys", dividesData, true)
}

func TestNamespaceThatMayHaveHadAPredecessorRepeatsNoRevision(t *testing.T) {
	creation := &wire.NamespaceWrite{Creation: &wire.NamespaceSettings{QuotaBytes: 1 << 20}}
	requireLaterRevisions := func(o namespaceOwner, oldRevision int64) {
		t.Helper()
		if revision := o.write(creation, failureNone).Revision; revision <= oldRevision {
			t.Fatalf("the namespace starts at revision %d, expected above %d", revision, oldRevision)
		}
		watch := &wire.NamespaceWatch{Keys: allNamespaceKeys, FirstRevision: oldRevision + 1}
		requireEqual(t, "a resumed watch", o.submitCall(api.Operation_OPERATION_NAMESPACE_WATCH, watch).Failure, failureCompacted)
		watch.FirstRevision = o.write(newPutWrite("k", "new", 0), failureNone).Revision
		requireEqual(t, "events of a new watch", len(o.submitCall(api.Operation_OPERATION_NAMESPACE_WATCH, watch).Events), 1)
	}
	deleted := newNamespaceOwner(t)
	revision := deleted.write(newPutWrite("k", "old", 0), failureNone).Revision
	deleted.write(&wire.NamespaceWrite{IsDeletion: true}, failureNone)
	deleted.finishSweeps()
	requireLaterRevisions(deleted, revision)

	// A restore or an accepted loss can have lost the whole namespace.
	restored := namespaceOwner{newTestOwner(t)}
	restored.call(&api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: 1000, LeaseDelayMs: new(uint64(0))}, statusOK)
	requireLaterRevisions(restored, 1000)
}
