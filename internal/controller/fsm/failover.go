package fsm

import (
	"fmt"
	"slices"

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
func (r *reconciler) failOver(p *partition) bool {
	owner := r.getNode(p.Info.Active.Owner)
	fault := r.findOwnerFault(p, owner)
	var epoch *wire.EpochInfo
	if fault.format == "" {
		p.outage.stop()
	} else {
		epoch = r.chooseSuccessor(p, owner, false)
	}
	if epoch == nil {
		p.suspicion.stop()
		return false
	}
	if !fault.isCertain && !r.queue.hasElapsed(p, p.suspicion.start(r.clock.Now()), r.policy.SettleDelay) {
		return false
	}
	r.health.noteFailure(owner)
	r.counters.Failovers++
	r.proposer.proposeBegin(p, &wire.PartitionChange{Begin: epoch, Reason: "failover: " + fmt.Sprintf(fault.format, owner.Info.Name)})
	return true
}

// chooseSuccessor returns the epoch that replaces that of failed, without its number, or nil.
// The planner repairs only a partition whose owner serves and that has no target. This repairs the others after RepairDelay.
func (r *reconciler) chooseSuccessor(p *partition, failed *node, acceptsLoss bool) *wire.EpochInfo {
	epoch := r.successors.chooseRecoveryEpoch(p, failed, acceptsLoss)
	if epoch != nil || acceptsLoss || p.Info.Active == nil || p.Info.Target == nil && r.health.findServingReport(p) != nil {
		p.outage.stop()
		return epoch
	}
	if !r.queue.hasElapsed(p, p.outage.start(r.clock.Now()), r.health.getRepairDelay()) {
		return nil
	}
	return r.successors.chooseRepairEpoch(p)
}

func (r *reconciler) findOwnerFault(p *partition, owner *node) ownerFault {
	active := p.Info.Active
	switch {
	case owner.Info.IsRemoved:
		return ownerFault{"%s was declared lost", true}
	case active.OwnerIncarnation == 0:
		return ownerFault{"the controller may have lost an epoch after that of %s", true}
	case owner.Info.Incarnation != active.OwnerIncarnation:
		return ownerFault{"%s restarted", true}
	case r.health.isCutFromAll(owner, active.Members):
		return ownerFault{"%s was unreachable from both replicas", r.areReplicasCertain(p, owner)}
	case r.health.isStalled(owner):
		return ownerFault{"the disk of %s stalled", false}
	case r.hasResigned(p, owner):
		return ownerFault{"%s gave up its epoch", false}
	case r.health.getHighestPromise(p) > active.Number:
		return ownerFault{"a member promised an epoch above that of %s", false}
	case !p.hasServed && !p.Info.IsComplete && r.queue.hasElapsed(p, p.epochProgress.changedAt, r.policy.ChangeTimeout):
		// The owner may be cut off from the controller, and then never learns that its epoch is active.
		return ownerFault{"%s did not confirm that it serves", true}
	case r.isRepairBlockedBySilence(p, owner):
		return ownerFault{"%s does not report, and a repair is due", true}
	default:
		return ownerFault{}
	}
}

// isRepairBlockedBySilence reports whether the silent owner of p, which learns of no plan, is all that prevents a due repair.
func (r *reconciler) isRepairBlockedBySilence(p *partition, owner *node) bool {
	members := p.Info.Active.Members
	if !r.health.isSilent(owner) || r.isDiverged(p) {
		return false
	}
	index := slices.IndexFunc(members, func(id uint32) bool {
		member := r.getNode(id)
		// Unlike canAcknowledge, this does not count a member that is only silent too.
		return member != owner &&
			(r.health.isCutFromAll(member, members) || r.health.isStalled(member) || r.health.reportsUnreachable(member, owner))
	})
	if index < 0 {
		// Only the owner's next report can refute its last one.
		if !slices.Contains(owner.report.GetUnreachablePeers(), p.missingMember) {
			p.missingMember = 0
		}
		return false
	}
	if p.missingMember != members[index] {
		p.missingMember, p.missingAt = members[index], r.clock.Now()
	}
	return r.queue.hasElapsed(p, p.missingAt, r.health.getRepairDelay()) && r.queue.hasReached(p, r.postponedUntil) &&
		slices.ContainsFunc(r.nodes, func(n *node) bool { return !slices.Contains(members, n.Info.Node) && r.health.canReceive(n) })
}

// areReplicasCertain reports whether the replicas themselves miss the owner, and are not just recovering from a fault
// of their own. When a stall of the whole network or machine ends, the replicas can find each other before the owner.
func (r *reconciler) areReplicasCertain(p *partition, owner *node) bool {
	now := r.clock.Now()
	return !slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool {
		replica := r.getNode(id)
		return replica != owner && r.health.isHeard(replica) && (!r.health.reportsUnreachable(replica, owner) ||
			replica.recovery.isRunning && now-replica.recovery.startedAt < r.policy.SettleDelay)
	})
}

// hasResigned reports whether owner knows that its epoch is active, and yet does not serve.
func (r *reconciler) hasResigned(p *partition, owner *node) bool {
	return r.health.isHeard(owner) && owner.copies[p.getID()].GetInfoRevision() >= p.Info.Revision &&
		r.health.findServingReport(p) == nil
}

// handOverFromStopping begins an epoch at an in-sync replica, and returns true, if the owner is about to exit.
func (r *reconciler) handOverFromStopping(p *partition, report *wire.CopyReport) bool {
	active := p.Info.Active
	owner := r.getNode(active.Owner)
	if !owner.report.IsStopping {
		return false
	}
	successor := r.successors.chooseOwner(p, newEpoch(owner, active.Members), owner, func(n *node) bool {
		return !n.report.IsStopping && r.health.isInSync(p, report, n)
	})
	if successor == nil {
		return false
	}
	r.proposer.proposeBegin(p, &wire.PartitionChange{
		Begin: newEpoch(successor, active.Members), Reason: fmt.Sprintf("handover: %s is stopping", owner.Info.Name),
	})
	return true
}
