package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

const testKey = "{t}/a"

func newPut(value, version uint64) Operation {
	return Operation{Key: testKey, Kind: KindPut, Value: value, Result: Record{Version: version}}
}

func newGet(value, version uint64) Operation {
	if version == 0 {
		return Operation{Key: testKey, Outcome: OutcomeNotFound}
	}
	return Operation{Key: testKey, Result: Record{Version: version, Value: value}}
}

func newAcquire(token uint64) Operation {
	return Operation{Key: testKey, Kind: KindAcquire, Value: 9, Result: Record{Version: token, Token: token}}
}

func newWatch(versions ...uint64) Operation {
	watch := Operation{Key: "{t}/", Kind: KindWatch, Detail: &Detail{IsPrefix: true}}
	for _, version := range versions {
		watch.Detail.Items = append(watch.Detail.Items, Item{Key: testKey, Kind: KindPut, Record: Record{Version: version, Value: 10 * version}})
	}
	return watch
}

// schedule gives operation i the interval from 10i to 10i+5, unless it has one.
func schedule(operations ...Operation) []Operation {
	for index := range operations {
		if o := &operations[index]; o.Return == 0 {
			o.Client, o.Call, o.Return = uint32(index), time.Duration(10*index), time.Duration(10*index+5)
		}
	}
	return operations
}

func newTransactionHistory() []Operation {
	a, b := Item{Key: testKey, Record: Record{Version: 2, Value: 20}}, Item{Key: "{t}/b", Record: Record{Version: 2, Value: 21}}
	return schedule(newPut(10, 1),
		Operation{Key: testKey, Kind: KindTransaction, Outcome: OutcomeUnknown, Detail: &Detail{
			Conditions: []Condition{{Key: testKey, Version: 1}},
			Items:      []Item{{Key: a.Key, Kind: KindPut, Record: Record{Value: 20}}, {Key: b.Key, Kind: KindPut, Record: Record{Value: 21}}},
		}},
		Operation{Key: "{t}/", Kind: KindList, Detail: &Detail{Items: []Item{a, b}}})
}

func newHoldHistory() []Operation {
	return schedule(newAcquire(1), Operation{Key: testKey, Kind: KindHold, Token: 1, Client: 7, Call: 5, Return: 18},
		newGet(0, 0), newAcquire(3), Operation{Key: testKey, Kind: KindHold, Token: 3, Client: 8, Call: 35, Return: 50})
}

// newRevocationHistory has an acquisition that fails while the revoked holder's key is reserved, and one after its hold.
func newRevocationHistory() []Operation {
	return schedule(newAcquire(1), Operation{Key: testKey, Kind: KindRevoke, ReservesKey: true, Result: Record{Version: 2}},
		Operation{Key: testKey, Kind: KindAcquire, Outcome: OutcomeLeaseHeld}, newAcquire(4),
		Operation{Key: testKey, Kind: KindHold, Token: 1, Client: 7, Call: 5, Return: 28})
}

// newHandoffHistory ends with an observation of a lock that was released at version 3, and granted at version 4.
func newHandoffHistory(observation Operation) []Operation {
	return schedule(newAcquire(1), Operation{Key: testKey, Kind: KindEnqueue, Value: 5},
		Operation{Key: testKey, Kind: KindRelease, Token: 1, Result: Record{Version: 3}}, observation)
}

func newWatchHistory() []Operation {
	return schedule(newPut(10, 1), newPut(20, 2), newPut(30, 3), newWatch(1, 2, 3))
}

