package admission

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

// newReadLoad returns a function that admits reads for duration, each confirmed after roundTrip, and returns the last pause.
func newReadLoad() func(duration, roundTrip time.Duration) time.Duration {
	const period = 10 * time.Millisecond
	var schedule packetSchedule[int]
	now := time.Second
	return func(duration, roundTrip time.Duration) time.Duration {
		var pause time.Duration
		for source := range int(duration / period) {
			now += period
			pause = schedule.ScheduleCall(source%2, now)
			schedule.ObserveRoundTrip(now, roundTrip, 0)
		}
		return pause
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
	readFor := newReadLoad()
	readFor(time.Second, time.Millisecond)
	var pause time.Duration
	for index := range 50 {
		pause = readFor(200*time.Millisecond, time.Duration(71+index%4*15)*time.Millisecond)
	}
	if pause.Milliseconds() > 0 {
		t.Errorf("the pause after 10 s with round trips of 71 to 116 ms is %v, expected none", pause)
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

func TestPacketPauseEndsWithTheNetworkDelay(t *testing.T) {
	readFor := newReadLoad()
	readFor(time.Second, time.Millisecond)
	if pause := readFor(time.Second, 4*targetNetworkDelay); pause <= 0 {
		t.Fatalf("the pause during the network's delay is %v, expected one", pause)
	}
	if pause := readFor(10*time.Second, time.Millisecond); pause.Milliseconds() > 0 {
		t.Errorf("the pause 10 s after the network's delay is %v, expected none", pause)
	}
}

// Reads that arrive and get no confirmation show a stalled network, so they keep the limit.
func TestPacketPauseEndsIfOnlyWritesFollowASlowRead(t *testing.T) {
	const period = time.Millisecond
	for operation, expectedPause := range map[api.Operation]time.Duration{api.Operation_OPERATION_PUT: 0, api.Operation_OPERATION_GET: api.MaxPause} {
		var schedule packetSchedule[int]
		now := time.Second
		for _, roundTrip := range []time.Duration{time.Millisecond, time.Millisecond, 2 * targetNetworkDelay} {
			now += controlInterval
			schedule.ObserveRoundTrip(now, roundTrip, 0)
		}
		var pause time.Duration
		for source := range int(time.Second / period) {
			now += period
			pause = schedule.SchedulePause(source, &api.Request{Operation: operation}, &api.Response{}, now)
		}
		if pause != expectedPause {
			t.Errorf("the pause after 1 s of %v is %v, expected %v", operation, pause, expectedPause)
		}
	}
}
