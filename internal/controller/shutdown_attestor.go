package controller

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

// A recovery in a group of three needs both other voters. So a member that shuts down while one of them is absent makes
// the other its attestor (in messages and metrics, its witness): it leaves Raft, logs a random shutdown ID,
// and gives that ID to the attestor. A disk that ends with the ID is current for as long as the member has not rejoined.
// It never rejoins without a claim to the attestor, which reveals the ID to the first claim alone.
// spec/controller.pml checks this; see journal/absent-member.md.

const (
	// attestedVoterCount is the size of a group that uses attestors. In one of five, a recovery can bypass any member.
	attestedVoterCount = 3
	// absenceTimeout is the time without a message after which a voter counts as absent.
	absenceTimeout = time.Second
)

// shutdownHandshake is a stopping member's exchange with its attestor. It moves from an offer to the storing of the ID.
type shutdownHandshake struct {
	attestorID uint64
	// probe has the shutdown ID as its round. It has a token once the shutdown record is durable.
	probe      *wire.Probe
	isFinished bool
}

// shutdownAttestor is what a member holds, in memory only, as the attestor of one peer.
type shutdownAttestor struct {
	// token is 0 until the first offer, and after each claim. It keeps a delayed probe from storing a claimed ID again.
	token uint64
	// shutdownID is revealed only to probes of round: first the round that stored it, and then the one that claimed it.
	shutdownID, round uint64
	isClaimed         bool
}

func (a *shutdownAttestor) handleProbe(probe *wire.Probe) {
	switch {
	case probe.ClaimsShutdown && probe.Round != a.round:
		if a.isClaimed {
			a.shutdownID = 0
		}
		a.token, a.round, a.isClaimed = 0, probe.Round, true
	case probe.WitnessToken != 0 && probe.WitnessToken == a.token:
		a.shutdownID, a.round, a.isClaimed = probe.ShutdownId, probe.Round, false
	}
}

// findSolePeer returns the only other voter that the member hears, or 0 unless it has just one in a settled group of three.
func (m *Member) findSolePeer() uint64 {
	voters := listVoters(m.group)
	if len(voters) != attestedVoterCount || m.group.Version != m.newestGroup.Version || len(m.listPendingGroups()) > 0 {
		return 0
	}
	heard := slices.DeleteFunc(voters, func(voter *wire.GroupMember) bool { return !m.peers.wasHeardWithin(voter.Id, absenceTimeout) })
	ownIndex := slices.IndexFunc(heard, func(voter *wire.GroupMember) bool { return voter.Id == m.getID() })
	if len(heard) != 2 || ownIndex < 0 {
		return 0
	}
	return heard[1-ownIndex].Id
}

// addAttestation completes the reply to a probe from the member peerID.
func (m *Member) addAttestation(reply *wire.ProbeReply, peerID uint64) {
	a := &m.peers.find(peerID).attestor
	if reply.Round == a.round {
		reply.ShutdownId = a.shutdownID
	}
	// Followers do not hear each other, so the absence of the third voter is certain only if both members miss it.
	if !m.isStopping && m.findSolePeer() == peerID {
		if a.token == 0 {
			a.token = m.random.Uint64()
		}
		reply.WitnessToken = a.token
	}
}

// advanceShutdown reports whether a stopping member has nothing left to do.
func (m *Member) advanceShutdown() bool {
	if !m.canStop() {
		return false
	}
	if m.handshake == nil {
		m.startShutdownHandshake()
	}
	return m.handshake.isFinished
}

// startShutdownHandshake asks for an attestor, if the member would otherwise be unable to recover after a reboot.
func (m *Member) startShutdownHandshake() {
	m.handshake = &shutdownHandshake{isFinished: true}
	if m.node == nil {
		return
	}
	if attestorID := m.findSolePeer(); attestorID != 0 {
		m.handshake = &shutdownHandshake{attestorID: attestorID, probe: &wire.Probe{Round: m.random.Uint64()}}
		m.sendShutdownProbe()
	}
}

func (m *Member) sendShutdownProbe() {
	if h := m.handshake; h != nil && !h.isFinished {
		m.send(m.getAddress(h.attestorID), host.ChannelMain, &wire.ConsensusMessage{Probe: h.probe})
	}
}

func (m *Member) handleShutdownReply(from uint64, reply *wire.ProbeReply) {
	switch h := m.handshake; {
	case h == nil || h.isFinished || from != h.attestorID || reply.Round != h.probe.Round:
	case reply.ShutdownId != 0 || reply.WitnessToken == 0:
		h.isFinished = true
	case m.node != nil && m.canStop() && m.findSolePeer() == from:
		// No write is pending, so nothing calls Raft after this.
		m.node, m.recovery = nil, nil
		m.publishView()
		m.store.state.Shutdown = &wire.ShutdownRecord{Id: reply.Round, WitnessId: from}
		m.logger.Info("shutting down while a voter is absent; the next start needs the witness",
			"witness", findMemberByID(m.group, from).GetName())
		m.store.enqueue(&write{savesState: true, onDurable: func() {
			h.probe.ShutdownId, h.probe.WitnessToken = reply.Round, reply.WitnessToken
			m.sendShutdownProbe()
		}})
	}
}

// canResumeAfterShutdown reports whether the attestor has answered this process's claim, and the disk is proven current:
// by the marker, or by the shutdown ID. In a changed group, the member can have rejoined without a claim.
func (m *Member) canResumeAfterShutdown() bool {
	state := m.store.state
	reply := m.recovery.replies[state.Shutdown.GetWitnessId()]
	if state.Shutdown == nil || reply == nil {
		return false
	}
	isGroupUnchanged := m.group.Version == m.newestGroup.Version && len(m.listRelevantGroups()) == 1
	return !state.IsRecovering || reply.ShutdownId == state.Shutdown.Id && isGroupUnchanged
}

func (m *Member) resumeAfterShutdown() {
	m.logger.Info("resumed after a witnessed shutdown")
	m.stats.WitnessedRestartCount++
	m.store.state.Shutdown, m.store.state.IsRecovering, m.recovery = nil, false, nil
	// Raft's votes and acknowledgements queue behind this write.
	m.store.saveState()
	m.startRaft()
}
