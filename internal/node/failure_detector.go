package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/node/admission"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// reachabilityTimeout is the time without a completed round trip after which a peer is unreachable.
	reachabilityTimeout = 500 * time.Millisecond
	// maxTickGap is what one tick may count toward reachabilityTimeout. The rest of a longer gap is time in which
	// the node did not run, and so neither sent heartbeats nor read their echoes.
	maxTickGap = 2 * host.TickInterval
)

// linkPadding exceeds a jumbo frame. A connection is ordered, so after this padding no message, and hence no echo, passes
// a path that drops only large packets. See journal/bugs/large-packet-loss-prevents-failover.md.
var linkPadding [9 << 10]byte

// peerHealth is the failureDetector's state for one peer.
type peerHealth struct {
	// isShared is set if the two nodes take part in a common partition. Only then is the peer monitored.
	isShared, isReachable bool
	// hasFailed distinguishes an unreachable peer from one that was not monitored yet.
	hasFailed  bool
	heartbeats heartbeatExchange
	// baseRoundTrip is that of the link without a queue, or 0. It outlasts a restart of the peer.
	baseRoundTrip time.Duration
	// addedDelay follows what the round trips have above baseRoundTrip.
	addedDelay admission.ConstantDelay
}

// failureDetector decides which peers are reachable. Every message counts as a heartbeat.
// It queues an empty one for a peer that was sent nothing for heartbeatInterval.
type failureDetector struct {
	*environment
	outboxes *outboxSet
	// onChange is called when the reachability or the congestion of a peer changes.
	onChange func()
	// shared lists the monitored peers.
	shared   []*peer
	tickedAt time.Duration
	// lossExpiresAt is the time until which the last lost datagram makes the links carry more.
	lossExpiresAt time.Duration
}

// addPeer starts to monitor p, unless it is monitored already.
func (d *failureDetector) addPeer(p *peer) {
	if !p.isShared {
		p.isShared = true
		d.shared = append(d.shared, p)
		d.startMonitoring(p)
	}
}

// retainPeers stops monitoring the peers that are not in nodes.
func (d *failureDetector) retainPeers(nodes map[ids.Node]bool) {
	d.shared = slices.DeleteFunc(d.shared, func(p *peer) bool {
		p.isShared = nodes[p.node]
		p.isReachable = p.isReachable && p.isShared
		return !p.isShared
	})
}

// observeEcho records that p has received this incarnation's message with round.
func (d *failureDetector) observeEcho(p *peer, round uint64, now time.Duration) {
	if round > p.echoedRound {
		p.echoedRound, p.echoedAt = round, now
		d.setReachable(p, p.isShared)
	}
}

func (s *outboxSet) queueDueHeartbeat(p *peer, now time.Duration) {
	if now-p.sentAt >= heartbeatInterval {
		s.enqueue(p)
	}
}

// startMonitoring assumes that p is reachable, until a heartbeat shows otherwise.
func (d *failureDetector) startMonitoring(p *peer) {
	p.echoedAt, p.heartbeats.answeredUntil = d.host.Now(), 0
	d.setReachable(p, true)
	d.outboxes.enqueue(p)
}

func (d *failureDetector) setReachable(p *peer, isReachable bool) {
	if p.isReachable != isReachable {
		p.isReachable = isReachable
		d.onChange()
		if !isReachable || p.hasFailed {
			d.logger.Info("peer reachability changed", "peer", p.info.GetName(), "is_reachable", isReachable)
		}
		p.hasFailed = !isReachable
	}
}

func (d *failureDetector) handleLinkFailure(address string) {
	for _, p := range d.shared {
		if p.address != address {
			continue
		}
		p.needsPadding = true
		// TCP aborts a link that has stalled for long. It is dialed again.
		if !p.isCongested(d.host.Now()) {
			// Only the echo of a later message shows that the peer is back.
			p.echoedRound, p.heartbeats.answeredUntil = d.outboxes.lastRound.Load(), 0
			d.setReachable(p, false)
			d.trackCongestion(p, d.host.Now())
		}
	}
}

// HandleLinkReplacement implements host.ReplacementObserver. The previous connection may have stalled on a large packet.
func (n *Node) HandleLinkReplacement(address string) {
	for _, p := range n.peers.detector.shared {
		p.needsPadding = p.needsPadding || p.address == address
	}
}

func (d *failureDetector) tick(now time.Duration) {
	pause := max(now-d.tickedAt-maxTickGap, 0)
	d.tickedAt = now
	for _, p := range d.shared {
		p.echoedAt, p.heartbeats.answeredUntil = min(now, p.echoedAt+pause), p.heartbeats.answeredUntil+pause
		if now-p.echoedAt >= reachabilityTimeout && !p.isCongested(now) {
			d.setReachable(p, false)
		}
		d.trackCongestion(p, now)
		d.sendDueDatagram(p, now)
		d.outboxes.queueDueHeartbeat(p, now)
	}
}

func (d *failureDetector) listUnreachable() []uint32 {
	return d.listPeers(func(p *peer) bool { return !p.isReachable })
}

func (d *failureDetector) listStalled() []uint32 {
	return d.listPeers(func(p *peer) bool { return p.isReachable && p.isDiskStalled })
}

func (d *failureDetector) listPeers(isMatch func(*peer) bool) []uint32 {
	var nodes []uint32
	for _, p := range d.shared {
		if isMatch(p) {
			nodes = append(nodes, uint32(p.node))
		}
	}
	return nodes
}
