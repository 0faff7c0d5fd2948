package faulttest

import (
	"context"
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/admin"
	"github.com/epochkv/epochkv/internal/harness/faulttest/zonenet"
	"github.com/epochkv/epochkv/internal/harness/history"
)

const (
	survivorZoneCount  = zonenet.ZoneCount - 1
	maxPeakRenewalWait = 3 * time.Second
	maxZoneLossWait    = 5 * time.Second
	maxZoneRestartWait = time.Second
	// minColdStartGoodputShare is the part of its best goodput that a cold start must keep.
	minColdStartGoodputShare = 0.8
)

var cutFault = zonenet.Fault{LossShare: 1}

// peakScenario runs at a share of the capacity of survivingZoneCount zones. Without run, it only measures the capacities.
type peakScenario struct {
	name, summary      string
	survivingZoneCount int
	run                func(*peak)
}

func listPeakScenarios() []peakScenario {
	return []peakScenario{
		{"zone-loss", "at peak load, a zone and the controller's leader lose power for a minute", survivorZoneCount, runZoneLoss},
		{"zone-loss-permanent", "the same, but the zone never returns", survivorZoneCount, runPermanentZoneLoss},
		{"zone-gray-slow", "at peak load, a zone's links gain 50 ms each way", survivorZoneCount,
			newGrayLinkScenario(zonenet.Fault{Delay: 50 * time.Millisecond})},
		{"zone-gray-lossy", "at peak load, a zone's links lose 5% of their packets", survivorZoneCount,
			newGrayLinkScenario(zonenet.Fault{LossShare: 0.05})},
		{"zone-gray-cut", "at peak load, a zone is cut from one other zone", survivorZoneCount, runZoneCut},
		{"zone-gray-paused", "at peak load, a zone's processes pause for 8 s", survivorZoneCount, runZonePause},
		{"zone-restart", "at peak load, all processes of each zone restart together, zone by zone", survivorZoneCount, runZoneRestart},
		{"fleet-reconnect", "at peak load, all clients are cut off for 5 s, and lose their connections", zonenet.ZoneCount, runFleetReconnect},
		{"fleet-cold-start", "all clients start together, and acquire their leases", zonenet.ZoneCount, runFleetColdStart},
		{"fleet-without-udp", "a firewall blocks the clients' UDP from the start", survivorZoneCount, runFleetWithoutUDP},
		{"fleet-udp-block", "a firewall starts to block the clients' UDP under load", survivorZoneCount, runFleetUDPBlock},
		{"peak-capacity", "measures the capacities from which those scenarios derive their load", 0, nil},
	}
}

func findPeakScenario(name string) (_ peakScenario, exists bool) {
	for _, s := range listPeakScenarios() {
		if s.name == name {
			return s, true
		}
	}
	return peakScenario{}, false
}

// powerOffLeaderZone returns the zone and the time of its loss.
func (p *peak) powerOffLeaderZone() (zonenet.Site, time.Duration) {
	zone := p.getLeaderZone()
	lostAt := p.setFault(cutFault, zone)
	p.powerOff(p.listZone(zone)...)
	return zone, lostAt
}

// finishZoneLoss ends a scenario whose return or repair has ended at repairedAt.
func (p *peak) finishZoneLoss(before period, lostAt, repairedAt time.Duration) {
	whole := p.finishLoad(before, lostAt, repairedAt)
	p.expect(slices.ContainsFunc(p.listEpochEvents(whole), epochEvent.isFailover), "the controller's logs show no failover")
	p.expectRenewalsWithin(maxPeakRenewalWait, whole)
	p.expectCallsWithin(maxZoneLossWait, whole)
	p.expectNoFailure("the repair or the return", period{lostAt + maxZoneLossWait, whole.end})
}

func runZoneLoss(p *peak) {
	before := p.startLoad()
	zone, lostAt := p.powerOffLeaderZone()
	p.sleep(chooseForm(p.run, 8*time.Second, time.Minute))
	returnedAt := p.setFault(zonenet.Fault{}, zone)
	p.restart(p.listZone(zone)...)
	p.faults = append(p.faults, zoneFault{zone, period{lostAt, returnedAt}})
	repairedAt := p.waitForRepair(chooseForm(p.run, 40*time.Second, settleTimeout), zone) // The short form must fit in CI.
	p.addDuration("return_time", repairedAt-returnedAt)
	p.finishZoneLoss(before, lostAt, repairedAt)
}

func runPermanentZoneLoss(p *peak) {
	before := p.startLoad()
	zone, lostAt := p.powerOffLeaderZone()
	p.faults = append(p.faults, zoneFault{zone, period{lostAt, wholeRun.end}})
	p.sleep(maxOutage) // Until the controller has noticed the loss, the cluster counts as healthy.
	repairedAt := p.waitForRepair(settleTimeout)
	p.addDuration("repair_time", repairedAt-lostAt)
	p.finishZoneLoss(before, lostAt, repairedAt)
}

