package eventloop

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"
)

func TestPairedPollersReadTheirOwnStreamsAndCloseSeparately(t *testing.T) {
	for _, maxInterval := range []time.Duration{0, 100 * time.Microsecond} {
		pace := &Pace{MaxInterval: maxInterval}
		pace.interval.Store(int64(maxInterval))
		pace.expiresAt.Store(int64(time.Hour))
		first, second, err := NewPollerPair(PollerConfig{Pace: pace}, PollerConfig{Pace: pace}, collectPayloads)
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
		exchangeFrames(first, &group)
		exchangeFrames(second, &group)
		group.Wait()
		first.Close()
		exchangeFrames(second, &group)
		group.Wait()
		second.Close()
	}
}
