package planner

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// doubtStagger separates the epochs that end the doubts of serving partitions, and maxDoubtSpread bounds their total time.
	doubtStagger   = time.Millisecond
	maxDoubtSpread = 10 * time.Second
)

// endDoubt begins an epoch, and returns true, if p is in doubt and the reports show that one can be activated.
// report is that of the serving owner, or nil.
func (r *reconciler) endDoubt(p *state.Partition, report *wire.CopyReport) bool {
	if !r.IsInDoubt(p) {
		return false
	}
	active := p.Info.Active
	owner := r.GetNode(active.Owner)
	if r.AssessHealth(p).IsServing {
		delay := time.Duration(p.Info.Partition%uint64(r.Partitions.Len())) * doubtStagger % maxDoubtSpread
		if !r.queue.hasReached(p, r.postponedUntil+delay) {
			return false
		}
	}
	epoch := state.NewEpoch(owner, active.Members)
	if report == nil || !r.successors.canActivate(p, owner, epoch) || r.mayServeDivergedCopy(p, owner) {
		// Only an owner that has had time to learn of the doubt loses its partition.
		isUninformed := func(id uint32) bool { return r.health.GetReport(r.GetNode(id)).GetDoubt() != r.Doubt }
		if slices.ContainsFunc(active.Members, isUninformed) && !r.queue.hasElapsed(p, 0, r.policy.SilenceTimeout) {
			return false
		}
		if epoch = r.successors.ChooseRecoveryEpoch(p, nil, false); epoch == nil {
			return false
		}
	}
	r.proposer.ProposeBegin(p, &wire.PartitionChange{Begin: epoch, Reason: "the controller may have lost changes"})
	return true
}
