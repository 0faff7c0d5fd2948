package controller

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxPendingWrites bounds the queue of a stalled disk. Beyond it, the other members' messages are dropped.
const maxPendingWrites = 1024

// getAddress returns the address of the member id, or "" if it is unknown.
func (m *Member) getAddress(id uint64) string {
	if member := findMemberByID(m.newestGroup, id); member != nil {
		return member.Address
	}
	if peer := m.peers.find(id); peer != nil {
		return peer.address
	}
	return ""
}

func (m *Member) send(address string, channel host.Channel, message *wire.ConsensusMessage) {
	if address == "" || m.isStopped {
		return
	}
	message.From, message.Committed = m.getID(), m.getKnownCommit()
	message.MaxClusterVersion = uint32(ids.MaxClusterVersion)
	message.Generations, message.LostIds = m.store.state.Generations, m.store.state.LostIds
	if m.machine != nil {
		message.AppliedIndex, message.HistoryDigest = m.applied.Index, m.machine.GetHistoryDigest()
	}
	message.IsDiskStalled, message.Zone = m.peers.hasStalledDisk(message.From), m.config.Zone
	message.NeedsLeader = m.followsStalledLeader() && !m.hearsMajorityWithout(m.view.leaderID)
	m.host.Send(address, channel, &wire.Envelope{
		ClusterId: m.GetClusterID(), GroupGeneration: m.getGroupGeneration(), ReplyAddress: m.config.Address,
		Consensus: mustSucceed(message.MarshalVT()),
	})
}

func (m *Member) sendRaft(message *raftpb.Message) {
	if m.involvesLeavingVoter(message) || holdsUncommittedPromotion(message) {
		return
	}
	channel := host.ChannelMain
	switch message.GetType() {
	case raftpb.MsgSnap:
		if m.isAheadOfLeader(message) {
			m.raiseTerm(m.getTerm() + 1)
			return
		}
		channel = host.ChannelBulk
		if peer := m.peers.find(message.GetTo()); peer != nil {
			peer.snapshotDeadline = m.host.Now() + snapshotTimeout + time.Duration(len(message.GetSnapshot().GetData()))*snapshotTimeoutPerByte
		}
	case raftpb.MsgVote, raftpb.MsgVoteResp:
		if !message.GetReject() {
			m.awaitElection(message.GetTerm())
		}
	}
	m.send(m.getAddress(message.GetTo()), channel,
		&wire.ConsensusMessage{Raft: mustSucceed(proto.Marshal(message)), ProvenDoubt: m.getSentProof(message)})
}

func (m *Member) handleConsensus(envelope *wire.Envelope) error {
	message, address := &wire.ConsensusMessage{}, envelope.ReplyAddress
	if err := message.UnmarshalVT(envelope.Consensus); err != nil {
		return fmt.Errorf("decode a controller member's message from %q: %w", address, err)
	}
	if reply := message.ProbeReply; reply != nil {
		m.handleDiscoveryReply(address, reply, ids.ClusterVersion(message.MaxClusterVersion))
		m.survey.recordPeer(address, reply, m.host.Now())
	}
	switch {
	case m.machine == nil:
		if message.Probe != nil {
			m.sendProbeReply(address, message.Probe.Round)
		}
	case envelope.ClusterId != m.GetClusterID() || envelope.GroupGeneration != m.getGroupGeneration():
		// The sender may join the cluster in the reply, which this member must therefore be unable to forget.
		if probe := message.Probe; probe != nil && m.store.getPendingCount() < maxPendingWrites {
			m.store.enqueue(&write{onDurable: func() { m.sendProbeReply(address, probe.Round) }})
		}
	case isRemoved(m.newestGroup, message.From):
		// The reply's group makes the sender exit.
		if message.ProbeReply == nil {
			m.sendProbeReply(address, 0)
		}
	case message.From != m.getID() && !m.peers.isLost(message.From) && m.store.getPendingCount() < maxPendingWrites:
		return m.handlePeerMessage(address, message)
	}
	return nil
}

