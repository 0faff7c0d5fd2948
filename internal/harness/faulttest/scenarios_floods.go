package faulttest

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	maxRenewalP99      = time.Second
	maxAttemptsPerCall = 1.2
	// floodedCoreShare is the nodes' share of their core in a flood. With all of it, they outpace five generators' cores.
	floodedCoreShare = 0.3
	// quotaCycle is the default period of a CPU quota in Linux.
	quotaCycle = 100 * time.Millisecond
)

// initialRates holds the rate for each interface from which the search for the capacity of one core starts.
var initialRates = map[string]float64{interfaceNative: 90_000, interfaceGRPC: 6000, interfaceHTTP: 5000}

// flood is a period in which reads raise the offered load to factor times the capacity.
type flood struct {
	factor, minGoodputShare float64
	duration                time.Duration
	// The remaining fields are set by runFloods.
	job           *job
	recovery      period
	failoverCount int
}

func newReadFloodScenario(interfaceName string) func(*run) {
	return func(r *run) {
		// The short form detects only a collapse, because capacity varies on a shared machine.
		runFloods(r, interfaceName, chooseForm(r, []*flood{{factor: 4, minGoodputShare: 0.3, duration: 8 * time.Second}}, []*flood{
			{factor: 2, minGoodputShare: 0.8, duration: time.Minute}, {factor: 4, minGoodputShare: 0.6, duration: time.Minute},
		}))
	}
}

// runLoadCurve measures the points of a graph of goodput against offered load.
func runLoadCurve(r *run) {
	var floods []*flood
	for _, point := range [][2]float64{{0.75, 0.7}, {1, 0.8}, {1.5, 0.8}, {2, 0.8}, {3, 0.6}, {4, 0.6}} {
		floods = append(floods, &flood{factor: point[0], minGoodputShare: point[1], duration: chooseForm(r, 5*time.Second, 30*time.Second)})
	}
	runFloods(r, interfaceNative, floods)
}

// runFloods runs the main job at half of its capacity through interfaceName, and adds each of floods in turn.
func runFloods(r *run, interfaceName string, floods []*flood) {
	s := newFleetSetup()
	s.interfaceName = interfaceName
	f := r.startFleet(s)
	defer f.startThrottle(floodedCoreShare, quotaCycle/10, f.listNodes()...)()
	capacity := f.measureCapacity(floodedCoreShare*initialRates[interfaceName], mainJobReadShare, nil)
	// The handovers that follow a failover in a trial would count against a flood.
	f.waitUntil(settleTimeout, "an owner on each node", func() bool {
		nodes := callAdmin(r, r.cluster.Admin().ListNodes)
		return !slices.ContainsFunc(nodes, func(node *wire.NodeStatus) bool { return node.OwnerCount == 0 })
	})
	spec := f.newJobSpec(capacity/2, mainJobReadShare)
	// A flood must not delay the main job's generator.
	spec.cores = f.generatorCores[:(len(f.generatorCores)+1)/4]
	holders := []*job{f.startJob(spec)}
	if interfaceName != interfaceNative {
		bystanders := f.newJobSpec(100, 0)
		bystanders.name, bystanders.interfaceName, bystanders.cores = "job of Go clients", interfaceNative, spec.cores
		holders = append(holders, f.startJob(bystanders))
	}
	before := f.observeBaseline()
	for _, flood := range floods {
		epochSum, reads := f.sumEpochs(), f.newJobSpec(flood.factor*capacity-spec.rate, 1)
		reads.name, reads.cores = fmt.Sprintf("%gx flood", flood.factor), f.generatorCores[len(spec.cores):]
		reads.leaseCount, reads.workerCount, reads.schedulerCount = 120, 120, chooseForm(r, 1500, 3000)
		reads.ttl, reads.warmup, reads.duration = maxJobDuration, 0, flood.duration
		flood.job = f.startJob(reads)
		flood.recovery = f.observeRecovery(f.readClock() + flood.duration)
		flood.job.wait()
		flood.failoverCount = f.sumEpochs() - epochSum
	}
	for _, holder := range holders {
		holder.stop()
	}
	for _, flood := range floods {
		f.checkFlood(flood, capacity, holders, before)
	}
}

// observeBaseline is observePeriod before a fault, which must not delay the calls that began in the period.
func (f *fleet) observeBaseline() period {
	defer f.sleep(maxSustainedP99)
	return f.observePeriod()
}

