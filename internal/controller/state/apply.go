package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxRecentChanges bounds the epoch changes that status lists.
const maxRecentChanges = 128

type recentChange struct {
	*wire.EpochChange
	AppliedAt time.Duration
}

// canApply checks the preconditions of change.
func (s *State) canApply(p *Partition, change *wire.PartitionChange) bool {
	target := p.Info.Target
	switch {
	case change.Revision != p.Info.Revision:
		return false
	case p.IsRolledBack && !change.Begin.GetAcceptsLoss() && (change.Begin != nil || change.ActivatedEpoch != 0):
		return false
	case change.Begin != nil && !change.Begin.AcceptsLoss && s.HasUnconfirmedLoss(p.Info.Active):
		return false
	case change.Begin != nil:
		return change.Begin.Number > p.GetLatestEpoch().GetNumber() &&
			(!change.Begin.IsSplit || s.Layout.Depth(p.GetID()) < routing.MaxDepth)
	case change.ActivatedEpoch != 0:
		return change.ActivatedEpoch == target.GetNumber() && s.IsOwnerRegistered(target) && target.Doubt == s.Doubt
	case change.IsComplete, change.Exclusion != nil, change.EndsExclusion:
		return target == nil
	default:
		return true
	}
}

// IsOwnerRegistered reports whether the process that owns epoch is neither superseded nor removed.
func (s *State) IsOwnerRegistered(epoch *wire.EpochInfo) bool {
	owner := s.GetNode(epoch.Owner).Info
	return owner.Incarnation == epoch.OwnerIncarnation && !owner.IsRemoved
}

// IsPlanFulfilled reports whether epoch has the split, the owner and the new member of plan.
func IsPlanFulfilled(plan *wire.Plan, epoch *wire.EpochInfo) bool {
	return plan.IsSplit == epoch.IsSplit && (plan.Owner == 0 || plan.Owner == epoch.Owner) &&
		(plan.Learner == 0 || slices.Contains(epoch.Members, plan.Learner))
}

// Apply applies the committed Raft entry at index. command is empty for Raft's own entries.
func (s *State) Apply(index uint64, command []byte) error {
	decoded := &wire.Command{}
	if err := decoded.UnmarshalVT(command); err != nil {
		return fmt.Errorf("decoding the command at index %d: %w", index, err)
	}
	if err := checkFormatVersion("command", index, decoded.FormatVersion); err != nil {
		return err
	}
	s.Revision = max(index+s.RevisionOffset, decoded.RevisionFloor)
	s.RevisionOffset = s.Revision - index
	if decoded.RevisionFloor != 0 {
		s.HistoryDigest = xxh3.HashSeed(command, s.HistoryDigest)
	}
	s.applyDoubt(decoded)
	for _, record := range decoded.NodeAdoptions {
		s.adoptNode(record)
		s.adoptDepartures(record)
	}
	for _, registration := range decoded.Registrations {
		s.applyRegistration(registration)
	}
	for _, change := range decoded.NodeChanges {
		s.applyNodeChange(change)
	}
	for _, change := range decoded.ZoneChanges {
		s.applyZoneChange(change)
	}
	for _, adoption := range decoded.Adoptions {
		s.applyAdoption(routing.Partition(adoption.Partition), adoption)
	}
	for _, change := range decoded.PartitionChanges {
		s.applyPartitionChange(change)
	}
	if decoded.Restore != nil {
		s.applyRestore(decoded.Restore)
	}
	if decoded.VersionChange != nil {
		s.applyVersionChange(decoded.VersionChange)
	}
	if decoded.Republishes {
		s.republish()
	}
	if len(command) > 0 {
		s.observer.OnCommandApplied()
	}
	return nil
}

