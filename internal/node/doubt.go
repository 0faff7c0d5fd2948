package node

import (
	"cmp"

	"github.com/epochkv/epochkv/internal/wire"
)

// setDoubt takes the controller's doubt, which the copies compare with that of each epoch. See journal/doubt.md.
func (n *Node) setDoubt(doubt uint64) {
	n.doubt = doubt
	for _, s := range n.shards {
		s.replication.Doubt = doubt
	}
}

// applyDoubtChange ignores a change, which can be nil, that answers a report from before the last one that has applied.
func (n *Node) applyDoubtChange(change *wire.DoubtChange) {
	if change != nil && change.ReportedDoubt == n.doubt {
		n.setDoubt(change.Doubt)
		n.requestReport()
	}
}

// findPlacement returns the placement of the epochs that the node has stored, or nil if it has none.
func (s *partitionSet) findPlacement() *uint64 {
	for _, p := range s.partitionList {
		if records := p.copy.GetState().Records; records.GetActive() != nil {
			return &records.Active.Placement
		} else if len(records.GetPending()) > 0 {
			return &records.Pending[0].Placement
		}
	}
	return nil
}

// isForeign reports whether the epochs in info descend from another first placement than the stored ones.
// Their numbers then say nothing about the node's copies, which they must neither replace nor delete.
func (s *partitionSet) isForeign(info *wire.PartitionInfo) bool {
	placement := s.findPlacement()
	return placement != nil && *placement != cmp.Or(info.Active, info.Target).GetPlacement()
}
