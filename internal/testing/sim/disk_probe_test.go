//go:build !race

package sim

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

// callController runs the simulation until the controller has accepted request.
func (s *simulation) callController(request *wire.AdminRequest) (reply *wire.AdminReply) {
	s.operator.repeatUntil(nil, request, func(received *wire.AdminReply) bool {
		reply = received
		return true
	}, func() {})
	s.waitUntil(maxOutage, "the controller's reply", func() bool { return reply != nil })
	return reply
}

func TestLogProbeIsConfirmedOnlyByNodesWhoseDisksWork(t *testing.T) {
	runWithTwoSeeds(t, func(s *simulation) {
		s.config.nodeCount, s.config.clientCount = 3, 0
		s.startCluster()
		requireConfirmations := func(stalled *machine) {
			revision := s.callController(&wire.AdminRequest{ProbeLog: &wire.ProbeLogRequest{}}).Status.Revision
			s.runFor(1500 * time.Millisecond)
			for _, node := range s.callController(&wire.AdminRequest{ListNodes: &wire.ListNodesRequest{}}).Nodes {
				isStalled := stalled != nil && node.Name == stalled.name
				s.require(node.ProbedRevision != nil && node.GetProbedRevision() <= revision == isStalled,
					"status {%v} after a probe at revision %d; disk is stalled: %t", node, revision, isStalled)
			}
		}
		requireConfirmations(nil)
		s.nodes[0].stallDisk(2 * time.Second)
		requireConfirmations(s.nodes[0])
		for _, m := range s.nodes { // Recovery must accept the empty records.
			m.cutPower(time.Second)
		}
		s.runFor(2 * time.Second)
		s.waitUntilHealthy()
		requireConfirmations(nil)
	})
}
