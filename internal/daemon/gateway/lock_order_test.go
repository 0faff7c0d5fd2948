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
		for key := range order.starts {
			t.Errorf("starts has %v after all calls, expected no key", key)
		}
	})
}

func TestCancelledLockCallKeepsTheOrderOfOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var order lockOrder
		var calls sync.WaitGroup
		var startTimes [4]time.Time
		answeredAt := time.Now().Add(300 * time.Millisecond)
		for index, timeout := range []time.Duration{time.Minute, time.Minute, 30 * time.Millisecond, time.Minute} {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				remove, _ := order.prepareInOrder(ctx, lockOrderKey{}, func(ctx context.Context) error {
					if ctx.Err() == nil {
						time.Sleep(time.Until(answeredAt))
					}
					return ctx.Err()
				})
				defer remove()
				startTimes[index] = time.Now()
			})
			time.Sleep(60 * time.Millisecond)
		}
		calls.Wait()
		if difference := startTimes[1].Sub(startTimes[3]); difference >= 0 {
			t.Errorf("call 3 has started %v before call 1, expected their arrival order", difference)
		}
	})
}

func TestLockCallsKeepTheirIntervalsAfterAnyCancellations(t *testing.T) {
	for cancelledMask := range 1 << 5 {
		for timeout := time.Millisecond; timeout < 400*time.Millisecond; timeout += 20 * time.Millisecond {
			synctest.Test(t, func(t *testing.T) { checkLockIntervals(t, cancelledMask, timeout) })
		}
	}
}

// checkLockIntervals runs five calls. Those with a bit in cancelledMask end after timeout.
func checkLockIntervals(t *testing.T, cancelledMask int, timeout time.Duration) {
	const arrivalInterval = 60 * time.Millisecond
	var order lockOrder
	var startTimes [5]time.Time
	answeredAt := time.Now().Add(300 * time.Millisecond)
	for index := range startTimes {
		go func() {
			ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{time.Second, timeout}[cancelledMask>>index&1])
			defer cancel()
			remove, _ := order.prepareInOrder(ctx, lockOrderKey{}, func(ctx context.Context) error {
				select {
				case <-time.After(time.Until(answeredAt)):
				case <-ctx.Done():
				}
				return ctx.Err()
			})
			if ctx.Err() == nil {
				startTimes[index] = time.Now()
			} else if deadline, _ := ctx.Deadline(); time.Since(deadline) > 0 {
				t.Errorf("call %d has returned %v after its deadline, expected no delay", index, time.Since(deadline))
			}
			<-ctx.Done()
			remove()
		}()
		time.Sleep(arrivalInterval)
	}
	time.Sleep(time.Second)
	synctest.Wait()
	startedAt := slices.DeleteFunc(startTimes[:], time.Time.IsZero)
	for index := 1; index < len(startedAt); index++ {
		if interval := startedAt[index].Sub(startedAt[index-1]); interval < arrivalInterval/2 {
			t.Errorf("cancelledMask %05b, timeout %v: an interval is %v, expected at least %v", cancelledMask, timeout, interval, arrivalInterval/2)
		}
	}
	for key := range order.starts {
		t.Errorf("starts has %v after all calls, expected no key", key)
	}
}
