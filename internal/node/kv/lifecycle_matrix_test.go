package kv

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
	"github.com/epochkv/epochkv/internal/wire"
)

// The tests of this file take every kind of record through an accepted loss, a snapshot, a split and a quota.
// The package backup has the columns for backups and restores.

const (
	matrixKey   = testTag + "/key"
	matrixTTLMs = 3_600_000
)

// storedKind is one row of the matrix.
type storedKind struct {
	// tokenUses succeed only while the record's token or ticket is valid.
	tokenUses []*api.Request
	// newWrite returns a request that gives the record a value. It is nil if no request can.
	newWrite func(value []byte) *api.Request
}

func newKeyRequest(operation api.Operation, token uint64) *api.Request {
	return &api.Request{Operation: operation, Key: []byte(matrixKey), Token: token}
}

func newAcquisitionRequest(operation api.Operation, permitCount uint32) *api.Request {
	return &api.Request{Operation: operation, Key: []byte(matrixKey), Holder: []byte("holder"), TtlMs: matrixTTLMs, PermitCount: permitCount}
}

func attachToSession(request *api.Request) *api.Request {
	request.SessionKey, request.SessionToken = make([]byte, 1000), 7
	request.SessionProof = validation.ComputeSessionProof(request.SessionKey, request.SessionToken)
	return request
}

func newTransactionRequest(condition *api.Condition, operation *api.TransactionOperation) *api.Request {
	transaction := &api.Transaction{Operations: []*api.TransactionOperation{operation}}
	if condition != nil {
		transaction.Conditions = []*api.Condition{condition}
	}
	return &api.Request{Operation: opTransaction, Transaction: transaction}
}

// newPutKind alternates between a put and a transaction.
func newPutKind(token uint64) storedKind {
	writeCount := 0
	return storedKind{newWrite: func(value []byte) *api.Request {
		if writeCount++; writeCount%2 == 0 {
			return newTransactionRequest(nil, &api.TransactionOperation{Operation: opPut, Key: []byte(matrixKey), Token: token, Value: value})
		}
		return &api.Request{Operation: opPut, Key: []byte(matrixKey), Token: token, Value: value}
	}}
}

// acquireKind stores the lease of request, and lists the uses of its token, a repetition of request included.
func acquireKind(o *testOwner, request *api.Request) storedKind {
	request.IdempotencyKey = []byte("once")
	token := o.call(request.CloneVT(), statusOK).Version
	kind := newPutKind(token)
	kind.tokenUses = []*api.Request{
		request, newKeyRequest(opRenew, token), newKeyRequest(opRelease, token),
		newTransactionRequest(&api.Condition{Key: []byte(matrixKey), Token: token}, &api.TransactionOperation{Operation: opPut, Key: []byte(testTag)}),
		newTransactionRequest(nil, &api.TransactionOperation{Operation: opDelete, Key: []byte(matrixKey), Token: token}),
	}
	if request.PermitCount != 0 {
		kind.newWrite = func(value []byte) *api.Request {
			return &api.Request{Operation: opRenew, Key: []byte(matrixKey), Token: token, Value: value, HasValue: true}
		}
		return kind
	}
	kind.tokenUses = append(kind.tokenUses, kind.newWrite(nil), kind.newWrite(nil))
	if !request.IsSession {
		kind.tokenUses = append(kind.tokenUses, newTransferRequest(token))
	}
	return kind
}

func newTransferRequest(token uint64) *api.Request {
	return &api.Request{Operation: api.Operation_OPERATION_LEASE_TRANSFER, Key: []byte(matrixKey), Token: token, Holder: []byte("successor")}
}

func grantToWaiter(o *testOwner, permitCount uint32) storedKind {
	token := o.call(newAcquisitionRequest(opAcquire, 0), statusOK).Token
	ticket := o.call(newAcquisitionRequest(opEnqueue, permitCount), statusOK).Ticket
	o.call(newKeyRequest(opRelease, token), statusOK)
	return storedKind{tokenUses: []*api.Request{
		{Operation: opWait, Key: []byte(matrixKey), Ticket: ticket}, {Operation: opRefresh, Key: []byte(matrixKey), Ticket: ticket},
	}}
}

func revokeKind(o *testOwner, permitCount uint32) storedKind {
	revocation := newKeyRequest(opRevoke, o.call(newAcquisitionRequest(opAcquire, permitCount), statusOK).Token)
	revocation.Actor = "operator"
	o.call(revocation, statusOK)
	return storedKind{newWrite: newPutKind(0).newWrite}
}

