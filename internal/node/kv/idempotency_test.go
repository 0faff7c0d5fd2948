package kv

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

// newKeyedLeaseRequest returns an acquisition of "lease" with a TTL of 1 s, or acquires it and returns a renewal.
func (o *testOwner) newKeyedLeaseRequest(operation api.Operation) *api.Request {
	request := &api.Request{Operation: operation, Key: []byte("lease"), TtlMs: 1000, IdempotencyKey: []byte("once")}
	if operation == opRenew {
		request.Token = o.acquire(opAcquire, "lease").Token
	}
	return request
}

func TestRepetitionRestartsTheTTLAndKeepsTheVersion(t *testing.T) {
	for _, operation := range []api.Operation{opAcquire, opEnqueue, opRenew} {
		owner, replica := newTestOwner(t), New(allHashes)
		request := owner.newKeyedLeaseRequest(operation)
		first := owner.call(request, statusOK)
		owner.applyThrough(replica, owner.getTailIndex())

		owner.now += time.Second
		repeated, _ := owner.submit(request)
		requireEqual(t, "expiries while the repetition is pending", owner.appendMaintenance(), 0)
		repeated.CommitVersion = first.CommitVersion
		requireResponse(t, request, repeated, first)
		owner.applyThrough(replica, owner.getTailIndex())

		successor := takeOver(t, replica, owner.now)
		successor.advanceClock(time.Second - 1)
		requireEqual(t, "version", successor.get("lease", statusOK).Version, first.Version)
		successor.advanceClock(1)
		successor.get("lease", statusNotFound)
	}
}

func TestRepetitionFailsOnceItsLeaseHasEnded(t *testing.T) {
	for _, operation := range []api.Operation{opAcquire, opEnqueue, opRenew} {
		owner := newTestOwner(t)
		request := owner.newKeyedLeaseRequest(operation)
		owner.call(request, statusOK)
		owner.advanceClock(time.Second)
		owner.call(request, statusLeaseLost)
		owner.acquire(opAcquire, "lease")
		requireEqual(t, "token", owner.call(request, statusLeaseLost).Token, 0)
	}
}

func TestReplayedSuccessHasNoTTLOnceItsLeaseHasEnded(t *testing.T) {
	owner, key := newTestOwner(t), []byte("lease")
	renewal := owner.newKeyedLeaseRequest(opRenew)
	owner.call(renewal, statusOK)
	replays := []*api.Request{
		{Operation: opResolve, Key: key, IdempotencyKey: renewal.IdempotencyKey},
		{Operation: opResolve, Key: key, Sequence: 1},
		{Operation: opAcquire, Key: key, Sequence: 1, IsRetry: true},
		{Operation: opRenew, Key: key, Token: renewal.Token, Sequence: 2, IsRetry: true},
		{Operation: opPut, Key: key, Token: renewal.Token, IdempotencyKey: []byte("put")},
	}
	for _, expectedTTLMs := range []uint32{1000, 0} {
		for _, request := range replays {
			requireEqual(t, fmt.Sprintf("ttl_ms for {%v}", request), owner.call(request, statusOK).TtlMs, expectedTTLMs)
		}
		owner.advanceClock(time.Second)
	}
}

func TestKeyedRenewalsNeedNoReserve(t *testing.T) {
	owner, key := newTestOwner(t), []byte("lease")
	lease, filler := owner.acquire(opAcquire, "lease"), owner.enqueue("filler")
	owner.isAtQuota = true
	owner.call(&api.Request{
		Operation: opRenew, Key: []byte("filler"), Token: filler.Token, HasValue: true, Value: make([]byte, minReserveBytes),
	}, statusOK)
	owner.call(&api.Request{Operation: opPut, Key: []byte("new"), IdempotencyKey: []byte("put")}, api.Status_STATUS_OVERLOADED)

	var renewals []*api.Request
	var versions []uint64
	initialBytes := owner.store.LiveBytes()
	for index := range 1000 {
		renewals = append(renewals, &api.Request{
			Operation: opRenew, Key: key, Token: lease.Token, IdempotencyKey: fmt.Append(nil, index),
		})
		versions = append(versions, owner.call(renewals[index], statusOK).Version)
		owner.advanceClock(time.Second / 4)
	}
	if growthBytes := owner.store.LiveBytes() - initialBytes; growthBytes > 200 {
		t.Errorf("%d renewals added %d bytes, expected at most 200", len(renewals), growthBytes)
	}
	for index := len(renewals) - 1; index >= len(renewals)-4; index-- {
		requireEqual(t, "replayed version", owner.call(renewals[index], statusOK).Version, versions[index])
	}
	owner.call(&api.Request{Operation: opRenew, Key: key, Token: lease.Token, HasValue: true, IdempotencyKey: []byte("999")}, statusInvalid)

	release := &api.Request{Operation: opRelease, Key: key, Token: lease.Token, IdempotencyKey: []byte("release")}
	version := owner.call(release, statusOK).Version
	requireEqual(t, "replayed version of the release", owner.call(release, statusOK).Version, version)
	owner.call(&api.Request{Operation: opRenew, Key: key, Token: lease.Token, IdempotencyKey: []byte("late")}, statusLeaseLost)
}

func TestQuotaRejectionIsFinalOnlyForEarlierCalls(t *testing.T) {
	owner := newTestOwner(t)
	owner.put("other", "")
	owner.isAtQuota = true
	first := owner.newKeyedPut("once")
	owner.call(first, statusQuotaExceeded)
	second := owner.newKeyedPut("once")
	owner.call(second, statusQuotaExceeded)

	owner.isAtQuota = false
	owner.call(first, statusQuotaExceeded)
	owner.call(second, statusQuotaExceeded)
	version := owner.call(owner.newKeyedPut("once"), statusOK).Version
	requireEqual(t, "replayed version", owner.call(owner.newKeyedPut("once"), statusOK).Version, version)
}

func TestRenewalThatReplacesAQuotaRejectionAppliesOnce(t *testing.T) {
	owner := newTestOwner(t)
	renewal := owner.newKeyedLeaseRequest(opRenew)
	owner.isAtQuota = true
	rejection := marshalResponse(&api.Response{Status: statusQuotaExceeded})
	owner.evaluator.beginCall(owner.now)
	owner.evaluator.writeRetained(&records.Record{Key: getIdempotencyKey(renewal), Value: rejection})
	owner.log = append(owner.log, bytes.Clone(owner.evaluator.finishEntry()))
	owner.commit()
	version := owner.call(renewal, statusOK).Version
	requireEqual(t, "replayed version", owner.call(renewal, statusOK).Version, version)
}