func (p *peak) getGrayDuration() time.Duration {
	return chooseForm(p.run, 8*time.Second, 30*time.Second)
}

func newGrayLinkScenario(fault zonenet.Fault) func(*peak) {
	return func(p *peak) {
		before, zone := p.startLoad(), p.getLeaderZone()
		start := p.setFault(fault, zone)
		p.sleep(p.getGrayDuration())
		p.finishGrayZone(before, period{start, p.setFault(zonenet.Fault{}, zone)}, zone)
	}
}

func runZoneCut(p *peak) {
	before, zone := p.startLoad(), p.getLeaderZone()
	other := zone%zonenet.ZoneCount + 1
	start := p.setFault(cutFault, zone, other)
	p.sleep(p.getGrayDuration())
	// Nothing distinguishes the two ends of the cut, so the owners of either may move.
	p.finishGrayZone(before, period{start, p.setFault(zonenet.Fault{}, zone, other)}, zone, other)
}

func runZonePause(p *peak) {
	before, zone := p.startLoad(), p.getLeaderZone()
	start := p.readClock()
	for _, id := range p.listZone(zone) {
		p.pause(id)
	}
	p.sleep(8 * time.Second)
	for _, id := range p.listZone(zone) {
		p.resume(id)
	}
	p.finishGrayZone(before, period{start, p.readClock()}, zone)
}

// finishGrayZone expects that the owners of zones moved once in fault, which has just ended, and that they return slowly.
func (p *peak) finishGrayZone(before, fault period, zones ...zonenet.Site) {
	remainingCount := p.setup.PartitionCount
	for _, zone := range zones {
		p.faults = append(p.faults, zoneFault{zone, fault})
		remainingCount = min(remainingCount, p.countOwned(zone))
	}
	returnedAt := p.waitForRepair(settleTimeout, zones...)
	whole := p.finishLoad(before, fault.start, fault.end)
	p.expectRenewalsWithin(maxPeakRenewalWait, whole)

	changeCounts, maxChangeCount := map[uint64]int{}, 0
	for _, event := range p.listEpochEvents(fault) {
		if event.isOwnerChange() {
			changeCounts[event.Partition]++
			maxChangeCount = max(maxChangeCount, changeCounts[event.Partition])
		}
	}
	p.expectUnlessKnown(symptomSlowService, remainingCount == 0, "the zone still owned %d partitions at the end of its fault", remainingCount)
	p.expectUnlessKnown(symptomNewEpoch, maxChangeCount <= 1, "a partition changed its owner %d times in the fault, expected once", maxChangeCount)
	returnCount := p.countFastestReturn(period{fault.end, whole.end}, zones)
	p.expectUnlessKnown(symptomNewEpoch, returnCount <= p.getZoneShare()/2,
		"%d partitions returned within a second, expected at most half of a zone's %d", returnCount, p.getZoneShare())
	p.addCount("remaining_owner_count", remainingCount)
	p.addCount("max_changes_per_partition", maxChangeCount)
	p.addCount("max_returns_per_second", returnCount)
	p.addDuration("return_time", returnedAt-fault.end)
}

// countFastestReturn returns the most partitions that one of zones got from other zones within a second of during.
func (p *peak) countFastestReturn(during period, zones []zonenet.Site) (maxCount int) {
	events := p.listEpochEvents(during)
	for _, zone := range zones {
		var times []time.Time
		for _, event := range events {
			if event.isOwnerChange() && p.getZoneOf(event.Owner) == zone && p.getZoneOf(event.activeOwner) != zone {
				times = slices.DeleteFunc(append(times, event.Time), func(t time.Time) bool { return event.Time.Sub(t) > time.Second })
				maxCount = max(maxCount, len(times))
			}
		}
	}
	return maxCount
}

func runZoneRestart(p *peak) {
	before := p.startLoad()
	start, end := p.readClock(), time.Duration(0)
	for zone := zonenet.Site(1); zone <= zonenet.ZoneCount; zone++ {
		ids := p.listZone(zone)
		ctx, cancel := context.WithTimeout(p.ctx, requestTimeout)
		err := p.cluster.Admin().WaitUntilSafeToStop(ctx, ids, admin.Wait{})
		cancel()
		p.expectUnlessKnown(symptomSlowService, err == nil, "safe-to-stop did not accept zone %d within %v: %v", zone, requestTimeout, err)
		stoppedAt := p.terminate(ids...)
		p.restart(ids...)
		p.waitForSuccess(settleTimeout, p.checkProcesses)
		p.faults = append(p.faults, zoneFault{zone, period{stoppedAt, p.readClock()}})
		end = p.waitForRepair(settleTimeout, zone)
	}
	whole := p.finishLoad(before, start, end)
	p.expectNoFailure("the restarts", whole)
	p.expectCallsWithin(maxZoneRestartWait, whole)
	p.addDuration("restart_time", end-start)
}

