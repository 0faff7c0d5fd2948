package records

import (
	"math"
	"time"
)

// NoDeadline is the deadline of a record that never expires.
const NoDeadline = time.Duration(math.MaxInt64)

// resetBound is the bound of a group that has not been scanned since ResetDue.
const resetBound = time.Duration(math.MinInt64)

// maxGroupsPerScan bounds the work of one CollectDue.
const maxGroupsPerScan = 256

// deadlineBounds holds lower bounds on the deadlines that CollectDue has yet to report.
// A renewal moves a deadline later and so changes no bound. Only CollectDue raises them.
type deadlineBounds struct {
	groups  []time.Duration
	overall time.Duration
	// scannedAt is the time of the last scan. No later deadline has been reported.
	scannedAt time.Duration
	// nextGroup is where the next scan starts, so that a steady flow of deadlines in some groups starves no other.
	nextGroup int
}

// GetDeadline returns the deadline of slot, which is NoDeadline if the slot has no record.
func (t *Table) GetDeadline(slot Slot) time.Duration {
	if slot >= t.slots.end {
		return NoDeadline
	}
	return t.slots.at(slot).deadline
}

// SetDeadline replaces the deadline of the record in slot.
func (t *Table) SetDeadline(slot Slot, deadline time.Duration) {
	state, group := t.slots.at(slot), int(slot/slotsPerGroup)
	if group == len(t.bounds.groups) {
		t.bounds.groups = append(t.bounds.groups, NoDeadline)
	}
	if isCovered := t.bounds.scannedAt < state.deadline && state.deadline <= deadline; !isCovered {
		t.bounds.groups[group] = min(t.bounds.groups[group], deadline)
		t.bounds.overall = min(t.bounds.overall, deadline)
	}
	state.deadline = deadline
}

// CollectDue appends some of the slots whose deadline is not after now to due, and takes O(1) time if there is none.
// Repeated calls report each such slot at least once after each write to it, and after each ResetDue.
func (t *Table) CollectDue(due []Slot, now time.Duration) []Slot {
	if t.bounds.overall > now {
		return due
	}
	t.bounds.scannedAt = max(t.bounds.scannedAt, now)
	overall, scannedCount := NoDeadline, 0
	group := t.bounds.nextGroup - 1
	for range t.bounds.groups {
		if group++; group >= len(t.bounds.groups) {
			group = 0
		}
		if t.bounds.groups[group] <= now {
			if len(due) >= slotsPerGroup || scannedCount == maxGroupsPerScan {
				t.bounds.nextGroup = group
				return due
			}
			due = t.scanGroup(due, group, now)
			scannedCount++
		}
		overall = min(overall, t.bounds.groups[group])
	}
	t.bounds.overall = overall
	return due
}

func (t *Table) scanGroup(due []Slot, group int, now time.Duration) []Slot {
	bound := NoDeadline
	states := t.slots.groups[group]
	if t.bounds.groups[group] == resetBound {
		for index := range states {
			if IsSuspended(states[index].deadline) {
				states[index].deadline = now
			}
		}
	}
	for index := range states {
		if deadline := states[index].deadline; deadline <= now {
			due = append(due, Slot(group*slotsPerGroup+index))
		} else {
			bound = min(bound, deadline)
		}
	}
	t.bounds.groups[group] = bound
	return due
}

// ResetDue makes CollectDue report again the slots that it has already reported, and the suspended ones.
func (t *Table) ResetDue() {
	for group := range t.bounds.groups {
		t.bounds.groups[group] = resetBound
	}
	t.bounds.overall = resetBound
}
