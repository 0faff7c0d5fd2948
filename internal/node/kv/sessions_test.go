package kv

import (
	"math"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/validation"
)

// sessionPair is the owner of a session, and that of the records which are attached to it.
type sessionPair struct {
	host, jobs *testOwner
	token      uint64
	isCut      bool
	checkCount int
}

func newSessionPair(t *testing.T) *sessionPair {
	p := &sessionPair{host: newTestOwner(t), jobs: newTestOwner(t)}
	p.token = p.host.call(&api.Request{Operation: opAcquire, Key: []byte("host"), TtlMs: 10_000, IsSession: true}, statusOK).Token
	p.attach(&api.Request{Operation: opAcquire, Key: []byte("job"), TtlMs: 1000})
	p.attach(&api.Request{Operation: opAcquire, Key: []byte("pool"), TtlMs: 1000, PermitCount: 2})
	p.attach(&api.Request{Operation: opPut, Key: []byte("member")})
	return p
}

func (p *sessionPair) attach(request *api.Request) { p.attachTo("host", request) }

func (p *sessionPair) attachTo(sessionKey string, request *api.Request) {
	request.SessionKey, request.SessionToken = []byte(sessionKey), p.token
	request.SessionProof = validation.ComputeSessionProof(request.SessionKey, p.token)
	p.jobs.call(request, statusOK)
}

func (p *sessionPair) callHost(operation api.Operation, token uint64, expected api.Status) {
	p.host.call(&api.Request{Operation: operation, Key: []byte("host"), Token: token}, expected)
}

// runFor exchanges the checks every 100 ms.
func (p *sessionPair) runFor(duration time.Duration) {
	deliver := func(answer SessionCheck) {
		if !p.isCut {
			p.jobs.evaluator.HandleSessionAnswer(answer, p.jobs.now)
		}
	}
	for range duration / (100 * time.Millisecond) {
		p.host.advanceClock(100 * time.Millisecond)
		p.jobs.advanceClock(100 * time.Millisecond)
		p.host.evaluator.TakeSessionChecks(math.MaxInt, deliver)
		p.checkCount += p.jobs.evaluator.TakeSessionChecks(math.MaxInt, func(check SessionCheck) {
			p.host.evaluator.AnswerSessionCheck(&check, p.host.now)
			deliver(check)
		})
	}
}

func (p *sessionPair) requireKeyCount(expected int) {
	p.jobs.t.Helper()
	requireEqual(p.jobs.t, "attached keys", p.jobs.store.RecordCount(), expected)
}

func TestAttachedRecordsLastAsLongAsTheirSession(t *testing.T) {
	p := newSessionPair(t)
	for range 24 {
		p.runFor(2500 * time.Millisecond)
		p.callHost(opRenew, p.token, statusOK)
	}
	if p.checkCount > 3*9 {
		t.Errorf("%d checks of 3 records in 6 TTLs, expected at most 27", p.checkCount)
	}
	p.runFor(9900 * time.Millisecond)
	p.jobs.call(&api.Request{Operation: opAcquire, Key: []byte("job")}, statusLeaseHeld)
	p.requireKeyCount(3)
	version := p.jobs.store.CommitVersion()
	p.runFor(300 * time.Millisecond)
	requireEqual(t, "records, hidden ones included", p.jobs.store.table.Len(), 0)
	events := p.jobs.call(&api.Request{Operation: opWatch, IsPrefix: true, AfterVersion: uint64(version)}, statusOK).Events
	requireEqual(t, "events", len(events), 3)
	for _, event := range events {
		requireEqual(t, "type", event.Type, api.EventType_EVENT_TYPE_EXPIRE)
	}
}

func TestClosedSessionEndsItsRecordsAtOnceAndLateOnesToo(t *testing.T) {
	p := newSessionPair(t)
	p.runFor(time.Second)
	p.callHost(opRelease, p.token, statusOK)
	p.host.call(&api.Request{Operation: opAcquire, Key: []byte("host"), IsSession: true}, statusOK)
	p.attach(&api.Request{Operation: opPut, Key: []byte("late")})
	p.runFor(200 * time.Millisecond)
	p.requireKeyCount(0)
}

func TestAttachedRecordsOutlastTheReservationOfARevokedSession(t *testing.T) {
	p := newSessionPair(t)
	p.runFor(time.Second)
	p.jobs.call(&api.Request{Operation: opRevoke, Key: []byte("job")}, statusConditionFailed)
	p.callHost(opRevoke, 0, statusOK)
	p.runFor(8 * time.Second)
	p.requireKeyCount(3)
	p.callHost(opRelease, p.token, statusLeaseLost)
	p.runFor(200 * time.Millisecond)
	p.requireKeyCount(0)
}

func TestAttachedRecordsWaitForAnAnswerAlsoAtANewOwner(t *testing.T) {
	p := newSessionPair(t)
	p.isCut = true
	p.runFor(20 * time.Second)
	p.jobs = takeOver(t, copyStore(t, p.jobs.store, p.jobs.now, allHashes, true), 0)
	p.runFor(20 * time.Second)
	p.requireKeyCount(3)
	p.isCut = false
	p.runFor(time.Second)
	p.requireKeyCount(0)
}

func TestOwnerThatMayLackASessionDoesNotEndIt(t *testing.T) {
	p := newSessionPair(t)
	p.host = newTestOwner(t) // A replaced owner, which has not applied the acquisition.
	p.runFor(20 * time.Second)
	p.requireKeyCount(3)
	p.host.call(&api.Request{Operation: opRaise, AfterVersion: 100, LeaseDelayMs: new(uint64(10_000))}, statusOK)
	p.runFor(9900 * time.Millisecond)
	p.requireKeyCount(3)
	p.runFor(time.Second)
	p.requireKeyCount(0)
}

func TestPutWithoutASessionKeepsARecordForGood(t *testing.T) {
	p := newSessionPair(t)
	p.runFor(time.Second)
	p.callHost(opRelease, p.token, statusOK)
	p.runFor(100 * time.Millisecond) // The end is known, and the records are not removed yet.
	p.jobs.put("member", "kept")
	p.runFor(time.Second)
	p.requireKeyCount(1)
}

func TestLatePutOfAnEarlierSessionDoesNotReplaceARecord(t *testing.T) {
	p := newSessionPair(t)
	key, sessionKey, earlierToken := []byte("member"), []byte("host"), p.token
	p.token++
	p.attach(&api.Request{Operation: opPut, Key: key})
	proof := validation.ComputeSessionProof(sessionKey, earlierToken)
	p.jobs.call(&api.Request{Operation: opPut, Key: key, SessionKey: sessionKey, SessionToken: earlierToken, SessionProof: proof}, statusLeaseLost)
	p.jobs.call(newTransaction(&api.TransactionOperation{
		Operation: opPut, Key: key, SessionKey: sessionKey, SessionToken: earlierToken, SessionProof: proof,
	}), statusLeaseLost)
}
