package kv

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/kv/mvcc"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// An ordered write applies only if none of its keys has been written since its seen_version. A record's version shows
// most writes. The owner marks those that leave no version: removals, and writes that change nothing. Marks are not
// replicated, so a new owner rejects every seen_version of its predecessors. spec/permit.pml models the rule, and
// journal/write-permits.md has the alternatives.

const (
	// A generation of marks ends at maxGenerationLength marks, or after generationDuration. An owner keeps two.
	maxGenerationLength = 1 << 15
	generationDuration  = api.IdempotencyGracePeriod
	// markBytes estimates the memory of a mark or a renewalRun in its map.
	markBytes = 40
	// Once a generation has marked prefixes of maxPrefixLengthCount lengths, it shortens a prefix of a further length above
	// exactPrefixBytes to a multiple of prefixStepBytes. That bounds the lookups for one key.
	maxPrefixLengthCount, exactPrefixBytes, prefixStepBytes = 64, 128, 64
)

// markKind separates the marks of one key.
type markKind uint64

const (
	markWrite markKind = iota
	// markFenceUse and markFenceReset exclude each other, but two uses of a fence have no order to keep.
	markFenceUse
	markFenceReset
	// markPrefixWrite is markWrite for every key with a prefix.
	markPrefixWrite
	// markRenewal is a renewal that has kept the lease's version.
	markRenewal
	// markNamespace is the creation, the update, the deletion or the restore of a namespace, whatever its result.
	markNamespace
	// markHolderWrite is markWrite by the holder of a shared key, which does not overtake another's shared acquisition.
	markHolderWrite
	// markFailure is markWrite by a write that has found no key, or has failed a condition.
	markFailure
)

// getJoinKind returns the kind of the marks that overtake the shared acquisitions of holder: those of its own writes.
func getJoinKind(holder []byte) markKind { return markKind(xxh3.Hash(holder)) }

func isSharedAcquisition(request *api.Request) bool {
	return request.PermitCount != 0 &&
		(request.Operation == api.Operation_OPERATION_LEASE_ACQUIRE || request.Operation == api.Operation_OPERATION_LOCK_ENQUEUE)
}

// hashMark returns the index of a mark. A collision can only cause a rejection.
func hashMark(kind markKind, name []byte) uint64 { return xxh3.HashSeed(name, uint64(kind)) }

type markGeneration struct {
	versions    map[uint64]ids.Version
	lastVersion ids.Version
	// prefixLengths holds the distinct lengths of the markPrefixWrite in versions, in ascending order.
	prefixLengths []int
}

// renewalRun tells that a lease has had only plain renewals between two of its versions. A write that cannot undo them
// ignores them, because they would starve a writer whose round trip exceeds their interval.
type renewalRun struct{ first, last ids.Version }

// hashLease returns the index of a renewalRun. The holders of a shared key have one each.
func hashLease(name []byte, token uint64) uint64 { return xxh3.HashSeed(name, token) }

// markTable bounds the version of the last mark of each key from above.
type markTable struct {
	current, previous markGeneration
	// floor is at least the version of each mark that neither generation has.
	floor     ids.Version
	rotatedAt time.Duration
	// renewalRuns holds only the leases on which an ordered write has been rejected in the current generation.
	renewalRuns map[uint64]renewalRun
	// revocationFloors holds, by hashLease, the lowest seen_version with which a revocation prevails over the writes of its lease.
	revocationFloors map[uint64]ids.Version
	// rejections is indexed by the hash of the key.
	rejections map[uint64]rejection
}

// newMarkTable returns the table of a new owner of store.
func newMarkTable(store *Store, now time.Duration) markTable {
	// A provisional epoch's split appends no entry, so the parent's last mark can exceed the store's version.
	return markTable{floor: max(store.version, min(store.lastMarkVersion, store.version+1)), rotatedAt: now}
}

func (t *markTable) getVersion(kind markKind, name []byte) ids.Version {
	hash := hashMark(kind, name)
	return max(t.floor, t.previous.versions[hash], t.current.versions[hash])
}

