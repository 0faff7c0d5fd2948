//go:build !race

package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/fsm"
)

// TestFleetAtAPacketLimitKeepsItsLeasesAndRecoversFromAnOutage has workers that renew with values, on a fixed schedule.
func TestFleetAtAPacketLimitKeepsItsLeasesAndRecoversFromAnOutage(t *testing.T) {
	const nodeCount, packetsPerSecond, callsPerSecond, outage = 12, 520, 1950, 9 * time.Second
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		s.clientsUseDatagrams, s.ticketLifetime = true, time.Hour
		f := s.startFleetOnNodes(nodeCount, 10, fsm.Policy{})
		f.schedulers = f.schedulers[:3]
		stopMainJob := f.startMainJob(callsPerSecond, mainJobReadShare)
		s.runFor(time.Second)
		s.limitAllPackets(packetsPerSecond)
		before := f.runPeriod(3 * time.Second)
		s.runFor(2 * time.Second)
		s.require(!before.hasFailure(), "the cluster does not sustain the load before the outage: %v", before)
		for _, c := range slices.Concat(f.workers, f.schedulers) {
			s.isolate(&c.endpoint, outage)
		}
		s.runFor(outage + 12*time.Second)
		after := f.runPeriod(5 * time.Second)
		stopMainJob()
		lostCount := s.counters["fleet.lost_leases"]
		s.require(lostCount == 0, "%d leases have ended after an outage of %v, expected none", lostCount, outage)
		s.require(!after.hasFailure() && after.getRenewalP99() < time.Second, "no recovery 12 s after the outage: %v", after)
		s.limitPackets(1_000_000)
	}}, cmp.Or(*seedCount, 1))
}

func TestFleetNearTheCPULimitKeepsItsHandlesInAnOutage(t *testing.T) {
	const outage = 9 * time.Second
	skipOnFewCores(t)
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		options := getPeakOptions()
		options.nodesPerZone, options.partitionCount, options.workerCount, options.slowdown, options.readShare = 1, 16, 800, 30, 0
		p := s.startPeak(options, zoneCount, zoneCount)
		p.startSustainedLoad()
		p.clientSite.setFault(pathFault{isCut: true}, p.zones...)
		p.runFor(outage)
		p.clientSite.setFault(pathFault{}, p.zones...)
		p.runFor(p.config.leaseTTL)
		p.finishLoad(p.now)
		s.require(p.lossCount == 0, "%d leases have ended after an outage of %v, expected none", p.lossCount, outage)
	}}, cmp.Or(*seedCount, 1))
}

// TestClusterAtAPacketLimitRecoversFromAClientOutage has clients without UDP, whose backlogs arrive together and stall all links between the nodes.
func TestClusterAtAPacketLimitRecoversFromAClientOutage(t *testing.T) {
	const packetsPerSecond, outage = 130, 8 * time.Second
	t.Parallel()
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
		s.require(p.lossCount == 0, "%d leases with the default TTL have ended after an outage of %v, expected none", p.lossCount, outage)
		failureCount := p.statistics.summarize(recoveredAt, s.now).failureCount
		s.require(failureCount == 0, "%d calls that have started over 15 s after the outage have failed, expected none", failureCount)
		s.limitPackets(1_000_000)
		p.finishLoad(p.now)
	}}, cmp.Or(*seedCount, 1))
}
