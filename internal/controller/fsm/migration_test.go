package fsm

import (
	"strings"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
)

// newMigratingCluster returns a cluster at version 2, whose nodes are stopped.
func newMigratingCluster(t *testing.T) *modelCluster {
	c := newVersion3Cluster(t, 3)
	for _, n := range c.nodes {
		n.kill()
	}
	c.leader.ClusterVersion, c.follower.ClusterVersion = ids.ClusterVersion2, ids.ClusterVersion2
	return c
}

func TestMigrationCommitsNothingUntilEveryProcessIsUpgraded(t *testing.T) {
	c := newMigratingCluster(t)
	revision := c.leader.Revision
	c.restartWithVersion(ids.MaxClusterVersion, c.nodes[:2]...)
	c.restartWithVersion(ids.ClusterVersion3, c.nodes[2])
	if rejection := c.nodes[2].rejection; !strings.Contains(rejection, "upgrade it") {
		t.Errorf("a node of 0.3.0 was told %q, expected a rejection that names the upgrade", rejection)
	}
	c.run(10 * time.Minute)
	c.expectVersionAfterRaise(ids.MaxClusterVersion, ids.ClusterVersion2, "one node is not upgraded")
	c.expectProblem("migrating", "--lost")
	c.expectRejection(newMove(c.getPartition(1), c.nodes[1]), "being migrated")
	c.expectRejection(newRemoval(c.nodes[0], true, true), "is up")

	c.restartWithVersion(ids.MaxClusterVersion, c.nodes[2])
	c.expectVersionAfterRaise(ids.ClusterVersion3, ids.ClusterVersion2, "one controller member is not upgraded")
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