func (f *fleet) checkFlood(flood *flood, capacity float64, holders []*job, before period) {
	during, name, prefix := flood.job.getPeriod(), flood.job.name, fmt.Sprintf("at_%gx_", flood.factor)
	var renewalP99 time.Duration
	for _, holder := range holders {
		renewalP99 = max(renewalP99, min(holder.measure(during).WriteP99, holder.timeout))
	}
	share := f.sumGoodput(during) / capacity
	f.expectUnlessKnown(symptomSlowService, share >= flood.minGoodputShare,
		"goodput in the %s was %.2f of capacity, expected at least %v", name, share, flood.minGoodputShare)
	f.expectUnlessKnown(symptomSlowService, renewalP99 <= maxRenewalP99,
		"renewal p99 in the %s was %v, expected at most %v", name, renewalP99, maxRenewalP99)
	f.expect(share < fullGoodputShare*flood.factor || flood.factor < 4 || f.IsShort, "the %s was no overload", name)
	f.expectUnlessKnown(symptomNewEpoch, flood.failoverCount == 0, "the %s began %d epochs", name, flood.failoverCount)
	f.addFigure(prefix+"goodput_share", share)
	f.addDuration(prefix+"renewal_p99", renewalP99)
	f.addDuration(prefix+"flood_p99", flood.job.measure(during).P99)
	f.addCount(prefix+"epoch_count", flood.failoverCount)
	f.expectRecovery(prefix, holders[0], before, flood.recovery)
}

// expectOverload expects that the cluster did not sustain j. The short form's capacity is too rough for that.
func (f *fleet) expectOverload(j *job, during period, capacity float64) {
	goodput := j.measure(during).Goodput
	f.expect(goodput < fullGoodputShare*j.rate || f.IsShort, "the fault was no overload: goodput was %.0f of %.0f", goodput, j.rate)
	f.addFigure("goodput_share", goodput/capacity)
}

func runCPUStarvation(r *run) {
	f := r.startFleet(newFleetSetup())
	capacity := f.measureCapacity(initialRates[interfaceNative], mainJobReadShare, nil)
	mainJob := f.startJob(f.newJobSpec(0.7*capacity, mainJobReadShare))
	before := f.observeBaseline()
	firstCount, firstCountAt := f.countAttempts()
	during := f.throttle(0.2, quotaCycle, f.ttl, f.listNodes()...)
	// The nodes count an attempt only when they read it.
	f.sleep(recoveryDelay / 2)
	lastCount, lastCountAt := f.countAttempts()
	after := f.observeRecovery(during.end)
	mainJob.stop()

	// A call that its client has shed would hide the retries of another.
	calls := mainJob.measure(period{firstCountAt, lastCountAt})
	attemptsPerCall := (lastCount - firstCount) / float64(max(calls.OperationCount-calls.FailureCount, 1))
	f.expect(attemptsPerCall > 0, "the nodes counted no attempt")
	f.expectUnlessKnown(symptomSlowService, attemptsPerCall <= maxAttemptsPerCall,
		"the nodes received %.2f attempts for each successful call, expected at most %v", attemptsPerCall, maxAttemptsPerCall)
	f.addFigure("attempts_per_call", attemptsPerCall)
	f.expectOverload(mainJob, during, capacity)
	f.expectRecovery("", mainJob, before, after)
}

// runRenewalOverload lowers the capacity instead of adding leases, which an overloaded cluster would not grant.
func runRenewalOverload(r *run) {
	f := r.startFleet(newFleetSetup())
	limitCPU := func(duration time.Duration) period { return f.throttle(0.3, quotaCycle/4, duration, f.listNodes()...) }
	duringTrial := func(duration time.Duration) { limitCPU(duration) }
	capacity := f.measureCapacity(initialRates[interfaceNative]/9, 0, duringTrial)
	if !f.IsShort {
		capacity = f.measureRenewalThroughput(capacity, duringTrial)
	}
	renewals := f.startJob(f.newJobSpec(1.5*capacity, 0))
	before := f.observeBaseline()
	during := limitCPU(chooseForm(r, 3*f.ttl/2, 3*f.ttl))
	after := f.observeRecovery(during.end)
	renewals.stop()

	f.expectOverload(renewals, during, capacity)
	f.expectRecovery("", renewals, before, after)
}
