package sim

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// runLostRegistrations loses a drain, a lost declaration, and the registration of a stopped node without copies.
// Another node registers before that one returns. The observer checks their IDs and incarnations.
func runLostRegistrations(s *simulation) {
	s.config.controllerCount, s.config.nodeCount, s.config.policy.DisablesBalancing = 3, 5, true
	s.startCluster()
	s.backUpControllers()
	addNode := func() *machine {
		m := s.addMachine(false)
		m.start()
		s.waitUntil(settleTimeout, "the registration of "+m.name, m.hasRegistered)
		return m
	}
	drained, lost := s.nodes[0], s.nodes[1]
	s.requestChange(wire.NewDrainRequest(drained.name, true))
	lost.cutPower(indefinitely)
	s.operator.removeNode(lost, true, func() {})
	s.waitUntil(settleTimeout, "the operator's calls", func() bool { return s.operator.activeCount == 0 })
	s.waitUntil(settleTimeout, "the moves from "+drained.name+" and "+lost.name, func() bool {
		return s.areCopiesCurrent() && !slices.ContainsFunc(s.observer.partitions.List(), func(info *wire.PartitionInfo) bool {
			return slices.Contains(s.getMembers(info), drained)
		})
	})
	stopped := addNode()
	s.runFor(2 * time.Second)
	stopped.kill(indefinitely)

	if s.drawBool(0.5) {
		s.emptyControllers(s.controllers[:s.drawInt(2, 3)])
	} else {
		s.rollBackControllers(s.controllers, s.drawBool(0.5))
	}
	for _, m := range []*machine{drained, s.nodes[2]} {
		if s.drawBool(0.5) {
			m.cutPower(s.drawDuration(time.Millisecond, 3*time.Second))
		}
	}
	addNode()
	s.endRollbacks()

	var nodes []*wire.NodeStatus
	s.operator.start(adminCall{request: &wire.AdminRequest{ListNodes: &wire.ListNodesRequest{}}, handle: func(reply *wire.AdminReply) bool {
		nodes = reply.GetNodes()
		return true
	}})
	s.waitUntil(maxOutage, "the list of nodes", func() bool { return nodes != nil })
	s.require(len(nodes) == len(s.nodes), "the registry is %v, expected %d nodes", nodes, len(s.nodes))
	for _, node := range nodes {
		expectedState := map[bool]string{false: "up", true: "lost"}[node.Name == lost.name]
		s.require(node.State == expectedState && node.IsDraining == (node.Name == drained.name),
			"%v, expected state %s, and a drain only of %s", node, expectedState, drained.name)
	}
}
