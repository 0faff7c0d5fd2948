package node

import (
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// Two lost segments stall a link for longer than reachabilityTimeout, and so can a backlog. While a link has stalled,
// its ends therefore exchange a datagram in each tick, which tells a congested path from a failed peer.
// See journal/failure-detection.md.
const (
	// stallDelay is the time without an echo from which a link counts as stalled.
	stallDelay = 2 * heartbeatInterval
	// stalledLinkTimeout ends the reachability of a peer that answers only datagrams. The link is redialed before then.
	stalledLinkTimeout = 3 * time.Second
)

// heartbeatExchange is the state of the datagrams to and from one peer.
type heartbeatExchange struct {
	sentSequence, receivedSequence, echoedSequence uint64
	// answeredUntil is the time until which the last echo shows that the peer runs.
	answeredUntil time.Duration
	isEchoDue     bool
}

func (p *peer) isLinkStalled(now time.Duration) bool {
	return p.isReachable && now-p.echoedAt >= stallDelay
}

// isCongested reports whether the link to p has stalled although p answers datagrams.
func (p *peer) isCongested(now time.Duration) bool {
	return p.isLinkStalled(now) && now < p.heartbeats.answeredUntil && now-p.echoedAt < stalledLinkTimeout
}

func (d *failureDetector) sendDueDatagram(p *peer, now time.Duration) {
	exchange, isStalled := &p.heartbeats, p.isLinkStalled(now)
	if !isStalled && !exchange.isEchoDue || !p.isAddressable() || d.clusterVersion < ids.ClusterVersion4 {
		return
	}
	exchange.isEchoDue = false
	exchange.sentSequence++
	d.counters.DatagramHeartbeats++
	d.host.Send(p.address, host.ChannelHeartbeat, &wire.Heartbeat{
		ClusterId: d.clusterID, From: uint32(d.self), FromIncarnation: uint64(d.incarnation), ToIncarnation: uint64(p.incarnation),
		Sequence: exchange.sentSequence, EchoedSequence: exchange.receivedSequence, NeedsEcho: isStalled,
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
	exchange.receivedSequence, exchange.isEchoDue = heartbeat.Sequence, exchange.isEchoDue || heartbeat.NeedsEcho
	if echoed := heartbeat.EchoedSequence; echoed > exchange.echoedSequence && echoed <= exchange.sentSequence {
		exchange.echoedSequence, exchange.answeredUntil = echoed, n.host.Now()+reachabilityTimeout
	}
}
