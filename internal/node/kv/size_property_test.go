package kv

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/validation"
	"github.com/epochkv/epochkv/internal/wire"
)

// The bounds that journal/size-bounds.md derives.
const (
	expectedNativeEntryBytes    = 16 << 20
	expectedNamespaceEntryBytes = 48 << 20
	expectedExpiryEntryBytes    = 14 << 20
	expectedSweepEntryBytes     = expiryBatchBytes + 2*api.MaxKeyBytes
	// burstBytes bounds the data that one step stores. It exceeds the bounds on native entries and on responses.
	burstBytes = 20 << 20
	// shortTTL is that of the leases that expire together.
	shortTTL = 2 * time.Second
)

var zeroBytes = make([]byte, api.MaxNamespaceCallBytes)

// sizeMachine sends requests whose keys, values and counts are at their limits. It checks the size of each entry and
// response, and that a watch gets every event.
type sizeMachine struct {
	*testOwner
	random *rand.Rand
	// cursor is that of a watch of all keys, which has yet to get unreadEventCount events.
	cursor           uint64
	unreadEventCount int
	nameCount        int
}

func drawFrom[T any](m *sizeMachine, options ...T) T { return options[m.random.IntN(len(options))] }

// newKey returns an unused key of at least keyBytes.
func (m *sizeMachine) newKey(keyBytes int) []byte {
	m.nameCount++
	key := fmt.Appendf(nil, "{t}%06d", m.nameCount)
	return append(key, zeroBytes[:max(keyBytes-len(key), 0)]...)
}

func (m *sizeMachine) requireAtMost(subject string, byteCount, maxBytes int) {
	m.t.Helper()
	if byteCount > maxBytes {
		m.t.Fatalf("%s has %d bytes, expected at most %d", subject, byteCount, maxBytes)
	}
}

// commitEntry applies entry, and lets the watch read its events.
func (m *sizeMachine) commitEntry(subject string, entry []byte, maxBytes int) {
	m.t.Helper()
	m.requireAtMost("the entry of "+subject, len(entry), maxBytes)
	effects, err := decodeEntry(nil, entry, m.store.version+1)
	requireNoError(m.t, err)
	for index := range effects {
		if decoded := &effects[index]; decoded.record.Version != 0 && decoded.record.Key.Space == records.SpaceUser {
			m.unreadEventCount++
		}
	}
	requireNoError(m.t, m.store.Apply(m.store.AppliedIndex()+1, entry, m.now))
	for m.unreadEventCount > 0 {
		page := m.send(&api.Request{Operation: opWatch, IsPrefix: true, AfterVersion: m.cursor, Limit: maxPageLength}, statusOK)
		requireEqual(m.t, "a page of the watch has events", len(page.Events) > 0, true)
		m.cursor, m.unreadEventCount = page.CommitVersion, m.unreadEventCount-len(page.Events)
	}
	requireEqual(m.t, "unread event count", m.unreadEventCount, 0)
	m.cursor = uint64(m.store.version)
}

// send commits request, which must get one of the expected statuses. It returns the response without a write's records.
func (m *sizeMachine) send(request *api.Request, expected ...api.Status) *api.Response {
	m.t.Helper()
	status, message := validation.Validate(request)
	requireEqual(m.t, "validation: "+message, status, statusOK)
	m.callCount++
	request.Sequence, request.SeenVersion = m.callCount, uint64(m.store.version)
	response := new(api.Response)
	entry := m.evaluator.Evaluate(request, response, CallRef{}, m.now, true).Entry
	m.requireAtMost("the response to "+request.Operation.String(), response.SizeVT(), api.MaxClientFrameBytes)
	if !slices.Contains(expected, response.Status) {
		m.t.Fatalf("%v has status %v (%s), expected one of %v", request.Operation, response.Status, response.Message, expected)
	}
	if entry != nil {
		maxBytes := expectedNativeEntryBytes
		if response.Records = nil; request.Operation == api.Operation_OPERATION_NAMESPACE_WRITE {
			maxBytes = expectedNamespaceEntryBytes
		}
		m.commitEntry(request.Operation.String(), entry, maxBytes)
	}
	return response
}

