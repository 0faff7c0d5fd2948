package planner

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/ownership"
	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

// handoverFormats take the owner's name.
var handoverFormats = map[ownership.Defects]string{
	ownership.Stopping:     "handover: %s is stopping",
	ownership.Slow:         "handover: %s is slow",
	ownership.Unrepairable: "handover: %s lacks a member, and cannot replace it",
	ownership.Undrainable:  "handover: %s cannot replace a draining member",
}

// situation is an ownership.Situation with its nodes.
type situation struct {
	ownership.Situation
	nodes [placement.CopyCount]*state.Node
}

// reconcileOwner begins an epoch, and returns true, if another member has been a better owner for long enough.
// report is that of the serving owner, or nil.
func (r *reconciler) reconcileOwner(p *state.Partition, report *wire.CopyReport) bool {
	s := r.describeSituation(p)
	owner := s.nodes[0]
	if fault := r.findOwnerFault(p, s); fault.format != "" {
		if report != nil {
			r.trackMissingMember(p, s)
		}
		return r.failOver(p, owner, fault)
	}
	if report == nil && !r.health.IsSilent(owner) {
		r.GetProgress(p).Suspicion.Stop()
		return false
	}
	r.trackMissingMember(p, s)
	successor, defect := r.chooseSuccessor(p, s, report)
	if successor == nil {
		r.GetProgress(p).Suspicion.Stop()
		return false
	}
	if !r.hasLasted(p, defect, r.getHandoverDelay(defect)) || !r.mayHandOver(p, owner, defect) {
		return false
	}
	holdEnd := noHold
	if defect == ownership.Slow {
		holdEnd = endlessHold
	}
	return r.tryBegin(p, &wire.PartitionChange{
		Begin: state.NewEpoch(successor, p.Info.Active.Members), Reason: fmt.Sprintf(handoverFormats[defect], owner.Info.Name),
	}, holdEnd)
}

// describeSituation leaves CanReplace and CanSucceed to chooseSuccessor, because they take longer and seldom matter.
func (r *reconciler) describeSituation(p *state.Partition) *situation {
	s, shedSuccessor := &r.situation, r.getShedSuccessor(p)
	for index, id := range ToPlacementMembers(p.Info.Active.Owner, p.Info.Active.Members) {
		n := r.GetNode(uint32(id))
		s.nodes[index], s.Members[index] = n, ownership.Member{
			IsStalled: r.health.IsStalled(n), IsStopping: r.health.GetReport(n).GetIsStopping(),
			IsSlow: r.health.GetHealth(n).IsSlow || index > 0 && r.isFull(n), IsDraining: n.IsDraining,
		}
		if shedSuccessor != nil {
			s.Members[index].IsSlow = n != shedSuccessor
		}
	}
	for index := range s.Links {
		s.Links[index] = r.health.GetLink(s.nodes[(index+1)%placement.CopyCount], s.nodes[(index+2)%placement.CopyCount])
	}
	return s
}

// chooseSuccessor returns the best owner of p and the defect that it ends, or nil if the present one is as good.
func (r *reconciler) chooseSuccessor(p *state.Partition, s *situation, report *wire.CopyReport) (*state.Node, ownership.Defects) {
	if s.GetDefects(0) == 0 {
		return nil, 0
	}
	if s.Members[0].CanReplace = r.canReplace(p, s.nodes[0]); s.GetDefects(0) == 0 {
		return nil, 0
	}
	owner, draft := s.nodes[0], state.NewEpoch(s.nodes[0], p.Info.Active.Members)
	for index := 1; index < placement.CopyCount; index++ {
		n := s.nodes[index]
		// A slow owner can report every follower as out of sync, and a silent one reports nothing.
		isReady := report != nil && r.health.IsInSync(p, report, n) || (report == nil || s.Members[0].IsSlow) &&
			r.health.CanAcknowledge(owner, n) && r.health.FindCopy(n, p).GetIsCurrent()
		// An owner that returns its excess gives up the third copy.
		s.Members[index].CanReplace = r.canReplace(p, n) || n == r.getShedSuccessor(p) && r.GetProgress(p).shedding.isExcess
		s.Members[index].CanSucceed = isReady && (s.Members[0].IsStopping || !r.health.HasUndividedRecords(p, n)) &&
			r.successors.canActivate(p, n, draft) && !r.mayServeDivergedCopy(p, n)
	}
	indexes, defect := s.Choose()
	// The present owner competes in a handover for speed, because its successor may lack too much of the log.
	successor := r.successors.chooseOwner(p, draft, owner, func(n *state.Node) bool {
		return n == owner && defect == ownership.Slow || slices.Contains(indexes, slices.Index(s.nodes[:], n))
	})
	if successor == nil || successor == owner || defect == ownership.Unrepairable && r.wouldOwnTooMuch(s, successor) {
		return nil, 0
	}
	return successor, defect
}

