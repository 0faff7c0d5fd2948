package eventloop

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// keepPace extends pace until the test ends, as callers do.
func keepPace(t *testing.T, pace *Pace) {
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			pace.expiresAt.Store(int64(readClock() + 10*countingPeriod))
		}
	}()
}

func TestActiveThreadsFollowTheLoad(t *testing.T) {
	const loopCount = 4
	pace := &Pace{MaxInterval: time.Millisecond}
	pace.interval.Store(int64(pace.MaxInterval))
	keepPace(t, pace)
	var isBusy atomic.Bool
	shares := make(chan Share, 1)
	divided, common, err := NewPollerPool(PollerConfig{LoopCount: loopCount, Pace: pace, RunWork: func(share Share) bool {
		select {
		case shares <- share:
		default:
		}
		if isBusy.Load() {
			time.Sleep(time.Millisecond)
		}
		return false
	}}, collectPayloads)
	if err != nil {
		t.Fatal(err)
	}
	defer divided.Close()
	defer common.Close()
	for _, expected := range []Share{{0, 1}, {loopCount - 1, loopCount}, {0, 1}} {
		isBusy.Store(expected.Count > 1)
		for timeout, actual := time.After(deliveryTimeout), (Share{}); actual != expected; {
			select {
			case actual = <-shares:
			case <-time.After(countingPeriod):
				// While a late keepPace lets the pace expire, the threads start to wait for input, of which this test has none.
				divided.Wake(0)
			case <-timeout:
				t.Fatalf("the last share was %v, expected %v", actual, expected)
			}
		}
	}
}

func TestLoopDoesNotWaitAfterAnotherThreadHasLeftWorkBehind(t *testing.T) {
	hasMoreWork := true
	poller, err := openLoops(PollerConfig{LoopCount: 1, EndInput: func(int) bool { return hasMoreWork }}, collectPayloads)
	if err != nil {
		t.Fatal(err)
	}
	defer poller.closeSelectors()
	other := thread[chan []byte]{pool: &threadPool[chan []byte]{config: &PollerConfig{}}, served: poller.loops}
	for _, hasMoreWork = range []bool{true, false} {
		other.runRound(Share{Count: 1})
		if canSleep := poller.loops[0].markSleeping(); canSleep == hasMoreWork {
			t.Errorf("markSleeping returned %v after a round with hasMoreWork %v", canSleep, hasMoreWork)
		}
	}
}

func TestPooledPollersReadTheirOwnStreamsAndCloseSeparately(t *testing.T) {
	for _, maxInterval := range []time.Duration{0, 100 * time.Microsecond} {
		pace := &Pace{MaxInterval: maxInterval}
		pace.interval.Store(int64(maxInterval))
		keepPace(t, pace)
		first, second, err := NewPollerPool(PollerConfig{LoopCount: 3, Pace: pace}, collectPayloads)
		if err != nil {
			t.Fatal(err)
		}
		exchangeFrames := func(poller *Poller[chan []byte], group *sync.WaitGroup) {
			random := rand.New(rand.NewPCG(1, 2))
			sender, payloads := connectCollector(t, poller, nil, random)
			group.Go(func() {
				if err := sendRounds(sender, payloads, random); err != nil {
					t.Errorf("interval %v: %v", maxInterval, err)
				}
			})
		}
		var group sync.WaitGroup
		for range first.loops {
			exchangeFrames(first, &group)
		}
		exchangeFrames(second, &group)
		group.Wait()
		second.Close()
		exchangeFrames(first, &group)
		group.Wait()
		first.Close()
	}
}
