//go:build !race

package sim

import (
	"cmp"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// TestClusterAtAPacketLimitRecoversFromAClientOutage shows lost leases with every seed, and a lasting overload with some.
func TestClusterAtAPacketLimitRecoversFromAClientOutage(t *testing.T) {
	const packetsPerSecond, outage = 130, 8 * time.Second
	t.Parallel()
	issue := xfail.Mark(t)
	runSeeds(t, Scenario{run: func(s *simulation) {
		options := getPeakOptions()
		// The limit applies only to streams.
		options.isTCPOnly, options.nodesPerZone, options.partitionCount, options.workerCount, options.slowdown = true, 1, 12, 60, 10
		p := s.startPeak(options, zoneCount, zoneCount)
		p.startSustainedLoad()
		s.limitPackets(packetsPerSecond)
		s.runFor(10 * time.Second)
		limited := p.statistics.summarize(p.start, s.now-2*time.Second)
		s.require(limited.isSustained(time.Second), "%d packets a second do not carry the load", packetsPerSecond)
		for _, c := range s.clients {
			s.isolate(&c.endpoint, outage)
		}
		recoveredAt := s.now + outage + 15*time.Second
		s.runFor(recoveredAt + 20*time.Second - s.now)
		if p.lossCount > 0 {
			issue.Errorf("%d leases with the default TTL have ended after an outage of %v, expected none", p.lossCount, outage)
		}
		if count := p.statistics.summarize(recoveredAt, s.now).failureCount; count > 0 {
			issue.Errorf("%d calls that have started over 15 s after the outage have failed, expected none", count)
		}
		s.limitPackets(1_000_000)
		p.finishLoad(p.now)
	}}, cmp.Or(*seedCount, 1))
}
