package kv

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/validation"
)

// attempt is a write that can be sent again. outcome is nil while it has no stored outcome.
type attempt struct {
	request        *api.Request
	outcome        *api.Response
	outcomeVersion ids.Version
}

// transfer is a snapshot in progress.
type transfer struct {
	cursor *Cursor
	loader *Loader
}

// machine runs random requests on an owner and on the model, and feeds the log to other copies.
type machine struct {
	*testOwner
	random    *rapid.T
	model     *model
	attempts  []*attempt
	parked    map[uint64]*api.Request
	transfers []transfer
	// copies holds stores that have followed the log from the start, from a snapshot, or from a split.
	copies []*Store
}

func TestOwnerMatchesModelAndCopiesConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m := &machine{testOwner: newTestOwner(t), random: t, model: newModel(), parked: map[uint64]*api.Request{}}
		m.copies = []*Store{New(childRanges[0]), New(childRanges[1])}
		actions := []func(){
			m.sendRequest, m.sendRequest, m.sendRequest, m.sendRequest, m.sendRequest, m.sendRequest, m.sendRetry, m.sendRetry,
			m.sendWatch, m.sendList, m.applySome, m.applySome, m.passTime, m.maintain, m.startTransfer, m.continueTransfers, m.splitCopy,
		}
		for range rapid.IntRange(20, 400).Draw(t, "step count") {
			choose(m, actions...)()
		}
		m.checkCopies()
		m.checkVersionsRise()
	})
}

func choose[T any](m *machine, options ...T) T {
	return options[rapid.IntRange(0, len(options)-1).Draw(m.random, "option")]
}

func (m *machine) drawKey() []byte { return []byte(choose(m, "{t}a", "{t}ab", "t", "b", "c", "d")) }

func (m *machine) drawValue() []byte {
	return bytes.Repeat([]byte{byte(m.callCount)}, choose(m, 0, 1, 1, 20, 20, 100))
}

// drawNumber returns, most often, the number that lets a request succeed.
func (m *machine) drawNumber(current uint64) uint64 {
	return choose(m, current, current, current, 0, 1)
}

func (m *machine) drawRequest() *api.Request {
	request := &api.Request{Key: m.drawKey(), Operation: choose(m, opEnqueue, opEnqueue, opRenew, opRelease, opCancel, opRefresh,
		opWait, opGet, opPut, opDelete, opAcquire, opRevoke, opTransaction, opTransaction, opTransaction, opResetFence)}
	record := cmp.Or(m.model.records[string(request.Key)], m.model.reservations[string(request.Key)])
	switch request.Operation {
	case opRevoke:
		request.IsImmediate = choose(m, false, false, true)
	case opPut, opDelete, opRenew, opRelease:
		request.Token, request.IfVersion = m.drawNumber(record.token), choose(m, 0, m.drawNumber(record.version))
		request.Value, request.HasValue, request.TtlMs = m.drawValue(), choose(m, false, true), choose[uint32](m, 0, 100, 3000)
		request.IfAbsent = request.Operation == opPut && choose(m, false, false, true)
	case opAcquire, opEnqueue:
		request.Value, request.Holder, request.TtlMs = m.drawValue(), m.drawValue(), choose[uint32](m, 1000, 2000, 60_000)
	case opRefresh, opCancel, opWait:
		tickets := []uint64{record.ticket}
		for _, waiter := range m.model.queues[string(request.Key)] {
			tickets = append(tickets, waiter.ticket)
		}
		request.Ticket = max(choose(m, tickets...), 1)
	case opTransaction:
		request.Key, request.Transaction = nil, m.drawTransaction()
	}
	return request
}

