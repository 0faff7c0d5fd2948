package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/wire"
)

func TestReturnOfAReplicaEndsNoExclusionWhileTheOwnerIsDead(t *testing.T) {
	c, owner, absent := newClusterWithExclusion(t)
	p, _, _, _ := c.getMembers()
	owner.confirmExclusion(p.Info.Revision)
	// A new process lists no unreachable peer until its first heartbeat has timed out.
	owner.isPaused = true
	c.run(3 * time.Second)
	absent.restartAfterPowerLoss()
	c.run(2 * time.Second)
	c.expectExclusion(&wire.Exclusion{Member: absent.id, IsConfirmed: true}, "the owner is dead")
	if p.Info.Target == nil {
		t.Errorf("no epoch has begun, expected a failover")
	}
}

func TestEarlierReportOfAReplicaEndsNoExclusion(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, absent, _ := c.getMembers()
	absent.reportedAt = -time.Hour
	c.settle()
	absent.isPaused = true
	c.waitUntil(time.Second, "an exclusion", func() bool { return p.Info.Exclusion != nil })
	owner.confirmExclusion(p.Info.Revision)
	owner.kill()
	c.run(time.Second)
	c.expectExclusion(&wire.Exclusion{Member: absent.id, IsConfirmed: true}, "the replica has not reported since")
}

func TestReplicaEndsItsExclusionIfTheOwnerIsCutFromTheController(t *testing.T) {
	c, owner, absent := newClusterWithExclusion(t)
	owner.dropsOutbound = true
	absent.start()
	c.run(5 * time.Second)
	c.expectExclusion(nil, "the replica has worked with the owner for seconds")
}
