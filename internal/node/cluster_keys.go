package node

import (
	"maps"
	"slices"
	"time"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/wire"
)

// A cluster key ends only with a successor. While the controller has no leader, the nodes therefore create and
// distribute the keys. journal/short-lived-keys.md has the alternatives.

const (
	// A node creates a key that has been due for keyTakeoverDelay, and keyTakeoverStep for each peer that precedes it.
	keyTakeoverDelay = 10 * time.Second
	keyTakeoverStep  = 2 * time.Second
	// maxKeyTakeoverStepCount bounds the wait for peers that have failed.
	maxKeyTakeoverStepCount = 30
	// keyExchangeInterval lets a key reach every node long before it seals tickets.
	keyExchangeInterval = 2 * time.Second
)

// keyExchange is the state of the rotation without the controller.
type keyExchange struct {
	// createAt, unless it is 0, is the time at which the node creates the key that is due.
	createAt time.Duration
	// isActive is set from the first key that a node has created, until the controller answers.
	isActive bool
	sendAt   time.Duration
}

// mergeClusterKeys also marks the keys that the node has with the authorities that it trusts, which it returns.
func (n *Node) mergeClusterKeys(received []*wire.ClusterKey) (trusted [][]byte) {
	if n.config.ListAuthorities != nil {
		trusted = n.config.ListAuthorities()
	}
	n.config.ClusterKeys.Merge(received, trusted, n.host.Now())
	return trusted
}

func (n *Node) handlePeerKeys(received []*wire.ClusterKey) {
	n.mergeClusterKeys(received)
	n.keyExchange.isActive = true
}

// rotateOverdueKey creates the key that the controller has not. A node without peers creates none: it serves nothing,
// and the keys of many such nodes would displace those in use.
func (n *Node) rotateOverdueKey(trusted [][]byte, now time.Duration) {
	exchange := &n.keyExchange
	switch {
	case n.clusterVersion < ids.ClusterVersion5 || !n.config.ClusterKeys.IsRotationDue(true, now) ||
		!slices.ContainsFunc(n.peers.detector.shared, func(p *peer) bool { return p.isReachable }):
		exchange.createAt = 0
	case exchange.createAt == 0:
		precedingPeers := slices.DeleteFunc(n.listKeyRecipients(), func(p *peer) bool { return p.node > n.self })
		exchange.createAt = now + keyTakeoverDelay + time.Duration(min(len(precedingPeers), maxKeyTakeoverStepCount))*keyTakeoverStep
	case now >= exchange.createAt:
		n.config.ClusterKeys.Rotate(n.config.KeySource, true, trusted, now)
		*exchange = keyExchange{isActive: true}
	}
}

// sendKeysToPeers includes the nodes that share no partition with this one, since a client's ticket must suit all.
func (n *Node) sendKeysToPeers(now time.Duration) {
	exchange := &n.keyExchange
	if exchange.isActive = exchange.isActive && n.controller.isSilent(now); !exchange.isActive || now < exchange.sendAt {
		return
	}
	exchange.sendAt = now + keyExchangeInterval
	keys := n.config.ClusterKeys.Export(now)
	for _, p := range n.listKeyRecipients() {
		n.sendEnvelope(p.address, &wire.Envelope{ClusterKeys: keys})
	}
}

func (n *Node) listKeyRecipients() (recipients []*peer) {
	for _, node := range slices.Sorted(maps.Keys(n.peers.byNode)) {
		if p := n.peers.find(node); p.isAddressable() && p.mayBeReachable() {
			recipients = append(recipients, p)
		}
	}
	return recipients
}
