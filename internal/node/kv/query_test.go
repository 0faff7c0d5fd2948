package kv

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/ids"
)

const smallHistoryBytes = 32 << 10

func newPrefixWatch(prefix string, after uint64) *api.Request {
	return &api.Request{Operation: opWatch, Key: []byte(prefix), IsPrefix: true, AfterVersion: after, WaitMs: 10_000}
}

// disableRetention leaves the store only its own history limit, as on a node whose recent events fill their budget.
func (o *testOwner) disableRetention() {
	o.store.history.maxChangeBytes, o.store.history.maxRenewalBytes = 0, 0
}

// overflowHistory repeats request until its first events have left the history.
func (o *testOwner) overflowHistory(request *api.Request) {
	o.disableRetention()
	o.exceedHistoryLimit(request)
}

// exceedHistoryLimit repeats request for a second, with three times the bytes of the store's history limit.
func (o *testOwner) exceedHistoryLimit(request *api.Request) {
	o.store.SetHistoryLimit(smallHistoryBytes)
	for range 100 {
		request.Sequence, request.Value, request.HasValue = 0, make([]byte, 1000), true
		o.call(request, statusOK)
		o.now += 10 * time.Millisecond
	}
}

func TestOnlyWatchersThatMayHaveMissedAnEventLoseHistory(t *testing.T) {
	owner := newTestOwner(t)
	cursor := owner.put("quiet", "").Version
	parked := owner.park(newPrefixWatch("quiet", cursor))
	owner.overflowHistory(&api.Request{Operation: opPut, Key: []byte("busy")})

	owner.call(newPrefixWatch("", cursor), statusHistoryLost)
	owner.call(newPrefixWatch("", cursor+1000), statusHistoryLost)
	owner.call(&api.Request{Operation: opWatch, Key: []byte("busy"), AfterVersion: cursor}, statusHistoryLost)
	owner.call(&api.Request{Operation: opWatch, Key: []byte("absent"), AfterVersion: cursor}, statusHistoryLost)
	unchanged := owner.call(&api.Request{Operation: opWatch, Key: []byte("quiet"), AfterVersion: cursor}, statusOK)
	requireEqual(t, "next cursor", ids.Version(unchanged.CommitVersion), owner.store.CommitVersion())

	requireEqual(t, "woken count", len(owner.takeReady()), 0)
	owner.put("quiet", "changed")
	requireEqual(t, "parked watcher's event count", len(owner.takeReady()[parked].Events), 1)
}

func TestRenewalsDisplaceNoOtherEvent(t *testing.T) {
	owner := newTestOwner(t)
	token := owner.acquire(opAcquire, "lease").Token
	owner.overflowHistory(&api.Request{Operation: opRenew, Key: []byte("lease"), Token: token})
	watch := newPrefixWatch("", 0)
	owner.call(watch, statusHistoryLost)
	watch.SkipRenewals = true
	requireEqual(t, "event count", len(owner.call(watch, statusOK).Events), 1)
}

func TestLargeValuesReachAPromptWatcherAndThenLeaveTheHistory(t *testing.T) {
	owner := newTestOwner(t)
	owner.store.SetHistoryLimit(smallHistoryBytes)
	for range 3 {
		owner.put("large", strings.Repeat("x", api.MaxValueBytes))
	}
	for cursor := range uint64(3) {
		page := owner.call(newPrefixWatch("", cursor), statusOK)
		requireEqual(t, "event count", len(page.Events), 1)
		requireEqual(t, "next cursor", page.CommitVersion, cursor+1)
	}
	owner.advanceClock(time.Minute)
	requireEqual(t, "history bytes", owner.store.history.changes.totalBytes, 0)
}

func TestCursorSurvivesASplitAndASnapshot(t *testing.T) {
	const keyCount = 20
	owner := newTestOwner(t)
	for index := range keyCount {
		owner.put(fmt.Sprint(index), "")
	}
	loaded := takeOver(t, copyStore(t, owner.store, 0, allHashes, true), 0)
	requireEqual(t, "event count after a snapshot", len(loaded.call(newPrefixWatch("", 0), statusOK).Events), keyCount)
	owner.resign()
	left, right := owner.store.Split(childRanges[0], childRanges[1])
	for _, child := range []*Store{left, right} {
		requireEqual(t, "event count", len(takeOver(t, child, 0).call(newPrefixWatch("", 0), statusOK).Events), child.RecordCount())
	}
}

func TestCloseReportsWhatEachParkedRequestHasNotMissed(t *testing.T) {
	owner := newTestOwner(t)
	owner.acquire(opEnqueue, "lock")
	ticket := owner.acquire(opEnqueue, "lock").Ticket
	expected := map[uint64]ids.Version{}
	expected[owner.park(&api.Request{Operation: opWait, Key: []byte("lock"), Ticket: ticket, WaitMs: 1})] = 0
	expected[owner.park(newPrefixWatch("quiet", 0))] = 5
	expected[owner.park(newPrefixWatch("woken", 0))] = 3
	for _, key := range []string{"other", "woken", "other"} {
		owner.put(key, "")
	}
	owner.submit(&api.Request{Operation: opPut, Key: []byte("quiet")})
	expected[owner.park(&api.Request{Operation: opList})] = 0
	actual := map[uint64]ids.Version{}
	owner.evaluator.Close(func(callRef CallRef, version ids.Version) { actual[callRef.CallID] = version })
	requireEqual(t, "cursors", fmt.Sprint(actual), fmt.Sprint(expected))
}

func TestParkedRequestsAreBounded(t *testing.T) {
	owner, prefix := newTestOwner(t), strings.Repeat("k", api.MaxKeyBytes)
	for range maxParkedKeyBytes / len(prefix) {
		owner.park(newPrefixWatch(prefix, 0))
	}
	owner.call(newPrefixWatch(prefix, 0), api.Status_STATUS_OVERLOADED)
	owner.now += api.MaxWait
	requireEqual(t, "timed-out count", len(owner.takeReady()), maxParkedKeyBytes/len(prefix))
	owner.park(newPrefixWatch(prefix, 0))
}

func TestListPageIsBoundedInBytes(t *testing.T) {
	owner := newTestOwner(t)
	for index := range 5 {
		owner.put(fmt.Sprint(index), strings.Repeat("x", maxPageBytes/2))
	}
	page := owner.call(&api.Request{Operation: opList}, statusOK)
	requireEqual(t, "record count", len(page.Records), 2)
	requireEqual(t, "has_more", page.HasMore, true)
	requireEqual(t, "key count", len(owner.call(&api.Request{Operation: opList, KeysOnly: true}, statusOK).Records), 5)
}

// After an accepted loss, a record that looks unchanged can be older than the one that its watcher has seen.
func TestWatcherOfAnUnchangedKeyLosesHistoryAtAVersionJump(t *testing.T) {
	owner := newTestOwner(t)
	watch := &api.Request{Operation: opWatch, Key: []byte("quiet"), AfterVersion: owner.put("quiet", "").Version + 5}
	raised := owner.call(&api.Request{Operation: api.Operation_OPERATION_RAISE_VERSION, AfterVersion: 1000, LeaseDelayMs: new(uint64)}, statusOK).Version
	owner.put("other", "")
	successor := takeOver(t, copyStore(t, owner.store, 0, allHashes, true), 0)
	owner.call(watch, statusHistoryLost)
	successor.call(watch, statusHistoryLost)
	watch.AfterVersion = raised
	successor.call(watch, statusOK)
}
