package controller

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	maxMessageBytes    = 1 << 20
	maxInflightAppends = 64
)

// raftStorage serves entries from memory, and takes a snapshot only when a follower needs one.
// Such a snapshot is current, so it includes a member that was just added.
type raftStorage struct {
	*raft.MemoryStorage
	member *Member
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.member.store.state
	hardState := &raftpb.HardState{Term: new(state.Term), Vote: new(state.Vote), Commit: new(state.CommitIndex)}
	return hardState, newConfState(s.member.group), nil
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	content := s.member.takeSnapshot()
	data, err := content.MarshalVT()
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{
		ConfState: newConfState(content.Group), Term: new(content.Position.Term), Index: new(content.Position.Index),
	}}, err
}

// leaderView is what the machine was last told.
type leaderView struct {
	term, leaderID, groupVersion uint64
	// isLeader is set once the member has applied an entry of the term that it leads, and has completed its termProof.
	isLeader bool
}

func (m *Member) startRaft() {
	m.node = mustSucceed(raft.NewRawNode(&raft.Config{
		ID: m.getID(), Storage: raftStorage{m.store.memory, m}, Applied: m.applied.Index,
		ElectionTick: quorumCheckTicks, HeartbeatTick: heartbeatTicks, PreVote: true, CheckQuorum: true,
		MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightAppends,
		AsyncStorageWrites: true, DisableProposalForwarding: true, StepDownOnRemoval: true,
		Logger: newRaftLogger(m.logger),
	}))
	m.scheduleCampaign(0)
}

// processReady handles all that Raft has queued.
func (m *Member) processReady() {
	for m.node != nil && !m.isStopped && m.node.HasReady() {
		ready := m.node.Ready()
		m.publishView()
		m.confirmations.confirmCalls(ready.ReadStates)
		var delayed []*raftpb.Message
		for _, message := range ready.Messages {
			switch {
			case message.GetType() == raftpb.MsgStorageAppend:
				m.storeAppend(message)
			case message.GetType() == raftpb.MsgStorageApply:
				m.applyCommitted(message)
			case m.mustFollowWrite(message):
				delayed = append(delayed, message)
			default:
				m.deliver(message)
			}
		}
		if len(delayed) > 0 {
			m.store.enqueue(&write{onDurable: func() { m.deliver(delayed...) }})
		}
	}
}

// mustFollowWrite reports whether message may be sent only once the member's earlier writes are durable.
func (m *Member) mustFollowWrite(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgVote:
		// The library can elect a candidate by the others' votes alone. If it then crashed before its term
		// was durable, it could lead the same term twice.
		return true
	case raftpb.MsgApp:
		// A learner cannot campaign, so after a power loss its position must not be a floor that no voter reaches.
		return findMemberByID(m.group, message.GetTo()).GetIsLearner()
	default:
		return false
	}
}

func (m *Member) storeAppend(message *raftpb.Message) {
	w := &write{entries: message.GetEntries()}
	if state := (&raftpb.HardState{Term: message.Term, Vote: message.Vote, Commit: message.Commit}); !raft.IsEmptyHardState(state) {
		w.hardState = state
	}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		w.snapshot = mustSucceed(decodeSnapshot(snapshot))
	}
	w.onDurable = func() {
		if w.snapshot != nil {
			m.installSnapshot(w.snapshot)
		}
		m.clearFloorIfReached()
		m.deliver(message.GetResponses()...)
	}
	m.store.enqueue(w)
}

func decodeSnapshot(snapshot *raftpb.Snapshot) (*wire.ControllerSnapshot, error) {
	content, index := &wire.ControllerSnapshot{}, snapshot.GetMetadata().GetIndex()
	if err := content.UnmarshalVT(snapshot.GetData()); err != nil {
		return nil, fmt.Errorf("decode the snapshot at index %d: %w", index, err)
	}
	if content.Group == nil || content.Position.GetIndex() != index {
		return nil, fmt.Errorf("the snapshot at index %d has no group, or holds the state at index %d", index, content.Position.GetIndex())
	}
	return content, nil
}

func (m *Member) installSnapshot(snapshot *wire.ControllerSnapshot) {
	if err := m.restoreSnapshot(snapshot); err != nil {
		m.stop(err)
		return
	}
	m.logger.Info("installed the leader's snapshot", "index", snapshot.Position.Index)
	m.stats.InstalledSnapshotCount++
	m.store.releaseRecords()
	m.publishView()
}

func (m *Member) applyCommitted(message *raftpb.Message) {
	for _, entry := range message.GetEntries() {
		if err := m.applyEntry(entry); err != nil {
			m.stop(err)
			return
		}
	}
	m.deliver(message.GetResponses()...)
	m.advanceTermProof()
	m.publishView()
	m.saveSnapshotIfDue()
	m.shutDownIfRemoved()
}

// deliver passes Raft's messages to the member itself or to the network.
func (m *Member) deliver(messages ...*raftpb.Message) {
	for _, message := range messages {
		if message.GetTo() == m.getID() {
			m.step(message)
		} else {
			m.sendRaft(message)
		}
	}
}

// step ignores Raft's errors, which only say that it dropped the message.
func (m *Member) step(message *raftpb.Message) { _ = m.node.Step(message) }

// publishView tells the machine about a change of the leader or the group.
func (m *Member) publishView() {
	view := leaderView{groupVersion: m.newestGroup.Version}
	if m.node != nil {
		status := m.node.BasicStatus()
		view.term, view.leaderID = status.GetTerm(), status.Lead
		view.isLeader = status.RaftState == raft.StateLeader && m.proof.term == view.term && m.proof.isComplete
	}
	if view == m.view {
		return
	}
	if view.term != m.view.term {
		m.proposedGroupVersion = 0
	}
	if view.leaderID != raft.None && (view.leaderID != m.view.leaderID || view.term != m.view.term) {
		m.stats.LeaderChangeCount++
		m.logger.Info("the controller has a leader", "leader", findMemberByID(m.newestGroup, view.leaderID).GetName(), "term", view.term)
	}
	hasEndedLeadership := !view.isLeader || view.term != m.view.term
	hasBegunLeadership := view.isLeader && !m.view.isLeader
	m.view = view
	if hasEndedLeadership {
		m.redirectUnconfirmedCalls()
	}
	addresses := make([]string, len(m.newestGroup.Members))
	for index, member := range m.newestGroup.Members {
		addresses[index] = member.Address
	}
	m.machine.SetGroup(view.isLeader, m.getLeaderAddress(), addresses)
	if hasBegunLeadership && len(addresses) > 1 {
		m.postponePlans()
	}
}

// getLeaderAddress returns "" if no leader is known, or if the member itself is elected but not yet ready.
func (m *Member) getLeaderAddress() string {
	if m.view.leaderID == m.getID() && !m.view.isLeader {
		return ""
	}
	return m.getAddress(m.view.leaderID)
}

// canPropose reports whether Raft would append a proposal now, in the term that the machine knows.
func (m *Member) canPropose() bool {
	return m.view.isLeader && m.getTerm() == m.view.term && m.isLeadingWithoutTransfer()
}

func (m *Member) isLeadingWithoutTransfer() bool {
	status := m.node.BasicStatus()
	return status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None
}

func (m *Member) proposeCommands() {
	for m.canPropose() {
		command := m.machine.TakeProposal()
		if command == nil {
			return
		}
		assertSuccess(m.node.Propose(command))
	}
}
