package controller

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// discoveryTimeout is how long a round waits for every peer before it decides on the replies that it has.
const discoveryTimeout = time.Second

// discovery asks the configured peers for their cluster: until a member with an empty data directory has joined it,
// and until any other member has found one peer of its own cluster.
type discovery struct {
	isFinished bool
	round      uint64
	deadline   time.Duration
	// replies and lastReplies hold the present round's and the last round's replies, by address.
	replies, lastReplies map[string]*wire.ProbeReply
	// maxVersions holds the highest cluster version that each of their senders supports.
	maxVersions map[string]ids.ClusterVersion
	// joinFailure says why the member could not join the cluster that the last round found.
	joinFailure error
}

func (m *Member) startDiscovery() {
	m.discovery = discovery{maxVersions: map[string]ids.ClusterVersion{}}
	m.startDiscoveryRound()
}

func (m *Member) startDiscoveryRound() {
	d := &m.discovery
	d.round, d.deadline, d.replies = m.random.Uint64(), m.host.Now()+discoveryTimeout, map[string]*wire.ProbeReply{}
}

func (m *Member) tickDiscovery() {
	d := &m.discovery
	if !d.isFinished && m.host.Now() >= d.deadline {
		m.finishDiscoveryRound()
	}
	if d.isFinished {
		return
	}
	probe := &wire.Probe{Round: d.round, IsRecovering: m.node == nil}
	for _, address := range m.config.listOtherAddresses() {
		m.send(address, host.ChannelDiscovery, &wire.ConsensusMessage{Probe: probe})
	}
}

func (m *Member) handleDiscoveryReply(address string, reply *wire.ProbeReply, maxVersion ids.ClusterVersion) {
	d := &m.discovery
	if d.isFinished || reply.Round != d.round {
		return
	}
	d.replies[address], d.maxVersions[address] = reply, maxVersion
	if m.machine != nil && getReplyClusterID(reply) == m.GetClusterID() {
		d.isFinished = true
	} else if len(d.replies) >= len(m.config.listOtherAddresses()) {
		m.finishDiscoveryRound()
	}
}

func getReplyClusterID(reply *wire.ProbeReply) uint64 {
	return reply.GetMembership().GetGenesis().GetClusterId()
}

// selectCurrentReplies returns, in the order of their addresses, the replies from members of a group that neither
// successor nor the group of another reply has replaced.
func selectCurrentReplies(replies map[string]*wire.ProbeReply, successor groupID) (current []*wire.ProbeReply) {
	groups := []groupID{successor}
	for _, reply := range replies {
		groups = append(groups, getReplyGroupID(reply))
	}
	for _, address := range slices.Sorted(maps.Keys(replies)) {
		if group := getReplyGroupID(replies[address]); group.clusterID != 0 && !slices.ContainsFunc(groups, group.isReplacedBy) {
			current = append(current, replies[address])
		}
	}
	return current
}

func (m *Member) finishDiscoveryRound() {
	d := &m.discovery
	m.forgetLostSuccessor(d.replies)
	inCluster := selectCurrentReplies(d.replies, m.successor)
	d.lastReplies = d.replies
	m.startDiscoveryRound()
	switch {
	case len(inCluster) == 0:
		d.joinFailure = nil
	case m.machine == nil:
		err := m.joinCluster(inCluster)
		if err != nil && (d.joinFailure == nil || d.joinFailure.Error() != err.Error()) {
			m.logger.Warn("cannot join the peers' cluster yet", "reason", err)
		}
		d.joinFailure = err
	case len(inCluster) >= getMajority(len(m.config.Peers)):
		m.stop(host.NewPermanentError("the data directory of controller %q belongs to cluster %016x, but its peers belong to cluster %016x",
			m.config.Name, m.GetClusterID(), getReplyClusterID(inCluster[0])))
	}
}

