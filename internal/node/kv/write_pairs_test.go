package kv

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/api"
)

const pairTTLMs = 60_000

// pairStates creates each state of the key "key", and returns the record that the caller knows.
var pairStates = map[string]func(*testOwner) *api.Response{
	"absent": func(*testOwner) *api.Response { return &api.Response{} },
	"plain":  func(o *testOwner) *api.Response { return o.put("key", "first") },
	"lease":  func(o *testOwner) *api.Response { return o.call(newPairAcquisition(0), statusOK) },
	"holder": func(o *testOwner) *api.Response {
		o.call(newPairAcquisition(3), statusOK)
		return o.call(newPairAcquisition(3), statusOK)
	},
	"offer": func(o *testOwner) *api.Response {
		token := o.call(newPairAcquisition(0), statusOK).Token
		o.call(&api.Request{Operation: api.Operation_OPERATION_LEASE_TRANSFER, Key: []byte("key"), Token: token, Holder: []byte("h")}, statusOK)
		return o.get("key", statusOK)
	},
}

func newPairAcquisition(permitCount uint32) *api.Request {
	return &api.Request{Operation: opAcquire, Key: []byte("key"), Holder: []byte("h"), TtlMs: pairTTLMs, PermitCount: permitCount}
}

// listPairWrites returns each kind of write of the key "key", whose record is known.
func listPairWrites(known *api.Response, value string) map[string]*api.Request {
	const opTransfer, opClaim = api.Operation_OPERATION_LEASE_TRANSFER, api.Operation_OPERATION_LEASE_CLAIM
	token, version, data := max(known.Token, 1), max(known.Version, 1), []byte(value)
	newTransaction := func(operation *api.TransactionOperation, conditions ...*api.Condition) *api.Request {
		operation.Key = []byte("key")
		return &api.Request{Operation: opTransaction, Transaction: &api.Transaction{
			Conditions: conditions, Operations: []*api.TransactionOperation{operation},
		}}
	}
	writes := map[string]*api.Request{
		"put":                 {Operation: opPut, Value: data, Token: known.Token},
		"creation":            {Operation: opPut, Value: data, IfAbsent: true},
		"swap":                {Operation: opPut, Value: data, Token: known.Token, IfVersion: version},
		"false swap":          {Operation: opPut, Value: data, Token: known.Token, IfVersion: 1 << 40},
		"delete":              {Operation: opDelete, Token: known.Token},
		"conditional delete":  {Operation: opDelete, Token: known.Token, IfVersion: version},
		"acquisition":         newPairAcquisition(known.PermitCount),
		"renewal":             {Operation: opRenew, Token: token},
		"renewal with value":  {Operation: opRenew, Token: token, Value: data, HasValue: true},
		"conditional renewal": {Operation: opRenew, Token: token, Value: data, HasValue: true, IfVersion: version},
		"release":             {Operation: opRelease, Token: token},
		"transfer":            {Operation: opTransfer, Token: token, Holder: data},
		"claim":               {Operation: opClaim, Holder: []byte("h"), TtlMs: 100},
		"revocation":          {Operation: opRevoke, Token: token, IsImmediate: true},

		"put in a transaction":      newTransaction(&api.TransactionOperation{Operation: opPut, Value: data, Token: known.Token}),
		"swap in a transaction":     newTransaction(&api.TransactionOperation{Operation: opPut, Value: data}, &api.Condition{Key: []byte("key"), Version: version}),
		"delete in a transaction":   newTransaction(&api.TransactionOperation{Operation: opDelete, Token: known.Token}),
		"transfer in a transaction": newTransaction(&api.TransactionOperation{Operation: opTransfer, Token: token, Holder: data}),
		"grant in a transaction":    newTransaction(&api.TransactionOperation{Operation: opAcquire, Holder: data, TtlMs: pairTTLMs}),
	}
	for _, write := range writes {
		if write.Transaction == nil {
			write.Key = []byte("key")
		}
	}
	return writes
}

// describeLeaseOrKey returns the state of the key "key", or of its holder with token, without its version.
func (o *testOwner) describeLeaseOrKey(token uint64) string {
	var current tailRecord
	o.evaluator.lookUpLease([]byte("key"), token, &current)
	return fmt.Sprintf("exists %t, value %q, token %d, TTL %d ms", current.exists(), current.Value, current.Token, current.TTLMs)
}

