package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/harness/epochtrace"
	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

func (s *simulation) backUpControllers() {
	s.log("the controller's disks are backed up")
	for _, m := range listMembers(s.controllers) {
		m.takeBackup()
	}
}

// rollBackControllers restarts members with their backups. With its marker, a member cannot notice that.
func (s *simulation) rollBackControllers(members []*machine, restoresMarkers bool) {
	s.observer.noteRollback()
	for _, m := range members {
		m.restoreBackup(s.drawDuration(time.Millisecond, 200*time.Millisecond))
		if m.marker.Delete(); restoresMarkers {
			m.marker = m.backupMarker
		}
	}
}

// emptyControllers restarts members with empty disks, and runs `controller recover`.
func (s *simulation) emptyControllers(members []*machine) {
	s.observer.noteRollback()
	for _, m := range members {
		m.replaceDisk(vfs.NewMemory(s.random), s.drawDuration(time.Millisecond, 200*time.Millisecond))
	}
	s.recoverController()
}

// loseDisk restarts m with its backup, or with an empty disk. It accompanies a rollback, which keeps the controller from
// restoring the node's promises.
func (s *simulation) loseDisk(m *machine, restoresBackup bool) {
	downtime := s.drawDuration(time.Millisecond, 200*time.Millisecond)
	if restoresBackup {
		m.restoreBackup(downtime)
	} else {
		m.replaceDisk(vfs.NewMemory(s.random), downtime)
	}
	clear(s.observer.getPeerRecord(m).promises)
}

// recoverController repeats the call until it completes, or the group turns out to have a leader.
func (s *simulation) recoverController() {
	request := &wire.AdminRequest{Group: &wire.GroupRequest{Operation: wire.GroupOperation_GROUP_OPERATION_RECOVER}}
	s.operator.start(adminCall{request: request, handle: func(reply *wire.AdminReply) bool {
		return reply.GetGroup().GetIsComplete() || reply == nil && s.findLeader() != nil
	}})
}

// endRollbacks heals the cluster, and lets the leader adopt what the nodes report. Old images can be those of a group
// that has lost its majority or been replaced, which needs another recovery.
func (s *simulation) endRollbacks() {
	s.heal()
	s.waitUntil(settleTimeout, "the members to follow one leader", func() bool {
		if s.runFor(3 * time.Second); s.findLeader() == nil {
			s.recoverController()
		}
		return s.runUntil(time.Second, func() bool { return s.operator.activeCount == 0 && s.areControllersInSync() })
	})
	s.runFor(2 * time.Second)
	s.reloadMap()
}

// runRandomRollbacks rolls back a majority of the controller, or all of it, amid changes and transient faults. Some
// nodes miss the lost changes. They then return, while the controller does not reach many of the others.
func runRandomRollbacks(s *simulation) { s.runRollbackRounds(false) }

// runRandomRollbacksWithDiskLoss also gives one node an old or empty disk. No controller member keeps its marker.
func runRandomRollbacksWithDiskLoss(s *simulation) { s.runRollbackRounds(true) }

func (s *simulation) runRollbackRounds(losesDisk bool) {
	s.config = s.drawSwarmConfig()
	s.config.controllerCount, s.config.nodeCount = pick(s.random, 1, 3, 3, 3, 5), s.drawInt(3, 7)
	s.config.policy.RepairDelay = pick(s.random, 100*time.Millisecond, 300*time.Millisecond, 2*time.Second)
	s.startCluster()
	i := &injector{simulation: s, controllerShare: pick(s.random, 0, 0, 0.2)}
	share := pick(s.random, 0, 0.15, 0.4)
	i.faults = slices.DeleteFunc(i.listTransientFaults(), func(fault) bool { return !s.drawBool(share) })
	i.faults = append(i.faults, slices.Repeat(i.listChanges(), 1+len(i.faults)/4)...)
	s.backUpControllers()
	backupProbability := pick(s.random, 0, 0.01, 0.05)
	s.observer.onStep = func(epochtrace.Step, *machine, *machine) {
		if s.drawBool(backupProbability) {
			s.schedule(s.drawDelay(s.config.latency), s.backUpControllers)
		}
	}
	roundCount, lossRound := s.drawInt(1, 3), -1
	if losesDisk {
		s.toleratesLostIncarnations, lossRound = true, s.drawInt(0, roundCount-1)
	}
	for round := range roundCount {
		if round == lossRound {
			i.runDiskLossRound()
		} else {
			i.runRollbackRound(!losesDisk)
		}
	}
	s.endRollbacks()
}

