package node

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestPeerWithACorrectedZoneLeavesNoBaselineBehind(t *testing.T) {
	var monitor delayMonitor
	local, distant := &peer{node: 1, info: &wire.NodeInfo{Zone: "far"}}, &peer{node: 2, info: &wire.NodeInfo{Zone: "far"}}
	peers, now := []*peer{local, distant}, time.Duration(0)
	runFor := func(duration time.Duration) {
		for end := now + duration; now < end; now += host.TickInterval {
			local.timer.quality.observeRoundTrip(time.Millisecond)
			distant.timer.quality.observeRoundTrip(50 * time.Millisecond)
			monitor.tick(peers, 0, now)
		}
	}
	runFor(20 * time.Second)
	local.info = &wire.NodeInfo{Zone: "near"}
	runFor(10 * time.Minute)
	if links := monitor.listLinkReports(peers, false); len(links) > 0 {
		t.Errorf("the degraded links are %v ten minutes after the correction, expected none", links)
	}
}

func TestOnlyTheLastPeerOfAZoneLeavesItsBaselineBehind(t *testing.T) {
	var table baselineTable
	newPeer := func(roundTrip time.Duration) *peer {
		p := &peer{info: &wire.NodeInfo{Zone: "far"}}
		p.timer.quality.observeRoundTrip(roundTrip)
		return p
	}
	mislabeled, distant, slow := newPeer(time.Millisecond), newPeer(50*time.Millisecond), newPeer(150*time.Millisecond)
	for index, step := range []struct {
		peers         []*peer
		now, expected time.Duration
	}{
		{[]*peer{mislabeled, distant}, 0, time.Millisecond},
		{[]*peer{distant}, time.Second, 50 * time.Millisecond},
		{nil, 2 * time.Second, 50 * time.Millisecond},
		{[]*peer{slow}, 3 * time.Second, 50 * time.Millisecond},
		{[]*peer{slow}, baselinePeriod, 50 * time.Millisecond},
		{[]*peer{slow}, 2 * baselinePeriod, 150 * time.Millisecond},
	} {
		if table.update(step.peers, step.now); table.get(slow) != step.expected {
			t.Errorf("step %d: the baseline is %v, expected %v", index, table.get(slow), step.expected)
		}
	}
}
