// Package ownership decides which member should own a partition, from the states of the members and of their links.
// It is pure. An owner's defects do not depend on which member owns the partition now, and each change lowers them,
// so no situation causes a loop.
package ownership

import (
	"slices"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/placement"
)

// Defects is a set of what a member cannot do as the owner. A lower value is better.
type Defects uint8

const (
	// Undrainable is the defect of an owner that cannot replace a draining member.
	Undrainable Defects = 1 << iota
	// Slow is the defect of an owner that is marked as slow.
	Slow
	// Unrepairable is the defect of an owner that lacks a member, and cannot replace it.
	Unrepairable
	// Stopping is the defect of an owner that is about to exit.
	Stopping
	// Unavailable is the defect of an owner whose disk is stalled, or that reaches no other member.
	Unavailable
)

// defectsByUrgency starts with the defects that clients notice.
var defectsByUrgency = [...]Defects{Unavailable, Stopping, Slow, Unrepairable, Undrainable}

// Member is the state of one member.
type Member struct {
	IsStalled, IsStopping, IsSlow, IsDraining bool
	// CanReplace is set if the member, as the owner, could learn of a plan and send a copy to a spare node.
	CanReplace bool
	// CanSucceed is set if the member can take over from the present owner without a long wait.
	CanSucceed bool
}

// Situation describes the members of a partition. The first is the present owner.
type Situation struct {
	Members [placement.CopyCount]Member
	// Links has, for each member, the state of the link between the two others.
	Links [placement.CopyCount]health.LinkState
}

func getThird(a, b int) int { return 0 + 1 + 2 - a - b }

func (s *Situation) getLink(a, b int) health.LinkState { return s.Links[getThird(a, b)] }

func (s *Situation) isLinked(a, b int) bool {
	return s.getLink(a, b) == health.LinkUp || s.getLink(a, b) == health.LinkDegraded
}

// IsIsolated reports whether no link of member is known to work.
func (s *Situation) IsIsolated(member int) bool {
	return !s.isLinked(member, (member+1)%placement.CopyCount) && !s.isLinked(member, (member+2)%placement.CopyCount)
}

// Lacks reports whether there is evidence that member cannot store the entries of owner. If their link is unknown,
// the third member's link to member decides.
func (s *Situation) Lacks(owner, member int) bool {
	if member == owner {
		return false
	}
	return s.Members[member].IsStalled || s.getLink(owner, member) == health.LinkDown ||
		s.getLink(owner, member) == health.LinkUnknown && !s.isLinked(member, getThird(owner, member))
}

// LacksMember reports whether owner lacks either of the other members.
func (s *Situation) LacksMember(owner int) bool {
	return s.Lacks(owner, (owner+1)%placement.CopyCount) || s.Lacks(owner, (owner+2)%placement.CopyCount)
}

// GetDefects returns those that the member at the index owner has as the owner.
func (s *Situation) GetDefects(owner int) (defects Defects) {
	own := s.Members[owner]
	addIf := func(condition bool, defect Defects) {
		if condition {
			defects |= defect
		}
	}
	addIf(own.IsStalled || s.IsIsolated(owner), Unavailable)
	addIf(own.IsStopping, Stopping)
	addIf(!own.CanReplace && s.LacksMember(owner), Unrepairable)
	addIf(own.IsSlow, Slow)
	addIf(!own.CanReplace && slices.ContainsFunc(s.Members[:], func(m Member) bool { return m.IsDraining }), Undrainable)
	return defects
}

// Choose returns the indexes of the members that would be the best owners, and the most urgent defect that they end.
// It returns nil and 0 if the present owner is no worse than any member that can succeed it.
func (s *Situation) Choose() (successors []int, ended Defects) {
	present := s.GetDefects(0)
	best := present
	for index := 1; index < placement.CopyCount; index++ {
		member, defects := s.Members[index], s.GetDefects(index)
		// Only service and a third copy are worth an owner that must hand over again.
		isWorthwhile := !member.IsDraining || (present&^defects) >= Unrepairable
		switch {
		case !member.CanSucceed || defects >= Stopping || !isWorthwhile:
		case defects < best:
			successors, best = []int{index}, defects
		case defects == best && best < present:
			successors = append(successors, index)
		}
	}
	for _, defect := range defectsByUrgency {
		if present&^best&defect != 0 {
			return successors, defect
		}
	}
	return nil, 0
}
