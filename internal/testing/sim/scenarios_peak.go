package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/fsm"
)

const (
	maxPeakRenewalWait = 3 * time.Second
	maxZoneLossWait    = 5 * time.Second
	maxZoneRestartWait = time.Second
	zonePauseDuration  = 8 * time.Second
	fleetOutage        = 5 * time.Second
	// minColdStartGoodputShare is the part of its best goodput that a cold start must keep.
	minColdStartGoodputShare = 0.8
)

// peakScenario runs at a share of the capacity of survivingZoneCount zones. It adds what it does not expect to peak.violations.
type peakScenario struct {
	survivingZoneCount int
	run                func(*peak)
	// shortPolicy shortens the controller's delays in the short form.
	shortPolicy fsm.Policy
}

func (c peakScenario) runWith(s *simulation, options peakOptions) *peak {
	if options.isShort {
		options.policy = c.shortPolicy
	}
	p := s.startPeak(options, zoneCount, c.survivingZoneCount)
	c.run(p)
	return p
}

var (
	zoneLoss          = peakScenario{survivingZoneCount: zoneCount - 1, run: runZoneLoss}
	permanentZoneLoss = peakScenario{zoneCount - 1, runPermanentZoneLoss, fsm.Policy{RepairDelay: 8 * time.Second}}
	slowZone          = peakScenario{zoneCount - 1, runSlowZone, fsm.Policy{BalanceDelay: 2 * time.Second}}
	lossyZone         = peakScenario{survivingZoneCount: zoneCount - 1, run: runLossyZone}
	inboundLossyZone  = peakScenario{zoneCount - 1, runInboundLossyZone, fsm.Policy{BalanceDelay: 2 * time.Second}}
	cutZone           = peakScenario{survivingZoneCount: zoneCount - 1, run: runZoneCut}
	pausedZone        = peakScenario{survivingZoneCount: zoneCount - 1, run: runZonePause}
	zoneRestart       = peakScenario{survivingZoneCount: zoneCount - 1, run: runZoneRestart}
	fleetReconnect    = peakScenario{survivingZoneCount: zoneCount, run: runFleetReconnect}
	fleetUDPBlock     = peakScenario{survivingZoneCount: zoneCount - 1, run: runFleetUDPBlock}
	fleetColdStart    = peakScenario{survivingZoneCount: zoneCount, run: runFleetColdStart}
)

// powerOffLeaderZone starts the load, and then cuts the power of the zone that has the controller's leader.
func (p *peak) powerOffLeaderZone(downtime time.Duration) *site {
	p.startSustainedLoad()
	zone := p.findLeader().site
	for _, m := range p.listZone(zone) {
		m.cutPower(downtime)
	}
	p.faults = append(p.faults, zoneFault{zone, p.now, p.now + downtime})
	return zone
}

func (p *peak) expectRenewalsWithin(maxWait time.Duration, calls callSummary) {
	p.expect(calls.maxRenewalWait <= maxWait && calls.renewalFailureCount == 0,
		"a renewal waited %v and %d failed, expected at most %v and none", calls.maxRenewalWait, calls.renewalFailureCount, maxWait)
}

// finishZoneLoss ends a scenario whose return or repair has just ended.
func (p *peak) finishZoneLoss() {
	end := p.awaitRecovery(p.now)
	whole := p.finishLoad(end)
	p.require(slices.ContainsFunc(p.listProposals(p.start, end), epochProposal.isFailover), "the controller has logged no failover")
	p.expectRenewalsWithin(maxPeakRenewalWait, whole)
	p.expect(whole.maxReadWait <= maxZoneLossWait, "a read waited %v, expected at most %v", whole.maxReadWait, maxZoneLossWait)
	failureCount := p.statistics.summarize(p.start+maxZoneLossWait, end).failureCount
	p.expect(failureCount == 0, "%d calls failed in the repair or the return", failureCount)
}

func runZoneLoss(p *peak) {
	downtime := chooseForm(p, 8*time.Second, time.Minute)
	zone := p.powerOffLeaderZone(downtime)
	p.runFor(downtime)
	p.waitForRepair(zone)
	p.finishZoneLoss()
}

func runPermanentZoneLoss(p *peak) {
	p.powerOffLeaderZone(indefinitely)
	p.waitForRepair()
	p.finishZoneLoss()
}

func (p *peak) runGrayPaths(fault pathFault, zone *site, others ...*site) {
	zone.setFault(fault, others...)
	p.runFor(chooseForm(p, 8*time.Second, 30*time.Second))
	zone.setFault(pathFault{}, others...)
}

func runSlowZone(p *peak) { p.runGrayZone(pathFault{extraDelay: 50 * time.Millisecond}) }

func runLossyZone(p *peak) { p.runGrayZone(pathFault{lossProbability: 0.05}) }

func runInboundLossyZone(p *peak) {
	p.startSustainedLoad()
	zone := p.findLeader().site
	setLoss := func(probability float64) {
		for other := range zone.paths {
			other.paths[zone].fault.lossProbability = probability
		}
	}
	setLoss(0.1)
	p.runFor(chooseForm(p, 8*time.Second, 30*time.Second))
	setLoss(0)
	p.finishGrayZone(zone)
}

func (p *peak) runGrayZone(fault pathFault) {
	p.startSustainedLoad()
	zone := p.findLeader().site
	p.runGrayPaths(fault, zone, append(slices.Clone(p.zones), p.clientSite)...)
	p.finishGrayZone(zone)
}

