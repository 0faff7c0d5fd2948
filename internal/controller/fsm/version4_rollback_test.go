package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

// loseVersion4Placement upgrades a cluster of version 4, stops its nodes, and returns the controller to its state just
// after the bootstrap.
func loseVersion4Placement(t *testing.T) *modelCluster {
	c := newUnstartedCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: 1, version: ids.ClusterVersion4})
	rollBack := c.takeSnapshot()
	c.waitUntilHealthy(time.Second)
	c.restartWithVersion(5, c.nodes...)
	c.expectVersionAfterRaise(5, 5, "every process is upgraded")
	c.run(time.Second)
	for _, n := range c.nodes {
		n.kill()
	}
	rollBack()
	return c
}

func (c *modelCluster) expectNoPlacementBesideNewNodes() {
	c.t.Helper()
	c.addNodes(3, 3)
	c.run(5 * time.Second)
	if count := c.leader.Partitions.Len(); count != 0 {
		c.t.Fatalf("%d partitions were placed on new nodes without a bootstrap, expected 0", count)
	}
	c.expectProblem("not_placed", "epochkv bootstrap --partitions 1 --nodes 3")
}

func TestLeaderOfVersion4PlacesOnlyAfterABootstrapInItsTerm(t *testing.T) {
	c := loseVersion4Placement(t)
	c.expectNoPlacementBesideNewNodes()
	if !c.leader.PermitPlacement() || c.leader.TakeProposal() != nil {
		t.Fatal("the bootstrap needs a command, which release 0.4.0 would skip")
	}
	c.waitUntil(time.Second, "the placement", func() bool { return c.leader.Partitions.Len() == 1 })
}

func TestRaiseToVersion5WithoutPartitionsRaisesADoubt(t *testing.T) {
	c := loseVersion4Placement(t)
	c.run(5 * time.Second)
	c.expectVersionAfterRaise(5, 4, "no node is registered")
	c.expectNoPlacementBesideNewNodes()
	c.restartWithVersion(5, c.nodes[3:]...)
	c.expectVersionAfterRaise(5, 5, "only new nodes are registered")
	c.run(5 * time.Second)
	if c.leader.Doubt == 0 || c.leader.Partitions.Len() != 0 {
		t.Fatalf("doubt %d and %d partitions after the raise, expected a doubt and 0", c.leader.Doubt, c.leader.Partitions.Len())
	}
	c.restartWithVersion(5, c.nodes[0])
	c.waitUntil(5*time.Second, "the adoption of the partition", func() bool { return c.leader.Partitions.Len() == 1 })
	if p := c.getPartition(1); !c.leader.IsInDoubt(p) || c.leader.Placement != 0 {
		t.Errorf("record %v under doubt %d, expected the original placement 0 in doubt", p.Info, c.leader.Doubt)
	}
}

func TestNodesThatSupportVersion5GetNoPlacementWithoutAnID(t *testing.T) {
	c := loseVersion4Placement(t)
	c.addNodes(3, 3)
	c.restartWithVersion(5, c.nodes[3:]...)
	c.leader.PermitPlacement()
	if c.run(5 * time.Second); c.leader.Partitions.Len() != 0 {
		t.Fatalf("%d partitions were placed at version %d, expected 0", c.leader.Partitions.Len(), c.leader.ClusterVersion)
	}
	c.expectProblem("not_placed", "with this release")
	c.expectVersionAfterRaise(5, 5, "every process is upgraded")
	c.leader.PermitPlacement()
	c.waitUntil(5*time.Second, "a placement with an ID", func() bool { return c.leader.Placement != 0 })
}

// A copy becomes current in any epoch with its node's doubt, also in that of a former owner.
func TestEmptiedMemberJoinsNoEpochOfVersion5AfterARollbackToVersion4(t *testing.T) {
	c := newVersion4Cluster(t, 3)
	c.restartWithVersion(5, c.nodes...)
	rollBack := c.takeSnapshot()
	c.expectVersionAfterRaise(5, 5, "every process is upgraded")
	c.run(3 * time.Second)
	p, _, emptied, _ := c.getMembers()
	epochDoubt := p.Info.Active.Doubt
	for _, n := range c.nodes {
		n.kill()
	}
	rollBack()
	emptied.restartEmpty()
	if c.run(10 * time.Second); c.leader.Doubt == epochDoubt {
		t.Errorf("%s has registered with the doubt %d of an epoch of version 5, expected another", emptied.name, epochDoubt)
	}
}

func TestNodeKeepsItsDoubtUntilALostRaiseIsRepeated(t *testing.T) {
	c := newVersion4Cluster(t, 3)
	c.restartWithVersion(5, c.nodes...)
	rollBack := c.takeSnapshot()
	c.expectVersionAfterRaise(5, 5, "every process is upgraded")
	c.run(3 * time.Second)
	rollBack()
	c.holdsProposals = true
	if c.run(3 * time.Second); c.nodes[0].doubt == 0 {
		t.Errorf("%s has the doubt 0 of cluster version %d, expected its own", c.nodes[0].name, c.leader.ClusterVersion)
	}
}

func TestOwnerThatHasMissedTheRaiseToVersion5HasAnotherDoubtThanAnEmptiedMember(t *testing.T) {
	issue := xfail.Mark(t)
	c := newVersion4Cluster(t, 3)
	c.restartWithVersion(5, c.nodes...)
	rollBack := c.takeSnapshot()
	_, owner, emptied, other := c.getMembers()
	owner.isPaused = true
	c.expectVersionAfterRaise(5, 5, "every process is upgraded")
	c.waitUntil(10*time.Second, "the failover", func() bool { return c.getPartition(1).Info.Active.Owner != owner.id })
	other.kill()
	rollBack()
	emptied.restartEmpty()
	if c.run(10 * time.Second); emptied.incarnation != 0 && emptied.doubt == owner.doubt {
		issue.Errorf("%s has registered with the doubt %d of the former owner, expected another", emptied.name, owner.doubt)
	}
}
