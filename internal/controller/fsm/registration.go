package fsm

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxLabelBytes bounds each string in a registration.
const maxLabelBytes = 300

// registrar admits node processes on the leader.
type registrar struct {
	*core
	health    *health.View
	proposer  *planner.Proposer
	publisher *mapPublisher
	messenger *messenger

	proposedNames map[string]bool
	exchanges     state.NodeTable[registryExchange]
}

// handleRegister proposes a new incarnation, unless the registry already determines the answer.
func (r *registrar) handleRegister(address string, register *wire.Register) {
	if n := r.NodesByName[register.Name]; n != nil {
		r.health.StoreRegister(n)
	}
	if r.answerRegister(address, register) || r.proposedNames[register.Name] {
		return
	}
	// In one command, it would apply before the version change. The node repeats its Register.
	if r.proposer.Command.GetVersionChange() != nil {
		return
	}
	if r.mustAwaitReports(register) {
		return
	}
	r.proposer.ObserveRevision(max(register.LoggedIncarnation, register.SupersededIncarnation,
		register.Stored.GetRevision(), register.Stored.GetDrainRevision()))
	register = detach(register)
	register.LoggedIncarnation, register.Doubt = 0, 0
	if n := r.NodesByName[register.Name]; n != nil {
		register.SupersededIncarnation = n.Info.Incarnation // The process can have been challenged with a later one that was lost.
	}
	r.proposedNames[register.Name] = true
	command := r.proposer.GetCommand()
	command.Registrations = append(command.Registrations, &wire.Registration{Register: register, Address: strings.Clone(address)})
}

func listLabels(register *wire.Register) []*string {
	return []*string{&register.Name, &register.Rack, &register.Machine, &register.HttpAddress}
}

// answerRegister returns false, and sends nothing, if register is valid and not applied yet.
func (r *registrar) answerRegister(address string, register *wire.Register) bool {
	id := r.ChooseNodeID(register)
	n := r.NodesByName[register.Name]
	reply := &wire.RegisterReply{Nonce: register.Nonce}
	switch {
	case register.Name == "":
		reply.Error = "the node's ID is empty"
	case slices.ContainsFunc(listLabels(register), func(label *string) bool { return len(*label) > maxLabelBytes }):
		reply.Error = fmt.Sprintf("the node's ID, rack, machine or HTTP address exceeds %d bytes", maxLabelBytes)
	case register.Zone != "" && !ids.IsValidName(register.Zone):
		reply.Error = "the node's zone is invalid: expected " + ids.NameRule
	case !r.SupportsClusterVersion(register):
		reply.Error = fmt.Sprintf("the cluster has version %d, which this binary does not support: upgrade it", r.ClusterVersion)
	case n != nil && n.Info.Node != id:
		reply.Error = fmt.Sprintf("the data directory is that of an earlier node %q, which another has replaced: use the present one's, or an empty one",
			register.Name)
	case !r.CanHaveName(id, register.Name):
		reply.Error = fmt.Sprintf("the ID %q has the same hash as %q: choose another", register.Name, r.GetNode(id).Info.Name)
	case n == nil && (register.Doubt == r.Doubt || r.isDeclaredNew()):
		return false
	case n == nil:
		reply.Doubt = r.Doubt
	case n.Info.IsRemoved:
		reply.Error = fmt.Sprintf("node %q was removed from the cluster: start it under a new ID, with an empty data directory",
			register.Name)
	case n.Nonce == register.Nonce:
		reply.Node, reply.Incarnation, reply.PreviousIncarnation = n.Info.Node, n.Info.Incarnation, n.PreviousIncarnation
		reply.RootCount, reply.Restore, reply.Doubt = r.Identity.RootCount, r.Restore, r.Doubt
		reply.ClusterVersion, reply.Departures = uint32(r.ClusterVersion), n.Departures
	case n.Info.Incarnation > register.SupersededIncarnation || register.Doubt != r.Doubt:
		reply.Challenge, reply.Doubt = n.Info.Incarnation, r.Doubt
	default:
		return false
	}
	r.messenger.send(address, &wire.Envelope{RegisterReply: reply})
	if reply.Incarnation != 0 {
		r.publisher.sendUpdate(n, r.publisher.buildUpdate(n, 0))
	}
	return true
}

// isDeclaredNew reports whether a bootstrap has followed the last doubt, and nothing is placed yet. No registration was then lost.
func (r *registrar) isDeclaredNew() bool { return !r.AwaitsBootstrap && r.Partitions.Len() == 0 }

// detach returns a copy of message that shares no string with the buffer from which it was decoded.
func detach[T any, Message interface {
	*T
	MarshalVT() ([]byte, error)
	UnmarshalVT([]byte) error
}](message Message) Message {
	clone := Message(new(T))
	if err := clone.UnmarshalVT(state.Encode(message)); err != nil {
		panic(fmt.Sprintf("decoding the encoding of %v: %v", message, err))
	}
	return clone
}
