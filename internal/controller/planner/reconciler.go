package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// MaxImmediateAttempts is the number of epochs in a row that may begin without a timeout, or rely on a silent member.
	MaxImmediateAttempts = 3
	// maxTimeoutDoublings lets a step wait for several writes of a disk that is too fast to count as stalled.
	maxTimeoutDoublings = 2
	// writesPerStep counts the running write and the step's own, on the owner and then on a replica.
	writesPerStep = 4
	// knownVersionStep is the distance at which the controller records a partition's version.
	// It is far below the jump of an accepted loss.
	knownVersionStep = 1 << 32
)

// reconciler decides the next step of one partition at a time: activation, failover, exclusion, or a step of its plan.
type reconciler struct {
	*planning
	successors *SuccessorSelector
	queue      *ReconcileQueue
	proposer   *Proposer
	balancer   interface{ schedulePlanning(at time.Duration) }

	// postponedUntil is the time before which no plan seals a partition that serves.
	postponedUntil time.Duration
	// situation is reused for each partition.
	situation situation
}

// reconcilePartition proposes the next step for p, if there is one.
// It runs after each change of p or of a participant's health.
func (r *reconciler) reconcilePartition(p *state.Partition) {
	switch {
	case p.IsRetired || r.GetProgress(p).IsProposed:
	case p.IsRolledBack:
	case p.Info.Target != nil:
		r.reconcileTarget(p)
	default:
		r.reconcileActive(p)
	}
}

func (r *reconciler) reconcileActive(p *state.Partition) {
	report := r.health.FindServingReport(p)
	if report != nil && !r.GetProgress(p).hasServed {
		r.GetProgress(p).hasServed = true
		r.balancer.schedulePlanning(r.clock.Now())
	}
	r.observeHashComparisons(p)
	if r.recordMismatches(p) || r.reconcileOwner(p, report) || r.endDoubt(p, report) {
		return
	}
	if report.GetCommitVersion() > p.KnownVersion+knownVersionStep {
		r.proposer.ProposeChange(p, &wire.PartitionChange{KnownVersion: report.CommitVersion})
		return
	}
	if r.reconcileExclusion(p, report) {
		return
	}
	if p.Plan != nil && r.reconcilePlan(p, report) {
		return
	}
	if report.GetIsCurrent() && !p.Info.IsComplete &&
		!slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool { return !r.health.IsInSync(p, report, r.GetNode(id)) }) {
		r.proposer.ProposeChange(p, &wire.PartitionChange{IsComplete: true})
	}
}

// reconcileTarget activates the latest begun epoch, or supersedes it if it cannot finish.
func (r *reconciler) reconcileTarget(p *state.Partition) {
	target := p.Info.Target
	report := r.health.FindOwnerReport(p, target)
	if report.GetOwnerPhase() == wire.OwnerPhase_OWNER_PHASE_PREPARED && target.Doubt == r.Doubt {
		r.proposer.ProposeChange(p, &wire.PartitionChange{ActivatedEpoch: target.Number})
		return
	}
	r.GetProgress(p).epochProgress.observe(report, r.clock.Now())
	r.GetProgress(p).hasStalled = r.GetProgress(p).hasStalled || report.GetOwnerPhase() == wire.OwnerPhase_OWNER_PHASE_STALLED
	fault, mayBeCongestion := r.findTargetFault(p, report)
	timeout, mayBeSlow := r.policy.ChangeTimeout, fault == "" && report != nil &&
		r.successors.canActivate(p, r.GetNode(target.Owner), target)
	if mayBeSlow {
		timeout = min(timeout<<min(r.GetProgress(p).timeoutCount, maxTimeoutDoublings)+writesPerStep*r.health.GetQuorumLatency(target),
			timeout<<maxTimeoutDoublings)
	}
	if fault == "" || r.GetProgress(p).attemptCount >= MaxImmediateAttempts {
		if !r.queue.hasElapsed(p, r.GetProgress(p).epochProgress.changedAt, timeout) {
			return
		}
		if fault == "" {
			fault = fmt.Sprintf("it made no progress for %v", timeout)
		}
	}
	epoch := r.successors.ChooseRecoveryEpoch(p, r.GetNode(target.Owner), target.AcceptsLoss)
	if epoch == nil {
		return
	}
	change := &wire.PartitionChange{Begin: epoch, Reason: fmt.Sprintf("epoch %d was superseded: %s", target.Number, fault)}
	if p.Plan != nil && state.IsPlanFulfilled(p.Plan, target) {
		change.AbortReason = fault
	}
	holdEnd := noHold
	if changedAt := r.GetProgress(p).epochProgress.changedAt; mayBeSlow {
		holdEnd = changedAt + r.policy.PlanTimeout
	} else if mayBeCongestion {
		holdEnd = changedAt + failoverHoldFactor*r.policy.SilenceTimeout
	}
	if !r.tryBegin(p, change, holdEnd) {
		return
	}
	if change.AbortReason != "" {
		r.noteAbort(p, mayBeSlow)
	}
	r.GetProgress(p).timeoutCount += state.CountIf(mayBeSlow)
	r.counters.Supersessions++
}

// findTargetFault returns the evidence that the target cannot finish, or "". report is that of its owner, or nil.
// mayBeCongestion is set if stalled links would explain that fault, or a timeout.
func (r *reconciler) findTargetFault(p *state.Partition, report *wire.CopyReport) (fault string, mayBeCongestion bool) {
	target := p.Info.Target
	owner := r.GetNode(target.Owner)
	switch {
	case !r.IsOwnerRegistered(target):
		return describeDeparture(owner), false
	case target.Doubt != r.Doubt:
		return "the controller may have lost changes", false
	case report.GetOwnerPhase() == wire.OwnerPhase_OWNER_PHASE_STALLED:
		return fmt.Sprintf("%s could not fetch the log", owner.Info.Name), false
	case r.health.IsCutFromAll(owner, target.Members):
		return fmt.Sprintf("%s was unreachable from the other members", owner.Info.Name), true
	}
	for _, id := range target.Members {
		if member := r.GetNode(id); !slices.Contains(p.Info.Active.GetMembers(), id) && !r.health.CanAcknowledge(owner, member) {
			return fmt.Sprintf("the new member %s stopped working", member.Info.Name), false
		}
	}
	return "", true
}

// describeDeparture says why an incarnation of n is no longer registered.
func describeDeparture(n *state.Node) string {
	if n.Info.IsRemoved {
		return n.Info.Name + " was declared lost"
	}
	return n.Info.Name + " restarted"
}
