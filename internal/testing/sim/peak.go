package sim

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/node"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	zoneCount       = 3
	maxSustainedP99 = 500 * time.Millisecond
	// observationTime is the length of a period whose goodput and p99 are compared with those of another.
	observationTime = 5 * time.Second
)

// getNodeCapacity returns the calls a second that each node sustains in zones of four nodes, multiplied by slowdown.
// The values are BenchmarkPeakCapacity's at slowdowns of 10 and 100, with release 0.3.0's load control. They are fixed,
// so that all versions get the same load.
func getNodeCapacity(slowdown float64, usedZoneCount int) float64 {
	if slowdown <= 10 {
		return map[int]float64{zoneCount - 1: 45_000, zoneCount: 40_000}[usedZoneCount]
	}
	return map[int]float64{zoneCount - 1: 37_500, zoneCount: 32_000}[usedZoneCount]
}

// peakOptions sizes a scenario at peak load.
type peakOptions struct {
	// slowdown divides the speed of each node's core, and so the number of clients. No timeout changes with it.
	slowdown                     float64
	nodesPerZone, partitionCount int
	// loadShare is the part of the surviving nodes' capacity that is offered, unless workerCount is set.
	loadShare   float64
	workerCount int
	// readShare scales the reads. It is 1 for the main job.
	readShare float64
	// isShort shortens the faults that last 30 s or more.
	isShort bool
	policy  fsm.Policy
	// isTCPOnly gives the clients no tickets.
	isTCPOnly bool
	// hasSingleConnections makes each client send all requests to one endpoint.
	hasSingleConnections bool
	// usesRegions puts the zones 30 to 70 ms apart, and the clients beside the first.
	usesRegions bool
	// handshakeScale is a factor for the costs of handshakes. A run with 0 shows which failures have another cause.
	handshakeScale float64
	// handshakeBurst is that of costs. It stands for a run queue full of handshakes' goroutines.
	handshakeBurst time.Duration
	// timeline, if not nil, gets a line for each second.
	timeline io.Writer
}

// peak is a cluster in zones, with metered nodes, under the main job.
type peak struct {
	*peakWorkload
	options    peakOptions
	zones      []*site
	clientSite *site
	// costs is shared by all nodes.
	costs     costs
	proposals []epochProposal
	faults    []zoneFault
	// start is the end of the setup. before describes the time just before it.
	start           time.Duration
	before          callSummary
	countersAtStart Counters
	// figures and violations are the result.
	figures, violations []string
}

// startPeak starts a cluster in usedZoneCount zones, and adds clients for survivingZoneCount of them. Nothing costs CPU time yet.
func (s *simulation) startPeak(options peakOptions, usedZoneCount, survivingZoneCount int) *peak {
	c, scale := &s.config, func(value int) int { return int(float64(value) / max(options.slowdown, 1)) }
	c.nodeCount, c.partitionCount = usedZoneCount*options.nodesPerZone, options.partitionCount
	c.zoneCount, c.rackCount = usedZoneCount, usedZoneCount
	c.clientCount, c.workerCount, c.latency, c.diskLatency = 0, 0, 100*time.Microsecond, 400*time.Microsecond
	c.maxDrift, c.strandDelayProbability = 0, 0
	// The defaults that are amounts of data or of requests shrink with the load.
	c.nodeTuning = node.Tuning{
		SegmentBytes: 1 << 20, MinLogBytes: int64(scale(32 << 20)), LogMemoryBytes: scale(16 << 20), HistoryBytes: scale(4 << 20),
		LearnerBytesPerSecond: scale(64 << 20), MaxPendingCount: scale(256 << 10), ShardCount: 1, RecoveryWorkerCount: 1,
	}
	c.policy, c.controllerTuning.SnapshotEntryCount = options.policy, 0
	c.policy.BusyRequestRate = 50_000 / options.slowdown
	c.controllerTuning.SegmentBytes = 1 << 20
	s.datagramConfig = datagramConfig{clientsUseDatagrams: !options.isTCPOnly, ticketLifetime: ticket.MaxLifetime}

	sites := s.newSites(usedZoneCount + 1)
	p := &peak{options: options, clientSite: sites[0], zones: sites[1:], costs: freeCosts}
	if options.usesRegions {
		p.separateRegions()
	}
	s.launchCluster()
	for index, m := range s.controllers {
		m.site, m.onLog = p.zones[index%usedZoneCount], p.observeControllerLog
	}
	for index, m := range s.nodes {
		m.site, m.costs = p.zones[index%usedZoneCount], &p.costs
	}
	capacity := getNodeCapacity(options.slowdown, survivingZoneCount) * float64(survivingZoneCount*options.nodesPerZone)
	rate := options.loadShare * capacity / options.slowdown
	p.peakWorkload = s.newPeakWorkload(options, cmp.Or(options.workerCount, int(rate/callsPerWorkerSecond)), p.clientSite)
	s.waitUntilHealthy()
	s.runFor(time.Second - s.now%time.Second)
	return p
}

