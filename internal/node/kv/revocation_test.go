package kv

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const revokedKey = "{job}lease"

// newRevokedOwner returns an owner whose lease on revokedKey had 6 s left when it was revoked, and that lease's token.
func newRevokedOwner(t *testing.T) (*testOwner, uint64) {
	owner := newTestOwner(t)
	token := owner.call(&api.Request{Operation: opEnqueue, Key: []byte(revokedKey), Holder: []byte("a"), TtlMs: 10_000}, statusOK).Token
	owner.advanceClock(4 * time.Second)
	owner.call(&api.Request{Operation: opRevoke, Key: []byte(revokedKey)}, statusOK)
	return owner, token
}

func newAcquisition() *api.Request {
	return &api.Request{Operation: opAcquire, Key: []byte(revokedKey)}
}

func TestRevocationEndsTheTokenAtOnceAndReservesTheKey(t *testing.T) {
	owner, token := newRevokedOwner(t)
	key := []byte(revokedKey)
	owner.get(revokedKey, statusNotFound)
	owner.call(&api.Request{Operation: opRenew, Key: key, Token: token}, statusLeaseLost)
	owner.call(&api.Request{Operation: opPut, Key: key, Token: token}, statusLeaseLost)
	owner.call(&api.Request{Operation: opRevoke, Key: key}, statusNotFound)
	for _, request := range []*api.Request{
		newAcquisition(), {Operation: opPut, Key: key}, newTransaction(&api.TransactionOperation{Operation: opPut, Key: key}),
	} {
		if message := owner.call(request, statusLeaseHeld).Message; !strings.Contains(message, `"a" is revoked, and the key is free in 6s`) {
			t.Errorf("%v: message %q, expected the holder and the remaining time", request.Operation, message)
		}
	}
}

func TestReservationLastsUntilTheDeadlineOnEveryKindOfCopy(t *testing.T) {
	const margin = 100 * time.Millisecond
	for name, getOwner := range map[string]func(*testOwner) *testOwner{
		"same owner": func(o *testOwner) *testOwner { return o },
		"snapshot":   func(o *testOwner) *testOwner { return takeOver(t, copyStore(t, o.store, o.now, allHashes, true), 0) },
	} {
		t.Run(name, func(t *testing.T) {
			first, _ := newRevokedOwner(t)
			owner := getOwner(first)
			owner.evaluator.SetExpiryMargin(margin)
			owner.advanceClock(6*time.Second + margin - time.Millisecond)
			owner.call(newAcquisition(), statusLeaseHeld)
			owner.now += time.Millisecond
			owner.call(newAcquisition(), statusOK)
		})
	}
}

func TestEndOfAReservationIsAnEventAndGrantsTheLock(t *testing.T) {
	key := []byte(revokedKey)
	for name, request := range map[string]*api.Request{
		"expiry":       nil,
		"release":      {Operation: opRelease, Key: key, Token: 1},
		"cancellation": {Operation: opCancel, Key: key, Ticket: 1},
		"immediate":    {Operation: opRevoke, Key: key, IsImmediate: true},
	} {
		t.Run(name, func(t *testing.T) {
			owner, _ := newRevokedOwner(t)
			waiter := owner.call(&api.Request{Operation: opEnqueue, Key: key, TtlMs: 60_000}, statusOK)
			requireEqual(t, "token of the waiter", waiter.Token, 0)
			expected := "[EVENT_TYPE_RELEASE 4 EVENT_TYPE_ACQUIRE 5]"
			switch {
			case request == nil:
				owner.advanceClock(7 * time.Second)
				expected = "[EVENT_TYPE_EXPIRE 4 EVENT_TYPE_ACQUIRE 5]"
			case request.IsImmediate:
				owner.call(request, statusOK)
			default:
				owner.call(request, statusLeaseLost)
			}
			requireEqual(t, "events", owner.formatEvents(revokedKey, 3), expected)
		})
	}
}

func TestOnlyTheRevokedHolderEndsAReservation(t *testing.T) {
	owner, token := newRevokedOwner(t)
	key := []byte(revokedKey)
	owner.call(&api.Request{Operation: opRelease, Key: key, Token: token + 1}, statusLeaseLost)
	owner.call(&api.Request{Operation: opCancel, Key: key, Ticket: token + 1}, statusLeaseLost)
	owner.call(&api.Request{Operation: opRevoke, Key: key, Token: token + 1, IsImmediate: true}, statusLeaseLost)
	owner.call(&api.Request{Operation: opDelete, Key: key}, statusNotFound)
	// A holder whose conditional delete fails may go on with its work.
	owner.call(&api.Request{Operation: opDelete, Key: key, Token: token, IfVersion: token}, statusLeaseLost)
	owner.call(newAcquisition(), statusLeaseHeld)
}
