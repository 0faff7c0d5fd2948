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

func TestFleetNearTheCPULimitKeepsItsHandlesInAnOutage(t *testing.T) {
	skipOnFewCores(t)
	t.Parallel()
	issue := xfail.MarkIntermittent(t)
	runSeeds(t, Scenario{run: func(s *simulation) { s.runOutageNearTheCPULimit(issue.Errorf) }}, cmp.Or(*seedCount, 1))
}

func TestFleetNearTheCPULimitKeepsItsHandlesInAnOutageWithOtherSeeds(t *testing.T) {
	skipOnFewCores(t)
	runUntilSymptom(t, xfail.Mark(t), (*simulation).runOutageNearTheCPULimit)
}

func (s *simulation) runOutageNearTheCPULimit(report func(format string, arguments ...any)) {
	const outage = 9 * time.Second
	options := getPeakOptions()
	options.nodesPerZone, options.partitionCount, options.workerCount, options.slowdown, options.readShare = 1, 16, 800, 30, 0
	p := s.startPeak(options, zoneCount, zoneCount)
	p.startSustainedLoad()
	p.clientSite.setFault(pathFault{isCut: true}, p.zones...)
	p.runFor(outage)
	p.clientSite.setFault(pathFault{}, p.zones...)
	p.runFor(p.config.leaseTTL)
	p.finishLoad(p.now)
	if p.lossCount > 0 {
		report("%d leases have ended after an outage of %v, expected none", p.lossCount, outage)
	}
}
