package controller

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

const lostMemberRemedy = "; if a member is gone for good, run `epochkv controller remove ID --lost`"

// reportedStallTimeout is the age of a write from which a member is neither ready nor healthy. Its followers then probe the other voters.
const reportedStallTimeout = 4 * time.Second

// idleWriteInterval is the time without an entry after which the leader proposes one.
const idleWriteInterval = 30 * time.Second

// Stats holds a member's metrics. The counts start at 0 with each process.
type Stats struct {
	// ClusterID is 0 while the member belongs to no cluster.
	ClusterID uint64
	// WaitingFor is empty if the member takes part in Raft.
	WaitingFor string
	// IsRecovering is set if that wait is for the reports of other members.
	IsRecovering bool
	// IsCatchingUp is set while the log may lack entries that the member acknowledged before it lost its disk.
	IsCatchingUp bool
	HasLeader    bool
	IsLeader     bool
	Term         uint64
	// LastIndex is the index of the last durable entry.
	LastIndex      uint64
	AppliedIndex   uint64
	SnapshotIndex  uint64
	MemberCount    int
	LogBytes       int64
	OldestWriteAge time.Duration

	LeaderChangeCount      uint64
	SavedSnapshotCount     uint64
	InstalledSnapshotCount uint64
	DiscardedLogCount      uint64
	WitnessedRestartCount  uint64

	Control fsm.Stats
}

// CheckReady returns an error unless the member votes, has a working disk, has caught up and knows a leader.
func (s Stats) CheckReady() error {
	switch {
	case s.OldestWriteAge >= reportedStallTimeout:
		return fmt.Errorf("the disk is stalled: a write has waited for %v", s.OldestWriteAge.Round(time.Second))
	case s.WaitingFor != "":
		return errors.New("waiting for " + s.WaitingFor)
	case !s.HasLeader:
		return errors.New("the controller has no leader")
	case s.IsCatchingUp:
		return errors.New("waiting for the leader's log")
	}
	return nil
}

// GetStats returns the member's metrics. It is called like a method of host.Process.
func (m *Member) GetStats() Stats {
	stats := m.stats
	stats.ClusterID, stats.WaitingFor = m.GetClusterID(), m.describeWait()
	if m.machine == nil {
		return stats
	}
	stats.HasLeader, stats.IsLeader, stats.Term = m.getLeaderAddress() != "", m.view.isLeader, m.getTerm()
	stats.LastIndex, stats.AppliedIndex, stats.SnapshotIndex = m.store.getLastPosition().Index, m.applied.Index, m.store.state.SnapshotIndex
	stats.MemberCount, stats.LogBytes, stats.OldestWriteAge = len(m.newestGroup.Members), m.store.log.DiskBytes(), m.store.getOldestWriteAge()
	stats.IsRecovering = m.node == nil && !m.isStopping
	stats.IsCatchingUp = m.store.state.Floor != nil
	stats.Control = m.machine.GetStats()
	if len(stats.Control.Zones) > 0 {
		m.GetGroupStatus().AddControllerChecks(stats.Control.Zones)
	}
	return stats
}

// GetGroupStatus returns the member's view of the group. It is called like a method of host.Process.
func (m *Member) GetGroupStatus() *wire.GroupStatus {
	status := &wire.GroupStatus{
		Name: m.config.Name, ClusterId: m.GetClusterID(), Term: m.getTerm(), WaitingFor: cmp.Or(m.describeWait(), m.describeBlockedElection()),
		Leader: findMemberByID(m.newestGroup, m.view.leaderID).GetName(),
	}
	var matchIndexes map[uint64]uint64
	if m.view.isLeader {
		matchIndexes = m.getMatchIndexes()
	}
	for _, member := range m.newestGroup.GetMembers() {
		status.Members = append(status.Members, &wire.GroupMemberStatus{
			Id: member.Id, Name: member.Name, Address: member.Address, State: m.describeState(member), MatchIndex: matchIndexes[member.Id],
			SilenceMs: uint64(m.peers.getSilence(member.Id).Milliseconds()), IsLearner: member.IsLearner,
			IsDiskStalled: m.peers.hasStalledDisk(member.Id), Zone: m.getZone(member.Id),
		})
	}
	return status
}

