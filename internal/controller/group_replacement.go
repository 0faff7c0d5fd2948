package controller

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// `epochkv controller recover` replaces a group that has lost its majority by a new one with an empty state, which its
// leader rebuilds from the nodes. The new group has a higher generation. Members exchange no Raft message across generations,
// nodes ignore a lower one, and a member that hears of a higher one leaves its group. See docs/internals/controller.md.

// maxGenerationStep bounds the random step to a new generation, which keeps the groups of concurrent recoveries apart.
const maxGenerationStep = 1 << 32

// groupID identifies one Raft group. Its zero value stands for none.
type groupID struct{ clusterID, generation uint64 }

func getGroupID(membership *wire.Membership) groupID {
	return groupID{membership.GetGenesis().GetClusterId(), membership.GetGenesis().GetGroupGeneration()}
}

func getReplyGroupID(reply *wire.ProbeReply) groupID { return getGroupID(reply.GetMembership()) }

func (g groupID) isReplacedBy(other groupID) bool {
	return g.clusterID != 0 && g.clusterID == other.clusterID && g.generation < other.generation
}

func (m *Member) getGroupGeneration() uint64 { return getGroupID(m.store.state.Membership).generation }

// observeGroupGeneration notes if envelope, from a member or a node, shows that a later group has replaced this member's.
func (m *Member) observeGroupGeneration(envelope *wire.Envelope) {
	other := groupID{envelope.ClusterId, envelope.GroupGeneration}
	if getGroupID(m.store.state.Membership).isReplacedBy(other) && other.generation > m.successor.generation {
		m.successor = other
	}
}

// leaveGroupIfReplaced waits for the pending writes, whose callbacks need the group.
func (m *Member) leaveGroupIfReplaced() {
	if m.machine != nil && m.successor.clusterID != 0 && m.store.isIdle() && !m.isStopping {
		m.logger.Warn("a recovery has replaced this member's group; leaving it")
		m.leaveGroup()
	}
}

// leaveGroup returns the member, whose store is idle, to the stage in which it belongs to no cluster.
func (m *Member) leaveGroup() {
	m.node = nil
	m.publishView()
	m.store.forgetGroup()
	*m = Member{
		config: m.config, host: m.host, logger: m.logger, random: m.random, store: m.store, newMachine: m.newMachine,
		peers: newPeerTable(m.host, m.store), survey: m.survey, successor: m.successor, stats: m.stats,
	}
	m.startDiscovery()
}

// forgetLostSuccessor lets a member that has left its group join an earlier one that has a leader, if neither replies nor
// the nodes show the later group. All its members can have returned to old disks.
func (m *Member) forgetLostSuccessor(replies map[string]*wire.ProbeReply) {
	if m.machine != nil || len(selectCurrentReplies(replies, m.successor)) > 0 ||
		slices.ContainsFunc(m.survey.listNodes(m.host.Now()), func(node nodeKind) bool { return node.group == m.successor }) {
		return
	}
	for _, reply := range replies {
		if reply.HasLeader && getReplyGroupID(reply).isReplacedBy(m.successor) {
			m.successor = groupID{}
		}
	}
}

// recoverGroup takes the next step of a recovery of the cluster clusterID, or of any if that is 0.
// As in a bootstrap, only the first of the peers forms the group, and the others then join it.
func (m *Member) recoverGroup(clusterID uint64) (waitingFor string, err error) {
	// A leader gets here only after a majority has confirmed it.
	switch {
	case m.view.leaderID == raft.None || m.successor.clusterID != 0:
	case !m.view.isLeader:
		return "", redirectError{m.getLeaderAddress()}
	case m.getGroupGeneration() == 0:
		return "", errors.New("the controller has a working majority, so there is nothing to recover: see `epochkv status`")
	default:
		return "", nil
	}
	if err := m.checkConfiguredGroup(); err != nil {
		return "", err
	}
	if first := m.config.Peers[0]; first.Name != m.config.Name {
		return "", redirectError{first.Address}
	}
	m.extendSurvey()
	genesis, waitingFor, err := m.planRecovery(clusterID)
	if genesis == nil {
		m.survey.lossSeenAt.Stop()
		return waitingFor, err
	}
	if m.host.Now()-m.survey.lossSeenAt.Start(m.host.Now()) < lossConfirmationTime || !m.store.isIdle() {
		return "the other nodes' reports", nil
	}
	m.survey.lossSeenAt.Stop()
	m.logger.Warn("forming a new group", "cluster_id", fmt.Sprintf("%016x", genesis.ClusterId), "generation", genesis.GroupGeneration)
	if m.machine != nil {
		m.leaveGroup()
	}
	m.enterCluster(genesis, genesis.Group.Members[0].Id)
	return waitingForLeader, nil
}

