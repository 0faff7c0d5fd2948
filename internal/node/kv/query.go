package kv

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// Bounds on a LIST page and on a WATCH response.
const (
	defaultPageLength = 1000
	maxPageLength     = 10_000
	maxPageBytes      = 1 << 20
)

// query is a LIST, LEASE_HISTORY, WATCH, NAMESPACE_WATCH or LOCK_WAIT: a read that may have to wait.
type query struct {
	operation  api.Operation
	listKind   api.ListKind
	holder     string
	key        []byte
	startAfter []byte
	// namespaceCall is the value of a NAMESPACE_WATCH.
	namespaceCall string
	// after is the cursor of a WATCH, or the version that must be applied before a LIST is answered.
	after      ids.Version
	lockTicket uint64
	// sessionKey and sessionToken select the records of a LIST of attached ones.
	sessionKey   string
	sessionToken uint64
	// startAfterHash continues a LIST of idempotency keys.
	startAfterHash uint64
	// startToken continues a LIST that includesHolders.
	startToken      uint64
	includesHolders bool
	limit           int
	maxValueBytes   int
	isPrefix        bool
	omitsValues     bool
	skipsRenewals   bool
}

func (e *Evaluator) answerOrPark(request *api.Request, response *api.Response, callRef CallRef) (isParked bool) {
	read := &e.query
	defer func() { e.query = query{} }()
	*read = query{
		operation: request.Operation, key: request.Key, startAfter: request.StartAfter,
		after: ids.Version(request.AfterVersion), lockTicket: request.Ticket, limit: int(min(request.Limit, maxPageLength)),
		isPrefix: request.IsPrefix, omitsValues: request.KeysOnly, skipsRenewals: request.SkipRenewals,
		listKind: request.ListKind, holder: string(request.Holder), includesHolders: request.WithHolders, startToken: request.StartToken,
		sessionKey: string(request.SessionKey), sessionToken: request.SessionToken,
		namespaceCall: string(request.Value), maxValueBytes: int(request.MaxValueBytes),
	}
	if read.limit == 0 {
		read.limit = defaultPageLength
	}
	wait := min(time.Duration(request.WaitMs)*time.Millisecond, api.MaxWait)
	if read.readsCommittedState() {
		read.after, read.startAfterHash = e.tailVersion, request.IdempotencyHash
	}
	if e.answer(read, response) || wait == 0 && !read.readsCommittedState() {
		return false
	}
	if !e.parked.hasCapacity(read) {
		*response = api.Response{
			Status:  api.Status_STATUS_OVERLOADED,
			Message: fmt.Sprintf("the partition already has %d waiting requests", e.parked.count),
		}
		return false
	}
	e.parked.add(read, callRef, e.now+wait)
	return true
}

// answer sets response to what read would return now, and reports whether there is no reason to wait.
func (e *Evaluator) answer(read *query, response *api.Response) (isFinal bool) {
	if read.readsCommittedState() && e.store.version < read.after {
		return false
	}
	return getOperation(read.operation).query(e, read, response)
}

// TakeReady visits the response to each parked request that Apply has woken or whose wait has ended.
// A response is valid during its visit, and must be sent as for a Decision with that wait index.
// The version is the one that Close would have visited, and so is below every event of a WATCH response.
// It leaves the rest to a later call once the responses reach maxBytes, and takes O(1) time when there is none.
func (e *Evaluator) TakeReady(now time.Duration, maxBytes int, visit func(CallRef, *api.Response, ids.LogIndex, ids.Version)) {
	e.parked.wakeExpired(now, e.store.version)
	if e.parked.ready.Len() == 0 || maxBytes <= 0 {
		return
	}
	var answered parkedRequest // It is a copy of the request for which response was built.
	var waitIndex ids.LogIndex
	response, responseBytes := new(api.Response), 0
	for e.parked.ready.Len() > 0 && maxBytes > 0 {
		request := e.parked.ready.Pop()
		if !request.hasSameAnswer(&answered) {
			e.beginCall(now)
			*response = api.Response{}
			e.answer(&request.query, response)
			answered, waitIndex = *request, e.finishRead(response)
			responseBytes = response.SizeVT()
		}
		maxBytes -= responseBytes
		visit(request.callRef, response, waitIndex, request.getWatchedVersion())
		e.parked.remove(request)
	}
}

func (q *query) readsCommittedState() bool { return getOperation(q.operation).readsCommittedState }

func (e *Evaluator) answerWatch(read *query, response *api.Response) (isFinal bool) {
	after := read.after
	if !read.isPrefix && after >= e.store.jumpVersion {
		after = max(after, e.getUnchangedThrough(read.key, after))
	}
	needsRenewals := !read.skipsRenewals && e.store.mayHaveRenewals(read.key, read.isPrefix, after)
	if floor := e.store.history.getFloor(!needsRenewals); after < floor || after > e.tailVersion {
		response.Status = api.Status_STATUS_HISTORY_LOST
		response.Message = fmt.Sprintf("after_version %d is outside the stored history, from version %d to %d",
			read.after, floor, e.store.version)
		return true
	}
	e.dependency = after
	e.collectEvents(read, after, needsRenewals, response)
	// An owner of release 0.4.0 can have written a version whose events no page holds.
	if response.SizeVT() > maxResultBytes {
		*response = api.Response{
			Status: api.Status_STATUS_HISTORY_LOST,
			Message: fmt.Sprintf("the %d events of version %d exceed the limit of %d bytes",
				len(response.Events), response.Events[0].Record.Version, maxResultBytes),
		}
		return true
	}
	return len(response.Events) > 0
}

// getUnchangedThrough returns the commit version if the key name exists and has had no event above after, or else 0.
func (e *Evaluator) getUnchangedThrough(name []byte, after ids.Version) ids.Version {
	if _, encoded := e.store.table.Find(records.Key{Name: name}); encoded != nil {
		var record records.Record
		if record.MustDecode(encoded); record.Version <= after {
			return e.store.version
		}
	}
	return 0
}

// collectEvents adds the matching events above after to response. It ends a full page before the first event of
// a version, and then sets commit_version to the version before.
func (e *Evaluator) collectEvents(read *query, after ids.Version, needsRenewals bool, response *api.Response) {
	changes, renewals := e.store.history.changes.readMatching(read.key, read.isPrefix, after), eventReader{}
	if needsRenewals {
		renewals = e.store.history.renewals.readMatching(read.key, read.isPrefix, after)
	}
	var record records.Record
	var version ids.Version
	pageBytes, earlierCount := 0, 0 // earlierCount counts the events below version
	for changes.hasEvent() || renewals.hasEvent() {
		reader := &changes
		if !changes.hasEvent() || renewals.hasEvent() && renewals.event.version < changes.event.version {
			reader = &renewals
		}
		stored := reader.event
		reader.advance()
		if !read.matches(records.DecodeKey(stored.encoded).Name) {
			continue
		}
		if stored.version != version {
			version, earlierCount = stored.version, e.results.events.usedCount
		}
		if record.MustDecode(stored.encoded); read.omitsValues {
			record.Value = nil
		}
		pageBytes += getRecordBytes(&record)
		if earlierCount > 0 && (e.results.events.usedCount >= read.limit || pageBytes > maxPageBytes) {
			response.Events = e.results.events.getAll()[:earlierCount]
			response.HasMore, response.CommitVersion = true, uint64(version-1)
			return
		}
		e.addEvent(stored.kind, &record)
	}
	response.Events = e.results.events.getAll()
}

func (q *query) matches(name []byte) bool { return isMatch(name, q.key, q.isPrefix) }
