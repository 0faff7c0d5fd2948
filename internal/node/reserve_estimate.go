package node

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// Below cluster version 4 the log cannot record a partition's reserve above a quota. Each replica then starts its own,
// as in release 0.3.0, so that it gets no further one as the next owner.

// updateReserve starts the reserve above a quota, and ends it if mayGrow is set. A replica first needs the owner's size.
func (p *partition) updateReserve(mayGrow bool) {
	if p.serving == nil && p.shard.clusterVersion >= ids.ClusterVersion4 {
		return
	}
	if p.store.IsSplitting() {
		p.reserveIndex = max(p.reserveIndex, p.copy.CommitIndex())
	} else if mayGrow || p.serving != nil || p.isInService() && p.hasCaughtUp && p.store.AppliedIndex() >= p.reserveIndex {
		p.store.SetMayGrow(mayGrow)
	}
}

// resetReserveIfBehind follows the copy's handling of message. Committed entries that it lacked may predate the quota.
func (p *partition) resetReserveIfBehind(message *wire.Append) {
	commitIndex := ids.LogIndex(message.CommitIndex)
	if p.shard.clusterVersion < ids.ClusterVersion4 && ids.Epoch(message.Epoch) == p.copy.GetState().Promised &&
		min(p.copy.Log().LastIndex(), ids.LogIndex(message.PreviousIndex)) < commitIndex {
		p.reserveIndex = commitIndex
		p.store.SetMayGrow(true)
	}
}