func (m *machine) drawTransaction() *api.Transaction {
	transaction := &api.Transaction{}
	for range choose(m, 1, 2, 3, 5) {
		key := choose(m, "{t}a", "{t}ab", "t")
		record := m.model.records[key]
		transaction.Operations = append(transaction.Operations, &api.TransactionOperation{
			Operation: choose(m, opPut, opGet, opDelete), Key: []byte(key), Value: m.drawValue(), Token: m.drawNumber(record.token),
		})
		if condition := choose(m, nil, nil, nil, &api.Condition{Absent: true},
			&api.Condition{Version: max(record.version, 1)}, &api.Condition{Token: max(record.token, 1)}); condition != nil {
			condition.Key = []byte(key)
			transaction.Conditions = append(transaction.Conditions, condition)
		}
	}
	for range choose(m, 0, 0, 1, 1, 2) {
		fence := &api.Fence{LeaseKey: []byte(choose(m, "b", "b", "b", "c")), Token: choose[uint64](m, 1, 2, 3, 1<<63)}
		key := []byte(choose(m, "{t}a", "{t}a", "{t}ab", "t"))
		transaction.Conditions = append(transaction.Conditions, &api.Condition{Key: key, Fence: fence})
	}
	return transaction
}

func (m *machine) sendRequest() {
	request := m.drawRequest()
	if status, _ := validation.Validate(request); status != statusOK {
		return
	}
	write := &attempt{request: request}
	m.evaluateOnBoth(write, request)
	if request.IsWrite() {
		m.attempts = append(m.attempts, write)
	}
}

// evaluateOnBoth sends an attempt that has no stored outcome.
func (m *machine) evaluateOnBoth(write *attempt, request *api.Request) {
	eventCount := len(m.model.events)
	expected := m.model.execute(request)
	response, decision := m.submit(request)
	isLogged := request.IsWrite() && (expected.Status == statusOK || request.IsRetry || len(m.model.events) > eventCount)
	requireEqual(m.t, "has entry", decision.Entry != nil, isLogged)
	if isLogged {
		write.outcome, write.outcomeVersion = expected, ids.Version(m.model.version)
		m.model.finishEntry()
	} else {
		m.checkWaitIndex(request, response, decision)
	}
	response.CommitVersion, response.Message = 0, ""
	requireResponse(m.t, request, response, expected)
}

// checkWaitIndex requires that a read waits for the last change of its key, and reveals no later version.
func (m *machine) checkWaitIndex(request *api.Request, response *api.Response, decision Decision) {
	committed := m.getAwaitedVersion(decision)
	lastChanges := m.model.getEvents(&api.Request{Key: request.Key, AfterVersion: committed}, m.model.version)
	if len(lastChanges) > 0 || max(response.CommitVersion, response.Version) > committed || decision.WaitIndex > m.getTailIndex() {
		m.t.Fatalf("request {%v}: response {%v} is sent at index %d, with later changes %v", request, response, committed, lastChanges)
	}
}

// getAwaitedVersion returns the version that has committed when the response to a read is sent.
func (m *machine) getAwaitedVersion(decision Decision) uint64 {
	return m.model.lastVersions[max(decision.WaitIndex, m.store.AppliedIndex())]
}

func (m *machine) sendRetry() {
	if len(m.attempts) == 0 {
		return
	}
	write := choose(m, m.attempts[max(len(m.attempts)-choose(m, 3, 1000), 0):]...)
	request := proto.CloneOf(write.request)
	request.IsRetry = true
	if choose(m, false, false, true) {
		request = &api.Request{
			Operation: opResolve, Key: validation.GetRoutedKey(request), Sequence: request.Sequence, SeenVersion: request.SeenVersion, IsRetry: true,
		}
	}
	isStored := write.outcome != nil && write.outcomeVersion > m.store.evictionPoint
	if !isStored && ids.Version(request.SeenVersion) >= m.store.evictionPoint {
		m.evaluateOnBoth(write, request)
		return
	}
	response, decision := m.submit(request)
	requireEqual(m.t, "has entry", decision.Entry != nil, false)
	if !isStored {
		requireEqual(m.t, "status", response.Status, statusOutcomeExpired)
		return
	}
	requireEqual(m.t, "waits for the outcome", m.getAwaitedVersion(decision) >= uint64(write.outcomeVersion), true)
	response.CommitVersion, response.Message = 0, ""
	response.Holder, response.TtlMs = write.outcome.Holder, write.outcome.TtlMs
	if request.Operation == opResolve && response.Status == statusOK {
		response.Token, response.Ticket = max(response.Token, write.outcome.Token), max(response.Ticket, write.outcome.Ticket)
	}
	requireResponse(m.t, request, response, write.outcome)
}

