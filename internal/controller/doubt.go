package controller

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// Members without markers cannot tell a power loss from old disks, so a leader that they elect may lack committed commands.
// It commits a doubt before any other command, and the partitions then rely on nothing that the controller may have lost.
//
// A member is proven for a doubt if it has forgotten no commit since that doubt. A marker or a shutdown witness preserves that.
// A recovery takes it from the members that gave the floor, and a follower from a leader with which it has caught up.
// spec/doubt.pml checks this; see journal/doubt.md.

// followerProofTicks bounds the time for which a bootstrap waits for an absent voter.
const followerProofTicks = 300

// termProof is a member's evidence that it leads term with every commit.
type termProof struct {
	term uint64
	// votes holds the proven doubt, or nil, of each other member that has voted for this one, by Raft ID.
	// followers holds that of each member's last answer to a heartbeat.
	votes, followers map[uint64]*uint64
	// voterCount is the size of the group at the last of those votes.
	voterCount int
	// previousDoubt is the doubt that this leader has proposed to replace, or nil.
	previousDoubt *uint64
	// isComplete is set once the votes have proven the log, or the proposed doubt is applied.
	isComplete bool
}

func isProvenFor(provenDoubt *uint64, doubt uint64) bool {
	return provenDoubt != nil && *provenDoubt == doubt
}

// getTermProof returns the proof for the present term.
func (m *Member) getTermProof() *termProof {
	if term := m.getTerm(); m.proof.term != term {
		m.proof = termProof{term: term, votes: map[uint64]*uint64{}, followers: map[uint64]*uint64{}}
	}
	return &m.proof
}

// getSentProof returns the proven doubt that accompanies message, or nil.
func (m *Member) getSentProof(message *raftpb.Message) *uint64 {
	isFromLeader := message.GetType() == raftpb.MsgApp || message.GetType() == raftpb.MsgHeartbeat
	isAnswer := message.GetType() == raftpb.MsgVoteResp || message.GetType() == raftpb.MsgHeartbeatResp
	if isAnswer || isFromLeader && m.view.isLeader && message.GetTerm() == m.view.term {
		return m.store.state.ProvenDoubt
	}
	return nil
}

// observeProof takes the proven doubt from a vote, a follower or a leader. It precedes Raft's handling of raftMessage.
func (m *Member) observeProof(message *wire.ConsensusMessage, raftMessage *raftpb.Message) {
	switch {
	case raftMessage.GetType() == raftpb.MsgVoteResp:
		if raftMessage.GetTerm() == m.getTerm() && !raftMessage.GetReject() {
			proof := m.getTermProof()
			proof.votes[message.From], proof.voterCount = message.ProvenDoubt, len(listVoters(m.group))
		}
	case raftMessage.GetType() == raftpb.MsgHeartbeatResp:
		m.getTermProof().followers[message.From] = message.ProvenDoubt
	case message.ProvenDoubt == nil || raftMessage.GetTerm() < m.getTerm() || isProvenFor(m.store.state.ProvenDoubt, *message.ProvenDoubt):
	case m.applied.Index >= message.AppliedIndex && m.machine.GetDoubt() == *message.ProvenDoubt:
		m.saveProvenDoubt(message.ProvenDoubt)
	case m.store.state.ProvenDoubt != nil:
		// The member is about to acknowledge commands that a candidate with its earlier doubt can lack.
		m.saveProvenDoubt(nil)
	}
}

// saveProvenDoubt stores provenDoubt. Raft's votes and acknowledgements queue behind that write.
func (m *Member) saveProvenDoubt(provenDoubt *uint64) {
	m.store.state.ProvenDoubt = provenDoubt
	m.store.saveState()
}

// advanceTermProof lets an elected member serve as the leader, once its votes have proven its log or it has applied a new doubt.
func (m *Member) advanceTermProof() {
	if m.node == nil || m.node.BasicStatus().RaftState != raft.StateLeader || m.applied.Term != m.getTerm() {
		return
	}
	switch proof, doubt := m.getTermProof(), m.machine.GetDoubt(); {
	case proof.isComplete:
	case proof.previousDoubt != nil:
		proof.isComplete = doubt != *proof.previousDoubt
	case m.machine.GetClusterVersion() < ids.ClusterVersion5 || m.hasProvenMajority(doubt):
		proof.isComplete = true
	case m.isLeadingWithoutTransfer():
		m.logger.Warn("the votes do not prove that the controller has every change; each partition will begin a new epoch")
		proof.previousDoubt = &doubt
		assertSuccess(m.node.Propose(m.machine.EncodeDoubt()))
	}
	if doubt := m.machine.GetDoubt(); m.proof.isComplete && !isProvenFor(m.store.state.ProvenDoubt, doubt) {
		m.saveProvenDoubt(&doubt)
	}
}

func (m *Member) hasProvenMajority(doubt uint64) bool {
	provenCount := 0
	if isProvenFor(m.store.state.ProvenDoubt, doubt) {
		provenCount++
	}
	for _, vote := range m.proof.votes {
		if isProvenFor(vote, doubt) {
			provenCount++
		}
	}
	return provenCount >= getMajority(m.proof.voterCount)
}

// awaitsProvenFollowers reports whether a new leader has a voter whose next vote would raise another doubt.
func (m *Member) awaitsProvenFollowers() bool {
	return m.election.leaderTicks < followerProofTicks && slices.ContainsFunc(listVoters(m.group), func(voter *wire.GroupMember) bool {
		return voter.Id != m.getID() && !isProvenFor(m.proof.followers[voter.Id], m.machine.GetDoubt())
	})
}

// proveFloor returns the doubt for which the replies of the recovery round prove that floor covers every commit, or nil.
func (m *Member) proveFloor(floor *wire.RaftPosition) *uint64 {
	for _, voter := range listVoters(m.newestGroup) {
		if doubt := getProvenDoubt(m.recovery.replies[voter.Id]); doubt != nil && m.isFloorProvenFor(floor, *doubt) {
			return doubt
		}
	}
	return nil
}

func getProvenDoubt(reply *wire.ProbeReply) *uint64 {
	if reply == nil {
		return nil
	}
	return reply.ProvenDoubt
}

// isFloorProvenFor reports whether, in each group under which an entry can have committed, as many voters as computeFloor
// needs are proven for doubt and not above floor.
func (m *Member) isFloorProvenFor(floor *wire.RaftPosition, doubt uint64) bool {
	for _, group := range m.listRelevantGroups() {
		otherCount, provenCount := 0, 0
		for _, voter := range listVoters(group) {
			if voter.Id != m.getID() {
				otherCount++
			}
			if reply := m.recovery.replies[voter.Id]; isProvenFor(getProvenDoubt(reply), doubt) && !isBelow(floor, reply.Last) {
				provenCount++
			}
		}
		if !isBelow(floor, group.PendingAt) && provenCount < min(m.countFloorReplies(group), otherCount) {
			return false
		}
	}
	return true
}
