package planner

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// reconcilePlan begins or abandons the plan of p, and returns false if it does neither.
// report is that of the serving owner, or nil.
func (r *reconciler) reconcilePlan(p *state.Partition, report *wire.CopyReport) bool {
	r.GetProgress(p).planProgress.observe(report, r.clock.Now())
	epoch := r.GetPlannedEpoch(p)
	if fault := r.findPlanFault(p, epoch); fault != "" {
		r.abandonPlan(p, fault)
		return true
	}
	if report != nil && r.hasReplacedMemberReturned(p) {
		r.proposer.ProposeChange(p, &wire.PartitionChange{AbortReason: "the missing member has returned"})
		return true
	}
	if report != nil && r.isLearnerUnreachable(p, r.GetNode(epoch.Owner)) {
		r.abandonPlan(p, "the present or the planned owner does not reach "+r.GetNode(p.Plan.Learner).Info.Name)
		return true
	}
	if report == nil || r.isObstructedByMissingMember(p) || !r.isPlanReady(p, report, epoch) {
		return false
	}
	if !r.queue.hasReached(p, r.postponedUntil) && r.AssessHealth(p).IsServing {
		// The wait does not count toward PlanTimeout.
		r.GetProgress(p).planProgress.changedAt = r.postponedUntil
		return false
	}
	if r.mustAwaitSplit(p, r.GetNode(epoch.Owner)) {
		r.GetProgress(p).planProgress.changedAt = r.clock.Now()
		return false
	}
	holdEnd := noHold
	// A node that owns far less than the others, as after its return, is what ends their congestion.
	if owner, successor := r.GetNode(p.Info.Active.Owner), r.GetNode(epoch.Owner); p.Plan.Learner == 0 && !p.Plan.IsRequested &&
		successor != owner && 4*r.GetPlanning(successor).OwnerCount >= 3*r.GetPlanning(owner).OwnerCount {
		holdEnd = endlessHold
	}
	if !r.tryBegin(p, &wire.PartitionChange{Begin: epoch, Reason: p.Plan.Reason}, holdEnd) {
		r.GetProgress(p).planProgress.changedAt = r.clock.Now()
		return false
	}
	return true
}

func (r *reconciler) abandonPlan(p *state.Partition, fault string) {
	report, learner := r.health.FindServingReport(p), r.FindNode(p.Plan.Learner)
	r.noteAbort(p, r.clock.Now()-r.GetProgress(p).planProgress.changedAt >= r.policy.PlanTimeout && report != nil && learner != nil &&
		r.health.CanAcknowledge(r.GetNode(p.Info.Active.Owner), learner) && !r.health.IsInSync(p, report, learner))
	r.proposer.ProposeChange(p, &wire.PartitionChange{AbortReason: fault})
	r.logger.Warn("abandoning planned change", "partition", p.Info.Partition, "plan", p.Plan.Reason, "reason", fault)
}

// hasReplacedMemberReturned reports whether the plan of p repairs a member that has been back, with its copy, for
// ChangeTimeout. The transfer would delay that member's catch-up, and balancing would move the copy back.
func (r *reconciler) hasReplacedMemberReturned(p *state.Partition) bool {
	member, progress := r.FindNode(p.Plan.Replaced), r.GetProgress(p)
	return member != nil && progress.MissingMember == 0 && p.Plan.Reason == fmt.Sprintf(missingReason, member.Info.Name) &&
		r.CanReceive(member) && health.HasWholeCopy(r.health.FindCopy(member, p)) &&
		r.queue.hasElapsed(p, progress.missingAt, r.policy.ChangeTimeout)
}

// isLearnerUnreachable reports whether the automatic plan of p has stalled for ChangeTimeout, because the owner or
// plannedOwner does not reach the learner.
func (r *reconciler) isLearnerUnreachable(p *state.Partition, plannedOwner *state.Node) bool {
	owner, learner, progress := r.GetNode(p.Info.Active.Owner), r.FindNode(p.Plan.Learner), r.GetProgress(p)
	if learner == nil || p.Plan.IsRequested || !r.health.HasRecentReport(learner) ||
		!r.health.IsCut(owner, learner) && !r.health.IsCut(plannedOwner, learner) {
		progress.learnerCut.Stop()
		return false
	}
	// A handover that would rescue the plan is due first.
	stalledAt := max(progress.learnerCut.Start(r.clock.Now()), progress.planProgress.changedAt)
	return r.queue.hasElapsed(p, stalledAt, r.policy.ChangeTimeout) && !progress.Suspicion.IsRunning
}

