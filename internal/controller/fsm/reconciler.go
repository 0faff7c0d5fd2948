package fsm

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxImmediateAttempts is the number of epochs in a row that may begin without a timeout, or rely on a silent member.
	maxImmediateAttempts = 3
	// maxTimeoutDoublings lets a step wait for several writes of a disk that is too fast to count as stalled.
	maxTimeoutDoublings = 2
	// knownVersionStep is the distance at which the controller records a partition's version.
	// It is far below the jump of an accepted loss.
	knownVersionStep = 1 << 32
)

// reconciler decides the next step of one partition at a time: activation, failover, exclusion, or a step of its plan.
type reconciler struct {
	*core
	health     *healthTracker
	successors *successorSelector
	queue      *reconcileQueue
	proposer   *proposer
	planner    interface{ schedulePlanning(at time.Duration) }

	// postponedUntil is the time before which no plan seals a partition that serves.
	postponedUntil time.Duration
}

// partitionProgress is what the leader knows of a partition beyond the map.
type partitionProgress struct {
	isProposed, isDirty, isTimed bool
	wakeAt                       time.Duration
	// countedOwner is the node whose ownerCount includes the partition.
	countedOwner *node

	attempts
	hashComparisons
	rollbackEvidence
	// epochProgress follows the owner of the latest epoch, and planProgress the owner's work on the plan.
	epochProgress, planProgress progress

	// missingMember is a member that the serving owner has lacked since missingAt, or 0.
	missingMember uint32
	missingAt     time.Duration
	// memberReturn runs while the excluded member reports that it is current, and reaches the owner.
	memberReturn stopwatch
	// retryAt is the time before which no automatic plan follows an abandoned one.
	retryAt time.Duration
	// load and recentLoad are its owner's smoothed request rate, for splits and for handovers.
	load, recentLoad float64
	// hasReplicaReads is set while replicas serve a share of the reads, so that a handover would move little.
	hasReplicaReads bool
}

// attempts describes the efforts to replace the active epoch.
type attempts struct {
	// hasServed is set once the active epoch's owner has reported that it serves.
	hasServed bool
	// suspicion runs while the owner has a fault and a successor exists.
	suspicion stopwatch
	// outage runs while an epoch must be replaced, and no successor exists among its members.
	outage       stopwatch
	attemptCount int
	// timeoutCount counts the epochs that have timed out although the reports showed no obstacle.
	timeoutCount int
	// learnerCut runs while the present or the planned owner does not reach the learner.
	learnerCut stopwatch
	// hasStalled is set once a new owner was unable to fetch the log.
	hasStalled bool
}

// progress is the last observed state of an owner, and the time at which it changed.
type progress struct {
	phase     wire.OwnerPhase
	count     uint64
	changedAt time.Duration
}

func (p *progress) observe(report *wire.CopyReport, now time.Duration) {
	if report != nil && (report.OwnerPhase != p.phase || report.ProgressCount != p.count) {
		*p = progress{report.OwnerPhase, report.ProgressCount, now}
	}
}

// reconcilePartition proposes the next step for p, if there is one.
// It runs after each change of p or of a participant's health.
func (r *reconciler) reconcilePartition(p *partition) {
	switch {
	case p.isRetired || p.isProposed:
	case r.reconcileRollback(p):
	case p.Info.Target != nil:
		r.reconcileTarget(p)
	default:
		r.reconcileActive(p)
	}
}

