package fsm

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// stopAtVersion3 stops the nodes, and gives the controller the version that needs a migration.
func (c *modelCluster) stopAtVersion3() {
	for _, n := range c.nodes {
		n.kill()
		n.stored = nil
	}
	c.leader.ClusterVersion, c.follower.ClusterVersion = ids.ClusterVersion3, ids.ClusterVersion3
}

func newMigratingCluster(t *testing.T) *modelCluster {
	c := newVersion4Cluster(t, 3)
	c.stopAtVersion3()
	return c
}

// newRegisteredVersion3Cluster returns a cluster whose nodes have registered at version 3, and await the migration.
func newRegisteredVersion3Cluster(t *testing.T, nodeCount int) *modelCluster {
	c := newUnstartedCluster(t, clusterShape{nodeCount: nodeCount, rackCount: nodeCount, partitionCount: 1, version: ids.ClusterVersion3})
	for _, n := range c.nodes {
		c.commit(state.Encode(&wire.Command{Registrations: []*wire.Registration{{Register: n.register, Address: n.name}}}))
		n.maxVersion = uint32(ids.MaxClusterVersion)
		n.start()
	}
	c.run(time.Second)
	return c
}

func TestMigrationCommitsNothingUntilEveryProcessIsUpgraded(t *testing.T) {
	c := newMigratingCluster(t)
	revision := c.leader.Revision
	c.restartWithVersion(ids.MaxClusterVersion, c.nodes[:2]...)
	c.restartWithVersion(ids.ClusterVersion4, c.nodes[2])
	if rejection := c.nodes[2].rejection; !strings.Contains(rejection, "upgrade it") {
		t.Errorf("a node of 0.4.0 was told %q, expected a rejection that names the upgrade", rejection)
	}
	c.run(10 * time.Minute)
	c.expectVersionAfterRaise(ids.MaxClusterVersion, ids.ClusterVersion3, "one node is not upgraded")
	c.expectProblem("migrating", "--lost")
	c.expectRejection(newMove(c.getPartition(1), c.nodes[1]), "being migrated")
	c.expectRejection(newRemoval(c.nodes[0], true, true), "is up")

	c.restartWithVersion(ids.MaxClusterVersion, c.nodes[2])
	c.expectVersionAfterRaise(ids.ClusterVersion4, ids.ClusterVersion3, "one controller member is not upgraded")
	if c.leader.Revision != revision {
		t.Errorf("revision %d before the migration, expected %d", c.leader.Revision, revision)
	}
	c.expectVersionAfterRaise(ids.MaxClusterVersion, ids.MaxClusterVersion, "every process is upgraded")
	c.waitUntilHealthy(5 * time.Second)
}

func TestMigrationContinuesUnderANewLeader(t *testing.T) {
	c := newMigratingCluster(t)
	c.restartWithVersion(ids.MaxClusterVersion, c.nodes...)
	c.leader.RaiseClusterVersion(ids.MaxClusterVersion)
	c.leader.TakeProposal()
	c.changeLeader()
	c.run(time.Second)
	c.expectVersionAfterRaise(ids.MaxClusterVersion, ids.MaxClusterVersion, "the first proposal was lost")
	c.waitUntilHealthy(5 * time.Second)
}

func TestFrozenPartitionPreventsTheMigration(t *testing.T) {
	c := newMigratingCluster(t)
	change := &wire.PartitionChange{Partition: 1, Revision: c.getPartition(1).Info.Revision, IsRolledBack: true}
	c.commit(state.Encode(&wire.Command{PartitionChanges: []*wire.PartitionChange{change}}))
	c.restartWithVersion(ids.MaxClusterVersion, c.nodes...)
	c.expectVersionAfterRaise(ids.MaxClusterVersion, ids.ClusterVersion3, "a partition is frozen")
	c.expectProblem("migrating", "0.3.0")
}

func TestOutliersThatMayBeTheCorrectCopiesPreventTheMigration(t *testing.T) {
	for initialVersion, expected := range map[ids.ClusterVersion]ids.ClusterVersion{
		ids.ClusterVersion2: ids.ClusterVersion3, ids.ClusterVersion3: ids.MaxClusterVersion,
	} {
		c := newMigratingCluster(t)
		c.leader.Identity.InitialVersion = initialVersion
		c.commit(state.Encode(&wire.Command{PartitionChanges: []*wire.PartitionChange{{
			Partition: 1, Revision: c.getPartition(1).Info.Revision, SetsMismatchedMembers: true, MismatchedMembers: []uint32{c.nodes[0].id},
		}}}))
		c.restartWithVersion(ids.MaxClusterVersion, c.nodes...)
		if c.expectVersionAfterRaise(ids.MaxClusterVersion, expected, "an outlier is recorded"); expected == ids.ClusterVersion3 {
			c.expectProblem("migrating", "0.4.0")
		}
	}
}

func TestControllerThatHasLostTheMigrationRepeatsItUnderRunningNodes(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.leader.ClusterVersion, c.follower.ClusterVersion = ids.ClusterVersion3, ids.ClusterVersion3
	if c.run(2 * time.Second); c.follower.ClusterVersion != ids.MaxClusterVersion {
		t.Errorf("cluster version %d, expected %d", c.follower.ClusterVersion, ids.MaxClusterVersion)
	}
}