// getZone returns "" for a member that has sent no message.
func (m *Member) getZone(id uint64) string {
	if peer := m.peers.find(id); peer != nil {
		return peer.zone
	}
	if m.peers.isSelf(id) {
		return m.config.Zone
	}
	return ""
}

// probeSilentVoters lets a later status show which voters a follower reaches. Followers otherwise exchange no messages.
func (m *Member) probeSilentVoters() {
	if m.node == nil || m.view.isLeader || m.isStopping {
		return
	}
	for _, voter := range listVoters(m.newestGroup) {
		if !m.peers.wasHeardWithin(voter.Id, 2*heartbeatTicks*host.TickInterval) && !m.peers.isLost(voter.Id) {
			m.send(voter.Address, host.ChannelMain, &wire.ConsensusMessage{Probe: &wire.Probe{}})
		}
	}
}

func (m *Member) describeState(member *wire.GroupMember) string {
	wasHeard := m.peers.wasHeardWithin(member.Id, electionTicks*host.TickInterval)
	switch {
	case m.isDeclaredLost(member.Id):
		return "lost"
	case member.Id == m.view.leaderID:
		return "leader"
	case !wasHeard && m.view.isLeader:
		return "unreachable"
	case !wasHeard:
		return "unknown"
	case !m.peers.isActive(member.Id), member.Id == m.getID() && m.node == nil:
		return "recovering"
	case member.IsLearner:
		return "learner"
	default:
		return "follower"
	}
}

// describeWait says what keeps the member from taking part in Raft, or returns "" if it takes part.
func (m *Member) describeWait() string {
	switch {
	case m.node != nil:
		return ""
	case m.isStopping:
		return "its exit"
	case m.isListening():
		return "the end of its check that no earlier release is running"
	case m.hasLostMajority:
		return "`epochkv controller recover`, because a majority of the members has lost its data"
	case m.machine != nil && m.isConfirmingMarker():
		return "an answer from enough of " + formatList(m.listAwaitedMembers()) + " to form a majority"
	case m.store.state.Shutdown != nil && !m.store.state.IsRecovering:
		return "a report from " + formatList(m.listAwaitedMembers()) +
			", because it shut down while a voter was absent" + lostMemberRemedy
	case m.machine != nil:
		return "a report from " + formatList(m.listAwaitedMembers()) +
			", because it restarted without a valid marker" + lostMemberRemedy
	case m.discovery.joinFailure != nil:
		return "its admission: " + m.discovery.joinFailure.Error()
	case m.successor.clusterID != 0:
		return "a peer of the group that has replaced its own, or for `epochkv controller recover`"
	case len(m.survey.listNodes(m.host.Now())) > 0:
		return "a peer that belongs to the cluster of the nodes that call it, or for `epochkv controller recover`"
	default:
		return "`epochkv bootstrap`, or for a peer that belongs to a cluster"
	}
}

// describeBlockedElection names a member that cannot campaign although no voter may reach its position, or returns "".
func (m *Member) describeBlockedElection() string {
	if m.node == nil || m.view.leaderID != raft.None {
		return ""
	}
	for _, member := range m.newestGroup.Members {
		if m.mayBlockElection(member.Id) {
			return fmt.Sprintf("a leader, but controller %q may hold the only current log and has not applied its promotion; "+
				"if this lasts while every member runs, stop it and run `epochkv controller remove %[1]s --lost`, "+
				"which can lose the latest changes", member.Name)
		}
	}
	return ""
}

// mayBlockElection reports whether the member id has an unapplied promotion, and is this member or holds this one's floor.
func (m *Member) mayBlockElection(id uint64) bool {
	if id == m.getID() {
		return findMemberByID(m.group, id).GetIsLearner() && len(m.listPendingGroups()) > 0
	}
	if m.recovery == nil || m.store.state.Floor == nil {
		return false
	}
	reply := m.recovery.replies[id]
	isLastAdded := id+1 == m.newestGroup.NextId
	return isLastAdded && len(reply.GetPendingGroups()) > 0 && !isBelow(reply.Last, m.store.state.Floor)
}

func formatList(items []string) string { return strings.Join(items, ", ") }
