package kv

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
)

func (p *sessionPair) attachKeys(prefix string, count int) {
	for index := range count {
		p.attach(&api.Request{Operation: opPut, Key: fmt.Append(nil, prefix, index)})
	}
}

func (p *sessionPair) openSession(key string) uint64 {
	return p.host.call(&api.Request{Operation: opAcquire, Key: []byte(key), TtlMs: 60_000, IsSession: true}, statusOK).Token
}

func (o *testOwner) countDueRecords() (count int) {
	for slot := range records.Slot(o.store.table.Len() + 1) {
		if o.store.table.GetDeadline(slot) <= o.now {
			count++
		}
	}
	return count
}

func TestNewOwnerExaminesAttachedRecordsInBoundedSteps(t *testing.T) {
	const keyCount = 40_000
	p := newSessionPair(t)
	p.attachKeys("key/", keyCount)
	dueCount := p.jobs.countDueRecords()
	p.jobs.evaluator.NextMaintenanceEntry(p.jobs.now, expiryBatchBytes)
	if examinedCount := dueCount - p.jobs.countDueRecords(); examinedCount == 0 || examinedCount > keyCount/2 {
		t.Errorf("one call examined %d records, expected 1 to %d", examinedCount, keyCount/2)
	}
}

func TestNewOwnerAsksOnceForEachSession(t *testing.T) {
	const keyCount = 20_000
	p := newSessionPair(t)
	p.attachKeys("key/", keyCount)
	p.token = p.openSession("other")
	p.attachTo("other", &api.Request{Operation: opAcquire, Key: []byte("lock")})
	p.runFor(time.Second)
	p.jobs.resign()
	p.jobs, p.checkCount = takeOver(t, p.jobs.store, p.jobs.now), 0
	p.runFor(500 * time.Millisecond)
	requireEqual(t, "questions", p.checkCount, 2)
	p.host.call(&api.Request{Operation: opRelease, Key: []byte("other"), Token: p.token}, statusOK)
	p.runFor(200 * time.Millisecond)
	p.requireKeyCount(keyCount + 3)
}

func TestRenumberedRecordsEndWithTheirSession(t *testing.T) {
	const keyCount = 2000
	p := newSessionPair(t)
	firstToken := p.token
	p.attachKeys("key/", keyCount)
	p.token = p.openSession("other")
	for index := range 100 {
		p.attachTo("other", &api.Request{Operation: opPut, Key: fmt.Append(nil, "last/", index)})
	}
	p.runFor(time.Second)
	p.callHost(opRelease, firstToken, statusOK)
	p.runFor(time.Second)
	p.requireKeyCount(100)
	p.host.call(&api.Request{Operation: opRelease, Key: []byte("other"), Token: p.token}, statusOK)
	p.runFor(300 * time.Millisecond)
	p.requireKeyCount(0)
}

func TestOwnerForgetsASessionWithoutRecords(t *testing.T) {
	p := newSessionPair(t)
	p.token = p.openSession("other")
	p.attachTo("other", &api.Request{Operation: opPut, Key: []byte("detached")})
	p.runFor(time.Second)
	p.jobs.put("detached", "kept")
	p.runFor(35 * time.Second) // The first session expires, and the second lasts.
	p.requireKeyCount(1)
	requireEqual(t, "watched sessions", len(p.jobs.evaluator.sessions.watched.byID), 0)
	requireEqual(t, "checks", p.jobs.evaluator.TakeSessionChecks(math.MaxInt, nil), 0)
}

func TestFrequentlyWrittenRecordsEndWithTheirSession(t *testing.T) {
	for _, operation := range []api.Operation{opPut, opRenew} {
		for _, isAlwaysPending := range []bool{false, true} {
			t.Run(fmt.Sprintf("%v, always pending %t", operation, isAlwaysPending), func(t *testing.T) {
				p := newSessionPair(t)
				p.jobs.evaluator.SetExpiryMargin(250 * time.Millisecond)
				token := p.jobs.get("job", statusOK).Token
				writeTenTimes := func() {
					for range 10 {
						p.jobs.submit(&api.Request{Operation: operation, Key: []byte("job"), Token: token})
						if !isAlwaysPending {
							p.jobs.commit()
						}
						p.runFor(100 * time.Millisecond)
					}
				}
				writeTenTimes()
				p.requireKeyCount(3)
				p.callHost(opRelease, p.token, statusOK)
				writeTenTimes()
				p.requireKeyCount(0)
			})
		}
	}
}