// maintainAfter lets delay pass, and commits the maintenance that is due. It reports insertions between the entries.
func (m *sizeMachine) maintainAfter(delay time.Duration, maxBytes int) {
	m.t.Helper()
	m.now += delay
	for insertedCount := 0; ; {
		entry := m.evaluator.NextMaintenanceEntry(m.now, expiryBatchBytes)
		if entry == nil {
			return
		}
		m.commitEntry("maintenance", entry, maxBytes)
		for ; insertedCount < maxExtraExpiryCount/4; insertedCount += api.MaxTransactionOperations {
			var puts []*api.TransactionOperation
			for range api.MaxTransactionOperations {
				puts = append(puts, &api.TransactionOperation{Operation: opPut, Key: m.newKey(0)})
			}
			m.send(newTransaction(puts...), statusOK)
		}
	}
}

// queueLocks acquires up to lockCount locks with shortTTL. It returns their releases, and a wait for each first waiter.
func (m *sizeMachine) queueLocks(lockCount int) (releases []*api.TransactionOperation, waits []*api.Request) {
	keyBytes, holder := drawFrom(m, 0, 300, api.MaxKeyBytes), zeroBytes[:drawFrom(m, 0, api.MaxHolderBytes)]
	permitCount := drawFrom[uint32](m, 0, 3, api.SharedPermitCount, api.SharedPermitCount)
	valueSizes := drawFrom(m, nil, []int{api.MaxValueBytes}, []int{0, api.MaxValueBytes}, slices.Repeat([]int{4 << 10}, 2*maxSharedGrantCount))
	for firstBytes := m.store.LiveBytes(); len(releases) < lockCount && m.store.LiveBytes()-firstBytes < burstBytes; {
		key := m.newKey(keyBytes)
		token := m.send(&api.Request{Operation: opEnqueue, Key: key, Holder: holder, TtlMs: uint32(shortTTL.Milliseconds())}, statusOK).Token
		releases = append(releases, &api.TransactionOperation{Operation: opDelete, Key: key, Token: token})
		for index, valueBytes := range valueSizes {
			ticket := m.send(&api.Request{Operation: opEnqueue, Key: key, Holder: holder, Value: zeroBytes[:valueBytes], PermitCount: permitCount}, statusOK).Ticket
			if index == 0 {
				waits = append(waits, &api.Request{Operation: opWait, Key: key, Ticket: ticket})
			}
		}
	}
	return releases, waits
}

func (m *sizeMachine) requireGrants(waits []*api.Request) {
	m.t.Helper()
	for _, wait := range waits {
		requireEqual(m.t, "the first waiter has the lock", m.send(wait, statusOK).Token != 0, true)
	}
}

func (m *sizeMachine) expireLocks() {
	_, waits := m.queueLocks(drawFrom(m, 300, 3000))
	m.maintainAfter(shortTTL, expectedExpiryEntryBytes)
	m.requireGrants(waits)
}

func (m *sizeMachine) releaseLocksInTransaction() {
	releases, waits := m.queueLocks(api.MaxTransactionOperations)
	if m.send(newTransaction(releases...), statusOK, statusTooLarge).Status == statusOK {
		m.requireGrants(waits)
	}
}

func (m *sizeMachine) endSession() {
	sessionKey, keyBytes := m.newKey(drawFrom(m, 0, api.MaxKeyBytes)), drawFrom(m, 2000, api.MaxKeyBytes)
	token := m.send(&api.Request{Operation: opAcquire, Key: sessionKey, IsSession: true}, statusOK).Token
	var lastKey []byte
	for range burstBytes / 3 / keyBytes {
		lastKey = m.newKey(keyBytes)
		m.send(&api.Request{
			Operation: drawFrom(m, opPut, opAcquire), Key: lastKey,
			SessionKey: sessionKey, SessionToken: token, SessionProof: validation.ComputeSessionProof(sessionKey, token),
		}, statusOK)
	}
	exchangeChecks := func() {
		m.maintainAfter(0, expectedExpiryEntryBytes)
		m.evaluator.TakeSessionChecks(math.MaxInt, func(check SessionCheck) {
			m.evaluator.AnswerSessionCheck(&check, m.now)
			m.evaluator.HandleSessionAnswer(check, m.now)
		})
	}
	exchangeChecks()
	m.send(&api.Request{Operation: opRelease, Key: sessionKey, Token: token}, statusOK)
	exchangeChecks()
	exchangeChecks()
	m.send(&api.Request{Operation: opGet, Key: lastKey}, statusNotFound)
}

