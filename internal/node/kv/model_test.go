package kv

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/api"
)

// modelRecord is a plain record, a lease or a waiter.
type modelRecord struct {
	value, holder          string
	version, token, ticket uint64
	ttlMs                  uint32
	// The TTL starts when startVersion is applied.
	startVersion uint64
	// isUnrenewed marks a grant to a waiter until its first renewal.
	isUnrenewed bool
}

func (r *modelRecord) describe(key string) *api.Record {
	return &api.Record{Key: []byte(key), Value: []byte(r.value), Version: r.version, Token: r.token, Holder: []byte(r.holder), TtlMs: r.ttlMs}
}

// model is a direct implementation of docs/internals/protocol.md. Its state is the tail's.
type model struct {
	records map[string]modelRecord
	queues  map[string][]modelRecord
	// reservations holds the revoked leases whose keys are not yet free. Their TTL is what remained.
	reservations map[string]modelRecord
	fences       map[string]*api.Fence
	events       []*api.Event
	// version is that of the next change.
	version uint64
	// lastVersions[i] is the last version of the entry at index i.
	lastVersions []uint64
	// freedKeys holds the keys with waiters that the entry under construction has removed.
	freedKeys []string
	// applyTimes[v-1] is the time at which version v was applied.
	applyTimes []time.Duration
	now        time.Duration
}

func newModel() *model {
	return &model{
		records: map[string]modelRecord{}, queues: map[string][]modelRecord{}, fences: map[string]*api.Fence{},
		reservations: map[string]modelRecord{},
		version:      1, lastVersions: []uint64{0},
	}
}

func (m *model) getRemainingTTL(record modelRecord) time.Duration {
	ttl := time.Duration(record.ttlMs) * time.Millisecond
	if record.version > uint64(len(m.applyTimes)) {
		return ttl
	}
	if record.isUnrenewed {
		ttl = min(ttl, api.GrantTimeout)
	}
	return m.applyTimes[record.startVersion-1] + ttl - m.now
}

func (m *model) isExpired(record modelRecord) bool {
	return record.ttlMs != 0 && m.getRemainingTTL(record) <= 0
}

func (m *model) isReserved(key string) bool { return m.reservations[key].token != 0 }

func (m *model) revoke(request *api.Request) *api.Response {
	key := string(request.Key)
	switch record, exists := m.records[key]; {
	case !exists && request.IsImmediate && m.isReserved(key):
		m.remove(key, api.EventType_EVENT_TYPE_RELEASE)
	case !exists:
		return &api.Response{Status: statusNotFound}
	case record.token == 0:
		return m.describe(key, statusConditionFailed)
	default:
		m.remove(key, api.EventType_EVENT_TYPE_RELEASE)
		m.events[len(m.events)-1].IsRevocation = true
		if !request.IsImmediate && !m.isExpired(record) {
			m.freedKeys = nil
			m.reservations[key] = modelRecord{
				holder: record.holder, token: record.token, ticket: record.ticket, version: m.version, startVersion: m.version,
				ttlMs: uint32(m.getRemainingTTL(record).Milliseconds()),
			}
		}
	}
	return &api.Response{Version: m.version}
}

func (m *model) store(key string, record modelRecord, event api.EventType) {
	if record.version = m.version; event != api.EventType_EVENT_TYPE_PUT {
		record.startVersion = m.version
	}
	if event == api.EventType_EVENT_TYPE_ACQUIRE {
		record.token = m.version
	}
	m.records[key] = record
	m.events = append(m.events, &api.Event{Type: event, Record: record.describe(key)})
}

// remove deletes key. leaseEvent is the event if it is a lease.
func (m *model) remove(key string, leaseEvent api.EventType) {
	record, exists := m.records[key]
	if !exists {
		record = m.reservations[key]
	}
	delete(m.records, key)
	delete(m.reservations, key)
	if record.version, record.value = m.version, ""; record.token == 0 {
		leaseEvent = api.EventType_EVENT_TYPE_DELETE
	}
	m.events = append(m.events, &api.Event{Type: leaseEvent, Record: record.describe(key)})
	if len(m.queues[key]) > 0 {
		m.freedKeys = append(m.freedKeys, key)
	}
}

// handOff grants the freed keys at the next version.
func (m *model) handOff() {
	m.version++
	for _, key := range m.freedKeys {
		m.grantToWaiter(key)
	}
	m.freedKeys = nil
}

func (m *model) finishEntry() {
	if len(m.freedKeys) > 0 {
		m.handOff()
	}
	m.lastVersions = append(m.lastVersions, m.version)
	m.version++
}

func (m *model) grantToWaiter(key string) {
	for len(m.queues[key]) > 0 {
		waiter := m.queues[key][0]
		if m.queues[key] = m.queues[key][1:]; !m.isExpired(waiter) {
			waiter.isUnrenewed = true
			m.store(key, waiter, api.EventType_EVENT_TYPE_ACQUIRE)
			return
		}
	}
}

