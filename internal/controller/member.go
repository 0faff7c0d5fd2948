// Package controller runs one member of the controller's Raft group, which replicates a fsm.Machine.
// docs/internals/controller.md describes its life cycle and its safety rules.
package controller

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

// shutdownTimeout bounds the wait for a successor and for the disk.
const shutdownTimeout = time.Second

// Member is a host.Process. It passes through three stages: it belongs to no cluster (machine is nil),
// it recovers (node is nil), and it takes part in Raft. A start with a valid marker skips the first, and shortens the second.
type Member struct {
	config Config
	host   host.Host
	logger *slog.Logger
	random *rand.Rand
	store  *store

	newMachine func(*Member) stateMachine
	machine    stateMachine
	node       *raft.RawNode
	// applied is the position that machine and group reflect.
	applied *wire.RaftPosition
	group   *wire.Group
	// newestGroup is the latest configuration that any member is known to have applied.
	newestGroup *wire.Group
	peers       peerTable
	view        leaderView
	election    electionTimers
	proof       termProof
	discovery   discovery
	migration   migrationGuard
	survey      survey
	// successor is the latest group of this member's cluster of which it has heard, if that has replaced its own.
	successor groupID
	// hasLostMajority is set while the member waits because too few others have kept their data.
	hasLostMajority bool
	// isForked is set once a leader has contradicted the applied entries.
	isForked bool
	// announcedCommit is the highest commit of which another member has told this one.
	// removalCommit is the highest that it knew when it learned of its removal, or nil before that.
	announcedCommit, removalCommit *wire.RaftPosition
	// announcedGeneration is the highest generation of this member of which another has told it.
	announcedGeneration uint64
	// recovery is the round in progress, or nil.
	recovery *probeRound
	// handshake is nil until a stopping member has finished its other work.
	handshake *shutdownHandshake
	// proposedGroupVersion is the version of the last group change that the member proposed as the leader of this term.
	proposedGroupVersion uint64
	confirmations        confirmationQueue
	changeFence          changeFence
	// unsavedLossCount counts the declarations of lost members that are not yet durable.
	unsavedLossCount int
	// The entries applied since the last snapshot.
	unsavedEntryCount, unsavedBytes int

	tickCount        uint64
	stats            Stats
	shutdownDeadline time.Duration
	isStopping       bool
	isStopped        bool
	// lastLoggedChange identifies the last call that logChange has logged.
	lastLoggedChange string
}

// New reads the data directory and returns a member that is ready for its first Tick. It blocks.
func New(config Config, h host.Host) (*Member, error) {
	return newMember(config, h, newControlMachine)
}

func newMember(config Config, h host.Host, newMachine func(*Member) stateMachine) (*Member, error) {
	config, err := config.normalize()
	if err != nil {
		return nil, err
	}
	m := &Member{
		config: config, host: h, logger: config.Logger, newMachine: newMachine,
		random: rand.New(rand.NewPCG(config.Nonce, 0)), survey: newSurvey(),
	}
	var content diskContent
	if m.store, content, err = openStore(config, h, m.stop); err != nil {
		return nil, fmt.Errorf("controller %q: %w", config.Name, err)
	}
	m.peers = newPeerTable(h, m.store)
	if m.store.state.Membership != nil {
		if err := m.resume(content); err != nil {
			return nil, errors.Join(fmt.Errorf("controller %q: %w", config.Name, err), m.store.log.Close())
		}
	}
	m.startDiscovery()
	return m, nil
}

// resume restores the committed state of a data directory that belongs to a cluster.
func (m *Member) resume(content diskContent) error {
	if err := m.restoreCommittedState(content.snapshot); err != nil {
		return err
	}
	if isRemoved(m.group, m.getID()) {
		return m.newRemovedError()
	}
	if self := findMemberByID(m.group, m.getID()); self != nil && self.Address != m.config.Address {
		return host.NewPermanentError("its address in cluster %016x is %s, not %s: to change it, remove the member and add it again",
			m.GetClusterID(), self.Address, m.config.Address)
	}
	if content.damage != "" {
		if len(m.config.listOtherAddresses()) == 0 && len(m.group.Members) == 1 {
			return host.NewPermanentError("the data directory is damaged, and no other member has a copy: %s", content.damage)
		}
		m.logger.Warn("the data directory is damaged; the other members will repair it", "damage", content.damage)
	}
	if m.isBelowMinVersion() {
		m.startListening()
		return nil
	}
	return m.start()
}

