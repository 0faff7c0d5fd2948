package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/api"
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	maxPartitionCount = 8
	maxBacklogCount   = 96
	// leaseClockGrace is the most that one jump of a node's clock may add to a lease's age.
	leaseClockGrace = 100 * time.Millisecond
)

// fault is one kind of random event. inject reports whether the cluster's state allowed it.
type fault struct {
	name   string
	inject func(m *machine, duration time.Duration) bool
}

// injector draws the faults of the random scenario. It keeps to the fault assumption: it destroys
// a node's or a controller member's data only when the previous such loss has been repaired.
type injector struct {
	*simulation
	faults []fault
	// controllerShare is the probability that a fault's target is a controller member.
	controllerShare float64
	// outageDuration, if not 0, is the time for which the controller pauses at the next seal.
	outageDuration time.Duration
	// losses is indexed by machine.isController.
	losses map[bool]*lossState
}

// runRandom runs a random workload on a random cluster, with a random subset of all faults.
func runRandom(s *simulation) {
	s.startRandomLoad()
	newInjector(s).run()
}

// startRandomLoad starts a cluster and a workload with random parameters.
func (s *simulation) startRandomLoad() {
	s.config = s.drawSwarmConfig()
	s.launchCluster()
	if s.drawBool(0.9) {
		s.runUntil(2*time.Second, func() bool { return len(s.observer.servers) >= s.config.partitionCount })
	}
	s.startLoad()
	for _, c := range s.clients {
		if s.drawBool(0.6) {
			c.runContender(s.drawInt(1, 2))
		}
		if s.drawBool(0.2) {
			c.runLister()
		}
		if s.drawBool(0.2) {
			c.startWatcher(pick(s.random, dataPrefix, formatTagPrefix(s.drawTag()))).runResumptions()
		}
	}
}

func newInjector(s *simulation) *injector {
	i := &injector{simulation: s, controllerShare: pick(s.random, 0, 0.1, 0.3, 0.7), losses: map[bool]*lossState{false: {}, true: {}}}
	share := pick(s.random, 0.15, 0.3, 0.6)
	for len(i.faults) == 0 {
		i.faults = slices.DeleteFunc(slices.Concat(i.listTransientFaults(), i.listDiskLosses(), i.listOperations()), func(fault) bool { return !s.drawBool(share) })
	}
	if s.drawBool(0.5) {
		i.faults = append(i.faults, slices.Repeat([]fault{{"quorum_swap", i.swapQuorum}}, 1+len(i.faults)/2)...)
	} else if s.drawBool(0.5) {
		i.faults = append(i.faults, slices.Repeat([]fault{{"absence", i.restartDuringAbsence}}, 1+len(i.faults)/2)...)
	}
	return i
}

func (i *injector) run() {
	stepProbability, remainingStepFaults := pick(i.random, 0, 0.02, 0.2), 20
	i.observer.onStep = func(reached epochtrace.Step, from, to *machine) {
		if duration := i.outageDuration; duration > 0 && reached == epochtrace.StepSeal {
			i.outageDuration = 0
			i.schedule(0, func() { i.inject(newFault("controller_outage", i.pauseControllers), from, duration) })
		}
		if remainingStepFaults > 0 && i.drawBool(stepProbability) {
			remainingStepFaults--
			i.counters.add("fault_at_step."+string(reached), 1)
			i.schedule(i.drawDelay(i.config.latency), func() { i.injectFault(pick(i.random, from, to)) })
		}
	}
	meanGap, end := i.drawDuration(50*time.Millisecond, time.Second), i.now+i.drawDuration(2*time.Second, 10*time.Second)
	if i.drawBool(0.02) {
		// The client's unknown writes outlive their outcomes.
		c, duration := pick(i.random, i.clients...), api.OutcomeRetention+api.MaxSeenVersionAge+2*time.Second
		i.startBurst(i.drawTag(), 8, i.config.latency)
		i.schedule(i.config.latency, func() { c.pause(duration, false) })
		meanGap, end = time.Second, end+duration
	}
	for ; i.now < end; i.runFor(i.drawDelay(meanGap)) {
		i.checkRepairs()
		target, window := i.drawTarget(), 4*(i.config.latency+i.config.diskLatency)
		i.startBoundedBurst(i.drawTag(), i.drawInt(0, 8), window)
		i.schedule(i.drawDelay(window/2), func() { i.injectFault(target) })
		if m := i.drawTarget(); m.backup == nil || i.drawBool(0.2) {
			m.takeBackup()
		}
	}
}