// hasExpiredRecord reports whether any lease or waiter is due to expire.
func (m *model) hasExpiredRecord() bool {
	for _, records := range []map[string]modelRecord{m.records, m.reservations} {
		for key, record := range records {
			if m.isExpired(record) || slices.ContainsFunc(m.queues[key], m.isExpired) {
				return true
			}
		}
	}
	return false
}

// expireLease ends the lease on key if it is due.
func (m *model) expireLease(key string) {
	if m.isExpired(m.records[key]) || m.isExpired(m.reservations[key]) {
		m.remove(key, api.EventType_EVENT_TYPE_EXPIRE)
	}
	if len(m.freedKeys) > 0 {
		m.handOff()
	}
}

// expireWaiter removes the waiter with ticket if it is due.
func (m *model) expireWaiter(key string, ticket uint64) {
	m.queues[key] = slices.DeleteFunc(m.queues[key], func(waiter modelRecord) bool {
		return waiter.ticket == ticket && m.isExpired(waiter)
	})
}

// describe returns a response with the key's version and lease.
func (m *model) describe(key string, status api.Status) *api.Response {
	if status == statusLeaseLost || status == statusNotFound {
		return &api.Response{Status: status}
	}
	record := m.records[key]
	return &api.Response{Status: status, Version: record.version, Token: record.token, Holder: []byte(record.holder), TtlMs: record.ttlMs}
}

func (m *model) findWaiter(request *api.Request) int {
	return slices.IndexFunc(m.queues[string(request.Key)], func(waiter modelRecord) bool { return waiter.ticket == request.Ticket })
}

func (m *model) execute(request *api.Request) *api.Response {
	key := string(request.Key)
	record, exists := m.records[key]
	switch request.Operation {
	case opGet:
		if !exists {
			return &api.Response{Status: statusNotFound}
		}
		response := m.describe(key, statusOK)
		response.Value = []byte(record.value)
		return response
	case opAcquire, opEnqueue:
		return m.acquire(request)
	case opRefresh, opCancel, opWait:
		return m.useTicket(request)
	case opTransaction:
		return m.runTransaction(request.Transaction)
	case opResolve:
		return &api.Response{Status: statusNeverApplied}
	case opRevoke:
		return m.revoke(request)
	case opRelease, opDelete:
		if m.isReserved(key) && request.Token == m.reservations[key].token && request.IfVersion == 0 {
			m.remove(key, api.EventType_EVENT_TYPE_RELEASE)
		}
		return m.write(request)
	case opResetFence:
		if m.fences[key] == nil {
			return &api.Response{Status: statusNotFound}
		}
		delete(m.fences, key)
		return &api.Response{Version: m.version}
	default:
		return m.write(request)
	}
}

func (m *model) write(request *api.Request) *api.Response {
	key := string(request.Key)
	record, exists := m.records[key]
	switch {
	case request.Token != 0 && request.Token != record.token:
		return m.describe(key, statusLeaseLost)
	case request.IfAbsent && exists, request.IfVersion != 0 && request.IfVersion != record.version:
		return m.describe(key, statusConditionFailed)
	case request.Token != record.token, request.Operation == opPut && m.isReserved(key):
		return m.describe(key, statusLeaseHeld)
	case request.Operation == opPut:
		record.value = string(request.Value)
		m.store(key, record, api.EventType_EVENT_TYPE_PUT)
	case request.Operation == opRenew:
		if record.ttlMs = max(record.ttlMs, request.TtlMs); request.HasValue {
			record.value = string(request.Value)
		}
		record.isUnrenewed = false
		m.store(key, record, api.EventType_EVENT_TYPE_RENEW)
	case !exists:
		return m.describe(key, statusNotFound)
	default:
		m.remove(key, api.EventType_EVENT_TYPE_RELEASE)
		return &api.Response{Version: m.version}
	}
	return m.describe(key, statusOK)
}

func (m *model) acquire(request *api.Request) *api.Response {
	key := string(request.Key)
	if m.isExpired(m.records[key]) || m.isExpired(m.reservations[key]) {
		m.remove(key, api.EventType_EVENT_TYPE_EXPIRE)
		m.handOff()
	}
	lease := modelRecord{
		value: string(request.Value), holder: string(request.Holder), ttlMs: request.TtlMs, version: m.version, startVersion: m.version,
	}
	if request.Operation == opEnqueue {
		lease.ticket = m.version
	}
	switch record, exists := m.records[key]; {
	case !exists && !m.isReserved(key):
		m.store(key, lease, api.EventType_EVENT_TYPE_ACQUIRE)
		response := m.describe(key, statusOK)
		response.Ticket = lease.ticket
		return response
	case exists && record.token == 0:
		return m.describe(key, statusConditionFailed)
	case request.Operation == opAcquire:
		return m.describe(key, statusLeaseHeld)
	}
	m.queues[key] = append(m.queues[key], lease)
	return &api.Response{Version: m.version, Ticket: lease.ticket}
}