func (m *sizeMachine) readAndWriteValues() {
	keyBytes, valueBytes := drawFrom(m, 0, api.MaxKeyBytes), drawFrom(m, api.MaxValueBytes, api.MaxTransactionBytes/api.MaxTransactionOperations)
	var operations []*api.TransactionOperation
	for range api.MaxTransactionBytes/(keyBytes+valueBytes+16) + drawFrom(m, 0, 0, 1) {
		key := m.newKey(keyBytes)
		m.send(&api.Request{Operation: opPut, Key: key, Value: zeroBytes[:valueBytes]}, statusOK)
		operations = append(operations, &api.TransactionOperation{Operation: opGet, Key: key})
	}
	operations = append(operations[:min(len(operations), api.MaxTransactionOperations-1)], &api.TransactionOperation{Operation: opPut, Key: m.newKey(0)})
	request := newTransaction(operations...)
	request.IdempotencyKey = drawFrom(m, nil, m.newKey(api.MaxIdempotencyKeyBytes))
	m.send(request, statusOK, statusTooLarge)
	for list := (&api.Request{Operation: opList, Limit: maxPageLength}); list != nil; {
		if page := m.send(list, statusOK); page.HasMore {
			list.StartAfter = bytes.Clone(page.Records[len(page.Records)-1].Key)
		} else {
			list = nil
		}
	}
}

func (m *sizeMachine) writeNamespace(write *wire.NamespaceWrite) {
	m.t.Helper()
	result := decodeNamespaceResult(m.t, m.send(newNamespaceRequest(m.t, api.Operation_OPERATION_NAMESPACE_WRITE, write), statusOK))
	requireEqual(m.t, "failure: "+result.Message, result.Failure, failureNone)
}

func (m *sizeMachine) readNamespace(read *wire.NamespaceRead) *wire.NamespaceResult {
	m.t.Helper()
	return decodeNamespaceResult(m.t, m.send(newNamespaceRequest(m.t, api.Operation_OPERATION_NAMESPACE_READ, read), statusOK))
}

// fillNamespaceLease grants a lease with as many keys of keyBytes as it may have.
func (m *sizeMachine) fillNamespaceLease(keyBytes int) {
	id := int64(m.nameCount + 1)
	m.writeNamespace(&wire.NamespaceWrite{Grant: &wire.NamespaceLease{Id: id, TtlSeconds: int64(shortTTL.Seconds())}})
	var puts []*wire.NamespaceOperation
	for range min(mvcc.MaxBulkKeyCount, mvcc.MaxBulkKeyBytes/keyBytes) {
		puts = append(puts, &wire.NamespaceOperation{Put: &wire.NamespacePut{Key: m.newKey(keyBytes), Lease: id}})
	}
	for operations := range slices.Chunk(puts, 5000) {
		m.writeNamespace(&wire.NamespaceWrite{Transaction: newNamespaceTransaction(operations...)})
	}
}

func (m *sizeMachine) expireAndSweepNamespace() {
	keyBytes := drawFrom(m, 100, mvcc.MaxKeyBytes, mvcc.MaxKeyBytes)
	for range 5 {
		m.fillNamespaceLease(keyBytes)
	}
	m.maintainAfter(shortTTL, expectedExpiryEntryBytes)
	m.writeNamespace(newPutWrite("last", "", 0))
	head := m.readNamespace(&wire.NamespaceRead{}).Head
	requireEqual(m.t, "lease count", head.LeaseCount, 0)
	m.writeNamespace(drawFrom(m, &wire.NamespaceWrite{CompactRevision: &head.Revision}, &wire.NamespaceWrite{IsDeletion: true}))
	m.maintainAfter(time.Second, expectedSweepEntryBytes)
	m.requireAtMost("the swept namespace", int(m.readNamespace(&wire.NamespaceRead{}).Head.UsedBytes), 1<<10)
}

