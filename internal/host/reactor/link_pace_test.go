package reactor

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
)

type fixedWriteInterval time.Duration

func (i fixedWriteInterval) GetWriteInterval() time.Duration { return time.Duration(i) }

func TestMemberIntervalFollowsTheLinksWriteInterval(t *testing.T) {
	const linkCount, paceInterval = 8, 50 * time.Microsecond
	var counter linkCounter
	now := time.Duration(0)
	for _, step := range []struct{ writeInterval, expected time.Duration }{
		{4 * time.Millisecond, time.Millisecond}, {time.Second, 1750 * time.Microsecond}, {0, 2 * paceInterval},
	} {
		for range 4 {
			now += host.TickInterval
			for range linkCount {
				counter.countSend(now-host.TickInterval, now, fixedWriteInterval(step.writeInterval))
			}
		}
		if actual, unpaced := counter.scaleInterval(paceInterval), counter.scaleInterval(0); actual != step.expected || unpaced != 0 {
			t.Errorf("%+v: interval %v, and %v without a pace, expected 0 for the latter", step, actual, unpaced)
		}
	}
}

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
					counter.countSend(sentAt[index], now, fixedWriteInterval(0))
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
