package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
	"github.com/epochkv/epochkv/internal/wire"
)

// orderAt returns a copy of request as an ordered write with seenVersion, and with an idempotency key of its own.
func (o *testOwner) orderAt(request *api.Request, seenVersion uint64) *api.Request {
	o.callCount++
	ordered := proto.CloneOf(request)
	ordered.IsOrdered, ordered.SeenVersion, ordered.Sequence = true, seenVersion, 1
	ordered.IdempotencyKey = fmt.Appendf(nil, "%d-%d", o.baseIndex, o.callCount)
	return ordered
}

func (o *testOwner) order(request *api.Request) *api.Request {
	return o.orderAt(request, uint64(o.store.CommitVersion()))
}

// requireOvertaken also checks that the rejection is final, and that its commit_version lets the write apply.
func (o *testOwner) requireOvertaken(request *api.Request) {
	o.t.Helper()
	response := o.call(request, statusNeverApplied)
	requireEqual(o.t, "is_seen_version_stale", response.IsSeenVersionStale, true)
	o.call(request, statusNeverApplied)
	o.call(o.orderAt(request, response.CommitVersion), statusOK)
}

// startEpoch resigns, and returns the owner of the store that getSuccessor returns, after its epoch-start entry.
func (o *testOwner) startEpoch(getSuccessor func(*Store) *Store) *testOwner {
	o.resign()
	store := getSuccessor(o.store)
	requireNoError(o.t, store.Apply(store.AppliedIndex()+1, nil, o.now))
	return takeOver(o.t, store, o.now)
}

func splitAtKey(store *Store, key string) *Store {
	left, right := store.Split(childRanges[0], childRanges[1])
	return [...]*Store{left, right}[routing.HashKey([]byte(key))>>63]
}

func newPut(key string) *api.Request { return &api.Request{Operation: opPut, Key: []byte(key)} }

func newWriteTransaction(operation api.Operation, key string, conditions ...*api.Condition) *api.Request {
	return &api.Request{Operation: opTransaction, Transaction: &api.Transaction{
		Conditions: conditions, Operations: []*api.TransactionOperation{{Operation: operation, Key: []byte(key)}},
	}}
}

func TestOrderedWriteIsRejectedAfterAnyWriteOfItsKey(t *testing.T) {
	key := []byte("key")
	for name, writeLater := range map[string]func(*testOwner){
		"put":              func(o *testOwner) { o.put("key", "") },
		"delete of absent": func(o *testOwner) { o.call(&api.Request{Operation: opDelete, Key: key}, statusNotFound) },
		"false condition": func(o *testOwner) {
			o.call(&api.Request{Operation: opPut, Key: key, IfVersion: 1}, statusConditionFailed)
		},
		"transaction": func(o *testOwner) { o.call(newWriteTransaction(opDelete, "key"), statusOK) },
		"prefix": func(o *testOwner) {
			o.call(&api.Request{Operation: api.Operation_OPERATION_MARK_PREFIX, Key: key[:2]}, statusOK)
		},
		"failed transaction": func(o *testOwner) {
			o.call(newWriteTransaction(opPut, "key", &api.Condition{Key: key, Version: 1}), statusConditionFailed)
		},
		"put and delete": func(o *testOwner) {
			o.put("key", "")
			o.call(&api.Request{Operation: opDelete, Key: key}, statusOK)
		},
		"expired lease": func(o *testOwner) {
			o.call(&api.Request{Operation: opAcquire, Key: key, TtlMs: 100}, statusOK)
			o.advanceClock(time.Second)
		},
	} {
		for change, getOwner := range map[string]func(*testOwner) *testOwner{
			"same owner": func(o *testOwner) *testOwner { return o },
			"snapshot": func(o *testOwner) *testOwner {
				return o.startEpoch(func(store *Store) *Store { return copyStore(t, store, o.now, allHashes, false) })
			},
			"split without an entry": func(o *testOwner) *testOwner {
				o.resign()
				return takeOver(t, splitAtKey(o.store, "key"), o.now)
			},
			"expired marks": func(o *testOwner) *testOwner {
				o.put("other", "")
				o.advanceClock(generationDuration)
				o.advanceClock(generationDuration)
				requireEqual(t, "memory of the marks", o.evaluator.marks.getMemoryBytes(), 0)
				return o
			},
		} {
			t.Run(name+"/"+change, func(t *testing.T) {
				owner := newTestOwner(t)
				owner.put("other", "")
				put, transaction := owner.order(newPut("key")), owner.order(newWriteTransaction(opPut, "key"))
				writeLater(owner)
				owner = getOwner(owner)
				owner.call(transaction, statusNeverApplied)
				owner.requireOvertaken(put)
			})
		}
	}
}