var storedKinds = map[string]func(*testOwner) storedKind{
	"plain key": func(o *testOwner) storedKind {
		o.put(matrixKey, "value")
		return newPutKind(0)
	},
	"attached plain key": func(o *testOwner) storedKind {
		o.call(attachToSession(newKeyRequest(opPut, 0)), statusOK)
		return newPutKind(0)
	},
	"lease": func(o *testOwner) storedKind { return acquireKind(o, newAcquisitionRequest(opAcquire, 0)) },
	"lease of a transaction": func(o *testOwner) storedKind {
		return acquireKind(o, newTransactionRequest(nil, &api.TransactionOperation{Operation: opAcquire, Key: []byte(matrixKey), TtlMs: matrixTTLMs}))
	},
	"attached lease": func(o *testOwner) storedKind {
		return acquireKind(o, attachToSession(newAcquisitionRequest(opAcquire, 0)))
	},
	"attached lease with a request ID": func(o *testOwner) storedKind {
		token := o.call(attachToSession(newAcquisitionRequest(opAcquire, 0)), statusOK).Token
		kind := newPutKind(token)
		kind.tokenUses = []*api.Request{newKeyRequest(opRenew, token), newKeyRequest(opRelease, token), newTransferRequest(token)}
		return kind
	},
	"session": func(o *testOwner) storedKind {
		return acquireKind(o, &api.Request{Operation: opAcquire, Key: []byte(matrixKey), TtlMs: matrixTTLMs, IsSession: true})
	},
	"holder": func(o *testOwner) storedKind { return acquireKind(o, newAcquisitionRequest(opAcquire, 2)) },
	"offer": func(o *testOwner) storedKind {
		token := o.call(newTransferRequest(o.call(newAcquisitionRequest(opAcquire, 0), statusOK).Token), statusOK).Version
		kind := newPutKind(token)
		kind.tokenUses = []*api.Request{
			{Operation: api.Operation_OPERATION_LEASE_CLAIM, Key: []byte(matrixKey), Holder: []byte("successor")}, newKeyRequest(opRenew, token),
		}
		return kind
	},
	"waiter": func(o *testOwner) storedKind {
		kind := acquireKind(o, newAcquisitionRequest(opAcquire, 0))
		o.call(newAcquisitionRequest(opEnqueue, 0), statusOK)
		return kind
	},
	"grant":          func(o *testOwner) storedKind { return grantToWaiter(o, 0) },
	"shared grant":   func(o *testOwner) storedKind { return grantToWaiter(o, 2) },
	"reservation":    func(o *testOwner) storedKind { return revokeKind(o, 0) },
	"revoked holder": func(o *testOwner) storedKind { return revokeKind(o, 2) },
	"fence": func(o *testOwner) storedKind {
		fence := &api.Condition{Key: []byte(matrixKey), Fence: &api.Fence{LeaseKey: []byte("lease"), Token: 1}}
		newWrite := func(value []byte) *api.Request {
			return newTransactionRequest(fence, &api.TransactionOperation{Operation: opPut, Key: []byte(matrixKey), Value: value})
		}
		o.call(newWrite(nil), statusOK)
		return storedKind{newWrite: newWrite}
	},
	"namespace": func(o *testOwner) storedKind {
		for _, write := range []*wire.NamespaceWrite{
			{Creation: &wire.NamespaceSettings{QuotaBytes: 1 << 30}}, {Grant: &wire.NamespaceLease{Id: 1, TtlSeconds: 3600}}, newPutWrite("key", "", 1),
		} {
			namespaceOwner{o}.write(write, failureNone)
		}
		return storedKind{
			tokenUses: []*api.Request{newNamespaceRequest(o.t, api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE, &wire.NamespaceLease{Id: 1})},
			newWrite: func(value []byte) *api.Request {
				return newNamespaceRequest(o.t, api.Operation_OPERATION_NAMESPACE_WRITE, newPutWrite("key", string(value), 1))
			},
		}
	},
}

func (o *testOwner) listRecords() (stored []records.Record) {
	for slot := range o.store.table.Ascend(records.Key{}) {
		var record records.Record
		record.MustDecode(slices.Clone(o.store.table.Get(slot)))
		stored = append(stored, record)
	}
	return stored
}

// tryRequest commits a copy of request, and reports whether it has succeeded.
func (o *testOwner) tryRequest(request *api.Request) bool {
	response, decision := o.submit(request.CloneVT())
	o.commit()
	isInNamespace := request.Operation == api.Operation_OPERATION_NAMESPACE_KEEP_ALIVE
	return !decision.IsParked && response.Status == statusOK && (!isInNamespace || decodeNamespaceResult(o.t, response).Failure == failureNone)
}