// getWriteVersion is getVersion for markWrite, with the marks of the prefixes of name.
func (t *markTable) getWriteVersion(name []byte) ids.Version {
	version := t.getVersion(markWrite, name)
	for _, generation := range [...]*markGeneration{&t.previous, &t.current} {
		for _, length := range generation.prefixLengths {
			if length > len(name) {
				break
			}
			version = max(version, generation.versions[hashMark(markPrefixWrite, name[:length])])
		}
	}
	return version
}

func (t *markTable) getMemoryBytes() int {
	return (t.getGenerationLength() + len(t.previous.versions)) * markBytes
}

func (t *markTable) getGenerationLength() int {
	return len(t.current.versions) + len(t.renewalRuns) + len(t.revocationFloors) + len(t.rejections)
}

func (t *markTable) rotate(now time.Duration) {
	*t = markTable{previous: t.current, floor: max(t.floor, t.previous.lastVersion), rotatedAt: now}
}

// makeRoom ends the current generation if it is full.
func (t *markTable) makeRoom(now time.Duration) {
	if t.getGenerationLength() >= maxGenerationLength {
		t.rotate(now)
	}
}

// expireMarks ends the current generation if it is old. It keeps the floor at a version that a read can return.
func (e *Evaluator) expireMarks() {
	if e.now-e.marks.rotatedAt >= generationDuration && e.marks.previous.lastVersion <= e.store.version {
		e.marks.rotate(e.now)
	}
}

// addMark gives the mark the next version, which exceeds every seen_version so far even if the write has no entry.
func (e *Evaluator) addMark(kind markKind, name []byte) {
	e.marks.makeRoom(e.now)
	current, version := &e.marks.current, e.getNextVersion()
	if current.versions == nil {
		current.versions = map[uint64]ids.Version{}
	}
	current.versions[hashMark(kind, name)], current.lastVersion, e.store.lastMarkVersion = version, version, version
}

// markPrefix evaluates MARK_PREFIX. Its entry has no effect, but gives the response a commit_version that the mark accepts.
func (e *Evaluator) markPrefix(request *api.Request, _ *api.Response) {
	current, prefix := &e.marks.current, request.Key
	if len(prefix) > exactPrefixBytes && len(current.prefixLengths) >= maxPrefixLengthCount && !slices.Contains(current.prefixLengths, len(prefix)) {
		prefix = prefix[:len(prefix)-len(prefix)%prefixStepBytes]
	}
	e.addMark(markPrefixWrite, prefix)
	if index, isFound := slices.BinarySearch(current.prefixLengths, len(prefix)); !isFound {
		current.prefixLengths = slices.Insert(current.prefixLengths, index, len(prefix))
	}
	e.advanceVersion()
}

// isMarkedFailure is false for a caller that lacks a lease's token, or the candidates for a lock would starve its holder's writes.
func isMarkedFailure(status api.Status) bool {
	return status == api.Status_STATUS_NOT_FOUND || status == api.Status_STATUS_CONDITION_FAILED
}

// markExecutedWrite follows the execution of request. previousVersion is that of its key before it.
// Evaluator.write has marked its removals.
func (e *Evaluator) markExecutedWrite(request *api.Request, status api.Status, previousVersion ids.Version) {
	hasFailed := isMarkedFailure(status)
	switch {
	case status != api.Status_STATUS_OK && !hasFailed:
	case request.Operation == api.Operation_OPERATION_TRANSACTION:
		e.markTransaction(request.Transaction, hasFailed)
	case request.Operation == api.Operation_OPERATION_FENCE_RESET:
		e.addMark(markFenceReset, request.Key)
	case request.Operation == api.Operation_OPERATION_NAMESPACE_WRITE:
		if mvcc.IsLifecycleWrite(request.Value) {
			e.addMark(markNamespace, request.Key)
		}
	case hasFailed:
		e.addMark(markFailure, request.Key)
	case request.Operation == api.Operation_OPERATION_LEASE_REVOKE: // It overtakes a shared acquisition, unlike a release.
		e.addMark(markWrite, request.Key)
	case isSharedAcquisition(request):
		e.addMark(getJoinKind(request.Holder), request.Key)
	case len(e.marks.renewalRuns) > 0 && isPlainRenewal(request):
		hash := hashLease(request.Key, request.Token)
		if run := e.marks.renewalRuns[hash]; run.last == previousVersion {
			e.marks.renewalRuns[hash] = renewalRun{run.first, e.getNextVersion()}
		}
	}
}