func (m *machine) sendWatch() {
	applied := uint64(m.store.CommitVersion())
	m.sendQuery(&api.Request{
		Operation: opWatch, Key: choose(m, m.drawKey(), []byte("{")), IsPrefix: choose(m, false, true), SkipRenewals: choose(m, false, true),
		AfterVersion: applied - min(applied, choose[uint64](m, 0, 0, 5, 50)), WaitMs: choose[uint32](m, 0, 500, 5000), Limit: choose[uint32](m, 0, 1, 3),
	})
}

func (m *machine) sendList() {
	m.sendQuery(&api.Request{
		Operation: opList, Key: choose(m, nil, m.drawKey()), StartAfter: choose(m, nil, m.drawKey()), Limit: choose[uint32](m, 100, 1, 2),
	})
}

func (m *machine) sendQuery(request *api.Request) {
	response, decision := m.submit(request)
	if request.Operation == opList {
		request.AfterVersion = m.model.version - 1 // checkQuery requires a page that is at least as new.
	}
	if decision.IsParked {
		m.parked[m.callCount] = request
	} else {
		m.checkQuery(request, response)
	}
}

func (m *machine) checkQuery(request *api.Request, response *api.Response) {
	through := response.CommitVersion
	requireEqual(m.t, "commit_version is in range", request.AfterVersion <= through && through <= uint64(m.store.CommitVersion()), true)
	if request.Operation == opWatch {
		requireEqual(m.t, "has_more", response.HasMore, len(m.model.getEvents(request, uint64(m.store.CommitVersion()))) > len(response.Events))
		requireResponse(m.t, request, response, &api.Response{CommitVersion: through, HasMore: response.HasMore, Events: m.model.getEvents(request, through)})
		return
	}
	past := newModel()
	for _, event := range m.model.getEvents(&api.Request{IsPrefix: true}, through) {
		record := event.Record
		past.records[string(record.Key)] = modelRecord{
			value: string(record.Value), holder: string(record.Holder), version: record.Version, token: record.Token, ttlMs: record.TtlMs,
		}
		if event.Type == api.EventType_EVENT_TYPE_DELETE || event.Type >= api.EventType_EVENT_TYPE_RELEASE {
			delete(past.records, string(record.Key))
		}
	}
	expected := past.list(request)
	expected.CommitVersion = through
	requireResponse(m.t, request, response, expected)
}

func (m *machine) applySome() {
	m.applyThrough(m.store, min(m.store.AppliedIndex()+choose[ids.LogIndex](m, 1000, 1, 2), m.getTailIndex()))
	for len(m.model.applyTimes) < int(m.model.lastVersions[m.store.AppliedIndex()]) {
		m.model.applyTimes = append(m.model.applyTimes, m.now)
	}
	ready, applied := m.takeReady(), uint64(m.store.CommitVersion())
	for _, callID := range slices.Sorted(maps.Keys(m.parked)) {
		request := m.parked[callID]
		if response, isReady := ready[callID]; isReady {
			m.checkQuery(request, response)
			delete(m.parked, callID)
		} else if request.Operation == opList && request.AfterVersion <= applied || len(m.model.getEvents(request, applied)) > 0 {
			m.t.Fatalf("request {%v} is still parked at version %d", request, applied)
		}
	}
}

func (m *machine) passTime() {
	m.now += choose(m, 100*time.Millisecond, time.Second, time.Second, 8*time.Second)
	m.model.now = m.now
}