// restart returns the owner of a snapshot's child that has testTag.
func (o *testOwner) restart() *testOwner {
	left, right := copyStore(o.t, o.store, o.now, allHashes, false).Split(childRanges[0], childRanges[1])
	if right.Range().Contains(routing.HashKey([]byte(testTag))) {
		return takeOver(o.t, right, 0)
	}
	return takeOver(o.t, left, 0)
}

// acceptLoss returns the owner after an accepted loss, whose lease delay is suspended.
func (o *testOwner) acceptLoss(delay time.Duration) *testOwner {
	store := copyStore(o.t, o.store, o.now, o.store.Range(), false)
	entry := EncodeAcceptedLoss(store.CommitVersion()+1000, uint64(delay.Milliseconds()), ids.MaxClusterVersion)
	requireNoError(o.t, store.Apply(store.AppliedIndex()+1, entry, 0))
	return takeOver(o.t, store, 0)
}

func (o *testOwner) startLeaseDelay() *testOwner {
	o.call(&api.Request{Operation: api.Operation_OPERATION_START_LEASE_DELAY, AfterVersion: uint64(o.store.CommitVersion())}, statusOK)
	return o
}

// A new space, mark or field needs a row here and in the package backup, and a decision on lastFullySavedVersion.
func TestMatrixHasEverySpaceMarkAndFieldOfARecord(t *testing.T) {
	isSeen := map[string]bool{"IsRemoved": true, "Extension": true}
	fields := reflect.VisibleFields(reflect.TypeFor[records.Record]())
	for _, create := range storedKinds {
		owner := newTestOwner(t)
		create(owner)
		for _, record := range owner.listRecords() {
			isSeen[fmt.Sprint("space ", record.Key.Space)] = true
			for mark := records.Marks(1); mark != 0; mark <<= 1 {
				isSeen[fmt.Sprint("mark ", record.Marks&mark)] = true
			}
			for _, field := range fields {
				isSeen[field.Name] = isSeen[field.Name] || !reflect.ValueOf(record).FieldByIndex(field.Index).IsZero()
			}
		}
	}
	var expected []string
	for _, field := range fields {
		expected = append(expected, field.Name)
	}
	for mark := records.Marks(1); mark <= records.MarkAcquisition; mark <<= 1 {
		expected = append(expected, fmt.Sprint("mark ", mark))
	}
	for space := range 256 {
		record := records.Record{Key: records.Key{Space: records.Space(space)}}
		if encoded := record.Encode(nil); record.Decode(encoded) == nil && int(record.Key.Space) == space {
			expected = append(expected, fmt.Sprint("space ", space))
		}
	}
	if missing := slices.DeleteFunc(expected, func(name string) bool { return isSeen[name] }); len(missing) > 0 {
		t.Errorf("no row of storedKinds has %q", missing)
	}
}

func TestAcceptedLossEndsTheTokenOfEveryKind(t *testing.T) {
	for name, create := range storedKinds {
		for index := range create(newTestOwner(t)).tokenUses {
			for event, test := range map[string]struct {
				apply      func(*testOwner) *testOwner
				keepsToken bool
			}{
				"a snapshot and a split": {(*testOwner).restart, true},
				"a loss, in its delay":   {func(o *testOwner) *testOwner { return o.acceptLoss(time.Minute) }, false},
				"a loss and its delay":   {func(o *testOwner) *testOwner { return o.acceptLoss(0).startLeaseDelay() }, false},
				"a loss and a split":     {func(o *testOwner) *testOwner { return o.acceptLoss(0).startLeaseDelay().restart() }, false},
			} {
				owner := newTestOwner(t)
				request := create(owner).tokenUses[index]
				if isAccepted := test.apply(owner).tryRequest(request); isAccepted != test.keepsToken {
					t.Errorf("%s after %s: request {%.200v} succeeds: %t, expected %t", name, event, request, isAccepted, test.keepsToken)
				}
			}
		}
	}
}

func TestEveryKindWorksAgainAfterAnAcceptedLoss(t *testing.T) {
	for name, create := range storedKinds {
		for index := range create(newTestOwner(t)).tokenUses {
			owner := newTestOwner(t).acceptLoss(0).startLeaseDelay()
			if request := create(owner).tokenUses[index]; !owner.tryRequest(request) {
				t.Errorf("%s: request {%.200v} fails, expected a success", name, request)
			}
		}
	}
}

func TestNoKeyChangesHandsDuringTheLeaseDelay(t *testing.T) {
	for name, create := range storedKinds {
		owner := newTestOwner(t)
		create(owner)
		owner = owner.acceptLoss(3 * time.Hour).startLeaseDelay()
		owner.advanceClock(2 * time.Hour)
		for _, record := range owner.listRecords() {
			if record.Key.Space != records.SpaceIdempotency && record.Token >= uint64(owner.store.jumpVersion) {
				t.Errorf("%s: key %q has been granted with token %d", name, record.Key.Name, record.Token)
			}
		}
		if name != "namespace" {
			continue
		}
		requireEqual(t, "etcd keys in the delay", namespaceOwner{owner}.readHead().KeyCount, 1)
		owner.advanceClock(time.Hour + time.Second)
		requireEqual(t, "etcd keys after the delay", namespaceOwner{owner}.readHead().KeyCount, 0)
	}
}

