package reactor

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
)

func TestMemberIntervalFollowsTheBusyLinks(t *testing.T) {
	for busyCount, expected := range map[int]time.Duration{
		1: 250 * time.Microsecond, 2: 250 * time.Microsecond, 6: 750 * time.Microsecond, 40: time.Millisecond,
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
			if actual := counter.getMemberInterval(maxRoundInterval); now > 4*host.TickInterval && actual != expected {
				t.Fatalf("%d busy links at %v: interval %v, expected %v", busyCount, now, actual, expected)
			}
		}
		if actual := counter.getMemberInterval(0); actual != 0 {
			t.Errorf("%d busy links: interval %v without a pace, expected 0", busyCount, actual)
		}
	}
}