func (m *machine) maintain() {
	hasExpired, entryCount := m.model.hasExpiredRecord(), m.appendMaintenance()
	if entryCount > 1 || hasExpired && entryCount == 0 {
		m.t.Fatalf("%d maintenance entries, with an expiry due: %v", entryCount, hasExpired)
	}
	if entryCount == 0 {
		return
	}
	// The order of one entry's expiries is unspecified, so the model takes the owner's.
	effects, err := decodeEntry(nil, m.log[len(m.log)-1], ids.Version(m.model.version))
	requireNoError(m.t, err)
	for _, decoded := range effects {
		if key := decoded.record.Key; decoded.event == api.EventType_EVENT_TYPE_EXPIRE {
			m.model.expireLease(string(key.Name))
		} else if key.Space == records.SpaceWaiter {
			m.model.expireWaiter(string(key.Name), key.Number)
		}
	}
	m.model.finishEntry()
	requireEqual(m.t, "an expiry is due after maintenance", m.model.hasExpiredRecord(), false)
}

// checkVersionsRise requires that each event has a higher version than the previous event of its key.
func (m *machine) checkVersionsRise() {
	lastVersions := map[string]uint64{}
	for _, event := range m.call(&api.Request{Operation: opWatch, IsPrefix: true}, statusOK).Events {
		key := string(event.Record.Key)
		if event.Record.Version <= lastVersions[key] {
			m.t.Fatalf("event {%v} follows version %d of its key", event, lastVersions[key])
		}
		lastVersions[key] = event.Record.Version
	}
}

func (m *machine) startTransfer() {
	if len(m.transfers) < 3 {
		m.transfers = append(m.transfers, transfer{m.store.NewCursor(), NewLoader(choose(m, allHashes, childRanges[0], childRanges[1]), true)})
	}
}

func (m *machine) continueTransfers() {
	m.transfers = slices.DeleteFunc(m.transfers, func(snapshot transfer) bool {
		chunk, isLast := snapshot.cursor.Next(nil, choose(m, 1, 100, 500), m.now)
		requireNoError(m.t, snapshot.loader.Add(chunk, m.now))
		if isLast {
			store, err := snapshot.loader.Finish()
			requireNoError(m.t, err)
			m.copies = append(m.copies, store)
		}
		return isLast
	})
}

func (m *machine) splitCopy() {
	parent := New(allHashes)
	m.applyThrough(parent, m.store.AppliedIndex())
	requireEqual(m.t, "replica's state hash", parent.StateHash(), m.store.StateHash())
	left, right := parent.Split(childRanges[0], childRanges[1])
	m.copies = append(m.copies, left, right)
}

// checkCopies requires that all copies of a range are equal, however they came about.
func (m *machine) checkCopies() {
	for len(m.transfers) > 0 {
		m.continueTransfers()
	}
	m.commit()
	requireEqual(m.t, "record count", m.store.RecordCount(), len(m.model.records))
	requireEqual(m.t, "pending record count", m.evaluator.pending.writes.Len(), 0)
	for _, store := range m.copies {
		m.applyThrough(store, m.getTailIndex())
		expected := copyStore(m.t, m.store, m.now, store.hashes, true)
		requireEqual(m.t, "state hash", store.StateHash(), expected.StateHash())
		requireEqual(m.t, "live bytes", store.LiveBytes(), expected.LiveBytes())
		requireEqual(m.t, "state hash of a snapshot", copyStore(m.t, store, m.now, store.hashes, true).StateHash(), expected.StateHash())
		m.checkFences(store)
	}
}

// checkFences requires that store, as an owner, lists exactly the model's fences in its range.
func (m *machine) checkFences(store *Store) {
	expected, actual := &api.Response{}, &api.Response{}
	for _, key := range slices.Sorted(maps.Keys(m.model.fences)) {
		if store.hashes.Contains(routing.HashKey([]byte(key))) {
			expected.Records = append(expected.Records, &api.Record{Key: []byte(key), Fence: m.model.fences[key]})
		}
	}
	owner := takeOver(m.t, store, m.now)
	request := &api.Request{Operation: opList, ListKind: api.ListKind_LIST_KIND_FENCES, Limit: 1}
	for hasMore := true; hasMore; {
		page := owner.call(request, statusOK)
		actual.Records = append(actual.Records, page.Records...)
		hasMore, request.StartAfter = page.HasMore, page.NextStartAfter
	}
	requireResponse(m.t, request, actual, expected)
}
