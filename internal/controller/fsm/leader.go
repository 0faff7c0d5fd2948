package fsm

import (
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// leader connects the parts that exist only on the leader. It is discarded with the leadership, as are the soft fields
// of nodes and partitions.
type leader struct {
	*core
	messenger  *messenger
	publisher  *mapPublisher
	health     *healthTracker
	models     *modelBuilder
	queue      *reconcileQueue
	proposer   *proposer
	registrar  *registrar
	restorer   *restoreDriver
	planner    *planner
	reconciler *reconciler
	status     *statusReporter
	admin      *adminHandler

	flushedAt time.Duration
	// hintedAt is the time at which silent nodes were last told of the leader.
	hintedAt time.Duration
}

func newLeader(c *core, messenger *messenger, publisher *mapPublisher) *leader {
	now := c.clock.Now()
	l := &leader{core: c, messenger: messenger, publisher: publisher, flushedAt: now, hintedAt: now}
	l.health = &healthTracker{core: c, listeningSince: now, unregisteredAt: map[string]time.Duration{}}
	l.models = &modelBuilder{core: c, health: l.health}
	l.queue = &reconcileQueue{clock: c.clock, health: l.health}
	l.proposer = &proposer{core: c, health: l.health}
	l.registrar = &registrar{
		core: c, health: l.health, proposer: l.proposer, publisher: publisher, messenger: messenger, proposedNames: map[string]bool{},
	}
	l.restorer = &restoreDriver{core: c, health: l.health, proposer: l.proposer}
	l.planner = &planner{
		core: c, health: l.health, models: l.models, proposer: l.proposer,
		plannedAt: now, nextPlanningAt: now, joinedAt: now,
	}
	successors := &successorSelector{core: c, health: l.health, models: l.models}
	l.reconciler = &reconciler{
		core: c, health: l.health, successors: successors, queue: l.queue, proposer: l.proposer, planner: l.planner,
	}
	l.status = &statusReporter{core: c, health: l.health, successors: successors, messenger: messenger}
	l.admin = &adminHandler{
		core: c, health: l.health, models: l.models, successors: successors, proposer: l.proposer,
		restorer: l.restorer, status: l.status, messenger: messenger,
	}
	return l
}

func (l *leader) startTerm() {
	for _, n := range l.nodes {
		n.sentRevision, n.disturbedAt = l.revision, l.health.listeningSince
		if !n.Info.IsRemoved {
			l.messenger.sendUnsolicitedHint(n)
		}
	}
	for _, p := range l.partitions.List() {
		l.countOwner(p, p.getLatestEpoch().Owner)
	}
}

func (l *leader) endTerm() {
	for _, call := range l.admin.waitingCalls {
		l.messenger.redirectCall(call)
	}
	clear(l.messenger.relayAddresses)
	l.publisher.pendingUpdates = pendingUpdates{}
	for _, n := range l.nodes {
		n.nodeHealth = nodeHealth{}
	}
	for _, p := range l.partitions.List() {
		p.partitionProgress = partitionProgress{}
	}
}

func (l *leader) handleReport(address string, report *wire.Report) {
	l.detectRollback(address, report)
	l.restorer.recoverLostState(report.Restore)
	n := l.findNode(report.Node)
	switch {
	case n == nil || report.Incarnation > n.Info.Incarnation:
		return
	case report.Incarnation < n.Info.Incarnation || n.Info.IsRemoved:
		l.publisher.sendOwnRecord(address, n)
		return
	case n.report != nil && report.Sequence <= n.report.Sequence:
		return
	}
	l.counters.Reports++
	l.health.storeReport(n, report)
	l.queue.markDirty(n.partitions...)
	update := l.publisher.buildUpdate(n, min(report.KnownRevision, l.revision))
	if versionFloor := report.RequestedVersionFloor; versionFloor != 0 && l.admin.commitVersionFloor(versionFloor) == nil {
		update.CommittedVersionFloor = versionFloor // Until then, each report repeats the request.
	}
	update.RequestsDiskProbe = report.GetProbedRevision() < min(l.admin.probeRevision, l.revision)
	l.publisher.sendUpdate(n, update)
}

func (l *leader) tick() {
	l.queue.markExpired()
	l.admin.finishRemovals()
	l.health.forgetSilentUnregisteredNodes()
	if now := l.clock.Now(); now-l.hintedAt >= l.policy.SilenceTimeout {
		l.hintedAt = now
		l.hintSilentNodes()
	}
}

// hintSilentNodes reaches the nodes that know only controller members which have since been replaced.
func (l *leader) hintSilentNodes() {
	for _, n := range l.nodes {
		if !n.Info.IsRemoved && l.health.isSilent(n) {
			l.messenger.sendUnsolicitedHint(n)
		}
	}
}

// flush decides failovers first, then repair and balancing.
func (l *leader) flush() {
	now := l.clock.Now()
	if now-l.flushedAt > l.policy.SilenceTimeout/4 {
		l.health.listeningSince = now
	}
	l.flushedAt = now
	l.publisher.pushUpdates()
	l.admin.retryWaitingCalls()
	l.registrar.placeFirstTime()
	l.restorer.advanceLeaseDelay()
	l.queue.drainDirty(l.reconciler.reconcilePartition)
	l.skipLostRevisions()
	l.planner.runRoundIfDue()
	l.models.model = nil
}
