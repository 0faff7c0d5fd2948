package node

import (
	"bytes"
	"fmt"

	"github.com/epochkv/epochkv/internal/ids"
	"github.com/epochkv/epochkv/internal/routing"
	"github.com/epochkv/epochkv/internal/wire"
)

// envelopeDecoder reuses its memory from one peer message to the next.
type envelopeDecoder struct {
	envelope    wire.Envelope
	peerMessage wire.PeerMessage
}

// decodePeerMessage sets d.envelope, which then refers to payload. It returns nil if that has no peer message.
func (d *envelopeDecoder) decodePeerMessage(payload []byte) (*wire.PeerMessage, error) {
	d.peerMessage.ResetVT()
	d.envelope = wire.Envelope{Peer: &d.peerMessage}
	if err := d.envelope.UnmarshalVTUnsafe(payload); err != nil || d.peerMessage.From == 0 {
		return nil, err
	}
	return &d.peerMessage, nil
}

// HandleMessage implements host.FrameHandler, for the messages that RouteMessage gives to the shard.
func (s *shard) HandleMessage(payload []byte) error {
	message, err := s.decoder.decodePeerMessage(payload)
	if message == nil || !s.isRegistered() {
		return err
	}
	if err := s.checkClusterID(&s.decoder.envelope); err != nil {
		return err
	}
	// A message must not overtake a posted one, since each gap in the appends costs a round trip.
	if !s.hasPostedMessage && !s.needsNode(message) {
		return s.handlePeerMessage(message)
	}
	s.hasPostedMessage = true
	retained := bytes.Clone(payload)
	s.postToNode(func() {
		message, _ := s.decoder.decodePeerMessage(retained)
		if err := s.handlePeerMessage(message); err != nil {
			s.logger.Warn("discarded an invalid peer message", "error", err)
		}
	})
	return nil
}

// needsNode reports whether handling message can change what all shards read: its sender's status, the cluster version,
// or the set of partitions.
func (s *shard) needsNode(message *wire.PeerMessage) bool {
	sender := s.peers.find(ids.Node(message.From))
	isNeeded := sender == nil || sender.isStatusChangedBy(message) || ids.ClusterVersion(message.ClusterVersion) > s.clusterVersion
	visitItemPartitions(message, func(id uint64) {
		if s.hasPartition(id) {
			p, exists := s.node.partitions.table.Get(routing.Partition(id))
			isNeeded = isNeeded || !exists || !p.hasRestoredPromise
		}
	})
	return isNeeded
}

// handlePeerMessage must be a call of Node if needsNode holds.
func (s *shard) handlePeerMessage(message *wire.PeerMessage) error {
	sender := s.peers.handleHeader(message)
	if sender == nil {
		return nil
	}
	return s.handlePeerItems(sender.node, ids.Incarnation(message.FromIncarnation), message)
}

// handleHeader records the header of message, which each of its strands does. It returns the sender, or nil if the items
// are not from the sender's latest incarnation to this one.
func (s *outboxSet) handleHeader(message *wire.PeerMessage) *peer {
	from, incarnation := ids.Node(message.From), ids.Incarnation(message.FromIncarnation)
	if ids.Node(message.To) != s.self || from == s.self ||
		!s.checkPeersAccount(ids.Incarnation(message.ToIncarnation)) {
		return nil
	}
	sender := s.get(from)
	if info := sender.info; info.GetIsRemoved() {
		// The sender may know no member of the present controller.
		update := &wire.MapUpdate{IsQueryReply: true, Recipient: info.Node, Revision: info.Revision, Nodes: []*wire.NodeInfo{info}}
		if sender.address != "" {
			s.sendEnvelope(sender.address, &wire.Envelope{MapUpdate: update})
		}
		return nil
	}
	s.observeIncarnation(sender, incarnation)
	if incarnation < sender.incarnation {
		return nil
	}
	s.observe(sender, message)
	if version := ids.ClusterVersion(message.ClusterVersion); version > s.clusterVersion {
		s.clusterVersion = version
	}
	if ids.Incarnation(message.ToIncarnation) != s.incarnation {
		// The answer tells the sender of this incarnation.
		s.enqueue(sender)
		return nil
	}
	return sender
}

