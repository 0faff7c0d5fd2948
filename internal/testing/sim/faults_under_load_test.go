//go:build !race

package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// runUntilSymptom reproduces the bug of an intermittent test, which has the first seed. It tries further seeds until run
// reports the symptom, so that issue can be strict although any change of the code gives a seed another schedule.
func runUntilSymptom(t *testing.T, issue *xfail.Issue, run func(s *simulation, report func(format string, arguments ...any))) {
	const maxSeedCount = 5
	t.Parallel()
	hasSymptom := false
	report := func(format string, arguments ...any) {
		hasSymptom = true
		issue.Errorf(format, arguments...)
	}
	for seed := *firstSeed + 1; seed <= *firstSeed+maxSeedCount && !hasSymptom; seed++ {
		if err := Run(Scenario{run: func(s *simulation) { run(s, report) }}, seed, nil).Err; err != nil {
			t.Errorf("seed %d failed %v", seed, err)
		}
	}
}

// runFaultUnderMainJob runs the main job at loadShare of capacity on six nodes, from before injectFault until 20 s after it.
func (s *simulation) runFaultUnderMainJob(loadShare float64, injectFault func()) (failedCallCount int, lostLeaseCount uint64) {
	f := s.startBalancedFleet(floodedSpeed, fsm.Policy{})
	stopMainJob := f.startMainJob(loadShare*floodedCapacity, mainJobReadShare)
	s.runFor(3 * time.Second)
	injectFault()
	s.runFor(20 * time.Second)
	stopMainJob()
	return len(filter(f.calls, func(call *fleetCall) bool { return !call.isSuccessful })), s.counters["fleet.lost_leases"]
}

func TestLeasesOfABusyClusterSurviveAShortPowerLoss(t *testing.T) {
	skipOnFewCores(t)
	const outage = 9 * time.Second
	runWithTwoSeeds(t, func(s *simulation) {
		_, lostCount := s.runFaultUnderMainJob(0.7, func() {
			for _, m := range s.machines {
				m.cutPower(outage)
			}
			s.runFor(outage + time.Millisecond)
			s.limitCPU(floodedSpeed)
		})
		s.require(lostCount == 0, "%d leases with the default TTL were lost in an outage of %v, expected none", lostCount, outage)
	})
}

func TestNoCallOfABusyClusterFailsInFailoversDuringADrain(t *testing.T) {
	skipOnFewCores(t)
	issue := xfail.MarkIntermittent(t)
	runWithTwoSeeds(t, func(s *simulation) {
		failedCount, lostCount := s.runFaultUnderMainJob(0.9, func() {
			s.operator.drainNode(s.nodes[0], 20*time.Second)
			for _, m := range s.nodes[1:3] {
				s.runFor(4 * time.Second)
				m.pause(4*time.Second, false)
				s.runFor(4 * time.Second)
			}
		})
		if failedCount > 0 || lostCount > 0 {
			issue.Errorf("%d calls failed and %d leases were lost, expected none", failedCount, lostCount)
		}
	})
}

func TestNoCallOfABusyClusterFailsInARepair(t *testing.T) {
	skipOnFewCores(t)
	issue := xfail.MarkIntermittent(t)
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) {
		failedCount, _ := s.runFaultUnderMainJob(0.7, func() {
			s.nodes[0].cutPower(55 * time.Second)
			s.runFor(30 * time.Second)
		})
		if failedCount > 0 {
			issue.Errorf("%d calls failed, expected none", failedCount)
		}
	}}, cmp.Or(*seedCount, 1))
}

func TestShortLackOfCPUTimeFailsNoCall(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		failedCount, lostCount := s.runFaultUnderMainJob(0.7, func() {
			s.limitCPU(0.3 * floodedSpeed)
			s.runFor(1500 * time.Millisecond)
			s.limitCPU(floodedSpeed)
		})
		s.require(lostCount == 0, "%d leases were lost, expected none", lostCount)
		s.require(failedCount == 0, "%d calls failed, expected none", failedCount)
	})
}