func (e *Evaluator) markTransaction(transaction *api.Transaction, hasFailed bool) {
	for _, operation := range transaction.Operations {
		if hasFailed && e.isMarkedByFailure(operation) {
			e.addMark(markFailure, operation.Key)
		} else if operation.Operation == api.Operation_OPERATION_DELETE {
			e.addMark(markWrite, operation.Key)
		}
	}
	for _, condition := range transaction.Conditions {
		if condition.Fence != nil && !hasFailed {
			e.addMark(markFenceUse, condition.Key)
		}
	}
}

// isMarkedByFailure is false for a read, and for the acquisition of a candidate that finds its key held.
func (e *Evaluator) isMarkedByFailure(operation *api.TransactionOperation) bool {
	if !operation.IsAcquisition() {
		return operation.Operation != api.Operation_OPERATION_GET
	}
	var current tailRecord
	e.lookUp(records.Key{Name: operation.Key}, &current)
	return !current.isLease() && !current.isShared()
}

// rejectOvertakenWrite answers an ordered write and returns true, if a write of one of its keys may follow its
// seen_version. The answer holds for every attempt, so no outcome is stored. Its commit_version suits a new write.
func (e *Evaluator) rejectOvertakenWrite(request *api.Request, response *api.Response) bool {
	seenVersion, lastChange := ids.Version(request.SeenVersion), e.findLastConflict(request)
	lastVersion := max(lastChange, e.findLastFailure(request))
	// A certain failure overwrites nothing. Without this exception, the losers of a race for if_absent would learn of
	// their loss one at a time, because each failure is a mark.
	if lastVersion <= seenVersion || e.isCertainToFail(request) {
		return false
	}
	floor := max(lastVersion, e.tailVersion)
	if request.Operation == api.Operation_OPERATION_LEASE_REVOKE && request.Token != 0 && e.admitRevocation(request, floor) {
		return false
	}
	if lastChange <= seenVersion {
		e.noteRejection(request, floor)
	}
	if e.dependency = e.tailVersion; lastVersion > e.tailVersion {
		e.advanceVersion()
	}
	response.Status, response.IsSeenVersionStale = api.Status_STATUS_NEVER_APPLIED, true
	response.Message = fmt.Sprintf("a key of the write may have been written since seen_version %d", request.SeenVersion)
	return true
}

// admitRevocation reports whether the overtaken revocation request, which has a token, applies nevertheless. It does if it
// has begun after the rejection of another, so that a holder which writes in each round trip cannot prevent its revocation.
// floor exceeds the seen_version of every rejected attempt, whose duplicates so stay rejected.
func (e *Evaluator) admitRevocation(request *api.Request, floor ids.Version) bool {
	hash := hashLease(request.Key, request.Token)
	if storedFloor, isFound := e.marks.revocationFloors[hash]; isFound {
		return ids.Version(request.SeenVersion) >= storedFloor
	}
	if e.marks.makeRoom(e.now); e.marks.revocationFloors == nil {
		e.marks.revocationFloors = map[uint64]ids.Version{}
	}
	e.marks.revocationFloors[hash] = floor
	return false
}

