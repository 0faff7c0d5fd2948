package planner

import (
	"fmt"
	"slices"
	"time"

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
	// mayBeLoad is set if the owner is saturated, so that its heartbeats can be lost in a queue.
	mayBeLoad bool
	// mayBeCongestion is set if stalled links would explain the fault.
	mayBeCongestion bool
}

// failOver begins an epoch, and returns true, if fault is certain or has lasted, and another epoch can be activated.
func (r *reconciler) failOver(p *state.Partition, owner *state.Node, fault ownerFault) bool {
	epoch := r.successors.ChooseRecoveryEpoch(p, owner, false)
	if epoch == nil {
		r.GetProgress(p).Suspicion.Stop()
		return false
	}
	if hasLasted := r.hasLasted(p, ownership.Unavailable, r.getFailoverDelay(p, owner, fault)); !hasLasted && !fault.isCertain {
		return false
	}
	holdEnd := noHold
	if fault.mayBeCongestion {
		holdEnd = r.GetProgress(p).Suspicion.StartedAt + failoverHoldFactor*r.policy.SilenceTimeout
	}
	if !r.tryBegin(p, &wire.PartitionChange{Begin: epoch, Reason: "failover: " + fmt.Sprintf(fault.format, owner.Info.Name)}, holdEnd) {
		return false
	}
	r.noteFailure(owner)
	r.counters.Failovers++
	return true
}

// getFailoverDelay returns the time for which an uncertain fault must last. It is long only for an owner that has
// reported since about the fault's start, which a failed one has not. A failover would add to the load that has caused it.
func (r *reconciler) getFailoverDelay(p *state.Partition, owner *state.Node, fault ownerFault) time.Duration {
	suspectedAt := r.clock.Now()
	if suspicion := r.GetProgress(p).Suspicion; suspicion.IsRunning {
		suspectedAt = suspicion.StartedAt
	}
	if fault.mayBeLoad && r.health.GetHealth(owner).HeardAt > suspectedAt-r.policy.SettleDelay {
		return r.policy.SilenceTimeout
	}
	return r.policy.SettleDelay
}

// findOwnerFault returns the evidence that the active epoch has ended, or cannot commit.
func (r *reconciler) findOwnerFault(p *state.Partition, s *situation) ownerFault {
	active, owner := p.Info.Active, s.nodes[0]
	switch {
	case owner.Info.IsRemoved:
		return ownerFault{format: "%s was declared lost", isCertain: true}
	case owner.Info.Incarnation != active.OwnerIncarnation:
		return ownerFault{format: "%s restarted", isCertain: true}
	case r.noteOutvotedOwner(p):
		return ownerFault{format: "the state of %s differed from that of both replicas", isCertain: true}
	case s.IsIsolated(0):
		mayBeLoad := r.health.HasRecentReport(owner) && r.health.IsSaturated(owner)
		return ownerFault{
			format: "%s was unreachable from both replicas", isCertain: !mayBeLoad && r.areReplicasCertain(p, owner),
			mayBeLoad: mayBeLoad, mayBeCongestion: true,
		}
	case s.Members[0].IsStalled:
		return ownerFault{format: "the disk of %s stalled"}
	case r.hasResigned(p, owner):
		return ownerFault{format: "%s gave up its epoch"}
	case r.health.GetHighestPromise(p) > active.Number:
		return ownerFault{format: "a member promised an epoch above that of %s"}
	case !r.GetProgress(p).hasServed && !p.Info.IsComplete &&
		r.queue.hasElapsed(p, r.GetProgress(p).epochProgress.changedAt, r.policy.ChangeTimeout):
		// The owner may be cut off from the controller, and then never learns that its epoch is active.
		return ownerFault{format: "%s did not confirm that it serves", isCertain: true, mayBeCongestion: true}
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
