package records

import (
	"math"
	"slices"
	"time"
)

// A suspended record is not due until its set resumes it, it gets another deadline or is renumbered, or ResetDue is called.
// Its deadline is a value just below NoDeadline that identifies the set, so a new deadline leaves the set at no cost.

// IsSuspended reports whether deadline is that of a suspended record.
func IsSuspended(deadline time.Duration) bool {
	return deadline != NoDeadline && deadline >= NoDeadline-1-math.MaxUint32
}

// SuspendedSet finds the records that are suspended for one reason.
type SuspendedSet struct {
	// groups holds, in ascending order, each group of slots that has a member, and some that no longer have one.
	groups []uint32
	// ID should differ between the sets of a table. Sets with equal IDs can resume each other's records.
	ID uint32
	// prunedCount is the length of groups after the last removal of those without a member.
	prunedCount uint32
}

func (s *SuspendedSet) getDeadline() time.Duration { return NoDeadline - 1 - time.Duration(s.ID) }

// Suspend adds the record in slot to set.
func (t *Table) Suspend(slot Slot, set *SuspendedSet) {
	t.SetDeadline(slot, set.getDeadline())
	group := uint32(slot / slotsPerGroup)
	index, exists := slices.BinarySearch(set.groups, group)
	if exists {
		return
	}
	if set.groups = slices.Insert(set.groups, index, group); len(set.groups) > 2*int(set.prunedCount) {
		set.groups = slices.DeleteFunc(set.groups, func(group uint32) bool { return !t.hasMember(set, group) })
		set.prunedCount = uint32(len(set.groups))
	}
}

// HasSuspended reports whether set has a record.
func (t *Table) HasSuspended(set *SuspendedSet) bool {
	for last := len(set.groups) - 1; last >= 0 && !t.hasMember(set, set.groups[last]); last-- {
		set.groups = set.groups[:last]
	}
	return len(set.groups) > 0
}

// ResumeGroup gives deadline to the records of set in one group of slots. It reports whether set had a group left.
func (t *Table) ResumeGroup(set *SuspendedSet, deadline time.Duration) bool {
	last := len(set.groups) - 1
	if last < 0 {
		return false
	}
	group := set.groups[last]
	set.groups = set.groups[:last]
	for index, state := range t.getGroupStates(group) {
		if state.deadline == set.getDeadline() {
			t.SetDeadline(Slot(group*slotsPerGroup)+Slot(index), deadline)
		}
	}
	return true
}

func (t *Table) hasMember(set *SuspendedSet, group uint32) bool {
	deadline := set.getDeadline()
	return slices.ContainsFunc(t.getGroupStates(group), func(state slotState) bool { return state.deadline == deadline })
}

// getGroupStates returns nil for a group that the table has dropped.
func (t *Table) getGroupStates(group uint32) []slotState {
	if int(group) >= len(t.slots.groups) {
		return nil
	}
	return t.slots.groups[group]
}
