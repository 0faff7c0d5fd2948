package state

import (
	"slices"

	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// If a majority of the controller loses data, the map lacks committed changes. The nodes' seals keep that from doing
// harm, and adoptions add the changes again. See journal/epoch-records.md.

// NeedsAdoption reports whether the map lacks the split that created partition id, or the activation of its epoch active.
func (s *State) NeedsAdoption(id routing.Partition, active *wire.EpochInfo) bool {
	if coveringID, p, exists := s.Partitions.FindCovering(id); exists {
		return coveringID != id || active.Number > p.Info.Active.GetNumber()
	}
	children := id.Children()
	return !s.Partitions.IsSplit(id) || s.NeedsAdoption(children[0], active) || s.NeedsAdoption(children[1], active)
}

// applyAdoption applies adoption to partition id, or to its descendants.
func (s *State) applyAdoption(id routing.Partition, adoption *wire.Adoption) {
	if s.IsForeignPlacement(adoption.Active.Placement) {
		return
	}
	s.Placement = adoption.Active.Placement
	if s.Partitions.IsSplit(id) {
		for _, child := range id.Children() {
			s.applyAdoption(child, adoption)
		}
		return
	}
	for _, member := range adoption.Active.Members {
		s.ensureNode(member)
	}
	coveringID, p, exists := s.Partitions.FindCovering(id)
	switch {
	case !exists:
		p = s.addPartition(&wire.PartitionRecord{Info: &wire.PartitionInfo{Partition: uint64(id)}})
	case coveringID != id:
		s.withdrawRecord(p)
		s.replaceByChildren(p)
		s.applyAdoption(id, adoption)
		return
	case adoption.Active.Number <= p.Info.Active.GetNumber():
		return
	default:
		s.withdrawRecord(p)
	}
	if p.Info.Target.GetNumber() <= adoption.Active.Number {
		p.Info.Target = nil
	}
	p.Info.ResetEpoch, p.Reason = max(p.Info.ResetEpoch, adoption.ResetEpoch), "adopted from a node's records"
	p.MismatchedMembers = slices.DeleteFunc(p.MismatchedMembers, func(member uint32) bool {
		return !slices.Contains(adoption.Active.Members, member)
	})
	s.ApplyCounters.Adoptions++
	s.setActive(p, adoption.Active.CloneVT())
	s.publishPartition(p)
}

// withdrawRecord ends what was decided for p on the basis of an outdated record. A target stays, since a restarted node
// must promise it, but no process owns it any more.
func (s *State) withdrawRecord(p *Partition) {
	s.observer.OnPartitionChanging(p)
	s.setIndexed(p, false)
	s.setPlan(p, nil)
	p.Info.IsComplete, p.Info.Exclusion = false, nil
	if target := p.Info.Target; target != nil {
		target.OwnerIncarnation, target.IsSplit = 0, false
	}
}
