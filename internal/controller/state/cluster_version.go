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
	s.ClusterVersion = max(s.ClusterVersion, ids.ClusterVersion(change.ClusterVersion))
	s.observer.OnClusterVersionRaised()
}