func (p *peak) separateRegions() {
	roundTrips := [zoneCount][zoneCount]time.Duration{{1, 30, 50}, {30, 1, 70}, {50, 70, 1}}
	setRoundTrip := func(a, b *site, milliseconds time.Duration) {
		a.paths[b].delay, b.paths[a].delay = milliseconds*time.Millisecond/2, milliseconds*time.Millisecond/2
	}
	for index, zone := range p.zones {
		setRoundTrip(p.clientSite, zone, roundTrips[0][index])
		for otherIndex, other := range p.zones[:index] {
			setRoundTrip(other, zone, roundTrips[otherIndex][index])
		}
	}
}

func (p *peak) enableCosts(handshakeScale float64) {
	p.costs = newCosts(p.options.slowdown)
	p.costs.handshakeBurst = p.options.handshakeBurst
	for _, cost := range []*time.Duration{&p.costs.fullHandshake, &p.costs.joinedConnection} {
		*cost = time.Duration(float64(*cost) * handshakeScale)
	}
}

// startLoad connects the clients at no cost, and observes the main job for duration, with handshakeScale.
func (p *peak) startLoad(duration time.Duration, handshakeScale float64) {
	p.startWorkers(renewalPeriod * 3 / 4)
	p.runFor(renewalPeriod - time.Second)
	p.startReads(p.options.readShare)
	p.runFor(time.Second)
	p.enableCosts(handshakeScale)
	p.runFor(time.Second)
	start := p.now
	p.runFor(duration + 2*maxSustainedP99)
	p.before = p.statistics.summarize(start, start+duration)
	p.markStart()
}

// startSustainedLoad fails unless the cluster sustains the load, so that a scenario's violations follow from its fault.
// Handshakes are free until it returns, because the controller is still balancing the new load.
func (p *peak) startSustainedLoad() {
	p.startLoad(observationTime, 0)
	p.enableCosts(p.options.handshakeScale)
	p.require(p.before.isSustained(maxSustainedP99) && p.lossCount == 0, "the load is not sustained without a fault: %d failures, p99 %v",
		p.before.failureCount, p.before.getWaitPercentile(99))
}

func (p *peak) markStart() {
	p.start, p.countersAtStart = p.now, maps.Clone(p.counters)
	if p.options.timeline != nil {
		p.printTimeline()
	}
}

func (p *peak) listZone(zone *site) []*machine {
	return filter(p.machines, func(m *machine) bool { return m.site == zone })
}

func (p *peak) countOwned(zone *site) int {
	return len(filter(p.observer.partitions.List(), func(info *wire.PartitionInfo) bool { return p.getOwner(info).site == zone }))
}

// waitForRepair waits for three current copies of everything, and until each of returningZones owns three quarters of its share.
func (p *peak) waitForRepair(returningZones ...*site) {
	start, isRepaired := p.now, func() bool {
		return p.areCopiesCurrent() && !slices.ContainsFunc(returningZones, func(zone *site) bool {
			return p.countOwned(zone) < p.config.partitionCount/zoneCount*3/4
		})
	}
	for ; !isRepaired(); p.runFor(time.Second) {
		if p.now-start >= settleTimeout {
			p.expect(false, "the repair or return had not ended after %v", settleTimeout)
			break
		}
	}
	p.addFigure("repair", p.now-start)
}