// planRecovery returns the genesis of the new group, or else what the recovery waits for, or why it must not go on.
func (m *Member) planRecovery(clusterID uint64) (genesis *wire.Genesis, waitingFor string, err error) {
	replies, silent := m.collectPeerReplies()
	if len(silent) > 0 {
		return nil, "an answer from " + formatList(silent), nil
	}
	latest := m.successor
	if current := selectCurrentReplies(replies, m.successor); len(current) > 0 {
		if waitingFor, err := m.checkGroupIsLost(current); waitingFor != "" || err != nil {
			return nil, waitingFor, err
		}
		latest = getReplyGroupID(current[0])
	}
	if clusterID != 0 && latest.clusterID != 0 && clusterID != latest.clusterID {
		return nil, "", fmt.Errorf("a member's data directory belongs to cluster %016x, not to %016x", latest.clusterID, clusterID)
	}
	return m.newRecoveryGenesis(groupID{max(clusterID, latest.clusterID), latest.generation})
}

// checkGroupIsLost returns neither result if the group of the peers that sent replies cannot elect a leader by itself.
func (m *Member) checkGroupIsLost(replies []*wire.ProbeReply) (waitingFor string, err error) {
	group, byID, hasEntries := &wire.Group{}, map[uint64]*wire.ProbeReply{}, false
	id := getReplyGroupID(replies[0])
	for _, reply := range replies {
		switch {
		case getReplyGroupID(reply) != id:
			return "", newDifferentClustersError(replies[0], reply)
		case reply.HasLeader:
			return "", redirectError{findMemberByID(reply.Group, reply.Membership.Id).GetAddress()}
		case reply.Group.GetVersion() > group.Version:
			group = reply.Group
		}
		byID[reply.Membership.Id], hasEntries = reply, hasEntries || reply.Last.GetIndex() > genesisIndex
	}
	isForming := !hasEntries && group.EqualVT(newInitialGroup(m.config.Peers))
	switch {
	case isForming || id.generation != 0 && retainsEveryCommit(group, byID):
		return waitingForLeader, nil
	case retainsEveryCommit(group, byID):
		return "", errors.New("enough members have their data, so there is nothing to recover: `epochkv status` shows what they wait for")
	default:
		return "", nil
	}
}

// newRecoveryGenesis returns the genesis of a group that replaces latest, from what the nodes have sent.
// latest has no cluster ID if any will do.
func (m *Member) newRecoveryGenesis(latest groupID) (genesis *wire.Genesis, waitingFor string, err error) {
	genesis = &wire.Genesis{InitialNodeCount: minInitialNodeCount, Group: newInitialGroup(m.config.Peers)}
	clusterIDs := map[uint64]bool{}
	for _, node := range m.survey.listNodes(m.host.Now()) {
		if latest.clusterID == 0 || latest.clusterID == node.group.clusterID {
			clusterIDs[node.group.clusterID] = true
			genesis.ClusterId, genesis.RootCount = node.group.clusterID, max(genesis.RootCount, node.rootCount)
			genesis.ClusterVersion = max(genesis.ClusterVersion, node.clusterVersion)
			genesis.AwaitsRestore = genesis.AwaitsRestore || node.hasRestore
			latest.generation = max(latest.generation, node.group.generation)
		}
	}
	switch version := ids.ClusterVersion(genesis.ClusterVersion); {
	case len(clusterIDs) == 0:
		return nil, fmt.Sprintf("a message from a node of the cluster: start one with %s among its --controllers", m.config.Address), nil
	case len(clusterIDs) > 1:
		return nil, "", fmt.Errorf("nodes of the clusters %016x call controller %q: select one with --cluster-id",
			slices.Sorted(maps.Keys(clusterIDs)), m.config.Name)
	case version < ids.ClusterVersion4:
		return nil, "", errors.New("the nodes are below cluster version 4, so they do not store the controller's state: " +
			"while they run their earlier release, take a backup with its command, and restore it into a new cluster")
	case version > ids.MaxClusterVersion:
		return nil, "", fmt.Errorf("the cluster has version %d, which controller %q does not support: upgrade it", version, m.config.Name)
	}
	genesis.GroupGeneration = latest.generation + 1 + m.random.Uint64N(maxGenerationStep)
	return genesis, "", nil
}
