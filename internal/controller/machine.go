package controller

import (
	"math/rand/v2"
	"time"

	"github.com/epochkv/epochkv/internal/controller/fsm"
	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// stateMachine is the part of fsm.Machine that a Member drives. Tests substitute one that records its commands.
type stateMachine interface {
	Apply(index uint64, command []byte) error
	MarshalSnapshot() []byte
	RestoreSnapshot(index uint64, data []byte) error
	SetGroup(isLeader bool, leaderAddress string, controllerAddresses []string)
	PostponePlans(deadline time.Duration)
	GetClusterVersion() ids.ClusterVersion
	RaiseClusterVersion(groupVersion ids.ClusterVersion)
	GetHistoryDigest() uint64
	GetDoubt() uint64
	EncodeDoubt() []byte
	NeedsBootstrap() bool
	PermitPlacement() bool
	TakeProposal() []byte
	HandleEnvelope(envelope *wire.Envelope)
	HandleAdmin(connection host.Connection, callID uint64, request *wire.AdminRequest)
	HandleLinkFailure(address string)
	Tick()
	Flush()
	GetStats() fsm.Stats
}

// newControlMachine returns the state machine of the cluster that m belongs to, with nothing applied.
func newControlMachine(m *Member) stateMachine {
	genesis := m.store.state.Membership.Genesis
	identity := fsm.Identity{
		ClusterID: genesis.ClusterId, RootCount: genesis.RootCount, InitialNodeCount: int(genesis.InitialNodeCount),
		InitialVersion: ids.ClusterVersion(genesis.ClusterVersion), AwaitsRestore: genesis.AwaitsRestore,
		GroupGeneration: genesis.GroupGeneration,
	}
	machine := fsm.New(m.host, identity, m.config.Policy, m.logger, rand.New(rand.NewPCG(m.config.Nonce, 1)))
	machine.SetMember(m.config.Name, m.config.Address)
	return machine
}