func TestWritesOfOtherKeysOvertakeNoOrderedWriteWithinAGeneration(t *testing.T) {
	owner := newTestOwner(t)
	owner.put("other", "")
	first, second := owner.order(newPut("first")), owner.order(newPut("second"))
	deleteAbsent := func(count int) {
		for index := range count {
			owner.call(&api.Request{Operation: opDelete, Key: fmt.Append(nil, owner.callCount, index)}, statusNotFound)
		}
	}
	for _, prefix := range []string{"fire", "first/"} {
		owner.call(&api.Request{Operation: api.Operation_OPERATION_MARK_PREFIX, Key: []byte(prefix)}, statusOK)
	}
	deleteAbsent(maxGenerationLength - 2)
	owner.advanceClock(generationDuration)
	owner.call(first, statusOK)
	deleteAbsent(3 * maxGenerationLength)
	if actual, limit := owner.evaluator.marks.getMemoryBytes(), 2*maxGenerationLength*markBytes; actual > limit {
		t.Errorf("the marks have %d bytes, expected at most %d", actual, limit)
	}
	owner.requireOvertaken(second)
}

func TestRejectionOfAnOrderedWriteWaitsForThePendingWrite(t *testing.T) {
	owner := newTestOwner(t)
	owner.put("other", "")
	request := owner.order(newPut("key"))
	owner.submit(newPut("key"))
	response, decision := owner.submit(request)
	requireEqual(t, "status", response.Status, statusNeverApplied)
	requireEqual(t, "wait index", decision.WaitIndex, owner.getTailIndex())
}

func TestRenewalsAndCandidatesStarveNoOrderedWriteOfALease(t *testing.T) {
	owner, key := newTestOwner(t), []byte("key")
	token := owner.call(&api.Request{Operation: opAcquire, Key: key}, statusOK).Token
	interfere := func() {
		for range 3 {
			owner.call(&api.Request{Operation: opRenew, Key: key, Token: token}, statusOK)
			owner.call(&api.Request{Operation: opAcquire, Key: key}, statusLeaseHeld)
			owner.call(&api.Request{Operation: opEnqueue, Key: key}, statusOK)
		}
	}
	renewal := owner.order(&api.Request{Operation: opRenew, Key: key, Token: token, HasValue: true})
	interfere()
	seenVersion := owner.call(renewal, statusNeverApplied).CommitVersion
	repeated, delayed := owner.orderAt(renewal, seenVersion), owner.orderAt(renewal, seenVersion)
	interfere()
	owner.call(renewal, statusNeverApplied)
	owner.call(repeated, statusOK)
	interfere()
	owner.requireOvertaken(delayed)
}

func TestOvertakenWriteReportsItsFalseCondition(t *testing.T) {
	owner := newTestOwner(t)
	owner.put("other", "")
	creation := &api.Request{Operation: opPut, Key: []byte("key"), IfAbsent: true}
	removal := &api.Request{Operation: opDelete, Key: []byte("absent")}
	transaction := newWriteTransaction(opPut, "key", &api.Condition{Key: creation.Key, Absent: true})
	seenVersion := uint64(owner.store.CommitVersion())
	owner.call(creation, statusOK)
	for range 2 {
		owner.call(owner.orderAt(creation, seenVersion), statusConditionFailed)
		owner.call(owner.orderAt(transaction, seenVersion), statusConditionFailed)
		owner.call(owner.orderAt(removal, seenVersion), statusNotFound)
	}
}