// hasNodeItems reports whether message has an item for handleNodeItems.
func hasNodeItems(message *wire.PeerMessage) bool {
	return message.SnapshotChunk != nil || message.BulkRound != 0 ||
		len(message.SnapshotReplies)+len(message.RelayedRequests)+len(message.RelayedResponses) > 0 ||
		len(message.SessionQueries)+len(message.SessionAnswers)+len(message.ChangedSessionPartitions) > 0
}

// handleNodeItems handles the snapshot transfers and the relays in message.
func (n *Node) handleNodeItems(message *wire.PeerMessage) error {
	sender := n.peers.outboxes.handleHeader(message)
	if sender == nil {
		return nil
	}
	if message.SnapshotChunk != nil {
		n.partitions.handleSnapshotChunk(sender.node, sender.incarnation, message.SnapshotChunk)
	}
	for _, reply := range message.SnapshotReplies {
		n.partitions.sender.HandleReply(sender.node, reply)
	}
	n.sessions.handleMessage(sender.node, message)
	if message.BulkRound != 0 {
		n.peers.outboxes.echoBulkRound(sender, message.BulkRound)
		// Only Node sends requests, so their rounds ascend. A shard's response can overtake one with a lower round.
		if len(message.RelayedRequests) == 0 || message.BulkRound <= sender.relayedBulkRound {
			n.handleRelayedResponses(message)
			return nil
		}
		sender.relayedBulkRound = message.BulkRound
		return n.handleRelayedItems(sender.node, message)
	}
	// A client's first attempt must not be duplicated. receivedRound cannot tell, since shards raise it too.
	if message.Round <= sender.relayedRound {
		return nil
	}
	sender.relayedRound = message.Round
	return n.handleRelayedItems(sender.node, message)
}

func (n *Node) handleRelayedResponses(message *wire.PeerMessage) {
	for _, relay := range message.RelayedResponses {
		if relay.Connection == relayPingConnection {
			n.router.relays.handlePingAnswer(ids.Node(message.From), relay.Payload)
		} else if isAnswered := n.router.relays.removeRequest(relay.Connection, relay.Payload); !isAnswered {
			n.router.sendPayload(replyAddress{connection: relay.Connection}, relay.Payload)
		}
	}
}

func (n *Node) handleRelayedItems(from ids.Node, message *wire.PeerMessage) error {
	n.handleRelayedResponses(message)
	for _, relay := range message.RelayedRequests {
		n.counters.ReceivedRequests++
		source := replyAddress{connection: relay.Connection, via: from, viaIncarnation: ids.Incarnation(message.FromIncarnation)}
		if err := decodeRequest(relay.Payload, &n.decodedRequest); err != nil {
			return fmt.Errorf("request relayed by node %d: %w", from, err)
		}
		n.partitions.handleRequest(source, &n.decodedRequest, relay.Payload)
	}
	return nil
}

// fillStatus sets the fields of an outgoing message that describe this node.
func (n *Node) fillStatus(message *wire.PeerMessage) {
	message.IsOverQuota, message.IsStopping = n.resources.isOverQuota, n.isStopping
	message.GrantsReadLeases, message.ClusterVersion = n.config.UsesReadLeases, uint32(n.clusterVersion)
	message.RequestsPerSecond = n.getAnnouncedRequestRate()
	message.LacksDiskSpace, message.IsDiskStalled = n.resources.disk.isBlocking(), n.resources.isDiskStalled
	message.UnavailablePartitions, message.LacksController = n.partitions.unavailablePartitions, !n.controller.isDirect
}
