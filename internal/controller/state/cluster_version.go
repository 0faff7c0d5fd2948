package state

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// SupportsClusterVersion reports whether the process that sent register can run at the cluster version.
func (s *State) SupportsClusterVersion(register *wire.Register) bool {
	return max(ids.ClusterVersion(register.MaxClusterVersion), ids.ClusterVersion1) >= s.ClusterVersion
}

func checkFormatVersion(kind string, index uint64, version uint32) error {
	if ids.ClusterVersion(version) > ids.MaxClusterVersion {
		return fmt.Errorf("the controller %s at index %d has format version %d, and this binary reads up to %d: upgrade it",
			kind, index, version, ids.MaxClusterVersion)
	}
	return nil
}

func (s *State) applyVersionChange(change *wire.VersionChange) {
	s.observer.OnVersionChangeCommitted()
	if slices.ContainsFunc(s.Nodes, func(n *Node) bool { return n.Info.Incarnation > change.Revision }) {
		return
	}
	previous := s.ClusterVersion
	s.ClusterVersion = max(previous, ids.ClusterVersion(change.ClusterVersion))
	if previous < ids.ClusterVersion5 && s.ClusterVersion >= ids.ClusterVersion5 {
		s.publishEarlierNodeChanges()
		// No election below version 5 has proven the history. The doubt also gives every partition an epoch that a node
		// with the doubt 0, which a controller with images from version 4 would register, cannot join.
		// A migration registers no node before it has heard from all, so it needs that only for an empty or adopted map.
		if previous == ids.ClusterVersion4 || s.Partitions.Len() == 0 || s.Identity.IsRecovered() {
			s.raiseDoubt()
		}
	}
	s.observer.OnClusterVersionRaised()
}

// publishEarlierNodeChanges lets the nodes store the drains and the declarations of loss from before cluster version 4,
// which only the controller's records have.
func (s *State) publishEarlierNodeChanges() {
	for _, n := range s.Nodes {
		if (n.IsDraining || n.IsLost) && n.Info.DrainRevision == 0 {
			n.Info.DrainRevision = s.Revision
			s.publishNode(n)
		}
	}
}
