package controller

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/wire"
)

// restoreCommittedState creates the machine from the genesis, from snapshot if it is not nil, and from the committed entries.
func (m *Member) restoreCommittedState(snapshot *wire.ControllerSnapshot) error {
	m.machine = m.newMachine(m)
	var err error
	if snapshot != nil {
		err = m.restoreSnapshot(snapshot)
	} else {
		m.applied = &wire.RaftPosition{Term: genesisTerm, Index: genesisIndex}
		m.setGroup(m.store.state.Membership.Genesis.Group)
		err = m.machine.Apply(genesisIndex, nil)
	}
	for _, entry := range m.store.getEntriesAfter(m.applied.Index) {
		if err == nil && entry.GetIndex() <= m.store.state.CommitIndex {
			err = m.applyEntry(entry)
		}
	}
	m.publishView()
	return err
}

func (m *Member) restoreSnapshot(snapshot *wire.ControllerSnapshot) error {
	m.applied, m.unsavedEntryCount, m.unsavedBytes = snapshot.Position, 0, 0
	m.setGroup(snapshot.Group)
	if err := m.machine.RestoreSnapshot(snapshot.Position.Index, snapshot.Machine); err != nil {
		return fmt.Errorf("restore the snapshot at index %d: %w", snapshot.Position.Index, err)
	}
	return nil
}

func (m *Member) applyEntry(entry *raftpb.Entry) error {
	command := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChange {
		if err := m.applyGroupChange(entry); err != nil {
			return err
		}
		command = nil
	}
	if err := m.machine.Apply(entry.GetIndex(), command); err != nil {
		return fmt.Errorf("apply the entry at index %d: %w", entry.GetIndex(), err)
	}
	m.applied = &wire.RaftPosition{Term: entry.GetTerm(), Index: entry.GetIndex()}
	m.unsavedEntryCount++
	m.unsavedBytes += len(entry.GetData())
	return nil
}

func (m *Member) applyGroupChange(entry *raftpb.Entry) error {
	change, group, err := decodeGroupChange(entry)
	if err != nil {
		return err
	}
	if group.Version != m.group.Version+1 {
		panic(fmt.Sprintf("group version %d at index %d follows version %d", group.Version, entry.GetIndex(), m.group.Version))
	}
	m.setGroup(group)
	if m.node != nil {
		m.logger.Info("the controller's group changed", "version", group.Version, "members", formatGroup(group))
		m.node.ApplyConfChange(change)
		// With a durable commit index, a recovery no longer needs reports from the previous configuration.
		m.store.saveState()
	}
	return nil
}

func (m *Member) setGroup(group *wire.Group) {
	m.group = group
	m.noteAppliedGroup(group)
}

// noteAppliedGroup records that some member has applied group.
func (m *Member) noteAppliedGroup(group *wire.Group) {
	if group.GetVersion() > m.newestGroup.GetVersion() {
		m.newestGroup = group
	}
}

func (m *Member) takeSnapshot() *wire.ControllerSnapshot {
	return &wire.ControllerSnapshot{Position: m.applied, Group: m.group, Machine: m.machine.MarshalSnapshot()}
}

func (m *Member) saveSnapshotIfDue() {
	tuning := m.config.Tuning
	isDue := m.unsavedEntryCount >= tuning.SnapshotEntryCount || m.unsavedBytes >= tuning.SnapshotBytes
	if isDue && m.store.canSaveSnapshot(m.applied.Index) {
		m.unsavedEntryCount, m.unsavedBytes = 0, 0
		m.stats.SavedSnapshotCount++
		m.store.saveSnapshot(m.takeSnapshot())
	}
}
