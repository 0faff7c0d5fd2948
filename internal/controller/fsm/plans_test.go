package fsm

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/controller/state"
)

func TestPostponedPlansBeginAtTheDeadline(t *testing.T) {
	const delay = 40 * time.Second // It exceeds PlanTimeout and RepairDelay.
	for name, startChange := range map[string]func(c *modelCluster, p *state.Partition, replica *modelNode){
		"handover":        func(c *modelCluster, p *state.Partition, replica *modelNode) { c.mustCall(newMove(p, replica)) },
		"move":            func(c *modelCluster, p *state.Partition, _ *modelNode) { c.mustCall(newMove(p, c.findNonMember(p))) },
		"drain":           func(c *modelCluster, _ *state.Partition, replica *modelNode) { c.mustCall(newDrain(replica, true)) },
		"repair":          func(_ *modelCluster, _ *state.Partition, replica *modelNode) { replica.kill() },
		"automatic split": func(c *modelCluster, _ *state.Partition, _ *modelNode) { c.loads[1] = modelLoad{liveBytes: 300e6} },
	} {
		t.Run(name, func(t *testing.T) {
			c := newSinglePartitionCluster(t, 4)
			p, _, replica, _ := c.getMembers()
			c.leader.PostponePlans(c.now + delay)
			startChange(c, p, replica)
			if c.run(delay - tickInterval); c.sumEpochs() != 1 {
				t.Fatalf("the epochs sum to %d before the deadline, expected 1", c.sumEpochs())
			}
			c.waitUntil(tickInterval, "a new epoch", func() bool { return c.sumEpochs() > 1 })
			if counters := c.leader.counters; counters.Plans != 1 || counters.AbandonedPlans != 0 {
				t.Errorf("%d plans, of which %d were abandoned; expected 1 and 0", counters.Plans, counters.AbandonedPlans)
			}
		})
	}
}

func TestPostponementDelaysNoRestorationOfService(t *testing.T) {
	c := newSinglePartitionCluster(t, 6)
	c.leader.PostponePlans(c.now + time.Hour)
	_, owner, _, _ := c.getMembers()
	owner.kill()
	c.waitUntilServed(time.Second)
	_, _, first, second := c.getMembers()
	first.kill()
	second.kill()
	c.declareLost(first, second)
	c.waitUntilServed(32 * time.Second)
}

func TestPostponementDelaysNoGracefulShutdown(t *testing.T) {
	c := newSinglePartitionCluster(t, 3)
	c.leader.PostponePlans(c.now + time.Hour)
	p, owner, _, _ := c.getMembers()
	owner.isStopping = true
	c.waitUntil(time.Second, "a handover", func() bool { return p.Info.Active.Owner != owner.id })
}

func TestRepairOutlastsOnlyAShortStallOfItsLearner(t *testing.T) {
	for stallDuration, expectedCount := range map[time.Duration]uint64{time.Second: 0, 3 * time.Second: 1} {
		c := newSinglePartitionCluster(t, 4)
		p, _, lost, _ := c.getMembers()
		learner := c.findNonMember(p)
		c.transferTime = 10 * time.Second
		lost.kill()
		c.mustCall(newRemoval(lost, true, false))
		c.run(time.Second)
		learner.isStalled = true
		c.run(stallDuration)
		learner.isStalled = false
		if c.run(time.Second); c.leader.counters.AbandonedPlans != expectedCount {
			t.Errorf("%d plans were abandoned in a stall of %v, expected %d", c.leader.counters.AbandonedPlans, stallDuration, expectedCount)
		}
	}
}
