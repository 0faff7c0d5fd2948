package kv

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

const testRoundTrip = 100 * time.Millisecond

// startOvertaken returns write as an ordered one, after a round trip in which a failing write of its key has got expected.
func (o *testOwner) startOvertaken(write *api.Request, expected api.Status) *api.Request {
	o.t.Helper()
	ordered := o.order(write)
	o.advanceClock(testRoundTrip)
	o.call(listPairWrites(&api.Response{}, "")["creation"], expected)
	return ordered
}

// startDeferral has two attempts of write rejected.
func (o *testOwner) startDeferral(write *api.Request) {
	o.t.Helper()
	for range 2 {
		attempt := o.startOvertaken(write, statusConditionFailed)
		o.call(attempt, statusNeverApplied)
		o.call(attempt, statusNeverApplied)
	}
}

func TestFailedWritesStarveNoOrderedWrite(t *testing.T) {
	for state, names := range map[string][]string{
		"plain": {"put", "swap", "conditional delete", "swap in a transaction", "delete in a transaction"},
		"lease": {"delete", "release", "conditional renewal", "transfer in a transaction"},
	} {
		for _, name := range names {
			t.Run(state+"/"+name, func(t *testing.T) {
				owner := newTestOwner(t)
				write := listPairWrites(pairStates[state](owner), "value")[name]
				owner.startDeferral(write)
				owner.call(owner.startOvertaken(write, api.Status_STATUS_OVERLOADED), statusOK)
				owner.call(listPairWrites(&api.Response{}, "")["false swap"], statusConditionFailed)
			})
		}
	}
}

func TestAbandonedWriteDefersFailuresForTwoRoundTripsAndThenIsOvertaken(t *testing.T) {
	owner := newTestOwner(t)
	swap := listPairWrites(owner.put("key", ""), "value")["swap"]
	owner.startDeferral(swap)
	abandoned := owner.startOvertaken(swap, api.Status_STATUS_OVERLOADED)
	owner.advanceClock(deferralMargin)
	owner.startOvertaken(swap, statusConditionFailed)
	owner.call(abandoned, statusNeverApplied)
}

func TestPrefixMarkOvertakesAWriteDuringItsDeferral(t *testing.T) {
	owner := newTestOwner(t)
	swap := listPairWrites(owner.put("key", ""), "value")["swap"]
	owner.startDeferral(swap)
	abandoned := owner.order(swap)
	owner.call(&api.Request{Operation: api.Operation_OPERATION_MARK_PREFIX, Key: []byte("k")}, statusOK)
	owner.call(abandoned, statusNeverApplied)
}

// repeatSwapBesideStandby passes report the failure if no attempt applies, each of which follows its permit by over interval.
func repeatSwapBesideStandby(t *testing.T, report func(string, ...any), interval time.Duration) {
	const attemptCount = 12
	owner := newTestOwner(t)
	swap := listPairWrites(owner.put("key", ""), "value")["swap"]
	for range attemptCount {
		attempt := owner.order(swap)
		for range interval/testRoundTrip + 1 {
			owner.advanceClock(testRoundTrip)
			owner.submit(listPairWrites(&api.Response{}, "")["creation"])
			owner.commit()
		}
		response, _ := owner.submit(attempt)
		owner.commit()
		if response.Status == statusOK {
			return
		}
		requireEqual(t, "status of the swap", response.Status, statusNeverApplied)
	}
	report("all %d attempts of the swap were rejected, expected one to apply", attemptCount)
}

func TestFailedWritesStarveNoSwapWhoseAttemptsAreASecondApart(t *testing.T) {
	for _, interval := range []time.Duration{time.Second, 4 * time.Second} {
		repeatSwapBesideStandby(t, t.Errorf, interval)
	}
}

func TestFailedWritesStarveNoSwapWhoseAttemptsAreFiveSecondsApart(t *testing.T) {
	repeatSwapBesideStandby(t, xfail.Mark(t).Errorf, 5*time.Second)
}
