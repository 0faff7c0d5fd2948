package planner

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/controller/ownership"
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

// failOver begins an epoch, and returns true, if fault is certain or has lasted, and another epoch can be activated.
func (r *reconciler) failOver(p *state.Partition, owner *state.Node, fault ownerFault) bool {
	epoch := r.successors.ChooseRecoveryEpoch(p, owner, false)
	if epoch == nil {
		r.GetProgress(p).Suspicion.Stop()
		return false
	}
	if !fault.isCertain && !r.hasLasted(p, ownership.Unavailable, r.policy.SettleDelay) {
		return false
	}
	r.noteFailure(owner)
	r.counters.Failovers++
	r.proposer.ProposeBegin(p, &wire.PartitionChange{Begin: epoch, Reason: "failover: " + fmt.Sprintf(fault.format, owner.Info.Name)})
	return true
}

// findOwnerFault returns the evidence that the active epoch has ended, or cannot commit.
func (r *reconciler) findOwnerFault(p *state.Partition, s *situation) ownerFault {
	active, owner := p.Info.Active, s.nodes[0]
	switch {
	case owner.Info.IsRemoved:
		return ownerFault{"%s was declared lost", true}
	case owner.Info.Incarnation != active.OwnerIncarnation:
		return ownerFault{"%s restarted", true}
	case r.noteOutvotedOwner(p):
		return ownerFault{"the state of %s differed from that of both replicas", true}
	case s.IsIsolated(0):
		return ownerFault{"%s was unreachable from both replicas", r.areReplicasCertain(p, owner)}
	case s.Members[0].IsStalled:
		return ownerFault{"the disk of %s stalled", false}
	case r.hasResigned(p, owner):
		return ownerFault{"%s gave up its epoch", false}
	case r.health.GetHighestPromise(p) > active.Number:
		return ownerFault{"a member promised an epoch above that of %s", false}
	case !r.GetProgress(p).hasServed && !p.Info.IsComplete &&
		r.queue.hasElapsed(p, r.GetProgress(p).epochProgress.changedAt, r.policy.ChangeTimeout):
		// The owner may be cut off from the controller, and then never learns that its epoch is active.
		return ownerFault{"%s did not confirm that it serves", true}
	default:
		return ownerFault{}
	}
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
