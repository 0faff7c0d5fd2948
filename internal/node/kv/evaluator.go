package kv

import (
	"fmt"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/validation"
)

// Decision tells the owner what to do with an evaluated request.
type Decision struct {
	// Entry, if not nil, must be appended as the next entry, and the response sent once it has committed.
	// It is valid until the next call on the Evaluator.
	Entry []byte
	// WaitIndex applies without an Entry: the response must be sent once the read is confirmed
	// and WaitIndex has committed. It is 0 if the response depends on no pending entry.
	WaitIndex ids.LogIndex
	// IsParked means that the response will come from TakeReady. Only a query can be parked.
	IsParked bool
}

// CallRef identifies a request to the caller. The Evaluator only returns it.
type CallRef struct {
	Connection, CallID, Scope uint64
	Via                       ids.Node
	ViaIncarnation            ids.Incarnation
	Weight                    int
}

// Evaluator is the owner's view of a partition: its Store, and the pending entries, which are appended but
// not yet applied. Together they are the tail.
type Evaluator struct {
	store *Store
	// clusterVersion limits the effects that entries may have.
	clusterVersion ids.ClusterVersion
	// tailIndex and tailVersion are those of the last entry appended.
	tailIndex       ids.LogIndex
	tailVersion     ids.Version
	pending         pendingWrites
	pendingOutcomes outcomeTable
	resultLimits    ResultLimits
	// expiryMargin is the time for which a lease outlasts its deadline.
	expiryMargin time.Duration
	// evictionVersion is the version of the last entry that evicts outcomes.
	evictionVersion ids.Version
	// pendingRetentionFloor is the store's retentionFloor as far as entries of this evaluator raise it.
	pendingRetentionFloor ids.Version
	// leaseDelayVersion is the version of the last entry that changes the lease delay.
	leaseDelayVersion ids.Version
	marks             markTable
	// due holds slots of the store whose deadlines have passed, and that have yet to be examined.
	due []records.Slot
	// hasBacklog is true if the last entry of expiries was full.
	hasBacklog bool
	parked     parkedSet
	// source is nil until JoinFeed.
	source   *feedSource
	requests requestSampler
	// monitor is nil until SetLeaseMonitor.
	monitor    LeaseMonitor
	sessions   sessionState
	namespaces namespaceState
	// mayGrow is the value that the last Evaluate was given.
	mayGrow bool

	// The remaining fields are valid during one call.
	now         time.Duration
	hasWallTime bool
	// dependency is the highest version on which the response depends.
	dependency ids.Version
	entry      []byte
	// current and query are arguments of an operation's handlers, and would otherwise escape to the heap.
	current tailRecord
	query   query
	results resultPool
	// freedLocks holds the keys with waiters whose leases the entry has ended, until handOffLocks grants them.
	freedLocks [][]byte
}

// NewEvaluator returns the evaluator for an epoch that starts to serve. The store must have applied the whole log,
// and until Close every entry must come from the evaluator.
func (s *Store) NewEvaluator(now time.Duration) *Evaluator {
	s.FinishSplit()
	if s.evaluator != nil {
		panic(fmt.Sprintf("store for range %x already has an evaluator", s.hashes))
	}
	s.table.ResetDue()
	s.evaluator = &Evaluator{store: s, tailIndex: s.index, tailVersion: s.version, now: now, marks: newMarkTable(s, now)}
	return s.evaluator
}

// SetClusterVersion lets later entries have the effects that version permits.
func (e *Evaluator) SetClusterVersion(version ids.ClusterVersion) { e.clusterVersion = version }

// SetExpiryMargin makes leases expire that long after their deadlines, to cover an error of the lease clock.
func (e *Evaluator) SetExpiryMargin(margin time.Duration) { e.expiryMargin = margin }