func TestUseAndResetOfAFenceAreOrdered(t *testing.T) {
	owner := newTestOwner(t)
	owner.put("other", "")
	fence := &api.Condition{Key: []byte("{t}fence"), Fence: &api.Fence{LeaseKey: []byte("leader"), Token: 5}}
	reset := &api.Request{Operation: opResetFence, Key: fence.Key}
	use, otherUse := owner.order(newWriteTransaction(opPut, "{t}a", fence)), owner.order(newWriteTransaction(opPut, "{t}b", fence))
	owner.call(use, statusOK)
	delayedReset := owner.order(reset)
	owner.call(otherUse, statusOK)
	delayedUse := owner.order(newWriteTransaction(opPut, "{t}c", fence))
	owner.requireOvertaken(delayedReset)
	owner.requireOvertaken(delayedUse)
}

// orderedWrite is a write that a network can deliver any number of times, at any later step.
type orderedWrite struct {
	request *api.Request
	// issuedAt is the step that has returned its seen_version.
	issuedAt              int
	isApplied, isRejected bool
}

// orderMachine checks ordered writes against the steps of the writes that an owner has answered.
type orderMachine struct {
	*testOwner
	random *rapid.T
	step   int
	writes []*orderedWrite
	// writtenAt holds the step of each key's last write, other than a plain renewal.
	writtenAt map[string]int
}

func TestOrderedWriteAppliesOnceAndOverwritesNoLaterWrite(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &orderMachine{testOwner: newTestOwner(t), random: t, writtenAt: map[string]int{}}
		m.put("{t}first", "")
		actions := []func(){m.beginWrite, m.beginWrite, m.deliverWrite, m.deliverWrite, m.sendUnordered, m.changeOwner, m.passTime}
		for m.step = 1; m.step <= 200; m.step++ {
			rapid.SampledFrom(actions).Draw(t, "action")()
		}
	})
}

func (m *orderMachine) drawIndex(count int) int {
	return rapid.IntRange(0, count-1).Draw(m.random, "index")
}

func (m *orderMachine) drawWrite() *api.Request {
	key := []string{"{t}a", "{t}b"}[m.drawIndex(2)]
	var current api.Response
	m.store.Get([]byte(key), ValueFilter{IsKeysOnly: true}, &current)
	token := current.Token
	requests := []*api.Request{
		{Operation: opPut, Token: token}, {Operation: opPut, IfAbsent: true}, {Operation: opDelete}, {Operation: opAcquire},
		{Operation: opRenew, Token: max(token, 1)}, {Operation: opRenew, Token: max(token, 1), HasValue: true},
		{Operation: opRelease, Token: max(token, 1)}, newWriteTransaction(opDelete, key),
		newWriteTransaction(opPut, key, &api.Condition{Key: []byte("{t}a"), Absent: true}),
	}
	request := requests[m.drawIndex(len(requests))]
	if request.Transaction == nil {
		request.Key = []byte(key)
	}
	return request
}

func getWrittenKey(request *api.Request) string {
	if request.Transaction != nil {
		return string(request.Transaction.Operations[0].Key)
	}
	return string(validation.GetRoutedKey(request))
}

func (m *orderMachine) beginWrite() {
	if request := m.drawWrite(); request.CanOverwrite() {
		m.writes = append(m.writes, &orderedWrite{request: m.order(request), issuedAt: m.step})
	}
}

// send returns the response to request, and whether the owner has evaluated it instead of repeating an outcome.
func (m *orderMachine) send(request *api.Request) (response *api.Response, isNew bool) {
	_, hasOutcome := m.evaluator.loadKeyedOutcome(request, getIdempotencyKey(request), new(api.Response))
	response, _ = m.submit(request)
	m.commit()
	isWritten := response.Status == statusOK || response.Status == statusNotFound || response.Status == statusConditionFailed
	if !hasOutcome && isWritten && !isPlainRenewal(request) {
		m.writtenAt[getWrittenKey(request)] = m.step
	}
	return response, !hasOutcome
}

func (m *orderMachine) sendUnordered() { m.send(m.drawWrite()) }

