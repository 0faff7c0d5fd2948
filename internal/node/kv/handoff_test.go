package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// enqueue joins the queue of key with a TTL of an hour.
func (o *testOwner) enqueue(key string) *api.Response {
	o.t.Helper()
	return o.call(&api.Request{Operation: opEnqueue, Key: []byte(key), TtlMs: uint32(time.Hour.Milliseconds())}, statusOK)
}

// formatEvents returns the type and version of each event of key above the version after.
func (o *testOwner) formatEvents(key string, after uint64) string {
	o.t.Helper()
	var events []string
	for _, event := range o.call(&api.Request{Operation: opWatch, Key: []byte(key), AfterVersion: after}, statusOK).Events {
		events = append(events, fmt.Sprint(event.Type, event.Record.Version))
	}
	return fmt.Sprint(events)
}

func TestHandoffGivesTheGrantTheNextVersion(t *testing.T) {
	const key = "{job}lock"
	for _, request := range []*api.Request{
		{Operation: opRelease, Key: []byte(key), Token: 1},
		{Operation: opRelease, Key: []byte(key), Token: 1, IdempotencyKey: []byte("once")},
		{Operation: opDelete, Key: []byte(key), Token: 1},
		{Operation: opRevoke, Key: []byte(key), IsImmediate: true},
		{Operation: opCancel, Key: []byte(key), Ticket: 1},
		newTransaction(
			&api.TransactionOperation{Operation: opDelete, Key: []byte(key), Token: 1},
			&api.TransactionOperation{Operation: opPut, Key: []byte("{job}output")}),
	} {
		t.Run(request.Operation.String(), func(t *testing.T) {
			owner := newTestOwner(t)
			owner.enqueue(key)
			owner.enqueue(key)
			requireEqual(t, "version of the release", owner.call(request, statusOK).Version, 3)
			requireEqual(t, "events", owner.formatEvents(key, 2), "[EVENT_TYPE_RELEASE 3 EVENT_TYPE_ACQUIRE 4]")
			requireEqual(t, "events after the release", owner.formatEvents(key, 3), "[EVENT_TYPE_ACQUIRE 4]")
			request.IsRetry = true
			requireEqual(t, "replayed version of the release", owner.call(request, statusOK).Version, 3)
			requireEqual(t, "entry count", len(owner.log), 3)
			requireEqual(t, "next version", owner.put("other", "").Version, 5)
		})
	}
}

func TestExpiryAndNextAcquisitionHaveDifferentVersions(t *testing.T) {
	const key = "lock"
	for name, test := range map[string]struct {
		hasWaiter bool
		expire    func(*testOwner)
	}{
		"maintenance": {true, func(owner *testOwner) { owner.advanceClock(0) }},
		"acquisition": {false, func(owner *testOwner) { requireEqual(t, "token", owner.acquire(opAcquire, key).Token, 4) }},
		"enqueue":     {true, func(owner *testOwner) { requireEqual(t, "token", owner.enqueue(key).Token, 0) }},
	} {
		owner := newTestOwner(t)
		owner.acquire(opAcquire, key)
		if test.hasWaiter {
			owner.enqueue(key)
		} else {
			owner.put("other", "")
		}
		owner.now += time.Second
		test.expire(owner)
		requireEqual(t, name+" events", owner.formatEvents(key, 2), "[EVENT_TYPE_EXPIRE 3 EVENT_TYPE_ACQUIRE 4]")
	}
}

func TestUnrenewedGrantPassesOnAfterGrantTimeout(t *testing.T) {
	const key = "lock"
	owner := newTestOwner(t)
	holder := owner.enqueue(key)
	owner.enqueue(key) // This waiter has exited.
	wait := &api.Request{Operation: opWait, Key: []byte(key), Ticket: owner.enqueue(key).Ticket}
	owner.advanceClock(time.Minute) // The holder found the key free, and keeps its TTL without a renewal.
	owner.call(&api.Request{Operation: opRelease, Key: []byte(key), Token: holder.Token}, statusOK)

	owner = takeOver(t, copyStore(t, owner.store, owner.now, allHashes, false), 0)
	owner.advanceClock(api.GrantTimeout - 1)
	requireEqual(t, "second waiter's token before the timeout", owner.call(wait, statusOK).Token, 0)
	owner.advanceClock(1)
	token := owner.get(key, statusOK).Token
	requireEqual(t, "second waiter's token", owner.call(wait, statusOK).Token, token)

	owner.call(&api.Request{Operation: opRenew, Key: []byte(key), Token: token}, statusOK)
	owner.advanceClock(time.Hour - 1)
	requireEqual(t, "token just before a TTL has passed", owner.get(key, statusOK).Token, token)
}
