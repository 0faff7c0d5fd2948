package fsm

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// newVersion4Cluster returns a cluster with one partition, whose nodes are of release 0.4.0.
func newVersion4Cluster(t *testing.T, nodeCount int) *modelCluster {
	return newCluster(t, clusterShape{nodeCount: nodeCount, rackCount: nodeCount, partitionCount: 1, version: ids.ClusterVersion4})
}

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
	c := newVersion4Cluster(t, 3)
	c.restartWithVersion(5, c.nodes[:2]...)
	c.expectVersionAfterRaise(5, 4, "one node is not upgraded")
	c.restartWithVersion(5, c.nodes[2])
	c.expectVersionAfterRaise(4, 4, "one controller member is not upgraded")
	c.nodes[2].kill()
	c.run(5 * time.Second)
	c.expectVersionAfterRaise(5, 4, "one node is down")
	c.restartWithVersion(5, c.nodes[2])
	c.expectVersionAfterRaise(5, 5, "every process is upgraded")

	c.restartWithVersion(4, c.nodes[0])
	if rejection := c.nodes[0].rejection; !strings.Contains(rejection, "version 5") {
		t.Errorf("a downgraded node was told %q, expected a rejection that names version 5", rejection)
	}
	register := &wire.Register{Name: "n9", MaxClusterVersion: 4}
	c.commit(state.Encode(&wire.Command{Registrations: []*wire.Registration{{Register: register, Address: "n9"}}}))
	if len(c.leader.Nodes) != 3 {
		t.Errorf("%d nodes after a version 4 registration that was proposed before the change, expected 3", len(c.leader.Nodes))
	}
}

func TestDowngradeDuringVersionChangeCancelsIt(t *testing.T) {
	c := newVersion4Cluster(t, 3)
	c.restartWithVersion(5, c.nodes...)
	c.leader.RaiseClusterVersion(5)
	proposal := c.leader.TakeProposal()
	c.restartWithVersion(4, c.nodes[0])
	c.commit(proposal)
	c.expectVersionAfterRaise(5, 4, "a node was downgraded before the change committed")
	c.restartWithVersion(5, c.nodes[0])
	c.expectVersionAfterRaise(5, 5, "that node was upgraded again")
}

func TestRecoveredControllerRaisesNoVersionAboveANode(t *testing.T) {
	for name, selectOutdated := range map[string]func(c *modelCluster, member, spare *modelNode) (outdated *modelNode){
		"running member":            func(_ *modelCluster, member, _ *modelNode) *modelNode { return member },
		"running node without copy": func(_ *modelCluster, _, spare *modelNode) *modelNode { return spare },
		"all members stopped": func(c *modelCluster, member, spare *modelNode) *modelNode {
			for _, n := range c.nodes {
				if n != spare {
					n.kill()
				}
			}
			return member
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newVersion4Cluster(t, 4)
			c.restartWithVersion(5, c.nodes...)
			p, _, member, _ := c.getMembers()
			outdated := selectOutdated(c, member, c.findNonMember(p))
			outdated.maxVersion = 4
			c.recoverController()
			for range 100 {
				c.expectVersionAfterRaise(5, 4, "one node is not upgraded")
				c.run(100 * time.Millisecond)
			}
			c.restartWithVersion(5, c.nodes...)
			c.run(5 * time.Second)
			c.expectVersionAfterRaise(5, 5, "every process is upgraded")
			if c.leader.Doubt == 0 || c.leader.IsInDoubt(c.getPartition(1)) {
				t.Errorf("record %v under doubt %d, expected that a new epoch has ended a doubt", c.getPartition(1).Info, c.leader.Doubt)
			}
		})
	}
}
