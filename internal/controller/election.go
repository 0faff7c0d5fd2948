package controller

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/epochkv/epochkv/internal/wire"
)

// Timeouts count ticks of host.TickInterval, so a member that was paused or starved does not suspect the leader.
const (
	heartbeatTicks = 5
	// leaseTicks is how long after the leader's last message a follower supports no other candidate.
	leaseTicks = 40
	// electionTicks is how long after the leader's last message the first follower campaigns.
	electionTicks = 50
	// staggerTicks separates the campaigns of successive followers, which makes split votes rare.
	staggerTicks = 4
	// preVoteRetryTicks is the minimum interval between pre-vote requests, which change no durable state.
	preVoteRetryTicks = 5
	// voteTicks is the minimum time that an election gets. It doubles with each failed one, up to maxVoteDoublings times.
	voteTicks        = 15
	maxVoteDoublings = 4
	// quorumCheckTicks is the period in which a leader must hear from a majority. It also bounds a transfer of leadership.
	quorumCheckTicks = 70
	// commitStallTicks is the time without a commit after which a leader yields to a follower that has uncommitted entries.
	// Members with stalled disks answer heartbeats, and that follower may reach others that the leader does not.
	commitStallTicks = 150
	// firstCommitStallTicks replaces it until the leader's first commit, so that slow disks do not make every successor yield.
	firstCommitStallTicks = 600
)

const (
	// diskStallTimeout is the age of a write at which a leader yields to a follower that has made more entries durable.
	diskStallTimeout = 500 * time.Millisecond
	// neededDiskStallTimeout replaces it if the other active voters are no majority. A follower may still reach one,
	// and has had the time since reportedStallTimeout to say that it does not.
	neededDiskStallTimeout = reportedStallTimeout + 250*time.Millisecond
	// A snapshot is sent again after snapshotTimeout plus the time that it needs at 5 MB/s.
	snapshotTimeout        = time.Second
	snapshotTimeoutPerByte = 200 * time.Nanosecond
)

// electionTimers replace the library's timers in a follower or candidate. The library draws its timeouts from
// crypto/rand, which a simulation cannot replay, and has no means to shorten them when the leader's connection is reset.
type electionTimers struct {
	// The ticks that remain.
	lease, campaign int
	lastLeaderID    uint64
	// voteTerm is the last term in which the member requested or granted a vote.
	voteTerm uint64
	// attemptCount counts such terms since the member last had a leader.
	attemptCount int
	// leaderTicks counts the ticks of the member's present leadership.
	leaderTicks int
	// stalledTicks counts those in which entries above stalledCommitIndex have waited for their commit.
	stalledTicks       int
	stalledCommitIndex uint64
}

func (m *Member) tickRaft() {
	if m.node.BasicStatus().RaftState == raft.StateLeader {
		m.tickLeader()
		return
	}
	m.election.leaderTicks, m.election.stalledTicks = 0, 0
	m.election.lease--
	m.election.campaign--
	if m.election.lease == 0 {
		assertSuccess(m.node.ForgetLeader())
	}
	m.adoptAnnouncedCommit()
	// A member with pending writes could win the pre-vote and then delay the election.
	if m.election.campaign <= 0 && m.canCampaign() && m.store.getPendingCount() == 0 {
		m.election.campaign = preVoteRetryTicks + m.random.IntN(preVoteRetryTicks)
		assertSuccess(m.node.Campaign())
	}
}

func (m *Member) tickLeader() {
	m.handleLeaderContact(m.getID())
	m.election.leaderTicks++
	m.advanceTermProof() // A transfer of the leadership can have prevented a proposal.
	// A member notices a stalled disk only in a write, so an idle group gets an empty entry.
	if m.host.Now()-m.store.enqueuedAt >= idleWriteInterval && m.store.isIdle() && m.canPropose() {
		assertSuccess(m.node.Propose(nil))
	}
	m.node.Tick()
	var ownMatch uint64
	var lostSnapshotIDs []uint64
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == m.getID() {
			ownMatch = progress.Match
		} else if peer := m.peers.find(id); progress.State == tracker.StateSnapshot && peer != nil && m.host.Now() >= peer.snapshotDeadline {
			lostSnapshotIDs = append(lostSnapshotIDs, id)
		}
	})
	for _, id := range lostSnapshotIDs {
		m.node.ReportSnapshot(id, raft.SnapshotFailure)
	}
	if m.view.isLeader && m.isDiskStalled() {
		m.transferLeadership(ownMatch + 1)
	}
	m.detectCommitStall()
	m.detectSilentMembers()
	m.promoteLearner()
}

