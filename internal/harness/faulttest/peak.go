package faulttest

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/faulttest/zonenet"
	"github.com/epochkv/epochkv/internal/harness/localcluster"
)

const (
	wideWorkerCount     = 10_000
	wideSchedulerCount  = 100
	widePartitionCount  = 128
	wideLeasesPerWorker = 15
	// ratePerWorker is the rate of the main job for each worker that renews its leases four times in the default TTL.
	ratePerWorker = 13
	// MaxWorkerCount is the highest Options.WorkerCount. Each workersPerHost get an address, for its ports.
	MaxWorkerCount = 1_000_000
	workersPerHost = 10_000
)

// peak is a fleet with TLS in three zones, under the wide profile's load. It runs in a process of its own; see runIsolated.
type peak struct {
	*fleet
	zones *zonenet.Network
	// nodeCores holds the cores of all zones, in their order.
	nodeCores []int
	mainJob   *job
	monitor   *coreMonitor
	// faults holds the times in which the failover of a zone's owners is justified.
	faults []zoneFault
}

type zoneFault struct {
	zone zonenet.Site
	period
}

// startPeak starts a cluster whose nodes are in the first zoneCount zones, without load.
func (r *run) startPeak(zoneCount int) *peak {
	layout, err := newPeakLayout(r.Options)
	r.requireNoError(err)
	zones, err := zonenet.New(layout.relayCores)
	r.requireNoError(err)
	p := &peak{zones: zones, nodeCores: slices.Concat(layout.zoneCores[:zoneCount]...)}

	s := setup{Layout: localcluster.GetDefaultLayout(), hasNoProxies: true}
	s.NodeCount, s.ZoneCount, s.RackCount, s.UsesTLS = zoneCount*layout.nodesPerZone, zoneCount, zoneCount, true
	s.PartitionCount = chooseForm(r, widePartitionCount/4, widePartitionCount)
	for zone := range zonenet.Site(zoneCount) {
		s.rackHosts = append(s.rackHosts, (zone + 1).GetHost())
	}
	s.wrapCommand = func(process *localcluster.Process) []string {
		zone, cores := getZone(*process), layout.controllerCores
		if process.Role == localcluster.RoleNode {
			indexInZone := (getProcessNumber(*process) - 1) / zoneCount
			cores = []int{layout.zoneCores[zone-1][indexInZone%len(layout.zoneCores[zone-1])]}
		}
		// Release 0.3.0 ignores the variable, and would reject the flag. It takes each zone for a rack.
		process.Command = slices.DeleteFunc(process.Command, func(argument string) bool { return argument == "--zone="+process.Zone })
		process.Environment = append(process.Environment, "EPOCHKV_ZONE="+process.Zone)
		return zones.WrapCommand(zone, confineCommand(cores, append(process.Command, "--log-format=json")...)...)
	}
	r.peak = p
	p.fleet = r.startFleetCluster(s, interfaceNative, layout.generatorCores)
	p.ttl = max(api.DefaultTTL, time.Duration(float64(api.DefaultTTL)*float64(r.WorkerCount*ratePerWorker)/r.Rate).Round(time.Second))
	p.tlsDirectory, err = r.cluster.IssueClientIdentity()
	r.requireNoError(err)
	r.addFigure("rate_per_second", r.Rate)
	return p
}

// getZone returns the zone of a process in z1, z2 or z3.
func getZone(process localcluster.Process) zonenet.Site {
	number, _ := strconv.Atoi(process.Zone[1:])
	return zonenet.Site(number)
}

func (p *peak) getZoneOf(id string) zonenet.Site { return getZone(p.cluster.GetProcess(id)) }

// listZone returns the nodes and the controller member of zone.
func (p *peak) listZone(zone zonenet.Site) []string {
	return p.listProcesses(func(process localcluster.Process) bool { return getZone(process) == zone })
}

// getLeaderZone returns the zone of the controller's leader.
func (p *peak) getLeaderZone() zonenet.Site { return p.getZoneOf(p.getStatus().LeaderName) }

// newMainJobSpec returns the wide profile at the run's rate. A rate that is too low for four renewals in a TTL has fewer workers.
func (p *peak) newMainJobSpec() jobSpec {
	spec := p.newJobSpec(p.Rate, mainJobReadShare)
	spec.workerCount, spec.schedulerCount = cmp.Or(p.WorkerCount, min(wideWorkerCount, int(p.Rate/ratePerWorker))), wideSchedulerCount
	if spec.workerCount > workersPerHost {
		spec.sourceHosts = zonenet.ListClientHosts((spec.workerCount-1)/workersPerHost + 1)
	}
	spec.leaseCount, spec.warmup = wideLeasesPerWorker*spec.workerCount, chooseForm(p.run, time.Second, recoveryDelay)
	// Handshakes need far more of the generators' cores than the rate does.
	spec.processCount = min(len(spec.cores), spec.workerCount)
	return spec
}

