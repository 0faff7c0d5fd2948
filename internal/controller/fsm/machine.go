// Package fsm connects the controller's deterministic logic. Every member applies the replicated commands to the
// state. The leader also passes the nodes' reports to the health view, proposes the planner's commands, publishes
// the map and answers operators.
//
// Safety rests only on the preconditions that Apply checks. Reports are hints: a stale one can waste an epoch number,
// but the nodes' own seal decides what an epoch may serve.
package fsm

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/wire"
)

type (
	// Identity is fixed when a cluster is bootstrapped.
	Identity = state.Identity
	// Policy holds the controller's timing and limits.
	Policy = policy.Policy
)

// core is what the parts of a Machine share: the settings, the counters and the replicated state.
type core struct {
	*state.State
	clock    state.Clock
	policy   *policy.Policy
	logger   *slog.Logger
	random   *rand.Rand
	counters Counters
}

// Machine is one controller member's state. It applies commands, and passes all other input to its parts.
// Its methods are called like those of a host.Process.
type Machine struct {
	*core
	messenger *messenger
	publisher *mapPublisher
	// leader is nil on a follower.
	leader *leader
}

// New returns a follower with an empty registry.
func New(h host.Host, identity state.Identity, policy policy.Policy, logger *slog.Logger, random *rand.Rand) *Machine {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	policy = policy.WithDefaults()
	m := &Machine{
		core: &core{State: state.New(h, identity, &policy, logger), clock: h, policy: &policy, logger: logger, random: random},
		messenger: &messenger{
			host: h, clusterID: identity.ClusterID, groupGeneration: identity.GroupGeneration,
			relayAddresses: map[string]string{}, listAuthorities: policy.ListAuthorities,
		},
	}
	m.publisher = &mapPublisher{core: m.core, messenger: m.messenger}
	return m
}

// GetHistoryDigest returns a value that differs between two members at one index if their logs have diverged.
func (m *Machine) GetHistoryDigest() uint64 { return m.HistoryDigest }

// SetMember sets the name under which status reports this member as the leader, and the address at which others reach it.
func (m *Machine) SetMember(name, address string) {
	m.messenger.memberName, m.messenger.memberAddress = name, address
}

// SetGroup tells the machine its role. isLeader becomes true only once an entry of the leader's own term is applied,
// and becomes false between two terms.
func (m *Machine) SetGroup(isLeader bool, leaderAddress string, controllerAddresses []string) {
	m.messenger.leaderAddress, m.messenger.controllerAddresses = leaderAddress, slices.Clone(controllerAddresses)
	switch {
	case isLeader && m.leader == nil:
		m.leader = newLeader(m.core, m.messenger, m.publisher)
		m.leader.startTerm()
	case !isLeader && m.leader != nil:
		m.leader.endTerm()
		m.leader = nil
	}
}

// PostponePlans keeps a leader from beginning a plan's epoch before deadline, if the partition serves.
// Learners still catch up. Failovers, and handovers from a node that is stopping, are not affected.
func (m *Machine) PostponePlans(deadline time.Duration) {
	if m.leader != nil {
		m.leader.planner.PostponePlans(deadline)
	}
}

// HandleEnvelope receives a node's Register, Report or RouteQuery. It keeps a Report, which the caller must not reuse.
func (m *Machine) HandleEnvelope(envelope *wire.Envelope) {
	address := envelope.ReplyAddress
	isOwnCluster := envelope.ClusterId == m.Identity.ClusterID
	switch {
	case envelope.Relayed != nil && isOwnCluster:
		m.messenger.relayToNode(envelope.Relayed)
	case address == "":
	case envelope.Register != nil && !isOwnCluster && envelope.ClusterId != 0:
		m.messenger.rejectForeignNode(envelope)
	case envelope.Register == nil && !isOwnCluster:
	case envelope.RouteQuery != nil:
		m.publisher.answerRouteQuery(address, envelope.RouteQuery)
	case m.leader == nil:
		m.messenger.relayToLeader(envelope)
	case m.IsMigrating():
		m.leader.observeClusterVersion(envelope.Summary)
		if envelope.Register != nil {
			m.messenger.trackRelay(envelope)
			m.leader.holdRegister(address, envelope.Register)
		}
	case envelope.Register != nil:
		m.messenger.trackRelay(envelope)
		m.leader.observeClusterVersion(envelope.Summary)
		m.leader.registrar.handleRegister(address, envelope.Register)
	case envelope.Report != nil:
		m.messenger.trackRelay(envelope)
		m.leader.observeClusterVersion(envelope.Summary)
		m.leader.handleReport(address, envelope.Report)
	}
}

// HandleAdmin answers an administrative call through the host, now or after a commit.
func (m *Machine) HandleAdmin(connection host.Connection, callID uint64, request *wire.AdminRequest) {
	call := adminCall{connection, callID, request, request.GetSubject()}
	if m.leader == nil {
		m.messenger.redirectCall(call)
		return
	}
	m.leader.admin.handleCall(call)
}

// HandleLinkFailure makes the node at address silent until its next report.
func (m *Machine) HandleLinkFailure(address string) {
	if n := m.NodesByAddress[address]; n != nil && m.leader != nil && m.leader.health.StoreLinkFailure(n) {
		m.leader.planner.Queue.MarkDirty(n.Partitions...)
	}
}

// Tick marks the partitions whose timeouts have expired for the next Flush.
func (m *Machine) Tick() {
	if m.leader != nil {
		m.leader.tick()
	}
}

// Flush sends the map's changes, and makes the decisions that TakeProposal then returns.
func (m *Machine) Flush() {
	if m.leader != nil {
		m.leader.flush()
	}
}

// TakeProposal returns the next command to propose, or nil. The caller may lose it only together with the leadership.
func (m *Machine) TakeProposal() []byte {
	if m.leader == nil {
		return nil
	}
	return m.leader.planner.Proposer.TakeCommand()
}

// GetStats visits every partition on the leader.
func (m *Machine) GetStats() Stats {
	if m.leader == nil {
		return m.getReplicatedStats()
	}
	stats, _ := m.leader.status.surveyPartitions()
	return stats
}

// RestoreSnapshot replaces the replicated state by that at the Raft index, and makes the machine a follower.
func (m *Machine) RestoreSnapshot(index uint64, data []byte) error {
	m.SetGroup(false, m.messenger.leaderAddress, m.messenger.controllerAddresses)
	return m.State.RestoreSnapshot(index, data)
}
