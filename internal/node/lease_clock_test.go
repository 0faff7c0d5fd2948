package node

import (
	"testing"
	"time"
)

func TestLeaseClockCountsOnlyTimeInService(t *testing.T) {
	var clock leaseClock
	for now := time.Second; now < 2*time.Second; now += 10 * time.Millisecond {
		clock.extend(now)
	}
	if actual := clock.read(2 * time.Second); actual != time.Second {
		t.Fatalf("after a second in service: %v, expected 1s", actual)
	}
	clock.extend(2 * time.Second)
	clock.extend(time.Hour)
	if actual, expected := clock.read(time.Hour), time.Second+leaseClockGrace; actual != expected {
		t.Fatalf("after an outage of an hour: %v, expected %v", actual, expected)
	}
}

func TestLeaseClockChargesNoTimeBeforeAStamp(t *testing.T) {
	var clock leaseClock
	clock.extend(0)
	stamp := clock.read(9 * time.Millisecond)
	clock.extend(10 * time.Millisecond)
	if actual := clock.read(10*time.Millisecond) - stamp; actual != time.Millisecond {
		t.Fatalf("1 ms after the stamp: %v have passed, expected 1ms", actual)
	}
}
