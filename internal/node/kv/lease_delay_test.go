package kv

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

const statusOverloaded = api.Status_STATUS_OVERLOADED

func (o *testOwner) beginLeaseDelay(delay time.Duration) {
	o.call(&api.Request{Operation: opRaise, AfterVersion: 1000, LeaseDelayMs: new(uint64(delay.Milliseconds()))}, statusOK)
}

func (o *testOwner) expectLeaseDelay(expected time.Duration) {
	o.t.Helper()
	requireEqual(o.t, "lease delay in ms", o.store.GetLeaseDelayMs(o.now), uint64(expected.Milliseconds()))
}

func TestLeaseDelayStartsNoTTLAndNoTerm(t *testing.T) {
	owner := newTestOwner(t)
	newAcquisition := func() *api.Request {
		return &api.Request{Operation: opAcquire, Key: []byte("held"), IdempotencyKey: []byte("once")}
	}
	token := owner.call(newAcquisition(), statusOK).Token
	owner.beginLeaseDelay(time.Minute)
	for _, request := range []*api.Request{
		{Operation: opAcquire, Key: []byte("free")},
		{Operation: opEnqueue, Key: []byte("free")},
		{Operation: opRenew, Key: []byte("held"), Token: token},
		{Operation: opPut, Key: []byte("election"), StartsTerm: true},
		newAcquisition(),
	} {
		owner.call(request, statusOverloaded)
	}
	owner.put("plain", "")
	owner.advanceClock(time.Minute - 1)
	owner.call(&api.Request{Operation: opAcquire, Key: []byte("free")}, statusOverloaded)
	owner.advanceClock(time.Millisecond)
	owner.call(&api.Request{Operation: opAcquire, Key: []byte("free")}, statusOK)
}

func TestLeaseDelayHandsOffNoLock(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		owner := newTestOwner(t)
		token := owner.call(&api.Request{Operation: opAcquire, Key: []byte("lock"), TtlMs: 1000}, statusOK).Token
		ticket := owner.call(&api.Request{Operation: opEnqueue, Key: []byte("lock"), TtlMs: 60_000}, statusOK).Ticket
		if owner.beginLeaseDelay(time.Minute); isReleased {
			owner.call(&api.Request{Operation: opRelease, Key: []byte("lock"), Token: token}, statusOK)
		}
		owner.advanceClock(time.Second)
		owner.get("lock", statusNotFound)
		owner.call(&api.Request{Operation: api.Operation_OPERATION_LOCK_WAIT, Key: []byte("lock"), Ticket: ticket}, statusLeaseLost)
	}
}

func TestLeaseDelayOutlastsASnapshotAndASplit(t *testing.T) {
	owner := newTestOwner(t)
	owner.beginLeaseDelay(time.Minute)
	owner.advanceClock(20 * time.Second)
	owner.advanceClock(time.Second) // No checkpoint covers this second.
	restarted := copyStore(t, owner.store, owner.now, allHashes, false)
	requireEqual(t, "state hash", restarted.StateHash(), owner.store.StateHash())
	left, right := restarted.Split(childRanges[0], childRanges[1])
	for _, child := range []*Store{left, right} {
		successor := takeOver(t, child, 0)
		successor.expectLeaseDelay(40*time.Second + time.Millisecond)
		successor.advanceClock(41 * time.Second)
		successor.expectLeaseDelay(0)
	}
}

func TestOnlyShortenLeaseDelayShortensIt(t *testing.T) {
	owner := newTestOwner(t)
	owner.beginLeaseDelay(time.Minute)
	owner.beginLeaseDelay(time.Second)
	owner.expectLeaseDelay(time.Minute)

	// A checkpoint of the shorter delay must not follow the pending extension.
	owner.submit(&api.Request{Operation: opRaise, LeaseDelayMs: new(uint64(time.Hour.Milliseconds()))})
	owner.advanceClock(leaseDelayCheckpointInterval)
	owner.expectLeaseDelay(time.Hour)

	for _, step := range [][2]time.Duration{{2 * time.Hour, time.Hour}, {time.Second, time.Second}, {0, 0}, {time.Hour, 0}} {
		owner.call(&api.Request{Operation: api.Operation_OPERATION_SHORTEN_LEASE_DELAY, LeaseDelayMs: new(uint64(step[0].Milliseconds()))}, statusOK)
		owner.expectLeaseDelay(step[1])
	}
}

