package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/epochkv/epochkv/internal/storage/vfs"
	"github.com/epochkv/epochkv/internal/wire"
)

// keepLinksOf makes the network lose every message that is not between center and one of others.
func (c *testCluster) keepLinksOf(center *testHost, others ...*testHost) {
	c.isDropped = func(from, to *testHost, _ *wire.ConsensusMessage) bool {
		isKept := from == center && slices.Contains(others, to) || to == center && slices.Contains(others, from)
		return !isKept
	}
}

func TestMemberWithAValidMarkerRejoinsThroughOnePeer(t *testing.T) {
	c := newRunningCluster(t, 1, 5)
	leader := c.findLeader()
	followers := c.listOthers(leader)[:2]
	c.keepLinksOf(leader, followers...)
	c.commit(1)
	for _, restarted := range [][]*testHost{followers[:1], followers, c.hosts} {
		for _, h := range restarted {
			h.kill()
		}
		for _, h := range restarted {
			h.start()
		}
		c.commit(1)
	}
}

func TestRelayedReplyVoidsASupersededMarker(t *testing.T) {
	c := newRunningCluster(t, 1, 5)
	moved, relay, informed := c.hosts[0], c.hosts[1], c.hosts[2]
	moved.kill()
	c.isolate(relay)
	returnToOwnDisk := moved.runElsewhere(vfs.NewMemory(c.random))
	c.waitUntil("the end of the recovery", func() bool { return moved.member.node != nil })
	c.isolate(relay, informed)
	c.commit(3)
	c.isolate(c.hosts...)
	c.runFor(time.Second)

	// informed sends nothing but replies, so only the relayed probe can reveal the later generation.
	c.keepLinksOf(relay, moved, informed)
	isLinkCut := c.isDropped
	c.isDropped = func(from, to *testHost, message *wire.ConsensusMessage) bool {
		return isLinkCut(from, to, message) || message.Raft != nil
	}
	returnToOwnDisk()
	c.waitUntil("the marker to be void", func() bool { return moved.member.store.state.IsRecovering })
	c.keepLinksOf(relay, moved, informed)
	c.expectNoCommit("no reachable member has the last commits")
	c.isolate()
	c.waitForConvergence()
}
