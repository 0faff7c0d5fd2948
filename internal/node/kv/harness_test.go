package kv

import (
	"bytes"
	"math"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
)

const (
	opGet         = api.Operation_OPERATION_GET
	opPut         = api.Operation_OPERATION_PUT
	opDelete      = api.Operation_OPERATION_DELETE
	opAcquire     = api.Operation_OPERATION_LEASE_ACQUIRE
	opRenew       = api.Operation_OPERATION_LEASE_RENEW
	opRelease     = api.Operation_OPERATION_LEASE_RELEASE
	opRevoke      = api.Operation_OPERATION_LEASE_REVOKE
	opEnqueue     = api.Operation_OPERATION_LOCK_ENQUEUE
	opRefresh     = api.Operation_OPERATION_LOCK_REFRESH
	opWait        = api.Operation_OPERATION_LOCK_WAIT
	opCancel      = api.Operation_OPERATION_LOCK_CANCEL
	opTransaction = api.Operation_OPERATION_TRANSACTION
	opList        = api.Operation_OPERATION_LIST
	opWatch       = api.Operation_OPERATION_WATCH
	opResolve     = api.Operation_OPERATION_RESOLVE
	opRaise       = api.Operation_OPERATION_RAISE_VERSION
	opResetFence  = api.Operation_OPERATION_FENCE_RESET
	opHistory     = api.Operation_OPERATION_LEASE_HISTORY

	statusOK              = api.Status_STATUS_OK
	statusNotFound        = api.Status_STATUS_NOT_FOUND
	statusConditionFailed = api.Status_STATUS_CONDITION_FAILED
	statusLeaseHeld       = api.Status_STATUS_LEASE_HELD
	statusLeaseLost       = api.Status_STATUS_LEASE_LOST
	statusNeverApplied    = api.Status_STATUS_NEVER_APPLIED
	statusOutcomeExpired  = api.Status_STATUS_OUTCOME_EXPIRED
	statusHistoryLost     = api.Status_STATUS_HISTORY_LOST
	statusInvalid         = api.Status_STATUS_INVALID
	statusTooLarge        = api.Status_STATUS_TOO_LARGE
	statusQuotaExceeded   = api.Status_STATUS_QUOTA_EXCEEDED
)

var (
	allHashes   = routing.Range{Last: math.MaxUint64}
	childRanges = [2]routing.Range{{Last: math.MaxInt64}, {First: math.MaxInt64 + 1, Last: math.MaxUint64}}
)

// reporter is the part of testing.TB that rapid.T has too.
type reporter interface {
	Helper()
	Fatalf(format string, arguments ...any)
}

func requireNoError(t reporter, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func requireEqual[T comparable](t reporter, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s: %v, expected %v", name, actual, expected)
	}
}

func requireResponse(t reporter, request *api.Request, actual, expected *api.Response) {
	t.Helper()
	if !proto.Equal(actual, expected) {
		t.Fatalf("request {%v}:\nresponse {%v}\nexpected {%v}", request, actual, expected)
	}
}

// testOwner drives a Store and its Evaluator as a node does.
type testOwner struct {
	t         reporter
	store     *Store
	evaluator *Evaluator
	// log holds the entries that follow baseIndex, the pending ones included.
	log       [][]byte
	baseIndex ids.LogIndex
	now       time.Duration
	isAtQuota bool
	callCount uint64
}

func newTestOwner(t reporter) *testOwner { return takeOver(t, New(allHashes), 0) }

func takeOver(t reporter, store *Store, now time.Duration) *testOwner {
	evaluator := store.NewEvaluator(now)
	evaluator.SetClusterVersion(ids.MaxClusterVersion)
	return &testOwner{t: t, store: store, evaluator: evaluator, baseIndex: store.AppliedIndex(), now: now}
}

