package planner

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// InSyncEntries is the distance within which logs count as equally advanced: the new owner fetches it in one round trip.
	InSyncEntries = 2000
)

// SuccessorSelector predicts from the reports which epochs can be activated, and selects the best.
type SuccessorSelector struct {
	*planning
	models *ModelBuilder
}

// ChooseRecoveryEpoch returns an epoch that the reports show can be activated, without its number, or nil.
// It makes failed the owner only if no other member qualifies, or the others lack too much of its log.
func (s *SuccessorSelector) ChooseRecoveryEpoch(p *state.Partition, failed *state.Node, acceptsLoss bool) *wire.EpochInfo {
	draft := &wire.EpochInfo{Members: s.chooseRecoveryMembers(p), AcceptsLoss: acceptsLoss}
	owner := s.chooseOwner(p, draft, failed, func(*state.Node) bool { return true })
	if owner == nil {
		return nil
	}
	epoch := state.NewEpoch(owner, draft.Members)
	epoch.AcceptsLoss = acceptsLoss
	return epoch
}

// chooseRecoveryMembers returns the active members. It replaces only those without which no epoch can be activated:
// all but one of the lost ones or, before the first activation, every lost one and, outside a doubt, every silent one.
func (s *SuccessorSelector) chooseRecoveryMembers(p *state.Partition) []uint32 {
	members := slices.Clone(p.GetServingEpoch().Members)
	toleratedCount := state.CountIf(p.Info.Active != nil)
	// Before the first activation, the seal awaits only the members of the new epoch.
	isGone := func(id uint32) bool {
		return s.IsRemoved(id) && (p.Info.Active != nil || !s.IsRemovalUnconfirmed(p, s.GetNode(id)))
	}
	// Only a member can show that the controller has lost the first activation.
	if p.Info.Active == nil && !s.IsInDoubt(p) &&
		slices.ContainsFunc(members, func(id uint32) bool { return s.health.HasRecentReport(s.GetNode(id)) }) {
		isGone = func(id uint32) bool { return s.health.IsSilent(s.GetNode(id)) }
	}
	for state.CountFunc(members, isGone) > toleratedCount {
		index := slices.IndexFunc(members, isGone)
		replacement := s.models.findReplacement(members, members[index])
		if replacement == 0 {
			break
		}
		members[index] = uint32(replacement)
	}
	return members
}