func (r *reconciler) findPlanFault(p *state.Partition, epoch *wire.EpochInfo) string {
	plan := p.Plan
	if !state.IsPlanFulfilled(plan, epoch) {
		return "the members changed"
	}
	if fault := r.findHashPlanFault(p); fault != "" {
		return fault
	}
	describe := r.health.DescribeIneligibility
	if r.isRepair(p) {
		describe = r.health.DescribeFault
	}
	for _, id := range [...]uint32{plan.Learner, plan.Owner} {
		n := r.FindNode(id)
		if n == nil || r.health.IsAwaited(n) {
			continue
		}
		// Waiting out a short stall saves the learner's catch-up, which can take longer than the time between two stalls.
		if id == plan.Learner && r.isRepair(p) && r.health.IsStalled(n) &&
			!r.queue.hasElapsed(p, r.health.GetHealth(n).StalledAt, r.policy.ChangeTimeout) {
			continue
		}
		if reason := describe(n); reason != "" {
			return fmt.Sprintf("%s is %s", n.Info.Name, reason)
		}
	}
	// Waiting out a short absence saves the learner's catch-up.
	if r.isObstructedByMissingMember(p) && r.queue.hasElapsed(p, r.GetProgress(p).missingAt, r.policy.ChangeTimeout) {
		return fmt.Sprintf("the member %s is missing", r.GetNode(r.GetProgress(p).MissingMember).Info.Name)
	}
	if r.queue.hasElapsed(p, r.GetProgress(p).planProgress.changedAt, r.policy.PlanTimeout) {
		return fmt.Sprintf("it made no progress for %v", r.policy.PlanTimeout)
	}
	return ""
}

// isObstructedByMissingMember reports whether the plan of p would replace a member that works while another does not.
func (r *reconciler) isObstructedByMissingMember(p *state.Partition) bool {
	return r.GetProgress(p).MissingMember != 0 && p.Plan.Learner != 0 &&
		r.GetProgress(p).MissingMember != p.Plan.Replaced && !r.isRepair(p)
}

// isRepair reports whether the plan of p replaces a member that does not work.
func (r *reconciler) isRepair(p *state.Partition) bool {
	replaced := r.FindNode(p.Plan.Replaced)
	return replaced != nil && (!r.health.CanAcknowledge(r.GetNode(p.Info.Active.Owner), replaced) || r.health.IsStuck(p, replaced))
}

// isPlanReady reports whether epoch can be activated at once, leaves no fewer in-sync copies than there are,
// and has an owner whose state has been compared since its restart.
func (r *reconciler) isPlanReady(p *state.Partition, report *wire.CopyReport, epoch *wire.EpochInfo) bool {
	isInSync := func(id uint32) bool { return r.health.IsInSync(p, report, r.GetNode(id)) }
	requiredCount := health.QuorumSize
	if plan := p.Plan; plan.Learner != 0 {
		if !isInSync(plan.Learner) {
			return false
		}
		requiredCount = max(requiredCount, state.CountFunc(p.Info.Active.Members, isInSync))
	}
	return isInSync(epoch.Owner) && state.CountFunc(epoch.Members, isInSync) >= requiredCount &&
		!r.health.FindCopy(r.GetNode(epoch.Owner), p).GetAwaitsHashComparison() && r.successors.canActivate(p, r.GetNode(epoch.Owner), epoch)
}

// noteAbort keeps the next round from repeating the plan of p. isLearnerTooSlow is set if the plan has timed out
// although the learner reports no fault.
func (r *reconciler) noteAbort(p *state.Partition, isLearnerTooSlow bool) {
	now := r.clock.Now()
	r.GetProgress(p).retryAt = now + r.policy.BalanceDelay
	if learner := r.FindNode(p.Plan.Learner); learner != nil {
		r.GetPlanning(learner).balancingResumesAt = r.GetProgress(p).retryAt + r.policy.BalanceDelay
		if isLearnerTooSlow {
			r.noteTransferFailures(learner, maxTransferFailures)
		} else if r.health.DescribeFault(learner) != "" {
			r.noteTransferFailures(learner, 1)
		}
	}
	if owner := r.FindNode(p.Plan.Owner); owner != nil {
		r.noteFailure(owner)
	}
	r.counters.AbandonedPlans++
}

// GetPlannedEpoch returns the epoch, without its number, that fulfills the plan of p.
func (c *planning) GetPlannedEpoch(p *state.Partition) *wire.EpochInfo {
	plan, active := p.Plan, p.Info.Active
	members := slices.Clone(active.Members)
	if index := slices.Index(members, plan.Replaced); index >= 0 && !slices.Contains(members, plan.Learner) {
		members[index] = plan.Learner
	}
	owner := cmp.Or(plan.Owner, active.Owner)
	if !slices.Contains(members, owner) {
		// A failover has made the replaced member the owner.
		owner = plan.Learner
	}
	if !slices.Contains(members, owner) {
		// The members have changed, so that reconcilePlan abandons the plan.
		owner = active.Owner
	}
	epoch := state.NewEpoch(c.GetNode(owner), members)
	epoch.IsSplit = plan.IsSplit
	return epoch
}
