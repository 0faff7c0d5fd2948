package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// A partition serves while its members are cut from every controller member, but no repair can start. Such a node
// therefore exchanges its reports and map updates through a peer.

// peerRelayDelay is the time without an answer after which a node tries a peer. It is below the delay of a repair.
const peerRelayDelay = 15 * time.Second

// selectRelayPeer offers the controllerLink another reachable peer for each round of attempts.
func (n *Node) selectRelayPeer(now time.Duration) {
	l := &n.controller
	if l.target == l.relayPeer || n.clusterVersion < ids.ClusterVersion4 || !l.needsRelay() || now-l.answeredAt < peerRelayDelay {
		return
	}
	if reachable := n.peers.detector.listPeers(func(p *peer) bool { return p.isReachable }); len(reachable) > 0 {
		l.relayPeer = n.peers.find(ids.Node(reachable[l.leaderTimeoutCount%len(reachable)])).address
	}
}

// relayReport passes a peer's report on, if this node reaches the leader directly.
func (n *Node) relayReport(envelope *wire.Envelope) {
	if l := &n.controller; !l.isSilent(n.host.Now()) && !l.needsRelay() && l.target != l.relayPeer {
		envelope.AsksForRelay, envelope.RelayAddress = false, n.config.Address
		n.host.Send(l.target, host.ChannelMain, envelope.CloneVT())
	}
}

// relayToPeer passes the leader's answer on.
func (n *Node) relayToPeer(relayed *wire.RelayedEnvelope) {
	isPeer := slices.ContainsFunc(n.peers.detector.shared, func(p *peer) bool { return p.isAddressable() && p.address == relayed.Address })
	if envelope := (&wire.Envelope{}); isPeer && envelope.UnmarshalVT(relayed.Payload) == nil {
		n.host.Send(relayed.Address, host.ChannelMain, envelope)
	}
}