func TestLeaseDelayHoldsBackOnlyTheReadsOfALockQueue(t *testing.T) {
	owner := newNamespaceOwner(t)
	owner.write(newPutWrite("lock/waiter", "", 0), failureNone)
	newRead := func(isByCreation bool) *api.Request {
		scan := &wire.NamespaceOperation{Scan: &wire.NamespaceScan{Keys: allNamespaceKeys, IsByCreation: isByCreation}}
		return newNamespaceRequest(t, api.Operation_OPERATION_NAMESPACE_READ, &wire.NamespaceRead{Transaction: newNamespaceTransaction(scan)})
	}
	owner.beginLeaseDelay(time.Minute)
	owner.call(newRead(true), statusOverloaded)
	owner.call(newRead(false), statusOK)
	owner.advanceClock(time.Minute)
	owner.call(newRead(true), statusOK)
}

func TestNoKindGrowsAboveAQuotaBeyondTheReserve(t *testing.T) {
	for name, create := range storedKinds {
		owner := newTestOwner(t)
		kind := create(owner)
		if kind.newWrite == nil {
			continue
		}
		owner.isAtQuota = true
		owner.store.SetMayGrow(false)
		owner.store.reserve.end = owner.store.LiveBytes() // The reserve is used up.
		for valueBytes := 100; valueBytes < 2000; valueBytes += 100 {
			if owner.tryRequest(kind.newWrite(make([]byte, valueBytes))); owner.store.getRemainingReserve() < 0 {
				t.Fatalf("%s: a value of %d bytes exceeds the reserve by %d bytes", name, valueBytes, -owner.store.getRemainingReserve())
			}
		}
	}
}

func TestSuccessorOfAnExpiredLeaseDoesNotGrowBeyondTheReserve(t *testing.T) {
	owner := newTestOwner(t)
	owner.call(newAcquisitionRequest(opAcquire, 0), statusOK)
	owner.isAtQuota, owner.now = true, 2*time.Hour
	owner.store.reserve.end = owner.store.LiveBytes()
	owner.call(&api.Request{Operation: opAcquire, Key: []byte(matrixKey), Value: make([]byte, 1000)}, statusQuotaExceeded)
	owner.call(newAcquisitionRequest(opAcquire, 0), statusOK)
}

func TestAcceptedLossFreesTheCompactedHistoryWithoutAWrite(t *testing.T) {
	for _, isWrittenBeforeAFailover := range []bool{false, true} {
		owner := newNamespaceOwner(t)
		owner.write(newPutWrite("key", "value", 0), failureNone)
		expectedBytes := owner.readHead().UsedBytes
		for range 100 {
			owner.write(newPutWrite("key", "value", 0), failureNone)
		}
		if owner.testOwner = owner.acceptLoss(0).startLeaseDelay(); isWrittenBeforeAFailover {
			owner.write(&wire.NamespaceWrite{Update: &wire.NamespaceSettings{QuotaBytes: 1 << 20}}, failureNone)
			owner.testOwner = owner.restart()
		}
		owner.finishSweeps()
		requireEqual(t, "used bytes", owner.readHead().UsedBytes, expectedBytes)
		requireEqual(t, "keys", len(owner.scan(0).Transaction.Results[0].Keys), 1)
	}
}

func TestLeaseDelayOfAnAcceptedLossIsExtendedOnlyWhileItLasts(t *testing.T) {
	newExtension := func() *api.Request { return &api.Request{Operation: opRaise, LeaseDelayMs: new(uint64(60_000))} }
	owner := newTestOwner(t).acceptLoss(time.Second).startLeaseDelay()
	owner.call(newExtension(), statusOK)
	owner.expectLeaseDelay(time.Minute)
	owner.now += 2 * time.Minute
	owner.appendMaintenance()
	owner.call(newExtension(), statusOverloaded)
	owner.call(newExtension(), statusConditionFailed)
}

func TestLaterClusterVersionServesNoBackupOfThisRelease(t *testing.T) {
	owner := newTestOwner(t)
	list := &api.Request{Operation: opList, ListKind: api.ListKind_LIST_KIND_IDEMPOTENCY_KEYS}
	owner.call(list, statusOK)
	owner.evaluator.SetClusterVersion(lastFullySavedVersion + 1)
	owner.call(list, statusInvalid)
}