// runDiskLossRound hides changes from one member, and then makes the controller and a second member forget them.
// The other nodes are mostly out of their reach for a while.
func (i *injector) runDiskLossRound() {
	members, controllers := i.getMembers(i.getTarget()), listMembers(i.controllers)
	if i.drawBool(0.5) {
		i.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	}
	outdated, damaged := members[0], members[i.drawInt(1, 2)]
	if i.drawBool(0.7) {
		i.backUpControllers()
	}
	damaged.takeBackup()
	i.cutMachine(outdated, pick(i.random, i.machines, i.machines, controllers), indefinitely)
	i.injectFaultsFor(pick(i.random, time.Second, 2*time.Second, 5*time.Second))

	i.reconnect(outdated, i.machines)
	duration, visible := pick(i.random, 4*time.Second, 8*time.Second), append([]*machine{outdated, damaged}, controllers...)
	for _, m := range listMembers(i.nodes) {
		if m != outdated && m != damaged && i.drawBool(0.9) {
			i.cutMachine(m, visible, duration)
		}
	}
	if i.drawBool(0.3) {
		i.emptyControllers(controllers)
	} else {
		i.rollBackControllers(controllers, false)
	}
	i.loseDisk(damaged, i.drawBool(0.5))
	i.injectFaultsFor(duration)
}

func (i *injector) runRollbackRound(mayRestoreMarkers bool) {
	nodes, controllers := listMembers(i.nodes), listMembers(i.controllers)
	i.random.Shuffle(len(nodes), func(a, b int) { nodes[a], nodes[b] = nodes[b], nodes[a] })
	i.random.Shuffle(len(controllers), func(a, b int) { controllers[a], controllers[b] = controllers[b], controllers[a] })
	if target := i.getTarget(); target.GetActive() != nil && i.drawBool(0.7) {
		isOutsider := func(m *machine) int { return state.CountIf(!slices.Contains(i.getMembers(target), m)) }
		slices.SortStableFunc(nodes, func(a, b *machine) int { return isOutsider(a) - isOutsider(b) })
	}
	outdatedCount, duration := pick(i.random, 0, 1, 1, 2, 2), pick(i.random, 300*time.Millisecond, 2*time.Second, 5*time.Second)
	for _, m := range nodes[:outdatedCount] {
		// A node that misses only the controller's messages has pending epochs, and knows of no activation.
		delay, others := i.drawDuration(time.Microsecond, duration/2), pick(i.random, i.machines, controllers)
		i.schedule(delay, func() { i.cutLinks([]*endpoint{&m.endpoint}, getEndpoints(others), duration-delay) })
	}
	i.injectFaultsFor(duration)

	visibleCount := pick(i.random, outdatedCount, i.drawInt(outdatedCount, len(nodes)))
	duration = pick(i.random, time.Second, 4*time.Second, 8*time.Second)
	hidden := getEndpoints(nodes[visibleCount:])
	i.cutLinks(hidden, getEndpoints(controllers), duration)
	share := pick(i.random, 0, 0.5, 1)
	for _, m := range hidden {
		if i.drawBool(share) {
			i.cutLinks([]*endpoint{m}, getEndpoints(nodes[:visibleCount]), duration)
		}
	}
	if majority := controllers[:i.drawInt(len(controllers)/2+1, len(controllers))]; i.drawBool(0.3) {
		i.emptyControllers(majority)
	} else {
		i.rollBackControllers(majority, mayRestoreMarkers && i.drawBool(0.5))
	}
	i.injectFaultsFor(duration)
	if i.drawBool(0.5) {
		i.backUpControllers()
	}
}

func (i *injector) injectFaultsFor(duration time.Duration) {
	meanGap := i.drawDuration(100*time.Millisecond, time.Second)
	for end := i.now + duration; i.now < end; i.runFor(min(i.drawDelay(meanGap), end-i.now)) {
		i.startBoundedBurst(i.drawTag(), i.drawInt(0, 8), 4*(i.config.latency+i.config.diskLatency))
		i.injectFault(i.drawTarget())
	}
}

// runFormerMembersAfterRollback replaces both replicas, which then return to a controller that has lost that.
func runFormerMembersAfterRollback(s *simulation) {
	s.config.nodeCount, s.config.partitionCount, s.config.policy.RepairDelay = 5, 1, 200*time.Millisecond
	s.startCluster()
	s.backUpControllers()
	_, first, second := s.getTargetMembers()
	for _, replica := range []*machine{first, second} {
		replica.kill(indefinitely)
		s.waitUntil(settleTimeout, "the replacement of "+replica.name, func() bool {
			return !slices.Contains(s.getMembers(s.getTarget()), replica) && s.areCopiesCurrent()
		})
	}
	former := []*machine{first, second}
	s.cutLinks(getEndpoints(s.getMembers(s.getTarget())), getEndpoints(slices.Concat(former, s.controllers)), indefinitely)
	s.rollBackControllers(s.controllers, s.drawBool(0.5))
	first.start()
	second.start()
	s.requireNoServer(former, 15*time.Second)
	s.requireNoFailedCall(maxOutage)
	s.endRollbacks()
}

func (s *simulation) requireNoServer(machines []*machine, duration time.Duration) {
	isServing := func(m *machine) bool { return m.findCopy(s.getTarget().Partition).IsServing }
	s.require(!s.runUntil(duration, func() bool { return slices.ContainsFunc(machines, isServing) }),
		"a former member serves after a rollback, beside %s", s.getOwner(s.getTarget()).name)
}

