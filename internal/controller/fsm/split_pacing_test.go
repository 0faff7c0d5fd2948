package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/policy"
	"github.com/epochkv/epochkv/internal/wire"
)

// The splits of all partitions take longer than PlanTimeout together.
const (
	pacedPartitionCount = 32
	pacedSplitDuration  = 1500 * time.Millisecond
	pacedSplitsTimeout  = pacedPartitionCount * (pacedSplitDuration + 500*time.Millisecond)
)

func newSlowlySplittingCluster(t *testing.T) *modelCluster {
	c := newCluster(t, clusterShape{nodeCount: 3, rackCount: 3, partitionCount: pacedPartitionCount, policy: policy.Policy{RepairDelay: time.Hour}})
	c.splitDuration = pacedSplitDuration
	return c
}

// expectSplitWaitsWithin fails if the owner of a partition needs longer than maxWait to divide its records.
func (c *modelCluster) expectSplitWaitsWithin(maxWait time.Duration) {
	c.t.Helper()
	for _, p := range c.leader.Partitions.List() {
		owner := c.nodesByID[p.Info.Active.Owner]
		if wait := owner.findCopy(p.Info.Partition).splitEndsAt - c.now; wait > maxWait {
			c.t.Fatalf("partition %d waits %v for its records on %s, expected at most %v", p.Info.Partition, wait, owner.name, maxWait)
		}
	}
}

func (c *modelCluster) requestAllSplits() {
	for _, p := range c.leader.Partitions.List() {
		c.leader.HandleAdmin(1, p.Info.Partition, wire.NewSplitRequest(p.Info.Partition))
	}
}

func (c *modelCluster) waitUntilAllSplit() {
	c.t.Helper()
	c.waitUntil(pacedSplitsTimeout, "every partition to be split", func() bool {
		c.expectSplitWaitsWithin(pacedSplitDuration)
		return c.leader.Partitions.Len() == 2*pacedPartitionCount
	})
}

func TestConcurrentSplitsDoNotQueueOnANode(t *testing.T) {
	t.Run("automatic", func(t *testing.T) {
		c := newSlowlySplittingCluster(t)
		for _, p := range c.leader.Partitions.List() {
			c.loads[p.Info.Partition] = modelLoad{liveBytes: 300e6}
		}
		c.waitUntilAllSplit()
	})
	t.Run("requested", func(t *testing.T) {
		c := newSlowlySplittingCluster(t)
		c.requestAllSplits()
		c.run(5 * time.Second)
		c.changeLeader()
		c.waitUntilAllSplit()
	})
}

func TestNodeThatMissedSplitsOwnsNoUndividedPartition(t *testing.T) {
	for name, trigger := range map[string]func(c *modelCluster){
		"balancing": func(*modelCluster) {},
		"failover":  func(c *modelCluster) { c.nodes[0].kill() },
		"stop":      func(c *modelCluster) { c.nodes[0].isStopping = true },
		"move":      func(c *modelCluster) { c.mustCall(newMove(c.getPartition(4*pacedPartitionCount-1), c.nodes[2])) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSlowlySplittingCluster(t)
			absent := c.nodes[2]
			absent.kill()
			c.waitUntilServed(time.Second)
			c.requestAllSplits()
			c.waitUntilAllSplit()
			c.run(pacedSplitDuration)
			absent.start()
			c.waitUntilHealthy(time.Second)
			c.run(2 * time.Second)
			trigger(c)
			c.waitUntil(pacedSplitsTimeout, "the end of the returned node's splits, and of every handover", func() bool {
				c.expectSplitWaitsWithin(0)
				return c.now > absent.splitsEndAt && c.isAllServed() && c.leader.GetStats().ChangingPartitionCount == 0
			})
		})
	}
}
