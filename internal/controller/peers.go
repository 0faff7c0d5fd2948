package controller

import (
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// peerState is what a member has observed of another.
type peerState struct {
	// address is the source of its last message.
	address      string
	heardAt      time.Duration
	isRecovering bool
	knownCommit  *wire.RaftPosition
	// heartbeatAnsweredAt shows, unlike heardAt, that both directions work.
	heartbeatAnsweredAt time.Duration
	// snapshotDeadline is the time at which an unacknowledged snapshot counts as lost.
	snapshotDeadline time.Duration
	// stableAt is the time from which a failure of the member postpones planned changes.
	stableAt time.Duration
	attestor shutdownAttestor
	// relayedRound is the last round that the member asked this one to relay, or 0.
	relayedRound uint64
	// lostIDs are the members that it ignored at its last message.
	lostIDs []uint64
	// maxVersion is the highest cluster version that the member supported in its last message.
	maxVersion    ids.ClusterVersion
	isDiskStalled bool
	// needsLeader is as in its last wire.ConsensusMessage.
	needsLeader bool
	zone        string
}

// peerTable records the other members' messages, and tells from them which members work.
type peerTable struct {
	clock interface{ Now() time.Duration }
	// store is only read, for the member's own ID and pending writes, and the IDs of the lost members.
	store *store
	byID  map[uint64]*peerState
}

func newPeerTable(h host.Host, s *store) peerTable {
	return peerTable{clock: h, store: s, byID: map[uint64]*peerState{}}
}

// find returns nil unless the member id has sent a message.
func (t *peerTable) find(id uint64) *peerState { return t.byID[id] }

// recordMessage returns the updated state of the sender of message.
func (t *peerTable) recordMessage(address string, message *wire.ConsensusMessage) *peerState {
	peer := t.find(message.From)
	if peer == nil {
		peer = &peerState{}
		t.byID[message.From] = peer
	}
	peer.address, peer.heardAt, peer.knownCommit = address, t.clock.Now(), message.Committed
	peer.maxVersion, peer.lostIDs = ids.ClusterVersion(message.MaxClusterVersion), message.LostIds
	peer.isDiskStalled, peer.needsLeader = message.IsDiskStalled, message.NeedsLeader
	if peer.zone != message.Zone {
		peer.zone = strings.Clone(message.Zone)
	}
	return peer
}

func (t *peerTable) isSelf(id uint64) bool { return id == t.store.state.Membership.GetId() }

func (t *peerTable) isLost(id uint64) bool { return slices.Contains(t.store.state.LostIds, id) }

// hasStalledDisk reports whether the member id is known to have a write that has waited for reportedStallTimeout.
func (t *peerTable) hasStalledDisk(id uint64) bool {
	if t.isSelf(id) {
		return t.store.getOldestWriteAge() >= reportedStallTimeout
	}
	peer := t.find(id)
	return peer != nil && peer.isDiskStalled
}

// wasHeardWithin reports whether the member id is this one, or sent a message within the last period.
func (t *peerTable) wasHeardWithin(id uint64, period time.Duration) bool {
	return t.getSilence(id) < period
}

// getSilence returns the time since the last message of the member id: 0 for this one, and the maximum if it has sent none.
func (t *peerTable) getSilence(id uint64) time.Duration {
	switch peer := t.find(id); {
	case t.isSelf(id):
		return 0
	case peer == nil:
		return math.MaxInt64
	default:
		return t.clock.Now() - peer.heardAt
	}
}

// listHeardAddresses returns, in no order, the addresses of the members that sent a message within the last period.
func (t *peerTable) listHeardAddresses(period time.Duration) (addresses []string) {
	for id, peer := range t.byID {
		if t.wasHeardWithin(id, period) {
			addresses = append(addresses, peer.address)
		}
	}
	return addresses
}

// isActive reports whether the member id takes part in Raft. Only a leader hears from every such member.
func (t *peerTable) isActive(id uint64) bool {
	peer := t.find(id)
	return t.wasHeardWithin(id, electionTicks*host.TickInterval) && (peer == nil || !peer.isRecovering) && !t.isLost(id)
}

// hasUnreachedVoter reports whether a voter of group answers no heartbeat.
// Otherwise no successor could do better than this leader.
func (t *peerTable) hasUnreachedVoter(group *wire.Group) bool {
	return slices.ContainsFunc(listVoters(group), func(voter *wire.GroupMember) bool {
		peer := t.find(voter.Id)
		return !t.isSelf(voter.Id) &&
			(peer == nil || t.clock.Now()-peer.heartbeatAnsweredAt >= electionTicks*host.TickInterval)
	})
}

// getGroupVersion returns the highest cluster version that every member of group is known to support, or 0.
func (t *peerTable) getGroupVersion(group *wire.Group) ids.ClusterVersion {
	version := ids.MaxClusterVersion
	for _, member := range group.Members {
		switch {
		case t.isSelf(member.Id):
		case t.isActive(member.Id):
			version = min(version, t.find(member.Id).maxVersion)
		default:
			return 0
		}
	}
	return version
}
