package fsm

import (
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// GetClusterVersion returns the version in the applied state.
func (m *Machine) GetClusterVersion() ids.ClusterVersion { return m.ClusterVersion }

// RaiseClusterVersion makes a leader propose the highest version, up to groupVersion, that every node supports.
// groupVersion is the highest that every controller member supports.
func (m *Machine) RaiseClusterVersion(groupVersion ids.ClusterVersion) {
	if m.leader == nil || m.leader.planner.Proposer.IsVersionProposed || groupVersion <= max(m.ClusterVersion, ids.MinClusterVersion) {
		return
	}
	// A registration that applies first voids the change, and would leave a command that the earlier release cannot read.
	if len(m.leader.registrar.proposedNames) > 0 || m.leader.mayLackNodes() {
		return
	}
	version := groupVersion
	for _, n := range m.Nodes {
		if !n.Info.IsRemoved {
			version = min(version, m.leader.getSupportedVersion(n))
		}
	}
	if obstacle, _ := m.findMigrationObstacle(); version > m.ClusterVersion && obstacle == "" {
		m.leader.proposeClusterVersion(version)
	}
}

// mayLackNodes reports whether a recovery or a rollback can have lost nodes that the registry has yet to adopt.
// A migration adopts none.
func (l *leader) mayLackNodes() bool {
	return !l.IsMigrating() && (len(l.Nodes) == 0 || !l.health.HasAwaitedReports() || l.LacksPartitions())
}

// observeClusterVersion repeats a lost raise of the cluster version, which summary shows. Every process supported it.
func (l *leader) observeClusterVersion(summary *wire.ClusterSummary) {
	version := min(ids.ClusterVersion(summary.GetClusterVersion()), ids.MaxClusterVersion)
	if version > l.ClusterVersion && version >= ids.MinClusterVersion && !l.planner.Proposer.IsVersionProposed {
		l.proposeClusterVersion(version)
		// The election could not raise a doubt below that version.
		l.planner.Proposer.GetCommand().RaisesDoubt = version >= ids.ClusterVersion5
	}
}

func (l *leader) proposeClusterVersion(version ids.ClusterVersion) {
	l.planner.Proposer.IsVersionProposed = true
	command := l.planner.Proposer.GetCommand()
	// A member that was downgraded since its last message then stops, instead of skipping the change.
	command.FormatVersion = uint32(version)
	command.VersionChange = &wire.VersionChange{ClusterVersion: uint32(version), Revision: l.Revision}
}
