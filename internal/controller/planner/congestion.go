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
	failoverHoldFactor = 5
)

// tryBegin proposes change and returns true, unless the owner of the latest epoch of p has only the congestion that the
// other nodes have too, and holdEnd has not passed. Their next reports repeat the decision.
func (r *reconciler) tryBegin(p *state.Partition, change *wire.PartitionChange, holdEnd time.Duration) bool {
	if r.clock.Now() < holdEnd && r.health.SharesCongestion(p.GetLatestEpoch()) {
		return false
	}
	r.proposer.ProposeBegin(p, change)
	return true
}