func (m *orderMachine) deliverWrite() {
	if len(m.writes) == 0 {
		return
	}
	write := m.writes[len(m.writes)-1-m.drawIndex(len(m.writes))]
	writtenAt := m.writtenAt[getWrittenKey(write.request)]
	switch response, isNew := m.send(write.request); {
	case isNew && response.Status == statusOK:
		if write.isApplied || write.isRejected || writtenAt > write.issuedAt {
			m.t.Fatalf("write %+v has applied, and its key was written at step %d", write, writtenAt)
		}
		write.isApplied = true
	case response.Status == statusNeverApplied:
		requireEqual(m.t, "a rejected write has applied", write.isApplied, false)
		write.isRejected = true
		if m.drawIndex(2) == 0 {
			repeated, _ := m.send(m.orderAt(write.request, response.CommitVersion))
			requireEqual(m.t, "the rejection's commit_version is stale", repeated.IsSeenVersionStale, false)
		}
	}
}

func (m *orderMachine) changeOwner() {
	switch m.drawIndex(4) {
	case 0:
		m.call(&api.Request{Operation: opRaise, AfterVersion: uint64(m.store.CommitVersion()) + 1000, LeaseDelayMs: new(uint64)}, statusOK)
	case 1:
		m.submit(m.drawWrite()) // The next epoch lacks its entry.
		m.testOwner = m.startEpoch(func(store *Store) *Store { return store })
	case 2:
		m.testOwner = m.startEpoch(func(store *Store) *Store { return copyStore(m.t, store, m.now, store.hashes, false) })
	case 3:
		if m.store.hashes == allHashes {
			m.resign()
			m.testOwner = takeOver(m.t, splitAtKey(m.store, "t"), m.now)
		}
	}
}

func (m *orderMachine) passTime() {
	m.advanceClock([]time.Duration{time.Second, generationDuration, api.IdempotencyRetention}[m.drawIndex(3)])
}

func TestMarkOfALongPrefixCoversOnlyItsKeys(t *testing.T) {
	owner, root := newTestOwner(t), strings.Repeat("r", 1000)
	owner.put("other", "")
	own, neighbor := owner.order(newPut(root+"a/key")), owner.order(newPut(root+"b/key"))
	for length := range maxPrefixLengthCount + 1 {
		owner.call(&api.Request{Operation: api.Operation_OPERATION_MARK_PREFIX, Key: []byte(root + "a/" + strings.Repeat("x", length))}, statusOK)
	}
	owner.call(neighbor, statusOK)
	owner.requireOvertaken(own)
}

func TestMarksOfPrefixesOfManyLengthsOvertakeNoOtherKey(t *testing.T) {
	owner := newTestOwner(t)
	owner.put("other", "")
	neighbor := owner.order(newPut("b/key"))
	for length := range 1000 {
		prefix := fmt.Sprintf("a/%d/%s", length, strings.Repeat("x", length))
		own := owner.order(newPut(prefix + "key"))
		owner.call(&api.Request{Operation: api.Operation_OPERATION_MARK_PREFIX, Key: []byte(prefix)}, statusOK)
		owner.requireOvertaken(own)
	}
	owner.call(neighbor, statusOK)
}

func TestOnlyTheLifecycleOfANamespaceOvertakesItsOrderedWrite(t *testing.T) {
	const operation = api.Operation_OPERATION_NAMESPACE_WRITE
	settings := &wire.NamespaceSettings{QuotaBytes: 1 << 20}
	for later, expected := range map[*wire.NamespaceWrite]api.Status{
		{Creation: settings}: statusNeverApplied, {Update: settings}: statusNeverApplied, {IsDeletion: true}: statusNeverApplied,
		{Restore: &wire.NamespaceRestore{Settings: settings}}: statusNeverApplied,
		newPutWrite("key", "", 0):                             statusOK,
	} {
		owner := newNamespaceOwner(t)
		deletion := owner.order(newNamespaceRequest(t, operation, &wire.NamespaceWrite{IsDeletion: true}))
		deletion.IdempotencyKey, deletion.ClientId = nil, 9
		owner.call(newNamespaceRequest(t, operation, later), statusOK)
		owner.call(deletion, expected)
	}
}