func (s *State) applyPartitionChange(change *wire.PartitionChange) {
	id := routing.Partition(change.Partition)
	p, exists := s.Partitions.Get(id)
	if !exists {
		if change.Revision != 0 || s.Partitions.IsSplit(id) || s.AwaitsBootstrap {
			return
		}
		if s.Partitions.Len() == 0 && s.ClusterVersion >= ids.ClusterVersion5 {
			s.Placement = s.Revision
		}
		p = s.addPartition(&wire.PartitionRecord{Info: &wire.PartitionInfo{Partition: change.Partition}})
	}
	s.observer.OnPartitionChangeCommitted(p)
	if !s.canApply(p, change) {
		return
	}
	if change.IsRolledBack {
		p.IsRolledBack = true
		return
	}
	s.observer.OnPartitionChanging(p)
	s.setIndexed(p, false)
	if change.Plan != nil || change.AbortReason != "" {
		s.setPlan(p, change.Plan)
		p.AbortReason = change.AbortReason
	}
	p.KnownVersion = max(p.KnownVersion, change.KnownVersion)
	p.IsRolledBack = p.IsRolledBack && change.Begin == nil
	if change.MayLackEpoch {
		p.forgetOwners()
	}
	if change.SetsMismatchedMembers {
		p.MismatchedMembers = change.MismatchedMembers
	}
	switch {
	case change.Begin != nil:
		s.applyBegin(p, change)
	case change.ActivatedEpoch != 0:
		s.applyActivation(p)
	case change.IsComplete:
		p.Info.IsComplete = true
	case change.Exclusion != nil, change.EndsExclusion:
		p.Info.Exclusion = change.Exclusion
	case change.RecoversSplit:
		// The lost epochs have ended any exclusion.
		p.IsRolledBack, p.Info.Target, p.Info.Exclusion, p.Info.Active.IsSplit = false, nil, nil, true
	}
	if p.Info.Active.GetIsSplit() {
		p.Info.Active.IsSplit = false
		s.replaceByChildren(p)
	} else {
		s.publishPartition(p)
	}
}

func (s *State) setPlan(p *Partition, plan *wire.Plan) {
	p.Plan, p.Info.Learners = plan, nil
	if plan.GetLearner() != 0 {
		p.Info.Learners = []uint32{plan.Learner}
	}
	s.observer.OnPlanChanged(p)
}

func (s *State) applyBegin(p *Partition, change *wire.PartitionChange) {
	target := change.Begin
	for _, id := range slices.Concat(target.Members, p.Info.Active.GetMembers()) {
		if s.IsLostForSeal(p, s.GetNode(id), target.AcceptsLoss) && !slices.Contains(target.LostNodes, id) {
			target.LostNodes = append(target.LostNodes, id)
		}
	}
	if target.AcceptsLoss {
		p.Info.ResetEpoch, target.KnownVersion = target.Number, p.KnownVersion
	}
	target.Doubt, target.Placement = s.Doubt, s.Placement
	p.Info.Target, p.Reason = target, change.Reason
	s.addTargetMembers(p)
	p.EpochChangedAt = s.clock.Now()
	s.observer.OnEpochBegun(p)
}

func (s *State) applyActivation(p *Partition) {
	target := p.Info.Target
	p.Info.Target = nil
	if p.Plan != nil && IsPlanFulfilled(p.Plan, target) {
		if p.Plan.IsRequested {
			p.MovePinnedUntil = s.clock.Now() + s.policy.PinDuration
		}
		s.setPlan(p, nil)
	}
	s.ApplyCounters.Activations++
	s.setActive(p, target)
}

func (s *State) setActive(p *Partition, epoch *wire.EpochInfo) {
	info, now := p.Info, s.clock.Now()
	entry := &wire.EpochChange{
		Partition: info.Partition, Epoch: epoch.Number, Owner: s.GetNode(epoch.Owner).Info.Name, Reason: p.Reason,
	}
	if info.Active != nil {
		entry.PreviousOwner = s.GetNode(info.Active.Owner).Info.Name
	}
	s.RecentChanges = append(s.RecentChanges[max(len(s.RecentChanges)+1-maxRecentChanges, 0):], recentChange{entry, now})
	s.recordDepartures(p, epoch)
	info.Active, info.IsComplete, info.Exclusion = epoch, false, nil
	p.EpochChangedAt = now
	s.observer.OnEpochActivated(p, entry)
}

func (s *State) replaceByChildren(parent *Partition) {
	parent.IsRetired = true
	s.setPlan(parent, nil)
	s.ApplyCounters.Splits++
	for _, id := range parent.GetID().Children() {
		record := parent.CloneVT()
		record.Info.Partition = uint64(id)
		child := s.addPartition(record)
		child.EpochChangedAt = parent.EpochChangedAt
		s.observer.OnChildAdded(parent, child)
		s.publishPartition(child)
	}
}

// publishPartition gives the changed p a new revision.
func (s *State) publishPartition(p *Partition) {
	p.Info.Revision = s.Revision
	s.logChange(Change{Partition: p})
	s.setIndexed(p, true)
	s.observer.OnPartitionChanged(p)
}