func TestLeaseDelayOfAnAcceptedLossWaitsForItsStart(t *testing.T) {
	t.Run("cluster version 4", func(t *testing.T) { checkLeaseDelayOfAcceptedLoss(t, ids.ClusterVersion4, statusOK) })
	t.Run("cluster version 5", func(t *testing.T) { checkLeaseDelayOfAcceptedLoss(t, ids.ClusterVersion5, statusLeaseLost) })
}

// checkLeaseDelayOfAcceptedLoss expects renewalStatus for a plain lease from before the loss, once the delay has ended.
func checkLeaseDelayOfAcceptedLoss(t *testing.T, version ids.ClusterVersion, renewalStatus api.Status) {
	owner := newTestOwner(t)
	newOpening := func() *api.Request {
		return &api.Request{Operation: opAcquire, Key: []byte("host"), TtlMs: 3_600_000, IsSession: true, IdempotencyKey: []byte("once")}
	}
	leaseToken := owner.call(&api.Request{Operation: opAcquire, Key: []byte("lease"), TtlMs: 3_600_000}, statusOK).Token
	session := owner.call(newOpening(), statusOK)
	token, versionBeforeLoss := session.Token, session.CommitVersion
	store := copyStore(t, owner.store, 0, allHashes, false)
	requireNoError(t, store.Apply(store.AppliedIndex()+1, EncodeAcceptedLoss(1000, 60_000, version), 0))
	owner = takeOver(t, copyStore(t, store, 0, allHashes, false), 0)
	start := func(afterVersion uint64, expected api.Status) {
		owner.call(&api.Request{Operation: api.Operation_OPERATION_START_LEASE_DELAY, AfterVersion: afterVersion}, expected)
	}

	start(versionBeforeLoss, api.Status_STATUS_CONDITION_FAILED)
	owner.call(&api.Request{Operation: api.Operation_OPERATION_SHORTEN_LEASE_DELAY, LeaseDelayMs: new(uint64(30_000))}, statusOK)
	owner.advanceClock(10 * time.Minute)
	owner.expectLeaseDelay(30 * time.Second)
	owner.call(&api.Request{Operation: opRenew, Key: []byte("host"), Token: token}, statusOverloaded)
	owner.call(newOpening(), statusOverloaded)

	owner.call(&api.Request{Operation: api.Operation_OPERATION_LEASE_REVOKE, Key: []byte("host")}, statusOK)
	start(uint64(owner.store.CommitVersion()), statusOK)
	owner.advanceClock(20 * time.Second)
	start(uint64(owner.store.CommitVersion()), statusOK)
	owner.expectLeaseDelay(10*time.Second + time.Millisecond) // A checkpoint rounds up.
	owner.advanceClock(11 * time.Second)
	owner.call(&api.Request{Operation: opAcquire, Key: []byte("job")}, statusOK)
	owner.call(&api.Request{Operation: opRenew, Key: []byte("host"), Token: token}, statusLeaseLost)
	owner.call(newOpening(), statusLeaseLost)
	owner.call(&api.Request{Operation: opRenew, Key: []byte("lease"), Token: leaseToken}, renewalStatus)
	token = owner.call(&api.Request{Operation: opAcquire, Key: []byte("next host"), IsSession: true}, statusOK).Token
	owner.call(&api.Request{Operation: opRenew, Key: []byte("next host"), Token: token}, statusOK)
}
