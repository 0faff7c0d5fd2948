package controller

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/epochkv/epochkv/internal/wire"
)

const (
	// maxMemberCount leaves room to add a replacement to a group of five before a member is removed.
	maxMemberCount = 6
	minVoterCount  = 2
	// maxPromotionLag is the number of committed entries that a learner may lack when it becomes a voter.
	maxPromotionLag = 16
	// lostSilence is how long a member must have been silent before it can be declared lost.
	lostSilence = time.Second
)

const waitingForCommit = "the group change to commit"

func (m *Member) addMember(peer Peer, expectedID uint64) (waitingFor string, err error) {
	if err := peer.Validate(); err != nil {
		return "", err
	}
	existing := findMember(m.group, func(member *wire.GroupMember) bool { return member.Name == peer.Name || member.Address == peer.Address })
	switch learner := findLearner(m.group); {
	case expectedID != 0 && isRemoved(m.group, expectedID):
		return "", fmt.Errorf("controller %q was removed while it was being added", peer.Name)
	case existing == nil && learner != nil:
		return "", fmt.Errorf("controller %q is still being added: start it, or remove it, before adding another", learner.Name)
	case existing == nil && len(m.group.Members) >= maxMemberCount:
		return "", fmt.Errorf("the group has %d members, which is the limit: remove one first", len(m.group.Members))
	case existing == nil:
		group := m.group.CloneVT()
		group.Members = append(group.Members, &wire.GroupMember{Id: group.NextId, Name: peer.Name, Address: peer.Address, IsLearner: true})
		group.NextId++
		m.proposeGroup(raftpb.ConfChangeAddLearnerNode, m.group.NextId, group)
		return waitingForCommit, nil
	case existing.Name != peer.Name || existing.Address != peer.Address:
		return "", fmt.Errorf("the group already has controller %q at %s: remove it first", existing.Name, existing.Address)
	case m.peers.isLost(existing.Id):
		return "", fmt.Errorf("controller %q was declared lost: remove it first", existing.Name)
	case existing.IsLearner && m.hasOutdatedBinary(existing.Id):
		return fmt.Sprintf("controller %q to run a binary that supports cluster version %d", peer.Name, m.machine.GetClusterVersion()), nil
	case existing.IsLearner:
		return fmt.Sprintf("controller %q to start at %s with an empty data directory, and to catch up", peer.Name, peer.Address), nil
	default:
		return "", nil
	}
}

// promoteLearner makes a learner that has caught up a voter. Since it is active, the larger quorum is available.
func (m *Member) promoteLearner() {
	learner := findLearner(m.group)
	if learner == nil || !m.peers.isActive(learner.Id) || m.hasOutdatedBinary(learner.Id) {
		return
	}
	if matchIndex := m.getMatchIndexes()[learner.Id]; matchIndex > genesisIndex && matchIndex+maxPromotionLag >= m.applied.Index {
		group := m.group.CloneVT()
		findLearner(group).IsLearner = false
		m.proposeGroup(raftpb.ConfChangeAddNode, learner.Id, group)
	}
}

// hasOutdatedBinary reports whether the member id would exit on applying the entries that it acknowledges.
func (m *Member) hasOutdatedBinary(id uint64) bool {
	peer := m.peers.find(id)
	return peer != nil && peer.maxVersion < m.machine.GetClusterVersion()
}

func (m *Member) removeMember(name string, expectedID uint64) (waitingFor string, err error) {
	member := findMemberByName(m.group, name)
	if member == nil || expectedID != 0 && member.Id != expectedID {
		return "", nil
	}
	// A rejection would not stop the commit.
	if slices.ContainsFunc(m.listPendingGroups(), func(group *wire.Group) bool { return isRemoved(group, member.Id) }) {
		return waitingForCommit, nil
	}
	group := m.group.CloneVT()
	group.Members = slices.DeleteFunc(group.Members, func(other *wire.GroupMember) bool { return other.Id == member.Id })
	if !member.IsLearner {
		if err := m.checkRemainingVoters(name, listVoters(group)); err != nil {
			return "", err
		}
	}
	if member.Id == m.getID() {
		m.transferLeadership(0)
		return "the transfer of its leadership", nil
	}
	m.proposeGroup(raftpb.ConfChangeRemoveNode, member.Id, group)
	return waitingForCommit, nil
}

func (m *Member) checkRemainingVoters(removedName string, voters []*wire.GroupMember) error {
	if len(voters) < minVoterCount {
		return fmt.Errorf("removing controller %q would leave %d voting members, and the minimum is %d: add a member first",
			removedName, len(voters), minVoterCount)
	}
	var inactive []string
	for _, voter := range voters {
		if !m.peers.isActive(voter.Id) || m.isDeclaredLost(voter.Id) {
			inactive = append(inactive, voter.Name)
		}
	}
	if len(voters)-len(inactive) >= getMajority(len(voters)) {
		return nil
	}
	err := fmt.Errorf("removing controller %q would leave no working majority of the %d other voting members: no answer from %s",
		removedName, len(voters), formatList(inactive))
	if m.election.leaderTicks < electionTicks {
		return notReadyError{err.Error()} // A new leader has not yet heard from every follower.
	}
	return err
}

