package node

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/testing/xfail"
	"github.com/epochkv/epochkv/internal/wire"
)

func TestPeerWithACorrectedZoneLeavesNoBaselineBehind(t *testing.T) {
	issue := xfail.Mark(t)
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
		issue.Errorf("the degraded links are %v ten minutes after the correction, expected none", links)
	}
}
