package fsm

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/wire"
)

// getPlannedEpoch returns the epoch, without its number, that fulfills the plan of p.
func (s *state) getPlannedEpoch(p *partition) *wire.EpochInfo {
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
	epoch := newEpoch(s.getNode(owner), members)
	epoch.IsSplit = plan.IsSplit
	return epoch
}

// reconcilePlan begins or abandons the plan of p, and returns false if it does neither.
// report is that of the serving owner, or nil.
func (r *reconciler) reconcilePlan(p *partition, report *wire.CopyReport) bool {
	p.planProgress.observe(report, r.clock.Now())
	epoch := r.getPlannedEpoch(p)
	if fault := r.findPlanFault(p, epoch); fault != "" {
		r.abandonPlan(p, fault)
		return true
	}
	if report != nil && r.reconcileLearnerCut(p, report, r.getNode(epoch.Owner)) {
		return true
	}
	if report == nil || r.isObstructedByMissingMember(p) || !r.isPlanReady(p, report, epoch) {
		return false
	}
	if !r.queue.hasReached(p, r.postponedUntil) && r.health.assessHealth(p).isServing {
		// The wait does not count toward PlanTimeout.
		p.planProgress.changedAt = r.postponedUntil
		return false
	}
	if r.mustAwaitSplit(p, r.getNode(epoch.Owner)) {
		p.planProgress.changedAt = r.clock.Now()
		return false
	}
	r.proposer.proposeBegin(p, &wire.PartitionChange{Begin: epoch, Reason: p.Plan.Reason})
	return true
}

func (r *reconciler) abandonPlan(p *partition, fault string) {
	r.noteAbort(p)
	r.proposer.proposeChange(p, &wire.PartitionChange{AbortReason: fault})
	r.logger.Warn("abandoning planned change", "partition", p.Info.Partition, "plan", p.Plan.Reason, "reason", fault)
}

// reconcileLearnerCut abandons the plan of p or changes its sender, and returns true, if the owner or plannedOwner does not reach the learner.
// A handover can leave two members that do not reach each other, so it is only for an eviction that has no other candidate.
func (r *reconciler) reconcileLearnerCut(p *partition, report *wire.CopyReport, plannedOwner *node) bool {
	owner, learner := r.getNode(p.Info.Active.Owner), r.findNode(p.Plan.Learner)
	if learner == nil || !r.health.isHeard(learner) || !r.health.isCut(owner, learner) && !r.health.isCut(plannedOwner, learner) {
		p.learnerCut.stop()
		return false
	}
	stalledAt := max(p.learnerCut.start(r.clock.Now()), p.planProgress.changedAt)
	switch {
	case !r.queue.hasElapsed(p, stalledAt, r.policy.ChangeTimeout):
		return false
	case r.health.isCut(owner, learner) && (r.isRepair(p) || r.isDrain(p)) && !r.health.hasOtherCandidate(p, owner):
		return !r.isDiverged(p) && r.queue.hasReached(p, r.postponedUntil) && r.handOverToReachLearner(p, report)
	case p.Plan.IsRequested:
		return false
	}
	r.abandonPlan(p, "the present or the planned owner does not reach "+learner.Info.Name)
	return true
}

// handOverToReachLearner begins an epoch at a staying replica that reaches the learner, and returns false if there is none.
// The plan continues in that epoch. A drain waits rather than give a slow node the partition.
func (r *reconciler) handOverToReachLearner(p *partition, report *wire.CopyReport) bool {
	active := p.Info.Active
	owner, learner := r.getNode(active.Owner), r.getNode(p.Plan.Learner)
	successor := r.successors.chooseOwner(p, newEpoch(owner, active.Members), owner, func(n *node) bool {
		return n.Info.Node != p.Plan.Replaced && (!n.isSlow || r.isRepair(p)) &&
			r.health.describeFault(n) == "" && r.health.isUpToDate(p, report, n) && !r.health.isCut(n, learner)
	})
	if successor == nil {
		return false
	}
	r.proposer.proposeBegin(p, &wire.PartitionChange{
		Begin: newEpoch(successor, active.Members), Reason: fmt.Sprintf("handover: %s does not reach %s", owner.Info.Name, learner.Info.Name),
	})
	return true
}