func chooseForm[T any](p *peak, short, full T) T {
	if p.options.isShort {
		return short
	}
	return full
}

func (p *peak) expect(condition bool, format string, arguments ...any) {
	if !condition {
		p.violations = append(p.violations, fmt.Sprintf(format, arguments...))
	}
}

func (p *peak) addFigure(name string, value any) {
	if duration, isDuration := value.(time.Duration); isDuration {
		value = fmt.Sprintf("%.2fs", duration.Seconds())
	}
	p.figures = append(p.figures, fmt.Sprintf("%s=%v", name, value))
}

// isRecoveredAt reports whether the period from start had full goodput, and a p99 within twice that of before.
func (p *peak) isRecoveredAt(start time.Duration) bool {
	after := p.statistics.summarize(start, start+observationTime)
	return after.isSustained(2 * p.before.getWaitPercentile(99))
}

// awaitRecovery runs until the cluster has recovered from a cause that ended at causeEnd, and no lease can still be lost
// to it. It expects the recovery within recoveryDelay, and returns the end of the observed time.
func (p *peak) awaitRecovery(causeEnd time.Duration) (end time.Duration) {
	const settleTime = observationTime + time.Second // The last calls of a recovered period have ended by then.
	timeout, delay := chooseForm(p, recoveryDelay, time.Minute), time.Duration(0)
	for ; delay <= timeout; delay += time.Second {
		if p.runFor(max(causeEnd+delay+settleTime-p.now, 0)); p.isRecoveredAt(causeEnd + delay) {
			break
		}
	}
	p.runFor(max(causeEnd+recoveryDelay+settleTime-p.now, p.start+p.config.leaseTTL-p.now, 0))
	if delay > timeout {
		p.addFigure("recovery", fmt.Sprint(">", timeout.Seconds(), "s"))
	} else {
		p.addFigure("recovery", delay)
	}
	after := p.statistics.summarize(causeEnd+recoveryDelay, causeEnd+recoveryDelay+observationTime)
	p.expect(p.isRecoveredAt(causeEnd+recoveryDelay), "no recovery after %v: %d failures, %d answers to %d calls, p99 %v after %v",
		recoveryDelay, after.failureCount, after.answerCount, after.startCount, after.getWaitPercentile(99), p.before.getWaitPercentile(99))
	return p.now - time.Second
}

// finishLoad lets the calls from before end finish, stops the load, and expects what all scenarios do. It summarizes those calls.
func (p *peak) finishLoad(end time.Duration) callSummary {
	whole := p.statistics.summarize(p.start, end)
	// Only an acquisition has no deadline.
	for deadline := end + p.config.leaseTTL; whole.endCount < whole.startCount && p.now < deadline; {
		p.runFor(time.Second)
		whole = p.statistics.summarize(p.start, end)
	}
	proposals, handshakes := p.listProposals(p.start, p.now), p.counters.getIncreases(p.countersAtStart, "handshake.")
	needless := filter(proposals, p.isNeedless)
	p.figures = append([]string{fmt.Sprintf(
		"workers=%d lost_leases=%d/%d failed_calls=%d/%d renewal_wait=%.2fs read_wait=%.2fs needless_failovers=%d epochs=%d "+
			"handshakes=%d abandoned_handshakes=%d calm_p99=%v",
		len(p.workers), p.lossCount, len(p.leases), whole.failureCount, whole.startCount, whole.maxRenewalWait.Seconds(),
		whole.maxReadWait.Seconds(), len(needless), len(proposals), handshakes["completed"],
		max(handshakes["begun"], handshakes["completed"])-handshakes["completed"], p.before.getWaitPercentile(99))}, p.figures...)
	p.expect(p.lossCount == 0, "%d leases were lost", p.lossCount)
	if len(needless) > 0 {
		p.expect(false, "%d failovers replaced a healthy owner, the first as %q", len(needless), needless[0].reason)
	}
	p.stop()
	p.costs = freeCosts
	return whole
}

// formatResult returns the line by which two versions are compared.
func (p *peak) formatResult() string { return strings.Join(p.figures, " ") }