// checkLateWrite delivers the ordered write first after the answer to second.
func checkLateWrite(t *testing.T, owner *testOwner, token uint64, first, second *api.Request) {
	answer, _ := owner.submit(second)
	owner.commit()
	if answer.Status == statusLeaseHeld || answer.Status == statusLeaseLost {
		return // A caller that lacks the lease has written nothing, and must not starve its holder.
	}
	expected := owner.describeLeaseOrKey(token)
	late, _ := owner.submit(first)
	owner.commit()
	actual := owner.describeLeaseOrKey(token)
	// The value of a lease is independent of its deadline, and another holder of a shared key is independent of both.
	isIndependent := isPlainRenewal(second) && len(first.ListUndoneTokens()) == 0 || answer.PermitCount != 0 && answer.Token != token
	if actual != expected && !isIndependent {
		t.Errorf("the late write has status %v, and leaves {%s}, expected {%s}", late.Status, actual, expected)
	}
}

func TestLateOrderedWriteUndoesNoLaterWriteOfAnyKind(t *testing.T) {
	for stateName, createState := range pairStates {
		for firstName := range listPairWrites(&api.Response{}, "x") {
			for secondName := range listPairWrites(&api.Response{}, "x") {
				for _, isKeyed := range []bool{false, true} {
					owner := newTestOwner(t)
					owner.put("other", "")
					known := createState(owner)
					first := owner.order(listPairWrites(known, "earlier")[firstName])
					if first.IsOrdered = first.CanUndoWrite(); !isKeyed {
						first.IdempotencyKey = nil
					}
					failedBefore := t.Failed()
					checkLateWrite(t, owner, known.Token, first, listPairWrites(known, "later")[secondName])
					if t.Failed() && !failedBefore {
						t.Fatalf("state %s, %s after %s, idempotency key %t", stateName, firstName, secondName, isKeyed)
					}
				}
			}
		}
	}
}

func TestLateOrderedReleaseFreesNoKeyBeforeTheDeadlineOfALaterRenewal(t *testing.T) {
	for name, renewLater := range map[string]func(o *testOwner, renewal *api.Request){
		"repetition": func(o *testOwner, renewal *api.Request) { o.call(renewal, statusOK) },
		"renewal and revocation": func(o *testOwner, renewal *api.Request) {
			o.call(&api.Request{Operation: opRenew, Key: renewal.Key, Token: renewal.Token}, statusOK)
			o.call(&api.Request{Operation: opRevoke, Key: renewal.Key, Token: renewal.Token}, statusOK)
		},
	} {
		for _, permitCount := range []uint32{0, 1} {
			t.Run(fmt.Sprint(name, "/", permitCount), func(t *testing.T) {
				owner := newTestOwner(t)
				token := owner.call(newPairAcquisition(permitCount), statusOK).Token
				renewal := &api.Request{Operation: opRenew, Key: []byte("key"), Token: token, IdempotencyKey: []byte("renewal")}
				owner.call(renewal, statusOK)
				release := owner.order(&api.Request{Operation: opRelease, Key: renewal.Key, Token: token})
				renewLater(owner, renewal)
				owner.call(release, statusNeverApplied)
				owner.call(newPairAcquisition(permitCount), statusLeaseHeld)
			})
		}
	}
}

// The retry of a write returns the same, whether a request ID or a generated key identifies it, and whether it is ordered.
func TestRetryIsIndependentOfOrderAndOfAGeneratedKey(t *testing.T) {
	identities := map[string]func(*api.Request){
		"ordered":   func(write *api.Request) { write.IsOrdered = write.CanUndoWrite() },
		"generated": func(write *api.Request) { write.IdempotencyKey = []byte(api.GeneratedKeyPrefix + "1") },
	}
	for stateName, createState := range pairStates {
		for writeName := range listPairWrites(&api.Response{}, "x") {
			for _, delay := range []time.Duration{0, 2 * time.Second} {
				getRetry := func(identify func(*api.Request)) string {
					owner := newTestOwner(t)
					owner.put("other", "")
					write := listPairWrites(createState(owner), "value")[writeName]
					identify(write)
					first, _ := owner.submit(write)
					owner.commit()
					if first.Status == statusOK && delay != 0 {
						owner.submit(&api.Request{Operation: opRevoke, Key: []byte("key"), Token: first.Token, IsImmediate: true})
						owner.commit()
						owner.advanceClock(delay)
					}
					write = proto.CloneOf(write)
					write.IsRetry = true
					retry, _ := owner.submit(write)
					if owner.commit(); retry.IsSeenVersionStale && first.Status != statusOK {
						write.Sequence = 0 // The client starts the write again.
						retry, _ = owner.submit(write)
					}
					if write.Operation == api.Operation_OPERATION_LEASE_CLAIM {
						retry.TtlMs = 0 // A request ID replays that of the first attempt, from which its client counts.
					}
					return fmt.Sprintf("status %v, version %d, token %d, TTL %d ms", retry.Status, retry.Version, retry.Token, retry.TtlMs)
				}
				expected := getRetry(func(*api.Request) {})
				for name, identify := range identities {
					if actual := getRetry(identify); actual != expected {
						t.Errorf("state %s, %s %s, delay %v: %s, expected %s", stateName, name, writeName, delay, actual, expected)
					}
				}
			}
		}
	}
}