func (r *reconciler) findPlanFault(p *partition, epoch *wire.EpochInfo) string {
	plan := p.Plan
	if !isPlanFulfilled(plan, epoch) {
		return "the members changed"
	}
	if fault := r.findHashPlanFault(p); fault != "" {
		return fault
	}
	describe := r.health.describeIneligibility
	if r.isRepair(p) {
		describe = r.health.describeFault
	}
	for _, id := range [...]uint32{plan.Learner, plan.Owner} {
		n := r.findNode(id)
		if n == nil || r.health.isAwaited(n) {
			continue
		}
		// Waiting out a short stall saves the learner's catch-up, which can take longer than the time between two stalls.
		if id == plan.Learner && r.isRepair(p) && r.health.isStalled(n) && !r.queue.hasElapsed(p, n.stalledAt, r.policy.ChangeTimeout) {
			continue
		}
		if reason := describe(n); reason != "" {
			return fmt.Sprintf("%s is %s", n.Info.Name, reason)
		}
	}
	// Waiting out a short absence saves the learner's catch-up.
	if r.isObstructedByMissingMember(p) && r.queue.hasElapsed(p, p.missingAt, r.policy.ChangeTimeout) {
		return fmt.Sprintf("the member %s is missing", r.getNode(p.missingMember).Info.Name)
	}
	if r.queue.hasElapsed(p, p.planProgress.changedAt, r.policy.PlanTimeout) {
		return fmt.Sprintf("it made no progress for %v", r.policy.PlanTimeout)
	}
	return ""
}

// isObstructedByMissingMember reports whether the plan of p would replace a member that works while another does not.
func (r *reconciler) isObstructedByMissingMember(p *partition) bool {
	return p.missingMember != 0 && p.Plan.Learner != 0 && p.missingMember != p.Plan.Replaced && !r.isRepair(p)
}

// isRepair reports whether the plan of p replaces a member that does not work.
func (r *reconciler) isRepair(p *partition) bool {
	replaced := r.findNode(p.Plan.Replaced)
	return replaced != nil && !r.health.canAcknowledge(r.getNode(p.Info.Active.Owner), replaced)
}

// isDrain reports whether the plan of p is automatic, and replaces a draining member.
func (r *reconciler) isDrain(p *partition) bool {
	replaced := r.findNode(p.Plan.Replaced)
	return replaced != nil && replaced.IsDraining && !p.Plan.IsRequested
}

// isPlanReady reports whether epoch can be activated at once, and leaves no fewer in-sync copies than there are.
func (r *reconciler) isPlanReady(p *partition, report *wire.CopyReport, epoch *wire.EpochInfo) bool {
	isInSync := func(id uint32) bool { return r.health.isInSync(p, report, r.getNode(id)) }
	requiredCount := quorumSize
	if plan := p.Plan; plan.Learner != 0 {
		if !isInSync(plan.Learner) {
			return false
		}
		requiredCount = max(requiredCount, countFunc(p.Info.Active.Members, isInSync))
	}
	return isInSync(epoch.Owner) && countFunc(epoch.Members, isInSync) >= requiredCount &&
		r.successors.canActivate(p, r.getNode(epoch.Owner), epoch)
}

// noteAbort keeps the next round from repeating the plan of p.
func (r *reconciler) noteAbort(p *partition) {
	now := r.clock.Now()
	p.retryAt = now + r.policy.BalanceDelay
	if learner := r.findNode(p.Plan.Learner); learner != nil {
		learner.avoidedUntil = p.retryAt + r.policy.BalanceDelay
	}
	if owner := r.findNode(p.Plan.Owner); owner != nil {
		r.health.noteFailure(owner)
	}
	r.counters.AbandonedPlans++
}

// trackMissingMember keeps the time since which the serving owner of p has lacked one member.
func (r *reconciler) trackMissingMember(p *partition) {
	now, owner := r.clock.Now(), r.getNode(p.Info.Active.Owner)
	missing := uint32(0)
	for _, id := range p.Info.Active.Members {
		if id != owner.Info.Node && !r.health.canAcknowledge(owner, r.getNode(id)) && (missing == 0 || id == p.missingMember) {
			missing = id
		}
	}
	if missing != p.missingMember {
		p.missingMember, p.missingAt = missing, now
		r.planner.schedulePlanning(now)
	}
}