// involvesLeavingVoter reports whether message would count its recipient toward a quorum although the sender's log removes it
// and leaves two voters. Such a quorum could exclude one of the two, whose report is all that the other's recovery gets.
// The recipient thus never stores its removal, and learns of it from the reply to its next message after the commit.
func (m *Member) involvesLeavingVoter(message *raftpb.Message) bool {
	var groups []*wire.Group
	switch message.GetType() {
	case raftpb.MsgApp:
		groups = listGroups(message.GetEntries())
	case raftpb.MsgPreVote, raftpb.MsgVote:
		groups = m.listPendingGroups()
	}
	return slices.ContainsFunc(groups, func(group *wire.Group) bool {
		return len(listVoters(group)) == minVoterCount && isRemoved(group, message.GetTo())
	}) && !findMemberByID(m.group, message.GetTo()).GetIsLearner()
}

// holdsUncommittedPromotion reports whether message would give a learner its promotion without the commit index that applies it.
// The learner could then be the only member with a later committed entry, and yet be unable to campaign.
// The promotion commits without it, and Raft then sends the entries again.
func holdsUncommittedPromotion(message *raftpb.Message) bool {
	return slices.ContainsFunc(message.GetEntries(), func(entry *raftpb.Entry) bool {
		if entry.GetType() != raftpb.EntryConfChange || entry.GetIndex() <= message.GetCommit() {
			return false
		}
		change, _, err := decodeGroupChange(entry)
		assertSuccess(err)
		return change.GetType() == raftpb.ConfChangeAddNode && change.GetNodeId() == message.GetTo()
	})
}

// proposeGroup proposes the successor of m.group, unless a change is pending. The caller repeats it until it is applied.
func (m *Member) proposeGroup(changeType raftpb.ConfChangeType, id uint64, group *wire.Group) {
	if !m.canPropose() || m.proposedGroupVersion > m.group.Version {
		return
	}
	group.Version++
	m.proposedGroupVersion = group.Version
	assertSuccess(m.node.ProposeConfChange(&raftpb.ConfChange{Type: changeType.Enum(), NodeId: new(id), Context: mustSucceed(group.MarshalVT())}))
}

// declareLost makes this member ignore another for good, and waives that member's reply in a recovery.
func (m *Member) declareLost(name string, id uint64) (waitingFor string, err error) {
	if waitingFor, err := m.checkLoss(name, id); waitingFor != "" || err != nil {
		return waitingFor, err
	}
	if member := findMemberByName(m.newestGroup, name); member != nil && !m.peers.isLost(member.Id) {
		m.logger.Warn("a controller member is declared lost", "member", name)
		m.store.state.LostIds = append(m.store.state.LostIds, member.Id)
		m.unsavedLossCount++
		m.store.enqueue(&write{savesState: true, onDurable: func() { m.unsavedLossCount-- }})
	}
	if m.unsavedLossCount > 0 {
		return "the declaration to become durable", nil
	}
	return "", nil
}

// checkLoss returns neither result if this member may declare the member name lost, or has no need to.
func (m *Member) checkLoss(name string, id uint64) (waitingFor string, err error) {
	member := findMemberByName(m.newestGroup, name)
	switch {
	case member == nil:
		return "", nil
	case id != 0 && id < member.Id:
		return "", fmt.Errorf("controller %q has been replaced since the request was made: its ID is %d, not %d", name, member.Id, id)
	case m.peers.isLost(member.Id):
		return "", nil
	case member.Id == m.getID():
		return "", fmt.Errorf("controller %q cannot declare itself lost", name)
	}
	pendingGroups := m.listPendingGroups()
	for _, group := range slices.Concat([]*wire.Group{m.newestGroup}, pendingGroups) {
		if err := m.checkSurvivors(member, group); err != nil && group.Version >= m.newestGroup.Version {
			return "", err
		}
	}
	switch {
	case m.view.isLeader && m.proposedGroupVersion > m.group.Version && len(pendingGroups) == 0:
		return "the proposed group change to become durable", nil
	case m.peers.wasHeardWithin(member.Id, lostSilence):
		return fmt.Sprintf("controller %q to be silent for %v", name, lostSilence), nil
	default:
		return "", nil
	}
}

// checkSurvivors returns an error unless group, which may be pending, keeps a majority without lost.
func (m *Member) checkSurvivors(lost *wire.GroupMember, group *wire.Group) error {
	voters := listVoters(group)
	survivors := slices.DeleteFunc(slices.Clone(voters), func(voter *wire.GroupMember) bool { return voter.Id == lost.Id || m.isDeclaredLost(voter.Id) })
	if len(survivors) >= getMajority(len(voters)) {
		return nil
	}
	condition := ""
	if group != m.newestGroup {
		condition = " after the change of the group that is in progress"
	}
	return fmt.Errorf("without controller %q only %d of %d voting members remain%s, which is no majority: "+
		"start it again, with an empty data directory if need be", lost.Name, len(survivors), len(voters), condition)
}

// isDeclaredLost reports whether this member or another is known to ignore the member id.
// A declaration that was interrupted can be stored on only some members.
func (m *Member) isDeclaredLost(id uint64) bool {
	return m.peers.isLost(id) || slices.ContainsFunc(m.newestGroup.GetMembers(), func(member *wire.GroupMember) bool {
		peer := m.peers.find(member.Id)
		return peer != nil && !m.peers.isLost(member.Id) && slices.Contains(peer.lostIDs, id)
	})
}

// getMatchIndexes returns, on a leader, the last index that is known to be durable on each member.
func (m *Member) getMatchIndexes() map[uint64]uint64 {
	indexes := map[uint64]uint64{}
	m.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { indexes[id] = progress.Match })
	return indexes
}
