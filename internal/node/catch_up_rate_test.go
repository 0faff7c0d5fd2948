package node

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// linkModel is a node's link that carries spareRate bytes a second beside the requests, behind an unbounded queue.
type linkModel struct {
	rate                    catchUpRate
	monitor                 delayMonitor
	peers                   []*peer
	now, pathDelay, backlog time.Duration
	// requestBacklog is the queue of the requests. It is half as long again in every other tick.
	requestBacklog time.Duration
	spareRate      int
}

func newLinkModel(spareRate int) *linkModel {
	m := &linkModel{peers: []*peer{{node: 1}, {node: 2}}, pathDelay: 2 * time.Millisecond, spareRate: spareRate}
	m.run(time.Second, false)
	return m
}

// run returns the mean rate of the catch-up, and the longest delay of the queue.
func (m *linkModel) run(duration time.Duration, isCatchingUp bool) (bytesPerSecond int, maxBacklog time.Duration) {
	const maxTickBytes = 512 << 10
	sentBytes := 0
	for end := m.now + duration; m.now < end; m.now += host.TickInterval {
		m.backlog = max(m.backlog-host.TickInterval, 0)
		roundTrip := m.pathDelay + m.backlog + m.requestBacklog*(2+m.now/host.TickInterval%2)/2
		for _, p := range m.peers {
			p.timer.quality.observeRoundTrip(roundTrip)
			p.timer.mean.add(roundTrip)
		}
		// TCP's windows bound the queue.
		if isCatchingUp && m.rate.maySend() && m.backlog < 200*time.Millisecond {
			byteCount := min(m.rate.getBurstBytes(), maxTickBytes)
			m.rate.charge(byteCount)
			sentBytes, m.backlog = sentBytes+byteCount, m.backlog+time.Duration(byteCount)*time.Second/time.Duration(m.spareRate)
		}
		maxBacklog = max(maxBacklog, m.backlog)
		m.monitor.tick(m.peers, 0, m.now)
		m.rate.advance(&m.monitor, m.peers, m.now)
	}
	return int(float64(sentBytes) / duration.Seconds()), maxBacklog
}

func TestCatchUpTakesMostOfTheSpareRateAndLeavesTheQueueShort(t *testing.T) {
	const spareRate = 4 << 20
	m := newLinkModel(spareRate)
	m.run(5*time.Second, true)
	if rate, maxBacklog := m.run(30*time.Second, true); rate < spareRate/2 || maxBacklog > 150*time.Millisecond {
		t.Errorf("%d bytes a second with a queue of up to %v, expected at least %d and at most 150 ms", rate, maxBacklog, spareRate/2)
	}
}

func TestCatchUpStartsSlowlyOnBusyLinksAndSpeedsUpOnCalmOnes(t *testing.T) {
	m := newLinkModel(maxCatchUpRate)
	m.requestBacklog = 2 * minQueueDelay
	m.run(5*time.Second, false)
	if rate, _ := m.run(10*time.Second, true); rate < minCatchUpRate*9/10 || rate > minCatchUpRate*11/10 {
		t.Errorf("%d bytes a second on busy links, expected about %d", rate, minCatchUpRate)
	}
	m.requestBacklog = 0
	m.run(3*time.Second, true)
	if rate, _ := m.run(time.Second, true); rate < 40<<20 {
		t.Errorf("%d bytes a second 3 s after the end of the queue, expected at least %d", rate, 40<<20)
	}
}

func TestCatchUpStartsSlowlyOnLinksThatAreCalmButNotIdle(t *testing.T) {
	m := newLinkModel(1 << 20)
	m.pathDelay += calmDelay - time.Microsecond
	m.run(5*time.Second, false)
	if _, maxBacklog := m.run(time.Second, true); maxBacklog > 100*time.Millisecond {
		t.Errorf("a queue of up to %v in the first second, expected at most 100 ms", maxBacklog)
	}
}

func TestLongerPathLimitsTheCatchUpOnlyForSeconds(t *testing.T) {
	m := newLinkModel(maxCatchUpRate)
	m.pathDelay += 100 * time.Millisecond
	m.run(10*time.Second, true)
	if rate, _ := m.run(time.Second, true); rate < 40<<20 {
		t.Errorf("%d bytes a second, expected at least %d", rate, 40<<20)
	}
}

// measureCatchUp returns the bytes that a node receives in duration, on idle links whose delay has up to maxJitter each way.
// The node has just started, at minCatchUpRate. In each round trip it receives what it has granted in the previous one, as in GrantCredits.
func measureCatchUp(pathDelay, maxJitter, duration time.Duration, seed uint64) (receivedBytes int) {
	const entryBytes = 1000
	m, random := &linkModel{peers: []*peer{{node: 1}, {node: 2}}}, rand.New(rand.NewPCG(seed, 0))
	m.rate.rate = minCatchUpRate
	drawRoundTrip := func() time.Duration {
		return pathDelay + time.Duration(random.Int64N(int64(maxJitter))+random.Int64N(int64(maxJitter)))
	}
	grantedBytes, arrivesAt := entryBytes, 2*delayInterval
	for end := arrivesAt + duration; m.now < end; m.now += host.TickInterval {
		if m.now%heartbeatInterval == 0 {
			for _, p := range m.peers {
				roundTrip := drawRoundTrip()
				p.timer.quality.observeRoundTrip(roundTrip)
				p.timer.mean.add(roundTrip)
			}
		}
		if m.now >= arrivesAt {
			m.rate.charge(grantedBytes)
			receivedBytes, grantedBytes, arrivesAt = receivedBytes+grantedBytes, entryBytes, m.now+drawRoundTrip()
			if m.rate.maySend() {
				grantedBytes = m.rate.getBurstBytes()
			}
		}
		m.monitor.tick(m.peers, 0, m.now)
		m.rate.advance(&m.monitor, m.peers, m.now)
	}
	return receivedBytes
}

func TestCatchUpSpeedsUpOnLongIdlePathsWithJitter(t *testing.T) {
	const pathDelay, backlogBytes, timeout = 46 * time.Millisecond, 4 << 20, 10 * time.Second
	for _, maxJitter := range []time.Duration{10 * time.Millisecond, 20 * time.Millisecond} {
		for seed := range uint64(20) {
			if receivedBytes := measureCatchUp(pathDelay, maxJitter, timeout, seed); receivedBytes < backlogBytes {
				t.Errorf("maxJitter %v, seed %d: %d bytes in %v, expected at least %d", maxJitter, seed, receivedBytes, timeout, backlogBytes)
			}
		}
	}
}

func TestCatchUpSpeedsUpOnShortIdlePathsWithJitter(t *testing.T) {
	const pathDelay, maxJitter, backlogBytes, timeout = 4 * time.Millisecond, 30 * time.Millisecond, 4 << 20, 10 * time.Second
	issue := xfail.Mark(t)
	if receivedBytes := measureCatchUp(pathDelay, maxJitter, timeout, 0); receivedBytes < backlogBytes {
		issue.Errorf("%d bytes in %v, expected at least %d", receivedBytes, timeout, backlogBytes)
	}
}