// startBoundedBurst starts no burst if the backlog would keep nodes with tiny queues and windows overloaded after the faults end.
func (i *injector) startBoundedBurst(tag, count int, window time.Duration) {
	if i.isUnrestricted || i.activeCallCount < maxBacklogCount {
		i.startBurst(tag, count, window)
	}
}

func (i *injector) drawTarget() *machine {
	if !i.drawBool(i.controllerShare) {
		return pick(i.random, listMembers(i.nodes)...)
	}
	if leader := i.findLeader(); leader != nil && i.drawBool(0.5) {
		return leader
	}
	return pick(i.random, listMembers(i.controllers)...)
}

func (i *injector) injectFault(m *machine) {
	chosen := pick(i.random, i.faults...)
	duration := i.drawDuration(i.config.maxFaultDuration/pick[time.Duration](i.random, 2, 50), i.config.maxFaultDuration)
	i.inject(chosen, m, duration)
}

func (i *injector) inject(chosen fault, m *machine, duration time.Duration) {
	if !i.isHealed && !m.isRetired && chosen.inject(m, duration) {
		i.counters.add("fault."+chosen.name, 1)
	}
}

// newFault returns a fault that every state allows.
func newFault(name string, inject func(*machine, time.Duration)) fault {
	return fault{name, func(m *machine, duration time.Duration) bool {
		inject(m, duration)
		return true
	}}
}

func (i *injector) listTransientFaults() []fault {
	drawEndpoint := func() *endpoint { return pick(i.random, i.listEndpoints()...) }
	return []fault{
		newFault("kill", (*machine).kill),
		newFault("power_loss", (*machine).cutPower),
		newFault("mass_power_loss", i.cutPowerOfMany),
		newFault("pause", func(m *machine, d time.Duration) { m.pause(d, !i.config.usesReadLeases && i.drawBool(0.5)) }),
		newFault("graceful_restart", func(m *machine, _ time.Duration) { m.shutDown() }),
		rebootFault,
		{"clock_jump", i.jumpClock},
		newFault("crash_at_disk_operation", func(m *machine, _ time.Duration) { m.crashAtDiskOperation(i.drawInt(1, 40), i.drawBool(0.5)) }),
		newFault("crash_in_recovery", func(m *machine, d time.Duration) {
			m.kill(d)
			m.crashAtDiskOperation(i.drawInt(1, 20), i.drawBool(0.5))
		}),
		newFault("disk_error", func(m *machine, _ time.Duration) { m.failDiskOperation(i.drawInt(1, 20)) }),
		newFault("full_disk", (*machine).fillDisk),
		newFault("stalled_disk", (*machine).stallDisk),
		newFault("slow_disk", func(m *machine, d time.Duration) {
			m.slowDisk(i.drawDuration(time.Millisecond, 200*time.Millisecond), d)
		}),
		newFault("isolation", func(m *machine, d time.Duration) { i.isolate(&m.endpoint, d) }),
		newFault("network_partition", i.partitionNetwork),
		newFault("one_way_cuts", i.cutRandomLinks),
		newFault("slow_link", func(m *machine, d time.Duration) {
			i.delayLink(&m.endpoint, drawEndpoint(), i.drawDuration(10*time.Millisecond, 2*time.Second), d)
		}),
		newFault("spurious_reset", i.resetMemberLink),
		newFault("client_reset", func(*machine, time.Duration) { pick(i.random, i.clients...).resetConnections() }),
		newFault("client_pause", func(_ *machine, d time.Duration) { pick(i.random, i.clients...).pause(d, false) }),
		newFault("client_isolation", func(_ *machine, d time.Duration) { i.isolate(&pick(i.random, i.clients...).endpoint, d) }),
	}
}

