package reactor

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
)

func TestMemberIntervalFollowsTheBusyLinks(t *testing.T) {
	for busyCount, expected := range map[int]time.Duration{
		1: 250 * time.Microsecond, 2: 250 * time.Microsecond, 6: 1250 * time.Microsecond, 40: 2 * time.Millisecond,
	} {
		var counter linkCounter
		const heartbeatLinkCount = 20
		sentAt := make([]time.Duration, busyCount+heartbeatLinkCount)
		for now := time.Duration(0); now < time.Second; now += time.Millisecond {
			for index := range sentAt {
				if index < busyCount || now%(10*host.TickInterval) == 0 {
					counter.countSend(sentAt[index], now)
					sentAt[index] = now
				}
			}
			if actual := counter.scaleInterval(time.Second); now > 4*host.TickInterval && actual != expected {
				t.Fatalf("%d busy links at %v: interval %v, expected %v", busyCount, now, actual, expected)
			}
		}
		const fewCallers = 48 * time.Microsecond
		if actual := counter.scaleInterval(fewCallers); actual > 3*fewCallers {
			t.Errorf("%d busy links: interval %v at a pace of %v, expected at most 3 times that", busyCount, actual, fewCallers)
		}
	}
}