func (r *reconciler) reconcileActive(p *partition) {
	report := r.health.findServingReport(p)
	if report != nil && !p.hasServed {
		p.hasServed = true
		r.planner.schedulePlanning(r.clock.Now())
	}
	r.health.observeHashComparisons(p)
	if r.recordMismatches(p) || r.failOver(p) {
		return
	}
	if report.GetCommitVersion() > p.KnownVersion+knownVersionStep {
		r.proposer.proposeChange(p, &wire.PartitionChange{KnownVersion: report.CommitVersion})
		return
	}
	if report != nil {
		r.trackMissingMember(p)
		if r.handOverFromStopping(p, report) || r.handOverFromSlow(p) {
			return
		}
	}
	if r.reconcileExclusion(p, report) {
		return
	}
	if p.Plan != nil && r.reconcilePlan(p, report) {
		return
	}
	if report.GetIsCurrent() && !p.Info.IsComplete &&
		!slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool { return !r.health.isInSync(p, report, r.getNode(id)) }) {
		r.proposer.proposeChange(p, &wire.PartitionChange{IsComplete: true})
	}
}

// reconcileTarget activates the latest begun epoch, or supersedes it if it cannot finish.
func (r *reconciler) reconcileTarget(p *partition) {
	target := p.Info.Target
	report := r.health.findOwnerReport(p, target)
	if report.GetOwnerPhase() == wire.OwnerPhase_OWNER_PHASE_PREPARED {
		r.proposer.proposeChange(p, newActivation(target))
		return
	}
	p.epochProgress.observe(report, r.clock.Now())
	p.hasStalled = p.hasStalled || report.GetOwnerPhase() == wire.OwnerPhase_OWNER_PHASE_STALLED
	fault := r.findTargetFault(p, report)
	timeout, mayBeSlow := r.policy.ChangeTimeout, fault == "" && report != nil && r.successors.canActivate(p, r.getNode(target.Owner), target)
	if mayBeSlow {
		timeout <<= min(p.timeoutCount, maxTimeoutDoublings)
	}
	if fault == "" || p.attemptCount >= maxImmediateAttempts {
		if !r.queue.hasElapsed(p, p.epochProgress.changedAt, timeout) {
			return
		}
		if fault == "" {
			fault = fmt.Sprintf("it made no progress for %v", timeout)
		}
	}
	epoch := r.chooseSuccessor(p, r.getNode(target.Owner), target.AcceptsLoss)
	if epoch == nil {
		return
	}
	change := &wire.PartitionChange{Begin: epoch, Reason: fmt.Sprintf("epoch %d was superseded: %s", target.Number, fault)}
	if p.Plan != nil && isPlanFulfilled(p.Plan, target) {
		change.AbortReason = fault
		r.noteAbort(p)
	}
	p.timeoutCount += countIf(mayBeSlow)
	r.counters.Supersessions++
	r.proposer.proposeBegin(p, change)
}

// findTargetFault returns the evidence that the target cannot finish, or "". report is that of its owner, or nil.
func (r *reconciler) findTargetFault(p *partition, report *wire.CopyReport) string {
	target := p.Info.Target
	owner := r.getNode(target.Owner)
	switch {
	case !r.isOwnerRegistered(target):
		return describeDeparture(owner)
	case report.GetOwnerPhase() == wire.OwnerPhase_OWNER_PHASE_STALLED:
		return fmt.Sprintf("%s could not fetch the log", owner.Info.Name)
	case r.health.isCutFromAll(owner, target.Members):
		return fmt.Sprintf("%s was unreachable from the other members", owner.Info.Name)
	}
	for _, id := range target.Members {
		if member := r.getNode(id); !slices.Contains(p.Info.Active.GetMembers(), id) && !r.health.canAcknowledge(owner, member) {
			return fmt.Sprintf("the new member %s stopped working", member.Info.Name)
		}
	}
	return ""
}

// describeDeparture says why an incarnation of n is no longer registered.
func describeDeparture(n *node) string {
	if n.Info.IsRemoved {
		return n.Info.Name + " was declared lost"
	}
	return n.Info.Name + " restarted"
}

func newEpoch(owner *node, members []uint32) *wire.EpochInfo {
	return &wire.EpochInfo{Owner: owner.Info.Node, OwnerIncarnation: owner.Info.Incarnation, Members: members}
}