func TestRepeatedTransactionWithAGeneratedKeyPromisesNoEndedLease(t *testing.T) {
	owner := newTestOwner(t)
	transaction := owner.order(listPairWrites(&api.Response{}, "h")["grant in a transaction"])
	transaction.IdempotencyKey, transaction.SeenVersion, transaction.IsOrdered = []byte(api.GeneratedKeyPrefix+"1"), 1, false
	requireEqual(t, "first TTL", owner.call(transaction, statusOK).Records[0].TtlMs, pairTTLMs)
	owner.advanceClock(2 * pairTTLMs * time.Millisecond)
	requireEqual(t, "repeated TTL", owner.call(transaction, statusOK).Records[0].TtlMs, 0)
}

func TestKeyedRemovalsNeedNoReserve(t *testing.T) {
	owner := newTestOwner(t)
	owner.put("key", "")
	owner.call(newWriteTransaction(opPut, "key", &api.Condition{Key: []byte("key"), Fence: &api.Fence{LeaseKey: []byte("l"), Token: 1}}), statusOK)
	owner.isAtQuota = true
	owner.get("key", statusOK)
	owner.store.reserve.end = 1
	owner.call(owner.order(&api.Request{Operation: opResetFence, Key: []byte("key")}), statusOK)
	owner.call(owner.order(newWriteTransaction(opDelete, "key")), statusOK)
	owner.call(owner.order(newWriteTransaction(opDelete, "key")), api.Status_STATUS_OVERLOADED)
}

func TestRenewalsStarveNoOrderedRevocation(t *testing.T) {
	for _, permitCount := range []uint32{0, 1} {
		for _, kind := range []struct{ hasValue, isImmediate bool }{{false, false}, {false, true}, {true, false}, {true, true}} {
			owner := newTestOwner(t)
			token := owner.call(newPairAcquisition(permitCount), statusOK).Token
			startOvertaken := func() *api.Request {
				revocation := owner.order(&api.Request{Operation: opRevoke, Key: []byte("key"), Token: token, IsImmediate: kind.isImmediate})
				owner.call(&api.Request{Operation: opRenew, Key: []byte("key"), Token: token, HasValue: kind.hasValue}, statusOK)
				return revocation
			}
			first, concurrent := startOvertaken(), startOvertaken()
			owner.call(first, statusNeverApplied)
			second := startOvertaken()
			owner.call(first, statusNeverApplied)
			owner.call(concurrent, statusNeverApplied)
			owner.call(second, statusOK)
			if !kind.isImmediate {
				owner.call(newPairAcquisition(permitCount), statusLeaseHeld)
			}
		}
	}
}

func TestOnlyItsOwnHolderOrARevocationOvertakesASharedAcquisition(t *testing.T) {
	for _, test := range []struct {
		holder   string
		ending   api.Operation
		expected api.Status
	}{
		{"other", opRenew, statusOK}, {"other", opRelease, statusOK}, {"other", opRevoke, statusNeverApplied}, {"h", opRelease, statusNeverApplied},
	} {
		owner, other := newTestOwner(t), newPairAcquisition(3)
		owner.put("other", "")
		late := owner.order(newPairAcquisition(3))
		other.Holder = []byte(test.holder)
		token := owner.call(other, statusOK).Token
		owner.call(&api.Request{Operation: test.ending, Key: other.Key, Token: token, HasValue: test.ending == opRenew}, statusOK)
		owner.call(late, test.expected)
	}
}

func TestEachWriteOfItsOwnHolderOvertakesASharedAcquisition(t *testing.T) {
	for _, name := range []string{"release", "delete in a transaction", "renewal with value"} {
		owner := newTestOwner(t)
		known := pairStates["holder"](owner)
		late := owner.order(newPairAcquisition(3))
		owner.call(listPairWrites(known, "value")[name], statusOK)
		owner.requireOvertaken(late)
	}
}
