package admission

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// newConfirmations returns a function that confirms reads for duration, after each of roundTrips in turn.
func newConfirmations(ledger *Ledger[int]) func(duration time.Duration, roundTrips ...time.Duration) {
	const period = 10 * time.Millisecond
	controller, now := ledger.NewController(), time.Second
	return func(duration time.Duration, roundTrips ...time.Duration) {
		for index := range int(duration / period) {
			now += period
			controller.ScheduleCall(index%2, now)
			controller.ObserveRoundTrip(now, roundTrips[index%len(roundTrips)], 0)
			controller.Publish()
			ledger.Advance(now)
		}
	}
}

func TestQueueOnTheLinkLimitsCallsButNotRenewals(t *testing.T) {
	ledger := NewLedger[int](Limits{})
	confirmFor := newConfirmations(ledger)
	confirmFor(time.Second, time.Millisecond)
	confirmFor(time.Second, 100*time.Millisecond, 600*time.Millisecond)
	calls, renewals := ledger.GrantWindow(api.RequestClass_REQUEST_CLASS_CALL, 0), ledger.GetWindow(api.RequestClass_REQUEST_CLASS_RENEWAL)
	if calls != batchWindow || renewals != maxWindow || ledger.IsOverloaded() {
		t.Errorf("the windows are %d and %d, and IsOverloaded is %t, expected %d, %d and false", calls, renewals, ledger.IsOverloaded(), batchWindow, maxWindow)
	}
	if confirmFor(2*time.Second, time.Millisecond); ledger.IsLimited() {
		t.Error("the node is limited 2 s after the queue has drained")
	}
}

func TestSlowPeerOrLongerPathLeavesNoWindow(t *testing.T) {
	for name, roundTrips := range map[string][]time.Duration{
		"slow peer": {time.Millisecond, time.Second}, "longer path": {150 * time.Millisecond},
	} {
		ledger := NewLedger[int](Limits{})
		confirmFor := newConfirmations(ledger)
		confirmFor(time.Second, time.Millisecond)
		if confirmFor(8*time.Second, roundTrips...); ledger.IsLimited() {
			t.Errorf("%s: the node is limited after 8 s", name)
		}
	}
}

func TestConstantDelayEndsTheWindowBeforeABacklogForms(t *testing.T) {
	ledger := NewLedger[int](Limits{})
	confirmFor := newConfirmations(ledger)
	confirmFor(time.Second, time.Millisecond)
	if confirmFor(2*time.Second, 200*time.Millisecond, 210*time.Millisecond); ledger.IsLimited() {
		t.Error("the node is limited 2 s after its path has become longer")
	}
	if confirmFor(time.Second, 200*time.Millisecond, 400*time.Millisecond); !ledger.IsLimited() {
		t.Error("the node is not limited after 1 s of a varying delay")
	}
}

func TestResolveHasTheRoomOfARenewal(t *testing.T) {
	controller := NewLedger[int](Limits{MaxPendingCount: 1000, MaxPendingBytes: 1 << 30}).NewController()
	controller.PendingCount = 900
	for operation, expected := range map[api.Operation]Reason{
		api.Operation_OPERATION_RESOLVE: ReasonNone, api.Operation_OPERATION_PUT: ReasonNodeQueue,
	} {
		if _, reason := controller.Admit(1, &api.Request{Operation: operation}, &Partition{Budget: &WriteBudget{}}); reason != expected {
			t.Errorf("%v has reason %q, expected %q", operation, reason, expected)
		}
	}
}
