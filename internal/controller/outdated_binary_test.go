package controller

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// announceOldVersion makes the messages of h look like those of release 0.4.0.
func (h *testHost) announceOldVersion() {
	h.cluster.rewriteMessage = func(from *testHost, message *wire.ConsensusMessage) {
		if from == h {
			message.MaxClusterVersion = uint32(ids.ClusterVersion4)
		}
	}
}

func TestLearnerWithAnOutdatedBinaryIsNotPromoted(t *testing.T) {
	c := newRunningCluster(t, 1, 3)
	added := c.addHost(newTestPeer(4))
	added.announceOldVersion()
	added.start()
	c.findLeader().callGroup(newAddRequest(added))
	c.runFor(5 * time.Second)
	expectState(t, c.findLeader(), added, "learner")
	c.rewriteMessage = nil
	c.completeOperation(newAddRequest(added))
}

func TestBootstrapRejectsAMemberWithAnOutdatedBinary(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.hosts[2].announceOldVersion()
	c.runFor(time.Second)
	expectRejection(t, c.hosts[0], newBootstrapRequest(), "the same release")
}