func TestEachCheckRejectsADoctoredHistory(t *testing.T) {
	unknownPut := Operation{Key: testKey, Kind: KindPut, Value: 20, Outcome: OutcomeUnknown}
	remove := Operation{Key: testKey, Kind: KindDelete, Result: Record{Version: 2}}
	grantRead := Operation{Key: testKey, Result: Record{Version: 2, Token: 2}}
	handoffRead := Operation{Key: testKey, Result: Record{Version: 4, Token: 4}}
	handoffWatch := Operation{Key: testKey, Kind: KindWatch, Detail: &Detail{Items: []Item{
		{Key: testKey, Kind: KindRelease, Record: Record{Version: 3}}, {Key: testKey, Kind: KindAcquire, Record: Record{Version: 4}},
	}}}
	for _, test := range []struct {
		name     string
		correct  []Operation
		corrupt  func(o []Operation)
		expected Promise
	}{
		{"stale read", schedule(newPut(10, 1), newPut(20, 2), newGet(20, 2)), func(o []Operation) { o[2].Result = Record{Version: 1, Value: 10} }, PromiseLinearizability},
		{"wrong value", schedule(newPut(10, 1), newGet(10, 1)), func(o []Operation) { o[1].Result.Value = 11 }, PromiseLinearizability},
		{"read from the future", schedule(newPut(10, 1), newGet(10, 1)), func(o []Operation) { o[0].Call, o[0].Return = 20, 25 }, PromiseVersions},
		{"deleted key returns", schedule(newPut(10, 1), remove, newGet(0, 0)), func(o []Operation) { o[2].Outcome, o[2].Result = OutcomeOK, o[0].Result }, PromiseLinearizability},
		{"false condition applied", schedule(newPut(10, 1), newPut(20, 2), newPut(30, 3)), func(o []Operation) { o[2].IfVersion = 1 }, PromiseLinearizability},
		{"true condition failed", schedule(newPut(10, 1), Operation{Key: testKey, Kind: KindPut, IfVersion: 7, Outcome: OutcomeConditionFailed}), func(o []Operation) { o[1].IfVersion = 1 }, PromiseLinearizability},
		{"definite failure applied", schedule(unknownPut, newGet(20, 4)), func(o []Operation) { o[0].Outcome = OutcomeNotApplied }, PromiseLinearizability},
		{"unknown write applied twice", schedule(unknownPut, newGet(20, 1), newPut(30, 2), newGet(30, 2)), func(o []Operation) { o[3].Result = Record{Version: 3, Value: 20} }, PromiseLinearizability},
		{"version reused after delete", schedule(newPut(10, 1), remove, newPut(30, 3)), func(o []Operation) { o[2].Result.Version = 1 }, PromiseVersions},
		{"version falls", schedule(newPut(10, 5), newPut(20, 6)), func(o []Operation) { o[1].Result.Version = 4 }, PromiseVersions},
		{"final read is old", schedule(newPut(10, 1), newPut(20, 2), newGet(20, 2)), func(o []Operation) { o[2].IsFinal, o[2].Result = true, Record{Version: 1, Value: 10} }, PromiseDurability},
		{"final read is absent", schedule(newPut(10, 1), newGet(10, 1)), func(o []Operation) { o[1].IsFinal, o[1].Outcome = true, OutcomeNotFound }, PromiseDurability},
		{"old epoch answers", schedule(newGet(0, 0), newGet(0, 0)), func(o []Operation) { o[0].Epoch, o[1].Epoch = 2, 1 }, PromiseEpochs},
		{"long wait", schedule(newGet(0, 0)), func(o []Operation) { o[0].Return = time.Minute }, PromiseWait},
		{"partial transaction", newTransactionHistory(), func(o []Operation) { o[2].Detail.Items = o[2].Detail.Items[:1] }, PromiseLinearizability},
		{"expired lease renewed", schedule(newAcquire(1), Operation{Key: testKey, Outcome: OutcomeNotApplied}, Operation{Key: testKey, Kind: KindRenew, Token: 1, Result: Record{Version: 3}}), func(o []Operation) { o[1].Outcome = OutcomeNotFound }, PromiseLinearizability},
		{"grant without a waiter", schedule(newAcquire(1), Operation{Key: testKey, Kind: KindEnqueue, Value: 5}, grantRead), func(o []Operation) { o[1].Outcome = OutcomeNotApplied }, PromiseLinearizability},
		{"grant has the release's version", newHandoffHistory(handoffRead), func(o []Operation) { o[3].Result = Record{Version: 3, Token: 3} }, PromiseLinearizability},
		{"handoff's events share a version", newHandoffHistory(handoffWatch), func(o []Operation) { o[3].Detail.Items[1].Version = 3 }, PromiseWatches},
		{"holders overlap", newHoldHistory(), func(o []Operation) { o[1].Return, o[2].Outcome = 40, OutcomeNotApplied }, PromiseLeases},
		{"lease expires early", newHoldHistory(), func(o []Operation) { o[1].Return = 28 }, PromiseLeases},
		{"revoked holder overlaps", newRevocationHistory(), func(o []Operation) { o[4].Return = 40 }, PromiseLeases},
		{"key is reserved before its revocation", newRevocationHistory(), func(o []Operation) { o[2].Call, o[2].Return = 6, 8 }, PromiseLinearizability},
		{"token falls", newHoldHistory(), func(o []Operation) { o[1].Token = 4 }, PromiseLeases},
		{"token is shared", newHoldHistory(), func(o []Operation) { o[1].Token = 3 }, PromiseLeases},
		{"watch has a gap", newWatchHistory(), func(o []Operation) { o[3].Detail = newWatch(1, 3).Detail }, PromiseWatches},
		{"watch is out of order", newWatchHistory(), func(o []Operation) { o[3].Detail = newWatch(1, 3, 2).Detail }, PromiseWatches},
		{"watch repeats", newWatchHistory(), func(o []Operation) { o[3].Detail = newWatch(1, 2, 2, 3).Detail }, PromiseWatches},
		{"watch invents", newWatchHistory(), func(o []Operation) { o[3].Detail = newWatch(1, 2, 3, 4).Detail }, PromiseWatches},
		{"watch swaps values", newWatchHistory(), func(o []Operation) { o[3].Detail.Items[0].Value = 20 }, PromiseWatches},
		{"watch misses the end", newWatchHistory(), func(o []Operation) { o[3].Detail = newWatch(1, 2).Detail; o[3].Detail.ThroughVersion = 3 }, PromiseWatches},
		{"watch misses the start", newWatchHistory(), func(o []Operation) { o[3].Detail = newWatch(3).Detail; o[3].Detail.AfterVersion = 1 }, PromiseWatches},
	} {
		t.Run(test.name, func(t *testing.T) {
			options := Options{MaxWait: time.Second}
			if report := Check(test.correct, options); report.Err() != nil {
				t.Fatalf("correct history: %v", report.Err())
			}
			test.corrupt(test.correct)
			report := Check(test.correct, options)
			if !slices.ContainsFunc(report.Violations, func(v Violation) bool { return v.Promise == test.expected && len(v.History) > 0 }) {
				t.Errorf("violations are %v, expected one of %s", report.Violations, test.expected)
			}
		})
	}
}