// scanNamespace sends the largest value and the longest key through as many ranges as a call may have.
func (m *sizeMachine) scanNamespace() {
	const maxEtcdRequestBytes, rangeCount = 3 << 19, 8000
	m.writeNamespace(newPutWrite("a", string(zeroBytes[:drawFrom(m, 5000, maxEtcdRequestBytes)]), 0))
	key := m.newKey(mvcc.MaxKeyBytes)
	m.writeNamespace(newPutWrite(string(key), "", 0))
	ranges := &wire.KeyRange{Key: []byte("{"), End: bytes.Repeat([]byte("~"), drawFrom(m, 1, maxEtcdRequestBytes/rangeCount))}
	scan := &wire.NamespaceOperation{Scan: &wire.NamespaceScan{Keys: ranges, Limit: drawFrom[int64](m, 0, 1, math.MaxInt64)}}
	operations := slices.Repeat([]*wire.NamespaceOperation{scan}, rangeCount)
	operations[0] = &wire.NamespaceOperation{Scan: &wire.NamespaceScan{Keys: &wire.KeyRange{Key: []byte("a")}, Limit: 1}}
	m.writeNamespace(&wire.NamespaceWrite{Transaction: newNamespaceTransaction(append(newPutWrite("b", "", 0).Transaction.Success, operations...)...)})
	last := m.readNamespace(&wire.NamespaceRead{Transaction: newNamespaceTransaction(operations...)}).Transaction.Results[rangeCount-1]
	rest := m.readNamespace(&wire.NamespaceRead{Transaction: newNamespaceTransaction(&wire.NamespaceOperation{Scan: last.Remainder})})
	requireEqual(m.t, "key count of the last range", last.Count+rest.Transaction.Results[0].Count, 1)
}

var sizeSteps = []struct {
	name      string
	seedCount uint64
	run       func(*sizeMachine)
}{
	{"expiry", 6, (*sizeMachine).expireLocks},
	{"releases", 16, (*sizeMachine).releaseLocksInTransaction},
	{"session", 3, (*sizeMachine).endSession},
	{"values", 6, (*sizeMachine).readAndWriteValues},
	{"sweep", 2, (*sizeMachine).expireAndSweepNamespace},
	{"ranges", 4, (*sizeMachine).scanNamespace},
}

// runSizeStep runs one of sizeSteps, and then lets everything expire.
func runSizeStep(t *testing.T, stepIndex int, seed uint64) {
	m := &sizeMachine{testOwner: newNamespaceOwner(t).testOwner, random: rand.New(rand.NewPCG(seed, uint64(stepIndex)))}
	m.cursor, m.callCount = uint64(m.store.version), 1
	sizeSteps[stepIndex].run(m)
	m.maintainAfter(api.DefaultTTL, expectedExpiryEntryBytes)
	m.maintainAfter(api.GrantTimeout, expectedExpiryEntryBytes)
	for slot := range m.store.table.Ascend(records.Key{Space: records.SpaceWaiter}) {
		requireEqual(t, "a waiter or a holder remains", records.GetSpace(m.store.table.Get(slot)) == records.SpaceWaiter, false)
	}
	requireEqual(t, "pending record count", m.evaluator.pending.writes.Len(), 0)
}

func TestEntriesAndResponsesStayBoundedAtTheLimits(t *testing.T) {
	for stepIndex, step := range sizeSteps {
		for seed := range step.seedCount {
			t.Run(fmt.Sprint(step.name, "/", seed), func(t *testing.T) { runSizeStep(t, stepIndex, seed) })
		}
	}
}

func FuzzSizesAtTheLimits(f *testing.F) {
	f.Fuzz(func(t *testing.T, stepIndex uint8, seed uint64) { runSizeStep(t, int(stepIndex)%len(sizeSteps), seed) })
}