func runFleetReconnect(p *peak) {
	before := p.startLoad()
	outage := period{start: p.setFault(cutFault, zonenet.Clients)}
	p.requireNoError(p.zones.AbortClientConnections())
	p.sleep(outage.start + clientOutageDuration - p.readClock())
	outage.end = p.setFault(zonenet.Fault{}, zonenet.Clients)
	p.finishLoad(before, outage.start, outage.end)

	goodput := p.mainJob.measure(outage).Goodput
	p.expect(goodput < p.Rate/10, "the goodput in the outage was %.0f, expected almost none", goodput)
	renewedAt, missingCount := p.findCompleteWrite(outage.end)
	// With the default TTL, each lease is due in the outage. With a longer one, some are due only later.
	maxDelay := maxPeakRenewalWait + (p.ttl-api.DefaultTTL)/renewalsPerTTL
	p.expectUnlessKnown(symptomSlowService, missingCount == 0 && renewedAt-outage.end <= maxDelay,
		"the last lease was renewed %v after the outage, and %d never, expected all within %v", renewedAt-outage.end, missingCount, maxDelay)
	if p.ttl > api.DefaultTTL {
		p.expectRenewalsWithin(outage.end-outage.start+maxPeakRenewalWait, period{outage.start, renewedAt})
	}
	p.addDuration("outage", outage.end-outage.start)
	p.addDuration("all_renewed_after", renewedAt-outage.end)
	p.addCount("unrenewed_lease_count", missingCount)
}

func runFleetColdStart(p *peak) {
	spec := p.newMainJobSpec()
	spec.startsCold, spec.warmup = true, 0
	p.startMainJob(spec)
	p.sleep(chooseForm(p.run, p.ttl, p.ttl+api.DefaultTTL))
	// No period precedes a cold start, so the last one is the reference for its recovery.
	reference := p.observePeriod()
	p.stopMainJob()
	whole := p.mainJob.getPeriod()
	p.expectUnlessKnown(symptomSlowService, p.mainJob.isSustained(reference, chooseForm(p.run, 0.75, fullGoodputShare)),
		"the rate was not sustained at the end: %+v", p.mainJob.measure(reference))
	acquiredAt, missingCount := p.findCompleteWrite(whole.start)
	after := period{acquiredAt + recoveryDelay, acquiredAt + recoveryDelay + reference.end - reference.start}
	isInTime := missingCount == 0 && after.end <= reference.start
	p.expectUnlessKnown(symptomSlowService, isInTime, "the last lease was acquired after %v, and %d never", acquiredAt-whole.start, missingCount)
	if isInTime {
		p.expectRecovery("", p.mainJob, reference, after)
	}
	var goodputs []float64
	for start := whole.start; start+time.Second <= reference.end; start += time.Second {
		goodputs = append(goodputs, p.mainJob.measure(period{start, start + time.Second}).Goodput)
	}
	share := getLowestShareOfBest(goodputs, p.Rate)
	p.expectUnlessKnown(symptomSlowService, share > minColdStartGoodputShare, "the goodput fell to %.0f%% of its best", 100*share)
	p.expectNoNeedlessFailover(whole)
	p.addFigure("lowest_goodput_percent", 100*share)
	p.addDuration("all_acquired_after", acquiredAt-whole.start)
	p.addCount("unacquired_lease_count", missingCount)
	p.addCount("failure_count", int(p.mainJob.measure(whole).FailureCount))
}

// getLowestShareOfBest returns the lowest ratio of a goodput to the best before it. A backlog lets goodput exceed
// offeredRate, so that limits the best.
func getLowestShareOfBest(goodputs []float64, offeredRate float64) float64 {
	lowest, best := 1.0, 0.0
	for _, goodput := range goodputs {
		if best > 0 {
			lowest = min(lowest, goodput/best)
		}
		best = min(max(best, goodput), offeredRate)
	}
	return lowest
}

// findCompleteWrite returns the time by which each lease of the main job, which has ended, had a write acknowledged
// after start. It omits the missingCount leases that had none.
func (p *peak) findCompleteWrite(start time.Duration) (end time.Duration, missingCount int) {
	origin, firstWrites := time.Duration(p.recorder.origin.UnixNano()), map[string]time.Duration{}
	p.requireNoError(history.ReadFile(p.ctx, p.mainJob.getHistoryPath(), func(operation history.Operation) {
		isWrite, returnedAt := operation.Kind == history.KindRenew || operation.Kind == history.KindAcquire, operation.Return-origin
		if !isWrite || operation.Outcome != history.OutcomeOK || returnedAt < start {
			return
		}
		if first, exists := firstWrites[operation.Key]; !exists || returnedAt < first {
			firstWrites[operation.Key] = returnedAt
		}
	}))
	end = start
	for _, returnedAt := range firstWrites {
		end = max(end, returnedAt)
	}
	return end, p.mainJob.leaseCount - len(firstWrites)
}
