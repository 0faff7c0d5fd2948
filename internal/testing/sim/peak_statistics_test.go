package sim

import (
	"testing"
	"time"
)

// addCalls adds count calls that start at start. They are unfinished if wait is 0.
func (c *callStatistics) addCalls(count int, kind callKind, start, wait time.Duration, isAnswered bool) {
	for range count {
		if c.getSlot(start).startCount++; wait > 0 {
			c.recordEnd(kind, start, start+wait, isAnswered)
		}
	}
}

func TestUnfinishedCallsCountAsTimeoutsInPercentiles(t *testing.T) {
	var statistics callStatistics
	statistics.addCalls(98, callRead, 0, 10*time.Millisecond, true)
	statistics.addCalls(2, callRenewal, 0, 0, false)
	summary := statistics.summarize(0, time.Second)
	if median := summary.getWaitPercentile(50); median < 10*time.Millisecond || median > 11*time.Millisecond {
		t.Errorf("the median is %v, expected 10 to 11 ms", median)
	}
	if p99 := summary.getWaitPercentile(99); p99 != fleetCallTimeout || summary.isSustained(maxSustainedP99) {
		t.Errorf("p99 is %v, expected %v and a load that is not sustained", p99, fleetCallTimeout)
	}
}

func TestGoodputFallsOnlyIfCallsWait(t *testing.T) {
	for stuckCount, expectedShare := range map[int]float64{0: 1, 50: 0.5} {
		var statistics callStatistics
		statistics.addCalls(100, callRead, 0, time.Millisecond, true)
		statistics.addCalls(stuckCount, callAcquisition, 0, 0, false)
		statistics.addCalls(50, callRead, time.Second, time.Millisecond, true)
		if share := statistics.getLowestShareOfBest(0, 2*time.Second, 100); share != expectedShare {
			t.Errorf("with %d unfinished calls the lowest share is %v, expected %v", stuckCount, share, expectedShare)
		}
	}
}