// Close ends the ownership, and forgets the pending entries. It visits each parked request with the version
// up to which it has missed no event, which is 0 unless it is a WATCH. Call it before the store's Split or Close.
func (e *Evaluator) Close(visit func(CallRef, ids.Version)) {
	e.parked.visitAll(e.store.version, visit)
	if e.source != nil {
		e.source.leaveFeed()
	}
	e.store.evaluator = nil
	*e = Evaluator{}
}

// Evaluate evaluates a request that Validate has accepted and that is in the store's range, and does not retain it.
// It sets every field of the zeroed response but call_id and epoch. The response is valid until the next call
// on the Evaluator or its Store. If mayGrow is false, a write that adds bytes gets STATUS_QUOTA_EXCEEDED.
func (e *Evaluator) Evaluate(request *api.Request, response *api.Response, callRef CallRef, now time.Duration, mayGrow bool) Decision {
	e.beginCall(now)
	e.mayGrow = mayGrow
	e.store.SetMayGrow(mayGrow)
	if key := validation.GetRoutedKey(request); key != nil {
		e.requests.observe(key)
	}
	if e.isIncompleteBackup(request) {
		e.rejectIncompleteBackup(response)
	} else if e.isHeldBack(request) {
		e.rejectDuringLeaseDelay(response)
	} else if request.IsWrite() {
		e.evaluateWrite(request, response)
	} else if isParked := e.evaluateRead(request, response, callRef); isParked {
		return Decision{IsParked: true}
	}
	if len(e.entry) > 0 {
		entry := e.finishEntry()
		response.CommitVersion = uint64(e.tailVersion)
		return Decision{Entry: entry}
	}
	return Decision{WaitIndex: e.finishRead(response)}
}

func (e *Evaluator) beginCall(now time.Duration) {
	e.now, e.dependency, e.hasWallTime = now, 0, false
	e.entry = resetBuffer(e.entry)
	e.results.reset()
}

// advanceVersion gives the entry's further effects the next version, so that it can change a key a second time.
func (e *Evaluator) advanceVersion() {
	e.entry = append(e.entry, byte(effectNextVersion))
	e.tailVersion++
}

// finishEntry adds the handoffs to the effects written so far, and makes them the next pending entry.
func (e *Evaluator) finishEntry() []byte {
	e.handOffLocks()
	e.tailIndex++
	e.tailVersion++
	return e.entry
}

// finishRead sets commit_version unless it is set, and returns the index that must commit before response is sent.
func (e *Evaluator) finishRead(response *api.Response) ids.LogIndex {
	if response.CommitVersion == 0 {
		response.CommitVersion = uint64(max(e.store.version, e.dependency))
	}
	if e.dependency <= e.store.version {
		return 0
	}
	// Only a pending entry that raises the version offset makes the sum too high.
	return min(e.store.index+ids.LogIndex(e.dependency-e.store.version), e.tailIndex)
}

// getNextVersion returns the version of the next effect of the entry under construction.
func (e *Evaluator) getNextVersion() ids.Version { return e.tailVersion + 1 }

// tailRecord is a key's state at the tail. Its Version is 0 if the key is absent.
// Its slices are valid until the next Apply.
type tailRecord struct {
	records.Record
	// slot is the record's slot in the store, or records.NoSlot if the record is pending or absent.
	slot records.Slot
	// hasEndedToken is set by lookUpLease and findHolder.
	hasEndedToken bool
}

func (r *tailRecord) exists() bool  { return r.Version != 0 }
func (r *tailRecord) isLease() bool { return r.TTLMs != 0 }

func (r *tailRecord) getTTL() time.Duration { return time.Duration(r.TTLMs) * time.Millisecond }

// lookUp sets found to the state of key at the tail, and makes the response depend on it.
func (e *Evaluator) lookUp(key records.Key, found *tailRecord) {
	hash := key.Hash()
	encoded := e.pending.find(&key, hash)
	if encoded != nil {
		found.slot = records.NoSlot
	} else if found.slot, encoded = e.store.table.FindHashed(&key, hash); encoded == nil {
		found.Record = records.Record{Key: key}
		return
	}
	found.MustDecode(encoded)
	e.dependency = max(e.dependency, found.Version)
	if found.IsRemoved {
		found.Record = records.Record{Key: key}
	}
	found.Key.Name = key.Name
}

