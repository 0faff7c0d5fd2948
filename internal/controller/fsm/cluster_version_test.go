package fsm

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

func (c *modelCluster) restartWithVersion(version ids.ClusterVersion, nodes ...*modelNode) {
	for _, n := range nodes {
		n.maxVersion = uint32(version)
		n.start()
		c.run(time.Second)
	}
}

func (c *modelCluster) expectVersionAfterRaise(groupVersion, expected ids.ClusterVersion, situation string) {
	c.t.Helper()
	c.leader.RaiseClusterVersion(groupVersion)
	c.settle()
	if c.follower.ClusterVersion != expected {
		c.t.Fatalf("%s: cluster version %d, expected %d", situation, c.follower.ClusterVersion, expected)
	}
}

func TestClusterVersionRisesOnceEveryProcessSupportsIt(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.restartWithVersion(2, c.nodes[:2]...)
	c.expectVersionAfterRaise(2, 1, "one node is not upgraded")
	c.restartWithVersion(2, c.nodes[2])
	c.expectVersionAfterRaise(1, 1, "one controller member is not upgraded")
	c.nodes[2].kill()
	c.run(5 * time.Second)
	c.expectVersionAfterRaise(2, 1, "one node is down")
	c.restartWithVersion(2, c.nodes[2])
	c.expectVersionAfterRaise(2, 2, "every process is upgraded")

	c.restartWithVersion(0, c.nodes[0])
	if rejection := c.nodes[0].rejection; !strings.Contains(rejection, "version 2") {
		t.Errorf("a downgraded node was told %q, expected a rejection that names version 2", rejection)
	}
	c.commit(state.Encode(&wire.Command{Registrations: []*wire.Registration{{Register: &wire.Register{Name: "n9"}, Address: "n9"}}}))
	if len(c.leader.Nodes) != 3 {
		t.Errorf("%d nodes after a version 1 registration that was proposed before the change, expected 3", len(c.leader.Nodes))
	}
}

func TestDowngradeDuringVersionChangeCancelsIt(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.restartWithVersion(2, c.nodes...)
	c.leader.RaiseClusterVersion(2)
	proposal := c.leader.TakeProposal()
	c.restartWithVersion(0, c.nodes[0])
	c.commit(proposal)
	c.expectVersionAfterRaise(2, 1, "a node was downgraded before the change committed")
	c.restartWithVersion(2, c.nodes[0])
	c.expectVersionAfterRaise(2, 2, "that node was upgraded again")
}
