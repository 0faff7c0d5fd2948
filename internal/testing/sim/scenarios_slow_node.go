package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/harness/history"
	"github.com/epochkv/epochkv/internal/node"
)

// slowNodeReactionTime is the time after which a slow node must no longer delay the clients.
const slowNodeReactionTime = 5 * time.Second

// slowdown slows m until the given time.
type slowdown func(m *machine, until time.Duration)

func delayPackets(m *machine, until time.Duration) {
	s := m.simulation
	for _, to := range s.listEndpoints() {
		s.delayLink(&m.endpoint, to, 100*time.Millisecond, until-s.now)
	}
}

// newPeriodicPause returns a slowdown that stops a process for the start of each cycle.
func newPeriodicPause(pause, cycle time.Duration) slowdown {
	return func(m *machine, until time.Duration) {
		s := m.simulation
		for delay := time.Duration(0); s.now+delay < until; delay += cycle {
			s.schedule(delay, func() { m.pause(pause, false) })
		}
	}
}

// newRandomPause returns a slowdown whose stops and gaps last 0.5 to 1.5 times their means, so that no two nodes keep their phase.
func newRandomPause(meanPause, meanGap time.Duration) slowdown {
	return func(m *machine, until time.Duration) {
		s := m.simulation
		draw := func(mean time.Duration) time.Duration { return mean/2 + time.Duration(s.random.Int64N(int64(mean))) }
		for delay := draw(meanGap); s.now+delay < until; delay += draw(meanGap) {
			pause := draw(meanPause)
			s.schedule(delay, func() { m.pause(pause, false) })
			delay += pause
		}
	}
}

// newSlowNodeScenario returns a scenario that slows all nodes, then one, and waits for the return of its partitions.
func newSlowNodeScenario(slowDown slowdown) func(*simulation) {
	return func(s *simulation) {
		c := &s.config
		c.nodeCount, c.partitionCount, c.tagCount, c.workerCount = pick(s.random, 3, 6), 12, 48, 4
		c.nodeTuning, c.policy = node.Tuning{RecoveryWorkerCount: 1, SegmentBytes: 1 << 20}, fsm.Policy{BalanceDelay: time.Second}
		s.startCluster()
		s.acquireLeases(8)
		start := s.now
		s.runFor(slowNodeReactionTime)
		earlierP99 := s.measureP99(start, s.now)

		s.slowAllNodes(slowDown)
		s.slowOneNode(slowDown, 2*earlierP99)
		s.requireLeasesHeld()
		s.requireNoFailedCall(maxOutage)
	}
}

func (s *simulation) slowAllNodes(slowDown slowdown) {
	leader := s.findLeader().process.member
	earlierCount := leader.GetStats().Control.Activations
	for _, m := range s.nodes {
		slowDown(m, s.now+slowNodeReactionTime)
	}
	s.runFor(2 * slowNodeReactionTime)
	stats := leader.GetStats().Control
	s.require(stats.Activations == earlierCount && stats.SlowNodeCount == 0,
		"slowing all nodes changed %d epochs and left %d nodes marked, expected none",
		stats.Activations-earlierCount, stats.SlowNodeCount)
}

func (s *simulation) slowOneNode(slowDown slowdown, maxP99 time.Duration) {
	slow, _, _ := s.getTargetMembers()
	s.runFor(s.drawDelay(time.Second))
	start, end := s.now+slowNodeReactionTime, s.now+3*slowNodeReactionTime
	slowDown(slow, end)
	s.runFor(slowNodeReactionTime)
	var descriptions []string
	for _, problem := range s.fetchClusterStatus().Problems {
		if problem.Code == "node_slow" {
			descriptions = append(descriptions, problem.Description)
		}
	}
	s.runFor(end - s.now + time.Second)
	p99 := s.measureP99(start, end)
	s.require(p99 <= maxP99, "p99 beside the slow node %s is %v, expected at most %v", slow.name, p99, maxP99)
	s.require(len(descriptions) == 1 && strings.HasPrefix(descriptions[0], "node "+slow.name+" "),
		"the status has the slow nodes %q, expected %s", descriptions, slow.name)
	s.waitUntil(maxOutage, "a partition's return to "+slow.name, func() bool {
		return slices.ContainsFunc(s.listDataKeys(), func(key string) bool { return s.getMembers(s.locateKey(key))[0] == slow })
	})
}

// unreachableRequestRate turns balancing by load off, whose handovers would hide a missed or a false detection.
const unreachableRequestRate = 1e9

// floodedSpeed gives the nodes of startBalancedFleet a capacity of floodedCapacity requests a second.
const floodedSpeed, floodedCapacity = 3, 5000

func (s *simulation) startBalancedFleet(speed float64, policy fsm.Policy) *fleet {
	return s.startFleetOnNodes(6, speed, policy)
}

func (s *simulation) startFleetOnNodes(nodeCount int, speed float64, policy fsm.Policy) *fleet {
	c := &s.config
	c.nodeCount, c.rackCount, c.partitionCount, c.workerCount = nodeCount, min(nodeCount, 8), 5*nodeCount, 0
	c.nodeTuning, c.policy = node.Tuning{RecoveryWorkerCount: 1, SegmentBytes: 1 << 20}, policy
	s.startCluster()
	s.limitCPU(speed)
	return &fleet{simulation: s, workers: s.addFleetClients(150), schedulers: s.addFleetClients(15)}
}

