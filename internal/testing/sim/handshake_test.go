//go:build !race

package sim

import (
	"testing"
	"time"
)

// startSmallPeak starts three nodes with real costs, and one worker that holds its leases.
func (s *simulation) startSmallPeak() *peak {
	p := s.startPeak(peakOptions{
		slowdown: 1, nodesPerZone: 1, partitionCount: 6, workerCount: 1, isTCPOnly: true,
	}, zoneCount, zoneCount)
	p.startLoad(time.Second, 0)
	p.enableCosts(1)
	return p
}

// requireHandshakeTime ends the load, and fails unless the nodes have spent stepCost on each half of a handshake since the setup.
func (p *peak) requireHandshakeTime(stepCost time.Duration) (counts Counters) {
	var total time.Duration
	for _, m := range p.nodes {
		total += m.meteredUsage.handshakeTime
	}
	counts = p.counters.getIncreases(p.countersAtStart, "handshake.")
	expected := time.Duration(counts["begun"]+counts["completed"]) * stepCost
	p.require(total == expected && total > 0, "the handshakes %v took %v, expected %v", counts, total, expected)
	p.finishLoad(p.now)
	return counts
}

func TestReconnectionCostsHandshakes(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		p := s.startSmallPeak()
		p.workers[0].resetConnections()
		s.runFor(2 * renewalPeriod)
		counts := p.requireHandshakeTime(time.Millisecond)
		s.require(counts["completed"] == counts["dials"] && p.lossCount == 0,
			"the handshakes were %v and %d leases were lost, expected a handshake for each dial and no loss", counts, p.lossCount)
	}}, 1)
}

func TestAbandonedHandshakeCostsItsFirstHalf(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		p := s.startSmallPeak()
		for _, m := range s.nodes {
			m.pause(renewalPeriod+dialTimeout+time.Second, false)
		}
		p.workers[0].resetConnections()
		s.runFor(dialTimeout + 4*renewalPeriod)
		counts := p.requireHandshakeTime(time.Millisecond)
		s.require(counts["begun"] > counts["completed"],
			"the handshakes were %v, expected more begun than completed", counts)
	}}, 1)
}

func TestHolderCountsEachLeaseThatItCannotRenew(t *testing.T) {
	t.Parallel()
	scenario := Scenario{run: func(s *simulation) {
		p := s.startSmallPeak()
		p.clientSite.setFault(pathFault{isCut: true}, p.zones...)
		s.runFor(s.config.leaseTTL)
		p.clientSite.setFault(pathFault{}, p.zones...)
		p.confirmationStart = s.now
		s.runFor(10 * time.Second)
		_, missingCount := p.getConfirmationTime()
		p.finishLoad(s.now)
		s.require(p.lossCount == leasesPerWorker && missingCount == 0,
			"%d leases were lost and %d not acquired again, expected %d and 0", p.lossCount, missingCount, leasesPerWorker)
	}}
	first, second := Run(scenario, *firstSeed, nil), Run(scenario, *firstSeed, nil)
	if first.Err != nil || first.TraceHash != second.TraceHash {
		t.Errorf("the error is %v and the trace hashes are %x and %x, expected no error and equal hashes", first.Err, first.TraceHash, second.TraceHash)
	}
}