// chooseOwner returns the best of the accepted members of draft that can activate it, or nil.
// Only an epoch that accepts a loss may serve a diverged copy.
func (s *SuccessorSelector) chooseOwner(p *state.Partition, draft *wire.EpochInfo, failed *state.Node, isAccepted func(*state.Node) bool) *state.Node {
	var candidates []*state.Node
	var mostAdvanced replication.Position
	// fetchBase is the index after which the most advanced member has its log in memory.
	var fetchBase ids.LogIndex
	for _, id := range draft.Members {
		if n := s.GetNode(id); s.canActivate(p, n, draft) && isAccepted(n) &&
			(draft.AcceptsLoss || !s.mayServeDivergedCopy(p, n)) {
			candidates = append(candidates, n)
			report := s.health.FindCopy(n, p)
			if last := replication.DecodePosition(report.GetLast()); last.IsAfter(mostAdvanced) {
				mostAdvanced, fetchBase = last, ids.LogIndex(report.GetLogBaseIndex())
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// If all candidates have restarted, the owner's restart says nothing against it, and keeping it keeps the owners balanced.
	if active := p.Info.Active; active != nil && p.Info.Target == nil && !s.IsOwnerRegistered(active) &&
		!slices.ContainsFunc(candidates, func(n *state.Node) bool { return !s.health.FindCopy(n, p).GetAwaitsHashComparison() }) {
		failed = nil
	}
	// Ranks are compared lexicographically, and the lowest wins.
	getRank := func(n *state.Node) []int {
		report := s.health.FindCopy(n, p)
		last, tolerance := replication.DecodePosition(report.GetLast()), ids.LogIndex(InSyncEntries)
		if s.GetProgress(p).hasStalled || draft.AcceptsLoss {
			tolerance = 0
		}
		// The start entry of a superseded epoch puts its owner a whole epoch ahead, but by only one entry.
		hasOlderEpoch := last.Epoch < mostAdvanced.Epoch
		isBehind := last.Index+tolerance < mostAdvanced.Index || hasOlderEpoch && tolerance == 0
		// Reports differ in age while an owner serves, so its own account of a member takes precedence.
		if serving := s.health.FindServingReport(p); serving == nil || !slices.Contains(serving.InSyncFollowers, n.Info.Node) {
			isBehind = isBehind || last.Index < fetchBase
		}
		return []int{
			state.CountIf(!report.GetHasCopy()), state.CountIf(s.mayServeDivergedCopy(p, n)),
			state.CountIf(isBehind), state.CountIf(n == failed), state.CountIf(hasOlderEpoch), state.CountIf(s.health.GetReport(n).IsStopping),
			state.CountIf(!report.GetIsCurrent()), state.CountIf(s.health.HasUndividedRecords(p, n)),
			s.rankUtilization(n, candidates), state.CountIf(report.GetAwaitsHashComparison()),
			state.CountIf(n.Info.Node != p.Info.Active.GetOwner()), state.CountIf(n.IsDraining),
			state.CountFunc(draft.Members, func(id uint32) bool { return !s.health.CanAcknowledge(n, s.GetNode(id)) }), s.predictOwnerCount(n),
		}
	}
	return slices.MinFunc(candidates, func(a, b *state.Node) int { return slices.Compare(getRank(a), getRank(b)) })
}

// canActivate reports whether owner can seal the active epoch of p and replicate to the members of draft.
func (s *SuccessorSelector) canActivate(p *state.Partition, owner *state.Node, draft *wire.EpochInfo) bool {
	if !s.health.CanLead(owner) || p.Info.Active != nil && !s.canSeal(p, owner, draft.AcceptsLoss) {
		return false
	}
	durableCount := 0
	for _, id := range draft.Members {
		if member := s.GetNode(id); s.health.CanAcknowledge(owner, member) {
			durableCount++
		} else if !slices.Contains(p.Info.Active.GetMembers(), id) {
			return false
		}
	}
	return durableCount >= health.QuorumSize
}

// canSeal predicts from the reports whether the replies that owner can get complete the seal of the active epoch.
func (s *SuccessorSelector) canSeal(p *state.Partition, owner *state.Node, acceptsLoss bool) bool {
	active, hasShortcuts := p.Info.Active, !s.IsInDoubt(p)
	replyCount, copyCount, remainingCopyCount, currentCount, lostCount, hasEveryCommit := 0, 0, 0, 0, 0, false
	for _, id := range active.Members {
		member := s.GetNode(id)
		lostCount += state.CountIf(s.IsLostForSeal(p, member, acceptsLoss))
		reply := s.predictSealReply(p, owner, member)
		if reply == nil {
			continue
		}
		isInEveryQuorum := hasShortcuts && replication.IsInEveryQuorum(p.Info.Exclusion, ids.Node(id))
		isServingOwner := hasShortcuts && id == active.Owner && s.IsOwnerRegistered(active)
		hasEveryCommit = hasEveryCommit || isServingOwner || isInEveryQuorum && reply.IsCurrent
		replyCount++
		copyCount += state.CountIf(health.HasWholeCopy(reply))
		remainingCopyCount += state.CountIf(health.HasWholeCopy(reply) && isInEveryQuorum)
		currentCount += state.CountIf(reply.IsCurrent)
	}
	hasAllReplies := replyCount+lostCount == placement.CopyCount
	hasEveryCommit = hasEveryCommit || max(currentCount, remainingCopyCount) >= health.QuorumSize ||
		hasAllReplies && (copyCount >= health.QuorumSize || acceptsLoss)
	return hasEveryCommit && (replyCount >= health.QuorumSize || hasAllReplies) && s.canSealPendingMoves(p, owner, acceptsLoss) &&
		(acceptsLoss || !s.health.IsLossUnconfirmed(p))
}

// canSealPendingMoves predicts whether owner gets two current replies, or all, from the members of each pending move of p.
func (s *SuccessorSelector) canSealPendingMoves(p *state.Partition, owner *state.Node, acceptsLoss bool) bool {
	moves := s.health.ListPendingMoves(p, func(n *state.Node) bool { return s.health.HasRecentReport(n) && s.mayReply(p, owner, n) })
	return !slices.ContainsFunc(moves, func(move *wire.EpochInfo) bool {
		currentCount, isAwaitingReply := 0, false
		for _, id := range move.Members {
			if n := s.FindNode(id); n != nil && s.mayReply(p, owner, n) {
				currentCount += state.CountIf(s.health.IsSilent(n) || s.health.FindCopy(n, p).GetIsCurrent())
			} else if n == nil || !s.IsLostForSeal(p, n, acceptsLoss) {
				isAwaitingReply = true
			}
		}
		return currentCount < health.QuorumSize && isAwaitingReply
	})
}

// mayReply reports whether member is expected to receive and answer the seal of owner.
func (s *SuccessorSelector) mayReply(p *state.Partition, owner, member *state.Node) bool {
	return s.health.CanAcknowledge(owner, member) && (!s.health.IsSilent(member) || !s.areAttemptsExhausted(p)) &&
		(!s.IsInDoubt(p) || s.health.GetReport(member).GetDoubt() == s.Doubt)
}

// predictSealReply returns the state that member would report to owner's seal, or nil if it is not expected to reply.
func (s *SuccessorSelector) predictSealReply(p *state.Partition, owner, member *state.Node) *wire.CopyReport {
	if !s.mayReply(p, owner, member) {
		return nil
	}
	if s.health.IsSilent(member) {
		// Only the controller cannot reach the member. Its last report is outdated, and only a seal reveals its state.
		return &wire.CopyReport{HasCopy: true, IsCurrent: true}
	}
	if report := s.health.FindCopy(member, p); report.GetInfoRevision() != 0 {
		return report
	}
	return nil
}

// areAttemptsExhausted reports whether several epochs have begun in vain, and the owner of the last one is still trying.
func (s *SuccessorSelector) areAttemptsExhausted(p *state.Partition) bool {
	return s.GetProgress(p).attemptCount >= MaxImmediateAttempts && s.health.FindOwnerReport(p, p.Info.Target) != nil &&
		s.health.HasRecentReport(s.GetNode(p.Info.Target.Owner))
}

// CanAnyMemberSeal reports whether a member of p is expected to complete a seal that loses no write,
// and to serve no diverged copy.
func (s *SuccessorSelector) CanAnyMemberSeal(p *state.Partition) bool {
	return slices.ContainsFunc(p.Info.Active.Members, func(id uint32) bool {
		member := s.GetNode(id)
		return s.health.CanLead(member) && s.canSeal(p, member, false) && !s.mayServeDivergedCopy(p, member)
	})
}
