package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/routing"
)

// newKeyedPut returns a put of "key" whose seen_version is the current version.
func (o *testOwner) newKeyedPut(idempotencyKey string) *api.Request {
	return &api.Request{
		Operation: opPut, Key: []byte("key"), Value: []byte("old"), IdempotencyKey: []byte(idempotencyKey),
		Sequence: 1, SeenVersion: max(uint64(o.store.CommitVersion()), 1),
	}
}

func (o *testOwner) expireOutcomes() {
	o.advanceClock(api.IdempotencyRetention)
	o.advanceClock(api.IdempotencyGracePeriod)
}

// requireStale also checks that the commit_version of the response suits a new write.
func (o *testOwner) requireStale(request *api.Request) {
	o.t.Helper()
	response := o.call(request, statusOutcomeExpired)
	requireEqual(o.t, "is_seen_version_stale", response.IsSeenVersionStale, true)
	next := &api.Request{Operation: opResolve, Key: request.Key, IdempotencyKey: []byte("next"), Sequence: 1, SeenVersion: response.CommitVersion}
	o.call(next, statusNeverApplied)
}

func TestAttemptThatOutlivesItsOutcomeAppliesNothing(t *testing.T) {
	childIndex := routing.HashKey([]byte("key")) >> 63
	for name, getSuccessor := range map[string]func(*testOwner) *Store{
		"same copy": func(owner *testOwner) *Store { return owner.store },
		"replica": func(owner *testOwner) *Store {
			replica := New(allHashes)
			owner.applyThrough(replica, owner.getTailIndex())
			return replica
		},
		"snapshot":                     func(owner *testOwner) *Store { return copyStore(t, owner.store, owner.now, allHashes, false) },
		"snapshot of the first format": func(owner *testOwner) *Store { return loadFirstSnapshotFormat(t, owner) },
		"split": func(owner *testOwner) *Store {
			left, right := owner.store.Split(childRanges[0], childRanges[1])
			return [...]*Store{left, right}[childIndex]
		},
	} {
		t.Run(name, func(t *testing.T) {
			owner := newTestOwner(t)
			request := owner.newKeyedPut("once")
			owner.call(request, statusOK)
			version := owner.put("key", "new").Version
			owner.expireOutcomes()
			owner.resign()

			successor := takeOver(t, getSuccessor(owner), owner.now)
			successor.requireStale(request)
			requireEqual(t, "version", successor.get("key", statusOK).Version, version)
		})
	}
}

func TestLateAttemptWithoutASeenVersionAppliesOnce(t *testing.T) {
	owner := newTestOwner(t)
	request := owner.newKeyedPut("once")
	request.SeenVersion = 0
	owner.call(request, statusOK)
	owner.put("key", "new")
	owner.expireOutcomes()
	owner.requireStale(request)
	requireEqual(t, "value", string(owner.get("key", statusOK).Value), "new")
}

func TestLateAttemptIsRejectedWhileTheExpiryIsPending(t *testing.T) {
	owner := newTestOwner(t)
	request := owner.newKeyedPut("once")
	owner.call(request, statusOK)
	owner.advanceClock(api.IdempotencyRetention)
	owner.now += api.IdempotencyGracePeriod
	owner.appendMaintenance()
	owner.requireStale(request)
}

func TestLateRepetitionFromWithinTheRetentionAppliesNothing(t *testing.T) {
	owner := newTestOwner(t)
	version := owner.call(owner.newKeyedPut("once"), statusOK).Version
	owner.advanceClock(api.IdempotencyRetention - 1)
	repetition := owner.newKeyedPut("once")
	owner.advanceClock(1)
	requireEqual(t, "replayed version", owner.call(repetition, statusOK).Version, version)
	owner.advanceClock(api.IdempotencyGracePeriod)
	owner.requireStale(repetition)
}

func TestSeenVersionLastsForTheGracePeriodOnEveryCopy(t *testing.T) {
	const period = api.IdempotencyGracePeriod / 4
	owner := newTestOwner(t)
	var requests []*api.Request
	for index := range 2 * int(api.IdempotencyRetention/period) {
		requests = append(requests, owner.newKeyedPut(fmt.Sprint(index)))
		if index >= 4 {
			owner.call(requests[index-4], statusOK)
		}
		owner.advanceClock(period)
		owner = takeOver(t, copyStore(t, owner.store, owner.now, allHashes, true), 0)
	}
}

func TestAttemptFromBeforeAVersionJumpAppliesNothing(t *testing.T) {
	owner := newTestOwner(t)
	request := owner.newKeyedPut("once")
	owner.submit(&api.Request{Operation: opRaise, AfterVersion: 1000, LeaseDelayMs: new(uint64)})
	owner.requireStale(request)
	takeOver(t, copyStore(t, owner.store, 0, allHashes, true), 0).requireStale(request)

	request.SeenVersion = 1 << 40
	owner.requireStale(request)
}

func TestLateAttemptOfAPlainRenewalAtTheQuotaAppliesNothing(t *testing.T) {
	owner := newTestOwner(t)
	first := owner.newKeyedLeaseRequest(opRenew)
	owner.isAtQuota = true
	owner.call(first, statusOK)
	for index := range recentRenewalCount {
		owner.call(&api.Request{Operation: opRenew, Key: first.Key, Token: first.Token, IdempotencyKey: fmt.Append(nil, index)}, statusOK)
	}
	owner.requireStale(first)
}

func TestOutcomeOfAWaiterLastsWhileItWaits(t *testing.T) {
	owner, key := newTestOwner(t), []byte("{tag}lock")
	owner.call(&api.Request{Operation: opAcquire, Key: key, TtlMs: uint32(time.Hour.Milliseconds())}, statusOK)
	request := &api.Request{Operation: opEnqueue, Key: key, TtlMs: uint32(time.Hour.Milliseconds()), IdempotencyKey: []byte("once")}
	ticket := owner.call(request, statusOK).Ticket
	owner.expireOutcomes()
	owner.expireOutcomes()
	requireEqual(t, "ticket", owner.call(request, statusOK).Ticket, ticket)

	owner.call(&api.Request{Operation: opCancel, Key: key, Ticket: ticket}, statusOK)
	owner.expireOutcomes()
	requireEqual(t, "record count", owner.store.table.Len(), 1)
}