func (m *Member) handlePeerMessage(address string, message *wire.ConsensusMessage) error {
	peer := m.peers.recordMessage(address, message)
	m.announcedCommit = getHigherPosition(m.announcedCommit, message.Committed)
	m.learnGenerations(message.Generations)
	switch {
	case message.Probe != nil:
		peer.isRecovering = message.Probe.IsRecovering
		peer.attestor.handleProbe(message.Probe)
		m.handleProbe(address, message.From, message.Probe)
		if message.Probe.RequestsRelay {
			m.relayProbe(message.From, message.Probe.Round)
		}
	case message.ProbeReply.GetRelayedFrom() != 0:
		m.handleRelayedReply(message.ProbeReply)
	case message.ProbeReply != nil:
		m.handleRecoveryReply(message.From, message.ProbeReply)
		m.handleShutdownReply(message.From, message.ProbeReply)
		m.relayReply(message.From, message.ProbeReply)
	default:
		peer.isRecovering = false
		raftMessage, err := decodeRaftMessage(message)
		if err != nil {
			return fmt.Errorf("invalid Raft message from %q: %w", address, err)
		}
		if raftMessage.GetType() == raftpb.MsgHeartbeatResp {
			peer.heartbeatAnsweredAt = peer.heardAt
		}
		if m.node != nil && m.removalCommit == nil && raftMessage.GetTo() == m.getID() {
			if m.isForked = m.isForked || m.isForkedFrom(message, raftMessage); !m.isForked {
				m.observeProof(message, raftMessage)
				m.handleRaftMessage(raftMessage)
			}
		}
	}
	return nil
}

func decodeRaftMessage(message *wire.ConsensusMessage) (*raftpb.Message, error) {
	decoded := &raftpb.Message{}
	if err := proto.Unmarshal(message.Raft, decoded); err != nil {
		return nil, err
	}
	if decoded.GetFrom() != message.From || decoded.GetTerm() == 0 || raft.IsLocalMsgTarget(message.From) {
		return nil, fmt.Errorf("member %d sent a message with sender %d and term %d", message.From, decoded.GetFrom(), decoded.GetTerm())
	}
	switch decoded.GetType() {
	case raftpb.MsgSnap:
		_, err := decodeSnapshot(decoded.GetSnapshot())
		return decoded, err
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return decoded, nil
	default:
		return nil, fmt.Errorf("members do not exchange type %v", decoded.GetType())
	}
}

// handleRaftMessage adds to Raft the rules that make it safe with an old or empty disk.
func (m *Member) handleRaftMessage(message *raftpb.Message) {
	term := m.getTerm()
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if isBelow(&wire.RaftPosition{Term: message.GetLogTerm(), Index: message.GetIndex()}, m.store.state.Floor) {
			return
		}
		// A candidate's term is then at most 1 above the durable terms of a majority, which a recovery reads.
		m.raiseTerm(message.GetTerm() - 1)
	case raftpb.MsgPreVoteResp:
		// The library would count a delayed grant for an earlier term.
		if !message.GetReject() && message.GetTerm() != term+1 {
			return
		}
	case raftpb.MsgTimeoutNow:
		if !m.canCampaign() {
			return
		}
	case raftpb.MsgHeartbeat:
		// A recovery's fence rules this out unless two disks were lost. The library would panic.
		// A new term makes the leader forget what this member had acknowledged.
		if lastIndex := m.store.getLastPosition().Index; message.GetTerm() >= term && message.GetCommit() > lastIndex {
			m.logger.Error("acknowledged entries are missing from the log", "acknowledged_index", message.GetCommit(), "last_index", lastIndex)
			m.raiseTerm(message.GetTerm() + 1)
		}
	}
	m.step(message)
	if status := m.node.BasicStatus(); status.Lead == message.GetFrom() && status.GetTerm() == message.GetTerm() {
		m.handleLeaderContact(status.Lead)
		if message.GetType() == raftpb.MsgHeartbeat && m.followsStalledLeader() {
			m.probeSilentVoters()
		}
	}
}
