package fsm

import (
	"testing"
	"time"
)

func TestStragglerHandsOverAThirdAndGetsItBackSlowly(t *testing.T) {
	c := newLoadedCluster(t)
	n := c.nodes[0]
	n.setSpeed(overloaded, 1000)
	n.waitForOwnedCount(2*time.Second, 5)
	n.setSpeed(fast, 700)
	c.run(2 * time.Second) // The other nodes even out their counts.
	if count := c.leader.GetStats().SlowNodeCount; count != 0 {
		t.Errorf("SlowNodeCount is %d, expected 0", count)
	}
	c.changeLeader()
	for _, count := range []int{6, 7, 8} {
		c.expectNoEpochChange(4 * time.Second)
		n.waitForOwnedCount(12*time.Second, count)
	}
}

func TestFirstOfEqualNodesToOverloadIsNotSlow(t *testing.T) {
	c := newLoadedCluster(t)
	n := c.nodes[0]
	n.setSpeed(overloaded, 1000)
	for second := range 60 {
		c.run(time.Second)
		if slowCount, ownedCount := c.leader.GetStats().SlowNodeCount, len(n.listOwned()); slowCount != 0 || ownedCount == 0 {
			t.Fatalf("after %d s, SlowNodeCount is %d and the node owns %d partitions, expected 0 and at least 1", second+1, slowCount, ownedCount)
		}
	}
}

func TestOwnerOfAHotKeyWithBusyReplicasIsNoStraggler(t *testing.T) {
	c := newLoadedCluster(t)
	for index, rate := range []uint64{240, 255, 80, 80, 90} {
		c.nodes[index+1].setSpeed(fast, rate)
	}
	c.nodes[0].setSpeed(fast, 180)
	c.run(2 * time.Second)
	c.nodes[0].setSpeed(overloaded, 180)
	c.expectNoEpochChange(2 * time.Second)
}

func TestStragglerKeepsAPartitionThatWouldSaturateAnyNode(t *testing.T) {
	c := newLoadedCluster(t)
	n := c.nodes[0]
	hot := n.listOwned()[3]
	c.setRate(hot, 600)
	c.run(time.Second)
	n.setSpeed(overloaded, 1000)
	n.waitForOwnedCount(15*time.Second, 1)
	if hot.Info.Active.Number != 1 {
		t.Errorf("the busiest partition has the epoch %d, expected 1", hot.Info.Active.Number)
	}
}

func TestFailoverOfAZoneWithTheLeaderAvoidsASlowSurvivor(t *testing.T) {
	c := newZonedCluster(t)
	slow := c.listZone("z1")[0]
	slow.responsiveness = delayed
	slow.waitForOwnedCount(2*time.Second, 0)
	slow.responsiveness = fast
	c.run(2 * time.Second)
	c.changeLeader()
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.waitUntil(3*time.Second, "the failover", func() bool { return c.countOwnedIn("z0") == 0 })
	if count := len(slow.listOwned()); count != 0 {
		t.Errorf("the slow node owns %d partitions, expected none", count)
	}
}

func TestSurvivorsOfAZoneHandOverOnlyWhileMostHaveRoom(t *testing.T) {
	c := newZonedCluster(t)
	for _, n := range c.listZone("z0") {
		n.kill()
	}
	c.waitUntil(3*time.Second, "the failover", func() bool { return c.countOwnedIn("z0") == 0 })
	survivors := c.listZone("z1")
	for _, n := range survivors {
		n.setSpeed(overloaded, 2000)
	}
	c.expectNoEpochChange(10 * time.Second)
	survivors[0].setSpeed(fast, 1000)
	ownedCount := len(survivors[1].listOwned())
	survivors[1].waitForOwnedCount(2*time.Second, ownedCount*2/3)
}

func TestSaturatedOwnerThatStillReportsIsFailedOverOnlyAfterSeconds(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	p, owner, first, second := c.getMembers()
	owner.setSpeed(overloaded, 1000)
	c.run(time.Second)
	c.cut(owner, first)
	c.cut(owner, second)
	c.expectNoEpochChange(2 * time.Second)
	c.waitUntil(time.Second, "the failover", func() bool { return p.Info.Active.Owner != owner.id })
}

func TestSaturatedOwnerThatPausesIsFailedOverWithinASecond(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += 100 * time.Millisecond {
		c := newSinglePartitionCluster(t, 3)
		p, owner, _, _ := c.getMembers()
		owner.setSpeed(overloaded, 1000)
		c.run(time.Second + phase)
		owner.isPaused = true
		c.waitUntil(time.Second, "the failover", func() bool { return p.Info.Active.Owner != owner.id })
	}
}
