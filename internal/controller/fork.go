package controller

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

// A member that is restored together with its marker can elect a leader that lacks commits. The nodes make that harmless,
// but a member that has those commits cannot follow: the library would panic, or take the two logs for the same.

// stopIfForked stops the member, and returns true, if a leader's message shows another history than the applied one.
func (m *Member) stopIfForked(message *wire.ConsensusMessage, raftMessage *raftpb.Message) bool {
	isFromLeader := raftMessage.GetType() == raftpb.MsgApp || raftMessage.GetType() == raftpb.MsgHeartbeat
	if !isFromLeader || raftMessage.GetTerm() < m.getTerm() {
		return false
	}
	isOtherEntry := func(term, index uint64) bool {
		ownTerm, err := m.store.memory.Term(index)
		return index <= m.applied.Index && (term > m.applied.Term || err == nil && ownTerm != term)
	}
	// Both histories can have the same terms. Their revisions differ, because each leader skips a random number.
	isForked := message.AppliedIndex == m.applied.Index && message.AppliedRevision != m.machine.GetRevision() ||
		isOtherEntry(message.Committed.GetTerm(), message.Committed.GetIndex()) ||
		isOtherEntry(raftMessage.GetLogTerm(), raftMessage.GetIndex()) ||
		slices.ContainsFunc(raftMessage.GetEntries(), func(entry *raftpb.Entry) bool { return isOtherEntry(entry.GetTerm(), entry.GetIndex()) })
	if isForked {
		m.stop(host.NewPermanentError("controller %q has applied entries that its leader lacks, as after a member's restore "+
			"together with its marker: start it with an empty data directory", m.config.Name))
	}
	return isForked
}