// canReplace reports whether the member n, as the owner of p, could send a copy to a spare node that a staying member reaches.
func (c *planning) canReplace(p *state.Partition, n *state.Node) bool {
	active, progress, learner := p.Info.Active, c.GetProgress(p), c.FindNode(p.Plan.GetLearner())
	owner := c.health.GetHealth(c.GetNode(active.Owner))
	// An owner that was slow when it took over was the last resort. The expiry of a retained cut must not end its transfer.
	isLearnerFixed := learner != nil && owner.IsSlow && progress.epochProgress.changedAt > owner.DetectedAt
	return c.health.HasRecentReport(n) && slices.ContainsFunc(c.Nodes, func(spare *state.Node) bool {
		if slices.Contains(active.Members, spare.Info.Node) || isLearnerFixed && spare != learner ||
			spare.IsDraining && progress.MissingMember == 0 || !c.health.CanHoldCopy(spare) {
			return false
		}
		// Only a transfer renews the evidence of a cut, so the owner tries one before it gives up the partition.
		return n.Info.Node == active.Owner && learner == nil || !c.health.HasKnownCut(n, spare) &&
			slices.ContainsFunc(active.Members, func(id uint32) bool {
				return id != p.Plan.GetReplaced() && !c.health.HasKnownCut(c.GetNode(id), spare)
			})
	})
}

// hasLasted is the hysteresis of all changes of the owner. It reports whether defect has held for delay.
func (r *reconciler) hasLasted(p *state.Partition, defect ownership.Defects, delay time.Duration) bool {
	progress := r.GetProgress(p)
	if progress.suspectedDefect != defect {
		progress.suspectedDefect = defect
		progress.Suspicion.Stop()
	}
	return delay == 0 || r.queue.hasElapsed(p, progress.Suspicion.Start(r.clock.Now()), delay)
}

// getHandoverDelay returns 0 for the defects that a node announces, or that the health view has observed for seconds.
func (r *reconciler) getHandoverDelay(defect ownership.Defects) time.Duration {
	if defect == ownership.Stopping || defect == ownership.Slow {
		return 0
	}
	return r.policy.ChangeTimeout
}

// mayHandOver applies the waits of the change for which the handover is meant.
func (r *reconciler) mayHandOver(p *state.Partition, owner *state.Node, defect ownership.Defects) bool {
	progress := r.GetProgress(p)
	switch {
	case defect == ownership.Stopping:
		return true
	case !r.queue.hasReached(p, r.postponedUntil):
		return false
	case defect == ownership.Slow && r.getShedSuccessor(p) == nil && r.lacksZone(p):
		// The owner would stay in every quorum, and its few peers would take all its requests. The shedder checks their room.
		return false
	case defect == ownership.Slow: // A partition stays where an operator has moved it since the detection.
		return p.MovePinnedUntil-r.policy.PinDuration < r.health.GetHealth(owner).DetectedAt
	case r.IsDiverged(p):
		return false
	default:
		return defect == ownership.Undrainable || p.Plan.GetLearner() != 0 ||
			r.queue.hasElapsed(p, progress.missingAt, r.policy.RepairDelay) && r.queue.hasElapsed(p, progress.missingAt, r.health.GetRepairDelay())
	}
}

// lacksZone reports whether a replica of p is missing or behind, and its zone owns little, as while it is down or returning.
func (r *reconciler) lacksZone(p *state.Partition) bool {
	report, ownerZone := r.health.FindServingReport(p), r.GetNode(p.Info.Active.Owner).Info.Zone
	return report != nil && slices.ContainsFunc(r.health.ListReplicas(p), func(n *state.Node) bool {
		return n.Info.Zone != "" && n.Info.Zone != ownerZone && !r.health.IsInSync(p, report, n) && r.isReturning(n.Info.Zone)
	})
}

// trackMissingMember keeps the time since which the owner of p has lacked one member, or has been unable to bring it in sync.
func (r *reconciler) trackMissingMember(p *state.Partition, s *situation) {
	progress, missing := r.GetProgress(p), uint32(0)
	stuckFollowers := r.health.FindServingReport(p).GetStuckFollowers()
	for index, n := range s.nodes {
		// Only the owner's next report can refute its last one.
		wasMissing := n.Info.Node == progress.MissingMember
		if (s.Lacks(0, index) || slices.Contains(stuckFollowers, n.Info.Node)) && (missing == 0 || wasMissing) ||
			wasMissing && slices.Contains(r.health.GetReport(s.nodes[0]).GetUnreachablePeers(), n.Info.Node) {
			missing = n.Info.Node
		}
	}
	if missing != progress.MissingMember {
		progress.MissingMember, progress.missingAt = missing, r.clock.Now()
		r.balancer.schedulePlanning(progress.missingAt)
	}
}