func (p *peak) startMainJob(spec jobSpec) {
	p.mainJob = p.startJob(spec)
	p.monitor = p.startCoreMonitor()
	p.addCount("worker_count", spec.workerCount)
}

// startLoad starts the main job, and returns a period without a fault.
func (p *peak) startLoad() period {
	p.startMainJob(p.newMainJobSpec())
	before := p.observePeriod()
	p.sleep(2 * maxSustainedP99) // The period's last calls must end before the fault.
	return before
}

func (p *peak) setFault(fault zonenet.Fault, site zonenet.Site, others ...zonenet.Site) time.Duration {
	now := p.addEvent("set the links of site %d to %+v", site, fault)
	p.requireNoError(p.zones.SetFault(fault, site, others...))
	return now
}

// countOwned returns the number of partitions whose owner is in zone.
func (p *peak) countOwned(zone zonenet.Site) (count int) {
	for _, partition := range p.listPartitions() {
		if p.getZoneOf(partition.Owner) == zone {
			count++
		}
	}
	return count
}

// waitForRepair waits until the cluster is healthy, and each of returningZones owns three quarters of its share of the partitions.
// It returns that time.
func (p *peak) waitForRepair(timeout time.Duration, returningZones ...zonenet.Site) time.Duration {
	var err error
	p.waitWithin(timeout, func() bool {
		p.sleep(time.Second / 2)
		err = p.checkStatus()
		for _, zone := range returningZones {
			if count := p.countOwned(zone); count < p.getZoneShare()*3/4 {
				err = fmt.Errorf("zone %d owns %d partitions, expected about %d", zone, count, p.getZoneShare())
			}
		}
		return err == nil
	})
	p.expectUnlessKnown(symptomSlowService, err == nil, "timeout after %v: %v", timeout, err)
	return p.addEvent("the repair has ended with the error %v", err)
}

func (p *peak) getZoneShare() int { return p.setup.PartitionCount / zonenet.ZoneCount }

// finishLoad ends the main job once it has shown the recovery from a cause that ended at causeEnd, and each lease that
// the fault at faultStart has ended. It expects the recovery, and returns the time since before.
func (p *peak) finishLoad(before period, faultStart, causeEnd time.Duration) period {
	after := p.observeRecovery(causeEnd)
	p.sleep(faultStart + p.ttl - p.readClock())
	whole := period{before.end, p.readClock()}
	p.stopMainJob()
	p.expectRecovery("", p.mainJob, before, after)
	measured := p.mainJob.measure(whole)
	p.addCount("failure_count", int(measured.FailureCount))
	p.addDuration("max_renewal_wait", measured.MaxWriteWait)
	p.addDuration("max_wait", measured.MaxWait)
	if !p.IsShort && !p.mainJob.isSustained(before, fullGoodputShare) {
		p.expectUnlessKnown(symptomSlowService, false, "the rate was not sustained without a fault: %+v", p.mainJob.measure(before))
	}
	p.expectNoNeedlessFailover(p.mainJob.getPeriod())
	return whole
}

// expectNoFailure expects that each call of the main job that was scheduled in during succeeded.
func (p *peak) expectNoFailure(name string, during period) {
	count := p.mainJob.measure(during).FailureCount
	p.expectUnlessKnown(symptomSlowService, count == 0, "%d calls failed in %s; the first error of the run was: %s",
		count, name, p.mainJob.result.FirstError)
}

// expectRenewalsWithin counts a failed renewal as too slow.
func (p *peak) expectRenewalsWithin(maxWait time.Duration, during period) {
	measured := p.mainJob.measure(during)
	p.expectUnlessKnown(symptomSlowService, measured.MaxWriteWait <= maxWait && measured.WriteFailureCount == 0,
		"a renewal waited %v and %d failed, expected at most %v and none", measured.MaxWriteWait, measured.WriteFailureCount, maxWait)
}

func (p *peak) expectCallsWithin(maxWait time.Duration, during period) {
	wait := p.mainJob.measure(during).MaxWait
	p.expectUnlessKnown(symptomSlowService, wait <= maxWait, "a call waited %v, expected at most %v", wait, maxWait)
}

// isFaulty reports whether zone had a fault at instant.
func (p *peak) isFaulty(zone zonenet.Site, instant time.Duration) bool {
	// The reports that lead to a failover can arrive after the fault's end.
	const maxReportDelay = 2 * time.Second
	return slices.ContainsFunc(p.faults, func(fault zoneFault) bool {
		return fault.zone == zone && instant >= fault.start && instant-maxReportDelay <= fault.end
	})
}
