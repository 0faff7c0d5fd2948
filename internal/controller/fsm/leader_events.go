package fsm

import (
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// The methods in this file implement state.Observer.

func (l *leader) OnCommandApplied() { l.planner.OnCommandApplied() }

func (l *leader) OnNodeChangeCommitted(n *state.Node) { l.planner.OnNodeChangeCommitted(n) }

func (l *leader) OnPartitionChangeCommitted(p *state.Partition) {
	l.planner.OnPartitionChangeCommitted(p)
}

func (l *leader) OnVersionChangeCommitted() { l.planner.OnVersionChangeCommitted() }

func (l *leader) OnRestoreCommitted() { l.planner.OnRestoreCommitted() }

func (l *leader) OnPlanChanged(p *state.Partition) { l.planner.OnPlanChanged(p) }

// OnEpochBegun logs only a committed epoch. A leader that was paused proposes others before it learns of its successor.
func (l *leader) OnEpochBegun(p *state.Partition) {
	l.logger.Info("beginning epoch", "partition", p.Info.Partition, "epoch", p.Info.Target.Number,
		"owner", l.GetNode(p.Info.Target.Owner).Info.Name, "reason", p.Reason)
	l.planner.OnEpochBegun(p)
}

func (l *leader) OnChildAdded(parent, child *state.Partition) { l.planner.OnChildAdded(parent, child) }

func (l *leader) OnPartitionChanging(p *state.Partition) { l.publisher.markParticipantsOutdated(p) }

func (l *leader) OnRegistrationCommitted(registration *wire.Registration, isNewNode bool) {
	if isNewNode {
		l.planner.OnNodeAdded()
	}
	delete(l.registrar.proposedNames, registration.Register.Name)
	l.registrar.answerRegister(registration.Address, registration.Register)
}

func (l *leader) OnIncarnationStarted(n *state.Node) {
	l.health.ResetContact(n)
	l.logger.Info("node registered", "node", n.Info.Name, "address", n.Info.Address, "incarnation", n.Info.Incarnation)
}

func (l *leader) OnNodeChanged(n *state.Node) {
	l.planner.Queue.MarkDirty(n.Partitions...)
	l.publisher.markOutdated(n)
	if n.Info.DrainRevision == l.Revision {
		l.publisher.isEveryNodeOutdated = true
	}
	for _, p := range n.Partitions {
		l.publisher.markParticipantsOutdated(p)
	}
}

func (l *leader) OnPartitionChanged(p *state.Partition) {
	l.publisher.markParticipantsOutdated(p)
	l.planner.OnPartitionChanged(p)
}

func (l *leader) OnEpochActivated(p *state.Partition, entry *wire.EpochChange) {
	l.logger.Info("activated epoch",
		"partition", entry.Partition, "epoch", entry.Epoch, "owner", entry.Owner, "previous_owner", entry.PreviousOwner)
	l.planner.OnEpochActivated(p)
}

func (l *leader) OnClusterVersionRaised() {
	if len(l.heldVersions) > 0 { // No node could report during the migration.
		clear(l.heldVersions)
		l.health.RestartTimeouts()
	}
	l.publisher.isEveryNodeOutdated, l.publisher.hasNewClusterVersion = true, true
	l.logger.Info("raised the cluster version", "cluster_version", l.ClusterVersion)
}

func (l *leader) OnRestorePhaseChanged() {
	l.publisher.isEveryNodeOutdated, l.publisher.hasNewRestorePhase = true, true
}

func (l *leader) OnNodeAdopted(n *state.Node, isNewProcess bool) {
	l.logger.Warn("adopted a node's record that the controller had lost", "node", n.Info.Name, "incarnation", n.Info.Incarnation,
		"removed", n.Info.IsRemoved, "draining", n.IsDraining)
	if isNewProcess {
		l.planner.OnNodeAdded()
		l.health.ResetContact(n)
		l.messenger.sendUnsolicitedHint(n) // It makes the node report at once.
	}
}

func (l *leader) OnRepublished() { l.planner.Proposer.OnRepublished() }
