// Package fsm is the controller's deterministic logic. Every member applies the replicated commands to the node
// registry and the partition map. The leader also keeps the nodes' reports, and derives the next commands from them.
//
// Safety rests only on the preconditions that Apply checks. Reports are hints: a stale one can waste an epoch number,
// but the nodes' own seal decides what an epoch may serve.
package fsm

import (
	"log/slog"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// Identity is fixed when a cluster is bootstrapped.
type Identity struct {
	ClusterID uint64
	RootCount uint32
	// InitialNodeCount is the number of registered nodes, at least 3, at which the partitions are first placed.
	InitialNodeCount int
	// InitialVersion is the cluster version at bootstrap. 0 stands for 1.
	InitialVersion ids.ClusterVersion
	// AwaitsRestore makes the cluster serve no client until a restore completes.
	AwaitsRestore bool
}

type clock interface{ Now() time.Duration }

// core is what the parts of a Machine share: the settings, the counters and the replicated state.
type core struct {
	clock    clock
	identity Identity
	policy   Policy
	logger   *slog.Logger
	counters Counters
	state
	recentChanges []recentChange
	// unverifiedRevision is the revision up to which a partition's record can lack committed changes.
	unverifiedRevision uint64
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
func New(h host.Host, identity Identity, policy Policy, logger *slog.Logger) *Machine {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	m := &Machine{
		core: &core{
			clock: h, identity: identity, policy: policy.WithDefaults(), logger: logger,
			state: newState(routing.Layout(identity.RootCount), identity.InitialVersion),
		},
		messenger: &messenger{host: h, clusterID: identity.ClusterID, relayAddresses: map[string]string{}},
	}
	m.publisher = &mapPublisher{core: m.core, messenger: m.messenger}
	if identity.AwaitsRestore {
		m.restore = &wire.RestoreState{Phase: wire.RestorePhase_RESTORE_PHASE_AWAITED}
	}
	return m
}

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
		m.leader.reconciler.postponedUntil = deadline
	}
}

// HandleEnvelope receives a node's Register, Report or RouteQuery. It keeps a Report, which the caller must not reuse.
func (m *Machine) HandleEnvelope(envelope *wire.Envelope) {
	address := envelope.ReplyAddress
	isOwnCluster := envelope.ClusterId == m.identity.ClusterID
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
	case envelope.Register != nil:
		m.messenger.trackRelay(envelope)
		m.leader.registrar.handleRegister(address, envelope.Register)
	case envelope.Report != nil:
		m.messenger.trackRelay(envelope)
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
	if n := m.nodesByAddress[address]; n != nil && m.leader != nil && !n.hasLinkFailed {
		n.hasLinkFailed = true
		m.leader.queue.markDirty(n.partitions...)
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
	return m.leader.proposer.takeCommand()
}

// GetStats visits every partition on the leader.
func (m *Machine) GetStats() Stats {
	if m.leader == nil {
		return m.getReplicatedStats()
	}
	stats, _ := m.leader.status.surveyPartitions()
	return stats
}

func encode(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := message.MarshalVT()
	if err != nil {
		panic(err) // The generated encoders fail only for a wrong buffer size.
	}
	return data
}
