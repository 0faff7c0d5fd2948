package node

import (
	"cmp"
	"time"

	"github.com/epochkv/epochkv/api"
)

// A redirect takes a client one round trip, and the silence of a node that has exited takes it a timeout.
// After its handover, a node therefore runs until it has sent no redirect for redirectIdleTime, or for maxRedirectTime.
const redirectIdleTime, maxRedirectTime = 200 * time.Millisecond, 2 * time.Second

// shutdownState is the progress of a node that is stopping.
type shutdownState struct {
	// handedOverAt is 0 until the handover is complete.
	deadline, handedOverAt time.Duration
	// redirectsIdleAt is redirectIdleTime after the last change of redirectCount.
	redirectCount   uint64
	redirectsIdleAt time.Duration
}

// Shutdown implements host.Process. The node exits once others own its partitions, or cannot take them.
func (n *Node) Shutdown() {
	if !n.isRegistered() {
		n.stop(nil)
	} else if !n.isStopping {
		n.isStopping = true
		n.shutdown = shutdownState{
			deadline: n.host.Now() + cmp.Or(n.config.HandoverTimeout, defaultHandoverTimeout), redirectCount: n.countRedirects(),
		}
		n.requestReport()
		n.partitions.beginHandover()
	}
}

// mayExit is called in each tick of a stopping node.
func (n *Node) mayExit(now time.Duration) bool {
	s := &n.shutdown
	if count := n.countRedirects(); count != s.redirectCount {
		s.redirectCount, s.redirectsIdleAt = count, now+redirectIdleTime
	}
	if !n.isHandoverComplete(now) {
		return now >= s.deadline
	}
	s.handedOverAt = cmp.Or(s.handedOverAt, now)
	return now >= min(s.redirectsIdleAt, s.handedOverAt+maxRedirectTime, s.deadline)
}

func (n *Node) isHandoverComplete(now time.Duration) bool {
	return (n.controller.hasSeenStopping || now-n.controller.heardAt >= 2*reportInterval) && n.partitions.isHandoverComplete()
}

func (n *Node) countRedirects() uint64 {
	count := n.counters.Responses[api.Status_STATUS_REDIRECT]
	for _, s := range n.shards {
		count += s.counters.Responses[api.Status_STATUS_REDIRECT]
	}
	return count
}