// runSlowNodeUnderFleet delays a node whose workers renew each lease less often than the handover takes.
func runSlowNodeUnderFleet(s *simulation) {
	s.delayNodeUnderFleet(fsm.Policy{BusyRequestRate: unreachableRequestRate})
}

func (s *simulation) delayNodeUnderFleet(policy fsm.Policy) {
	f := s.startBalancedFleet(100, policy)
	stopRenewals := f.startMainJob(200, 0)
	before := f.runPeriod(slowNodeReactionTime)
	delayPackets(pick(s.random, s.nodes...), s.now+3*slowNodeReactionTime)
	s.runFor(slowNodeReactionTime)
	after := f.runPeriod(renewalPeriod)
	stopRenewals()
	s.require(getP99(after.calls) <= 2*getP99(before.calls), "expected at most twice the p99\nbefore: %v\nafter: %v", before, after)
}

// runShortBursts stops all nodes, and then one, for half of the time. Each stop is far shorter than Policy.SlowNodeDelay.
func runShortBursts(s *simulation) {
	const requestRate = 1500
	f := s.startBalancedFleet(100, fsm.Policy{BusyRequestRate: 5 * requestRate})
	stopMainJob := f.startMainJob(requestRate, mainJobReadShare)
	before := f.runPeriod(slowNodeReactionTime)
	stopInBursts := newRandomPause(15*time.Millisecond, 15*time.Millisecond)
	for _, m := range s.nodes {
		stopInBursts(m, s.now+2*slowNodeReactionTime)
	}
	beginCount := f.observer.beginCount
	s.runFor(3 * slowNodeReactionTime)
	s.require(f.observer.beginCount == beginCount, "stopping all nodes began %d epochs, expected none", f.observer.beginCount-beginCount)

	stopInBursts(pick(s.random, s.nodes...), s.now+3*slowNodeReactionTime)
	s.runFor(2 * slowNodeReactionTime)
	after := f.runPeriod(slowNodeReactionTime)
	stopMainJob()
	s.require(getP99(after.calls) <= 2*getP99(before.calls), "expected at most twice the p99\nbefore: %v\nafter: %v", before, after)
}

// floodWithoutHandover overloads the owners of leases with reads, and fails if an epoch begins. It returns the first owner.
func (f *fleet) floodWithoutHandover(leases []*fleetLease) *machine {
	owner, beginCount := f.getMembers(f.locateKey(string(leases[0].key)))[0], f.observer.beginCount
	stopFlood := f.startOpenLoop(3*floodedCapacity, func() {
		f.startCall(pick(f.random, f.schedulers...), pick(f.random, leases...), newGetRequest(""))
	})
	f.waitUntil(slowNodeReactionTime, "an overload", func() bool { return owner.process.node.GetStats().IsOverloaded })
	f.runFor(slowNodeReactionTime)
	stopFlood()
	f.runFor(2 * recoveryDelay)
	f.require(f.observer.beginCount == beginCount,
		"a flood on %d keys began %d epochs, expected none", len(leases), f.observer.beginCount-beginCount)
	return owner
}

// runAllNodesSlow has the default policy, under which an overload of all nodes must move nothing either.
func runAllNodesSlow(s *simulation) {
	f := s.startBalancedFleet(floodedSpeed, fsm.Policy{})
	stopMainJob := f.startMainJob(0.5*floodedCapacity, mainJobReadShare)
	s.runFor(slowNodeReactionTime)
	f.floodWithoutHandover(f.leases)
	stopMainJob()
}

// runStarvedNode floods one node, then all, and then leaves one a fifth of its processor. Only the last may move partitions.
func runStarvedNode(s *simulation) { s.starveNode(fsm.Policy{BusyRequestRate: unreachableRequestRate}) }

// starveNode omits the flood on one node if policy balances by load, which rightly moves that node's other partitions.
func (s *simulation) starveNode(policy fsm.Policy) {
	f := s.startBalancedFleet(floodedSpeed, policy)
	stopMainJob := f.startMainJob(0.5*floodedCapacity, mainJobReadShare)
	before := f.runPeriod(slowNodeReactionTime)
	if policy.BusyRequestRate == unreachableRequestRate {
		f.floodWithoutHandover(f.leases[:1])
	}
	starved := f.floodWithoutHandover(f.leases)
	starved.process.processor.speed /= 5
	s.runFor(slowNodeReactionTime)
	after := f.runPeriod(2 * slowNodeReactionTime)
	stopMainJob()
	s.require(f.counters["fleet.lost_leases"] == 0 && getP99(after.calls) <= 2*getP99(before.calls),
		"%d leases were lost, expected none, and at most twice the p99\nbefore: %v\nafter: %v",
		f.counters["fleet.lost_leases"], before, after)
}

// measureP99 covers the reads and puts that began from start to end, and have ended.
func (s *simulation) measureP99(start, end time.Duration) time.Duration {
	var waits []time.Duration
	for _, o := range s.recorder.operations {
		if (o.Kind == history.KindGet || o.Kind == history.KindPut) && o.Call >= start && o.Call < end {
			waits = append(waits, o.Return-o.Call)
		}
	}
	s.require(len(waits) >= 200, "%d operations began from %v to %v, expected at least 200", len(waits), start, end)
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}