// joinCluster makes the member assume the Raft ID that its name has in the cluster of replies.
func (m *Member) joinCluster(replies []*wire.ProbeReply) error {
	newest := slices.MaxFunc(replies, func(a, b *wire.ProbeReply) int { return cmp.Compare(a.Group.GetVersion(), b.Group.GetVersion()) })
	clusterID, self := getReplyClusterID(newest), findMemberByName(newest.Group, m.config.Name)
	for _, reply := range replies {
		if getReplyClusterID(reply) != clusterID {
			return newDifferentClustersError(newest, reply)
		}
		if slices.Contains(reply.LostIds, self.GetId()) {
			return fmt.Errorf("%q was declared lost in cluster %016x: finish `epochkv controller remove %[1]s --lost`, then add it again",
				m.config.Name, clusterID)
		}
	}
	if self == nil {
		return fmt.Errorf("%q is not a member of its peers' cluster %016x: run `epochkv controller add %[1]s --address %[3]s`",
			m.config.Name, clusterID, m.config.Address)
	}
	if self.Address != m.config.Address {
		return fmt.Errorf("the address of %q in cluster %016x is %s, not %s", self.Name, clusterID, self.Address, m.config.Address)
	}
	m.noteAppliedGroup(newest.Group)
	m.enterCluster(newest.Membership.Genesis, self.Id)
	return nil
}

func newDifferentClustersError(a, b *wire.ProbeReply) error {
	return fmt.Errorf("peers %q and %q belong to different clusters, %016x and %016x",
		a.Membership.Name, b.Membership.Name, getReplyClusterID(a), getReplyClusterID(b))
}

// enterCluster starts a member with an empty data directory at the genesis. It may have had a disk before, so it recovers.
func (m *Member) enterCluster(genesis *wire.Genesis, id uint64) {
	m.store.state.HasLostData = true
	m.startAtGenesis(genesis, id)
}

func (m *Member) startAtGenesis(genesis *wire.Genesis, id uint64) {
	m.store.state.Membership = &wire.Membership{Genesis: genesis, Id: id, Name: m.config.Name}
	m.store.enqueue(&write{discardsEntries: true})
	m.successor = groupID{}
	assertSuccess(m.restoreCommittedState(nil))
	m.discovery.isFinished = true
	m.logger.Info("entered the cluster", "cluster_id", fmt.Sprintf("%016x", genesis.ClusterId), "members", formatGroup(m.newestGroup))
	m.startRecovery()
	m.tickRecovery()
}

// checkConfiguredGroup returns an error unless this member can form a group with its configured peers.
func (m *Member) checkConfiguredGroup() error {
	if findMemberByName(newInitialGroup(m.config.Peers), m.config.Name) == nil {
		return errors.New("--peers of controller " + m.config.Name + " does not list that controller itself")
	}
	if count := len(m.config.Peers); count != 1 && count != 3 && count != 5 {
		return fmt.Errorf("--peers lists %d controllers: expected 3 or 5, or 1 for development", count)
	}
	return nil
}

// checkPeersForBootstrap returns the peers that the last round did not hear from, or an error if a peer rules out a bootstrap.
func (m *Member) checkPeersForBootstrap() (silent []string, err error) {
	group := newInitialGroup(m.config.Peers)
	if err := m.checkConfiguredGroup(); err != nil {
		return nil, err
	}
	for _, peer := range m.config.Peers {
		reply := m.discovery.lastReplies[peer.Address]
		switch {
		case peer.Name == m.config.Name:
		case reply == nil:
			silent = append(silent, peer.Name+" at "+peer.Address)
		case m.discovery.maxVersions[peer.Address] < ids.MaxClusterVersion:
			return nil, fmt.Errorf("controller %q does not support cluster version %d: run the same release on every member", peer.Name, ids.MaxClusterVersion)
		case len(reply.PendingGroups) != 1 || !reply.PendingGroups[0].EqualVT(group):
			return nil, fmt.Errorf("controllers %q and %q were started with different --peers; the first has %s",
				m.config.Name, peer.Name, formatGroup(group))
		}
	}
	return silent, nil
}

func formatGroup(group *wire.Group) string {
	items := make([]string, len(group.Members))
	for index, member := range group.Members {
		items[index] = member.Name + "=" + member.Address
		if member.IsLearner {
			items[index] += "(learner)"
		}
	}
	return strings.Join(items, ",")
}
