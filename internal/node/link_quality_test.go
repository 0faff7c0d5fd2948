package node

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestLossCountExcludesLateHeartbeatsAndOutages(t *testing.T) {
	var quality linkQuality
	latest := int64(0)
	for _, sequence := range []int64{1, 2, 4, 3, 5, 7, 7, 50, 51} {
		if quality.observeHeartbeat(sequence - latest) {
			latest = sequence
		}
	}
	if lost, expected := sumCounts(quality.lostCounts[:]), sumCounts(quality.expectedCounts[:]); lost != 1 || expected != 8 {
		t.Errorf("%d of %d heartbeats were lost, expected 1 of 8", lost, expected)
	}
}

func TestDelayCountsFromTheBaselineOfThePeersZone(t *testing.T) {
	const millisecond = time.Millisecond
	var monitor delayMonitor
	var peers []*peer
	for index, zone := range []string{"near", "far", "far", "far"} {
		peers = append(peers, &peer{node: 1 << index, info: &wire.NodeInfo{Zone: zone}})
	}
	now := time.Duration(0)
	run := func(roundTrips ...time.Duration) []*wire.LinkReport {
		for end := now + 5*time.Second; now < end; now += host.TickInterval {
			for index, p := range peers {
				p.timer.longestRoundTrip = roundTrips[index]
				p.timer.quality.observeRoundTrip(roundTrips[index])
			}
			monitor.tick(peers, 0, now)
		}
		return monitor.listLinkReports(peers, false)
	}
	if links := run(50*millisecond, 70*millisecond, 70*millisecond, 170*millisecond); len(links) != 1 || links[0].ExcessDelayUs != 100_000 {
		t.Errorf("links %v, expected 100 ms for the peer that was slow from the start", links)
	}
	if links := run(50*millisecond, 170*millisecond, 170*millisecond, 170*millisecond); len(links) != 3 || monitor.getSustainedDelay() != 0 {
		t.Errorf("links %v and the own delay %v beside a slow zone, expected 3 and 0", links, monitor.getSustainedDelay())
	}
	if run(150*millisecond, 170*millisecond, 170*millisecond, 170*millisecond); monitor.getSustainedDelay() != 100*millisecond {
		t.Errorf("the own delay is %v, expected 100 ms", monitor.getSustainedDelay())
	}
}

func TestLossIsTheNetworksOnlyWithoutAQueueOrALocalDrop(t *testing.T) {
	var monitor delayMonitor
	var drops dropMonitor
	p, now, dropCount := &peer{node: 1, info: &wire.NodeInfo{Zone: "z"}}, time.Duration(0), uint64(0)
	expect := func(condition string, duration, roundTrip time.Duration, expected bool) {
		t.Helper()
		var links []*wire.LinkReport
		for end := now + duration; now < end; now += host.TickInterval {
			p.timer.quality.observeRoundTrip(roundTrip)
			p.timer.quality.observeHeartbeat(2)
			monitor.tick([]*peer{p}, 0, now)
			links = monitor.listLinkReports([]*peer{p}, drops.hasRecentDrops(func() (uint64, error) { return dropCount, nil }, now))
		}
		if links[0].IsNetworkLoss != expected {
			t.Errorf("IsNetworkLoss is %t %s, expected %t", links[0].IsNetworkLoss, condition, expected)
		}
	}
	expect("on a calm link", time.Second, time.Millisecond, true)
	dropCount++
	expect("4 s after a local drop", 4*time.Second, time.Millisecond, false)
	expect("9 s after a local drop", 5*time.Second, time.Millisecond, true)
	expect("with a queue", time.Second, 30*time.Millisecond, false)
	expect("3 s after a queue", 3*time.Second, time.Millisecond, false)
}