// submit evaluates request and appends its entry. It gives a request without a sequence its request ID,
// and uses callCount as the CallRef's CallID.
func (o *testOwner) submit(request *api.Request) (*api.Response, Decision) {
	o.t.Helper()
	if status, message := validation.Validate(request); status != statusOK {
		o.t.Fatalf("Validate(%v): %v, %s", request, status, message)
	}
	o.callCount++
	if request.Sequence == 0 {
		request.Sequence, request.SeenVersion = uint64(o.baseIndex)<<32+o.callCount, uint64(o.store.CommitVersion())
	}
	response := new(api.Response)
	decision := o.evaluator.Evaluate(request, response, CallRef{CallID: o.callCount}, o.now, !o.isAtQuota)
	if decision.Entry != nil {
		o.log = append(o.log, bytes.Clone(decision.Entry))
	}
	return proto.CloneOf(response), decision
}

// call submits request, commits the log, and requires the expected status.
func (o *testOwner) call(request *api.Request, expected api.Status) *api.Response {
	o.t.Helper()
	response, decision := o.submit(request)
	if decision.IsParked || response.Status != expected {
		o.t.Fatalf("%v on %q: status %v (%s), parked %v, expected %v",
			request.Operation, request.Key, response.Status, response.Message, decision.IsParked, expected)
	}
	o.commit()
	return response
}

func (o *testOwner) put(key, value string) *api.Response {
	o.t.Helper()
	return o.call(&api.Request{Operation: opPut, Key: []byte(key), Value: []byte(value)}, statusOK)
}

func (o *testOwner) get(key string, expected api.Status) *api.Response {
	o.t.Helper()
	return o.call(&api.Request{Operation: opGet, Key: []byte(key)}, expected)
}

// park submits a request that must be parked, and returns its CallID.
func (o *testOwner) park(request *api.Request) uint64 {
	o.t.Helper()
	if response, decision := o.submit(request); !decision.IsParked {
		o.t.Fatalf("request {%v}: response {%v}, expected it to be parked", request, response)
	}
	return o.callCount
}

// takeReady returns the responses to woken requests by CallID.
func (o *testOwner) takeReady() map[uint64]*api.Response {
	responses := make(map[uint64]*api.Response)
	o.evaluator.TakeReady(o.now, math.MaxInt, func(callRef CallRef, response *api.Response, _ ids.LogIndex, _ ids.Version) {
		responses[callRef.CallID] = proto.CloneOf(response)
	})
	return responses
}

func (o *testOwner) getTailIndex() ids.LogIndex { return o.baseIndex + ids.LogIndex(len(o.log)) }

// applyThrough applies the log to store, up to last.
func (o *testOwner) applyThrough(store *Store, last ids.LogIndex) {
	for index := store.AppliedIndex() + 1; index <= last; index++ {
		requireNoError(o.t, store.Apply(index, o.log[index-o.baseIndex-1], o.now))
	}
}

func (o *testOwner) commit() { o.applyThrough(o.store, o.getTailIndex()) }

// appendMaintenance appends every maintenance entry that is due, and returns their number.
func (o *testOwner) appendMaintenance() (entryCount int) {
	for ; ; entryCount++ {
		entry := o.evaluator.NextMaintenanceEntry(o.now, expiryBatchBytes)
		if entry == nil {
			return entryCount
		}
		o.log = append(o.log, bytes.Clone(entry))
	}
}

// advanceClock lets duration pass, and commits the maintenance that is then due.
func (o *testOwner) advanceClock(duration time.Duration) {
	o.now += duration
	o.appendMaintenance()
	o.commit()
}

func (o *testOwner) resign() { o.evaluator.Close(func(CallRef, ids.Version) {}) }

// copyStore loads a snapshot of source, taken at sourceNow, on a copy whose clock is at 0.
func copyStore(t reporter, source *Store, sourceNow time.Duration, hashes routing.Range, keepsRemainingTTL bool) *Store {
	t.Helper()
	cursor, loader := source.NewCursor(), NewLoader(hashes, keepsRemainingTTL)
	var chunk []byte
	for !cursor.IsClosed() {
		chunk, _ = cursor.Next(chunk, 64<<10, sourceNow)
		requireNoError(t, loader.Add(chunk, 0))
	}
	store, err := loader.Finish()
	requireNoError(t, err)
	return store
}

// expiryBatchBytes is the size of the tests' entries of expiries.
const expiryBatchBytes = 8 << 10
