package kv

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

const sharedKey = "{pool}lock"

func (o *testOwner) enqueueShared(permitCount uint32) *api.Response {
	return o.call(&api.Request{Operation: opEnqueue, Key: []byte(sharedKey), PermitCount: permitCount, TtlMs: 10_000}, statusOK)
}

// getGrantedToken returns 0 while ticket waits.
func (o *testOwner) getGrantedToken(ticket uint64) uint64 {
	return o.call(&api.Request{Operation: opWait, Key: []byte(sharedKey), Ticket: ticket}, statusOK).Token
}

func (o *testOwner) callWithToken(operation api.Operation, token uint64, expected api.Status) {
	o.t.Helper()
	o.call(&api.Request{Operation: operation, Key: []byte(sharedKey), Token: token}, expected)
}

func TestWaitingWriterIsNotPassedByReaders(t *testing.T) {
	owner := newTestOwner(t)
	first, second := owner.enqueueShared(api.SharedPermitCount), owner.enqueueShared(api.SharedPermitCount)
	writer, late := owner.enqueueShared(0), owner.enqueueShared(api.SharedPermitCount)
	requireEqual(t, "holders", owner.get(sharedKey, statusOK).HolderCount, 2)
	requireEqual(t, "tokens of the waiters", writer.Token+late.Token, 0)
	owner.callWithToken(opRelease, first.Token, statusOK)
	requireEqual(t, "token of the writer beside a reader", owner.getGrantedToken(writer.Ticket), 0)
	owner.callWithToken(opRelease, second.Token, statusOK)
	requireEqual(t, "token of the reader beside the writer", owner.getGrantedToken(late.Ticket), 0)
	owner.callWithToken(opRelease, owner.getGrantedToken(writer.Ticket), statusOK)
	owner.callWithToken(opRelease, owner.getGrantedToken(late.Ticket), statusOK)
	requireEqual(t, "records", owner.store.table.Len(), 0)
}

func TestRenewalsOfReadersResumeALongHandoff(t *testing.T) {
	owner := newTestOwner(t)
	writer := owner.enqueueShared(0)
	var tickets []uint64
	for range 3 * maxSharedGrantCount {
		tickets = append(tickets, owner.enqueueShared(api.SharedPermitCount).Ticket)
	}
	owner.callWithToken(opRelease, writer.Token, statusOK)
	requireEqual(t, "holders after one entry", owner.get(sharedKey, statusOK).HolderCount, maxSharedGrantCount)
	for _, ticket := range tickets {
		owner.callWithToken(opRenew, owner.getGrantedToken(ticket), statusOK)
	}
	requireEqual(t, "holders", int(owner.get(sharedKey, statusOK).HolderCount), len(tickets))
}

func TestRevokedHolderKeepsItsPermitUntilItsDeadlineOrRelease(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		owner := newTestOwner(t)
		holder := owner.enqueueShared(1)
		owner.advanceClock(4 * time.Second)
		waiter := owner.enqueueShared(1)
		owner.callWithToken(opRevoke, 0, statusConditionFailed)
		owner.callWithToken(opRevoke, holder.Token, statusOK)
		owner.callWithToken(opRenew, holder.Token, statusLeaseLost)
		owner.advanceClock(6*time.Second - time.Millisecond)
		requireEqual(t, "token before the deadline", owner.getGrantedToken(waiter.Ticket), 0)
		if isReleased {
			owner.callWithToken(opRelease, holder.Token, statusLeaseLost)
		} else {
			owner.advanceClock(time.Millisecond)
		}
		requireEqual(t, "the waiter has a higher token", owner.getGrantedToken(waiter.Ticket) > holder.Token, true)
		events := owner.call(&api.Request{Operation: opHistory, Key: []byte(sharedKey)}, statusOK).Events
		requireEqual(t, "the history has the holder and the revocation", len(events) == 2 && events[1].IsRevocation, true)
	}
}