func runZoneCut(p *peak) {
	p.startSustainedLoad()
	zone := p.findLeader().site
	other := p.zones[(slices.Index(p.zones, zone)+1)%zoneCount]
	p.runGrayPaths(pathFault{isCut: true}, zone, other)
	p.finishGrayZone(zone, other) // Nothing distinguishes the two ends of the cut, so the owners of either may move.
}

func runZonePause(p *peak) {
	p.startSustainedLoad()
	zone := p.findLeader().site
	for _, m := range p.listZone(zone) {
		m.pause(zonePauseDuration, false)
	}
	p.runFor(zonePauseDuration)
	p.finishGrayZone(zone)
}

// finishGrayZone expects that the owners of one of zones moved once in the fault, which has just ended, and that they return slowly.
func (p *peak) finishGrayZone(zones ...*site) {
	faultEnd, remainingCount, returnCount := p.now, p.config.partitionCount, 0
	for _, zone := range zones {
		p.faults = append(p.faults, zoneFault{zone, p.start, faultEnd})
		remainingCount = min(remainingCount, p.countOwned(zone))
	}
	p.waitForRepair(zones...)
	p.expectRenewalsWithin(maxPeakRenewalWait, p.finishLoad(p.awaitRecovery(faultEnd)))
	for _, zone := range zones {
		returnCount = max(returnCount, p.countFastestReturn(zone, faultEnd))
	}
	moveCount, zoneShare := p.countMostMoves(p.start, faultEnd), p.config.partitionCount/zoneCount
	p.expect(remainingCount == 0, "the zone still owned %d partitions at the end of its fault", remainingCount)
	p.expect(moveCount <= 1, "a partition changed its owner %d times in the fault, expected once", moveCount)
	p.expect(returnCount <= zoneShare/2, "%d partitions returned within a second, expected at most half of a zone's %d", returnCount, zoneShare)
	p.addFigure("remaining_owners", remainingCount)
	p.addFigure("max_moves", moveCount)
	p.addFigure("max_returns_per_second", returnCount)
}

// runZoneRestart waits for the state in which safe-to-stop accepts a zone. That command itself is not simulated.
func runZoneRestart(p *peak) {
	p.startSustainedLoad()
	for _, zone := range p.zones[:chooseForm(p, 1, zoneCount)] {
		start, oldProcesses := p.now, map[*machine]*process{}
		for _, m := range p.listZone(zone) {
			oldProcesses[m] = m.process
			m.shutDown()
		}
		p.waitUntil(settleTimeout, "the restart of a zone", func() bool {
			return !slices.ContainsFunc(p.listZone(zone), func(m *machine) bool { return m.process == nil || m.process == oldProcesses[m] })
		})
		p.faults = append(p.faults, zoneFault{zone, start, p.now})
		p.waitForRepair(zone)
	}
	whole := p.finishLoad(p.awaitRecovery(p.now))
	wait := max(whole.maxRenewalWait, whole.maxReadWait)
	p.expect(whole.failureCount == 0 && wait < maxZoneRestartWait,
		"%d calls failed and one waited %v, expected none and less than %v", whole.failureCount, wait, maxZoneRestartWait)
}

func runFleetReconnect(p *peak) {
	p.startSustainedLoad()
	p.clientSite.setFault(pathFault{isCut: true}, p.zones...)
	for _, c := range p.clients {
		c.resetConnections()
	}
	p.runFor(fleetOutage)
	outage := p.statistics.summarize(p.start, p.now)
	p.require(outage.answerCount == 0, "%d calls were answered in the outage", outage.answerCount)
	p.clientSite.setFault(pathFault{}, p.zones...)
	p.confirmationStart = p.now
	p.finishLoad(p.awaitRecovery(p.now))
	duration, missingCount := p.getConfirmationTime()
	p.expect(duration <= maxPeakRenewalWait && missingCount == 0,
		"the last lease was renewed %v after the outage, and %d never, expected all within %v", duration, missingCount, maxPeakRenewalWait)
	p.addFigure("all_renewed", duration)
	p.addFigure("never_renewed", missingCount)
}

// runFleetUDPBlock expects only that no lease is lost, and no owner failed over.
func runFleetUDPBlock(p *peak) {
	p.startSustainedLoad()
	p.blocksPackets = true
	p.runFor(p.config.leaseTTL + renewalPeriod)
	p.finishLoad(p.now)
}

func runFleetColdStart(p *peak) {
	p.enableCosts(p.options.handshakeScale)
	p.markStart()
	p.confirmationStart = p.now
	p.startWorkers(slotDuration)
	p.startReads(p.options.readShare)
	p.runFor(chooseForm(p, 3*p.config.leaseTTL/2, 4*p.config.leaseTTL))
	end := p.now
	p.runFor(time.Second)
	// No period precedes a cold start, so the last one is the reference for its recovery.
	p.before = p.statistics.summarize(end-observationTime, end)
	duration, missingCount := p.getConfirmationTime()
	p.finishLoad(end)
	recoveryStart := p.start + duration + recoveryDelay
	p.expect(missingCount == 0 && p.before.isSustained(maxSustainedP99) && recoveryStart+observationTime <= end && p.isRecoveredAt(recoveryStart),
		"no recovery %v after the last acquisition, which took %v; %d leases were never acquired", recoveryDelay, duration, missingCount)
	lowestShare := p.statistics.getLowestShareOfBest(p.start, end, int(callsPerWorkerSecond*float64(len(p.workers))))
	p.expect(lowestShare > minColdStartGoodputShare, "the goodput fell to %.0f%% of its best", 100*lowestShare)
	p.addFigure("all_acquired", duration)
	p.addFigure("never_acquired", missingCount)
	p.addFigure("lowest_goodput_percent", int(100*lowestShare))
}
