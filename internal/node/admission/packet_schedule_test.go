package admission

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// newReadLoad returns a function that admits reads for duration, each confirmed after roundTrip, and returns the last pause.
func newReadLoad() func(duration, roundTrip time.Duration) time.Duration {
	const period = 10 * time.Millisecond
	c := NewLedger[int](Limits{MaxPendingCount: 800, MaxPendingBytes: 8000}).NewController()
	now := time.Second
	return func(duration, roundTrip time.Duration) time.Duration {
		var rejection Rejection
		for source := range int(duration / period) {
			now += period
			c.Advance(now)
			_, rejection = c.Admit(source%2, &api.Request{Operation: api.Operation_OPERATION_GET}, &Partition{Budget: &WriteBudget{}})
			c.ObserveConfirmation(now, roundTrip)
		}
		return rejection.RetryAfter
	}
}

func TestPacketPauseEndsIfThePathHasOnlyBecomeLonger(t *testing.T) {
	readFor := newReadLoad()
	readFor(time.Second, time.Millisecond)
	if pause := readFor(10*time.Second, 100*time.Millisecond); pause.Milliseconds() > 0 {
		t.Errorf("the pause after 10 s with a constant round trip is %v, expected none", pause)
	}
}

// The path grows by 70 ms. The pacing of writes adds a varying delay, so round trips are on both sides of targetNetworkDelay.
func TestPacketPauseEndsIfThePathGrowsByLessThanTheTargetDelay(t *testing.T) {
	issue := xfail.Mark(t)
	readFor := newReadLoad()
	readFor(time.Second, time.Millisecond)
	var pause time.Duration
	for index := range 50 {
		pause = readFor(200*time.Millisecond, time.Duration(71+index%4*15)*time.Millisecond)
	}
	if pause.Milliseconds() > 0 {
		issue.Errorf("the pause after 10 s with round trips of 71 to 116 ms is %v, expected none", pause)
	}
}

func TestPacketPauseLastsWhileTheNetworkDelayVaries(t *testing.T) {
	readFor := newReadLoad()
	readFor(time.Second, time.Millisecond)
	for second := range 20 {
		if pause := readFor(time.Second, time.Duration(150+second%2*200)*time.Millisecond); pause <= 0 {
			t.Fatalf("the pause after %d s is %v, expected one", second+1, pause)
		}
	}
}

// A host reports no queue delay for the requests that another node relays.
func TestPacketPauseEndsOnANodeThatGetsOnlyRelayedRequests(t *testing.T) {
	readFor := newReadLoad()
	readFor(time.Second, time.Millisecond)
	if pause := readFor(time.Second, 4*targetNetworkDelay); pause <= 0 {
		t.Fatalf("the pause during the network's delay is %v, expected one", pause)
	}
	if pause := readFor(10*time.Second, time.Millisecond); pause.Milliseconds() > 0 {
		t.Errorf("the pause 10 s after the network's delay is %v, expected none", pause)
	}
}
