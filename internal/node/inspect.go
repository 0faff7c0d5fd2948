package node

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
)

// CopyView is the state of one copy at one moment.
type CopyView struct {
	Partition routing.Partition
	Promised  ids.Epoch
	// IsCurrent is false for a recovering copy, and for every copy until the node has registered.
	IsCurrent, IsServing bool
	// IsProvisional is set while the node serves an epoch that it does not know to be active.
	IsProvisional           bool
	AppliedIndex, LastIndex ids.LogIndex
	// IsSplitting is set until the node has divided the records of the parent.
	IsSplitting bool
	// StateHash is the hash of the state at AppliedIndex, or 0 if IsSplitting is set.
	StateHash uint64
}

// AppendCopyViews appends a view of each copy that the node holds. It is called like a method of host.Process.
func (n *Node) AppendCopyViews(views []CopyView) []CopyView {
	return n.partitions.appendCopyViews(views)
}

func (s *partitionSet) appendCopyViews(views []CopyView) []CopyView {
	for _, p := range s.partitionList {
		if state := p.copy.GetState(); state.HasCopy {
			view := CopyView{
				Partition: p.id, Promised: state.Promised, IsCurrent: s.isRegistered() && p.copy.IsCurrent(), IsServing: p.serving != nil,
				IsProvisional: p.copy.IsServingProvisionally(),
				AppliedIndex:  p.store.AppliedIndex(), LastIndex: p.copy.Log().LastIndex(), IsSplitting: p.store.IsSplitting(),
			}
			if !view.IsSplitting { // StateHash would finish the split.
				view.StateHash = p.store.StateHash()
			}
			views = append(views, view)
		}
	}
	return views
}

// GetClusterVersion returns the highest cluster version that the node has learned of.
func (n *Node) GetClusterVersion() ids.ClusterVersion { return n.clusterVersion }