// isDiskStalled reports whether the leader's oldest write justifies an election.
func (m *Member) isDiskStalled() bool {
	writeAge := m.store.getOldestWriteAge()
	if writeAge < diskStallTimeout {
		return false
	}
	mayReachMajority := func(voter *wire.GroupMember) bool {
		return voter.Id != m.getID() && m.peers.isActive(voter.Id) && !m.peers.find(voter.Id).needsLeader
	}
	return m.hearsMajorityWithout(m.getID()) ||
		writeAge >= neededDiskStallTimeout && slices.ContainsFunc(listVoters(m.group), mayReachMajority)
}

// hearsMajorityWithout reports whether the active voters other than id are a majority.
func (m *Member) hearsMajorityWithout(id uint64) bool {
	voters, activeCount := listVoters(m.group), 0
	for _, voter := range voters {
		if voter.Id != id && m.peers.isActive(voter.Id) {
			activeCount++
		}
	}
	return activeCount >= getMajority(len(voters))
}

func (m *Member) followsStalledLeader() bool {
	return m.view.leaderID != raft.None && !m.peers.isSelf(m.view.leaderID) && m.peers.hasStalledDisk(m.view.leaderID)
}

func (m *Member) detectCommitStall() {
	e, commitIndex := &m.election, m.node.BasicStatus().GetCommit()
	limit := commitStallTicks
	if !m.view.isLeader {
		limit = firstCommitStallTicks
	}
	if commitIndex != e.stalledCommitIndex || commitIndex >= m.store.getLastPosition().Index {
		e.stalledCommitIndex, e.stalledTicks = commitIndex, 0
	} else if e.stalledTicks++; e.stalledTicks >= limit && m.peers.hasUnreachedVoter(m.group) {
		m.transferLeadership(commitIndex + 1)
	}
}

func (m *Member) canCampaign() bool {
	self := findMemberByID(m.group, m.getID())
	return self != nil && !self.IsLearner && m.store.state.Floor == nil && !m.isStopping
}

func (m *Member) handleLeaderContact(leaderID uint64) {
	m.election.lease, m.election.lastLeaderID, m.election.attemptCount = leaseTicks, leaderID, 0
	m.scheduleCampaign(electionTicks)
}

// scheduleCampaign starts the next campaign after delayTicks, plus a stagger for each voter that goes first.
func (m *Member) scheduleCampaign(delayTicks int) {
	for _, member := range m.group.Members {
		if member.Id < m.getID() && member.Id != m.election.lastLeaderID && !member.IsLearner {
			delayTicks += staggerTicks
		}
	}
	m.election.campaign = delayTicks
}

// awaitElection postpones the member's own campaign while the election for term is decided.
func (m *Member) awaitElection(term uint64) {
	if term > m.election.voteTerm {
		ticks := voteTicks << min(m.election.attemptCount, maxVoteDoublings)
		m.election.campaign = max(m.election.campaign, ticks+m.random.IntN(ticks))
		m.election.voteTerm = term
		m.election.attemptCount++
	}
}

// handleUnreachable reacts to a reset connection. If the leader is alive, the other members reject the pre-vote.
func (m *Member) handleUnreachable(id uint64) {
	m.node.ReportUnreachable(id)
	if m.node.BasicStatus().Lead == id {
		assertSuccess(m.node.ForgetLeader())
		m.scheduleCampaign(1)
	}
}

// transferLeadership makes a leader yield to the most advanced active voter, if one has reached minimumIndex.
func (m *Member) transferLeadership(minimumIndex uint64) {
	if m.node == nil || !m.isLeadingWithoutTransfer() {
		return
	}
	successorID := raft.None
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != m.getID() && !progress.IsLearner && m.peers.isActive(id) && progress.Match >= minimumIndex {
			successorID, minimumIndex = id, progress.Match+1
		}
	})
	if successorID != raft.None {
		m.logger.Info("transferring the leadership", "successor", findMemberByID(m.group, successorID).GetName(),
			"oldest_write_age", m.store.getOldestWriteAge())
		m.node.TransferLeader(successorID)
	}
}

func (m *Member) getTerm() uint64 {
	if m.node == nil {
		return m.store.state.Term
	}
	return m.node.BasicStatus().GetTerm()
}

// raiseTerm makes the member a follower in term, unless it has reached term. It reports whether the term rose.
func (m *Member) raiseTerm(term uint64) bool {
	if term <= m.getTerm() {
		return false
	}
	if m.node == nil {
		m.store.state.Term, m.store.state.Vote = term, raft.None
		m.store.saveState()
	} else {
		// Raft adopts the term of any message. This type has no other effect on a member without a leader.
		m.step(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: new(term)})
	}
	return true
}
