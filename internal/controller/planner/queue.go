package planner

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
)

// ReconcileQueue holds the partitions whose next step may have changed, or will change at a known time.
type ReconcileQueue struct {
	*planning
	// dirty holds the partitions to reconcile in the next Flush, and timed those to reconcile at their wakeAt.
	dirty, timed []*state.Partition
}

// MarkExpired makes the partitions dirty whose wakeAt has passed.
func (q *ReconcileQueue) MarkExpired() {
	now := q.clock.Now()
	q.timed = slices.DeleteFunc(q.timed, func(p *state.Partition) bool {
		if q.GetProgress(p).wakeAt <= now {
			q.GetProgress(p).isTimed = false
			q.MarkDirty(p)
		}
		return !q.GetProgress(p).isTimed
	})
}

// drainDirty calls reconcile for each dirty partition.
func (q *ReconcileQueue) drainDirty(reconcile func(*state.Partition)) {
	for _, p := range q.dirty {
		q.GetProgress(p).isDirty = false
		reconcile(p)
	}
	q.dirty = q.dirty[:0]
}

// MarkDirty makes the next decision include partitions.
func (q *ReconcileQueue) MarkDirty(partitions ...*state.Partition) {
	for _, p := range partitions {
		if !q.GetProgress(p).isDirty {
			q.GetProgress(p).isDirty = true
			q.dirty = append(q.dirty, p)
		}
	}
}

// hasElapsed reports whether duration has passed since start. If not, it schedules a reconciliation of p for that moment.
func (q *ReconcileQueue) hasElapsed(p *state.Partition, start, duration time.Duration) bool {
	return q.hasReached(p, max(start, q.health.ListeningSince)+duration)
}

// hasReached reports whether deadline has passed. If not, it schedules a reconciliation of p for that moment.
func (q *ReconcileQueue) hasReached(p *state.Partition, deadline time.Duration) bool {
	switch {
	case deadline <= q.clock.Now():
		return true
	case q.GetProgress(p).isTimed:
		q.GetProgress(p).wakeAt = min(q.GetProgress(p).wakeAt, deadline)
	default:
		q.GetProgress(p).isTimed, q.GetProgress(p).wakeAt = true, deadline
		q.timed = append(q.timed, p)
	}
	return false
}
