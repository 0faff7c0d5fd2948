package node

import (
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/host"
	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/security/ticket"
	"github.com/epochkv/epochkv/internal/wire"
)

// A partition serves while its members are cut from every controller member, but no repair can start. Such a node
// therefore exchanges its reports and map updates through a peer.

// selectRelayPeer offers the controllerLink another peer that reaches the leader for each round of attempts.
// In an outage of the controller there is none, so the peers get no new traffic.
func (n *Node) selectRelayPeer(now time.Duration) {
	l := &n.controller
	l.isDirect = !l.isSilent(now) && !l.needsRelay() && l.target != l.relayPeer
	if n.registry.isGroupNew && !l.isSilent(now) {
		// The timeouts were those of the lost group, whose leader can have had the same address.
		n.registry.isGroupNew, l.leaderTimeoutAt = false, now-relayDuration
	}
	if l.target == l.relayPeer || !l.needsRelay() {
		return
	}
	l.relayPeer = ""
	if relays := n.peers.detector.listPeers(func(p *peer) bool { return p.isReachable && !p.lacksController }); len(relays) > 0 {
		l.relayPeer = n.peers.find(ids.Node(relays[l.leaderTimeoutCount%len(relays)])).address
	}
}

// relayReport passes a peer's report on, if this node reaches the leader directly.
func (n *Node) relayReport(envelope *wire.Envelope) {
	if n.controller.isDirect {
		envelope.AsksForRelay, envelope.RelayAddress = false, n.config.Address
		ticket.MarkRelayed(envelope, n.config.ListAuthorities)
		n.host.Send(n.controller.target, host.ChannelMain, envelope.CloneVT())
	}
}

// relayToPeer passes the leader's answer on.
func (n *Node) relayToPeer(relayed *wire.RelayedEnvelope) {
	isPeer := slices.ContainsFunc(n.peers.detector.shared, func(p *peer) bool { return p.isAddressable() && p.address == relayed.Address })
	if envelope := (&wire.Envelope{}); isPeer && envelope.UnmarshalVT(relayed.Payload) == nil {
		ticket.MarkRelayed(envelope, n.config.ListAuthorities)
		n.host.Send(relayed.Address, host.ChannelMain, envelope)
	}
}
