package gateway

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestLockCallsThatWaitForOneProbeStartInArrivalOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order lockOrder
		var calls sync.WaitGroup
		expectedMs := []int64{300, 350, 400, 450, 500, 550, 600, 700}
		startMs, firstArrival := make([]int64, len(expectedMs)), time.Now()
		for index := range startMs {
			calls.Go(func() {
				remove, _ := order.prepareInOrder(t.Context(), lockOrderKey{key: "lock"}, func(context.Context) error {
					time.Sleep(300*time.Millisecond - time.Since(firstArrival))
					startMs[index] = time.Since(firstArrival).Milliseconds()
					return nil
				})
				time.Sleep(time.Second)
				remove()
			})
			time.Sleep(100 * time.Millisecond)
		}
		calls.Wait()
		if !slices.Equal(startMs, expectedMs) {
			t.Errorf("the calls have started after %v ms, expected %v", startMs, expectedMs)
		}
		for key := range order.latestStarts.Range {
			t.Errorf("latestStarts has %v after all calls, expected no key", key)
		}
	})
}
