package planner

import (
	"math"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// noHold is the holdEnd of a change whose reason no congestion causes, and endlessHold that of a partition that serves.
	noHold, endlessHold time.Duration = 0, math.MaxInt64
	// failoverHoldFactor is the multiple of SilenceTimeout after which an owner without any working link is replaced anyway.
	// Its links have stalled for 3 s before, and a partition must serve within 10 s.
	failoverHoldFactor = 2
)

// tryBegin proposes change and returns true, unless the owner of the latest epoch of p has only the congestion that the
// other nodes have too, and holdEnd has not passed. Their next reports repeat the decision.
func (r *reconciler) tryBegin(p *state.Partition, change *wire.PartitionChange, holdEnd time.Duration) bool {
	if holdEnd != noHold && r.health.SharesCongestion(p.GetLatestEpoch()) && (holdEnd == endlessHold || !r.queue.hasReached(p, holdEnd)) {
		return false
	}
	r.proposer.ProposeBegin(p, change)
	return true
}
