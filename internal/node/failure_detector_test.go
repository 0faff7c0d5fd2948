package node_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/testing/xfail"
)

func TestStarvedNodeCountsOnlyTheTimeInWhichItRan(t *testing.T) {
	const tickGap, reachabilityTimeout = 90 * time.Millisecond, 500 * time.Millisecond
	c := newCluster(t)
	starved := c.machines[0]
	runTicks := func(duration time.Duration) (unreachableCount int) {
		for range duration / tickGap {
			c.now += tickGap
			starved.run(starved.process.Tick)
		}
		return starved.node.GetStats().UnreachablePeerCount
	}
	if count := runTicks(2 * reachabilityTimeout); count != 0 {
		t.Errorf("%d peers are unreachable after %d ticks, expected none", count, 2*reachabilityTimeout/tickGap)
	}
	if count := runTicks(4 * reachabilityTimeout); count != 2 {
		t.Errorf("%d silent peers are unreachable, expected 2", count)
	}
}

// A host reports no failure if the peer's connection replaces the one on which the padded message has stalled.
func TestPeerStaysUnreachableIfItsPaddedMessageIsLostWithAReplacedConnection(t *testing.T) {
	const maxPacketBytes = 1400
	issue, c := xfail.Mark(t), newCluster(t)
	owner, replica := c.machines[0], c.machines[1]
	owner.run(func() { owner.process.HandleLinkFailure(replica.name) })
	if count := owner.node.GetStats().UnreachablePeerCount; count != 1 {
		t.Fatalf("%d peers are unreachable after the link's failure, expected 1", count)
	}
	for end := c.now + settleDuration; c.now < end; c.now += host.TickInterval {
		for _, m := range c.machines {
			m.run(m.process.Tick)
		}
		c.deliver(func(sent message) bool { return sent.to != controllerName && len(sent.payload) <= maxPacketBytes })
		c.inFlight = nil
	}
	if count := owner.node.GetStats().UnreachablePeerCount; count == 0 {
		issue.Errorf("%s is reachable although no message above %d bytes has passed", replica.name, maxPacketBytes)
	}
}