// start makes the first write of a member that has resumed, and begins its recovery.
func (m *Member) start() error {
	if state := m.store.state; state.IsRecovering && state.Shutdown != nil {
		m.raiseGeneration() // The witness stores it before it answers the claim.
	}
	if err := m.store.recordStart(); err != nil {
		return err
	}
	m.startRecovery()
	if m.isConfirmingMarker() {
		m.advanceRecovery() // A sole member asks nobody.
	}
	return nil
}

func (m *Member) getID() uint64 { return m.store.state.Membership.GetId() }

// GetClusterID implements host.Process.
func (m *Member) GetClusterID() uint64 { return m.store.state.Membership.GetGenesis().GetClusterId() }

// HandleMessage implements host.Process.
func (m *Member) HandleMessage(payload []byte) error {
	envelope := &wire.Envelope{}
	if err := envelope.UnmarshalVT(payload); err != nil {
		return fmt.Errorf("decode a member's message of %d bytes: %w", len(payload), err)
	}
	if m.stopBesideEarlierRelease(envelope); m.isListening() || m.isStopped {
		return nil
	}
	m.observeGroupGeneration(envelope)
	if envelope.Consensus != nil {
		return m.handleConsensus(envelope)
	}
	m.survey.recordNode(envelope, m.host.Now())
	// A member that may have been started on another cluster's data directory must not reject or redirect its peers' nodes.
	isClusterConfirmed := m.discovery.isFinished || m.view.isLeader
	if m.machine != nil && (isClusterConfirmed || envelope.ClusterId == m.GetClusterID()) {
		m.machine.HandleEnvelope(envelope)
	}
	return nil
}

// HandleLinkFailure implements host.Process.
func (m *Member) HandleLinkFailure(address string) {
	if m.machine == nil {
		return
	}
	m.machine.HandleLinkFailure(address)
	member := findMember(m.newestGroup, func(member *wire.GroupMember) bool { return member.Address == address })
	if member != nil && member.Id != m.getID() && m.node != nil {
		m.handleUnreachable(member.Id)
		m.noteMemberFailure(member)
	}
}

// Tick implements host.Process.
func (m *Member) Tick() {
	if m.isListening() {
		m.tickListening()
		return
	}
	if m.tickCount%probeIntervalTicks == 0 {
		m.tickDiscovery()
		m.tickRecovery()
		m.tickSurvey()
		m.announceRemoval()
		m.sendShutdownProbe()
	}
	m.tickCount++
	if m.node != nil {
		m.tickRaft()
	}
	if m.machine != nil {
		m.machine.Tick()
		m.machine.RaiseClusterVersion(m.peers.getGroupVersion(m.newestGroup))
	}
}

// Flush implements host.Process.
func (m *Member) Flush() {
	m.processUntilIdle()
	if m.machine != nil && !m.isStopped {
		m.confirmations.drainConfirmed(m.applied.Index, m.executeConfirmedCall)
		m.machine.Flush()
		m.proposeCommands()
		m.processUntilIdle()
	}
	m.leaveGroupIfReplaced()
	m.discardLogIfForked()
	if m.machine != nil {
		m.store.log.RaiseFormat(uint32(m.machine.GetClusterVersion()))
	}
	m.store.flush()
	if m.isStopping {
		m.stopIfDue()
	}
}

func (m *Member) stopIfDue() {
	switch isOverdue := m.host.Now() >= m.shutdownDeadline; {
	case m.removalCommit == nil && (isOverdue || m.advanceShutdown()):
		m.stop(nil)
	case m.removalCommit != nil && (isOverdue || m.isRemovalAnnounced()):
		m.stop(m.newRemovedError())
	}
}

// processUntilIdle handles Raft's output and the completed writes, each of which can cause more of the other.
func (m *Member) processUntilIdle() {
	for hasProgress := true; hasProgress && !m.isStopped; hasProgress = m.store.completeWrites() {
		m.processReady()
	}
}

// Shutdown implements host.Process. A leader first transfers its leadership.
func (m *Member) Shutdown() {
	if !m.isStopping {
		m.isStopping, m.shutdownDeadline = true, m.host.Now()+shutdownTimeout
		m.transferLeadership(0)
	}
}

// canStop reports whether no transfer of leadership is in progress and the member's last messages have left.
func (m *Member) canStop() bool {
	return m.store.getPendingCount() == 0 && (m.node == nil || m.node.BasicStatus().LeadTransferee == raft.None)
}

func (m *Member) stop(err error) {
	if !m.isStopped {
		m.isStopped = true
		m.host.Stop(err)
	}
}

func (m *Member) newRemovedError() error {
	return host.NewPermanentError("member %q was removed from cluster %016x: to add it again, run `epochkv controller add` and start it with an empty data directory",
		m.config.Name, m.GetClusterID())
}
