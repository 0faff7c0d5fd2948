package admission

import (
	"testing"
	"time"
)

func TestBackgroundWorkHasATenthOfTheTimeOnlyWhileRequestsQueue(t *testing.T) {
	const tick, maxSliceCount = 10 * time.Millisecond, 50
	for _, slice := range []time.Duration{100 * time.Microsecond, 5 * time.Millisecond} {
		var share BackgroundShare
		var now time.Duration
		measure := func(isLimited bool) (total time.Duration) {
			for range 100 {
				now += tick
				share.Advance(now, isLimited)
				for count := 0; count < maxSliceCount && share.MayRun(); count++ {
					share.Charge(slice)
					total += slice
				}
			}
			return total
		}
		if total := measure(true); total < 100*time.Millisecond || total > 110*time.Millisecond {
			t.Errorf("slices of %v took %v of a busy second, expected 100 to 110 ms", slice, total)
		}
		if total := measure(false); total != 100*maxSliceCount*slice {
			t.Errorf("slices of %v took %v of an idle second, expected no limit", slice, total)
		}
	}
}
