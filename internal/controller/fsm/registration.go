package fsm

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/internal/controller/health"
	"github.com/epochkv/epochkv/internal/controller/planner"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxLabelBytes bounds each string in a registration.
const maxLabelBytes = 300

// registrar admits node processes on the leader, and places the partitions once enough of them have registered.
type registrar struct {
	*core
	health    *health.View
	proposer  *planner.Proposer
	publisher *mapPublisher
	messenger *messenger

	proposedNames map[string]bool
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
	if r.deferAfterRollback(register) {
		return
	}
	register = register.CloneVT()
	register.LoggedIncarnation = 0
	for _, label := range listLabels(register) {
		*label = strings.Clone(*label)
	}
	r.proposedNames[register.Name] = true
	command := r.proposer.GetCommand()
	command.Registrations = append(command.Registrations, &wire.Registration{Register: register, Address: strings.Clone(address)})
}

// deferAfterRollback returns true while register could get the node ID or the incarnation of a lost registration, or a lower incarnation.
func (r *registrar) deferAfterRollback(register *wire.Register) bool {
	n, health := r.NodesByName[register.Name], r.health
	if n == nil && len(health.UnregisteredAt) > 0 {
		return true
	}
	if r.UnverifiedRevision == 0 || n != nil && n.Info.Incarnation > r.UnverifiedRevision {
		return false
	}
	health.ObserveRevision(register.LoggedIncarnation)
	return !health.HasAwaitedReports() || r.Revision < health.ReportedRevision
}

func listLabels(register *wire.Register) []*string {
	return []*string{&register.Name, &register.Rack, &register.Machine, &register.HttpAddress}
}

// answerRegister returns false, and sends nothing, if register is valid and not applied yet.
func (r *registrar) answerRegister(address string, register *wire.Register) bool {
	n := r.NodesByName[register.Name]
	reply := &wire.RegisterReply{Nonce: register.Nonce}
	switch {
	case register.Name == "":
		reply.Error = "the node's ID is empty"
	case slices.ContainsFunc(listLabels(register), func(label *string) bool { return len(*label) > maxLabelBytes }):
		reply.Error = fmt.Sprintf("the node's ID, rack, machine or HTTP address exceeds %d bytes", maxLabelBytes)
	case !r.SupportsClusterVersion(register):
		reply.Error = fmt.Sprintf("the cluster has version %d, which this binary does not support: upgrade it", r.ClusterVersion)
	case n == nil:
		return false
	case n.Info.IsRemoved:
		reply.Error = fmt.Sprintf("node %q was removed from the cluster: start it under a new ID, with an empty data directory",
			register.Name)
	case n.Nonce == register.Nonce:
		reply.Node, reply.Incarnation, reply.PreviousIncarnation = n.Info.Node, n.Info.Incarnation, n.PreviousIncarnation
		reply.RootCount, reply.Restore = r.Identity.RootCount, r.Restore
		reply.ClusterVersion = uint32(r.ClusterVersion)
	case n.Info.Incarnation != register.SupersededIncarnation:
		reply.Challenge = n.Info.Incarnation
	default:
		return false
	}
	r.messenger.send(address, &wire.Envelope{RegisterReply: reply})
	if reply.Incarnation != 0 {
		r.publisher.sendUpdate(n, r.publisher.buildUpdate(n, 0))
	}
	return true
}
