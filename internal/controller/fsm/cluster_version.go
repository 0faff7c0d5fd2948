package fsm

import (
	"fmt"
	"slices"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// GetClusterVersion returns the version in the applied state.
func (m *Machine) GetClusterVersion() ids.ClusterVersion { return m.clusterVersion }

// RaiseClusterVersion makes a leader propose the highest version, up to groupVersion, that every node supports.
// groupVersion is the highest that every controller member supports.
func (m *Machine) RaiseClusterVersion(groupVersion ids.ClusterVersion) {
	if m.leader == nil || m.leader.proposer.isVersionProposed || groupVersion <= m.clusterVersion {
		return
	}
	// A registration that applies first voids the change, and would leave a command that the earlier release cannot read.
	if len(m.leader.registrar.proposedNames) > 0 {
		return
	}
	version := groupVersion
	for _, n := range m.nodes {
		switch {
		case n.Info.IsRemoved:
		case m.leader.health.isSilent(n):
			return // It may be restarting with the previous binary.
		default:
			version = min(version, ids.ClusterVersion(n.report.GetMaxClusterVersion()))
		}
	}
	if version <= m.clusterVersion {
		return
	}
	m.leader.proposer.isVersionProposed = true
	command := m.leader.proposer.getCommand()
	// A member that was downgraded since its last message then stops, instead of skipping the change.
	command.FormatVersion = uint32(version)
	command.VersionChange = &wire.VersionChange{ClusterVersion: uint32(version), Revision: m.revision}
}

func (m *Machine) applyVersionChange(change *wire.VersionChange) {
	if m.leader != nil {
		m.leader.proposer.isVersionProposed = false
	}
	if slices.ContainsFunc(m.nodes, func(n *node) bool { return n.Info.Incarnation > change.Revision }) {
		return
	}
	m.clusterVersion = max(m.clusterVersion, ids.ClusterVersion(change.ClusterVersion))
	if m.leader != nil {
		m.publisher.isEveryNodeOutdated, m.publisher.hasNewClusterVersion = true, true
		m.logger.Info("raised the cluster version", "cluster_version", m.clusterVersion)
	}
}

func (s *state) supportsClusterVersion(register *wire.Register) bool {
	return max(ids.ClusterVersion(register.MaxClusterVersion), ids.ClusterVersion1) >= s.clusterVersion
}

func checkFormatVersion(kind string, index uint64, version uint32) error {
	if ids.ClusterVersion(version) > ids.MaxClusterVersion {
		return fmt.Errorf("the controller %s at index %d has format version %d, and this binary reads up to %d: upgrade it",
			kind, index, version, ids.MaxClusterVersion)
	}
	return nil
}
