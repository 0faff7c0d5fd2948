package fsm

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/replication"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	quorumSize = 2
	// inSyncEntries is the distance within which logs count as equally advanced: the new owner fetches it in one round trip.
	inSyncEntries = 2000
)

// successorSelector predicts from the reports which epochs can be activated, and selects the best.
type successorSelector struct {
	*core
	health *healthTracker
	models *modelBuilder
}

// chooseRecoveryEpoch returns an epoch that the reports show can be activated, without its number, or nil.
// It makes failed the owner only if no other member qualifies, or the others lack too much of its log.
func (s *successorSelector) chooseRecoveryEpoch(p *partition, failed *node, acceptsLoss bool) *wire.EpochInfo {
	draft := &wire.EpochInfo{Members: s.chooseRecoveryMembers(p), AcceptsLoss: acceptsLoss}
	owner := s.chooseOwner(p, draft, failed, func(*node) bool { return true })
	if owner == nil {
		return nil
	}
	epoch := newEpoch(owner, draft.Members)
	epoch.AcceptsLoss = acceptsLoss
	return epoch
}

// chooseRepairEpoch returns an epoch in which a new member replaces one that the active owner lacks, or nil.
// That owner's process has every write, and completes the seal alone.
func (s *successorSelector) chooseRepairEpoch(p *partition) *wire.EpochInfo {
	active := p.Info.Active
	owner, members := s.getNode(active.Owner), slices.Clone(active.Members)
	index := slices.IndexFunc(members, func(id uint32) bool {
		return id != active.Owner && !s.health.canAcknowledge(owner, s.getNode(id)) && (!s.isDiverged(p) || s.isRemoved(id))
	})
	if index < 0 || !s.isOwnerRegistered(active) || !s.health.canLead(owner) {
		return nil
	}
	members[index] = uint32(s.models.findReplacement(members, members[index]))
	if epoch := newEpoch(owner, members); members[index] != 0 && s.canActivate(p, owner, epoch) {
		return epoch
	}
	return nil
}

