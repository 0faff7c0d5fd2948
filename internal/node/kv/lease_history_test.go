package kv

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/node/kv/records"
	"github.com/epochkv/epochkv/internal/routing"
)

type testMonitor struct {
	wallTime time.Time
	counts   [LeaseIncidentCount]int
}

func (m *testMonitor) ReadWallClock() time.Time { return m.wallTime }

func (m *testMonitor) ObserveIncident(incident LeaseIncident, _ *records.Record, _ time.Duration) {
	m.counts[incident]++
}

func newMonitoredOwner(t *testing.T) (*testOwner, *testMonitor) {
	owner, monitor := newTestOwner(t), &testMonitor{wallTime: time.Unix(1000, 0)}
	owner.evaluator.SetLeaseMonitor(monitor)
	return owner, monitor
}

func (o *testOwner) acquireAs(key, holder string) (token uint64) {
	o.t.Helper()
	return o.call(&api.Request{Operation: opAcquire, Key: []byte(key), Holder: []byte(holder), TtlMs: 8000}, statusOK).Token
}

func (o *testOwner) formatHistory(key string) (text string) {
	response := o.call(&api.Request{Operation: opHistory, Key: []byte(key)}, statusOK)
	for _, event := range response.Events {
		text += fmt.Sprintf("%s %s %t %d; ", event.Record.Holder, event.Type.String()[len("EVENT_TYPE_"):],
			event.IsRevocation, event.Record.LeaseTimes.AgeMs)
	}
	return fmt.Sprintf("%shas_more %t", text, response.HasMore)
}

func TestLeaseHistoryAndAgeOnEveryKindOfCopy(t *testing.T) {
	o, monitor := newMonitoredOwner(t)
	key := []byte("job")
	passTime := func(duration time.Duration) {
		monitor.wallTime = monitor.wallTime.Add(duration)
		o.advanceClock(duration)
	}
	token := o.acquireAs("job", "a")
	for _, delay := range []time.Duration{5 * time.Second, 7 * time.Second} {
		passTime(delay)
		o.call(&api.Request{Operation: opRenew, Key: key, Token: token}, statusOK)
	}
	o.call(&api.Request{Operation: opRelease, Key: key, Token: token}, statusOK)
	o.acquireAs("job", "b")
	passTime(8 * time.Second)
	o.acquireAs("job", "c")
	passTime(time.Second)
	o.call(&api.Request{Operation: opRevoke, Key: key, IsImmediate: true}, statusOK)
	token = o.acquireAs("job", "d")
	passTime(3 * time.Second)
	requireEqual(t, "incident counts", monitor.counts, [LeaseIncidentCount]int{LeaseExpired: 1, LeaseRevoked: 1, LeaseRenewedLate: 1})

	read := &api.Request{Operation: opGet, Key: key, WithLeaseTimes: true}
	requireEqual(t, "remaining_ms", o.call(read, statusOK).LeaseTimes.RemainingMs, 5000)
	requireEqual(t, "lease_times of a plain read", o.get("job", statusOK).LeaseTimes, nil)
	o.submit(&api.Request{Operation: opRenew, Key: key, Token: token})
	requireEqual(t, "age_ms with a pending renewal", o.call(read, statusOK).LeaseTimes.AgeMs, 3000)

	const current = "d ACQUIRE false 3000; "
	const complete = current + "c RELEASE true 1000; b EXPIRE false 8000; a RELEASE false 12000; has_more false"
	requireHistory := func(name string, store *Store, expected string) {
		successor := takeOver(t, store, o.now)
		successor.evaluator.SetLeaseMonitor(monitor)
		requireEqual(t, name, successor.formatHistory("job"), expected)
		successor.resign()
	}
	replica := New(allHashes)
	o.applyThrough(replica, o.getTailIndex())
	requireHistory("history after a failover", replica, complete)
	child, sibling := replica.Split(childRanges[0], childRanges[1])
	if sibling.hashes.Contains(routing.HashKey(key)) {
		child = sibling
	}
	requireHistory("history after a split", child, complete)
	requireHistory("history after a snapshot", copyStore(t, o.store, o.now, allHashes, true), complete)
}

func TestLeaseHistoryIsBoundedAndReportsItsLoss(t *testing.T) {
	o, _ := newMonitoredOwner(t)
	o.store.SetHistoryLimit(32 << 10)
	cycleLease := func(key string) {
		o.call(&api.Request{Operation: opRelease, Key: []byte(key), Token: o.acquireAs(key, "a")}, statusOK)
	}
	cycleLease("job")
	for range 5000 {
		o.put("plain", "value")
	}
	requireEqual(t, "history after plain writes", o.formatHistory("job"), "a RELEASE false 0; has_more false")
	for range 500 {
		cycleLease("other")
	}
	requireEqual(t, "history after other leases", o.formatHistory("job"), "has_more true")
}

func TestFilteredListBoundsItsScan(t *testing.T) {
	o := newTestOwner(t)
	const keyCount = 140_000 // The holder filter examines one key of each leaf of the index.
	for index := range keyCount {
		o.put(fmt.Sprintf("job-%06d", index), "")
	}
	o.acquireAs("job-last", "a")
	request := &api.Request{Operation: opList, ListKind: api.ListKind_LIST_KIND_LEASES, Limit: 1}
	page := o.call(request, statusOK)
	requireEqual(t, "page of all leases skips the plain keys", len(page.Records) == 1 && !page.HasMore, true)
	request.Holder = []byte("a")
	page = o.call(request, statusOK)
	requireEqual(t, "first page is empty and continues", len(page.Records) == 0 && page.HasMore, true)
	request.StartAfter = page.NextStartAfter
	page = o.call(request, statusOK)
	requireEqual(t, "second page has the lease and ends", len(page.Records) == 1 && !page.HasMore, true)
}

func TestHolderFilterFindsEveryLeaseAfterSnapshotAndSplit(t *testing.T) {
	const holderCount, leasesPerHolder = 300, 10 // Some holders have equal hashes.
	o := newTestOwner(t)
	for index := range holderCount * leasesPerHolder {
		o.acquireAs(fmt.Sprint("job-", index), fmt.Sprint(index%holderCount))
	}
	left, right := copyStore(t, o.store, 0, allHashes, true).Split(childRanges[0], childRanges[1])
	leftOwner, rightOwner := takeOver(t, left, 0), takeOver(t, right, 0)
	countLeases := func(owner *testOwner, holder []byte) (leaseCount int) {
		request := &api.Request{Operation: opList, ListKind: api.ListKind_LIST_KIND_LEASES, Holder: holder, Limit: 3}
		for hasMore := true; hasMore; {
			page := owner.call(request, statusOK)
			leaseCount, hasMore, request.StartAfter = leaseCount+len(page.Records), page.HasMore, page.NextStartAfter
		}
		return leaseCount
	}
	for index := range holderCount {
		holder := fmt.Append(nil, index)
		requireEqual(t, "lease count", countLeases(o, holder), leasesPerHolder)
		requireEqual(t, "children's lease count", countLeases(leftOwner, holder)+countLeases(rightOwner, holder), leasesPerHolder)
	}
}