// findLastConflict returns an upper bound on the version of the last write that request must not overwrite, failures aside.
func (e *Evaluator) findLastConflict(request *api.Request) (lastVersion ids.Version) {
	if isSharedAcquisition(request) {
		return e.findLastJoinConflict(request)
	}
	seenVersion := ids.Version(request.SeenVersion)
	switch request.Operation {
	case api.Operation_OPERATION_FENCE_RESET:
		return e.marks.getVersion(markFenceUse, request.Key)
	case api.Operation_OPERATION_NAMESPACE_WRITE:
		return e.marks.getVersion(markNamespace, request.Key)
	case api.Operation_OPERATION_TRANSACTION:
		for _, operation := range request.Transaction.Operations {
			if operation.Operation != api.Operation_OPERATION_GET {
				lastVersion = max(lastVersion, e.findLastWrite(operation.Key, operation.Token, operation.CanUndoRenewal(), seenVersion))
			}
		}
		for _, condition := range request.Transaction.Conditions {
			if condition.Fence != nil {
				lastVersion = max(lastVersion, e.marks.getVersion(markFenceReset, condition.Key))
			}
		}
		return lastVersion
	default:
		return e.findLastWrite(request.Key, request.Token, request.CanUndoRenewal(), seenVersion)
	}
}

// findLastJoinConflict is findLastConflict for a shared acquisition. It ignores the key's other holders, which would starve it.
func (e *Evaluator) findLastJoinConflict(request *api.Request) ids.Version {
	lastVersion := max(e.marks.getWriteVersion(request.Key), e.marks.getVersion(getJoinKind(request.Holder), request.Key))
	var current tailRecord
	if e.lookUp(records.Key{Name: request.Key}, &current); current.isShared() {
		return lastVersion
	}
	return max(lastVersion, current.Version)
}

// findLastWrite returns an upper bound on the version of the last write of the key name, or of its holder with token.
// Unless includesRenewals, it ignores plain renewals: if the lease has changed since seenVersion, it starts a renewalRun for
// the caller's next write.
func (e *Evaluator) findLastWrite(name []byte, token uint64, includesRenewals bool, seenVersion ids.Version) ids.Version {
	var current tailRecord
	e.lookUp(records.Key{Name: name}, &current)
	if holder := e.findHolder(&current, token); token != 0 && holder.exists() {
		current = holder
	}
	hash, version := hashLease(name, current.Token), current.Version
	switch run := e.marks.renewalRuns[hash]; {
	case includesRenewals:
		version = max(version, e.marks.getVersion(markRenewal, name))
	case run.last == version:
		version = run.first
	case current.isLease() && version > seenVersion:
		if e.marks.makeRoom(e.now); e.marks.renewalRuns == nil {
			e.marks.renewalRuns = map[uint64]renewalRun{}
		}
		e.marks.renewalRuns[hash] = renewalRun{version, version}
	}
	version = max(version, e.marks.getVersion(markHolderWrite, name))
	return max(version, e.marks.getWriteVersion(name))
}

// isCertainToFail reports whether the ordered write request would fail a condition, or find no key to remove.
func (e *Evaluator) isCertainToFail(request *api.Request) bool {
	for _, condition := range request.Transaction.GetConditions() {
		if !e.isConditionTrue(condition) {
			return true
		}
	}
	var current tailRecord
	e.lookUpLease(request.Key, request.Token, &current)
	switch request.Operation {
	case api.Operation_OPERATION_PUT, api.Operation_OPERATION_LEASE_RENEW:
		return checkWrite(request, &current) != api.Status_STATUS_OK
	case api.Operation_OPERATION_DELETE, api.Operation_OPERATION_LEASE_RELEASE:
		// The release of a revoked lease fails, but frees its key.
		revoked := e.findRevoked(request, &current)
		isAcknowledgement := revoked.exists() && revoked.Token == request.Token
		return !isAcknowledgement && (!current.exists() || checkWrite(request, &current) != api.Status_STATUS_OK)
	case api.Operation_OPERATION_LEASE_ACQUIRE:
		return current.exists() && !e.canJoin(&current, request.PermitCount) && !e.isExpired(&current)
	default:
		return false
	}
}
