package kv

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const (
	opTransfer = api.Operation_OPERATION_LEASE_TRANSFER
	opClaim    = api.Operation_OPERATION_LEASE_CLAIM
)

func TestTransferFencesThePredecessorAndPassesTheWaiters(t *testing.T) {
	for _, isClaimed := range []bool{true, false} {
		owner, key := newTestOwner(t), []byte(sharedKey)
		first := owner.enqueueShared(0)
		waiter := owner.call(&api.Request{Operation: opEnqueue, Key: key, TtlMs: 60_000}, statusOK)
		transfer := owner.call(&api.Request{Operation: opTransfer, Key: key, Token: first.Token, Holder: []byte("b")}, statusOK)
		owner.callWithToken(opRenew, first.Token, statusLeaseLost)
		events := owner.call(&api.Request{Operation: opWatch, Key: key, AfterVersion: waiter.Version}, statusOK).Events
		requireEqual(t, "the only event is the grant", len(events) == 1 && events[0].Record.Token == transfer.Version, true)
		owner.call(&api.Request{Operation: opClaim, Key: key, Holder: []byte("c")}, statusLeaseHeld)
		owner.advanceClock(9 * time.Second)
		if isClaimed {
			claim := &api.Request{Operation: opClaim, Key: key, Holder: []byte("b")}
			requireEqual(t, "token", owner.call(claim, statusOK).Token, transfer.Version)
			claim.IsRetry = true
			requireEqual(t, "token of the retry", owner.call(claim, statusOK).Token, transfer.Version)
			owner.call(&api.Request{Operation: opClaim, Key: key, Holder: []byte("b")}, statusLeaseHeld)
		}
		owner.advanceClock(time.Second)
		requireEqual(t, "the waiter has the lock", owner.getGrantedToken(waiter.Ticket) != 0, !isClaimed)
		history := owner.call(&api.Request{Operation: opHistory, Key: key}, statusOK).Events
		requireEqual(t, "the oldest token in the history", history[len(history)-1].Record.Token, first.Token)
	}
}

func TestTransactionAcquiresReleasesAndTransfersAllOrNone(t *testing.T) {
	owner := newTestOwner(t)
	a, b, c := []byte("{job}a"), []byte("{job}b"), []byte("{job}c")
	tokens := owner.call(newTransaction(
		&api.TransactionOperation{Operation: opAcquire, Key: a}, &api.TransactionOperation{Operation: opAcquire, Key: b}), statusOK).Records
	operations := []*api.TransactionOperation{
		{Operation: opDelete, Key: a, Token: tokens[0].Token},
		{Operation: opTransfer, Key: b, Token: tokens[1].Token, Holder: []byte("next")},
		{Operation: opAcquire, Key: c},
	}
	blocker := owner.call(&api.Request{Operation: opAcquire, Key: c}, statusOK)
	hash := owner.store.totals.hash
	requireEqual(t, "failed operation", owner.call(newTransaction(operations...), statusLeaseHeld).FailedOperationNumber, 3)
	requireEqual(t, "hash of the records", owner.store.totals.hash, hash)
	owner.call(&api.Request{Operation: opRelease, Key: c, Token: blocker.Token}, statusOK)
	version := owner.call(newTransaction(operations...), statusOK).Version
	owner.get(string(a), statusNotFound)
	requireEqual(t, "tokens", [2]uint64{owner.get(string(b), statusOK).Token, owner.get(string(c), statusOK).Token}, [2]uint64{version, version})
}

func TestRepeatedTransactionRestartsItsLeasesOrReportsTheirLoss(t *testing.T) {
	owner := newTestOwner(t)
	owner.put("other", "")
	repeat := func(expected api.Status) {
		request := newTransaction(&api.TransactionOperation{Operation: opAcquire, Key: []byte("job"), TtlMs: 10_000})
		request.IdempotencyKey = []byte("once")
		owner.call(request, expected)
	}
	repeat(statusOK)
	owner.advanceClock(9 * time.Second)
	repeat(statusOK)
	owner.advanceClock(9 * time.Second)
	owner.get("job", statusOK)
	owner.advanceClock(time.Second)
	repeat(statusLeaseLost)
}
