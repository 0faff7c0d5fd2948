//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestRecoveryKeepsTheDrainOfAStoppedNodeWithoutCopies(t *testing.T) {
	for name, restartsNodes := range map[string]bool{"running nodes": false, "restarted nodes": true} {
		t.Run(name, func(t *testing.T) {
			runWithTwoSeeds(t, func(s *simulation) {
				s.config.nodeCount, s.config.partitionCount = 4, 1
				s.startCluster()
				drained := s.findOutsider()
				drained.kill(indefinitely)
				s.runFor(3 * time.Second)
				s.requestChange(wire.NewDrainRequest(drained.name, true))
				s.waitUntil(maxOutage, "the drain", func() bool { return s.operator.activeCount == 0 })
				s.runFor(200 * time.Millisecond)
				if restartsNodes {
					cutPowerOfAll(s.getMembers(s.getTarget()), time.Second)
				}
				s.emptyControllers(s.controllers)
				s.endRollbacks()

				var nodes []*wire.NodeStatus
				s.operator.repeatUntil(nil, &wire.AdminRequest{ListNodes: &wire.ListNodesRequest{Name: drained.name}},
					func(reply *wire.AdminReply) bool { nodes = reply.Nodes; return true }, func() {})
				s.waitUntil(maxOutage, "the list of nodes", func() bool { return nodes != nil })
				s.require(nodes[0].IsDraining, "%v, expected a drain", nodes[0])
			})
		})
	}
}
