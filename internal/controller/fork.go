package controller

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/wire"
)

// Members that return with old disks can elect a leader that lacks committed entries, which another member has applied.
// Raft cannot repair that member, so it discards its log. The nodes supply what was lost. See journal/epoch-records.md.

// isForkedFrom reports whether a message of a leader contradicts the applied entries.
func (m *Member) isForkedFrom(message *wire.ConsensusMessage, raftMessage *raftpb.Message) bool {
	contradicts := func(term, index uint64) bool {
		return index <= m.applied.Index && term > m.applied.Term || index >= m.applied.Index && term < m.applied.Term
	}
	if raftMessage.GetTerm() < m.getTerm() {
		return false
	}
	switch raftMessage.GetType() {
	case raftpb.MsgApp:
		return contradicts(raftMessage.GetLogTerm(), raftMessage.GetIndex()) ||
			slices.ContainsFunc(raftMessage.GetEntries(), func(entry *raftpb.Entry) bool { return contradicts(entry.GetTerm(), entry.GetIndex()) })
	case raftpb.MsgSnap:
		metadata := raftMessage.GetSnapshot().GetMetadata()
		return contradicts(metadata.GetTerm(), metadata.GetIndex())
	case raftpb.MsgHeartbeat:
		// Both logs can have entries of one term, from two leaders.
		return message.AppliedIndex == m.applied.Index && message.HistoryDigest != m.machine.GetHistoryDigest()
	default:
		return false
	}
}

// isAheadOfLeader reports whether the receiver of snapshot has acknowledged more entries of this term than this leader has.
// Only the entries of a later term show it that its log has forked.
func (m *Member) isAheadOfLeader(snapshot *raftpb.Message) bool {
	return m.node.Status().Progress[snapshot.GetTo()].Match > snapshot.GetSnapshot().GetMetadata().GetIndex()
}

// discardLogIfForked waits for the pending writes, and then recovers like a member with an old disk.
func (m *Member) discardLogIfForked() {
	if !m.isForked || !m.store.isIdle() || m.isStopping {
		return
	}
	m.logger.Warn("the leader lacks entries that this member has applied; discarding the log", "applied_index", m.applied.Index)
	membership, group, lostIDs := m.store.state.Membership, m.newestGroup, m.store.state.LostIds
	m.leaveGroup()
	m.store.state.LostIds = lostIDs
	m.noteAppliedGroup(group)
	m.startAtGenesis(membership.Genesis, membership.Id)
	m.store.writeSnapshot(m.takeSnapshot(), func() {}) // It replaces the file of the discarded log.
	m.stats.DiscardedLogCount++
}
