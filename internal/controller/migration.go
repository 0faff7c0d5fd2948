package controller

import (
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// migrationGuard keeps a member from running beside an earlier release below ids.MinClusterVersion.
// A member whose data directory is below that version first only listens for such a process, and writes nothing.
type migrationGuard struct {
	hasOldDirectory bool
	// listensUntil is the time at which the member starts, or 0 once it has started.
	listensUntil time.Duration
}

func (m *Member) isBelowMinVersion() bool {
	return m.machine != nil && m.machine.GetClusterVersion() < ids.MinClusterVersion
}

func (m *Member) isListening() bool { return m.migration.listensUntil != 0 }

func (m *Member) startListening() {
	m.migration = migrationGuard{hasOldDirectory: true, listensUntil: m.host.Now() + m.config.Tuning.MigrationDelay}
	m.logger.Info("the data directory needs a migration; checking that no earlier release is running",
		"cluster_version", m.machine.GetClusterVersion())
}

// tickListening probes the other members, and starts this one after Tuning.MigrationDelay.
func (m *Member) tickListening() {
	if m.host.Now() >= m.migration.listensUntil {
		m.migration.listensUntil = 0
		if err := m.start(); err != nil {
			m.stop(err)
		}
		return
	}
	for _, member := range m.group.Members {
		if member.Id != m.getID() {
			m.send(member.Address, host.ChannelDiscovery, &wire.ConsensusMessage{Probe: &wire.Probe{IsRecovering: true}})
		}
	}
}

// stopBesideEarlierRelease stops the member if envelope shows that an earlier release runs its cluster below
// ids.MinClusterVersion.
func (m *Member) stopBesideEarlierRelease(envelope *wire.Envelope) {
	if !m.isBelowMinVersion() || envelope.ClusterId != m.GetClusterID() {
		return
	}
	var version uint32
	var message wire.ConsensusMessage
	switch {
	case envelope.Report != nil && m.migration.hasOldDirectory:
		version = envelope.Report.MaxClusterVersion
	case envelope.Consensus == nil || message.UnmarshalVT(envelope.Consensus) != nil || isRemoved(m.newestGroup, message.From):
		return
	case m.migration.hasOldDirectory || m.node != nil && m.applied.Index >= m.announcedCommit.GetIndex():
		version = message.MaxClusterVersion
	default:
		return // A member that began with an empty data directory passes the early versions while it catches up.
	}
	if ids.ClusterVersion(version) < ids.MinMigratorVersion {
		m.stop(host.NewPermanentError("the cluster has version %d, and the process at %s runs an earlier release: %s",
			m.machine.GetClusterVersion(), envelope.ReplyAddress, ids.MigrationRemedy))
	}
}
