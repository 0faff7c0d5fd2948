package fsm

import (
	"cmp"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// proposer batches the leader's decisions into the next Raft command.
type proposer struct {
	*core
	health *healthTracker

	// command is nil while there is nothing to propose.
	command           *wire.Command
	isVersionProposed bool
}

// takeCommand returns the encoded command and starts a new one, or returns nil.
func (b *proposer) takeCommand() []byte {
	command := b.command
	if command == nil {
		return nil
	}
	b.command = nil
	return encode(command)
}

// getCommand returns the next proposal, to which the caller adds an element.
func (b *proposer) getCommand() *wire.Command {
	if b.command == nil {
		b.command = &wire.Command{FormatVersion: uint32(b.clusterVersion)}
	}
	return b.command
}

// proposeChange proposes a change of p, which is not reconciled again until that change has been applied or skipped.
func (b *proposer) proposeChange(p *partition, change *wire.PartitionChange) {
	change.Partition, change.Revision = p.Info.Partition, p.Info.Revision
	p.isProposed = true
	command := b.getCommand()
	command.PartitionChanges = append(command.PartitionChanges, change)
}

// proposeBegin numbers the epoch that change begins, and proposes it.
func (b *proposer) proposeBegin(p *partition, change *wire.PartitionChange) {
	epoch := change.Begin
	epoch.Number = max(p.getLatestEpoch().Number, b.health.getHighestPromise(p)) + 1
	if epoch.AcceptsLoss && !p.Info.Target.GetAcceptsLoss() {
		epoch.Number += ids.LossEpochJump
		change.KnownVersion, p.verifiedIndex = b.health.getHighestCommitVersion(p), 0
	}
	if epoch.AcceptsLoss {
		epoch.FirstLossEpoch = cmp.Or(p.Info.Target.GetFirstLossEpoch(), epoch.Number)
	}
	p.attemptCount++
	p.suspicion.stop()
	b.countOwner(p, epoch.Owner)
	b.proposeChange(p, change)
	b.logger.Info("beginning epoch", "partition", p.Info.Partition, "epoch", epoch.Number,
		"owner", b.getNode(epoch.Owner).Info.Name, "reason", change.Reason)
}

func (b *proposer) proposePlan(p *partition, plan *wire.Plan) {
	b.counters.Plans++
	b.proposeChange(p, &wire.PartitionChange{Plan: plan})
}

// proposeNodeChange sets n.isProposed. Calls on n wait while it is set, because a rejection would not stop the commit.
func (b *proposer) proposeNodeChange(n *node, change *wire.NodeChange) error {
	n.isProposed = true
	change.Node, change.Incarnation = n.Info.Node, n.Info.Incarnation
	command := b.getCommand()
	command.NodeChanges = append(command.NodeChanges, change)
	b.logger.Info("changing node", "node", n.Info.Name, "draining", change.IsDraining, "removed", change.IsRemoved, "lost", change.IsLost)
	return errNotYet
}
