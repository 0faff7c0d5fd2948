package node

import (
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// Two lost segments stall a link for longer than reachabilityTimeout, and so can a backlog. While a link has stalled,
// its ends therefore exchange datagrams, which tell a congested path from a failed peer.
// See journal/failure-detection.md.
const (
	// stallDelay is the time without an echo from which a link counts as stalled.
	stallDelay = 2 * heartbeatInterval
	// A stalled link carries a datagram in each tick, but only one in congestedInterval while its last echo is younger
	// than recentEchoAge. A full queue stalls all of a node's links, and more datagrams would keep it full.
	congestedInterval, recentEchoAge = 50 * time.Millisecond, reachabilityTimeout / 2
	// stalledLinkTimeout ends the reachability of a peer that answers only datagrams. The link is redialed before then.
	stalledLinkTimeout = 3 * time.Second
	// congestionMemory is the time for which reports list a link that has stalled for reachabilityTimeout.
	// It covers the stalls during the one that makes a peer unreachable, and no earlier fault.
	congestionMemory = stalledLinkTimeout
	// Each link also carries a datagram every probeInterval, whose sequence shows packet loss.
	// While the node has a recent loss on any link, it sends one every lossProbeInterval, and asks for an echo.
	// A link with a queue is left out, because more packets would sustain its loss.
	// An unreachable peer is asked as often, until it has not answered for stalledLinkTimeout.
	probeInterval, lossProbeInterval = time.Second, 50 * time.Millisecond
)

// heartbeatExchange is the state of the datagrams to and from one peer.
type heartbeatExchange struct {
	sentSequence, receivedSequence, echoedSequence uint64
	// answeredUntil is the time until which the last echo shows that the peer runs.
	answeredUntil time.Duration
	isEchoDue     bool
	// sentAt is the time of the last datagram.
	sentAt, probeDueAt time.Duration
	// congestionExpiresAt is congestionMemory after the last time at which only datagrams passed.
	congestionExpiresAt time.Duration
	// isListed is set while the reports list the peer as congested.
	isListed bool
}

func (p *peer) isLinkStalled(now time.Duration) bool {
	return p.isReachable && now-p.echoedAt >= stallDelay
}

// isCongested reports whether the link to p has stalled although p answers datagrams.
func (p *peer) isCongested(now time.Duration) bool {
	return p.isLinkStalled(now) && now < p.heartbeats.answeredUntil && now-p.echoedAt < stalledLinkTimeout
}

// trackCongestion tells the controller whether an unreachable peer still answers, and which links have stalled recently.
func (d *failureDetector) trackCongestion(p *peer, now time.Duration) {
	exchange := &p.heartbeats
	isAnswering := now < exchange.answeredUntil
	if isAnswering && now-p.echoedAt >= reachabilityTimeout {
		exchange.congestionExpiresAt = now + congestionMemory
	}
	if isListed := now < exchange.congestionExpiresAt && (p.isReachable || isAnswering); isListed != exchange.isListed {
		exchange.isListed = isListed
		d.onChange()
	}
}

func (d *failureDetector) listCongested() []uint32 {
	return d.listPeers(func(p *peer) bool { return p.heartbeats.isListed })
}

func (d *failureDetector) sendDueDatagram(p *peer, now time.Duration) {
	exchange, isStalled := &p.heartbeats, p.isLinkStalled(now)
	isProbeDue := now >= exchange.probeDueAt
	if !isStalled && !exchange.isEchoDue && !isProbeDue || !p.isAddressable() {
		return
	}
	if isStalled && now < exchange.answeredUntil-reachabilityTimeout+recentEchoAge && now < exchange.sentAt+congestedInterval {
		return
	}
	interval, hasRecentLoss := probeInterval, now < d.lossExpiresAt && p.isReachable && !p.timer.quality.hasQueue
	if hasRecentLoss || !p.isReachable && now-max(p.echoedAt, exchange.answeredUntil) < stalledLinkTimeout {
		interval = lossProbeInterval
	}
	exchange.isEchoDue, exchange.sentAt, exchange.probeDueAt = false, now, now+interval
	exchange.sentSequence++
	if isStalled {
		d.counters.DatagramHeartbeats++
	}
	d.host.Send(p.address, host.ChannelHeartbeat, &wire.Heartbeat{
		ClusterId: d.clusterID, From: uint32(d.self), FromIncarnation: uint64(d.incarnation), ToIncarnation: uint64(p.incarnation),
		Sequence: exchange.sentSequence, EchoedSequence: exchange.receivedSequence, NeedsEcho: isStalled || isProbeDue && (hasRecentLoss || !p.isReachable),
	})
}

// HandleHeartbeat implements host.HeartbeatHandler.
func (n *Node) HandleHeartbeat(payload []byte) {
	var heartbeat wire.Heartbeat
	if heartbeat.UnmarshalVT(payload) != nil || heartbeat.ClusterId != n.clusterID || heartbeat.ToIncarnation != uint64(n.incarnation) {
		return
	}
	p := n.peers.find(ids.Node(heartbeat.From))
	if p == nil || heartbeat.FromIncarnation != uint64(p.incarnation) {
		return
	}
	exchange := &p.heartbeats
	gap := int64(heartbeat.Sequence - exchange.receivedSequence)
	if p.timer.quality.observeHeartbeat(gap) {
		exchange.receivedSequence = heartbeat.Sequence
	}
	if gap > 1 && gap <= maxLossGap && !p.timer.quality.hasQueue {
		n.peers.detector.lossExpiresAt = n.host.Now() + delayIntervalCount*delayInterval
	}
	exchange.isEchoDue = exchange.isEchoDue || heartbeat.NeedsEcho
	if echoed := heartbeat.EchoedSequence; echoed > exchange.echoedSequence && echoed <= exchange.sentSequence {
		exchange.echoedSequence, exchange.answeredUntil = echoed, n.host.Now()+reachabilityTimeout
	}
}
