package fsm

import (
	"time"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/wire"
)

// leader passes the reports to the health view, the applied changes to the planner, and both to the nodes and operators.
// It is discarded with the leadership.
type leader struct {
	*core
	messenger *messenger
	publisher *mapPublisher
	health    *health.View
	planner   *planner.Planner
	registrar *registrar
	status    *statusReporter
	admin     *adminHandler

	// heldVersions has the highest cluster version of each node that waits to register during a migration.
	heldVersions map[*state.Node]ids.ClusterVersion

	clusterKeys ticket.Keyring
	authorities ticket.TrustedAuthorities

	flushedAt time.Duration
	// hintedAt is the time at which silent nodes were last told of the leader.
	hintedAt time.Duration
}

func newLeader(c *core, messenger *messenger, publisher *mapPublisher) *leader {
	now := c.clock.Now()
	l := &leader{core: c, messenger: messenger, publisher: publisher, flushedAt: now, hintedAt: now}
	l.heldVersions = map[*state.Node]ids.ClusterVersion{}
	l.health = health.NewView(c.State, c.clock, c.policy, c.logger)
	l.planner = planner.New(l.health, c.clock, c.policy, c.logger, &c.counters.Counters, c.random)
	l.registrar = &registrar{
		core: c, health: l.health, proposer: l.planner.Proposer, publisher: publisher, messenger: messenger,
		proposedNames: map[string]bool{},
	}
	l.status = &statusReporter{core: c, health: l.health, planner: l.planner, messenger: messenger}
	l.admin = &adminHandler{
		core: c, health: l.health, planner: l.planner, proposer: l.planner.Proposer, status: l.status, messenger: messenger,
	}
	return l
}

func (l *leader) startTerm() {
	l.SetObserver(l)
	l.publisher.health = l.health
	for _, n := range l.Nodes {
		l.publisher.recipients.Get(n).sentRevision = l.Revision
		if !n.Info.IsRemoved {
			l.messenger.sendUnsolicitedHint(n)
		}
	}
}

func (l *leader) endTerm() {
	l.SetObserver(nil)
	for _, call := range l.admin.waitingCalls {
		l.messenger.redirectCall(call)
	}
	clear(l.messenger.relayAddresses)
	*l.publisher = mapPublisher{core: l.core, messenger: l.messenger}
}

func (l *leader) handleReport(address string, report *wire.Report) {
	l.planner.Restorer.RecoverLostState(report.Restore)
	l.planner.Proposer.ObserveReport(report)
	l.registrar.reconcileRegistry(address, report)
	n := l.FindNode(report.Node)
	switch {
	case n == nil || report.Incarnation > n.Info.Incarnation:
		return
	case report.Incarnation < n.Info.Incarnation || n.Info.IsRemoved:
		l.publisher.sendOwnRecord(address, n)
		return
	case l.health.GetReport(n) != nil && report.Sequence <= l.health.GetReport(n).Sequence:
		return
	}
	if !l.admitPlacement(n, report) {
		return
	}
	l.counters.Reports++
	l.health.StoreReport(n, report)
	l.planner.Proposer.ProposeAdoptions(report)
	l.planner.Proposer.ProposeZone(n, report.Zone)
	l.planner.Queue.MarkDirty(n.Partitions...)
	update := l.publisher.buildUpdate(n, min(report.KnownRevision, l.Revision))
	if report.RemovedDigest != l.RemovedDigest {
		l.publisher.addRemovedNodes(update)
	}
	update.RequestsDiskProbe = l.ToIndex(report.GetProbedRevision()) < min(l.admin.probeIndex, l.GetIndex())
	update.ClusterKeys, update.OwnershipLimits = l.exchangeClusterKeys(report), l.health.DescribeOwnershipLimits(n)
	l.publisher.sendUpdate(n, update)
}

func (l *leader) tick() {
	l.planner.Queue.MarkExpired()
	for _, n := range append(l.health.AttributeLinkFaults(), l.health.CompareMeanDelays()...) {
		l.planner.Queue.MarkDirty(n.Partitions...)
	}
	l.admin.finishRemovals()
	if now := l.clock.Now(); now-l.hintedAt >= l.policy.SilenceTimeout {
		l.hintedAt = now
		l.hintSilentNodes()
	}
}

// hintSilentNodes reaches the nodes that know only controller members which have since been replaced.
func (l *leader) hintSilentNodes() {
	for _, n := range l.Nodes {
		if !n.Info.IsRemoved && l.health.IsSilent(n) {
			l.messenger.sendUnsolicitedHint(n)
		}
	}
}

// flush sends the pending updates and replies, and lets the planner decide.
func (l *leader) flush() {
	now := l.clock.Now()
	if now-l.flushedAt > l.policy.SilenceTimeout/4 {
		l.health.RestartTimeouts()
	}
	l.flushedAt = now
	l.publisher.pushUpdates()
	l.admin.retryWaitingCalls()
	if !l.IsMigrating() {
		l.planner.Decide()
	}
}