// runRestartBeforeAdoption stops every node, and then loses a move or a failover. The copies must serve unaided.
func runRestartBeforeAdoption(s *simulation) {
	s.config.nodeCount, s.config.partitionCount = 4, 1
	s.startCluster()
	s.backUpControllers()
	s.waitForNextEpoch(pick(s.random,
		func() { s.requestMove(s.findOutsider()) }, func() { s.getOwner(s.getTarget()).kill(indefinitely) }))
	s.runFor(time.Second)
	lostEpoch := s.getTarget().Active.Number
	for _, m := range s.nodes {
		pick(s.random, m.kill, m.cutPower)(s.drawDuration(time.Second, 2*time.Second))
	}
	if s.drawBool(0.5) {
		s.emptyControllers(s.controllers[:s.drawInt(len(s.controllers)/2+1, len(s.controllers))])
	} else {
		s.rollBackControllers(s.controllers, s.drawBool(0.5))
	}
	s.waitUntil(maxOutage, "an epoch above the lost one", func() bool { return s.getTarget().Active.Number > lostEpoch })
	s.endRollbacks()
}

// runRestoredControllerMarker loses a committed move: one member that has it is cut off, and the other returns with an
// earlier directory and its marker.
func runRestoredControllerMarker(s *simulation) {
	s.config.nodeCount, s.config.partitionCount = 4, 1
	s.startCluster()
	holder := s.findLeader()
	followers := filter(s.controllers, func(m *machine) bool { return m != holder })
	restored, lagging := followers[0], followers[1]
	restored.takeBackup()
	lagging.kill(indefinitely)
	s.waitForNextEpoch(func() { s.requestMove(s.findOutsider()) })
	s.runFor(time.Second)

	s.isolate(&holder.endpoint, indefinitely)
	restored.kill(indefinitely)
	s.runFor(time.Second)
	s.rollBackControllers([]*machine{restored}, true)
	lagging.start()
	s.waitUntil(maxOutage, "a leader that has adopted the move", func() bool {
		leader := s.findLeader()
		return leader != nil && leader != holder && leader.process.member.GetStats().Control.Adoptions > 0
	})
	s.waitForNextEpoch(func() { s.getOwner(s.getTarget()).kill(time.Second) })
	s.endRollbacks()
}

// runSupersededFirstPlacement stops two members of a first epoch that the third has stored. They can have served it.
func runSupersededFirstPlacement(s *simulation) {
	s.config.nodeCount, s.config.partitionCount = 5, 1
	s.launchCluster()
	var replaced []*machine
	s.observer.onStep = func(reached epochtrace.Step, from, _ *machine) {
		if reached == epochtrace.StepSealReply && replaced == nil {
			replaced = filter(s.nodes, func(m *machine) bool {
				return m != from && slices.ContainsFunc(s.getTarget().Target.Members, func(id uint32) bool { return s.observer.nodes[id] == m })
			})
			s.schedule(0, func() {
				from.kill(100 * time.Millisecond)
				replaced[0].kill(indefinitely)
				replaced[1].kill(indefinitely)
			})
		}
	}
	s.waitUntil(maxOutage, "a seal", func() bool { return replaced != nil })
	s.runFor(maxOutage)
	s.require(s.getTarget().Active == nil, "%v is active, expected a wait for a second member of epoch 1", s.getTarget())
	replaced[0].start()
	s.waitUntil(maxOutage, "the first activation", func() bool { return s.getTarget().Active != nil })
	s.startLoad()
}

// runLostSplitKnownToOutsider loses a split that has reached no member, but another node and its client.
func runLostSplitKnownToOutsider(s *simulation) {
	forwarded, _ := s.loseSplitKnownToOutsider(s.drawInt(0, 1))
	s.runFor(3 * time.Second)
	s.requireAnswer(forwarded, newGetRequest(probeKey))
	s.endRollbacks()
}

func (s *simulation) loseSplitKnownToOutsider(maxSharedPartitions int) (forwarded *client, outsider *machine) {
	s.config.nodeCount, s.config.partitionCount, s.config.policy.MaxSharedPartitions = 4, 1, maxSharedPartitions
	s.startCluster()
	s.backUpControllers()
	members, outsider := s.getMembers(s.getTarget()), s.findOutsider()
	s.runUntilStep(epochtrace.StepPrepared, s.requestSplit)
	for _, to := range members {
		for _, from := range append(slices.Clone(s.controllers), outsider) {
			s.cutLink(&from.endpoint, &to.endpoint, 2*time.Second)
		}
	}
	s.runFor(100 * time.Millisecond)
	forwarded = s.addClientWith([]string{outsider.address}, true)
	forwarded.startCall(newGetRequest(probeKey), time.Second)
	s.runFor(100 * time.Millisecond)
	s.require(s.getTarget().Partition > 1, "the map has %v, expected a child", s.getTarget())
	for _, m := range members {
		m.cutPower(time.Second)
	}
	s.rollBackControllers(s.controllers, false)
	return forwarded, outsider
}
