package node

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestRelayedNodeTriesTheLeaderOfARecoveredGroupOnce(t *testing.T) {
	n, now := &Node{controller: newControllerLink(testControllers)}, time.Hour
	link := &n.controller
	for _, step := range []struct {
		generation     uint64
		expectedTarget string
	}{{0, "peer"}, {1, "c1"}, {1, "peer"}} {
		link.target, link.relayPeer, link.leaderTimeoutCount, link.leaderTimeoutAt = "peer", "peer", maxTimeoutDoublings+1, now
		n.registry.admitGeneration(step.generation)
		link.handleMapUpdate(&wire.MapUpdate{}, now)
		n.selectRelayPeer(now)
		now += reportInterval
		if link.isDue(now, 0); link.target != step.expectedTarget {
			t.Errorf("generation %d: the report goes to %s, expected %s", step.generation, link.target, step.expectedTarget)
		}
	}
}
