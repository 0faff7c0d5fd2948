package admission

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// A host reports no queue delay for the requests that another node relays.
func TestPacketPauseEndsOnANodeThatGetsOnlyRelayedRequests(t *testing.T) {
	const period = 10 * time.Millisecond
	c := NewLedger[int](Limits{MaxPendingCount: 800, MaxPendingBytes: 8000}).NewController()
	now := time.Second
	// readFor returns the last pause.
	readFor := func(duration, roundTrip time.Duration) time.Duration {
		var rejection Rejection
		for source := range int(duration / period) {
			now += period
			c.Advance(now)
			_, rejection = c.Admit(source%2, &api.Request{Operation: api.Operation_OPERATION_GET}, &Partition{Budget: &WriteBudget{}})
			c.ObserveConfirmation(now, roundTrip)
		}
		return rejection.RetryAfter
	}
	readFor(time.Second, time.Millisecond)
	if pause := readFor(time.Second, 4*targetNetworkDelay); pause <= 0 {
		t.Fatalf("the pause during the network's delay is %v, expected one", pause)
	}
	if pause := readFor(10*time.Second, time.Millisecond); pause.Milliseconds() > 0 {
		t.Errorf("the pause 10 s after the network's delay is %v, expected none", pause)
	}
}