func TestSharedKeyAcceptsNoPutAndNoOtherPermitCount(t *testing.T) {
	owner := newTestOwner(t)
	token := owner.enqueueShared(2).Token
	owner.callWithToken(opPut, 0, statusLeaseHeld)
	owner.callWithToken(opDelete, 0, statusLeaseHeld)
	owner.callWithToken(opPut, token, statusConditionFailed)
	owner.callWithToken(opRenew, token|holderNumberBase, statusLeaseLost)
	owner.call(&api.Request{Operation: opCancel, Key: []byte(sharedKey), Ticket: token | holderNumberBase}, statusLeaseLost)
	for _, permitCount := range []uint32{0, 3, api.SharedPermitCount} {
		owner.call(&api.Request{Operation: opAcquire, Key: []byte(sharedKey), PermitCount: permitCount}, statusLeaseHeld)
	}
}

func TestRetryOfAHoldersRenewalIsNotAppliedAgain(t *testing.T) {
	owner := newTestOwner(t)
	renewal := &api.Request{Operation: opRenew, Key: []byte(sharedKey), Token: owner.enqueueShared(2).Token, HasValue: true}
	first := owner.call(renewal, statusOK)
	renewal.IsRetry = true
	retry := owner.call(renewal, statusOK)
	requireEqual(t, "version and TTL", [2]uint64{retry.Version, uint64(retry.TtlMs)}, [2]uint64{first.Version, 10_000})
}

// participant is a caller's view of its ticket.
type participant struct {
	ticket, token uint64
	permitCount   uint32
	// deadline is the time until which a holder relies on its token.
	deadline time.Duration
}

// TestRandomCallsKeepTheLimitsOfASharedKey counts a holder until its own deadline, as its program does.
func TestRandomCallsKeepTheLimitsOfASharedKey(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		owner, key := newTestOwner(t), []byte(sharedKey)
		var participants []*participant
		send := func(request *api.Request) *api.Response {
			request.Key = key
			response, _ := owner.submit(request)
			return response
		}
		for range rapid.IntRange(1, 120).Draw(t, "stepCount") {
			p := &participant{}
			if len(participants) > 0 {
				p = rapid.SampledFrom(participants).Draw(t, "participant")
			}
			switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
			case action < 3 || p.ticket == 0:
				p = &participant{permitCount: rapid.SampledFrom([]uint32{0, 2, 2, 3, api.SharedPermitCount}).Draw(t, "permitCount")}
				response := send(&api.Request{Operation: opEnqueue, PermitCount: p.permitCount, TtlMs: 6000})
				p.ticket, participants = response.Ticket, append(participants, p)
			case action < 6:
				send(&api.Request{Operation: opRefresh, Ticket: p.ticket})
				if p.token = send(&api.Request{Operation: opWait, Ticket: p.ticket}).Token; p.token != 0 {
					requireEqual(t, "status of the renewal", send(&api.Request{Operation: opRenew, Token: p.token}).Status, statusOK)
					p.deadline = owner.now + 6*time.Second
				}
			case action == 6:
				p.deadline = 0
				send(&api.Request{Operation: opCancel, Ticket: p.ticket})
			case action == 7 && p.token != 0:
				send(&api.Request{Operation: opRevoke, Token: p.token})
			case action == 8:
				owner.commit()
				owner.now += time.Duration(rapid.IntRange(0, 4000).Draw(t, "elapsedMs")) * time.Millisecond
			default:
				owner.advanceClock(0)
			}
			holders := slices.DeleteFunc(slices.Clone(participants), func(p *participant) bool { return p.deadline <= owner.now })
			for _, holder := range holders {
				if holder.permitCount != holders[0].permitCount || uint32(len(holders)) > max(holder.permitCount, 1) {
					t.Fatalf("%d holders, among them %+v and %+v", len(holders), holder, holders[0])
				}
			}
		}
		owner.commit()
		requireEqual(t, "state hash of a copy", copyStore(t, owner.store, owner.now, allHashes, true).StateHash(), owner.store.StateHash())
		for range 4 {
			owner.advanceClock(6 * time.Second)
		}
		for slot := range owner.store.table.Ascend(records.Key{}) {
			t.Fatalf("record %+v is left", records.DecodeKey(owner.store.table.Get(slot)))
		}
	})
}
