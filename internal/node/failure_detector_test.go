package node_test

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/host"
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

// A connection is ordered, so it delivers nothing after a large message. Each replacement starts with an empty queue.
func TestPeerStaysUnreachableIfItsPaddedMessageIsLostWithAReplacedConnection(t *testing.T) {
	const maxPacketBytes = 1400
	c := newCluster(t)
	owner, replica := c.machines[0], c.machines[1]
	owner.run(func() { owner.process.HandleLinkFailure(replica.name) })
	if count := owner.node.GetStats().UnreachablePeerCount; count != 1 {
		t.Fatalf("%d peers are unreachable after the link's failure, expected 1", count)
	}
	for _, dropsLargePackets := range []bool{true, true, true, false} {
		isStalled := false
		for end := c.now + time.Second; c.now < end; c.now += host.TickInterval {
			for _, m := range c.machines {
				m.run(m.process.Tick)
			}
			c.deliver(func(sent message) bool {
				isOnLink := sent.from == owner.name && sent.to == replica.name
				isStalled = isStalled || isOnLink && dropsLargePackets && len(sent.payload) > maxPacketBytes
				return sent.to != controllerName && (!isOnLink || !isStalled)
			})
			c.inFlight = nil
			if dropsLargePackets && owner.node.GetStats().UnreachablePeerCount == 0 {
				t.Fatalf("%s is reachable although no message above %d bytes has passed", replica.name, maxPacketBytes)
			}
		}
		owner.run(func() { owner.node.HandleLinkReplacement(replica.name) })
	}
	if count := owner.node.GetStats().UnreachablePeerCount; count != 0 {
		t.Errorf("%d peers are unreachable after the fault's end, expected none", count)
	}
}
