package planner

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// ownerFault is a reason to replace the active epoch. Its zero value means that there is none.
type ownerFault struct {
	// format takes the owner's name.
	format string
	// isCertain is set if no later report is likely to refute the fault.
	isCertain bool
}

// failOver begins an epoch, and returns true, if the owner has a fault and another epoch can be activated.
func (r *reconciler) failOver(p *state.Partition) bool {
	owner := r.GetNode(p.Info.Active.Owner)
	fault := r.findOwnerFault(p, owner)
	var epoch *wire.EpochInfo
	if fault.format != "" {
		epoch = r.successors.ChooseRecoveryEpoch(p, owner, false)
	}
	if epoch == nil {
		r.GetProgress(p).Suspicion.Stop()
		return false
	}
	if !fault.isCertain && !r.queue.hasElapsed(p, r.GetProgress(p).Suspicion.Start(r.clock.Now()), r.policy.SettleDelay) {
		return false
	}
	r.noteFailure(owner)
	r.counters.Failovers++
	r.proposer.ProposeBegin(p, &wire.PartitionChange{Begin: epoch, Reason: "failover: " + fmt.Sprintf(fault.format, owner.Info.Name)})
	return true
}

func (r *reconciler) findOwnerFault(p *state.Partition, owner *state.Node) ownerFault {
	active := p.Info.Active
	switch {
	case owner.Info.IsRemoved:
		return ownerFault{"%s was declared lost", true}
	case owner.Info.Incarnation != active.OwnerIncarnation:
		return ownerFault{"%s restarted", true}
	case r.noteOutvotedOwner(p):
		return ownerFault{"the state of %s differed from that of both replicas", true}
	case r.health.IsCutFromAll(owner, active.Members):
		return ownerFault{"%s was unreachable from both replicas", r.areReplicasCertain(p, owner)}
	case r.health.IsStalled(owner):
		return ownerFault{"the disk of %s stalled", false}
	case r.hasResigned(p, owner):
		return ownerFault{"%s gave up its epoch", false}
	case r.health.GetHighestPromise(p) > active.Number:
		return ownerFault{"a member promised an epoch above that of %s", false}
	case !r.GetProgress(p).hasServed && !p.Info.IsComplete &&
		r.queue.hasElapsed(p, r.GetProgress(p).epochProgress.changedAt, r.policy.ChangeTimeout):
		// The owner may be cut off from the controller, and then never learns that its epoch is active.
		return ownerFault{"%s did not confirm that it serves", true}
	case r.isRepairBlockedBySilence(p, owner):
		return ownerFault{"%s does not report, and a repair is due", true}
	default:
		return ownerFault{}
	}
}

// isRepairBlockedBySilence reports whether the silent owner of p, which learns of no plan, is all that prevents a due repair.
func (r *reconciler) isRepairBlockedBySilence(p *state.Partition, owner *state.Node) bool {
	members := p.Info.Active.Members
	if !r.health.IsSilent(owner) || r.IsDiverged(p) {
		return false
	}
	index := slices.IndexFunc(members, func(id uint32) bool {
		member := r.GetNode(id)
		// Unlike CanAcknowledge, this does not count a member that is only silent too.
		return member != owner &&
			(r.health.IsCutFromAll(member, members) || r.health.IsStalled(member) || r.health.ReportsUnreachable(member, owner))
	})
	if index < 0 {
		// Only the owner's next report can refute its last one.
		if !slices.Contains(r.health.GetReport(owner).GetUnreachablePeers(), r.GetProgress(p).MissingMember) {
			r.GetProgress(p).MissingMember = 0
		}
		return false
	}
	if r.GetProgress(p).MissingMember != members[index] {
		r.GetProgress(p).MissingMember, r.GetProgress(p).missingAt = members[index], r.clock.Now()
	}
	return r.queue.hasElapsed(p, r.GetProgress(p).missingAt, r.health.GetRepairDelay()) &&
		r.queue.hasReached(p, r.postponedUntil) &&
		slices.ContainsFunc(r.Nodes, func(n *state.Node) bool { return !slices.Contains(members, n.Info.Node) && r.CanReceive(n) })
}

// areReplicasCertain reports whether the replicas themselves miss the owner, and are not just recovering from a fault
// of their own. When a stall of the whole network or machine ends, the replicas can find each other before the owner.
func (r *reconciler) areReplicasCertain(p *state.Partition, owner *state.Node) bool {
	now := r.clock.Now()
	return !slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool {
		replica := r.GetNode(id)
		return replica != owner && r.health.HasRecentReport(replica) && (!r.health.ReportsUnreachable(replica, owner) ||
			r.health.GetHealth(replica).Recovery.IsRunning &&
				now-r.health.GetHealth(replica).Recovery.StartedAt < r.policy.SettleDelay)
	})
}

// hasResigned reports whether owner knows that its epoch is active, and yet does not serve.
func (r *reconciler) hasResigned(p *state.Partition, owner *state.Node) bool {
	return r.health.HasRecentReport(owner) && r.health.GetHealth(owner).Copies[p.GetID()].GetInfoRevision() >= p.Info.Revision &&
		r.health.FindServingReport(p) == nil
}

// handOverFromStopping begins an epoch at an in-sync replica, and returns true, if the owner is about to exit.
func (r *reconciler) handOverFromStopping(p *state.Partition, report *wire.CopyReport) bool {
	active := p.Info.Active
	owner := r.GetNode(active.Owner)
	if !r.health.GetReport(owner).IsStopping {
		return false
	}
	successor := r.successors.chooseOwner(p, state.NewEpoch(owner, active.Members), owner, func(n *state.Node) bool {
		return !r.health.GetReport(n).IsStopping && r.health.IsInSync(p, report, n)
	})
	if successor == nil {
		return false
	}
	r.proposer.ProposeBegin(p, &wire.PartitionChange{
		Begin: state.NewEpoch(successor, active.Members), Reason: fmt.Sprintf("handover: %s is stopping", owner.Info.Name),
	})
	return true
}