func (m *model) useTicket(request *api.Request) *api.Response {
	key, index := string(request.Key), m.findWaiter(request)
	isGranted := m.records[key].ticket == request.Ticket
	switch {
	case request.Operation == opWait:
		response := &api.Response{}
		if isGranted {
			response = m.describe(key, statusOK)
		} else if index < 0 {
			response.Status = statusLeaseLost
		}
		response.Ticket = request.Ticket
		return response
	case !isGranted && index < 0:
		if request.Operation == opCancel && m.reservations[key].ticket == request.Ticket {
			m.remove(key, api.EventType_EVENT_TYPE_RELEASE)
		}
		return &api.Response{Status: statusLeaseLost}
	case request.Operation == opRefresh:
		if !isGranted {
			m.queues[key][index].version, m.queues[key][index].startVersion = m.version, m.version
		}
		return &api.Response{Version: m.version, Ticket: request.Ticket}
	case isGranted:
		m.remove(key, api.EventType_EVENT_TYPE_RELEASE)
	default:
		m.queues[key] = slices.Delete(m.queues[key], index, index+1)
		return &api.Response{Version: m.version, Ticket: request.Ticket}
	}
	return &api.Response{Version: m.version}
}

func (m *model) isConditionFalse(condition *api.Condition) bool {
	if fence := condition.Fence; fence != nil {
		stored := m.fences[string(condition.Key)]
		return stored != nil && (stored.Token > fence.Token || string(stored.LeaseKey) != string(fence.LeaseKey))
	}
	record, exists := m.records[string(condition.Key)]
	return condition.Absent == exists || condition.Version != 0 && condition.Version != record.version ||
		condition.Token != 0 && condition.Token != record.token
}

func (m *model) runTransaction(transaction *api.Transaction) *api.Response {
	for index, condition := range transaction.Conditions {
		if m.isConditionFalse(condition) {
			response := m.describe(string(condition.Key), statusConditionFailed)
			response.FailedCondition = uint32(index)
			for tokenIndex, other := range transaction.Conditions {
				if other.Token != 0 && other.Token != m.records[string(other.Key)].token {
					response.FailedTokenConditions = append(response.FailedTokenConditions, uint32(tokenIndex))
				}
			}
			return response
		}
	}
	draft := &model{records: maps.Clone(m.records), reservations: m.reservations, version: m.version}
	response, writtenKeys := &api.Response{}, []string{}
	for index, operation := range transaction.Operations {
		key := string(operation.Key)
		if record := draft.records[key]; operation.Operation == opGet {
			response.Records = append(response.Records, record.describe(key))
			continue
		}
		result := draft.write(&api.Request{Operation: operation.Operation, Key: operation.Key, Value: operation.Value, Token: operation.Token})
		if result.Status != statusOK && result.Status != statusNotFound {
			failure := m.describe(key, result.Status)
			failure.FailedOperationNumber = uint32(index + 1)
			return failure
		}
		response.Version, response.Records = m.version, append(response.Records, &api.Record{Key: operation.Key, Version: result.Version})
		writtenKeys = append(slices.DeleteFunc(writtenKeys, func(other string) bool { return other == key }), key)
	}
	for _, condition := range transaction.Conditions {
		if condition.Fence != nil {
			m.fences[string(condition.Key)], response.Version = condition.Fence, m.version
		}
	}
	for _, key := range writtenKeys {
		if record, exists := draft.records[key]; exists {
			m.store(key, record, api.EventType_EVENT_TYPE_PUT)
		} else if _, existed := m.records[key]; existed {
			m.remove(key, api.EventType_EVENT_TYPE_RELEASE)
		}
	}
	return response
}

func (m *model) list(request *api.Request) *api.Response {
	response := &api.Response{}
	for _, key := range slices.Sorted(maps.Keys(m.records)) {
		if record := m.records[key]; strings.HasPrefix(key, string(request.Key)) && key > string(request.StartAfter) {
			if response.HasMore = len(response.Records) == int(request.Limit); response.HasMore {
				break
			}
			response.Records = append(response.Records, record.describe(key))
		}
	}
	return response
}

// getEvents returns the events that match a watch, up to the version through.
func (m *model) getEvents(request *api.Request, through uint64) []*api.Event {
	return slices.DeleteFunc(slices.Clone(m.events), func(event *api.Event) bool {
		suffix, hasPrefix := strings.CutPrefix(string(event.Record.Key), string(request.Key))
		return event.Record.Version <= request.AfterVersion || event.Record.Version > through || !hasPrefix ||
			!request.IsPrefix && suffix != "" || request.SkipRenewals && event.Type == api.EventType_EVENT_TYPE_RENEW
	})
}
