package controller

import (
	"slices"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

// A marker proves only that its directory has all that was written to it. The member may have run on another directory since.
// Such a run began without a valid marker, and so raised the member's generation on the members that answered its last probe.
// A start with a valid marker therefore asks enough members to meet one of those, and recovers if it hears of a higher generation.
// That many are needed for a majority anyway, but a follower needs a link only to the leader. So a member that answers also
// relays the probe to the others, and their replies back. spec/controller.pml checks this.

func findGeneration(generations []*wire.MemberGeneration, id uint64) *wire.MemberGeneration {
	if index := slices.IndexFunc(generations, func(other *wire.MemberGeneration) bool { return other.Id == id }); index >= 0 {
		return generations[index]
	}
	return nil
}

func (m *Member) getGeneration(id uint64) uint64 {
	return findGeneration(m.store.state.Generations, id).GetGeneration()
}

// setGeneration also drops the generations of removed members.
func (m *Member) setGeneration(id, generation uint64) {
	state := m.store.state
	state.Generations = slices.DeleteFunc(state.Generations, func(other *wire.MemberGeneration) bool {
		return other.Id == id || isRemoved(m.newestGroup, other.Id)
	})
	state.Generations = append(state.Generations, &wire.MemberGeneration{Id: id, Generation: generation})
}

// raiseGeneration supersedes every directory of this member of which it has heard.
func (m *Member) raiseGeneration() {
	m.setGeneration(m.getID(), max(m.getGeneration(m.getID()), m.announcedGeneration)+1)
}

// learnGenerations stores those of a peer's message. A reply to that message queues behind the write.
func (m *Member) learnGenerations(generations []*wire.MemberGeneration) {
	hasChanged := false
	for _, other := range generations {
		if other.Id == m.getID() {
			m.announcedGeneration = max(m.announcedGeneration, other.Generation)
		} else if other.Generation > m.getGeneration(other.Id) && !isRemoved(m.newestGroup, other.Id) {
			m.setGeneration(other.Id, other.Generation)
			hasChanged = true
		}
	}
	if hasChanged {
		m.store.saveState()
	}
}

// voidSupersededMarker makes a member that has not yet rejoined recover, if it has run on another directory.
func (m *Member) voidSupersededMarker() {
	if state := m.store.state; m.node == nil && !state.IsRecovering && m.announcedGeneration > m.getGeneration(m.getID()) {
		m.logger.Warn("the member has run on another data directory since; asking the other members")
		state.IsRecovering, state.Shutdown = true, nil
		m.store.saveState()
	}
}

// isConfirmingMarker reports whether the member has started with a valid marker, and waits only to hear its generation.
func (m *Member) isConfirmingMarker() bool {
	return m.node == nil && !m.store.state.IsRecovering && m.store.state.Shutdown == nil
}

// countMarkerConfirmations returns the number of other voters that includes one of each majority without this member.
func (m *Member) countMarkerConfirmations(voters []*wire.GroupMember) int {
	otherCount := len(voters)
	if slices.ContainsFunc(voters, func(voter *wire.GroupMember) bool { return voter.Id == m.getID() }) {
		otherCount--
	}
	return max(otherCount-getMajority(len(voters)), 0) + 1
}

// relayProbe asks the other voters on behalf of the member originID, which confirms its marker in round.
func (m *Member) relayProbe(originID, round uint64) {
	m.peers.find(originID).relayedRound = round
	probe := &wire.Probe{Round: round, IsRecovering: m.node == nil}
	for _, voter := range listVoters(m.newestGroup) {
		if voter.Id != originID && voter.Id != m.getID() {
			m.send(voter.Address, host.ChannelDiscovery, &wire.ConsensusMessage{Probe: probe})
		}
	}
}

// relayReply passes on a reply to relayProbe. This member has learned the generations of the member from, and sends them too.
func (m *Member) relayReply(from uint64, reply *wire.ProbeReply) {
	for _, origin := range m.newestGroup.Members {
		if peer := m.peers.find(origin.Id); peer != nil && reply.Round != 0 && peer.relayedRound == reply.Round {
			reply.RelayedFrom = from
			m.send(origin.Address, host.ChannelMain, &wire.ConsensusMessage{ProbeReply: reply})
		}
	}
}

// handleRelayedReply counts reply only toward a marker. A recovery's claim and fence reach members directly.
func (m *Member) handleRelayedReply(reply *wire.ProbeReply) {
	if m.voidSupersededMarker(); m.isConfirmingMarker() && !m.peers.isLost(reply.RelayedFrom) {
		m.handleRecoveryReply(reply.RelayedFrom, reply)
	}
}

func (m *Member) resumeWithMarker() {
	m.recovery = nil
	m.startRaft()
	// Two members that have just restarted could otherwise depose a working leader before its next heartbeat.
	m.scheduleCampaign(2 * heartbeatTicks)
}