func TestClockErrorExcusesOnlyCloseOperations(t *testing.T) {
	operations := schedule(newPut(10, 1), newPut(20, 2), newGet(10, 1))
	for clockError, expected := range map[time.Duration]int{4: 1, 5: 0} {
		if report := Check(operations, Options{ClockError: clockError}); report.ViolationCount != expected {
			t.Errorf("clock error %v: %d violations, expected %d", clockError, report.ViolationCount, expected)
		}
	}
}

func TestSampleIncludesFaultedKeysAndReportsItsShare(t *testing.T) {
	var operations []Operation
	for index := range 1000 {
		put := newPut(10, 1)
		put.Key = fmt.Sprint(index)
		operations = append(operations, put)
	}
	operations = schedule(append(operations, Operation{Key: testKey, Kind: KindPut, Value: 20, Outcome: OutcomeNotApplied}, newGet(20, 1))...)
	report := Check(operations, Options{SampleShare: 0.1})
	if share := report.GetCheckedShare(); share < 0.05 || share > 0.15 || report.ViolationCount != 1 {
		t.Errorf("share %v with %d violations, expected about 0.1 with 1", share, report.ViolationCount)
	}
}

func TestNewOperationTellsUnknownFromNotApplied(t *testing.T) {
	put, get := &api.Request{Operation: api.Operation_OPERATION_PUT}, &api.Request{Operation: api.Operation_OPERATION_GET}
	for _, test := range []struct {
		request  *api.Request
		response *api.Response
		expected Outcome
	}{
		{put, nil, OutcomeUnknown},
		{get, nil, OutcomeNotApplied},
		{put, &api.Response{Status: api.Status_STATUS_OUTCOME_EXPIRED}, OutcomeUnknown},
		{put, &api.Response{Status: api.Status_STATUS_NEVER_APPLIED}, OutcomeNotApplied},
		{put, &api.Response{Status: api.Status_STATUS_CONDITION_FAILED}, OutcomeConditionFailed},
	} {
		if operation, _ := NewOperation(test.request, test.response); operation.Outcome != test.expected {
			t.Errorf("NewOperation(%v, %v): outcome %v, expected %v", test.request, test.response, operation.Outcome, test.expected)
		}
	}
}
