package fsm

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochkv/epochkv/internal/controller/placement"
	"github.com/epochkv/epochkv/internal/wire"
)

// maxLabelBytes bounds each string in a registration.
const maxLabelBytes = 300

// registrar admits node processes on the leader, and places the partitions once enough of them have registered.
type registrar struct {
	*core
	health    *healthTracker
	proposer  *proposer
	publisher *mapPublisher
	messenger *messenger

	proposedNames       map[string]bool
	isPlacementProposed bool
}

// handleRegister proposes a new incarnation, unless the registry already determines the answer.
func (r *registrar) handleRegister(address string, register *wire.Register) {
	if n := r.nodesByName[register.Name]; n != nil {
		n.registerAt = r.clock.Now()
	}
	if r.answerRegister(address, register) || r.proposedNames[register.Name] {
		return
	}
	// In one command, it would apply before the version change. The node repeats its Register.
	if r.proposer.command.GetVersionChange() != nil {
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
	command := r.proposer.getCommand()
	command.Registrations = append(command.Registrations, &wire.Registration{Register: register, Address: strings.Clone(address)})
}

// deferAfterRollback returns true while register could get the node ID or the incarnation of a lost registration, or a lower incarnation.
func (r *registrar) deferAfterRollback(register *wire.Register) bool {
	n, health := r.nodesByName[register.Name], r.health
	if n == nil && len(health.unregisteredAt) > 0 {
		return true
	}
	if r.unverifiedRevision == 0 || n != nil && n.Info.Incarnation > r.unverifiedRevision {
		return false
	}
	health.reportedRevision = max(health.reportedRevision, register.LoggedIncarnation)
	return !health.hasAwaitedReports() || r.revision < health.reportedRevision
}

func listLabels(register *wire.Register) []*string {
	return []*string{&register.Name, &register.Rack, &register.Machine, &register.HttpAddress}
}

// answerRegister returns false, and sends nothing, if register is valid and not applied yet.
func (r *registrar) answerRegister(address string, register *wire.Register) bool {
	n := r.nodesByName[register.Name]
	reply := &wire.RegisterReply{Nonce: register.Nonce}
	switch {
	case register.Name == "":
		reply.Error = "the node's ID is empty"
	case slices.ContainsFunc(listLabels(register), func(label *string) bool { return len(*label) > maxLabelBytes }):
		reply.Error = fmt.Sprintf("the node's ID, rack, machine or HTTP address exceeds %d bytes", maxLabelBytes)
	case !r.supportsClusterVersion(register):
		reply.Error = fmt.Sprintf("the cluster has version %d, which this binary does not support: upgrade it", r.clusterVersion)
	case n == nil:
		return false
	case n.Info.IsRemoved:
		reply.Error = fmt.Sprintf("node %q was removed from the cluster: start it under a new ID, with an empty data directory",
			register.Name)
	case n.Nonce == register.Nonce:
		reply.Node, reply.Incarnation, reply.PreviousIncarnation = n.Info.Node, n.Info.Incarnation, n.PreviousIncarnation
		reply.RootCount, reply.Restore = r.identity.RootCount, r.restore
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

func (m *Machine) applyRegistration(registration *wire.Registration) {
	register := registration.Register
	n := m.nodesByName[register.Name]
	isSupported := m.supportsClusterVersion(register)
	isNew := isSupported && n == nil
	if isNew {
		n = m.addNode(&wire.NodeRecord{Info: &wire.NodeInfo{Node: uint32(len(m.nodes) + 1), Name: register.Name}})
	}
	if isNew || isSupported && !n.Info.IsRemoved && n.Nonce != register.Nonce && n.Info.Incarnation == register.SupersededIncarnation {
		m.startIncarnation(n, registration)
	}
	if m.leader != nil {
		if isNew {
			m.leader.planner.joinedAt = m.clock.Now()
		}
		delete(m.leader.registrar.proposedNames, register.Name)
		m.leader.registrar.answerRegister(registration.Address, register)
	}
}

func (m *Machine) startIncarnation(n *node, registration *wire.Registration) {
	register := registration.Register
	if m.nodesByAddress[n.Info.Address] == n {
		delete(m.nodesByAddress, n.Info.Address)
	}
	m.nodesByAddress[registration.Address] = n
	n.PreviousIncarnation, n.Info.Incarnation, n.Info.Address = n.Info.Incarnation, m.revision, registration.Address
	n.Nonce, n.Rack, n.Machine, n.HttpAddress = register.Nonce, register.Rack, register.Machine, register.HttpAddress
	m.counters.Registrations++
	m.publishNode(n)
	if m.leader != nil {
		n.contact = contact{heardAt: m.clock.Now()}
		n.disturbedAt = m.clock.Now()
		m.logger.Info("node registered", "node", n.Info.Name, "address", n.Info.Address, "incarnation", n.Info.Incarnation)
	}
}

// placeFirstTime proposes the first epoch of every root partition, in one command, once enough nodes have registered.
func (r *registrar) placeFirstTime() {
	if r.partitions.Len() > 0 || r.isPlacementProposed || r.countMissingNodes() > 0 {
		return
	}
	r.isPlacementProposed = true
	nodes := r.health.describeNodes(func(n *node) bool { return !n.Info.IsRemoved && !n.IsDraining })
	command := r.proposer.getCommand()
	for _, placed := range placement.PlaceInitial(nodes, r.layout.Roots()) {
		members := []uint32{uint32(placed.Members[0]), uint32(placed.Members[1]), uint32(placed.Members[2])}
		epoch := newEpoch(r.getNode(members[0]), members)
		epoch.Number = 1
		command.PartitionChanges = append(command.PartitionChanges,
			&wire.PartitionChange{Partition: uint64(placed.ID), Begin: epoch, Reason: "first placement"})
	}
	r.logger.Info("placing partitions", "partitions", r.identity.RootCount, "nodes", len(nodes))
}

func (c *core) getRequiredNodeCount() int {
	return max(c.identity.InitialNodeCount, placement.CopyCount)
}

// countMissingNodes returns the number of nodes for which the first placement waits. A drained node has registered, but gets no copy.
func (c *core) countMissingNodes() int {
	return max(0, c.getRequiredNodeCount()-len(c.nodes)+c.removedCount, placement.CopyCount-c.countStayingNodes(nil))
}