// isExpired reports whether the deadline of a record has passed. A pending record has no deadline yet.
// A waiter holds nothing, and so needs no margin. During a lease delay it counts as expired, so a handoff drops it.
func (e *Evaluator) isExpired(record *tailRecord) bool {
	now := e.now
	if !isWaiter(record.Key) {
		now -= e.expiryMargin
	} else if e.store.leaseDelay.isActive() {
		return true
	}
	return e.store.table.GetDeadline(record.slot) <= now && !isAttached(&record.Record)
}

// write adds the effect of storing or removing record to the entry, and to the tail.
func (e *Evaluator) write(record *records.Record, event api.EventType) {
	if record.IsRemoved && record.Key.Space == records.SpaceUser {
		kind := markWrite
		if record.PermitCount != 0 {
			kind = markHolderWrite
		}
		e.addMark(kind, record.Key.Name)
	} else if record.IsRemoved && isHolderKey(record.Key) {
		e.addMark(getJoinKind(record.Holder), record.Key.Name)
	}
	e.entry = appendWriteEffect(e.entry, effectWrite, event, e.stage(record))
}

// The tail and every copy handle a whole record, but admission charges only its entry. So an entry omits a value above
// smallValueBytes only while the pending records have less than maxUnchargedBytes.
const (
	smallValueBytes   = 256
	maxUnchargedBytes = 256 << 10
)

func (e *Evaluator) mayOmitValue(record *records.Record) bool {
	return len(record.Value) <= smallValueBytes || e.pending.encodedBytes < maxUnchargedBytes
}

// writeKeepingValue is write for a record whose value is unchanged, and so can be left out of the entry.
func (e *Evaluator) writeKeepingValue(record *records.Record, event api.EventType) {
	if !e.mayOmitValue(record) {
		e.write(record, event)
		return
	}
	encoded := e.stage(record)
	e.entry = appendWriteEffect(e.entry, effectWriteKeepingValue, event, encoded[:len(encoded)-len(record.Value)])
}

// remove is write for the removal of a hidden record.
func (e *Evaluator) remove(key records.Key) {
	e.write(&records.Record{Key: key, IsRemoved: true}, api.EventType_EVENT_TYPE_UNSPECIFIED)
}

// stage gives record the next version, adds it to the tail, and returns its encoding.
func (e *Evaluator) stage(record *records.Record) []byte {
	e.store.table.VerifyValue(record) // The write may keep the stored value.
	record.Version = e.getNextVersion()
	return e.pending.add(record, record.Version)
}

// publishWrite wakes the requests and streams that wait for the write of record, which the store has applied.
func (e *Evaluator) publishWrite(record *records.Record, event api.EventType, encoded []byte) {
	e.parked.wake(record, event)
	if record.IsRemoved && record.Key.Space == records.SpaceUser {
		e.noteLeaseEnd(record, event)
	}
	if e.source != nil && record.Key.Space == records.SpaceUser {
		e.source.collectEvent(record, event, encoded)
	}
}

// wakeWatchers makes all watchers ask again. They have missed no event up to quietThrough.
func (e *Evaluator) wakeWatchers(quietThrough ids.Version) {
	e.parked.wakeWatchers(quietThrough)
	if e.source != nil {
		e.source.dropWatches(quietThrough)
	}
}

// dropApplied forgets the pending entry that the store has just applied.
func (e *Evaluator) dropApplied() {
	if e.store.index > e.tailIndex {
		panic(fmt.Sprintf("entry %d was applied, but the evaluator's tail is at %d", e.store.index, e.tailIndex))
	}
	e.pending.dropThrough(e.store.version)
	e.pendingOutcomes.evict(e.store.version)
	e.parked.wakeLists(e.store.version)
}