// The nodes serve little more than the renewals, so one seed in 30 loses a lease. With a probe before each renewal, over half
// of the seeds do, which the one seed of cpu-starvation can miss.
func TestExplicitRenewalsSeldomLoseALeaseOnStarvedNodes(t *testing.T) {
	skipOnFewCores(t)
	t.Parallel()
	runCount, lossyRunCount := cmp.Or(*seedCount, 8), uint64(0)
	runSeeds(t, Scenario{run: func(s *simulation) {
		f := s.startFleet(1)
		stopMainJob := f.startMainJob(0.7*f.measureCapacity(1000, mainJobReadShare), mainJobReadShare)
		s.runFor(5 * time.Second)
		stopStarvation := f.startStarvation()
		s.runFor(20 * time.Second)
		stopStarvation()
		s.runFor(recoveryDelay)
		stopMainJob()
		lossyRunCount += min(s.counters["fleet.lost_leases"], 1)
	}}, runCount)
	if lossyRunCount > runCount/4 {
		t.Errorf("%d of %d runs lost a lease, expected at most a quarter", lossyRunCount, runCount)
	}
}

// The nodes are near their limits of CPU time and packets, as in journal/full-size.md. None of them has a fault.
func TestBusyFullSizeClusterRecoversFromAClientOutage(t *testing.T) {
	skipOnFewCores(t)
	issue := xfail.MarkIntermittent(t)
	t.Parallel()
	runSeeds(t, Scenario{run: func(s *simulation) { s.runClientOutageAtFullSize(issue.Errorf) }}, cmp.Or(*seedCount, 1))
}

func TestBusyFullSizeClusterRecoversFromAClientOutageWithOtherSeeds(t *testing.T) {
	skipOnFewCores(t)
	runUntilSymptom(t, xfail.Mark(t), (*simulation).runClientOutageAtFullSize)
}

func (s *simulation) runClientOutageAtFullSize(report func(format string, arguments ...any)) {
	const nodeCount, speed, packetsPerSecond, callsPerSecond = 48, 0.25, 250, 1700
	f := s.startFleetOnNodes(nodeCount, speed, fsm.Policy{})
	s.limitPackets(packetsPerSecond)
	stopMainJob := f.startMainJob(callsPerSecond, mainJobReadShare)
	before := f.runPeriod(3 * time.Second)
	s.runFor(2 * time.Second)
	s.require(!before.hasFailure(), "the cluster does not sustain the load before the outage: %v", before)
	beginCount := s.observer.beginCount
	s.disconnectClients(slices.Concat(f.workers, f.schedulers), 5*time.Second)
	outageEnd := s.now
	s.runFor(20 * time.Second)
	stopMainJob()

	var maxWait time.Duration
	for _, call := range f.calls {
		maxWait = max(maxWait, call.end-max(call.start, outageEnd))
	}
	epochCount, lostCount := s.observer.beginCount-beginCount, s.counters["fleet.lost_leases"]
	if maxWait > maxOutage || epochCount > 0 || lostCount > 0 {
		report("after the outage a call waited %v, %d epochs began and %d leases were lost, expected at most %v, 0 and 0",
			maxWait, epochCount, lostCount, maxOutage)
	}
	// The heartbeats of an idle cluster can exceed these limits by themselves, which the final checks would notice.
	s.limitCPU(100 * speed)
	s.limitPackets(100 * packetsPerSecond)
}

// countFailuresOnLongerPath adds delay to the responses for the only reader of a lightly loaded cluster.
func (s *simulation) countFailuresOnLongerPath(delay time.Duration) int {
	const duration = 15 * time.Second
	f := s.startFleet(10)
	f.schedulers = f.schedulers[:1]
	stopMainJob := f.startMainJob(1000, 0.9)
	s.runFor(3 * time.Second)
	for _, m := range s.nodes {
		s.delayLink(&m.endpoint, &f.schedulers[0].endpoint, delay, duration)
	}
	s.runFor(duration)
	stopMainJob()
	return len(filter(f.calls, func(call *fleetCall) bool { return !call.isSuccessful }))
}

func TestPathThatGetsASecondLongerFailsNoCall(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		failedCount := s.countFailuresOnLongerPath(1100 * time.Millisecond)
		s.require(failedCount == 0, "%d calls failed, expected none", failedCount)
	})
}

func TestPathThatGetsMuchLongerFailsNoCall(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		failedCount := s.countFailuresOnLongerPath(1500 * time.Millisecond)
		s.require(failedCount == 0, "%d calls failed, expected none", failedCount)
	})
}