func (i *injector) cutPowerOfMany(_ *machine, duration time.Duration) {
	share := pick(i.random, 0.5, 1)
	for _, m := range listMembers(i.machines) {
		if i.drawBool(share) {
			m.cutPower(i.drawDelay(duration / 2))
		}
	}
}

func (i *injector) pauseControllers(_ *machine, duration time.Duration) {
	for _, m := range listMembers(i.controllers) {
		m.pause(duration, false)
	}
}

func (i *injector) jumpClock(m *machine, duration time.Duration) bool {
	if m.process == nil || i.config.usesReadLeases {
		return false
	}
	duration = pick(i.random, duration, time.Hour)
	i.log("%s's clock jumps by %v", m.name, duration)
	m.process.clock.jump(duration)
	if i.recorder.hasClockJumped {
		i.recorder.clockJumpAllowance += min(duration, leaseClockGrace)
	}
	i.recorder.hasClockJumped = true
	return true
}

func (i *injector) partitionNetwork(_ *machine, duration time.Duration) {
	endpoints := i.listEndpoints()
	i.random.Shuffle(len(endpoints), func(a, b int) { endpoints[a], endpoints[b] = endpoints[b], endpoints[a] })
	count := i.drawInt(1, len(endpoints)/2)
	i.cutLinks(endpoints[:count], endpoints[count:], duration)
}

func (i *injector) cutRandomLinks(m *machine, duration time.Duration) {
	outboundShare, inboundShare := pick(i.random, 0, 0.4, 1), pick(i.random, 0, 0.4, 1)
	for _, other := range i.listEndpoints() {
		if i.drawBool(outboundShare) {
			i.cutLink(&m.endpoint, other, duration)
		}
		if i.drawBool(inboundShare) {
			i.cutLink(other, &m.endpoint, duration)
		}
	}
}

// resetMemberLink tells a process that its connection to m, which is alive, has failed.
func (i *injector) resetMemberLink(m *machine, _ time.Duration) {
	if other := pick(i.random, i.machines...); other != m && other.process != nil {
		i.log("%s's connection to %s is reset", other.name, m.name)
		i.reportLinkFailure(other.process, m)
	}
}

// listChanges returns the operations that destroy nothing.
func (i *injector) listChanges() []fault {
	drawPartition := func() uint64 { return i.locateKey(i.drawKey(i.drawTag())).GetPartition() }
	move := newFault("move", func(*machine, time.Duration) {
		i.operator.submit(wire.NewMoveRequest(drawPartition(), pick(i.random, listMembers(i.nodes)...).name))
	})
	split := fault{"split", func(*machine, time.Duration) bool {
		isAllowed := i.observer.partitions.Len() < maxPartitionCount
		if isAllowed {
			i.operator.submit(wire.NewSplitRequest(drawPartition()))
		}
		return isAllowed
	}}
	return []fault{
		move, move, split, split,
		{"outage_in_change", func(m *machine, d time.Duration) bool {
			i.outageDuration = d
			return pick(i.random, move, move, split).inject(m, d)
		}},
		newFault("drain", func(_ *machine, d time.Duration) { i.operator.drainNode(pick(i.random, listMembers(i.nodes)...), d) }),
	}
}

func (i *injector) listOperations() []fault {
	return append(i.listChanges(), i.newLoss("lost_machine", i.loseMachine),
		fault{"node_replacement", i.replaceNode}, fault{"controller_replacement", i.replaceController})
}

// replaceNode adds a node, and drains and removes m.
func (i *injector) replaceNode(m *machine, _ time.Duration) bool {
	if m.isController || !m.hasRegistered() || slices.ContainsFunc(listMembers(i.nodes), func(other *machine) bool { return other.isLeaving }) {
		return false
	}
	i.addMachine(false).start()
	i.operator.removeNode(m, false, func() {})
	return true
}

// replaceController adds a controller member, and then removes the healthy member m.
func (i *injector) replaceController(m *machine, _ time.Duration) bool {
	state := i.losses[true]
	if !m.isController || !state.isRepaired {
		return false
	}
	*state = lossState{awaitsOperator: true}
	i.operator.addController(func() { i.operator.removeController(m, state.endOperation) })
	return true
}
