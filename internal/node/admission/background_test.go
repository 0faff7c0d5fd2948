package admission

import (
	"testing"
	"time"
)

// backgroundWorker runs slices of one cost whenever its share permits.
type backgroundWorker struct {
	share BackgroundShare
	now   time.Duration
	slice time.Duration
}

// runSecond returns the work's CPU time. Requests queue after each tick in which it has exceeded spareTime.
func (w *backgroundWorker) runSecond(spareTime time.Duration, isOverloaded bool) (total time.Duration) {
	for range 100 {
		w.now += 10 * time.Millisecond
		w.share.Advance(w.now, isOverloaded)
		var tickTotal time.Duration
		for ; w.share.MayRun(); tickTotal += w.slice {
			w.share.Charge(w.slice)
		}
		if total += tickTotal; tickTotal > spareTime {
			w.share.ObserveQueueDelay(2 * maxDelayBesideBackground)
		}
	}
	return total
}

func TestBackgroundWorkHasATenthOfTheTimeOnlyWhileRequestsQueue(t *testing.T) {
	for _, slice := range []time.Duration{100 * time.Microsecond, 5 * time.Millisecond} {
		w := backgroundWorker{slice: slice}
		for _, isOverloaded := range []bool{true, false} {
			if total := w.runSecond(-1, isOverloaded); total < 95*time.Millisecond || total > 110*time.Millisecond {
				t.Errorf("slices of %v took %v of a busy second, expected 95 to 110 ms", slice, total)
			}
		}
		if total := w.runSecond(time.Second, false); total < 2*time.Second {
			t.Errorf("slices of %v took %v of an idle second, expected at least two cores", slice, total)
		}
	}
}

func TestBackgroundWorkTakesTheSpareTime(t *testing.T) {
	w := backgroundWorker{slice: 100 * time.Microsecond}
	w.runSecond(5*time.Millisecond, false)
	if total := w.runSecond(5*time.Millisecond, false); total < 300*time.Millisecond || total > 500*time.Millisecond {
		t.Errorf("the work took %v of a second with 500 ms to spare, expected 300 to 500 ms", total)
	}
}

func TestWorkThatFollowsTheClockSlowsDownOnlyInAnOverload(t *testing.T) {
	var share BackgroundShare
	for index, expected := range []time.Duration{time.Second, 16 * time.Second, time.Second} {
		isOverloaded := index == 1
		if share.Advance(time.Duration(index)*time.Second, isOverloaded); share.Stretch(time.Second) != expected {
			t.Errorf("overloaded %t: 1 s takes %v, expected %v", isOverloaded, share.Stretch(time.Second), expected)
		}
	}
}