// chooseRecoveryMembers returns the active members. It replaces only those without which no epoch can be activated:
// all but one of the lost ones or, before the first activation, every silent one.
func (s *successorSelector) chooseRecoveryMembers(p *partition) []uint32 {
	members := slices.Clone(p.getServingEpoch().Members)
	isGone, toleratedCount := s.isRemoved, 1
	if p.Info.Active == nil {
		isGone, toleratedCount = func(id uint32) bool { return s.health.isSilent(s.getNode(id)) }, 0
	}
	for countFunc(members, isGone) > toleratedCount {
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
func (s *successorSelector) chooseOwner(p *partition, draft *wire.EpochInfo, failed *node, isAccepted func(*node) bool) *node {
	var candidates []*node
	var mostAdvanced replication.Position
	// fetchBase is the index after which the most advanced member has its log in memory.
	var fetchBase ids.LogIndex
	for _, id := range draft.Members {
		if n := s.getNode(id); s.canActivate(p, n, draft) && isAccepted(n) {
			candidates = append(candidates, n)
			report := s.health.findCopy(n, p)
			if last := replication.DecodePosition(report.GetLast()); last.IsAfter(mostAdvanced) {
				mostAdvanced, fetchBase = last, ids.LogIndex(report.GetLogBaseIndex())
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// An outlier would give wrong answers.
	outliers := s.health.listOutliers(p)
	// Ranks are compared lexicographically, and the lowest wins.
	getRank := func(n *node) []int {
		report := s.health.findCopy(n, p)
		last, tolerance := replication.DecodePosition(report.GetLast()), ids.LogIndex(inSyncEntries)
		if p.hasStalled || draft.AcceptsLoss {
			tolerance = 0
		}
		// The start entry of a superseded epoch puts its owner a whole epoch ahead, but by only one entry.
		hasOlderEpoch := last.Epoch < mostAdvanced.Epoch
		isBehind := last.Index+tolerance < mostAdvanced.Index || hasOlderEpoch && tolerance == 0
		// Reports differ in age while an owner serves, so its own account of a member takes precedence.
		if serving := s.health.findServingReport(p); serving == nil || !slices.Contains(serving.InSyncFollowers, n.Info.Node) {
			isBehind = isBehind || last.Index < fetchBase
		}
		return []int{
			countIf(!report.GetHasCopy()), countIf(!p.hasStalled && slices.Contains(outliers, n.Info.Node)),
			countIf(isBehind), countIf(n == failed), countIf(hasOlderEpoch), countIf(n.report.IsStopping),
			countIf(slices.Contains(p.lastOutliers, n.Info.Node)), countIf(!report.GetIsCurrent()), countIf(s.health.hasUndividedRecords(p, n)), countIf(n.isSlow),
			countIf(n.Info.Node != p.Info.Active.GetOwner()), countIf(n.IsDraining),
			countFunc(draft.Members, func(id uint32) bool { return !s.health.canAcknowledge(n, s.getNode(id)) }), n.ownerCount,
		}
	}
	return slices.MinFunc(candidates, func(a, b *node) int { return slices.Compare(getRank(a), getRank(b)) })
}

func countIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// canActivate reports whether owner can seal the active epoch of p and replicate to the members of draft.
func (s *successorSelector) canActivate(p *partition, owner *node, draft *wire.EpochInfo) bool {
	if !s.health.canLead(owner) || p.Info.Active != nil && !s.canSeal(p, owner, draft.AcceptsLoss) {
		return false
	}
	durableCount := 0
	for _, id := range draft.Members {
		if member := s.getNode(id); s.health.canAcknowledge(owner, member) {
			durableCount++
		} else if !slices.Contains(p.Info.Active.GetMembers(), id) {
			return false
		}
	}
	return durableCount >= quorumSize
}

// canSeal predicts from the reports whether the replies that owner can get complete the seal of the active epoch.
func (s *successorSelector) canSeal(p *partition, owner *node, acceptsLoss bool) bool {
	active := p.Info.Active
	replyCount, copyCount, remainingCopyCount, currentCount, lostCount := 0, 0, 0, 0, 0
	for _, id := range active.Members {
		member := s.getNode(id)
		lostCount += countIf(member.Info.IsRemoved)
		reply := s.predictSealReply(p, owner, member)
		if reply == nil {
			continue
		}
		if id == active.Owner && s.isOwnerRegistered(active) {
			return true
		}
		if replication.IsInEveryQuorum(p.Info.Exclusion, ids.Node(id)) {
			// An owner of an earlier release does not complete a seal with two recovering copies.
			remainingCopyCount += countIf(hasWholeCopy(reply) && s.clusterVersion >= ids.ClusterVersion3)
			if reply.IsCurrent || remainingCopyCount >= quorumSize {
				return true
			}
		}
		replyCount++
		copyCount += countIf(hasWholeCopy(reply))
		currentCount += countIf(reply.IsCurrent)
	}
	hasAllReplies := replyCount+lostCount == placement.CopyCount
	return currentCount >= quorumSize || hasAllReplies && (copyCount >= quorumSize || acceptsLoss)
}

// predictSealReply returns the state that member would report to owner's seal, or nil if it is not expected to reply.
func (s *successorSelector) predictSealReply(p *partition, owner, member *node) *wire.CopyReport {
	isSilent := s.health.isSilent(member)
	if !s.health.canAcknowledge(owner, member) || isSilent && s.areAttemptsExhausted(p) {
		return nil
	}
	if isSilent {
		// Only the controller cannot reach the member. Its last report is outdated, and only a seal reveals its state.
		return &wire.CopyReport{HasCopy: true, IsCurrent: true}
	}
	if report := s.health.findCopy(member, p); report.GetInfoRevision() != 0 {
		return report
	}
	return nil
}

// areAttemptsExhausted reports whether several epochs have begun in vain, and the owner of the last one is still trying.
func (s *successorSelector) areAttemptsExhausted(p *partition) bool {
	return p.attemptCount >= maxImmediateAttempts && s.health.findOwnerReport(p, p.Info.Target) != nil &&
		s.health.isHeard(s.getNode(p.Info.Target.Owner))
}
