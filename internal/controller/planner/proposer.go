package planner

import (
	"errors"
	"strings"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// Proposer batches the leader's decisions into the next Raft command.
type Proposer struct {
	*planning

	// Command is nil while there is nothing to propose.
	Command           *wire.Command
	IsVersionProposed bool
	// hasBootstrapInTerm is set once this leader has executed a bootstrap.
	hasBootstrapInTerm bool
	// proposedAdoptions holds the highest epoch whose adoption this leader has proposed.
	proposedAdoptions map[adoptionKey]uint64
	// hasSeenLostActivation is set once a report has shown that the map lacks one.
	hasSeenLostActivation bool
	revisionSkip
}

// TakeCommand returns the encoded command and starts a new one, or returns nil.
func (b *Proposer) TakeCommand() []byte {
	command := b.Command
	if command == nil {
		return nil
	}
	b.Command = nil
	b.setRevisionFloor(command)
	return state.Encode(command)
}

// GetCommand returns the next proposal, to which the caller adds an element.
func (b *Proposer) GetCommand() *wire.Command {
	if b.Command == nil {
		b.Command = &wire.Command{FormatVersion: uint32(b.ClusterVersion)}
	}
	return b.Command
}

// ProposeChange proposes a change of p, which is not reconciled again until that change has been applied or skipped.
func (b *Proposer) ProposeChange(p *state.Partition, change *wire.PartitionChange) {
	change.Partition, change.Revision = p.Info.Partition, p.Info.Revision
	b.GetProgress(p).IsProposed, b.GetProgress(p).proposedLearner = true, change.Plan.GetLearner()
	command := b.GetCommand()
	command.PartitionChanges = append(command.PartitionChanges, change)
}

// ProposeBegin numbers the epoch that change begins, and proposes it.
func (b *Proposer) ProposeBegin(p *state.Partition, change *wire.PartitionChange) {
	epoch := change.Begin
	epoch.Number = max(p.GetLatestEpoch().Number, b.health.GetHighestPromise(p)) + 1
	for _, n := range b.health.ListSealedNodes(p) {
		epoch.Number = max(epoch.Number, b.health.FindCopy(n, p).GetPromisedEpoch()+1)
	}
	if epoch.AcceptsLoss && !p.Info.Target.GetAcceptsLoss() {
		epoch.Number += ids.LossEpochJump
		b.GetProgress(p).VerifiedIndex = 0
	}
	if epoch.AcceptsLoss {
		b.inheritRecovery(epoch, p.Info.Target)
		change.KnownVersion = epoch.VersionFloor
	}
	b.GetProgress(p).attemptCount++
	b.GetProgress(p).Suspicion.Stop()
	b.countOwner(p, epoch.Owner)
	b.ProposeChange(p, change)
}

// ProposePlan proposes plan for p.
func (b *Proposer) ProposePlan(p *state.Partition, plan *wire.Plan) {
	b.counters.Plans++
	b.ProposeChange(p, &wire.PartitionChange{Plan: plan})
}

// ProposeNodeChange sets n.IsProposed. Calls on n wait while it is set, because a rejection would not stop the commit.
func (b *Proposer) ProposeNodeChange(n *state.Node, change *wire.NodeChange) error {
	b.GetPlanning(n).IsProposed = true
	change.Node, change.Incarnation = n.Info.Node, n.Info.Incarnation
	command := b.GetCommand()
	command.NodeChanges = append(command.NodeChanges, change)
	b.logger.Info("changing node", "node", n.Info.Name, "draining", change.IsDraining, "removed", change.IsRemoved, "lost", change.IsLost)
	return ErrNotYet
}

// ProposeZone records zone for n, unless the registry has it. A node can register with a zone below cluster version 4.
func (b *Proposer) ProposeZone(n *state.Node, zone string) {
	if zone == n.Info.Zone || b.GetPlanning(n).IsProposed ||
		zone != "" && !ids.IsValidName(zone) {
		return
	}
	b.GetPlanning(n).IsProposed = true
	command := b.GetCommand()
	command.ZoneChanges = append(command.ZoneChanges,
		&wire.ZoneChange{Node: n.Info.Node, Incarnation: n.Info.Incarnation, Zone: strings.Clone(zone)})
}

// ErrNotYet makes an administrative call wait. Calls are idempotent, so a waiting one is executed again in each Flush
// until it finds its effect applied, or is rejected.
var ErrNotYet = errors.New("the call waits for a commit or a report")
